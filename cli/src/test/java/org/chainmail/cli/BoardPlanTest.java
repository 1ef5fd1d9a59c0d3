package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.chainmail.authority.lists.StaffList;
import org.chainmail.connectors.operations.BoardNotices;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BoardPlanTest {
  @Test
  void newcomersTakeFreePlacesBeforeANewChannelAndNobodyMoves() {
    List<Set<UserId>> plan = BoardPlan.seat(List.of(users("ab"), users("cd")), users("xyzdcb"), 2);

    assertThat(plan).map(List::copyOf).containsExactly(users("bx"), users("cd"), users("yz"));
  }

  @Test
  void aDepartmentHasAllWithAPostThereAndNobodyFromOneWithASimilarName(@TempDir Path folder)
      throws IOException {
    Path list =
        Files.writeString(
            folder.resolve("staff.csv"),
            "login,department\na,Ward 1.1\nb,Ward 11\nc,Renal\nc,ward  1.1\nd,St. Mary\n");
    List<StaffList.Person> posts =
        StaffList.read(list, new SheetOptions().format(), null, null).posts();

    assertThat(BoardPlan.inDepartment(posts, "Ward 1.1")).isEqualTo(users("ac"));
    assertThatThrownBy(() -> BoardPlan.inDepartment(posts, "St Mary"))
        .hasMessageContaining("Line 6");
  }

  @Test
  void anAudienceIsFoundByItsNameAsTyped() {
    assertThat(BoardNotices.isSameName("外科 本院", "外科\u3000本院")).isTrue();
  }

  @Test
  void theFirstChannelIsChangedLast() {
    assertThat(BoardPlan.order(2, 4)).containsExactly(2, 3, 1, 0);
  }

  private static List<UserId> users(String letters) {
    return letters.chars().mapToObj(it -> new UserId(Character.toString(it))).toList();
  }
}

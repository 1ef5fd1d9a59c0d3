package org.chainmail.relay.lodging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.chainmail.wire.directory.ListedWitness;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A witness is its zone's letter and a number, as in "a:1". */
class PanelChoiceTest {
  private static final String SIX = "a:1 a:2 b:1 b:2 c:1 c:2";
  private static final String NINE = "a:1 b:1 c:1 a:2 b:2 c:2 a:3 b:3 c:3";

  @Test
  void newPanelsSpanTheZonesAndShareTheWitnessesOut() {
    Set<String> used = new HashSet<>();
    for (int shard = 0; shard < 6; shard++) {
      List<String> panel = PanelChoice.of(shard, List.of(), listed(SIX), Set.of());
      assertThat(panel).map(member -> member.charAt(0)).containsExactlyInAnyOrder('a', 'b', 'c');
      used.addAll(panel);
    }
    assertThat(used).hasSize(6);
  }

  /** Those are the ones that own conversations, two for each shard. */
  @Test
  void newPanelsSpareTheFirstWitnessesWhereThereAreOthers() {
    for (int shard = 0; shard < 2; shard++) {
      assertThat(PanelChoice.of(shard, List.of(), listed(NINE), Set.of()))
          .doesNotContain("a:1", "b:1", "c:1", "a:2");
    }
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          present,     listed,                  gone,    chosen
          '',          a:1,                     '',      a:1
          a:1 a:2 b:1, a:1 a:2 b:1,             '',      a:1 b:1
          a:1 b:1,     a:1 b:1 c:1,             '',      a:1 b:1 c:1
          a:2 b:2 c:2, a:1 a:2 b:1 b:2 c:1 c:2, '',      a:2 b:2 c:2
          a:1 b:1 c:1, a:1 a:2 b:1 c:2,         '',      a:1 b:1 c:2
          a:1 b:1 c:1, a:1 a:2 b:1 b:2 c:1 c:2, c:1,     a:1 b:1 c:2
          a:1 b:1 c:1, a:1 a:2 b:1 b:2 c:1 c:2, c:1 c:2, a:1 b:1 c:1
          a:1 a:2 a:3, a:1 a:2 a:3 b:1 c:1,     '',      a:2 a:3 b:1
          """)
  void aPanelChangesAsLittleAsItMust(String present, String listed, String gone, String chosen) {
    assertThat(PanelChoice.of(0, split(present), listed(listed), Set.copyOf(split(gone))))
        .isEqualTo(split(chosen));
  }

  private static List<ListedWitness> listed(String all) {
    return split(all).stream()
        .map(it -> new ListedWitness(it, HostAndPort.fromString(it), it.substring(0, 1)))
        .toList();
  }

  private static List<String> split(String all) {
    return Splitter.on(' ').omitEmptyStrings().splitToList(all);
  }
}

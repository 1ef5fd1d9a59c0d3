package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.wire.authority.ListRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RotaListTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "From, Monday",
    "To, Friday",
    "Start date, today",
    "Bis, morgen",
    "Début, lundi",
    "Backup, yes",
    "Cover, 2027-01-06T08:00",
    "Cover, 06/01/2027",
    "Cover, 08:00-20:00",
    "Date from, soon",
    "Week commencing, next",
    "Backup login, cleo",
    "Second on call, cleo",
    "Cover, 04-Jan-27",
    "Cover, 04-01-2027",
    "Cover, 4 January 2027",
    "Cover, Mon 04/01/2027 08:00",
    "Cover, Tuesday"
  })
  void aColumnThatSaysWhoIsOnCallWhenIsRefusedByName(String heading, String cell) {
    assertThatThrownBy(() -> read("Role,Login,%s\nCardiology,ada,%s\n".formatted(heading, cell)))
        .hasMessageContainingAll("Nothing was changed", '"' + heading + '"');
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "On-call role,Login,Role | Cardiology,cleo,Registrar | On-call role",
        "Role,Login,,Role,Login | Renal,ada,,Cardiology,cleo | Role",
        "Role,Login,Login 2 | Cardiology,ada,cleo | Login 2"
      })
  void aSecondColumnOfRolesOrLoginsIsRefusedByName(String headings, String row, String second) {
    assertThatThrownBy(() -> read(headings + "\n" + row + "\n"))
        .hasMessageContainingAll("Nothing was changed", '"' + second + '"');
  }

  @Test
  void columnsThatOnlyDescribeAPersonAreLeftAlone() throws IOException {
    assertThat(
            read(
                "Role,Login,Name,Phone,Night bleep\nCardiology,ada,May Sunday,020 7946 0000,0207-946-0000\n,ben,Ben,12.34.56.78.90,1\n"))
        .singleElement()
        .satisfies(role -> assertThat(role.getPeopleList()).containsExactly("ada", "ben"));
  }

  @Test
  void aDittoMarkContinuesTheRoleAbove() throws IOException {
    assertThat(read("Role,Login\nCardiology,ada\n\"\"\"\",ben\n"))
        .singleElement()
        .satisfies(role -> assertThat(role.getPeopleList()).containsExactly("ada", "ben"));
  }

  private List<ListRole> read(String text) throws IOException {
    return RotaList.read(Files.writeString(folder.resolve("rota.csv"), text), SheetFormat.USUAL);
  }
}

package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.chainmail.authority.lists.RotaList;
import org.chainmail.authority.lists.SheetFormat;
import org.chainmail.authority.rota.RotaTimes;
import org.chainmail.wire.authority.ListRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RotaListTest {
  static final RotaTimes LONDON =
      new RotaTimes(ZoneId.of("Europe/London"), RotaTimes.USUAL_PATTERN);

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
  void aShiftMayEndAtTwentyFour() throws IOException {
    RotaTimes times = new RotaTimes(ZoneId.of("Europe/London"), "dd/MM/yyyy HH:mm");

    assertThat(times.millisOf("30/06/2028 24:00")).isEqualTo(times.millisOf("01/07/2028 00:00"));
    for (String cell : List.of("30/06/2028 24:01", "31/06/2028 24:00", "30/06/2028 124:00")) {
      assertThatThrownBy(() -> times.millisOf(cell)).hasMessageContaining(cell);
    }
    RotaTimes usual = new RotaTimes(ZoneId.of("UTC"), RotaTimes.USUAL_PATTERN);
    assertThat(usual.millisOf("2028-06-30T24:00:00")).isEqualTo(usual.millisOf("2028-07-01 0:00"));
    assertThatThrownBy(() -> usual.millisOf("2028-06-30T24:00:01")).hasMessageContaining("form");
  }

  @Test
  void aZoneInATimeCountsOrIsRefused() throws IOException {
    RotaTimes named = new RotaTimes(ZoneId.of("Europe/London"), "yyyy-MM-dd HH:mm z");
    long seven = Instant.parse("2028-07-01T07:00:00Z").toEpochMilli();

    assertThat(named.millisOf("2028-07-01 07:00 UTC")).isEqualTo(seven);
    assertThat(named.millisOf("2028-07-01 09:00 Europe/Paris")).isEqualTo(seven);
    assertThatThrownBy(() -> named.millisOf("2028-07-01 07:00 IST")).hasMessageContaining("offset");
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

  @Test
  void aNightOnWhichTheClocksChangeIsShorterOrLonger() throws IOException {
    ListRole role =
        read("""
            Role,Login,From,To,Backup
            ICU,ben,2027-10-30 20:00,2027-10-31T08:00,
            ICU,ada,2027-03-27 20:00,2027-03-28 8:00,cleo
            """)
            .getFirst();

    assertThat(role.getShiftsList())
        .extracting(
            it -> it.getHolder() + " " + Duration.ofMillis(it.getToMs() - it.getFromMs()).toHours())
        .containsExactly("ada 11", "ben 13");
    assertThat(role.getPeopleList()).containsOnly("ada", "ben", "cleo");
  }

  @ParameterizedTest
  @CsvSource({
    "2027-03-28 01:30, 2027-03-28 09:00, skip",
    "2027-10-31 01:30, 2027-10-31 09:00, Add +01:00 for the first",
    "01/02/2027 08:00, 2027-02-02 08:00, not a date and time",
    "2027-02-30 08:00, 2027-03-05 08:00, not a date and time",
    "2027-02-03, 2027-02-04, not a date and time",
    "2027-02-03 20:00, 2027-02-03 08:00, must end after",
    "2027-01-01 19:59, 2027-01-02 08:00, overlaps one of ada",
    "2026-12-31 08:00, 2027-01-03 08:00, overlaps one of ada"
  })
  void aDoubtfulShiftIsRefusedByItsLine(String from, String to, String why) {
    assertThatThrownBy(
            () ->
                read(
                    "Role,Login,From,To\nICU,ada,2027-01-01 08:00,2027-01-01 20:00\nICU,ben,%s,%s\n"
                        .formatted(from, to)))
        .hasMessageContainingAll("line 3", why);
  }

  private List<ListRole> read(String text) throws IOException {
    return RotaList.read(
        Files.writeString(folder.resolve("rota.csv"), text), SheetFormat.USUAL, LONDON);
  }
}

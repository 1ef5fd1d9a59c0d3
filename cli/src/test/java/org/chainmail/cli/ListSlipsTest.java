package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import org.chainmail.authority.BrowserConfig;
import org.chainmail.authority.provider.ProviderConfig;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lists that would let the wrong person in, or shut the right one out. */
class ListSlipsTest extends OperatorTest {
  private static final String HEADINGS = "login,name,staff number";

  @ParameterizedTest
  @CsvSource({
    "Enabled, True, False",
    "Account disabled, '', Y",
    "Aktiv, WAHR, FALSCH",
    "Employment status, On leave, Terminated",
    "userAccountControl, 66048, 514"
  })
  void whoeverIsMarkedAsGoneLeavesAndIsNotInvited(String heading, String stays, String gone)
      throws IOException {
    apply(HEADINGS, "ada,Ada,1", "ben,Ben,2");

    String changes =
        apply(
            HEADINGS + "," + heading,
            "ada,Ada,1," + gone,
            "ada,Ada,1," + stays,
            "ben,Ben,2," + gone,
            "dora,Dora,," + gone);

    assertThat(changes.lines()).containsExactly("leaves   ben  Ben");
    assertThat(told).contains(heading);
    assertThat(operate(Exit.DONE, "invite", "--csv", path("staff.csv"))).hasLineCount(2);
  }

  @ParameterizedTest
  @CsvSource({
    "Enabled, True, ''",
    "Status, Active, Seconded",
    "Leaving date, 31/12/9999, 2020-03-31",
    "End date, '', 01/02/20",
    "Remarks, Nights, Resigned"
  })
  void aCellThatMayMeanGoneStopsTheList(String heading, String stays, String unclear)
      throws IOException {
    String list = staffList(HEADINGS + "," + heading, "ada,Ada,1," + stays, "ben,Ben,2," + unclear);

    assertThat(operate(Exit.ERROR, "sync", list))
        .contains("line 3", heading, "--ignore-column")
        .doesNotContain("line 2");
    assertThat(operate(Exit.DONE, "sync", list, "--ignore-column", heading)).hasLineCount(2);
  }

  @Test
  void anUnknownColumnThatTellsPeopleApartStopsTheListUntilItIsIgnored() throws IOException {
    String list =
        staffList(
            HEADINGS + ",Zatrudniony,Koniec umowy,Job title",
            "ada,Ada,1,tak,,Nurse",
            "ben,Ben,2,nie,2020-03-31,Porter");

    assertThat(operate(Exit.ERROR, "sync", list))
        .contains("Zatrudniony", "Koniec umowy", "--ignore-column")
        .doesNotContain("Job title");
    assertThat(operate(Exit.ERROR, "invite", "--csv", list)).contains("Zatrudniony");
    operate(Exit.DONE, "sync", list, "--ignore-column=Zatrudniony", "--ignore-column=Koniec umowy");
  }

  @ParameterizedTest
  @CsvSource({
    "'UserPrincipalName,ObjectGUID,SID,Office,OfficePhone,whenCreated', DistinguishedName",
    "'Position Title,FTE,Pay Band,Assignment Number,Supervisor Name,Date of Birth', Description"
  })
  void ofAUsualExportOnlyAColumnThatCanMarkALeaverStopsTheList(String usual, String doubtful)
      throws IOException {
    String more = usual + "," + doubtful;
    String list =
        staffList(
            HEADINGS + "," + more,
            "ada,Ada,1," + more.replaceAll("[^,]+", "1"),
            "ben,Ben,2," + more.replaceAll("[^,]+", "2"));

    assertThat(operate(Exit.ERROR, "sync", list)).contains(doubtful);
    assertThat(operate(Exit.DONE, "sync", list, "--ignore-column", doubtful)).hasLineCount(2);
  }

  @Test
  void aListWithoutNumbersInvitesNobodyToALoginThatHasBeenUsed() throws IOException {
    Certificate phone = enrol(operate(Exit.DONE, "invite", "jsmith"));
    String list = staffList("login,name", "jsmith,jsmith", "new,Nina");

    assertThat(operate(Exit.DONE, "invite", "--csv", list, "--without-numbers"))
        .contains("Nina")
        .doesNotContain("jsmith");
    assertThat(told).contains("Not invited", "jsmith");

    authority.revoke(new UserId("jsmith"), phone.id());
    assertThat(operate(Exit.DONE, "sync", list, "--without-numbers")).isEmpty();
    assertThat(told).contains("Not invited", "jsmith");
  }

  @Test
  void aKnownLoginIsInvitedOnlyByItsStaffNumberOrOnTheOperatorsWord() throws IOException {
    operate(Exit.DONE, "invite", "jsmith", "--name", "John Smith");
    operate(Exit.DONE, "invite", "ada", "--staff-number", "1");
    operate(Exit.DONE, "invite", "locum", "--staff-number", "N/A", "--without-numbers");

    for (String doubtful :
        new String[] {
          "JSmith,--name,John Smith",
          "jsmith,--staff-number,2",
          "jsmith,--service",
          "ada,--name,ada",
          "locum,--staff-number,N/A,--without-numbers"
        }) {
      assertThat(operate(Exit.ERROR, ("invite," + doubtful).split(","))).contains("--same-person");
    }
    assertThat(operate(Exit.DONE, "list", "--invitations")).containsOnlyOnce("jsmith");

    operate(Exit.DONE, "invite", "ada", "--staff-number", "01");
    operate(Exit.DONE, "invite", "jsmith", "--name", "John Smith", "--same-person");
    assertThat(operate(Exit.ERROR, "invite", "jsmith", "--name", "Jo Stone", "--same-person"))
        .contains("--renamed");
    assertThat(operate(Exit.ERROR, "invite", "ada", "--staff-number", "2", "--same-person"))
        .contains("--renumbered");
  }

  @ParameterizedTest
  @CsvSource({"--returning", "--renamed", "--renumbered"})
  void confirmingAChangeThatIsNotMadeSaysNothingOfANamesake(String option) throws IOException {
    operate(Exit.DONE, "invite", "jsmith", "--name", "John Smith");

    assertThat(operate(Exit.ERROR, "invite", "jsmith", "--name", "John Smith", option))
        .contains("--same-person");
    assertThat(operate(Exit.ERROR, "invite", "jsmith", "--staff-number", "2", option))
        .contains("--same-person");
    operate(Exit.ERROR, "invite", "jsmith", option);
    operate(Exit.DONE, "invite", "jsmith", option, "--same-person");
  }

  @ParameterizedTest
  @CsvSource({"John SMITH", "John  Smith"})
  void norDoesConfirmingANameThatOnlyLooksDifferent(String name) throws IOException {
    operate(Exit.DONE, "invite", "jsmith", "--name", "John Smith", "--staff-number", "1");

    assertThat(operate(Exit.ERROR, "invite", "jsmith", "--name", name, "--renamed"))
        .contains("--same-person");
  }

  @Test
  void aSecondSyncDoesNotInviteWhomTheFirstTookForAPossibleNamesake() throws IOException {
    Certificate phone = enrol(operate(Exit.DONE, "invite", "jsmith", "--name", "John Smith"));
    authority.revoke(new UserId("jsmith"), phone.id());
    String list = staffList(HEADINGS + ",department", "jsmith,John Smith,2,Renal");

    for (String out : List.of("first", "second")) {
      assertThat(operate(Exit.DONE, "sync", list, "--apply", "--out", path(out)))
          .doesNotContain("invited again");
      assertThat(told).contains("Not invited", "jsmith");
    }

    assertThat(operate(Exit.DONE, "sync", list, "--same-person"))
        .contains("numbered, invited again");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aListGivesAKnownLoginItsFirstNumberOnlyOnTheOperatorsWord(boolean enrolled)
      throws IOException {
    String invitation = operate(Exit.DONE, "invite", "jsmith", "--name", "John Smith");
    if (enrolled) {
      enrol(invitation);
    }
    String list = staffList(HEADINGS + ",department", "jsmith,John Smith,2,Renal");

    String changes = operate(Exit.DONE, "sync", list, "--apply");
    String warning = told;

    assertThat(operate(Exit.DONE, "invite", "--csv", list)).doesNotContain("jsmith");
    assertThat(changes).startsWith("moves    jsmith");
    assertThat(warning).contains("Not numbered", "jsmith", "--same-person");

    operate(Exit.DONE, "sync", list, "--apply", "--same-person");
    assertThat(operate(Exit.DONE, "invite", "--csv", list)).contains("jsmith");
  }

  @ParameterizedTest
  @CsvSource({"--renamed, Jo Stone", "--returning, John Smith"})
  void norDoesAnotherOptionGiveItThatNumber(String option, String name) throws IOException {
    enrol(operate(Exit.DONE, "invite", "jsmith", "--name", "John Smith"));
    if (option.equals("--returning")) {
      operate(Exit.DONE, "revoke", "jsmith", "--leaver");
    }
    String list = staffList(HEADINGS, "jsmith," + name + ",2");

    String changes = operate(Exit.DONE, "sync", list, "--apply", option, "--out", path("sent"));
    String warning = told;

    assertThat(operate(Exit.DONE, "invite", "--csv", list)).doesNotContain("jsmith");
    assertThat(changes).contains("jsmith", name).doesNotContain("numbered");
    assertThat(warning).contains("Not numbered", "jsmith");
    assertThat(operate(Exit.DONE, "sync", list, "--apply", "--same-person")).startsWith("numbered");
  }

  @Test
  void aKnownLoginAloneIsRefusedUntilTheOperatorSaysThatItIsItsOwners() throws IOException {
    operate(Exit.DONE, "invite", "jsmith", "--name", "John Smith");

    assertThat(operate(Exit.ERROR, "invite", "jsmith")).contains("John Smith", "--same-person");
    assertThat(operate(Exit.ERROR, "invite", "JSmith")).contains("John Smith");

    assertThat(enrol(operate(Exit.DONE, "invite", "jsmith", "--same-person")).subject().name())
        .isEqualTo("jsmith");
  }

  /** Nor can an authority of 0.5.0 say whether a login has had a device. */
  @Test
  void aListInvitesNobodyToALoginThatMayOnlyHaveBeenWrittenTo() throws IOException {
    operate(Exit.DONE, "invite", "jsmith");
    String list = staffList("login,name", "jsmith,jsmith");

    assertThat(operate(Exit.DONE, "invite", "--csv", list, "--without-numbers"))
        .doesNotContain("jsmith");
    assertThat(operate(Exit.DONE, "invite", "--csv", list, "--without-numbers", "--same-person"))
        .contains("jsmith");
    assertThat(operate(Exit.DONE, "invite", "--csv", staffList(HEADINGS, "jsmith,jsmith,2")))
        .as("a number that the login never had")
        .doesNotContain("jsmith");
  }

  @Test
  void theOperatorHearsOfEveryColumnAndMarkThatDecidesNothing() throws IOException {
    operate(Exit.DONE, "invite", "lab", "--service");

    apply(HEADINGS + ",Enabled,Zatrudniony", "ada,Ada,1,True,nie", "lab,Lab,,False,nie");

    assertThat(told).contains("\"Zatrudniony\"", "keep their access", "lab");
  }

  @Test
  void anOldLoginThatWasKeptBesideItsNewOneLeavesOnlyOnceThatIsConfirmed() throws IOException {
    apply(HEADINGS, "ada,Ada,1", "nhale,Nora Hale,002");
    String list = staffList(HEADINGS, "ada,Ada,1", "nbrook,Nora Brook,2");

    operate(Exit.DONE, "sync", list, "--apply", "--out", path("out"), "--keep", "nhale");
    assertThat(operate(Exit.ERROR, "sync", list, "--apply"))
        .contains("line 3", "nhale", "nbrook", "--new-logins");

    assertThat(operate(Exit.DONE, "sync", list, "--apply", "--new-logins"))
        .startsWith("leaves   nhale");
  }

  @Test
  void aPlaceholderIsNoStaffNumber() throws IOException {
    for (String cell : List.of("N/A", "#N/A", "-", "agency", "0", "E0000", "99999", "1.2E+11")) {
      String list = staffList(HEADINGS, "ada,Ada,E1", "jsmith,John Smith," + cell);
      assertThat(operate(Exit.ERROR, "sync", list)).contains("line 3: jsmith has no staff number");
    }
    String shared = staffList(HEADINGS, "ada,Ada,12345", "jsmith,John Smith,12345");
    assertThat(operate(Exit.ERROR, "invite", "--csv", shared)).contains("line 3", "as ada has");
    assertThat(operate(Exit.USAGE, "invite", "jsmith", "--staff-number", "N/A")).contains("N/A");

    operate(Exit.DONE, "sync", staffList(HEADINGS, "a,Ada,99998", "a2,Ada,99998", "b,Ben,99999"));
  }

  @Test
  void aRowOfNinesIsNoStaffNumberForOnePersonEither() {
    String[] smith = {"invite", "jsmith", "--name", "John Smith", "--staff-number", "99999"};
    String[] accepted = ObjectArrays.concat(smith, "--without-numbers");
    assertThat(operate(Exit.USAGE, smith)).contains("'99999' is no staff number");
    operate(Exit.DONE, accepted);
    assertThat(operate(Exit.ERROR, accepted)).contains("already the login", "--same-person");

    operate(Exit.DONE, "invite", "ada", "--staff-number", "999998");
    operate(Exit.DONE, "invite", "ben", "--staff-number", "999999");
  }

  @Test
  void withoutNumbersTheOperatorHearsThatNamesakesCannotBeToldApart() throws IOException {
    operate(Exit.DONE, "sync", staffList(HEADINGS, "ada,Ada,1"), "--without-numbers");
    assertThat(told).doesNotContain("amesake");

    String list = staffList(HEADINGS, "ada,Ada,1", "jsmith,John Smith,N/A");
    operate(Exit.DONE, "invite", "--csv", list, "--without-numbers");
    assertThat(told).contains("jsmith", "Namesakes cannot be told apart");
  }

  @Test
  void aListThatIsNotUnicodeIsReadOnlyOnceItsEncodingIsNamed() throws IOException {
    String rota = save("role;login\r\nDyżur położniczy;ben\r\n", Charset.forName("cp1250"));
    String staff = save(HEADINGS + "\nben,Paweł,1\n", Charset.forName("cp1250"));

    assertThat(operate(Exit.ERROR, "sync", staff)).contains("line 2", "UTF-8", "--encoding");
    assertThat(operate(Exit.DONE, "invite", "--csv", staff, "--encoding", "cp1250"))
        .contains("Paweł");
    assertThat(operate(Exit.ERROR, "role", "--csv", rota)).contains("--encoding");
    assertThat(operate(Exit.USAGE, "role", "--csv", rota, "--encoding", "ansi"))
        .contains("no encoding")
        .doesNotContain("Exception");
    assertThat(operate(Exit.DONE, "role", "--csv", rota, "--encoding", "windows-1250"))
        .startsWith("Dyżur położniczy: ben");
  }

  @Test
  void aByteOrderMarkOutranksTheOption() throws IOException {
    for (Charset unicode : List.of(UTF_8, UTF_16LE)) {
      String staff = save("\uFEFF" + HEADINGS + "\r\nben,Paweł,1\r\n", unicode);
      assertThat(operate(Exit.DONE, "sync", staff, "--encoding", "cp1252")).contains("Paweł");
    }
  }

  @Test
  void aRotaWithAColumnThatIsNotKnownIsRefused() throws IOException {
    apply(HEADINGS, "ada,Ada,1", "ben,Ben,2");
    for (String heading : List.of("Second login", "Also", "Backup email", "")) {
      String rota = save("Role,Login,%s\nRenal,ada,ben\n".formatted(heading), UTF_8);

      assertThat(operate(Exit.ERROR, "role", "--csv", rota)).contains('"' + heading + '"');
      operate(Exit.DONE, "role", "--csv", rota, "--ignore-column", heading);
    }
  }

  @Test
  void aWordForTheCellAboveMakesNoRoleAndNoDepartment() throws IOException {
    apply(HEADINGS, "ada,Ada,1", "ben,Ben,2");
    for (String cell : List.of("ditto", "Same as above", "-do-", "dto.", "^", "N/A")) {
      String rota = save("Role,Login\nRenal,ada\n%s,ben\n".formatted(cell), UTF_8);
      assertThat(operate(Exit.ERROR, "role", "--csv", rota)).contains("line 3", cell);
    }
    String list = staffList(HEADINGS + ",department", "ada,Ada,1,ICU", "ben,Ben,2,Ditto");
    assertThat(operate(Exit.ERROR, "sync", list)).contains("line 3", "Ditto");
  }

  private String apply(String... lines) throws IOException {
    Files.deleteIfExists(root.resolve("sent"));
    return operate(Exit.DONE, "sync", staffList(lines), "--apply", "--out", path("sent"));
  }

  private String save(String text, Charset encoding) throws IOException {
    return Files.writeString(Files.createTempFile(root, "", ".csv"), text, encoding).toString();
  }

  @Test
  void whereStaffSignInASyncMakesNoInvitationThatWouldGoRoundTheProvider() throws IOException {
    ProviderConfig provider =
        new ProviderConfig(
            URI.create("https://never-asked.invalid"),
            "c",
            Optional.empty(),
            "sub",
            List.of(),
            List.of());
    browsers =
        new BrowserConfig(
            browsers.tls(),
            browsers.page(),
            browsers.pagePort(),
            browsers.via(),
            Optional.of(provider),
            browsers.sharedPcs(),
            browsers.stay(),
            browsers.push(),
            browsers.paging());
    stop();
    start();
    String list = staffList(HEADINGS, "ada,Ada Abel,1");

    assertThat(operate(Exit.DONE, "sync", list, "--apply", "--out", path("sent.csv")))
        .startsWith("joins");

    assertThat(Files.readAllLines(root.resolve("sent.csv"))).as("only the headings").hasSize(1);
    assertThat(operate(Exit.DONE, "list", "--invitations")).doesNotContain("ada");
    assertThat(operate(Exit.DONE, "sync", list, "--apply")).isEmpty();
    operate(Exit.DONE, "sync", staffList(HEADINGS, "ada,Ada Abel,1", "ben,Ben Ray,2"), "--apply");
    assertThat(operate(Exit.DONE, "list")).contains("Ada Abel", "Ben Ray");
  }
}

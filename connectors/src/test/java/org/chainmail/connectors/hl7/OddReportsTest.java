package org.chainmail.connectors.hl7;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A line is given to no other order, patient or result than its own. */
class OddReportsTest extends Laboratory {
  private static final String HAEMOGLOBIN = "OBR|2||B1|FBC\rOBX|1|NM|HB||52|||LL|||F\r";

  @Test
  void aCorrectionOfTheMainTextLeavesItsAddendumInDoubt() throws Exception {
    post(
        report(1, "F", "HIST||Benign||||||F"),
        report(2, "F", "HIST||Margin involved||||||B"),
        report(3, "C", "HIST||Atypical||||||C"));

    assertThat(standing())
        .contains("Margin involved\n" + Draft.IN_DOUBT, "Atypical")
        .doesNotContain("Benign");
  }

  @Test
  void aResultOfAnotherSiteOrTimeStrikesOutNoFinalOne() throws Exception {
    String toTheSite = "||||||F" + "|".repeat(9);
    post(
        report(1, "A", "MRSA||Detected" + toTheSite + "Nose", "GLU||1.9||||||F"),
        report(2, "F", "MRSA||Absent" + toTheSite + "Groin", "GLU||7.1||||||F|||202701081030"));

    assertThat(standing()).contains("Detected (Nose)", "Absent (Groin)", "1.9", "7.1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"OBR|1||A1|UE\rORC|OC||A1\r", "ORC|CA||A1\rOBR|1||A1|UE\r", "ORC|OC||A1\r"})
  void aCancellationGoesByItsNumberWhereverItStands(String cancellation) throws Exception {
    for (String rest :
        List.of(
            cancellation,
            cancellation + HAEMOGLOBIN,
            cancellation + "ORC|RE||B1\r" + HAEMOGLOBIN,
            HAEMOGLOBIN + cancellation)) {
      chat = new PaperChat();
      post(report(1, "F", "K||6.1||||||F"), headOf(2) + rest);

      assertThat(standing()).contains("K: 6.1\n" + Draft.IN_DOUBT);
      assertThat(standingIn("7N")).noneMatch(it -> it.contains("HB") && it.contains("CANCELLED"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ORC|RE||B1", "ORC|RE|B1"})
  void aLoneCancellationLeavesAnOrderThatOnlyItsOwnOrcNumbers(String control) throws Exception {
    post(
        report(1, "F", "K||6.1||||||F"),
        headOf(2) + control + "\r" + HAEMOGLOBIN.replace("B1", "") + "ORC|OC||A1\r");

    assertThat(standing()).contains("K: 6.1\n" + Draft.IN_DOUBT, "HB: 52");
    assertThat(standingIn("7N")).noneMatch(it -> it.contains("HB") && it.contains("CANCELLED"));
  }

  @Test
  void aCancellationAlsoCoversAnEmptyRequestAfterIt() throws Exception {
    post(report(1, "F", "K||6.1||||||F"), headOf(2) + "ORC|OC||A\rOBR|1||A1|UE\r");

    assertThat(standing()).contains("K: 6.1\n" + Draft.IN_DOUBT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOrcThatHeadsRequestsCancelsNoOthers(boolean comesFirst) throws Exception {
    String cancelled = "ORC|OC||A1\rOBR|4||A1|MG\r";
    String others =
        "ORC|RE||A1\rOBR|1||A1|UE\rOBX|1|NM|K||4\rOBR|2||A1|BC"
            + "|".repeat(21)
            + "I\rOBR|3||A1|BONE\rOBX|1|NM|CA||3.4\r";

    post(headOf(1) + (comesFirst ? cancelled + others : others + cancelled));

    assertThat(standingIn("7N"))
        .filteredOn(it -> it.contains("CANCELLED"))
        .singleElement()
        .asString()
        .contains("MG");
  }

  @Test
  void aTableKeepsItsColumns() throws Exception {
    post(
        report(1, "F")
            + "NTE|1||     Left\rNTE|2||Hip  1\r"
            + "OBX|1|TX|A||     Left\rOBX|2|TX|A||Hip  2\r"
            + "OBX|3|FT|B||     Left\\.br\\Hip  3~     4\r");

    assertThat(standing())
        .contains(
            "Note:      Left\n  Note: Hip  1",
            "A:      Left\nA: Hip  2",
            "\n     Left\nHip  3\n     4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\.br\\", " \\.br\\\\.sp\\", "\\X0D0A\\", "\\H\\", "\\.nf\\", "~"})
  void aTablesFirstRowKeepsItsIndentWhateverComesBeforeIt(String start) throws Exception {
    String table = start + "     Left\\.br\\Hip  1\r";
    post(report(1, "F") + "NTE|1||" + table + "OBX|1|FT|B||" + table);

    assertThat(standing()).contains("Note:      Left\n  Note: Hip  1", "\n     Left\nHip  1");
  }

  @Test
  void aContradictionPutsEveryCopyOfTheValueInDoubt() throws Exception {
    post(
        report(1, "F", "K||6.4||||||F|||202701080845"),
        report(2, "F", "K||6.4||||||F|||202701080855"),
        report(3, "F", "K||4.1||||||F|||202701080855"));

    assertThat(standing().replaceAll(".*\n" + Draft.IN_DOUBT, "")).doesNotContain("K: ");
  }

  @Test
  void sensitivitiesAreHeadedOnlyWithAnOrganismOfTheirOwnCulture() throws Exception {
    String urine = "OBR|1||U1|UC\rOBX|1|ST|ORG^Organism|1|E. coli||||||F\r";
    String child = "OBR|2||%s|MIC" + "|".repeat(22) + "ORG&Organism^1|||%s\rOBX|1|ST|AMOX||R\r";

    post(
        headOf(1)
            + urine
            + child.formatted("S1", "^U1")
            + child.formatted("S2", "^B1")
            + child.formatted("S3", ""));

    assertThat(standing())
        .contains(
            "MIC of E. coli · order S1",
            "MIC of Organism (group 1, of order B1) · order S2",
            "MIC of Organism (group 1) · order S3");
  }

  @Test
  void aBarThatWasNotEscapedLosesNoWordsAndNoFlag() throws Exception {
    post(report(1, "F", "BC||Bottle 1 fine|bottle 2 grows|||AA|||F\rNTE|1||Fine | do not act"));

    assertThat(standing()).contains("bottle 2 grows", "CRITICAL", "Note: Fine | do not act");
    assertThat(chat.saved).allMatch(PaperChat.Sent::urgent);
  }

  @Test
  void anIndentedSegmentAfterALineFeedBeginsTheNextPatient() throws Exception {
    post(report(1, "F", "K||4.1||||||F\n PID|2||H9||Lind^Bo\rPV1|1|I|7N") + HAEMOGLOBIN);

    assertThat(standingIn("7N").getLast()).startsWith("Lind, Bo").contains("HB: 52");
  }

  @Test
  void aStatusThatIsNotUnderstoodIsShownAsItCame() throws Exception {
    post(report(1, "UNVERIFIED", "K||4.1||||||F"));

    assertThat(standing()).contains("The report's status: UNVERIFIED");
  }
}

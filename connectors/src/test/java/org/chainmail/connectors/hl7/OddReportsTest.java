package org.chainmail.connectors.hl7;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A line is given to no other order, patient or result than its own. */
class OddReportsTest extends Laboratory {
  private static final String HAEMOGLOBIN = "OBR|2||B1|FBC\rOBX|1|NM|HB||52|||LL|||F\r";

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

      assertCancelled("K: 6.1");
      assertThat(standingIn("7N")).noneMatch(it -> it.contains("HB") && it.contains("CANCELLED"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ORC|RE||B1", "ORC|RE|B1"})
  void aLoneCancellationLeavesAnOrderThatOnlyItsOwnOrcNumbers(String control) throws Exception {
    post(
        report(1, "F", "K||6.1||||||F"),
        headOf(2) + control + "\r" + HAEMOGLOBIN.replace("B1", "") + "ORC|OC||A1\r");

    assertCancelled("K: 6.1");
    assertThat(standing()).contains("HB: 52");
    assertThat(standingIn("7N")).noneMatch(it -> it.contains("HB") && it.contains("CANCELLED"));
  }

  @Test
  void aCancellationAlsoCoversAnEmptyRequestAfterIt() throws Exception {
    post(report(1, "F", "K||6.1||||||F"), headOf(2) + "ORC|OC||A\rOBR|1||A1|UE\r");

    assertCancelled("K: 6.1");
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORC|CA||A1\rOBR|1||A1|UE\rOBR|2||A1|BONE\r",
        "OBR|1||A1|UE\rOBR|2||A1|BONE\rORC|CA||A1\r",
        "ORC|CA||A1\rOBR|1|||UE\rOBR|2|||BONE\r"
      })
  void oneCancellationCoversEveryRequestOfItsNumber(String cancellation) throws Exception {
    post(
        report(1, "F", "K||6.9") + "OBR|2||A1|BONE\rOBX|1|NM|CA||3.4\r",
        headOf(2) + "OBR|3||A1|FBC" + "|".repeat(21) + "F\rOBX|1|NM|HB||52\r" + cancellation);

    assertCancelled("K: 6.9");
    assertCancelled("CA: 3.4");
    assertThat(standingIn("7N")).noneMatch(it -> it.contains("HB") && it.contains("CANCELLED"));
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

  private void assertCancelled(String result) {
    assertThat(marksOn(result))
        .anyMatch(it -> it.startsWith("The laboratory CANCELLED this order"));
  }
}

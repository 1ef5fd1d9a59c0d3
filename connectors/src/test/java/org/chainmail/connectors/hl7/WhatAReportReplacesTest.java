package org.chainmail.connectors.hl7;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WhatAReportReplacesTest extends Laboratory {
  private static final String DOUBT = "\n" + Draft.IN_DOUBT;

  /** Each row rewrites a part of a report, and the same part of its correction. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          OBR|1||A1; ORC|RE|P1|A1¶OBR|1||; ORC|RE|P1|A1¶OBR|1||; replaced
          OBR|1||A1; OBR|1|P1|; OBR|1|P1|A1; replaced
          OBR|1||A1; ORC|RE|P1|A1¶OBR|1|P1|; ORC|RE|P1|A2¶OBR|1|P1|; stands
          OBR|1||A1; OBR|1||A1^CHEM; OBR|1||A1^MICRO; stands
          OBR|1||A1; OBR|1||; OBR|1||; in doubt
          ||A1|UE|||202701080830; |P1||UE|||202701080600; |P1||UE|||202701080900; stands
          202701080830; 202701080600; 202701080900; in doubt
          H123; H123^^^LARK; 999^^^NHS~H123^^^LARK; replaced
          H123; H123; H124; in doubt
          H123||Okafor; H123||Okafor; H124||Lind; stands
          H123||Okafor; H123^^^LARK||Okafor; H123^^^WREN||Lind; stands
          |P|2.5.1; |P|2.5.1; |T|2.5.1; stands
          |K||; |K&IMP||; |K&ADT||; stands
          |K||; |K|1|; |K|2|; stands
          |UE|; |UE|; |K|; in doubt
          |K||; |K^Potassium^L||; |2823-3^Potassium^LN||; in doubt
          |K||; |G0^Glucose^L||; |G120^Glucose^L||; stands
          ||A1|UE|||202701080830; |P1||UE|||20270108083005; |P1||UE|||20270108083040; in doubt
          202701080830; 202701080830; 20270108083040; replaced
          |K||; |K||; |K|2|; in doubt
          |K||; |K^^L||; |2823-3^K^LN^K^^L||; replaced
          |K||; |F^^^2345-7^^LN||; |H2^^^2345-7^^LN||; stands
          |K||; |G^Fasting||; |G^After two hours||; in doubt
          ¶OBX; |ORG^^Klebsiella¶OBX; |ORG^^E. coli¶OBX; in doubt
          ¶OBX; ¶SPM|1|P1^S1¶OBX; ¶SPM|1|P1^S2¶OBX; in doubt
          ¶OBX; ¶SPM|1|||CSF¶OBX; ¶SPM|1|||BLD¶OBX; in doubt
          ¶OBX; ¶SPM|1|P1^S1||CSF¶OBX; ¶OBX; replaced
          ¶OBX; |ORG^1¶OBX; |ORG^2¶OBX; stands
          """)
  void aCorrectionStrikesOutOnlyWhatItCertainlyNames(
      String part, String first, String second, String fate) throws Exception {
    post(
        rewritten(report(1, "F", "K||6.9||||||F"), part, first),
        rewritten(report(2, "C", "K||4.1||||||C"), part, second));

    assertThat(standing()).contains(": 4.1");
    switch (fate) {
      case "replaced" -> assertThat(standing()).doesNotContain("6.9", DOUBT);
      case "stands" -> assertThat(standing()).contains("6.9").doesNotContain(DOUBT);
      default -> assertThat(standing()).contains("6.9" + DOUBT, "4.1 corrected" + DOUBT);
    }
  }

  private static String rewritten(String message, String part, String with) {
    return message.replace('\r', '¶').replace(part, with).replace('¶', '\r');
  }

  @Test
  void aDeletionAndACorrectionOfOneResultHideNoOtherWithItsCode() throws Exception {
    post(report(1, "", "G||5.0", "G||25.0|||HH"), report(2, "", "G||5.0||||||D", "G||5.5||||||C"));

    assertThat(standing()).contains("G: 5.5", "G: 25.0 HH CRITICAL");
  }

  @Test
  void aLoneCorrectionAmongResultsWithOneCodeHidesNone() throws Exception {
    post(report(1, "", "G||5.0", "G||25.0|||HH"), report(2, "", "G||5.5||||||C"));

    assertThat(standing())
        .containsSubsequence("G: 5.5", DOUBT, "G: 5.0" + DOUBT, "G: 25.0 HH CRITICAL" + DOUBT);
  }

  @Test
  void norDoesItIfOneOfThemIsPreliminary() throws Exception {
    post(report(1, "", "G||5.0||||||F", "G||25.0||||||P"), report(2, "", "G||5.5||||||C"));

    assertThat(standing()).contains("G: 5.0" + DOUBT, "G: 25.0 preliminary" + DOUBT);
  }

  @Test
  void anAddendumReplacesNothingAndAnUnchangedValueRaisesNoDoubt() throws Exception {
    post(
        report(1, "F", "H||Carcinoma", "K||6.9", "NA||131||||||P|||202701080901"),
        report(2, "F", "NA||131||||||F|||202701080902", "K||6.9") + "NTE|1||Called",
        report(3, "C", "H||Stains are negative||||||B"));

    assertThat(standing()).contains("Carcinoma", "Stains", "Called").doesNotContain(DOUBT);
  }

  @Test
  void aDoubtEndsWhenTheReportThatWasMeantArrives() throws Exception {
    post(
        report(1, "F", "G||5.0||||||F|||202701080700"),
        report(3, "C", "G||8.3||||||C|||202701080800"));
    assertThat(standing()).contains(DOUBT);

    post(report(2, "F", "G||9.3||||||F|||202701080800"));

    assertThat(standing()).contains("5.0", "8.3").doesNotContain("9.3", DOUBT);
  }

  @Test
  void aCancellationInOrcCounts() throws Exception {
    post(report(1, "F", "K||6.9"), report(2, "").replace("OBR", "ORC|OC\rOBR"));

    assertThat(standing()).containsSubsequence("CANCELLED", "6.9" + DOUBT);
  }

  @Test
  void aCorrectionThatFitsAWholeSeriesStrikesNoneOfIt() throws Exception {
    post(
        report(1, "F", "G||5.0||||||F|||202701080700", "G||1.9||||||F|||202701080800"),
        report(2, "C", "G||5.4"));

    assertThat(standing()).contains("5.0", "1.9", "5.4" + DOUBT);
  }

  @Test
  void aPendingLineHidesNoDoubtAndACorrectionCanGoBackToOne() throws Exception {
    post(
        report(1, "I", "K||||||||I"),
        report(2, "F", "K||6.9||||||F|||202701080902", "NA||120"),
        report(3, "C", "K||4.1||||||C|||202701080903"));
    assertThat(standing()).containsSubsequence("4.1", DOUBT, "6.9", DOUBT);

    post(report(4, "C", "NA||||||||I"));
    assertThat(standing()).contains("120" + DOUBT, "NA: no value preliminary" + DOUBT);
  }

  @Test
  void theLinesThatAShorterTextLeavesAreInDoubt() throws Exception {
    post(
        report(1, "F", "T|1|Chest", "T|2|Pneumothorax").replace("|NM|", "|TX|"),
        report(2, "C", "T|1|Normal").replace("|NM|", "|TX|"));
    assertThat(standing()).contains("Pneumothorax" + DOUBT);

    post(report(3, "C", "T|1|Chest", "T|2|Clear").replace("|NM|", "|TX|"));
    assertThat(standing()).doesNotContain("Pneumothorax", DOUBT);
  }

  @Test
  void aResultWhoseCorrectionWasWithdrawnStandsInDoubt() throws Exception {
    post(report(2, "C", "K||6.9").replace("7N", "Porters"));
    chat.withdrawn.add(chat.saved.getLast().id());

    post(report(1, "F", "K||4.1"));

    assertThat(standing()).contains("4.1" + DOUBT);
    assertThat(standingIn("Porters")).isEmpty();
  }

  @Test
  void aCorrectionOfOneOfTwoResultsWithOneCodeHidesNeither() throws Exception {
    post(report(1, "", "G||5.0", "G||25.0|||HH"), report(2, "", "G||5.0||||||D", "G||5.5||||||C"));
    assertThat(standing()).contains("G: 5.5", "G: 25.0 HH CRITICAL" + DOUBT);

    post(report(3, "", "K||4||||||C"));
    assertThat(standing()).containsSubsequence("K: 4", "G: 5.5 corrected" + DOUBT, "G: 25.0");

    post(report(4, "", "G||5.5||||||C", "G||6"));
    assertThat(standing()).contains("G: 6").doesNotContain("25.0", DOUBT);
  }

  @Test
  void aResultThatIsOnlyMadeFinalKeepsItsValue() throws Exception {
    post(report(1, "", "K||6.9|||HH|||P"), report(2, "", "K||||||||U"));

    assertThat(standing()).containsSubsequence("K: now final", "K: 6.9 HH CRITICAL");
  }

  @Test
  void aPreliminaryResultAfterItsFinalOneSaysSoAndCallsNobody() throws Exception {
    post(report(1, "", "K||4"), report(1, "", "K||6.9|||HH|||P", "NA||131||||||P"));

    assertThat(chat.saved.get(1).text()).containsSubsequence("FINAL REPORT", "6.9");
    assertThat(chat.saved).noneMatch(PaperChat.Sent::urgent);
    assertThat(standing()).contains("K: 4", "NA: 131").doesNotContain("6.9");
  }

  @Test
  void twoFinalValuesThatDifferAreBothInDoubt() throws Exception {
    post(report(1, "F", "K||6.9", "NA||131"), report(2, "F", "K||4.1", "NA||131"));

    assertThat(standing()).contains("6.9" + DOUBT, "4.1" + DOUBT).doesNotContain("131" + DOUBT);
  }

  @Test
  void soAreTwoThatOnlyTheirNotesGive() throws Exception {
    post(report(1, "F", "V||See note") + "NTE|1||6.4", report(2, "F", "V||See note") + "NTE|1||38");

    assertThat(standing()).contains("6.4" + DOUBT, "38" + DOUBT);
  }

  @Test
  void aPreliminaryValueDoesNotStrikeOutOneThatWasMadeFinal() throws Exception {
    post(
        report(1, "P", "K||6.4||||||P"),
        report(2, "F", "K||||||||U"),
        report(3, "P", "K||3.0||||||P"));

    assertThat(standing()).contains("6.4 preliminary" + DOUBT, "3.0 preliminary" + DOUBT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NM|K||||||||F", "SN|K||^||||||F", "TX|K||Phoned to the ward||||||F"})
  void aLineThatGivesNoValueStrikesNoneOut(String line) throws Exception {
    post(report(1, "F", "K||6.9", "NA||113"), report(2, "C", "NA||131||||||C") + "OBX|2|" + line);

    assertThat(standing()).contains("6.9" + DOUBT, "131").doesNotContain("113");
  }

  @ParameterizedTest
  @CsvSource({"F, '', C", "P, AA, F", "P, '', P"})
  void aCommentStrikesOutNoWordThatIsFinalOrCriticalOrOfItsOwnStage(
      String first, String flag, String second) throws Exception {
    post(
        report(1, first) + "OBX|1|ST|MEN||DETECTED|||" + flag + "|||" + first,
        report(2, second) + "OBX|1|TX|MEN||Phoned to the ward");

    assertThat(standing()).contains("DETECTED", DOUBT);
  }

  @Test
  void aWordWithNoStatusOfItsOwnStaysInDoubtBesideTheFinalProse() throws Exception {
    post(report(1, "P") + "OBX|1|ST|C||Pending", report(2, "F") + "OBX|1|TX|C||No growth");

    assertThat(standing()).contains("No growth", "Pending" + DOUBT);
  }

  @Test
  void aTextWithABlankLineReplacesTheLastAndSoDoesProseAPendingWord() throws Exception {
    post(
        report(1, "P", "T||Normal", "T||", "T||Treat").replace("|NM|", "|TX|")
            + "OBX|4|ST|C||Pending||||||P",
        report(2, "F", "T||A bleed", "T||", "T||Do not", "C||No growth").replace("|NM|", "|TX|"));

    assertThat(standing()).contains("A bleed").doesNotContain("Treat", "Pending", DOUBT);
  }

  @Test
  void oneSpecimensResultDoesNotStrikeOutAnothers() throws Exception {
    post(
        report(1, "P") + "SPM|1|S1\rOBX|1|ST|C||MRSA\rSPM|2|S2",
        report(2, "P") + "SPM|1|S1\rSPM|2|S2" + "|".repeat(22) + "3+^Dry\rOBX|1|ST|C||No growth");

    assertThat(standing()).contains("MRSA (specimen S1)", "No growth (specimen S2, 3+ Dry)");
  }

  @Test
  void aKeptResultKeepsItsOrdersNote() throws Exception {
    post(
        report(1, "F", "K||6.9", "NA||131").replaceFirst("OBX", "NTE|1||Haemolysed\rOBX"),
        report(2, "C", "NA||137"));

    assertThat(standing()).containsSubsequence("NA: 137", "Haemolysed", "K: 6.9");
  }

  @Test
  void ofTwoCorrectionsInOneMinuteTheOneThatFirstCameLaterStands() throws Exception {
    String refused = report(1, "C", "K||6.9");
    chat.closed.add(PaperChat.idOf("7N"));
    assertThatThrownBy(() -> post(refused)).isInstanceOf(Rejection.class);
    chat.closed.clear();

    post(report(1, "C", "K||4.1"), refused);

    assertThat(standing()).contains("4.1").doesNotContain("6.9");
  }

  @Test
  void aWardThatCannotBeCorrectedIsNamedAndKeepsNothingFromTheNext() throws Exception {
    post(report(1, "F", "K||6.9").replace("7N", "ED"));
    chat.closed.add(PaperChat.idOf("ED"));

    assertThatThrownBy(() -> post(report(2, "C", "K||4.1")))
        .hasMessageContaining(PaperChat.idOf("ED") + " may still show");
    assertThat(standing()).contains("4.1");
  }

  @Test
  void aCancelledOrdersResultsAreInDoubtAndAnAnnouncementGivesWay() throws Exception {
    post(report(1, "I"), report(2, "P", "K||6.9||||||P"));
    assertThat(standing()).containsOnlyOnce("order A1");

    post(report(3, "X"));
    assertThat(standingIn("7N"))
        .singleElement()
        .asString()
        .containsSubsequence("CANCELLED", "6.9 preliminary" + DOUBT);
  }

  @Test
  void whatDoesNotFitBesideTheEarlierReportGoesApart() throws Exception {
    post(report(1, "F", "A||" + "a".repeat(100_000)), report(2, "C", "B||" + "b".repeat(100_000)));

    assertThat(standingIn("7N")).hasSize(2).allMatch(it -> it.length() > 100_000);
  }
}

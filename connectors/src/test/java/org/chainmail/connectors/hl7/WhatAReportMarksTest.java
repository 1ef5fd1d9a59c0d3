package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.chainmail.connectors.hl7.PaperChat.Sent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WhatAReportMarksTest extends Laboratory {
  private static final String CORRECTED =
      "The laboratory sent a CORRECTED report at 2027-01-08 09:02";

  /** Each row rewrites a part of a report, and the same part of the next, in two statuses. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          OBR|1||A1; ORC|RE|P1|A1¶OBR|1||; ORC|RE|P1|A1¶OBR|1||; always
          OBR|1||A1; OBR|1|P1|; OBR|1|P1|A1; always
          OBR|1||A1; OBR|1|P1|A1; OBR|1|P2|A1; always
          OBR|1||A1; ORC|RE|P1|A1¶OBR|1|P1|; ORC|RE|P1|A2¶OBR|1|P1|; never
          OBR|1||A1; OBR|1||A1^CHEM; OBR|1||A1^MICRO; never
          OBR|1||A1; OBR|1||; OBR|1||; always
          ||A1|UE|||202701080830; |||UE|||202701080600; |||UE|||202701080900; never
          ||A1|UE|||202701080830; |P1||UE|||202701080600; |P1||UE|||202701080900; if it corrects
          ||A1|UE|||202701080830; |P1||UE|||20270108083005; |P1||UE|||20270108083040; always
          202701080830; 202701080600; 202701080900; always
          H123; H123^^^LARK; 999^^^NHS~H123^^^LARK; always
          H123; H123; H124; always
          H123||Okafor; H123||Okafor; H124||Lind; never
          H123||Okafor; H123^^^LARK||Okafor; H123^^^WREN||Lind; never
          |P|2.5.1; |P|2.5.1; |T|2.5.1; never
          |LIS|; |LIS|; |RIS|; never
          |UE|; |UE|; |K|; if it corrects
          |UE|; |UE^U and E|; |UE^Electrolytes|; always
          |UE|; |UE|; ||; always
          |K||; |G0^Glucose^L||; |G120^Glucose^L||; always
          ¶OBX; ¶SPM|1|||CSF¶OBX; ¶SPM|1|||BLD¶OBX; always
          ¶OBX; |ORG^1¶OBX; |ORG^2¶OBX; if it corrects
          Okafor; Oka\\.br\\for; Oka\\.br\\for; always
          """)
  void theReportsOfOneOrderMarkEachOther(String part, String first, String second, String when)
      throws Exception {
    for (String status : List.of("F", "C")) {
      chat = new PaperChat();
      post(
          rewritten(report(1, "F", "K||6.9"), part, first),
          rewritten(report(2, status, "K||4.1"), part, second));

      boolean marks = when.equals("always") || (status.equals("C") && !when.equals("never"));
      assertThat(marksOn(": 6.9"))
          .hasSize(marks ? 1 : 0)
          .allMatch(it -> it.contains(status.equals("C") ? "CORRECTED" : "FINAL"))
          .allMatch(it -> it.endsWith("09:02: see #1"));
      assertThat(marksOn(": 4.1")).hasSize(marks ? 1 : 0).allMatch(it -> it.endsWith("see #0"));
    }
  }

  private static String rewritten(String message, String part, String with) {
    return message.replace('\r', '¶').replace(part, with).replace('¶', '\r');
  }

  @ParameterizedTest
  @CsvSource({
    "P, P, sent a PRELIMINARY report",
    "F, F, sent a FINAL report",
    "'', F, sent a FINAL report",
    "'', '', sent another report",
    "UNVERIFIED, F, sent another report",
    "F, C, sent a CORRECTED report",
    "C, W, WITHDREW results of this order",
    "F, D, WITHDREW results of this order",
    "X, X, CANCELLED this order"
  })
  void aMarkGivesTheLaboratorysStatus(String orders, String results, String words)
      throws Exception {
    post(report(1, "F", "K||6.9"), report(2, orders, "K||4.1||||||" + results));

    assertThat(marksOn("6.9"))
        .containsExactly("The laboratory " + words + " at 2027-01-08 09:02: see #1");
  }

  @Test
  void theReportsOwnTimeGoesBeforeThatOfItsMessage() throws Exception {
    post(
        report(1, "F", "K||6.9"),
        report(50, "C", "K||4.1").replace("|||C\r", "202701080902|||C\r"));

    assertThat(marksOn("6.9")).containsExactly(CORRECTED + ": see #1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Pending", "Folgt", ""})
  void whatIsPendingInAnyLanguageHidesNoFinding(String pending) throws Exception {
    post(
        report(1, "F", "MRSA||Nachgewiesen||||||F", "NA||131||||||F"),
        report(2, "C", "MRSA||" + pending + "||||||F", "NA||137||||||C"));

    assertThat(marksOn("MRSA: Nachgewiesen\nNA: 131")).containsExactly(CORRECTED + ": see #1");
    assertThat(chat.saved).allMatch(it -> it.content().corrects().isEmpty());
  }

  @Test
  void theSameResultsUnderANewNoteAreOnlySaidToHaveBeenSentAgain() throws Exception {
    post(
        report(1, "F\rNTE|1||Phoned 09:00", "Appearance||Clear"),
        report(2, "F\rNTE|1||Phoned 10:00", "Appearance||Clear"));

    assertThat(standingIn("7N")).hasSize(2).allMatch(it -> it.endsWith("\nAppearance: Clear"));
    assertThat(marksOn("Phoned 09:00"))
        .containsExactly("The laboratory sent a FINAL report at 2027-01-08 09:02: see #1");
    assertThat(chat.marksOn(chat.saved.getLast())).singleElement().matches(it -> !it.warns());
  }

  @Test
  void aResultThatIsOnlyMadeFinalSaysSoAndPointsToItsValue() throws Exception {
    post(report(1, "", "K||6.9|||HH|||P"), report(2, "", "K||||||||U"));

    assertThat(marksOn("K: 6.9 HH CRITICAL"))
        .containsExactly("The laboratory sent a FINAL report at 2027-01-08 09:02: see #1");
    assertThat(marksOn("K: now final, with the value sent before"))
        .containsExactly(
            "The laboratory sent a PRELIMINARY report earlier, at 2027-01-08 09:01: see #0");
  }

  @Test
  void eachResultGivesItsSite() throws Exception {
    String toTheSite = "||||||F" + "|".repeat(9);
    post(
        report(1, "A", "MRSA||Detected" + toTheSite + "Nose"),
        report(2, "F", "MRSA||Absent" + toTheSite + "Groin"));

    assertThat(standing()).contains("MRSA: Detected (Nose)", "MRSA: Absent (Groin)");
  }

  @Test
  void aCorrectionReachesTheOldWardEvenWithNoRouteToTheNew() throws Exception {
    post(report(1, "F", "K||6.9"));
    var correction = new Hl7Message(report(2, "C", "K||4.1").getBytes(UTF_8));
    ForgottenPosts forgotten = new ForgottenPosts(chat, Duration.ZERO);
    forgotten.search();
    ResultPoster.Routes none =
        _ -> {
          throw Rejection.error("no route");
        };

    assertThatThrownBy(() -> new ResultPoster(chat, forgotten, none, UTF_8).post(correction))
        .hasMessage("no route");
    assertThat(marksOn("6.9")).containsExactly(CORRECTED + ": see #1");
  }

  @Test
  void aWardThatCannotBeMarkedIsNamedAndKeepsNothingFromTheOthers() throws Exception {
    post(report(0, "P", "K||7").replace("7N", "ED"), report(1, "F", "K||6.9").replace("7N", "ICU"));
    chat.closed.add(PaperChat.idOf("ED"));

    assertThatThrownBy(() -> post(report(2, "C", "K||4.1")))
        .hasMessageContaining(PaperChat.idOf("ED") + " may still show");
    assertThat(standing()).contains("4.1");
    assertThat(marksOn("6.9", "ICU")).anyMatch(it -> it.startsWith(CORRECTED + ": see"));
  }

  @Test
  void aCorrectionThatWentToTheWrongPlaceStillMarksALateReportAndDrawsItNowhere() throws Exception {
    post(report(2, "C", "K||6.9").replace("7N", "Porters"));
    chat.withdrawn.add(chat.saved.getLast().id());

    post(report(1, "F", "K||4.1"));

    assertThat(marksOn("4.1")).containsExactly(CORRECTED + ". It is not in this conversation");
    assertThat(standingIn("Porters")).isEmpty();
  }

  @Test
  void whoeverWasCalledForAResultIsCalledForItsNextReport() throws Exception {
    post(
        report(1, "P", "K||6.9|||HH"),
        report(2, "F", "CA||2.3").replace("|UE|", "|BONE|"),
        report(3, "C", "K||4.1").replace("7N", "ICU"));

    assertThat(chat.standingIn("7N")).map(Sent::urgent).containsExactly(true, false, true);
    assertThat(chat.standingIn("ICU")).map(Sent::urgent).containsExactly(false);
  }

  @Test
  void aRepeatThatIsSentAtAnotherTimeIsStillARepeat() throws Exception {
    String report = report(1, "F", "K||6.9");

    post(report, report.replace("202701080901", "202701080959"));

    assertThat(chat.saved).hasSize(1);
  }
}

package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.5.0 kept neither a result's time nor its report's. */
class OldPostingsTest extends Laboratory {
  private static final String DOUBT = "\n" + Draft.IN_DOUBT;
  private static final String LATER_SAMPLE = "|||202701080850";

  private final List<Hash> causes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"9.9", "2.1"})
  void aCorrectionStrikesOutNeitherOfTwoOldSamples(String second) throws Exception {
    postAsOfOld("", "2.1");
    postAsOfOld("", second);

    post(report(3, "C", "G||6.6||||||C" + LATER_SAMPLE));

    assertThat(standing()).contains("G: 2.1" + DOUBT, "G: " + second + DOUBT, "G: 6.6");
  }

  @Test
  void aCorrectionOfANewSampleLeavesAnOldOne() throws Exception {
    postAsOfOld("", "2.1");
    String correction = report(3, "C", "G||6.6||||||C" + LATER_SAMPLE);

    post(report(2, "F", "G||9.9||||||F" + LATER_SAMPLE), correction, correction);

    assertThat(standing()).contains("G: 2.1" + DOUBT, "G: 6.6").doesNotContain("9.9");
  }

  @Test
  void aCorrectionStrikesOutAnOldResultAndItsRepeat() throws Exception {
    postAsOfOld("", "2.1");
    String correction = report(3, "C", "G||6.6||||||C" + LATER_SAMPLE);

    post(report(2, "F", "G||2.1||||||F" + LATER_SAMPLE), correction, correction);

    assertThat(standing()).contains("G: 6.6").doesNotContain("2.1", DOUBT);
  }

  @ParameterizedTest
  @CsvSource({"10, 'CORRECTED · '", "30, 'CORRECTED · '", "10, ''", "30, ''"})
  void anOldResultGivesWayOnlyToAHigherStatusThatIsDatedAfterItWasPosted(int minute, String status)
      throws Exception {
    chat.nowMillis =
        LocalDateTime.of(2027, 1, 8, 9, 20)
            .atZone(ZoneId.systemDefault())
            .toInstant()
            .toEpochMilli();
    postAsOfOld(status, "4.7");

    post(report(minute, "C", "G||7.1||||||C"));

    if (minute < 20 || !status.isEmpty()) {
      assertThat(standing()).contains("G: 4.7" + DOUBT, "G: 7.1 corrected" + DOUBT);
    } else {
      assertThat(standing()).contains("G: 7.1").doesNotContain("4.7", DOUBT);
    }
  }

  @ParameterizedTest
  @CsvSource({"F, 202701080850", "C, 202701080850", "F, 202701080830"})
  void whatMayBeAnotherSampleLeavesALoneOldResult(String status, String taken) throws Exception {
    postAsOfOld("", "2.1");

    post(report(3, "C", "G||9.9||||||" + status + "|||" + taken));

    assertThat(standing()).contains("G: 2.1" + DOUBT, "G: 9.9");
  }

  @Test
  void aCorrectedLineOfTheOrdersOwnSampleStrikesOutALoneOldResult() throws Exception {
    postAsOfOld("", "2.1");

    post(report(3, "C", "G||9.9||||||C|||202701080830"));

    assertThat(standing()).contains("G: 9.9").doesNotContain("2.1", DOUBT);
  }

  @Test
  void anOldCorrectionIsWithdrawnByItsValue() throws Exception {
    postAsOfOld("CORRECTED · ", "6.9");

    post(report(3, "C", "G||6.9||||||W"));

    assertThat(standing()).contains("WITHDRAWN, G: 6.9").doesNotContain("\nG: 6.9", DOUBT);
  }

  @Test
  void anOldPreliminaryLineWithNoValueGivesWayToAValue() throws Exception {
    postAsOfOld("PRELIMINARY · ", "no value preliminary");

    post(report(3, "P", "G||6.9||||||P"));

    assertThat(standing()).contains("G: 6.9").doesNotContain("no value", DOUBT);
  }

  @Test
  void anOldCorrectionGivesWayToItsOwnValue() throws Exception {
    postAsOfOld("CORRECTED · ", "4.7");

    post(report(3, "C", "G||4.7||||||C"), report(4, "C", "G||7.1||||||C"));

    assertThat(standing()).contains("G: 7.1").doesNotContain("4.7", DOUBT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aResultComesBackOnceTheCorrectionThatStruckItOutFitsAnotherSample(boolean isOld)
      throws Exception {
    if (isOld) {
      postAsOfOld("", "2.1");
    } else {
      post(report(1, "F", "G||2.1||||||F|||202701080700"));
    }

    post(report(3, "C", "G||6.6||||||C"), report(2, "F", "G||9.9||||||F" + LATER_SAMPLE));

    assertThat(standing()).containsPattern("G: 2.1.*" + DOUBT).contains("G: 6.6");
  }

  /** Leaves the message and the note that the release would. */
  private void postAsOfOld(String status, String value) throws Exception {
    causes.add(Names.hashOf("old", causes.size()));
    chat.saved.add(
        new PaperChat.Sent(
            PaperChat.idOf("7N"),
            ResultPoster.idFor(chat, causes.getLast()),
            "Okafor, Ada · H123 · 7N\n%sUE · taken 2027-01-08 08:30 · order A1\nG: %s"
                .formatted(status, value),
            false,
            Optional.empty()));
    List<Long> lines = List.of((OldPostings.codeOf("G", "") << 14) + 1);
    Encoder note = new Encoder();
    note.list(
        causes,
        (cause, out) ->
            out.hash(cause)
                .bool(false)
                .bool(false)
                .list(lines, (line, _) -> out.u64(line).bool(false)));
    String sender = new Hl7Message(report(0, "F").getBytes(UTF_8)).sender();
    chat.notes.put("hl7.order." + Names.hashOf(sender, "H123|A1|UE"), note.toBytes());
  }
}

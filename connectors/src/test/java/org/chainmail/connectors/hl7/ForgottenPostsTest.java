package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.connectors.hl7.PaperChat.Sent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The wards hold reports of which the listener has no notes. */
class ForgottenPostsTest extends Laboratory {
  @ParameterizedTest
  @ValueSource(strings = {"", "PRELIMINARY · ", "CORRECTED · "})
  void anOldResultIsMarkedAndKeptWhateverSpecimenOrClockItsCorrectionHas(String status)
      throws Exception {
    String heading =
        "Okafor, Ada · H123 · 7N\n" + status + "UE · taken 2027-01-08 08:30 · order A1\n";
    chat.saved.add(new Sent(PaperChat.idOf("7N"), SendId.random(), Content.of(heading + "G: 2.1")));

    post(report(20, "C", "G||6.6||||||C"), report(10, "F", "G||9.9||||||F|||202701080850"));

    assertThat(marksOn("G: 2.1"))
        .containsExactly(
            "The laboratory sent a CORRECTED report at 2027-01-08 09:20: see #1",
            "The laboratory sent a FINAL report at 2027-01-08 09:10: see #2");
    String kind = status.isEmpty() ? "another" : "a " + status.replace(" · ", "");
    assertThat(marksOn("G: 6.6")).contains("The laboratory sent " + kind + " report: see #0");
    assertThat(chat.saved).allMatch(it -> it.content().corrects().isEmpty());
  }

  @Test
  void reportsThatAreSentAgainChangeNothingAndAreStillMarked() throws Exception {
    String[] both = {report(1, "F", "K||69||||||F"), report(2, "C", "K||41||||||C")};
    post(both);
    chat.notes.clear();

    post(both);
    assertThat(chat.saved).hasSize(2);

    post(report(3, "C", "K||42||||||C"));
    assertThat(List.of("K: 69", "K: 41", "K: 42")).allMatch(it -> marksOn(it).size() == 2);
  }

  @Test
  void otherOrdersAreLeftAlone() throws Exception {
    post(report(1, "F", "K||69||||||F"));
    chat.notes.clear();

    post(
        report(3, "C", "K||41||||||C").replace("A1", "A2"),
        report(4, "C", "K||42||||||C").replace("H123||Okafor", "H9||Doe"),
        report(5, "C", "K||43||||||C").replace("|P|2.5.1", "|T|2.5.1"));

    assertThat(chat.saved).hasSize(4).allMatch(it -> chat.marksOn(it).isEmpty());
  }

  @Test
  void aCorrectionIsPostedButAcceptedOnlyOnceEveryWardIsSearchedAndMarked() throws Exception {
    post(report(1, "F", "K||69||||||F"));
    chat.notes.clear();
    var poster =
        new ResultPoster(
            chat,
            new ForgottenPosts(chat, Duration.ZERO),
            ward -> chat.ward(PaperChat.idOf(ward)),
            UTF_8);
    String correction = report(2, "C", "K||41||||||C");

    assertThatThrownBy(() -> poster.post(new Hl7Message(correction.getBytes(UTF_8))))
        .hasMessageContaining("could be searched");
    assertThat(standing()).contains("K: 41");

    post(correction);
    assertThat(marksOn("K: 69")).singleElement().asString().contains("CORRECTED");
  }

  @Test
  void aBedIsNeverReadBackAsAPatientsNumber() throws Exception {
    post(report(1, "F", "K||41||||||F"), report(2, "F", "Na||142||||||F").replace("H123", ""));

    assertThat(chat.tags).map(Patient::number).containsExactly("H123", "see the result");
  }
}

package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.chainmail.client.SendId;
import org.chainmail.client.people.Board;
import org.chainmail.device.PageWard;
import org.chainmail.device.PageWard.User;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BoardRoutesTest {
  private final PageWard hospital = new PageWard();
  private final StayStore store = new StayStore();
  private User matron = hospital.enrol("matron", store);
  private final User nurse = hospital.enrol("nurse");
  private String channel;

  @BeforeEach
  void seat() {
    String title = Board.named("All staff", new SendId(1, 1)).titleOf(1);
    channel = hospital.found(title, matron, nurse).toString();
    matron.waitForAnswers(Duration.ofSeconds(20));
  }

  @Test
  void aNoticeIsCalledPostedOnceItIsSaved() {
    assertThat(post()).isEqualTo("true");
    assertThat(nurse.texts()).containsExactly("Lifts are out");
  }

  @Test
  void aNoticeWithNoReceiptIsNotCalledPostedAndPostingItAgainDoublesNothing() {
    matron.hearNothingWhile(() -> !store.openSends().isEmpty());
    assertThat(post()).startsWith("503").contains("not confirmed yet");

    matron.hearNothingWhile(() -> false);
    hospital.pass(Duration.ofSeconds(30));

    assertThat(post()).isEqualTo("true");
    assertThat(nurse.texts()).containsExactly("Lifts are out");
  }

  @Test
  void anotherSignInThatPostsTheKeptDraftDoublesNothing() {
    post();
    matron = hospital.enrol("matron");
    hospital.pass(Duration.ofSeconds(20));
    matron.waitForAnswers(Duration.ofSeconds(20));

    assertThat(post()).isEqualTo("true");
    assertThat(nurse.texts()).containsExactly("Lifts are out");
  }

  private String post() {
    return matron.post(
        "notices", Map.of("channel", channel, "id", WritingTest.id(1), "text", "Lifts are out"));
  }
}

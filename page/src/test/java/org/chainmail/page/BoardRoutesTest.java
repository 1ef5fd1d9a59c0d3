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
  private static final Board BOARD = Board.named("All staff", new SendId(1, 1));

  private final PageWard hospital = new PageWard();
  private final StayStore store = new StayStore();
  private User matron = hospital.enrol("matron", store);
  private final User nurse = hospital.enrol("nurse");
  private String channel;

  @BeforeEach
  void seat() {
    channel = hospital.found(BOARD.titleOf(1), matron, nurse).toString();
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

  @Test
  void norIfTheFirstLandsOnlyOnceTheOtherHasQueuedItsOwn() {
    StayStore nextStore = new StayStore();
    User next = hospital.enrol("matron", nextStore);
    hospital.pass(Duration.ofSeconds(20));
    next.cutOff();
    next.inStep(
        (device, _) ->
            device.boards().post(BOARD, SendId.parse(WritingTest.id(1)), "Lifts are out"));
    post();
    next.reconnect();
    hospital.pass(Duration.ofSeconds(30));
    matron = next;
    matron.waitForAnswers(Duration.ofSeconds(20));

    assertThat(post()).isEqualTo("true");
    assertThat(nurse.texts()).containsExactly("Lifts are out");
    assertThat(nextStore.openSends()).isEmpty();
  }

  private String post() {
    return matron.post(
        "notices", Map.of("channel", channel, "id", WritingTest.id(1), "text", "Lifts are out"));
  }
}

package org.chainmail.connectors.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WebhookPausesTest {
  private final WebhookPauses pauses = new WebhookPauses();

  @Test
  void theyDoubleWhileNothingIsTakenUntilARoundSucceeds() {
    assertThat(after(8, /* tookSome= */ false, /* wasAnswered= */ false))
        .containsExactly(250L, 500L, 1000L, 2000L, 4000L, 8000L, 15_000L, 15_000L);
    pauses.onSuccess();
    assertThat(after(2, /* tookSome= */ false, /* wasAnswered= */ true))
        .containsExactly(250L, 500L);
  }

  @Test
  void aReceiverThatClosesAfterEachAnswerIsNotWaitedFor() {
    after(8, /* tookSome= */ false, /* wasAnswered= */ false);

    assertThat(after(8, /* tookSome= */ true, /* wasAnswered= */ false)).containsOnly(0L);
    assertThat(after(1, /* tookSome= */ false, /* wasAnswered= */ false)).containsExactly(250L);
  }

  @Test
  void oneThatRefusesNowAndThenGetsOnlyTheFirstPause() {
    assertThat(after(8, /* tookSome= */ true, /* wasAnswered= */ true)).containsOnly(250L);
  }

  private List<Long> after(int rounds, boolean tookSome, boolean wasAnswered) {
    return Stream.generate(() -> pauses.afterFailure(tookSome, wasAnswered)).limit(rounds).toList();
  }
}

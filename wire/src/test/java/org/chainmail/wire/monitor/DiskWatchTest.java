package org.chainmail.wire.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskWatchTest {
  private long syncingNanos;
  private int hangs;
  private final DiskWatch watch = new DiskWatch(() -> syncingNanos, () -> hangs++);

  @Test
  void aDiskHangsForAsLongAsOneTaskIsOverdue() {
    watch
        .timing(Runnable::run)
        .execute(
            () -> {
              tick(DiskWatch.MOST_TICKS);
              assertThat(watch.whyHung()).isEmpty();
              tick(5);
              assertThat(watch.whyHung()).isPresent();
            });
    tick(1);

    assertThat(watch.whyHung()).isEmpty();
    assertThat(hangs).isEqualTo(1);
  }

  @Test
  void oneThatIsAlwaysBusyButMovesDoesNot() {
    for (int task = 0; task < 5; task++) {
      watch.timing(Runnable::run).execute(() -> tick(DiskWatch.MOST_TICKS));
    }

    assertThat(hangs).isZero();
  }

  @Test
  void aPauseOfTheProcessInTheMiddleOfASyncDoesNotCount() {
    syncingNanos = Duration.ofHours(1).toNanos();
    tick(DiskWatch.MOST_TICKS);
    assertThat(watch.whyHung()).isEmpty();

    tick(1);
    assertThat(watch.whyHung()).isPresent();
  }

  private void tick(long count) {
    for (long i = 0; i < count; i++) {
      watch.tick();
    }
  }
}

package org.chainmail.authority.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WakingPaceTest {
  @AutoClose("shutdownNow")
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  @Test
  void whatOneUserAsksPastTheRateIsMergedAndHoldsUpNobodyElse() {
    CountDownLatch mayFallDue = new CountDownLatch(1);
    var _ = timer.submit(() -> mayFallDue.await(1, TimeUnit.HOURS));
    List<UserId> stored = new CopyOnWriteArrayList<>();
    List<String> woken = new CopyOnWriteArrayList<>();
    WakingPace pace =
        new WakingPace(timer, (asker, users) -> woken.add(asker + " " + users), stored::addAll);

    for (int i = 0; i < 200; i++) {
      pace.wake(new UserId("flooder"), List.of(new UserId(i % 2 == 0 ? "ben" : "cleo")));
    }
    pace.wake(new UserId("ada"), List.of(new UserId("ben")));

    assertThat(woken).hasSize(61).endsWith("ada [ben]");
    assertThat(stored).hasSize(140);
    mayFallDue.countDown();
    await().atMost(1, TimeUnit.MINUTES).until(() -> woken.size() > 61);
    assertThat(woken).hasSize(62).endsWith("flooder [ben, cleo]");
  }
}

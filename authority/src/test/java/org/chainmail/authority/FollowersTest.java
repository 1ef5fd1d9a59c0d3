package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.protocol.Role;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.Test;

class FollowersTest {
  private final AtomicLong nanos = new AtomicLong();
  private final Followers followers = new Followers(nanos::get);
  private final Caller prompt = new Caller(null);
  private final Caller slow = new Caller(null);

  @Test
  void onlyARevocationWaitsForAMirrorThatIsSlowTimeAfterTime() throws InterruptedException {
    for (int offset = 1; offset <= 4; offset++) {
      copy(prompt, offset, Duration.ofMillis(5));
      copy(slow, offset, Duration.ofMillis(1500));
    }
    copy(prompt, 5, Duration.ofMillis(5));

    followers.awaitPromptOnesReach(5);
    assertThat(followers.count()).as("nobody was waited for in vain").isEqualTo(2);

    followers.awaitAllReach(5);
    assertThat(followers.count()).as("the slow one was waited for, and given up").isEqualTo(1);
  }

  @Test
  void aMirrorThatWasSlowOnceIsStillWaitedFor() throws InterruptedException {
    for (int offset = 1; offset <= 4; offset++) {
      copy(prompt, offset, Duration.ofMillis(5));
      copy(slow, offset, Duration.ofMillis(offset == 4 ? 1500 : 5));
    }
    copy(prompt, 5, Duration.ofMillis(5));

    followers.awaitPromptOnesReach(5);

    assertThat(followers.count()).isEqualTo(1);
  }

  @Test
  void aServerThatHangsUpWhileARevocationWaitsIsGivenTimeToComeBack() throws Exception {
    Caller server = new Caller(Issuer.generate().newIdentity(Role.RELAY, "n1").certificate());
    copy(server, 1, Duration.ofMillis(5));
    Stopwatch waited = Stopwatch.createStarted();
    FutureTask<?> confirmed =
        new FutureTask<>(
            () -> {
              followers.awaitAllReach(2);
              return null;
            });
    Thread revoking = Thread.ofPlatform().start(confirmed);
    ThreeHosts.until(() -> revoking.getState() == Thread.State.TIMED_WAITING || confirmed.isDone());

    followers.left(server);

    confirmed.get();
    assertThat(waited.elapsed()).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
  }

  private void copy(Caller mirror, long offset, Duration takes) {
    followers.fed(mirror);
    nanos.addAndGet(takes.toNanos());
    followers.reached(mirror, true, offset);
  }
}

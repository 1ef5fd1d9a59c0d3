package org.chainmail.authority.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.authority.CapturedLog;
import org.chainmail.authority.notes.MemoryNotebook;
import org.chainmail.authority.push.StandInService.Push;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.authority.Ring;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RingerTest {
  private final MeterRegistry metrics = new SimpleMeterRegistry();

  @TempDir private Path folder;
  @AutoClose private StandInService service;
  @AutoClose private Ringer ringer;
  private StandInPhones phones;

  @BeforeEach
  void start() throws Exception {
    service = new StandInService(folder);
    phones = new StandInPhones(service);
  }

  @Test
  void aPhoneRestsAfterAPushAndTheAskerIsToldForHowLong() throws Exception {
    restFor(Duration.ofHours(1));
    long ben = phones.add("ben");

    assertThat(ring(ben, ben, 17L)).containsExactly(0, 0, 0);
    Push push = service.next();
    assertThat(push.headers().get("Topic")).isBase64();
    push.answer(201, "");
    await().until(() -> count("taken") == 1);

    assertThat(ring(ben, phones.add("cleo")))
        .satisfiesExactly(
            it -> assertThat(it).isBetween(1, 3_600_000), it -> assertThat(it).isZero());
    assertThat(service.next().path()).isEqualTo("/cleo");
  }

  @Test
  void aNodeIsToldToAskAgainUntilThePushHasGoneAndThatBringsNoSecond() throws Exception {
    restFor(Duration.ofHours(1));
    long ben = phones.add("ben");
    assertThat(waitFor(ben, Duration.ZERO)).isPositive();
    Push push = service.next();
    assertThat(waitFor(ben, Duration.ofMinutes(10))).isPositive();

    push.answer(201, "");
    await().until(() -> count("taken") == 1);

    assertThat(waitFor(ben, Duration.ofMinutes(10))).isZero();
    assertThat(waitFor(ben, Duration.ZERO)).as("for later news").isGreaterThan(60_000);
  }

  @Test
  void aPushThatMustWaitGoesThoughItsNodeNeverAsksAgain() throws Exception {
    restFor(Duration.ofSeconds(2));
    long ben = phones.add("ben");
    waitFor(ben, Duration.ZERO);
    service.next().answer(201, "");
    await().until(() -> count("taken") == 1);

    waitFor(ben, Duration.ZERO);

    assertThat(service.next().path()).isEqualTo("/ben");
  }

  @Test
  void aBusyServiceIsAskedAgainAndAnEndedSubscriptionIsNot() throws Exception {
    restFor(Duration.ZERO);
    long ben = phones.add("ben");
    ring(ben);
    service.next().answer(429, "");
    service.next().answer(410, "");
    await().until(() -> count("gone") == 1);

    ring(ben);
    ring(phones.add("cleo"));

    assertThat(service.next().path()).isEqualTo("/cleo");
  }

  @Test
  void aPushThatIsRefusedIsLoggedWithTheServicesReason() throws Exception {
    restFor(Duration.ZERO);
    try (CapturedLog log = new CapturedLog()) {
      ring(phones.add("ben"));
      service.next().answer(403, "BadJwtToken");
      await().until(() -> count("refused") == 1);

      assertThat(log.text()).contains("Could not wake", "403 BadJwtToken");
    }
  }

  @Test
  void aMentionIsStoredUntilItHasGoneEvenWhileItsPhoneRests() throws Exception {
    OwedPushes owed = new OwedPushes(new MemoryNotebook().notes("mentioned"));
    ringer = phones.ringer(folder, Duration.ofHours(1), Optional.of(owed));
    long ben = phones.add("ben");
    ring(ben);
    Push first = service.next();
    assertThat(owed.all()).hasSize(1);
    first.answer(201, "");
    await().until(() -> owed.all().isEmpty());

    ring(ben);

    assertThat(owed.all()).hasSize(1);
  }

  @Test
  void aSubscriptionThatTheDirectoryDoesNotKeepIsStillForEveryMessage() throws IOException {
    Subscriptions unlisted = new Subscriptions(_ -> Optional.empty(), new MemoryNotebook());
    PushSubscription given =
        PushSubscription.newBuilder().setEndpoint(service.origin()).setEveryMessage(true).build();

    unlisted.put(Hash.ZERO, given);

    assertThat(unlisted.of(Hash.ZERO)).contains(given);
  }

  private void restFor(Duration rest) throws IOException {
    ringer = phones.ringer(folder, rest);
    ringer.bindTo(metrics);
  }

  private List<Integer> ring(Long... tags) {
    return ringer.ring(Ring.newBuilder().addAllPhones(List.of(tags)).build()).getWaitMsList();
  }

  private int waitFor(long tag, Duration ageOfNews) {
    return ringer
        .ring(Ring.newBuilder().addPhones(tag).addAgeMs((int) ageOfNews.toMillis()).build())
        .getWaitMs(0);
  }

  private double count(String result) {
    return metrics
        .get("chainmail.web.pushes.ordinary")
        .tag("result", result)
        .functionCounter()
        .count();
  }
}

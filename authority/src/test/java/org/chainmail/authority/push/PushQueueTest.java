package org.chainmail.authority.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.authority.notes.FolderNotebook;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.push.StandInService.Push;
import org.chainmail.authority.web.WebTrust;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PushQueueTest {
  private final SigningKey key = SigningKey.generate(Ed25519.fastest());
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  @TempDir private Path folder;
  @AutoClose private StandInService service;
  @AutoClose private StandInService otherService;
  @AutoClose private PushQueue queue;
  private final AtomicLong restedMillis = new AtomicLong();

  @AutoClose("shutdownNow")
  private final ScheduledExecutorService timer =
      new ScheduledThreadPoolExecutor(1) {
        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
          restedMillis.addAndGet(unit.toMillis(delay));
          return super.schedule(task, skipsRests ? 0 : delay, unit);
        }
      };

  private volatile boolean skipsRests;

  private final List<Recipient> strangers = new ArrayList<>();
  private OwedPushes owed;
  private Recipient ben;
  private Recipient cleo;

  @BeforeEach
  void start() throws Exception {
    service = new StandInService(folder);
    otherService = new StandInService(folder);
    for (int i = 0; i < 3 * PushQueue.SENT_AT_ONCE; i++) {
      strangers.add(subscribed("s" + i, service));
    }
    ben = subscribed("ben", service);
    cleo = subscribed("cleo", otherService);
    Notebook notebook = new FolderNotebook(folder);
    owed = new OwedPushes(notebook.notes("owed"));
    queue =
        new PushQueue(
            new PushServices(List.of(service.origin(), otherService.origin()), Optional.empty()),
            new Subscriptions(_ -> Optional.empty(), notebook),
            owed,
            new PushSender(
                new Vapid("mailto:it@example.org", new byte[] {1}, InstantSource.system()),
                WebTrust.withAlso(List.of(service.rootFile, otherService.rootFile))),
            _ -> false,
            timer);
    queue.bindTo(metrics);
  }

  @Test
  void aPushWaitsForOneOfAFloodEvenIfItsPhoneIsLastInThatFlood() throws Exception {
    Push held = flood();
    queue.add("flooder", List.of(ben));

    queue.add("ada", List.of(ben));

    held.answer(201, "");
    Push floods = service.next();
    assertThat(floods.path()).startsWith("/s");
    floods.answer(201, "");
    assertThat(service.next().path()).isEqualTo("/ben");
  }

  @Test
  void aServiceThatHangsHoldsUpNoOther() throws Exception {
    flood();

    queue.add("flooder", List.of(cleo));

    assertThat(otherService.next().path()).isEqualTo("/cleo");
    assertThat(count("try_again")).as("pushes that timed out first").isZero();
  }

  @Test
  void aRefusalIsCountedAndWhatWasAskedMeanwhileStillGoes() throws Exception {
    queue.add("ada", List.of(ben));
    Push first = service.next();
    queue.add("dara", List.of(ben));

    first.answer(403, "BadJwtToken");
    service.next().answer(201, "");

    await().until(() -> count("refused") == 1 && count("taken") == 1);
  }

  @Test
  void aPushThatIsUnansweredAtAStopIsOwed() throws Exception {
    queue.add("ada", List.of(ben));
    service.next();

    queue.close();

    assertThat(owed.all()).containsExactly(ben.id());
  }

  @Test
  void aPushThatWaitsForItsTurnIsOwedBeforeAnyStop() throws Exception {
    flood();

    queue.add("ada", List.of(ben));

    assertThat(owed.all()).contains(ben.id());
  }

  @Test
  void anEarlierPushDoesNotSettleOneThatWasPutOffMeanwhile() throws Exception {
    queue.add("ada", List.of(ben));
    Push first = service.next();
    queue.putOff(List.of(ben));
    queue.add("ada", List.of(cleo));

    first.answer(201, "");
    await().until(() -> count("taken") == 1);
    otherService.next().answer(201, "");

    await().until(() -> !owed.all().contains(cleo.id()));
    assertThat(owed.all()).containsExactly(ben.id());
  }

  @Test
  void aPushThatIsAskedForLateInAnOutageHasAllItsOwnTries() throws Exception {
    skipsRests = true;
    queue.add("ada", List.of(ben));
    for (int i = 0; i < 7; i++) {
      service.next().answer(503, "");
    }
    Push lastButOne = service.next();

    queue.add("dara", List.of(ben));

    lastButOne.answer(503, "");
    for (int i = 0; i < 8; i++) {
      service.next().answer(503, "");
      int tries = 9 + i;
      await().until(() -> count("try_again") + count("given_up") == tries);
      assertThat(count("given_up")).isZero();
    }
    service.next().answer(201, "");
    await().until(() -> count("taken") == 1);
  }

  @Test
  void aPhoneThatIsAskedForAllThroughAnOutageIsReported() throws Exception {
    skipsRests = true;
    queue.add("ada", List.of(ben));
    for (int i = 0; i < 9; i++) {
      Push push = service.next();
      queue.add("ada", List.of(ben));
      push.answer(503, "");
    }
    service.next();

    assertThat(metrics.get("chainmail.web.pushes.overdue").functionCounter().count()).isOne();
  }

  @Test
  void aRepeatDuringTheLastTryHasTriesOfItsOwn() throws Exception {
    skipsRests = true;
    queue.add("ada", List.of(ben));
    for (int i = 1; i <= 18; i++) {
      Push push = service.next();
      if (i == 9) {
        queue.repeat("ada", List.of(ben));
      }
      push.answer(503, "");
    }

    await().until(() -> count("given_up") == 2);
  }

  @Test
  void aNewMessageEndsTheWaitAfterAFailure() throws Exception {
    skipsRests = true;
    queue.add("ada", List.of(ben));
    for (int i = 0; i < 7; i++) {
      service.next().answer(503, "");
    }
    Push eighth = service.next();
    skipsRests = false;
    restedMillis.set(0);
    eighth.answer(503, "");
    await().until(() -> restedMillis.get() > 0);

    queue.add("dara", List.of(ben));

    service.next();
    assertThat(restedMillis).as("of the 64 s that were due").hasValueLessThan(64_000);
  }

  /** Fills every place, and gives one of the pushes that hold them. */
  private Push flood() throws InterruptedException {
    queue.add("flooder", strangers);
    for (int i = 1; i < PushQueue.SENT_AT_ONCE; i++) {
      service.next();
    }
    return service.next();
  }

  private double count(String result) {
    return metrics.get("chainmail.web.pushes").tag("result", result).functionCounter().count();
  }

  /** In the form that release 0.2.0 stored: the endpoint alone. */
  private Recipient subscribed(String user, StandInService at) throws IOException {
    Certificate device =
        Certificate.issue(
            new Certificate.Claims(
                Role.DEVICE,
                new UserId(user),
                user,
                key.publicKey(),
                Arrays.copyOf(new byte[] {9}, 32)),
            key);
    Files.writeString(
        Files.createDirectories(folder.resolve("push")).resolve(device.id().toString()),
        at.origin() + "/" + user);
    return Recipient.of(device);
  }
}

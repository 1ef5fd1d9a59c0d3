package org.chainmail.authority.push;

import com.google.common.primitives.Ints;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.authority.Unwakeable;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.directory.DirectoryState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wakes people's phones for the sender of an urgent message. It cannot check that there is one, but
 * any colleague could send one anyway. Thread-safe.
 */
public final class Waker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Waker.class);
  private static final Duration BETWEEN_MENTIONS = Duration.ofSeconds(15);

  /** No login is empty, so calls on roles have a turn of their own. */
  private static final String THE_ROTA = "";

  private final PushServices services;
  private final DirectoryState directory;
  private final Subscriptions subscriptions;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private final PushQueue queue;

  private final ArmedWakings armed;
  private final WakingPace pace;
  private final AttentionRegister attention;
  private final Summoner summoner;
  private final Optional<PagingGateway> gateway;
  private final TestCalls testCalls;
  private final Ringer mentions;
  private final OwedPushes owedMentions;
  private final Set<Hash> mentionedInARest = ConcurrentHashMap.newKeySet();
  private volatile BooleanSupplier standsBy = () -> false;

  public Waker(PushSetup setup, PagingConfig paging, AttentionRegister attention)
      throws IOException {
    this.attention = attention;
    services = setup.services();
    directory = setup.directory();
    subscriptions = setup.subscriptions();
    Notebook notebook = setup.notebook();
    OwedPushes owed = new OwedPushes(notebook.notes("owed"));
    queue =
        new PushQueue(
            services, subscriptions, owed, setup.newSender(), directory::isRevoked, timer);
    pace =
        new WakingPace(
            timer,
            (asker, users) -> wakeAll(asker.name(), users),
            users -> queue.putOff(devicesOf(users)));

    testCalls =
        new TestCalls(
            queue, user -> devicesOf(List.of(user)), user -> pace.wake(user, List.of(user)), timer);
    armed = new ArmedWakings(notebook.notes("armed"), timer, this::fire);
    owedMentions = new OwedPushes(notebook.notes("mentioned"));
    mentions =
        new Ringer(
            setup,
            setup.newSender(),
            PushKind.MENTION,
            BETWEEN_MENTIONS,
            Optional.of(owedMentions));
    gateway =
        paging.webhook().isEmpty()
            ? Optional.empty()
            : Optional.of(new PagingGateway(paging.webhook().get()));
    summoner =
        new Summoner(
            paging,
            notebook,
            directory.decrees(),
            new Means(),
            InstantSource.system(),
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  /** Takes up what the notes hold. */
  public void resume() throws IOException {
    queue.resume(THE_ROTA);

    armed.resume();
    owedMentions.all().forEach(this::mention);
    var _ = timer.scheduleWithFixedDelay(this::review, 1, 1, TimeUnit.SECONDS);
  }

  public static byte[] publicKey(byte[] secret) {
    return Vapid.publicKey(secret);
  }

  public void bindTo(MeterRegistry registry) {
    queue.bindTo(registry);
    FunctionCounter.builder(
            "chainmail.pages.failed",
            this,
            it -> it.gateway.map(PagingGateway::failures).orElse(0L))
        .register(registry);
  }

  /** While that holds, another host is calling for the open calls, and this one does not. */
  public void standByWhile(BooleanSupplier condition) {
    standsBy = condition;
  }

  /** Sends only the first pushes, and keeps no call. */
  public void wakeOnce(UserId asker, Wake asked) {
    requireBounded(asked);
    Stream<UserId> onCall =
        asked.getCallsList().stream()
            .filter(call -> call.getStage() == Wake.Call.Stage.OPENED)
            .flatMap(call -> directory.decrees().duty(new UserId(call.getRole())).stream())
            .flatMap(duty -> duty.firstCalled().stream());
    // A reader's statement may be a repeat, which must not wake the ward again.
    Stream<UserId> alerted =
        asked.getSummonsesList().stream()
            .filter(it -> it.hasAlert() && it.getAsOf() == 0)
            .map(it -> it.getUsersList().stream().limit(Limits.MEMBERS).map(UserId::new).toList())
            .flatMap(
                all -> {
                  List<UserId> spared = attention.sparedAmong(all);
                  return all.stream().filter(user -> !spared.contains(user));
                });
    pace.wake(
        asker,
        Stream.of(asked.getUsersList().stream().map(UserId::new), onCall, alerted)
            .flatMap(users -> users)
            .filter(user -> !user.equals(asker))
            .distinct()
            .toList());
  }

  public Summoner summoner() {
    return summoner;
  }

  public TestCalls testCalls() {
    return testCalls;
  }

  /** Everyone on a rota whom no push would reach. */
  public Unwakeable unwakeable() {
    Unwakeable.Builder all = Unwakeable.newBuilder();
    for (Duty duty : directory.decrees().duties()) {
      for (UserId user : duty.rota().people()) {
        String place =
            duty.holder().equals(Optional.of(user))
                ? "holder"
                : duty.backup().equals(Optional.of(user)) ? "backup" : "listed";
        whyUnwakeable(user)
            .ifPresent(
                why ->
                    all.addPeopleBuilder()
                        .setRole(duty.name())
                        .setUser(user.name())
                        .setPlace(place)
                        .setWhy(why));
      }
    }
    return all.build();
  }

  private Optional<String> whyUnwakeable(UserId user) {
    List<Recipient> devices = devicesOf(List.of(user));
    if (devices.stream().anyMatch(queue::canWake)) {
      return Optional.empty();
    }
    if (devices.isEmpty()) {
      return Optional.of("no_device");
    }
    return Optional.of(queue.wakeable(devices).isEmpty() ? "not_subscribed" : "push_failed");
  }

  /** Throws unless the device may give this. An empty endpoint ends its subscription. */
  public void check(Certificate device, PushSubscription subscription) throws AuthorityRefusal {
    if (subscription.getEndpoint().isEmpty()) {
      return;
    }
    if (services.matching(subscription.getEndpoint()).isEmpty()) {
      throw new AuthorityRefusal("this hospital does not use that browser's push service");
    }
    PushSender.checkKeys(subscription);
    if (subscriptions.hasEnded(device.id(), subscription)) {
      throw new AuthorityRefusal(AuthorityRefusal.SUBSCRIPTION_ENDED);
    }
  }

  /** Keeps a checked subscription, if the directory has not. */
  public void onSubscribed(Certificate device, PushSubscription subscription) throws IOException {
    subscriptions.put(device.id(), subscription);
  }

  private static void requireBounded(Wake asked) {
    MalformedException.requireAtMost(
        Ints.max(
            asked.getUsersCount(),
            asked.getCallsCount(),
            asked.getArmedCount(),
            asked.getMentionedCount(),
            asked.getSummonsesCount(),
            asked.getAnsweredCount(),
            asked.getSettledCount()),
        Limits.MEMBERS,
        "the number of people to wake");
  }

  /** Does not wait for the pushes. */
  public void wake(UserId asker, Wake asked) throws IOException {
    requireBounded(asked);

    for (Wake.Armed leaving : asked.getArmedList()) {
      armed.arm(asker, leaving);
    }
    for (Hash send : Protos.hashes(asked.getSettledList())) {
      armed.disarm(new ArmedWakings.Send(asker, send));
    }
    summoner.take(asker, asked);

    for (UserId user : asked.getMentionedList().stream().map(UserId::new).toList()) {
      if (!attention.isOffDuty(user)) {
        directory.phones().of(user).forEach(this::mention);
      }
    }
  }

  private void mention(Hash device) {
    Duration rest = mentions.ring(device);
    if (!rest.isZero() && mentionedInARest.add(device)) {
      Runnable rested =
          () -> {
            mentionedInARest.remove(device);
            mention(device);
          };
      var _ = timer.schedule(rested, rest.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** One that threw would never be run again. */
  private void review() {
    try {
      if (!standsBy.getAsBoolean()) {
        summoner.review();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not go through the urgent messages that await an answer", e);
    }
  }

  private final class Means implements Summoner.Means {
    @Override
    public void wake(UserId caller, List<UserId> users) {
      pace.wake(caller, users);
    }

    @Override
    public void wakeOnCall(List<UserId> users) {
      wakeAll(THE_ROTA, users);
    }

    @Override
    public void wakeAgain(UserId caller, List<UserId> users) {
      queue.repeat(caller.name(), devicesOf(users));
    }

    @Override
    public boolean canWake(UserId user) {
      return devicesOf(List.of(user)).stream().anyMatch(queue::canWake);
    }

    @Override
    public List<UserId> sparedAmong(List<UserId> called) {
      return attention.sparedAmong(called);
    }

    @Override
    public void page(UserId caller, UserId user, Hash id) {
      if (directory
          .staff()
          .find(user.name())
          .filter(it -> !it.left() && !it.isService() && !directory.isSuspended(user))
          .isPresent()) {
        gateway.orElseThrow().page(caller, user, id, taken -> onPaged(user, id, taken));
      } else {
        onPaged(user, id, false);
      }
    }

    private void onPaged(UserId user, Hash id, boolean taken) {
      try {
        summoner.onPaged(id, taken);
      } catch (IOException e) {
        LOG.warn("{} will be paged again", user, e);
      }
    }
  }

  private void fire(ArmedWakings.Armed due) throws IOException {
    UserId sender = due.send().sender();
    if (due.isAlert()) {
      summoner.callUnsettledAlert(sender, due.send().name(), due.users());
      return;
    }
    wakeAll(sender.name(), due.users());
    Optional<UserId> role = due.roles().stream().findAny();
    if (role.isPresent()) {
      summoner.callRole(sender, role.get(), due.send().name());
    }
    summoner.repeatUnsettled(sender, due.send().name(), due.users(), role);
  }

  private void wakeAll(String asker, List<UserId> users) {
    queue.add(asker, devicesOf(users));
  }

  private List<Recipient> devicesOf(List<UserId> users) {
    return users.stream()
        .filter(user -> !directory.isSuspended(user))
        .flatMap(user -> directory.devices(user).stream())
        .map(Recipient::of)
        .toList();
  }

  @Override
  public void close() {
    queue.close();
    mentions.close();
    gateway.ifPresent(PagingGateway::close);
    timer.shutdownNow();
  }
}

package org.chainmail.witness;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.heads.Throttle;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Inquiry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The side of a witness process that faces devices. It keeps their sessions, gives each its turn
 * once a round, and passes what they post to the partitions' owners. For one event loop.
 */
final class DeviceRounds {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceRounds.class);
  private static final Duration TICK = Duration.ofMillis(50);
  private static final int TICKS_PER_SECOND = 20;
  private static final int TICKS_PER_DIAL = 5;
  private static final int TICKS_UNTIL_GREETING = 12;
  private static final int TICKS_PER_WARNING = 60 * TICKS_PER_SECOND;
  private static final int GOLDEN_STEP = 0x9E3779B9;

  /**
   * Old heads and second signatures that nobody waits for fill only the room below this rate, so
   * that they never delay new heads.
   */
  private static final int QUIET_REPORTS_PER_SECOND = 1000;

  /** More witnesses share the room of so many, since all reports end at the same few owners. */
  private static final int FEW_WITNESSES = 3;

  /** Even a busy witness takes this many, so that the refill ends. */
  private static final int LEAST_BACKLOG_PER_SECOND = 50;

  private static final int BACKLOG_PER_POST = 64;

  /** Several processes may share a device's folder. One device must not take every place. */
  private static final int SESSIONS_PER_DEVICE = 16;

  /** The other witnesses can shake so many hands in a moment. */
  private static final int CROWD = 200;

  /** A witness that is stopped sends its devices away so fast, or faster if its time is short. */
  private static final int DISMISSED_PER_TICK = 1000 / TICKS_PER_SECOND;

  private static final int TICKS_TO_DISMISS = 20 * TICKS_PER_SECOND;

  private record Newcomer(int session, long dueAtTick) {}

  private final WitnessConfig config;

  private final DirectoryState directory;
  private final EventLoop loop;
  private final Naps naps;
  private final ListMultimap<Hash, DeviceSession> byDevice = ArrayListMultimap.create();
  private final List<BulletinTurn> turns;
  private final Queue<Newcomer> newcomers = new ArrayDeque<>();
  private final Set<DeviceSession> hurried = new LinkedHashSet<>();

  /** The last notice of each conversation that went to many, over about the last two rounds. */
  private final Map<ByteString, EncodedNotice> newest = new HashMap<>();

  private final ShortStays stays = new ShortStays();
  private final Throttle hurry;
  private final Supplier<Ownership> ownership;
  private final OwnerRoutes routes;
  private final Counter reports;
  private final Counter bulletins;
  private final Counter turnedAway;
  private final AtomicInteger sessionCount = new AtomicInteger();
  private volatile boolean reachesAll;
  private boolean busy;
  private long answeringLinks;
  private int lastSession;
  private long ticks;
  private long startedNanos;
  private long turnsTaken;
  private long warnAgainAtTick;
  private int reportsThisSecond;
  private int backlogLeft;

  DeviceRounds(
      WitnessConfig config,
      DirectoryState directory,
      Supplier<Ownership> ownership,
      EventLoop loop,
      WitnessService.Dialler dialler,
      Naps naps,
      MeterRegistry meters) {
    this.ownership = ownership;
    this.routes = new OwnerRoutes(this, loop, dialler);
    this.config = config;

    this.directory = directory;
    this.loop = loop;
    this.naps = naps;
    this.turns = Stream.generate(BulletinTurn::new).limit(config.round().dividedBy(TICK)).toList();
    this.hurry = new Throttle(loop, TICK, this::sendHurried);
    this.reports = meters.counter("chainmail.witness.reports");
    this.bulletins = meters.counter("chainmail.witness.bulletins");
    this.turnedAway = meters.counter("chainmail.witness.turned.away");
    meters.gauge("chainmail.witness.devices", sessionCount);
  }

  /** Links to every partition's owner, this process included, and starts the rounds. */
  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the event loop.
  void start() {
    startedNanos = loop.ticker().nanoTime();
    loop.scheduleAtFixedRate(this::tick, 0, TICK.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * Sends a crowd to the other witnesses bit by bit, and serves the rest meanwhile. Any thread may
   * call it.
   */
  CompletableFuture<Void> dismiss() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    loop.execute(
        () ->
            dismissSome(
                Math.max(DISMISSED_PER_TICK, Math.ceilDiv(devices(), TICKS_TO_DISMISS)), done));
    return done;
  }

  private void dismissSome(int count, CompletableFuture<Void> done) {
    if (!isCrowded() || routes.ownership().witnesses().size() < 2) {
      done.complete(null);
      return;
    }
    for (DeviceSession session : byDevice.values().stream().limit(count).toList()) {
      session.close(Disconnect.Reason.UNAVAILABLE, "this witness is stopping");
    }
    var _ = loop.schedule(() -> dismissSome(count, done), TICK.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Whether every partition is served. Any thread may ask. */
  boolean reachesAll() {
    return reachesAll;
  }

  FrameHandler admit(Connection connection, Certificate device) throws Disconnect {
    followOwnership();
    if (!routes.ownership().isListed()) {
      throw new Disconnect(Disconnect.Reason.UNAVAILABLE, WitnessService.UNLISTED);
    }
    if (byDevice.size() >= config.maxDevices()) {
      warnOfFullness();
      throw new Disconnect(
          Disconnect.Reason.BUSY,
          "this witness is at its limit of " + config.maxDevices() + " devices");
    }
    List<DeviceSession> own = byDevice.get(device.id());
    if (own.size() >= SESSIONS_PER_DEVICE) {
      // The oldest goes, because it may be one whose socket died unnoticed.
      own.removeFirst().close(Disconnect.Reason.BUSY, "this device has too many connections");
    }
    own.add(new DeviceSession(this, ++lastSession, connection, device));
    return own.getLast();
  }

  private void warnOfFullness() {
    turnedAway.increment();
    if (ticks >= warnAgainAtTick) {
      warnAgainAtTick = ticks + TICKS_PER_WARNING;
      LOG.warn(
          "Turning devices away at max_devices = {}. Add witnesses, or raise the descriptor limit",
          config.maxDevices());
    }
  }

  DirectoryState directory() {
    return directory;
  }

  OwnerRoutes routes() {
    return routes;
  }

  void join(DeviceSession session) {
    turnOf(session.id()).add(session);
    sessionCount.incrementAndGet();
    routes.links().forEach(session::subscribe);
    newcomers.add(new Newcomer(session.id(), ticks + TICKS_UNTIL_GREETING));
  }

  /** A device posts nothing before its first bulletin, and a removal needs no listing. */
  private void greetThoseWhoQueue() {
    while (!newcomers.isEmpty() && newcomers.element().dueAtTick <= ticks) {
      int id = newcomers.remove().session;
      DeviceSession session = isCrowded() ? turnOf(id).session(id) : null;
      if (session != null) {
        greetIfQueueing(session);
      }
    }
  }

  void greetIfQueueing(DeviceSession session) {
    if (isCrowded() && !session.isGreeted()) {
      hurry(session);
    }
  }

  void leave(DeviceSession session, Certificate device) {
    byDevice.remove(device.id(), session);
    if (!turnOf(session.id()).remove(session)) {
      return;
    }
    hurried.remove(session);
    sessionCount.decrementAndGet();
    Errand farewell = session.farewell();
    routes.links().forEach(link -> link.send(farewell));
  }

  // Steps of the golden ratio fill a round evenly, and keep devices that connect together far
  // apart.
  // Those are often one user's, and would both post the same heads.
  private BulletinTurn turnOf(int session) {
    return turns.get((int) ((Integer.toUnsignedLong(session * GOLDEN_STEP) * turns.size()) >>> 32));
  }

  void forward(ConversationId conversation, Errand errand) {
    OwnerLink link = routes.linkFor(conversation);
    if (link != null) {
      link.send(errand);
    }
  }

  void countReports(int count) {
    reports.increment(count);
    reportsThisSecond += count;
  }

  void stayAwakeFor(DeviceSession session) {
    naps.forgoFor(session.id(), loop.ticker().nanoTime());
  }

  void inquire(DeviceSession session, Inquiry inquiry, Errand.Builder from) {
    if (inquiry.getOneWillDo()) {
      stayAwakeFor(session);
    }
    OpenInquiry.begin(
        inquiry,
        from,
        routes.ownersOf(Protos.conversation(inquiry.getConversation())),
        loop,
        answer -> {
          if (answer.getDossiersCount() == 0) {
            stays.onUnserved(session.deviceId());
          }
          if (turnOf(session.id()).session(session.id()) != null) {
            session.take(answer);
            hurry(session);
          }
          if (inquiry.getOneWillDo()) {
            naps.release(session.id());
            hurry.requestAtOnce();
          }
        });
  }

  void hurry(DeviceSession session) {
    hurried.add(session);
    hurry.request();
  }

  int devices() {
    return byDevice.size();
  }

  boolean isCrowded() {
    return byDevice.size() > CROWD;
  }

  boolean isBusy() {
    return busy;
  }

  /** How many of a device's old heads may be reported now. */
  int grantBacklog(int waiting) {
    int granted = Math.clamp(waiting, 0, Math.min(BACKLOG_PER_POST, backlogLeft));
    backlogLeft -= granted;
    return granted;
  }

  /**
   * Whether a device may sign the heads in its listing. The rate of reports would show a crowd's
   * answers only after they had all been sent.
   */
  boolean grantSignatures(int heads) {
    boolean granted = backlogLeft > 0;
    backlogLeft = Math.max(0, backlogLeft - heads);
    return granted;
  }

  /** Each has been handed all that was filed for it. */
  void forEachSession(Consumer<DeviceSession> work) {
    turns.forEach(turn -> turn.sessions().forEach(work));
  }

  void deliver(OwnerLink link, Dispatch dispatch) {
    if (dispatch.hasNotice() && !dispatch.getUrgent()) {
      EncodedNotice notice = new EncodedNotice(link, dispatch.getNotice());
      if (dispatch.getToAll()) {
        EncodedNotice older = newest.put(dispatch.getConversation(), notice);
        if (older != null) {
          older.supersede();
        }
      }
      for (int i = 0; i < dispatch.getSessionsCount(); i++) {
        turnOf(dispatch.getSessions(i)).file(dispatch.getSessions(i), notice);
      }
      return;
    }
    for (int i = 0; i < dispatch.getSessionsCount(); i++) {
      DeviceSession session = turnOf(dispatch.getSessions(i)).session(dispatch.getSessions(i));
      if (session != null && session.take(link, dispatch)) {
        hurry(session);
      }
    }
  }

  private void sendHurried() {
    for (DeviceSession session : hurried) {
      turnOf(session.id()).handOut();
      session.sendBulletin();
    }
    bulletins.increment(hurried.size());
    hurried.clear();
  }

  private void stopWaitingForSilentOwners() {
    long before = answeringLinks;
    answeringLinks = routes.links().stream().filter(routes::isAnswering).count();
    if (answeringLinks < before) {
      byDevice.values().stream().filter(DeviceSession::waitsInVain).forEach(this::hurry);
    }
  }

  private void sendDevicesOnIfCutOff() {
    if (!routes.isCutOff()) {
      stays.forgetAll();
      return;
    }
    long nowNanos = loop.ticker().nanoTime();
    byDevice.keySet().stream()
        .filter(device -> stays.endsNow(device, nowNanos))
        .limit(DISMISSED_PER_TICK * TICKS_PER_DIAL)
        .flatMap(device -> byDevice.get(device).stream())
        .toList()
        .forEach(
            session ->
                session.close(
                    Disconnect.Reason.UNAVAILABLE, "this witness is cut off from the others"));
  }

  private void followOwnership() {
    Ownership now = ownership.get();
    if (!now.equals(routes.ownership())) {
      routes.follow(now);
      List.copyOf(byDevice.values()).forEach(session -> session.follow(now));
    }
  }

  /**
   * By the clock. A busy loop runs one tick each time that it comes round, so a round that counted
   * ticks would take a hundred times as long as the loop does.
   */
  private void takeTurns() {
    long dueTurns = (loop.ticker().nanoTime() - startedNanos) / TICK.toNanos() + 1;
    turnsTaken = Math.max(turnsTaken, dueTurns - turns.size());
    while (turnsTaken < dueTurns) {
      Collection<DeviceSession> due = turns.get((int) (turnsTaken++ % turns.size())).sessions();
      due.forEach(DeviceSession::onTurn);
      bulletins.increment(due.size());
    }
  }

  @VisibleForTesting
  void tick() {
    try {
      if (ticks % TICKS_PER_SECOND == 0) {
        int quiet =
            QUIET_REPORTS_PER_SECOND
                * FEW_WITNESSES
                / Math.max(FEW_WITNESSES, routes.ownership().witnesses().size());
        backlogLeft = Math.max(LEAST_BACKLOG_PER_SECOND, quiet - reportsThisSecond);
        busy = reportsThisSecond > quiet;
        naps.allow(busy);
        reportsThisSecond = 0;
      }
      if (ticks % (2L * turns.size()) == 0) {
        newest.clear();
      }
      if (ticks % TICKS_PER_DIAL == 0) {
        followOwnership();
        routes.tick();
        stopWaitingForSilentOwners();
        sendDevicesOnIfCutOff();
      }
      greetThoseWhoQueue();
      naps.expire(loop.ticker().nanoTime());
      routes.reroute();
      reachesAll = routes.ownership().isListed() && routes.reachAll();
      ticks++;
      takeTurns();
    } catch (RuntimeException e) {
      LOG.error("A round failed", e); // Thrown, it would silently end all later rounds.
    }
  }
}

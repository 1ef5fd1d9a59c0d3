package org.chainmail.relay.gateway;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.Ticker;
import java.util.Objects;
import org.chainmail.consensus.Cluster;
import org.chainmail.consensus.Holdup;
import org.chainmail.relay.peer.Follow;
import org.chainmail.relay.peer.Following;
import org.chainmail.relay.peer.Forwarded;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Traffic;
import org.chainmail.relay.timing.Haste;
import org.jspecify.annotations.Nullable;

/**
 * This gateway's way to one shard: who leads it, and how far its pushes have come. When the leader
 * changes, the turnstiles forward the unanswered sends again, and devices are told to repeat the
 * rest. Thread-safe.
 */
final class ShardRoute {
  private static final long ASK_AGAIN_NANOS = 100_000_000;

  /** Or a handover by a leader that has lost its link to this node. */
  private static final long ELECTION_NANOS = 2_000_000_000;

  /** A leader that has not said no is replaying, and is left to finish. */
  private static final long REPLAY_NANOS = 2_000_000_000;

  /** A request this old when the leader was lost has been repeated by its device's own timer. */
  private static final long UNANSWERED_NANOS = 3_000_000_000L;

  private static final long HURRY_EVERY_NANOS = 2_000_000;

  /** Up to this rate, writing each request by itself costs no more than the timer that gathers. */
  private static final long AT_EASE_EVERY_NANOS = 400_000;

  private record AskedReplay(Follow request, long atNanos) {}

  private final int shard;
  private final Cluster cluster;
  private final Sessions sessions;
  private final GatewayLoops loops;
  private final Ticker clock;
  private final Haste haste;
  private final Haste ease;
  private final SendWatch watch;
  private final PushCursor cursor;
  private final Spares spares;
  private @Nullable AskedReplay lastReplay;
  private @Nullable String asked;
  private long askAgainNanos;
  private long lostAtNanos;

  /** Whether the leader has sent all the pushes that were missed. */
  private boolean replayed;

  /** Set only while its pushes flow. */
  private volatile @Nullable String leader;

  ShardRoute(
      int shard,
      Cluster cluster,
      Sessions sessions,
      Spares spares,
      GatewayLoops loops,
      Ticker clock,
      MeterRegistry meters) {
    this.loops = loops;
    this.shard = shard;
    this.cluster = cluster;
    this.sessions = sessions;
    this.spares = spares;
    this.clock = clock;
    askAgainNanos = clock.nanoTime();
    lostAtNanos = askAgainNanos;
    cursor = new PushCursor(spares::hasTakenOverSince);
    haste = new Haste(askAgainNanos);
    ease = new Haste(askAgainNanos);
    watch = new SendWatch(shard, this::holdup, meters, askAgainNanos);
  }

  int number() {
    return shard;
  }

  boolean isFollowing() {
    return leader != null;
  }

  /** Whether it has had no leader for longer than an election takes. */
  synchronized boolean isAdrift(long nowNanos) {
    return leader == null && nowNanos - lostAtNanos > ELECTION_NANOS;
  }

  /**
   * Gives false if the shard has no leader that this gateway follows.
   *
   * @param atEase whether the caller has processor time to spare
   */
  boolean forward(Forwarded request, boolean atEase) {
    if (request.getFrame().hasAppend()) {
      watch.onOwed(clock.nanoTime());
    }
    return sendToLeader(
        PeerMessage.newBuilder().setForwarded(request),
        (request.getFrame().getHurried() && haste.trySpend(HURRY_EVERY_NANOS, clock.nanoTime()))
            || mayLeaveAlone(atEase));
  }

  void probe(Probe probe, boolean atEase) {
    sendToLeader(PeerMessage.newBuilder().setProbe(probe), mayLeaveAlone(atEase));
  }

  private boolean mayLeaveAlone(boolean atEase) {
    return atEase && ease.trySpend(AT_EASE_EVERY_NANOS, clock.nanoTime());
  }

  private boolean sendToLeader(PeerMessage.Builder message, boolean atOnce) {
    String node = leader;
    if (node != null && atOnce) {
      cluster.writeAfter(() -> send(node, message));
    } else if (node != null) {
      cluster.sendSoon(node, address(message));
    }
    return node != null;
  }

  private Holdup holdup() {
    Holdup found = cluster.holdupOf(shard);
    return leader == null && found.cause() == Holdup.Cause.OVERLOAD
        ? new Holdup(Holdup.Cause.NO_LEADER, "the leader to take this gateway on")
        : found;
  }

  void onEcho(long sendTookNanos) {
    watch.onEcho(sendTookNanos, clock.nanoTime());
  }

  synchronized void onTick(long nowNanos) {
    if (leader == null) {
      watch.onOwed(nowNanos);
    }
    if (watch.onTick(nowNanos)) {
      // With no number, so that no window takes it for its own.
      probe(
          Probe.newBuilder()
              .setTraffic(Traffic.APPENDS)
              .setLeftNanos(nowNanos)
              .setRequestNanos(nowNanos)
              .build(),
          false);
    }
    replayAgainForLatecomers(nowNanos);
    String hint = cluster.leaderOf(shard);
    boolean stale = !Objects.equals(hint, asked) && asked != null;
    if (hint != null && (stale || (leader == null && nowNanos - askAgainNanos >= 0))) {
      follow(hint);
    }
  }

  /** A gateway that died with the leader may be missed only after the replay was asked for. */
  private void replayAgainForLatecomers(long nowNanos) {
    AskedReplay replay = lastReplay;
    String node = leader;
    if (replay == null || nowNanos - replay.atNanos > ELECTION_NANOS) {
      lastReplay = null;
    } else if (node != null && replayed && spares.hasTakenOverSince(replay.atNanos)) {
      lastReplay = null;
      send(node, PeerMessage.newBuilder().setFollow(replay.request));
    }
  }

  synchronized void follow(String node) {
    lose();
    if (sessions.isLinkedTo(node)) {
      asked = node;
      askAgainNanos = clock.nanoTime() + REPLAY_NANOS;
      Follow.Builder follow = Follow.newBuilder();
      cursor.replayAfter().ifPresent(follow::setAfter);
      lastReplay = follow.hasAfter() ? new AskedReplay(follow.build(), clock.nanoTime()) : null;
      send(node, PeerMessage.newBuilder().setFollow(follow));
    }
  }

  synchronized void onFollowing(String node, Following following) {
    if (!node.equals(asked)) {
      return;
    }
    replayed = true;
    advance(following.getPosition());
    forwardTo(node);
    if (!following.getComplete()) {
      loops.forEachSession(session -> session.onPushesLost(shard));
    }
  }

  /** Once new pushes overtake a replay, sends wait for it no longer. Only the cursor does. */
  synchronized void onPushes(String node, long position) {
    if (node.equals(asked) && position > 0) {
      advance(position);
      forwardTo(node);
    }
  }

  private void forwardTo(String node) {
    if (leader == null) {
      leader = node;
      loops.onNewLeader(shard);
      long askedSince = lostAtNanos - UNANSWERED_NANOS;
      loops.forEachSession(session -> session.onLeaderBack(shard, askedSince));
    }
  }

  synchronized void onLost(String node) {
    if (node.equals(asked)) {
      lose();
      askAgainNanos = clock.nanoTime() + ASK_AGAIN_NANOS;
    }
  }

  private void lose() {
    if (leader != null) {
      lostAtNanos = clock.nanoTime();
    }
    leader = null;
    asked = null;
    replayed = false;
  }

  private void advance(long position) {
    watch.onAnswered();
    if (replayed) {
      cursor.advance(position, clock.nanoTime());
    }
  }

  private void send(String node, PeerMessage.Builder message) {
    cluster.send(node, address(message));
  }

  private PeerMessage address(PeerMessage.Builder message) {
    return message.setShard(shard).build();
  }
}

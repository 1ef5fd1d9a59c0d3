package org.chainmail.relay.gateway;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.Ticker;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.chainmail.consensus.Cluster;
import org.chainmail.consensus.Holdup;
import org.chainmail.frames.Protos;
import org.chainmail.relay.peer.Follow;
import org.chainmail.relay.peer.Following;
import org.chainmail.relay.peer.Forwarded;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Resume;
import org.chainmail.relay.peer.Resumed;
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

  /** A leader that has not said no may be waiting for its witnesses. */
  private static final long ANSWER_NANOS = 2_000_000_000;

  /** A request this old when the leader was lost has been repeated by its device's own timer. */
  private static final long UNANSWERED_NANOS = 3_000_000_000L;

  private static final long HURRY_EVERY_NANOS = 2_000_000;

  /** Up to this rate, writing each request by itself costs no more than the timer that gathers. */
  private static final long AT_EASE_EVERY_NANOS = 400_000;

  private final int shard;
  private final Cluster cluster;
  private final Sessions sessions;
  private final GatewayLoops loops;
  private final Ticker clock;
  private final Haste haste;
  private final Haste ease;
  private final SendWatch watch;
  private final Resumptions<OpenSync> resumptions;
  private boolean resumptionPlanned;

  /** The position in the shard's log through which its pushes have come. */
  private OptionalLong position = OptionalLong.empty();

  private @Nullable String asked;
  private long askAgainNanos;
  private long lostAtNanos;

  /** Set only while its pushes flow. */
  private volatile @Nullable String leader;

  ShardRoute(
      int shard,
      Cluster cluster,
      Sessions sessions,
      GatewayLoops loops,
      Ticker clock,
      RandomGenerator random,
      MeterRegistry meters) {
    this.loops = loops;
    this.shard = shard;
    this.cluster = cluster;
    this.sessions = sessions;
    this.clock = clock;
    askAgainNanos = clock.nanoTime();
    lostAtNanos = askAgainNanos;
    resumptions = new Resumptions<>(random.nextLong(), askAgainNanos);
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
      cluster.forwardAtOnce(node, address(message));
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
      // With no number, so that it returns no credit.
      probe(
          Probe.newBuilder()
              .setTraffic(Traffic.APPENDS)
              .setLeftNanos(nowNanos)
              .setRequestNanos(nowNanos)
              .build(),
          false);
    }
    String hint = cluster.leaderOf(shard);
    boolean stale = !Objects.equals(hint, asked) && asked != null;
    if (hint != null && (stale || (leader == null && nowNanos - askAgainNanos >= 0))) {
      follow(hint);
    }
  }

  synchronized void follow(String node) {
    lose();
    if (sessions.isLinkedTo(node)) {
      asked = node;
      askAgainNanos = clock.nanoTime() + ANSWER_NANOS;
      Follow.Builder follow = Follow.newBuilder();
      position.ifPresent(follow::setAfter);
      send(node, PeerMessage.newBuilder().setFollow(follow));
    }
  }

  synchronized void onFollowing(String node, Following following) {
    if (!node.equals(asked)) {
      return;
    }
    advance(following.getPosition());
    forwardTo(node);
    if (!following.getComplete()) {
      loops.forEachSession(session -> session.onPushesLost(shard));
    }
  }

  synchronized void onPushes(String node, long through) {
    if (node.equals(leader) && through > 0) {
      advance(through);
    }
  }

  /** The mark is the digest of the device's heads in this shard. */
  synchronized void resume(OpenSync sync, long mark) {
    Session session = sync.session();
    Resume.Device.Builder device =
        Resume.Device.newBuilder().setSession(session.id()).setMark(mark);
    device.setUser(session.peer().subject().name()).setId(Protos.bytes(session.peer().id()));
    resumptions.add(device.build(), sync);
    resumeIfDue();
  }

  synchronized void onClosed(Session session) {
    resumptions.remove(session.id());
  }

  /** After its pushes have been handed to the loops. */
  synchronized void onResumed(Resumed answer) {
    resumptions.onAnswer(answer, clock.nanoTime()).ifPresent(it -> loops.onSynced(shard, it));
    resumeIfDue();
  }

  private void resumeIfDue() {
    String node = leader;
    OptionalLong waitNanos = resumptions.waitNanos(clock.nanoTime());
    if (node == null || resumptionPlanned || waitNanos.isEmpty()) {
      return;
    }
    if (waitNanos.getAsLong() == 0) {
      send(node, PeerMessage.newBuilder().setResume(resumptions.next(clock.nanoTime())));
    } else {
      resumptionPlanned = true;
      loops.after(waitNanos.getAsLong(), this::onResumptionDue);
    }
  }

  private synchronized void onResumptionDue() {
    resumptionPlanned = false;
    resumeIfDue();
  }

  private void forwardTo(String node) {
    if (leader == null) {
      leader = node;
      loops.onNewLeader(shard);
      resumeIfDue();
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
    resumptions.askAgain();
  }

  private void advance(long through) {
    watch.onAnswered();
    position = OptionalLong.of(through);
  }

  private void send(String node, PeerMessage.Builder message) {
    cluster.send(node, address(message));
  }

  private PeerMessage address(PeerMessage.Builder message) {
    return message.setShard(shard).build();
  }
}

package org.chainmail.relay.gateway;

import io.netty.channel.EventLoop;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Role;
import org.chainmail.wire.relay.MoveOn;
import org.chainmail.wire.relay.RelayFrame;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the devices of a gateway that stops, or is cut off from a shard, to the other gateways, a
 * few at a time. Thread-safe.
 */
final class Shedding {
  private static final Logger LOG = LoggerFactory.getLogger(Shedding.class);
  private static final long SPREAD_NANOS = 2_000_000_000;

  /** The handshakes then take about one core of the other nodes. */
  private static final long NANOS_A_DEVICE = 1_000_000;

  private static final long LONGEST_SPREAD_NANOS = 15_000_000_000L;
  private static final long LONGEST_TAIL_NANOS = 5_000_000_000L;

  /** If none has left for this long, the rest have nowhere to go, or are asleep. */
  private static final long PATIENCE_NANOS = 1_500_000_000;

  private static final long CHECK_NANOS = 20_000_000;
  static final RelayFrame MOVE_ON =
      RelayFrame.newBuilder().setMoveOn(MoveOn.getDefaultInstance()).build();

  private final GatewayLoops loops;
  private final Supplier<RandomGenerator> random;
  private final Set<Hash> turnedAway = ConcurrentHashMap.newKeySet();
  private volatile boolean cutOff;
  private volatile boolean emptying;

  Shedding(GatewayLoops loops, Supplier<RandomGenerator> random) {
    this.loops = loops;
    this.random = random;
  }

  boolean isUnderWay() {
    return cutOff;
  }

  boolean isEmptying() {
    return emptying;
  }

  /** For one thread. */
  void onTick(boolean cutOffNow, Predicate<Session> isServedHere) {
    if (cutOffNow == cutOff) {
      return;
    }
    cutOff = cutOffNow;
    turnedAway.clear();
    if (cutOff) {
      LOG.warn("This node is cut off from a shard, so it sends its devices to the others");
      sendOn(session -> cutOff && isServedHere.test(session));
    } else {
      LOG.info("This node takes devices again");
    }
  }

  /** Tells those of which the condition holds when their turn comes. */
  void sendOn(Predicate<Session> isDue) {
    loops.forEachSession(session -> sendOnWithin(SPREAD_NANOS, session, () -> isDue.test(session)));
  }

  /** Completes when all have left that will. */
  CompletableFuture<Void> empty(IntSupplier connected, EventLoop timer) {
    emptying = true;
    int atFirst = connected.getAsInt();
    long spreadNanos = Math.clamp(atFirst * NANOS_A_DEVICE, 1, LONGEST_SPREAD_NANOS);
    loops.forEachSession(session -> sendOnWithin(spreadNanos, session, () -> true));
    long latestNanos = timer.ticker().nanoTime() + spreadNanos + LONGEST_TAIL_NANOS;
    CompletableFuture<Void> emptied = new CompletableFuture<>();
    Runnable check =
        new Runnable() {
          private int fewest = Integer.MAX_VALUE;
          private long giveUpNanos = timer.ticker().nanoTime() + spreadNanos;

          @Override
          public void run() {
            int left = connected.getAsInt();
            long nowNanos = timer.ticker().nanoTime();
            if (left < fewest) {
              fewest = left;
              giveUpNanos = nowNanos + Math.max(giveUpNanos - nowNanos, PATIENCE_NANOS);
            }
            if (left == 0 || nowNanos - giveUpNanos >= 0 || nowNanos - latestNanos >= 0) {
              LOG.info("Stopping: {} of {} connections did not move to other nodes", left, atFirst);
              emptied.complete(null);
            } else {
              var _ = timer.schedule(this, CHECK_NANOS, TimeUnit.NANOSECONDS);
            }
          }
        };
    timer.execute(check);
    return emptied;
  }

  /** A device that asks again has found no room elsewhere, and some shards are better than none. */
  void requireWelcome(Certificate device) throws Disconnect {
    if (cutOff && turnedAway.add(device.id())) {
      throw new Disconnect(
          Disconnect.Reason.BUSY,
          "the node is cut off from a shard, and another will serve better");
    }
  }

  /** The device keeps this connection until it has another, so it misses nothing meanwhile. */
  private void sendOnWithin(long spreadNanos, Session session, BooleanSupplier isStillDue) {
    if (session.peer().role() == Role.DEVICE) {
      Runnable sendOn =
          () -> {
            if (isStillDue.getAsBoolean()) {
              session.send(MOVE_ON);
            }
          };
      session.loop().after(random.get().nextLong(spreadNanos), sendOn);
    }
  }
}

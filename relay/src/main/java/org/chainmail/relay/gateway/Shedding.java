package org.chainmail.relay.gateway;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

/** Sends a slow gateway's devices to the other gateways, a few at a time. Thread-safe. */
final class Shedding {
  private static final Logger LOG = LoggerFactory.getLogger(Shedding.class);
  private static final long SPREAD_NANOS = 2_000_000_000;
  private static final RelayFrame MOVE_ON =
      RelayFrame.newBuilder().setMoveOn(MoveOn.getDefaultInstance()).build();

  private final GatewayLoops loops;
  private final Supplier<RandomGenerator> random;
  private final Set<Hash> turnedAway = ConcurrentHashMap.newKeySet();
  private volatile boolean slow;

  Shedding(GatewayLoops loops, Supplier<RandomGenerator> random) {
    this.loops = loops;
    this.random = random;
  }

  /** For one thread. */
  void onTick(boolean slowNow) {
    if (slowNow == slow) {
      return;
    }
    slow = slowNow;
    turnedAway.clear();
    if (slow) {
      LOG.warn("This node is much slower than the others, so it sends its devices to them");
      loops.forEachSession(this::sendOnSoon);
    } else {
      LOG.info("This node takes devices again");
    }
  }

  /** A device that asks again has found no room elsewhere, and slow service is better than none. */
  void requireWelcome(Certificate device) throws Disconnect {
    if (slow && turnedAway.add(device.id())) {
      throw new Disconnect(
          Disconnect.Reason.BUSY, "the node is slow, and another will serve better");
    }
  }

  /** The device keeps this connection until it has another, so it misses nothing meanwhile. */
  private void sendOnSoon(Session session) {
    if (session.peer().role() == Role.DEVICE) {
      session.loop().after(random.get().nextLong(SPREAD_NANOS), () -> sendOn(session));
    }
  }

  /** The node may have recovered, perhaps because the others have left. */
  private void sendOn(Session session) {
    if (slow) {
      session.send(MOVE_ON);
    }
  }
}

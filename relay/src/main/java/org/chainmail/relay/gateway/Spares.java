package org.chainmail.relay.gateway;

import com.google.common.collect.Multimaps;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.chainmail.consensus.Cluster;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Role;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.SpareTerms;
import org.chainmail.wire.relay.TakeOver;

/**
 * Holds idle connections for devices that other gateways serve, and takes those devices over when
 * their gateway is silent or slow. That costs no handshake and no word from a device. Thread-safe.
 */
final class Spares {
  /** Dials that nobody waits for then take under one core of each gateway. */
  private static final int DIAL_MILLIS_A_DEVICE = 2;

  private static final int SHORTEST_SPREAD_MILLIS = 1000;

  /** Less than this is not worth a device's search for the nearest zone. */
  private static final long FAR_NANOS = 4_000_000;

  /** A node that is back in touch with one leader may need this long to follow the rest. */
  private static final long SETTLING_NANOS = 1_500_000_000;

  /** Most trouble passes sooner, and each spare that is given up costs two or three handshakes. */
  private static final long PASSING_TROUBLE_NANOS = 7_000_000_000L;

  /** A node that has paused does not make up for all of it. */
  private static final long LONGEST_TURN_NANOS = 200_000_000;

  private static final RelayFrame TAKE_OVER =
      RelayFrame.newBuilder().setTakeOver(TakeOver.getDefaultInstance()).build();

  private final Cluster cluster;
  private final Sessions sessions;
  private final Shedding shedding;
  private final Supplier<RandomGenerator> random;
  private final int maxConnections;
  private final Counter takenOver;
  private final Counter switched;

  /** Those who have all just dropped off are about to return. */
  private final AtomicInteger mostServed = new AtomicInteger();

  /** Whether devices that are served elsewhere may be drawn here. */
  private volatile boolean fit;

  /** By its own judgement. The others may still suspect it of a pause that is over. */
  private volatile boolean well;

  private long changedAtNanos;
  private long relievedAtNanos;

  /** For how long it has been well, or unwell. */
  private volatile long steadyNanos;

  Spares(
      Cluster cluster,
      Sessions sessions,
      Shedding shedding,
      Supplier<RandomGenerator> random,
      int maxConnections,
      MeterRegistry meters) {
    this.cluster = cluster;
    this.sessions = sessions;
    this.shedding = shedding;
    this.random = random;
    this.maxConnections = maxConnections;
    takenOver = meters.counter("chainmail.devices.taken.over");
    switched = meters.counter("chainmail.devices.switched");
    meters.gauge("chainmail.spare.connections", sessions, Sessions::spareCount);
  }

  SpareTerms terms() {
    int crowd = mostServed.accumulateAndGet(sessions.count(), Math::max);
    return SpareTerms.newBuilder()
        .setNode(cluster.self())
        .setHasRoom(
            fit
                && steadyNanos >= SETTLING_NANOS
                && connections() <= maxConnections - maxConnections / 10 - 1)
        .setSpreadMs(Math.max(SHORTEST_SPREAD_MILLIS, crowd * DIAL_MILLIS_A_DEVICE))
        .setFarApart(areZonesFarApart())
        .build();
  }

  boolean areZonesFarApart() {
    return cluster.farthestNanos() >= FAR_NANOS;
  }

  private int connections() {
    return sessions.count() + sessions.spareCount();
  }

  /** A spare never keeps out a device that has no connection. */
  void makeRoom() {
    if (connections() > maxConnections) {
      Disconnect why = new Disconnect(Disconnect.Reason.BUSY, "the node has no room for spares");
      sessions.removeOldestSpare().ifPresent(spare -> spare.close(why));
    }
  }

  /** On the session's loop, before the frame is served. */
  void onFrame(Session session, DeviceFrame frame) {
    String servingNode = frame.getPing().getSpareFor();
    boolean spare =
        !servingNode.isEmpty()
            && session.peer().role() == Role.DEVICE
            && cluster.members().stream().anyMatch(member -> member.node().equals(servingNode));
    boolean wasSpare = session.noteSpare(spare);
    if (spare) {
      sessions.setAside(session, servingNode.intern());
      if (hasLastingTrouble() || shedding.isEmptying()) {
        session.send(Shedding.MOVE_ON);
      }
    } else if (wasSpare && sessions.serve(session)) {
      switched.increment();
      if (!well) {
        session.send(Shedding.MOVE_ON);
      }
    }
  }

  private boolean hasLastingTrouble() {
    return !well && steadyNanos >= PASSING_TROUBLE_NANOS;
  }

  /** Whether devices that could also stay where they are may come here. */
  boolean hasRoomForMore() {
    return fit && steadyNanos >= SETTLING_NANOS && cluster.isAtEase();
  }

  static RelayFrame notYet(DeviceFrame ping) {
    return RelayFrame.newBuilder()
        .setRequest(ping.getRequest())
        .setFailure(Failure.newBuilder().setReason(Failure.Reason.BUSY))
        .build();
  }

  /** A silent gateway's devices are better off here even if this one is slow. */
  synchronized void relieveOthers(boolean servesWell, long nowNanos) {
    Set<String> silent = cluster.silent();
    noteHealth(servesWell, nowNanos);
    fit = servesWell && !silent.contains(cluster.self());
    if (fit) {
      silent.stream().sorted().forEach(node -> relieve(node, 1));
    }
    double seconds = Math.clamp(nowNanos - relievedAtNanos, 0, LONGEST_TURN_NANOS) / 1e9;
    relievedAtNanos = nowNanos;
    if (hasRoomForMore()) {
      new TreeMap<>(cluster.slowGateways()).forEach((node, rate) -> relieve(node, rate * seconds));
    }
  }

  private void noteHealth(boolean servesWell, long nowNanos) {
    boolean hadLastingTrouble = hasLastingTrouble();
    if (servesWell != well) {
      changedAtNanos = nowNanos;
    }
    steadyNanos = nowNanos - changedAtNanos;
    well = servesWell;
    if (hasLastingTrouble() && !hadLastingTrouble) {
      shedding.sendOn(session -> hasLastingTrouble() && sessions.isSpare(session));
    }
  }

  private void relieve(String node, double share) {
    List<Session> spares =
        sessions.sparesFor(node).stream()
            .filter(_ -> share >= 1 || random.get().nextDouble() < share)
            .toList();
    if (spares.isEmpty()) {
      return;
    }
    // In one task of their loop, so that no push reaches a device ahead of the word.
    Multimaps.asMap(Multimaps.index(spares, Session::loop))
        .forEach((loop, its) -> loop.execute(() -> takeOver(its)));
  }

  private void takeOver(List<Session> spares) {
    List<Session> taken = sessions.takeOver(spares);
    taken.forEach(session -> session.send(TAKE_OVER));
    takenOver.increment(taken.size());
  }
}

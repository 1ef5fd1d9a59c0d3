package org.chainmail.lab.bench.probe;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.chainmail.lab.bench.control.MachineTicks;
import org.chainmail.lab.bench.control.Probe;
import org.chainmail.lab.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Sends bare probes along the way that a message cannot avoid: from a generator through a gateway
 * to a leader, to a follower's disk and back, and through a gateway again. Thread-safe.
 */
public final class Prober implements Closeable {
  /** Each is a sync on two followers' disks, which the logs use too. */
  private static final long EVERY_MILLIS = 20;

  private static final int LEAVES_LEADER = 2;
  private static final int BACK_AT_LEADER = 4;

  /** The hosts of one shard. */
  public record Shard(InetAddress leader, List<InetAddress> followers) {}

  public record Layout(
      List<InetAddress> generators,
      List<InetAddress> gateways,
      List<Shard> shards,
      List<InetAddress> all) {}

  /**
   * A probe that came back.
   *
   * @param raceMicros without the way to the follower's disk, as for an entry that is turned back
   */
  public record Trip(long atMicros, long micros, long raceMicros) {}

  private static final class Sent {
    final long atMicros;
    @Nullable Trip trip;

    Sent(long atMicros) {
      this.atMicros = atMicros;
    }
  }

  private final Layout layout;
  private final int port;
  private final Workload workload;
  private final LongSupplier nowMicros;
  private final ProbeSocket socket;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Random random = new Random(0);
  private final List<Sent> sent = new ArrayList<>();
  private final Map<InetAddress, MachineTicks> lastTicks = new HashMap<>();
  private final Map<InetAddress, MachineTime> times = new HashMap<>();

  /** Starts at once. Every host has an agent on that port. */
  public Prober(Layout layout, int port, Workload workload, LongSupplier nowMicros)
      throws IOException {
    this.layout = layout;
    this.port = port;
    this.workload = workload;
    this.nowMicros = nowMicros;
    socket =
        new ProbeSocket(
            layout.all.stream().allMatch(InetAddress::isLoopbackAddress)
                ? new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)
                : new InetSocketAddress(0));
    socket.listen((probe, _) -> onReturn(probe));
    var _ = timer.scheduleWithFixedDelay(this::probe, 0, EVERY_MILLIS, TimeUnit.MILLISECONDS);
    long untilSecond = Math.floorMod(-nowMicros.getAsLong(), 1_000_000);
    var _ = timer.scheduleAtFixedRate(this::meter, untilSecond, 1_000_000, TimeUnit.MICROSECONDS);
  }

  /** A copy goes to each follower, and the first to return counts, as for a majority of three. */
  private synchronized void probe() {
    Probe.Stop generator = stopAt(any(layout.generators));
    Probe.Stop in = stopAt(any(layout.gateways));
    Probe.Stop out = stopAt(any(layout.gateways));
    Shard shard = any(layout.shards);
    Probe.Stop leader = stopAt(shard.leader);
    for (InetAddress follower :
        shard.followers.isEmpty() ? List.of(shard.leader) : shard.followers) {
      Probe.Stop disk = stopAt(follower).toBuilder().setSync(true).build();
      List<Probe.Stop> route = List.of(generator, in, leader, disk, leader, out, generator);
      socket.send(Probe.newBuilder().setNumber(sent.size()).addAllRoute(route), generator);
    }
    sent.add(new Sent(nowMicros.getAsLong()));
  }

  private void meter() {
    for (int i = 0; i < layout.all.size(); i++) {
      Probe.Stop host = stopAt(layout.all.get(i));
      Probe.Builder question = Probe.newBuilder().setNumber(i).addRoute(host);
      socket.send(question.setTicks(MachineTicks.getDefaultInstance()), host);
    }
  }

  private synchronized void onReturn(Probe.Builder probe) {
    int number = (int) probe.getNumber();
    if (probe.hasTicks()) {
      InetAddress host = layout.all.get(number);
      MachineTicks before = lastTicks.put(host, probe.getTicks());
      long midSecond = nowMicros.getAsLong() - 500_000;
      if (before != null && midSecond > 0 && workload.isMeasured(midSecond)) {
        times.merge(host, MachineTime.between(before, probe.getTicks()), MachineTime::followedBy);
      }
    } else if (sent.get(number).trip == null) {
      List<Long> came = probe.getCameNanosList();
      long nanos = came.getLast() - came.getFirst();
      long atLeader = came.get(BACK_AT_LEADER) - came.get(LEAVES_LEADER);
      Sent own = sent.get(number);
      own.trip = new Trip(own.atMicros, nanos / 1000, (nanos - atLeader) / 1000);
    }
  }

  /** Those of the measured phases that came back, in order. */
  public synchronized List<Trip> trips() {
    return measured().stream().map(it -> it.trip).filter(Objects::nonNull).toList();
  }

  public synchronized int lost() {
    return measured().size() - trips().size();
  }

  private List<Sent> measured() {
    return sent.stream()
        .filter(it -> it.atMicros >= 0 && workload.isMeasured(it.atMicros))
        .toList();
  }

  /** In the measured phases, for each machine whose agent answered. */
  public synchronized Map<InetAddress, MachineTime> machineTimes() {
    return Collections.unmodifiableMap(new HashMap<>(times));
  }

  private <T> T any(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }

  private Probe.Stop stopAt(InetAddress host) {
    return ProbeSocket.stopAt(new InetSocketAddress(host, port));
  }

  @Override
  public void close() throws IOException {
    timer.shutdownNow();
    socket.close();
  }
}

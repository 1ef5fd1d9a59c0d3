package org.chainmail.lab.heads;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import com.google.common.collect.PeekingIterator;
import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.authority.Authority;
import org.chainmail.client.DeviceHost;
import org.chainmail.client.heads.Confirmation;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.device.host.Callback;
import org.chainmail.lab.workload.Event;
import org.chainmail.lab.workload.Population;
import org.chainmail.lab.workload.Schedule;
import org.chainmail.lab.workload.Workload;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.chainmail.wire.transport.Transport;

/**
 * Runs a workload against real witness processes and the devices' real head exchange, with no relay
 * and no messages. Three cores can so carry a tenth of the hospital.
 *
 * <p>Arguments: a workload, its scale, the number of witnesses and a new folder. With a fifth,
 * {@code known}, every conversation is first used once.
 */
public final class WitnessLoad {
  private static final long BATCH_MILLIS = 5;
  private static final int CONNECTS_PER_BATCH = 5;
  private static final int OLD_CONVERSATIONS_PER_BATCH = 25;
  private static final long LINE_MICROS = 10_000_000;

  /** Totals so far. The devices' seconds include making up their chains. */
  private record Usage(
      long nanos,
      long messages,
      double witnessSeconds,
      double deviceSeconds,
      Map<String, Double> meters) {}

  private final LocalCluster cluster;
  private final Population population;
  private final EventLoop loop = Transport.newGroup("devices", 1).next();
  private final Multiset<String> faults = ConcurrentHashMultiset.create();
  private final MockHospital hospital;
  private final LongAccumulator slowestAskNanos = new LongAccumulator(Math::max, 0);

  private WitnessLoad(LocalCluster cluster, Workload workload) throws IOException {
    this.cluster = cluster;
    population = new Population(workload);
    Issuer issuer =
        Issuer.load(cluster.authorityFolder().resolve(Authority.KEY_FILE), KeyCover.NONE);
    List<HostAndPort> witnesses = cluster.witnesses().stream().map(Server::address).toList();
    hospital = new MockHospital(population, issuer, witnesses, loop, faults::add);
    startBystander(issuer, witnesses);
  }

  /** A device on a thread of its own, which stays connected and times a question each second. */
  private void startBystander(Issuer issuer, List<HostAndPort> witnesses) {
    EventLoop own = Transport.newGroup("bystander", 1).next();
    DeviceHost host =
        new DeviceHost(own, issuer.anchor(), issuer.anchor().newTrust(Ed25519.fastest()));
    MockDevice device =
        new MockDevice(
            host,
            own,
            MockHospital.newDevice(issuer, -1),
            witnesses,
            new MockChains(Map.of(), faults::add));
    own.execute(() -> device.run(heads -> heads.rounds().connect()));
    Runnable ask =
        () -> {
          long askedNanos = System.nanoTime();
          Callback<Optional<Confirmation>> timed =
              Callback.of(
                  _ -> slowestAskNanos.accumulate(System.nanoTime() - askedNanos),
                  why -> faults.add(why.getMessage()));
          device.run(heads -> heads.check(new ConversationId(0, Hash.ZERO), timed));
        };
    var _ = own.scheduleAtFixedRate(ask, 1, 1, TimeUnit.SECONDS);
  }

  public static void main(String[] arguments) throws Exception {
    Workload workload =
        Workload.read(Path.of(arguments[0])).scaled(Double.parseDouble(arguments[1]));
    ClusterPlan plan = ClusterPlan.ofNodes(1).withWitnesses(Integer.parseInt(arguments[2]));
    try (LocalCluster cluster = LocalCluster.create(Path.of(arguments[3]), plan)) {
      cluster.start(List.of(cluster.authorityServer()));
      cluster.start(cluster.witnesses());
      new WitnessLoad(cluster, workload).run(arguments.length > 4);
    }
  }

  private void run(boolean known) throws Exception {
    inBatches(population.devices(), CONNECTS_PER_BATCH, hospital::connect);
    if (known) {
      inBatches(
          population.conversations(),
          OLD_CONVERSATIONS_PER_BATCH,
          each -> hospital.send(each, new int[0]));
    }
    System.out.println(population.devices() + " devices");
    Workload workload = population.workload();
    PeekingIterator<Event> events = Iterators.peekingIterator(new Schedule(population));
    Usage last = usage();
    long zeroNanos = last.nanos;
    Runnable playDue =
        () -> {
          long nowMicros = (System.nanoTime() - zeroNanos) / 1000;
          while (events.hasNext() && events.peek().atMicros() <= nowMicros) {
            hospital.play(events.next());
          }
          hospital.deliver();
        };
    var playing = loop.scheduleWithFixedDelay(playDue, 0, BATCH_MILLIS, TimeUnit.MILLISECONDS);
    Usage beforeMeasured = last;
    Usage lastMeasured = null;
    for (long at = LINE_MICROS; at <= workload.endMicros(); at += LINE_MICROS) {
      TimeUnit.NANOSECONDS.sleep(zeroNanos + at * 1000 - System.nanoTime());
      Usage now = usage();
      print(at / 1_000_000 + " s", last, now);
      System.out.printf("; slowest answer %d ms%n", slowestAskNanos.getThenReset() / 1_000_000);
      last = now;
      if (workload.isMeasured(at - 1)) {
        lastMeasured = now;
      } else if (lastMeasured == null) {
        beforeMeasured = now;
      }
    }
    print("measured", beforeMeasured, Objects.requireNonNullElse(lastMeasured, last));
    System.out.println();
    if (!playing.cancel(false) || !faults.isEmpty()) {
      throw new IllegalStateException("the run failed: " + faults, playing.cause());
    }
  }

  private void inBatches(int count, int size, IntConsumer action) throws Exception {
    for (int from = 0; from < count; from += size) {
      IntStream batch = IntStream.range(from, Math.min(count, from + size));
      loop.submit(
              () -> {
                batch.forEach(action);
                hospital.deliver();
              })
          .get();
      Thread.sleep(BATCH_MILLIS);
    }
  }

  private Usage usage() throws Exception {
    Map<String, Double> meters = new HashMap<>();
    double witnessSeconds = 0;
    for (Server witness : cluster.witnesses()) {
      witnessSeconds += witness.cpuTime().toMillis() / 1e3;
      metersOf(witness)
          .forEach(
              line ->
                  meters.merge(
                      line[0].replaceAll("^chainmail_witness_|_total$", ""),
                      Double.valueOf(line[1]),
                      Double::sum));
    }
    double seconds = witnessSeconds;
    return loop.submit(
            () ->
                new Usage(
                    System.nanoTime(),
                    hospital.messages(),
                    seconds,
                    ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9,
                    meters))
        .get();
  }

  private static Stream<String[]> metersOf(Server witness) throws IOException {
    URI address = URI.create("http://" + witness.host() + ":" + witness.metricsPort() + "/metrics");
    try (InputStream in = address.toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("chainmail_witness_"))
          .map(line -> line.split(" ", 2));
    }
  }

  private void print(String when, Usage from, Usage to) {
    double seconds = (to.nanos - from.nanos) / 1e9;
    long messages = Math.max(1, to.messages - from.messages);
    double witness = to.witnessSeconds - from.witnessSeconds;
    double devices = to.deviceSeconds - from.deviceSeconds;
    Function<String, Double> count =
        name -> to.meters.getOrDefault(name, 0.0) - from.meters.getOrDefault(name, 0.0);
    System.out.printf(
        "%8s: %5.0f messages/s, %5.0f devices; witness %.3f cores, %3.0f us a message, %4.1f us/s a"
            + " device; devices %.3f cores; %.2f reports a message, %4.0f bulletins/s",
        when,
        messages / seconds,
        to.meters.getOrDefault("devices", 0.0),
        witness / seconds,
        witness * 1e6 / messages,
        witness * 1e6 / seconds / population.devices(),
        devices / seconds,
        count.apply("reports") / messages,
        count.apply("bulletins") / seconds);
  }
}

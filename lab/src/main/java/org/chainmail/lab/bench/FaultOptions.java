package org.chainmail.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.lab.bench.control.Assignment;
import org.chainmail.lab.bench.control.BenchException;
import org.chainmail.lab.bench.control.Victim;
import org.chainmail.lab.chaos.faults.ProxyNetwork;
import org.chainmail.lab.sites.Sites;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** One outage of some servers on this machine, at a set time of the run. */
final class FaultOptions {
  private static final String LEADER = "leader";
  private static final String LEADERS_ZONE = "leader-zone";
  private static final String LEADING_AUTHORITY = "leading-authority";
  private static final String KINDS = "--kill-at, --freeze-at, --slow-at or --cut-at";
  private static final long STUTTER_MICROS = 80_000;
  private static final double USUAL_SLOW_SHARE = 0.75;

  @Option(
      names = "--kill-at",
      paramLabel = "S",
      description = "Kills the victims at this second of the run.")
  @Nullable Double killAt;

  @Option(
      names = "--freeze-at",
      paramLabel = "S",
      description = "Freezes them instead, with their sockets open.")
  @Nullable Double freezeAt;

  @Option(
      names = "--slow-at",
      paramLabel = "S",
      description = "Stops them for a part of every 80 ms instead.")
  @Nullable Double slowAt;

  @Option(
      names = "--slow-share",
      paramLabel = "SHARE",
      description = "That part. Default: " + USUAL_SLOW_SHARE + ".")
  double slowShare = USUAL_SLOW_SHARE;

  @Option(
      names = "--cut-at",
      paramLabel = "S",
      description =
          "Cuts them off instead, in silence, from all other servers and all devices."
              + " Needs --sites and --return-at.")
  @Nullable Double cutAt;

  @Option(
      names = "--cut-lag",
      paramLabel = "S",
      description = "The servers of zone z3 hear from them for this much longer.")
  double cutLag;

  @Option(names = "--return-at", paramLabel = "S", description = "Brings them back.")
  @Nullable Double returnAt;

  @Option(
      names = "--victim",
      paramLabel = "NAME",
      split = ",",
      description =
          "Servers, such as n1, w2 or authority; zones, such as z1; the first shard's leader;"
              + " leader-zone; or leading-authority. Default: the last node."
              + " Alone, it names those that you fail yourself.")
  List<String> names = new ArrayList<>();

  private List<Server> victims = List.of();

  /** Before the set-up, which can be long. */
  void check(boolean canCut) {
    List<Double> times = failureTimes();
    if (times.size() > 1) {
      throw new BenchException("give only one of " + KINDS);
    }
    if (returnAt != null && (times.isEmpty() || returnAt <= times.getFirst())) {
      throw new BenchException("--return-at must come after " + KINDS);
    }
    if (cutAt != null && (!canCut || returnAt == null)) {
      throw new BenchException("--cut-at needs --return-at, and a fresh cluster with --sites");
    }
    if (cutLag != 0
        && !(cutAt != null && returnAt != null && cutLag > 0 && cutAt + cutLag < returnAt)) {
      throw new BenchException("--cut-lag needs --cut-at, and must be shorter than the cut");
    }
    if (slowShare != USUAL_SLOW_SHARE && !(slowAt != null && slowShare > 0 && slowShare < 1)) {
      throw new BenchException("--slow-share needs --slow-at, and must be between 0 and 1");
    }
  }

  private List<Double> failureTimes() {
    return Stream.of(killAt, freezeAt, slowAt, cutAt).filter(Objects::nonNull).toList();
  }

  /** Picks the victims, and names the users and the shards that each serves. */
  void markHit(LocalCluster cluster, int[] preferredNodes, Assignment.Builder assignment) {
    victims =
        names.isEmpty() && !failureTimes().isEmpty()
            ? List.of(cluster.nodes().getLast())
            : names.stream().flatMap(name -> named(name, cluster).stream()).distinct().toList();
    List<Server> nodes = victims.stream().filter(cluster.nodes()::contains).toList();
    if (nodes.size() > Integer.SIZE) {
      throw new BenchException("--victim takes up to 32 nodes");
    }
    for (Server node : nodes) {
      Victim.Builder victim = assignment.addVictimsBuilder().setName(node.name());
      int gateway = cluster.gateways().indexOf(node);
      IntStream.range(0, preferredNodes.length)
          .filter(user -> preferredNodes[user] == gateway)
          .forEach(victim::addUsers);
      cluster.awaitSettled().getShardsList().stream()
          .filter(shard -> shard.getLeader().equals(node.name()))
          .forEach(shard -> victim.addShards(shard.getId()));
    }
    if (cutAt != null && returnAt != null) {
      assignment
          .getCutBuilder()
          .setFromMicros(micros(cutAt))
          .setUntilMicros(micros(returnAt))
          .addAllPorts(victims.stream().map(Server::port).toList());
    }
  }

  private static List<Server> named(String name, LocalCluster cluster) {
    if (name.equals(LEADER) || name.equals(LEADERS_ZONE)) {
      Server leader = cluster.server(cluster.awaitSettled().getShards(0).getLeader());
      return name.equals(LEADER) ? List.of(leader) : named(leader.zone(), cluster);
    }
    if (name.equals(LEADING_AUTHORITY)) {
      return List.of(
          cluster
              .leadingAuthority()
              .orElseThrow(() -> new BenchException("no host of the authority leads")));
    }
    List<Server> zone =
        cluster.servers().stream().filter(server -> Sites.zoneOf(server).equals(name)).toList();
    return zone.isEmpty() ? List.of(cluster.server(name)) : zone;
  }

  List<Server> victims() {
    return victims;
  }

  /** What to start with the run's clock, for the victims of {@link #markHit}. */
  Consumer<LongSupplier> plan(
      LocalCluster cluster, ProxyNetwork network, ExecutorService threads, Console console) {
    if (failureTimes().isEmpty()) {
      return _ -> {};
    }
    for (Server victim : victims) {
      if (!victim.isUp()) {
        throw new BenchException(
            victim + " is not running on this machine, so fail it from its own host");
      }
    }
    return clock -> {
      Timetable times = new Timetable(clock, threads);
      for (Server victim : victims) {
        String state = fail(victim, cluster, network, times);
        times.at(failureTimes().getFirst(), () -> console.say(victim + " is " + state));
        times.at(returnAt, () -> console.say(victim + " returns"));
      }
    };
  }

  /** Each step has a thread, since a kill waits for its process to end. */
  private record Timetable(LongSupplier clock, ExecutorService threads) {
    void at(@Nullable Double second, Runnable step) {
      if (second == null) {
        return;
      }
      threads.execute(
          () -> {
            try {
              TimeUnit.MICROSECONDS.sleep(micros(second) - clock.getAsLong());
              step.run();
            } catch (InterruptedException _) {
              // The run is over.
            }
          });
    }
  }

  /** Sets one victim's outage and its end going, and gives a word for it. */
  private String fail(Server victim, LocalCluster cluster, ProxyNetwork network, Timetable times) {
    if (slowAt != null) {
      Pauser.start(victim, stutter(slowAt), times.clock, times.threads);
      return "slow";
    }
    if (cutAt != null) {
      for (Server other : cluster.servers()) {
        if (!victims.contains(other)) {
          List<String> peer = List.of(other.name());
          double lag = Sites.of(other) == Sites.COUNT - 1 ? cutLag : 0;
          times.at(cutAt + lag, () -> network.cut(victim.name(), peer));
          times.at(returnAt, () -> network.mend(victim.name(), peer));
        }
      }
      return "cut off";
    }
    times.at(killAt, victim::kill);
    times.at(freezeAt, victim::pause);
    times.at(returnAt, killAt != null ? victim::start : victim::resume);
    return killAt != null ? "down" : "frozen";
  }

  private Stream<Pause> stutter(double fromSecond) {
    long end = returnAt == null ? Long.MAX_VALUE : micros(returnAt);
    long stopped = (long) (slowShare * STUTTER_MICROS);
    return LongStream.iterate(micros(fromSecond), at -> at < end, at -> at + STUTTER_MICROS)
        .mapToObj(at -> new Pause(at, Math.min(end, at + stopped)));
  }

  private static long micros(double seconds) {
    return (long) (seconds * 1e6);
  }
}

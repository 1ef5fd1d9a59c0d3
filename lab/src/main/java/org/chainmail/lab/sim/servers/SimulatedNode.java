package org.chainmail.lab.sim.servers;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.chainmail.bucket.Tenants;
import org.chainmail.consensus.Cluster;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.lab.sim.world.Program;
import org.chainmail.lab.sim.world.SimulatedProcess;
import org.chainmail.lab.sim.world.SimulatedThread;
import org.chainmail.lab.sim.world.SimulatedThreads;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Signer;
import org.chainmail.relay.Switchboard;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.files.FileBucket;
import org.chainmail.relay.gateway.Gateway;
import org.chainmail.relay.lodging.CountersignedHeads;
import org.chainmail.relay.lodging.LastHeadsTeller;
import org.chainmail.relay.shard.Scheduler;
import org.chainmail.relay.shard.ShardServices;
import org.chainmail.relay.shard.Shards;
import org.chainmail.relay.space.Budgets;
import org.chainmail.relay.space.DataDisk;
import org.chainmail.relay.store.Tuning;
import org.chainmail.relay.trace.Trace;
import org.chainmail.relay.waking.PhoneWaking;
import org.jspecify.annotations.Nullable;

/** The real gateway and shards, put together as {@code RelayNode} does. */
public final class SimulatedNode implements Program {
  private static final int GATEWAY_THREADS = 2;
  private static final int MOST_CONNECTIONS = 10_000;
  private static final long MOST_UNSENT_BYTES = 64 << 20;
  private static final long FREE_BYTES = 1L << 40;

  private static final long FLOOR_BYTES = 1L << 30;

  private final SimulatedRelay relay;
  private final Machine machine;
  private final Cluster.Member member;
  private final Signer signer;
  private final SimulatedAuthority.Mirror mirror;
  private @Nullable ClusterMember cluster;
  private Supplier<CompletableFuture<Void>> drain = CompletableFuture::new;
  private int fullQueues;
  private Optional<FileBucket> files = Optional.empty();
  private int fullDisks;
  private int slowVerdicts;
  private int mostShardsKnown = Integer.MAX_VALUE;

  SimulatedNode(
      SimulatedRelay relay, Machine machine, Signer signer, boolean takesDevices, boolean stores) {
    this.relay = relay;
    this.machine = machine;
    this.signer = signer;
    HostAndPort address = Network.addressOf(name());
    member =
        new Cluster.Member(name(), address.getHost(), address.getPort(), takesDevices, stores, "");
    mirror = relay.authority().mirrorOn(machine);
  }

  @Override
  public void start() {
    SimulatedProcess process = machine.start();
    MeterRegistry meters = new CompositeMeterRegistry();
    Scheduler scheduler = new SimulatedScheduler(process, () -> fullQueues > 0);
    SimulatedThreads loops = new SimulatedThreads(process, GATEWAY_THREADS);
    cluster = new ClusterMember(relay, process);
    Tenants tenants = relay.tenants().seenBy(cluster);
    files =
        relay
            .bucket()
            .map(
                it ->
                    new FileBucket(
                        it,
                        "Larkspur",
                        name(),
                        () -> tenants,
                        SimulatedBucket.KEEP,
                        scheduler.random().nextLong(),
                        meters));
    files.ifPresent(it -> keepTending(it, scheduler, scheduler.newWorker("tend-files")));
    Shards shards =
        new Shards(
            new ShardServices(
                cluster,
                scheduler,
                signer,
                relay.authority().trust(),
                mirror.directory(),
                new Tuning(machine.disk().databases(false)),
                new DataDisk(() -> fullDisks > 0 ? FLOOR_BYTES - 1 : FREE_BYTES, FLOOR_BYTES),
                new Budgets(Long.MAX_VALUE),
                Contention.Policy.OFFERS,
                meters,
                Trace.unread(),
                cluster::fail,
                files));
    Gateway gateway =
        new Gateway(
            cluster,
            relay.authority().trust(),
            mirror,
            loops,
            scheduler,
            MOST_CONNECTIONS,
            MOST_UNSENT_BYTES,
            meters,
            Trace.unread(),
            files);
    shards.wakePhonesThrough(
        PhoneWaking.start(mirror.directory(), relay.authority().paging().from(machine), scheduler));
    drain = gateway::drain;
    cluster.start(shards, new Switchboard(gateway, shards, cluster::fail));
    SimulatedThread telling = process.newThread();
    LastHeadsTeller teller =
        new LastHeadsTeller(
            telling,
            (witness, open) -> relay.network().dial(telling, witness, signer.certificate(), open),
            mirror.directory(),
            shards::headsFor,
            machine.disk().folder(Path.of("datings")));
    teller.start(relay::witnesses);
    CountersignedHeads heads = new CountersignedHeads(process.newThread(), mirror::ask, teller);
    mirror.follow(
        process,
        () -> {
          gateway.onRevocation();
          heads.onRevocation();
        });
    relay.network().listen(process, _ -> loops.next(), gateway);
  }

  /** As when its copy of the map is from before the cluster grew. */
  public void knowOfAtMost(int shards) {
    mostShardsKnown = shards;
    if (cluster != null) {
      cluster.onGrown();
    }
  }

  int mostShardsKnown() {
    return mostShardsKnown;
  }

  public Optional<String> filesProblem() {
    return files.flatMap(FileBucket::problem);
  }

  private static void keepTending(FileBucket files, Scheduler scheduler, Scheduler.Worker worker) {
    files.tend(scheduler.nanoTime());
    worker.schedule(() -> keepTending(files, scheduler, worker), FileBucket.TEND_EVERY.toNanos());
  }

  /** As an operator would: its devices and shards move first. A mishap may forestall the rest. */
  public void restartInOrder() {
    ClusterMember stopping = running();
    if (stopping == null) {
      return;
    }
    Runnable restart =
        () -> {
          if (stopping.isRunning()) {
            machine.kill();
            start();
          }
        };
    Runnable afterDrain =
        () -> {
          handOver();
          machine.world().after(Duration.ofMillis(100), restart);
        };
    stopping
        .thread()
        .execute(
            () -> {
              var _ = drain.get().thenRun(afterDrain);
            });
  }

  /** Gives away the shards that it leads. */
  public void handOver() {
    ClusterMember running = running();
    if (running != null) {
      running.thread().execute(() -> running.replicas().forEach(LogReplica::handOver));
    }
  }

  /** Gives the undoing. */
  public Runnable fillQueue() {
    fullQueues++;
    return () -> fullQueues--;
  }

  /** Gives the undoing. */
  public Runnable fillDisk() {
    fullDisks++;
    return () -> fullDisks--;
  }

  /** Has it send its devices elsewhere. Gives the undoing. */
  public Runnable callSlow() {
    slowVerdicts++;
    return () -> slowVerdicts--;
  }

  boolean isCalledSlow() {
    return slowVerdicts > 0;
  }

  public boolean leadsAShard() {
    ClusterMember running = running();
    return running != null && running.replicas().stream().anyMatch(it -> it.leaderTerm() > 0);
  }

  @Override
  public Machine machine() {
    return machine;
  }

  public boolean stores() {
    return member.stores();
  }

  public boolean takesDevices() {
    return member.takesDevices();
  }

  Signer signer() {
    return signer;
  }

  Cluster.Member member() {
    return member;
  }

  @Nullable ClusterMember running() {
    return cluster != null && cluster.isRunning() ? cluster : null;
  }

  public Optional<Long> heardOfRevocationAt(Hash certificate) {
    return mirror.heardOfRevocationAt(certificate);
  }

  /** A simulated directory outlasts its process, but a real node loses these. */
  public void forgetMutesAndAbsences() {
    mirror.directory().attentions().clear();
  }
}

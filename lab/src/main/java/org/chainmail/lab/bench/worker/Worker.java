package org.chainmail.lab.bench.worker;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.bench.control.BenchException;
import org.chainmail.lab.bench.control.ControlLink;
import org.chainmail.lab.bench.control.Hello;
import org.chainmail.lab.bench.control.Notice;
import org.chainmail.lab.bench.control.Order;
import org.chainmail.lab.bench.control.Progress;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.bench.preload.Cast;
import org.chainmail.lab.bench.preload.Genesis;
import org.chainmail.lab.bench.preload.Library;
import org.chainmail.lab.bench.preload.Loader;
import org.chainmail.lab.bench.preload.WitnessFiller;
import org.chainmail.lab.link.Ticker;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process of simulated devices. It dials the coordinator, is given a workload and a number, and
 * derives all else. It listens on no port, and ends when the coordinator goes away.
 */
public final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final Duration DIAL_PATIENCE = Duration.ofMinutes(10);
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);
  private static final Duration CLOCK_INTERVAL = Duration.ofSeconds(1);

  private final LocalCluster cluster;
  private final HostAndPort coordinator;
  private final int threads;
  private final CollectionTurn collection;
  private final ControlLink control;
  private final EventLoopGroup group;
  private final RunClock clock = new RunClock(System::nanoTime);
  private volatile Consumer<Progress.Builder> reporter = _ -> {};
  private volatile LongConsumer onRoundTrip = _ -> {};
  private volatile boolean done;

  private interface Chore {
    void run() throws IOException;
  }

  private Worker(
      LocalCluster cluster, HostAndPort coordinator, int threads, CollectionTurn collection)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.coordinator = coordinator;
    this.threads = threads;
    this.collection = collection;
    this.control = dial(false);
    this.group = Transport.newGroup("devices", threads);
  }

  /**
   * The arguments are the cluster's folder, the coordinator's address, a number of threads, this
   * worker's place among those on its machine, and their number.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Worker worker =
        new Worker(
            LocalCluster.open(Path.of(arguments[0])),
            HostAndPort.fromString(arguments[1]),
            Integer.parseInt(arguments[2]),
            new CollectionTurn(Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4])));
    try {
      worker.work();
    } catch (IOException e) {
      worker.fail(e.getMessage());
    } catch (RuntimeException e) {
      worker.crash(e);
    }
    System.exit(0);
  }

  private void work() throws IOException, InterruptedException {
    Order order = expect(Order.KindCase.ASSIGNMENT);
    repeat("progress", PROGRESS_INTERVAL, this::report);
    ControlLink clockLink = dial(true);
    clock.adjust(() -> askTime(clockLink));
    repeat("clock", CLOCK_INTERVAL, () -> clock.adjust(() -> askTime(clockLink)));
    do {
      perform(RunPlan.of(order.getAssignment()));
      order = control.receive(Order.parser());
    } while (order.hasAssignment());
    done = true;
  }

  private void perform(RunPlan run) throws IOException, InterruptedException {
    WebSocketClient relays = new WebSocketClient(group, cluster.trustAnchor(), ServerRole.RELAY);
    List<HostAndPort> nodes = cluster.nodes().stream().map(Server::address).toList();
    WorkerContext stage = load(run, relays);
    var _ = stage.crashed.thenAccept(this::crash);
    Path folder = cluster.dir().resolve("bench");
    Path disks = Files.createTempDirectory(folder, "devices-");
    SharedSignatures signatures =
        new SharedSignatures(Ed25519.fastest(), folder.resolve("valid-signatures"));
    Fleet fleet = new Fleet(stage, group, disks, Fleet.Servers.of(cluster), signatures);
    Joins joins = new Joins(stage, fleet);
    joins.invite(cluster);
    Performance performance = new Performance(stage, fleet, joins);
    control.send(Notice.newBuilder().setReady(true));

    expect(Order.KindCase.CONNECT);
    reporter = fleet::writeTo;
    fleet.connect();
    System.gc(); // So that the garbage of setting up is not collected in timed seconds.
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    List<HostileMember> hostile =
        HostileMember.enlist(stage, cluster, relays, new Ticker(group.next()));
    WorkerUsage usage = new WorkerUsage(run.workload(), group);
    control.send(Notice.newBuilder().setReady(true));

    clock.start(expect(Order.KindCase.START_NANOS).getStartNanos());
    stage.detours.start(clock);
    onRoundTrip = took -> usage.host().addRoundTrip(clock.nowMicros(), took);
    performance.start();
    collection.take(run.workload(), clock);
    hostile.forEach(HostileMember::start);
    reporter =
        progress -> {
          usage.read(clock.nowMicros());
          performance.writeTo(progress);
        };

    for (Order order = control.receive(Order.parser());
        !order.hasStop();
        order = control.receive(Order.parser())) {
      performance.stopWaitingFor(order.getDuds());
    }
    onRoundTrip = _ -> {};
    reporter = _ -> {};
    long uncertainty = clock.uncertaintyMicros();
    control.send(Notice.newBuilder().setOutcomes(performance.stop()));
    CompletableFuture<Long> audited =
        CompletableFuture.supplyAsync(
            new RelayAudit(stage, relays, nodes)::run, Thread::startVirtualThread);
    Tally.Builder tally = performance.judge(expect(Order.KindCase.FATES).getFates());
    tally.setAudited(audited.join());
    stage.findings.writeTo(tally);
    usage.writeTo(tally.setHeapBytes(heapBytes));
    fleet.close();
    MoreFiles.deleteRecursively(disks, RecursiveDeleteOption.ALLOW_INSECURE);
    control.send(Notice.newBuilder().setTally(tally.setClockUncertaintyMicros(uncertainty)));
  }

  private WorkerContext load(RunPlan run, WebSocketClient relays) throws IOException {
    CompletableFuture<Script> script = CompletableFuture.supplyAsync(() -> Script.of(run));
    Signer operator = cluster.operator().signer();
    Cast cast = new Cast(run, operator);
    while (!cast.isCertified()) {
      cast.certify(expect(Order.KindCase.CERTIFICATES).getCertificates().getCertificatesList());
    }
    checkOwnCertificates(run, cast);
    Genesis genesis = new Genesis(run, cast);
    // Stores are what loading waits for, so others check the signatures.
    List<HostAndPort> gateways = Fleet.Servers.of(cluster).relays();
    Loader loader = new Loader(run, cast, genesis, relays, gateways, operator, threads);
    reporter = progress -> progress.setDone(loader.loadedEntries()).setTotal(loader.totalEntries());
    CompletableFuture<Void> loaded = loader.load();
    Signer node = Identity.load(cluster.nodes().getFirst().identityDir()).signer();
    Library library = new Library(run, genesis, node);
    CompletableFuture<Void> prepared = CompletableFuture.runAsync(library::prepare);
    new WitnessFiller(
            run,
            cast,
            library,
            new WebSocketClient(group, cluster.trustAnchor(), ServerRole.WITNESS),
            cluster.witnesses().stream().map(Server::address).toList())
        .fill();
    prepared.join();
    loaded.join();
    return new WorkerContext(run, script.join(), cast, library, clock);
  }

  /** So each is checked once, for all workers. */
  private void checkOwnCertificates(RunPlan run, Cast cast) {
    Trust trust = cluster.operator().trust();
    if (!IntStream.range(0, run.population().devices())
        .parallel()
        .filter(device -> run.isHere(run.population().owner(device)))
        .allMatch(device -> trust.certifies(cast.certificate(device), Role.DEVICE))) {
      throw new BenchException("the authority issued a certificate that does not verify");
    }
  }

  private Order expect(Order.KindCase kind) throws IOException {
    Order order = control.receive(Order.parser());
    if (order.getKindCase() != kind) {
      throw new BenchException(
          order.hasRefusal() ? order.getRefusal() : "the coordinator runs another version");
    }
    return order;
  }

  private void report() throws IOException {
    Progress.Builder progress = Progress.newBuilder();
    reporter.accept(progress);
    control.send(Notice.newBuilder().setProgress(progress));
  }

  private long askTime(ControlLink link) throws IOException {
    long asked = System.nanoTime();
    link.send(Notice.newBuilder().setAskTime(true));
    long answer = link.receive(Order.parser()).getClockNanos();
    onRoundTrip.accept(System.nanoTime() - asked);
    return answer;
  }

  /** Workers may be started before the coordinator listens. */
  private ControlLink dial(boolean forClock) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + DIAL_PATIENCE.toNanos();
    while (true) {
      try {
        ControlLink link =
            new ControlLink(new Socket(coordinator.getHost(), coordinator.getPort()));
        Hello.Builder hello = Hello.newBuilder().setAuthority(cluster.trustAnchor().fingerprint());
        link.send(Notice.newBuilder().setHello(hello.setForClock(forClock)));
        return link;
      } catch (SocketException e) {
        if (forClock || System.nanoTime() - deadline > 0) {
          throw new ConnectException(
              "cannot reach the coordinator at " + coordinator + ": " + e.getMessage());
        }
        Thread.sleep(PROGRESS_INTERVAL);
      }
    }
  }

  private void repeat(String name, Duration interval, Chore chore) {
    Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(
            () -> {
              try {
                while (!done) {
                  chore.run();
                  Thread.sleep(interval);
                }
              } catch (IOException | InterruptedException e) {
                fail("the coordinator went away");
              }
            });
  }

  private void crash(Throwable thrown) {
    Throwable cause = Throwables.getRootCause(thrown);
    fail(
        cause instanceof BenchException
            ? cause.getMessage()
            : Throwables.getStackTraceAsString(thrown));
  }

  private void fail(@Nullable String why) {
    if (done) {
      return;
    }
    try {
      control.send(Notice.newBuilder().setFailure(String.valueOf(why)));
    } catch (IOException e) {
      LOG.debug("The coordinator cannot be told", e);
    }
    LOG.error("This worker stops: {}", why);
    System.exit(1);
  }
}

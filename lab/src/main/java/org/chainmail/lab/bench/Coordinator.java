package org.chainmail.lab.bench;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.frames.Protos;
import org.chainmail.lab.bench.control.BenchException;
import org.chainmail.lab.bench.control.Certificates;
import org.chainmail.lab.bench.control.Duds;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.bench.control.Order;
import org.chainmail.lab.bench.control.Outcomes;
import org.chainmail.lab.bench.control.Progress;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.bench.preload.Cast;
import org.chainmail.lab.workload.Workload;
import org.chainmail.protocol.Certificate;
import org.chainmail.wire.directory.AuthorityClient;

/** Takes the workers through a run, step by step, and merges what they report. */
final class Coordinator {
  private static final int CERTIFICATES_AT_ONCE = 20_000;
  private static final Duration REPLICA_PATIENCE = Duration.ofMinutes(2);
  private static final Duration HEAD_START = Duration.ofSeconds(1);

  private final RunPlan run;
  private final LocalCluster cluster;
  private final Crew crew;
  private final Console console;
  private long zeroNanos;
  private Duds dudsTold = Duds.getDefaultInstance();

  Coordinator(RunPlan run, LocalCluster cluster, Crew crew, Console console) {
    this.run = run;
    this.cluster = cluster;
    this.crew = crew;
    this.console = console;
  }

  /** Goes through the run for its effect on the processes. Its answers still have to be right. */
  void rehearse() throws IOException, InterruptedException {
    console.say("rehearsing, so that Java compiles its code before time 0");
    console.setQuiet(true);
    Results results = conduct(_ -> {}, 0);
    console.setQuiet(false);
    if (!results.isSound()) {
      throw new BenchException(
          "a promise was broken in the rehearsal: "
              + results.tallies().stream()
                  .flatMap(tally -> tally.getExamplesList().stream())
                  .findFirst()
                  .orElseThrow());
    }
  }

  /** {@code faults} is started at time 0, with the run's clock. */
  Results conduct(Consumer<LongSupplier> faults, int probePort)
      throws IOException, InterruptedException {
    long beganNanos = System.nanoTime();
    prepare();
    Workload workload = run.workload();
    try (ServerUsage relays = new ServerUsage(cluster.nodes(), workload);
        ServerUsage witnesses = new ServerUsage(cluster.witnesses(), workload);
        Tracing tracing = new Tracing(cluster, crew, probePort)) {
      List<String> behind = awaitReplicas(relays);
      Duration setUp = Duration.ofNanos(System.nanoTime() - beganNanos);
      zeroNanos = System.nanoTime() + HEAD_START.toNanos();
      crew.tell(_ -> Order.newBuilder().setStartNanos(zeroNanos));
      relays.start(this::nowMicros);
      witnesses.start(this::nowMicros);
      tracing.start(workload, this::nowMicros);
      faults.accept(this::nowMicros);
      console.say(
          String.format(
              Locale.ROOT,
              "running for %d s from Unix time %.1f",
              workload.wholeSeconds(),
              (System.currentTimeMillis() - nowMicros() / 1e3) / 1e3));
      crew.await(
          this::isOver,
          () -> {
            passOnDuds();
            console.update(() -> describeRun(relays));
          });
      crew.tell(_ -> Order.newBuilder().setStop(true));
      relays.stop(this::nowMicros);
      witnesses.stop(this::nowMicros);
      tracing.stop();
      Results.Servers servers =
          new Results.Servers(
              cluster.nodes().size(),
              cluster.witnesses().size(),
              relays,
              witnesses,
              relays.largestResidentBytes(),
              behind);
      return gather(servers, setUp, tracing);
    }
  }

  private void prepare() throws IOException, InterruptedException {
    crew.tell(
        worker -> Order.newBuilder().setAssignment(run.assignment().toBuilder().setWorker(worker)));
    enrol();
    console.say("loading " + Console.count(run.population().conversations()) + " conversations");
    crew.collect(() -> console.update(() -> describeStep("entries loaded")), _ -> {});
    console.say("connecting");
    crew.tell(_ -> Order.newBuilder().setConnect(true));
    crew.collect(() -> console.update(() -> describeStep("devices connected")), _ -> {});
  }

  /** A leader needs only one follower to load, so the other may be far behind. Gives those left. */
  private List<String> awaitReplicas(ServerUsage relays) throws InterruptedException {
    long deadline = System.nanoTime() + REPLICA_PATIENCE.toNanos();
    while (true) {
      List<String> behind = relays.behind();
      if (behind.isEmpty() || System.nanoTime() - deadline > 0) {
        return behind;
      }
      console.update(
          () -> "waiting for " + String.join(", ", behind) + " to apply what was loaded");
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  /** Has the authority certify every device, and hands the certificates to all workers. */
  private void enrol() throws IOException {
    int devices = run.population().devices();
    console.say("enrolling " + Console.count(devices) + " devices");
    Cast cast = new Cast(run, cluster.operator().signer());
    IntFunction<CompletableFuture<List<Certificate.Claims>>> claimsFrom =
        first ->
            CompletableFuture.supplyAsync(
                () ->
                    IntStream.range(first, Math.min(devices, first + CERTIFICATES_AT_ONCE))
                        .parallel()
                        .mapToObj(cast::claims)
                        .toList());
    // The next batch's keys are made, and the last is sent, while the authority works.
    CompletableFuture<List<Certificate.Claims>> next = claimsFrom.apply(0);
    CompletableFuture<Void> sent = CompletableFuture.completedFuture(null);
    try (AuthorityClient authority = cluster.connectToAuthority()) {
      for (int first = 0; first < devices; first += CERTIFICATES_AT_ONCE) {
        List<Certificate.Claims> claims = next.join();
        next = claimsFrom.apply(first + CERTIFICATES_AT_ONCE);
        List<Certificate> issued = authority.certify(claims);
        sent = sent.thenRunAsync(() -> handOut(issued));
        int end = first + issued.size();
        console.update(() -> Console.count(end) + " devices enrolled");
      }
    }
    sent.join();
  }

  private void handOut(List<Certificate> issued) {
    Certificates batch =
        Certificates.newBuilder()
            .addAllCertificates(Lists.transform(issued, one -> Protos.bytes(one.encode())))
            .build();
    crew.tell(_ -> Order.newBuilder().setCertificates(batch));
  }

  private void passOnDuds() {
    Duds duds = crew.duds();
    if (!duds.equals(dudsTold)) {
      dudsTold = duds;
      crew.tell(_ -> Order.newBuilder().setDuds(duds));
    }
  }

  private boolean isOver() {
    return nowMicros() >= run.deadlineMicros()
        || crew.sum(progress -> progress.getFinished() ? 1 : 0) == crew.present();
  }

  private Results gather(Results.Servers servers, Duration setUp, Tracing tracing)
      throws InterruptedException {
    console.say("checking the answers");
    List<Outcomes> outcomes = new ArrayList<>();
    crew.collect(() -> {}, notice -> outcomes.add(notice.getOutcomes()));
    SendBook book = new SendBook(run.workload(), outcomes);
    crew.tell(worker -> Order.newBuilder().setFates(book.fatesFor(worker)));
    Figures figures = new Figures();
    List<Tally> tallies = new ArrayList<>();
    crew.collect(
        () -> console.update(() -> "asking the relay for what it saved"),
        notice -> {
          Tally tally = notice.getTally();
          book.addDeliveries(tallies.size(), tally);
          figures.addAll(tally);
          Tally.Builder kept = tally.toBuilder().clearSlowestMicros().clearFigures();
          kept.getHostBuilder()
              .setGenerator(true)
              .setAddress(crew.addressOf(tallies.size()))
              .setProcess("worker " + tallies.size());
          tallies.add(kept.build());
        });
    return new Results(
        run,
        figures,
        book,
        book.writeTo(figures),
        tallies,
        servers,
        setUp,
        tracing.join(tallies, zeroNanos));
  }

  private long nowMicros() {
    return (System.nanoTime() - zeroNanos) / 1000;
  }

  private String describeStep(String what) {
    return Console.count(crew.sum(Progress::getDone))
        + " of "
        + Console.count(crew.sum(Progress::getTotal))
        + " "
        + what;
  }

  private String describeRun(ServerUsage relays) {
    int second = (int) (nowMicros() / 1_000_000);
    int phase = run.workload().phaseAt(nowMicros());
    return String.format(
        Locale.ROOT,
        "%d s, %s: %,d sent, %,d saved, %,d shown, %.1f relay cores",
        second,
        phase < 0 ? "finishing" : run.workload().phases().get(phase).name(),
        crew.sum(Progress::getSent),
        crew.sum(Progress::getSaved),
        crew.sum(Progress::getDelivered),
        relays.coresInSecond(second - 2));
  }
}

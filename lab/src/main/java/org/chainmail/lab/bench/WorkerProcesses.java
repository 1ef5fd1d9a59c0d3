package org.chainmail.lab.bench;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.chainmail.cluster.Launch;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.TrackedProcess;
import org.chainmail.lab.bench.control.BenchException;
import org.chainmail.lab.bench.worker.Worker;

/** The workers on this machine. Their logs are in the cluster's folder, under {@code bench}. */
final class WorkerProcesses implements AutoCloseable {
  private static final int MOST_THREADS = 16;

  /**
   * Huge pages, since each delivery touches another device's TLS state. And the buffers of a burst
   * are kept for the next, which would otherwise pay for fresh pages.
   */
  private static final String MALLOC =
      "glibc.malloc.hugetlb=1:glibc.malloc.trim_threshold=1073741824:glibc.malloc.mmap_threshold=33554432";

  private final List<TrackedProcess> processes = new ArrayList<>();

  /** {@code cores} is how many of this machine's the workers may count on. */
  WorkerProcesses(
      LocalCluster cluster,
      HostAndPort coordinator,
      int count,
      WorkerOptions options,
      int cores,
      long heapBytes)
      throws IOException {
    int share =
        Math.ceilDiv(options.cpus == null ? cores : countCpus(options.cpus), Math.max(1, count));
    int threads = options.threads > 0 ? options.threads : Math.clamp(share, 1, MOST_THREADS);
    Launch launch =
        Launch.DEFAULT
            .withJvmOptions(jvmOptions(heapBytes, threads, options.jvmOptions))
            .withEnvironment(Map.of("GLIBC_TUNABLES", MALLOC));
    for (int i = 0; i < count; i++) {
      Path folder =
          cluster
              .dir()
              .resolve("bench")
              .resolve("worker-" + ProcessHandle.current().pid() + "-" + i);
      TrackedProcess process = new TrackedProcess(Files.createDirectories(folder));
      processes.add(process);
      process.start(
          Worker.class.getName(),
          Stream.of(cluster.dir(), coordinator, threads, i, count).map(String::valueOf).toList(),
          options.cpus == null ? launch : launch.withCpus(options.cpus));
    }
  }

  /** The heap is whole from the start: growing it would stall devices on page faults. */
  private static List<String> jvmOptions(long heapBytes, int threads, List<String> given) {
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:+AlwaysPreTouch",
                // Each delivery wakes another device, somewhere in gigabytes of them.
                "-XX:+UseTransparentHugePages",
                "-XX:MaxHeapFreeRatio=100",
                "-XX:+UnlockExperimentalVMOptions",
                // Servers do without it, but here gigabytes of devices would be traced each cycle.
                "-XX:ShenandoahGCMode=generational",
                "-XX:ShenandoahGuaranteedGCInterval=300000",
                "-XX:-ShenandoahUncommit",
                "-XX:ConcGCThreads=" + Math.max(2, threads / 2),
                // It would put the loops to sleep, 10 ms at a time, with much of the heap free.
                "-XX:-ShenandoahPacing",
                // Every used conversation adds to the old objects, so tracing them frees little.
                "-XX:ShenandoahIgnoreOldGrowthBelowPercentage=50",
                "-Xlog:gc:file=gc.log:utctime:filecount=0",
                "-Xlog:async",
                "-XX:ShenandoahMinFreeThreshold=10",
                // It would otherwise time itself on five cycles, each begun with the heap 70% free.
                "-XX:ShenandoahLearningSteps=1",
                "-XX:ShenandoahInitFreeThreshold=25",
                // A race is over before a collection is, and would start one in every worker.
                "-XX:ShenandoahAdaptiveSampleFrequencyHz=1",
                // These go by the machine's cores, of which a worker has only its share.
                "-XX:ParallelGCThreads=" + Math.max(2, threads),
                "-Djava.util.concurrent.ForkJoinPool.common.parallelism=" + Math.max(2, threads),
                // What outlives one collection is a device's state, and need not be traced again.
                "-XX:ShenandoahGenerationalMaxTenuringAge=1",
                // Code that only a race or a join runs must still be there for the next one.
                "-XX:-UseCodeCacheFlushing",
                // New code or classes would otherwise start a collection of the whole heap.
                "-XX:SweeperThreshold=100",
                "-XX:MetaspaceSize=512m",
                // Half the compiler's work, for code that is no slower.
                "-XX:MaxInlineLevel=6",
                "-XX:InlineSmallCode=1000",
                "-XX:FreqInlineSize=120"));
    if (given.stream().noneMatch(option -> option.startsWith("-Xmx"))) {
      options.add("-Xmx" + (heapBytes >> 20) + "m");
    }
    options.add("-XX:InitialRAMPercentage=100"); // Capped by the largest heap.
    options.addAll(given);
    return options;
  }

  private static int countCpus(String list) {
    if (!list.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
      throw new BenchException("'" + list + "' is not a list of CPUs, such as 0-3,8");
    }
    return Splitter.on(',')
        .splitToStream(list)
        .map(range -> Splitter.on('-').splitToList(range))
        .mapToInt(ends -> Integer.parseInt(ends.getLast()) - Integer.parseInt(ends.getFirst()) + 1)
        .sum();
  }

  /** Completes once all have ended, or as soon as one has failed, with the end of its log. */
  CompletableFuture<Optional<String>> outcome() {
    CompletableFuture<Optional<String>> outcome = new CompletableFuture<>();
    CompletableFuture<?>[] exits =
        processes.stream()
            .map(
                process ->
                    process
                        .exitStatus()
                        .thenAccept(
                            status -> {
                              if (status != 0) {
                                outcome.complete(
                                    Optional.ofNullable(
                                        process
                                            .failure("ended with status " + status)
                                            .getMessage()));
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(exits).thenRun(() -> outcome.complete(Optional.empty()));
    return outcome;
  }

  @Override
  public void close() {
    processes.parallelStream().forEach(TrackedProcess::stop);
  }
}

package org.chainmail.lab.bench;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.workload.Population;
import org.chainmail.lab.workload.Workload;

/** How many processes some connections need, under this machine's limit on open files. */
final class Capacity {
  /** Where the limit is higher, or there is none, a process still takes no more than this. */
  private static final long MOST_DESCRIPTORS = 60_000;

  /** For files and peers, and because users do not divide evenly. */
  private static final double HEADROOM = 0.1;

  private static final long LEAST_HEAP_BYTES = 512L << 20;

  /** Past this, Java's pointers double in size. */
  private static final long MOST_WORKER_HEAP_BYTES = 30L << 30;

  /** A collection costs the same however much garbage it finds, so they should be far apart. */
  private static final int SECONDS_OF_GARBAGE = 30;

  /** In each worker that has a recipient, where one device verifies it for the others. */
  private static final int GARBAGE_BYTES_PER_MESSAGE = 35_000;

  private static final int GARBAGE_BYTES_PER_DELIVERY = 2500;

  /** For reconnecting, and for talking to the witness. */
  private static final double GARBAGE_BYTES_PER_DEVICE = 100_000;

  private Capacity() {}

  /** What each of some processes gets of a part of this machine's memory, up to what it wants. */
  static long heapBytes(int percent, int processes, long wantedBytes) {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.min(
        wantedBytes, Math.max(LEAST_HEAP_BYTES, memory * percent / 100 / Math.max(1, processes)));
  }

  /** About three times what a worker holds at the end of a run, and room for a while of garbage. */
  static long workerHeapBytes(RunPlan run) {
    Population population = run.population();
    int workers = run.assignment().getWorkers();
    double sends = 0;
    double deliveries = 0;
    double seats = 0;
    for (Workload.Kind kind : run.workload().kinds()) {
      double members = kind.members().mean();
      double ofKind =
          kind.trafficShare()
              * run.workload().phases().stream()
                  .mapToDouble(p -> p.seconds() * (p.rate() + p.rateEnd()) / 2)
                  .sum();
      double chanceHere = Math.min(1, members / workers);
      sends += chanceHere * ofKind;
      deliveries += ofKind * members * population.devices() / population.users() / workers;
      if (run.assignment().getHistoryChanges() > 0) {
        seats += chanceHere * kind.count() * kind.history() * 60; // Every link is kept then.
      }
      seats += chanceHere * kind.count() * 2000.0;
    }
    double racers =
        run.workload().races().stream()
            .mapToDouble(
                r ->
                    1.0
                        * r.channels()
                        * r.when().times()
                        * r.senders()
                        * r.messagesEach()
                        * run.workload().kinds().get(r.kind()).members().max())
            .sum();
    double seconds = Math.max(SECONDS_OF_GARBAGE, run.workload().endMicros() / 1e6);
    double raced = racers * population.devices() / population.users() / workers;
    deliveries += raced;
    double garbage =
        (sends * GARBAGE_BYTES_PER_MESSAGE + deliveries * GARBAGE_BYTES_PER_DELIVERY)
            * SECONDS_OF_GARBAGE
            / seconds;
    double devices = population.devices() * (400 + 40_000.0 / workers);
    garbage += GARBAGE_BYTES_PER_DEVICE * population.devices() / workers;
    double held = devices + seats + 300 * sends + 20 * deliveries;
    return (long) Math.min(MOST_WORKER_HEAP_BYTES, 400e6 + 3 * held + garbage);
  }

  static int processesFor(long connections) {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? Math.min(unix.getMaxFileDescriptorCount(), MOST_DESCRIPTORS)
            : MOST_DESCRIPTORS;
    return (int) Math.max(1, Math.ceil(connections / (limit * (1 - HEADROOM))));
  }
}

package org.chainmail.lab.client;

import com.google.common.math.Quantiles;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.protocol.UserId;

/**
 * Measures the device of a user in 20,000 conversations beside that of one in 200, on a real
 * cluster. Give it a folder, which a later run uses again, and any of {@code start}, {@code
 * waiting} and {@code backlog}.
 */
public final class BusyUser {
  private static final int FEW = 200;
  private static final int MANY = 20_000;
  private static final int BACKLOG = 300_000;
  private static final int FIRST_LIST = 50;
  private static final int REPEATS = 9;
  private static final SendOptions PATIENT = SendOptions.DEFAULT.withExpiry(Duration.ofHours(1));

  private final Path folder;
  private final LocalCluster cluster;

  private BusyUser(Path folder, LocalCluster cluster) {
    this.folder = folder;
    this.cluster = cluster;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path folder = Path.of(arguments[0]);
    Path servers = folder.resolve("cluster");
    boolean fresh = !Files.exists(servers);
    try (LocalCluster cluster =
        fresh ? LocalCluster.create(servers, ClusterPlan.ofNodes(3)) : LocalCluster.open(servers)) {
      cluster.start();
      cluster.awaitSettled();
      BusyUser run = new BusyUser(folder, cluster);
      if (fresh) {
        run.populate();
      }
      Set<String> wanted = Set.of(arguments);
      if (wanted.contains("start")) {
        run.timeStarts();
      }
      if (wanted.contains("waiting")) {
        run.timeWaiting();
      }
      if (wanted.contains("backlog")) {
        run.timeBacklog("spread over all", MANY, 0);
        run.timeBacklog("in another conversation", 1, 1);
        run.timeBacklog("in the same conversation", 1, 0);
      }
    }
  }

  private void populate() throws IOException {
    for (String user : List.of("feed", "few", "many")) {
      cluster.enroll(user, folder.resolve(user));
    }
    Hospital.awaitDirectory(cluster);
    populate("few", FEW);
    populate("many", MANY);
  }

  private void populate(String user, int count) {
    try (Device feed = open("feed");
        Device device = open(user)) {
      for (int first = 0; first < count; first += FEW) {
        IntStream.range(first, first + FEW)
            .mapToObj(
                i ->
                    feed.found(NewConversation.of(user + " " + i, List.of(new UserId(user))))
                        .thenCompose(send -> send.conversation().send("result", PATIENT).settled()))
            .toList()
            .forEach(Hospital::get);
      }
      device.catchUp().join();
    }
  }

  private void timeStarts() {
    compare("start, until caught up", device -> device.catchUp().join());
    compare(
        "start, until the first list",
        device ->
            device.conversationIds().join().stream()
                .limit(FIRST_LIST)
                .map(id -> device.conversation(id).summary())
                .toList()
                .forEach(Hospital::get));
    compare(
        "start, until a send is saved",
        device -> Hospital.saved(titled(device, device.user() + " 0").send("seen")));
  }

  private void compare(String what, Consumer<Device> work) {
    List<Double> few = new ArrayList<>();
    List<Double> many = new ArrayList<>();
    for (int i = 0; i < REPEATS; i++) {
      few.add(millisFromOpening("few", work));
      many.add(millisFromOpening("many", work));
    }
    System.out.printf(
        "%s: %.0f ms in %d conversations, %.0f ms in %d%n",
        what, Quantiles.median().compute(few), FEW, Quantiles.median().compute(many), MANY);
  }

  private double millisFromOpening(String user, Consumer<Device> work) {
    long startNanos = System.nanoTime();
    try (Device device = open(user)) {
      work.accept(device);
      return (System.nanoTime() - startNanos) / 1e6;
    }
  }

  /** No device that has the keys is online. */
  private void timeWaiting() throws IOException, InterruptedException {
    Path home = Files.createTempDirectory(folder, "new").resolve("device");
    cluster.enroll("many", home);
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startNanos = System.nanoTime();
    try (Device device = Device.open(home)) {
      device.catchUp().join();
      System.out.printf(
          "a new device has them all after %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
      for (int minute = 1; minute <= 2; minute++) {
        long cpuNanos = system.getProcessCpuTime();
        Thread.sleep(Duration.ofMinutes(1));
        System.out.printf(
            "waiting for keys, minute %d: %.1f s of CPU%n",
            minute, (system.getProcessCpuTime() - cpuNanos) / 1e9);
      }
    }
  }

  private void timeBacklog(String where, int conversations, int first) {
    try (Device feed = open("feed")) {
      List<Conversation> targets =
          conversations == 1
              ? List.of(titled(feed, "many " + first))
              : feed.conversations().join().stream()
                  .filter(it -> it.title().startsWith("many"))
                  .map(it -> feed.conversation(it.id()))
                  .toList();
      List<Send> window = new ArrayList<>();
      for (int i = 0; i < BACKLOG; i++) {
        window.add(targets.get(i / (BACKLOG / conversations)).send("result", PATIENT));
        if (window.size() == 3000) {
          window.forEach(Hospital::saved);
          window.clear();
        }
      }
    }
    long startNanos = System.nanoTime();
    try (Device device = open("many")) {
      Hospital.saved(titled(device, "many 0").send("seen", PATIENT));
      double savedSeconds = (System.nanoTime() - startNanos) / 1e9;
      double worstSeconds = 0;
      for (var caughtUp = device.catchUp(); !caughtUp.isDone(); ) {
        long sentNanos = System.nanoTime();
        Hospital.saved(titled(device, "many 0").send("seen", PATIENT));
        worstSeconds = Math.max(worstSeconds, (System.nanoTime() - sentNanos) / 1e9);
      }
      System.out.printf(
          "%d messages behind, %s: first send saved after %.1f s, later ones in %.1f s at most, caught up after %.1f s%n",
          BACKLOG, where, savedSeconds, worstSeconds, (System.nanoTime() - startNanos) / 1e9);
    }
  }

  private static Conversation titled(Device device, String title) {
    return device.conversation(device.conversationsNamed(title).join().getFirst().id());
  }

  private Device open(String user) {
    return Device.open(folder.resolve(user));
  }
}

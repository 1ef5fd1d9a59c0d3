package org.chainmail.lab.client;

import static com.google.common.base.Verify.verify;
import static org.chainmail.lab.client.TimedHospital.PATIENCE;
import static org.chainmail.lab.client.TimedHospital.forAll;
import static org.chainmail.lab.client.TimedHospital.get;
import static org.chainmail.lab.client.TimedHospital.time;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;

/**
 * Destroys every node's disk while 200 devices write, and restores from the continuous backup. A
 * device that was off throughout must then get every saved message from the relay. The arguments
 * are the launcher, the folder of a running cluster that has a backup, the messages a second, and
 * the MiB to store first.
 */
final class DisasterBenchmark {
  private static final int WRITERS = 200;
  private static final Duration SPELL = Duration.ofSeconds(20);

  private record Sent(String text, Send send) {
    Outcome outcome() {
      return send.settled().getNow(new Outcome.Pending(true));
    }

    String kind() {
      return outcome().getClass().getSimpleName();
    }

    boolean mayBeRead(int times) {
      return switch (outcome()) {
        case Outcome.Saved _ -> times == 1;
        case Outcome.Refused _ -> times == 0;
        case Outcome.Pending _ -> times <= 1;
      };
    }
  }

  private DisasterBenchmark() {}

  public static void main(String[] args) throws Exception {
    List<UserId> users =
        IntStream.rangeClosed(0, WRITERS).mapToObj(n -> new UserId("user" + n)).toList();
    List<Device> devices = TimedHospital.running(args[1]).devicesInMemory(users);
    List<Conversation> teams =
        forAll(
            IntStream.range(0, WRITERS).boxed().toList(),
            n ->
                devices
                    .get(n)
                    .create("Team " + n, List.of(users.get((n + 1) % WRITERS), users.getLast())));
    Device reader = devices.getLast();
    get(reader.catchUp());
    reader.suspend();
    for (long left = Long.parseLong(args[3]) << 20; left > 0; left -= 32L * Limits.CHUNK_BYTES) {
      forAll(teams.subList(0, 32), team -> team.putChunk(Entropy.bytes(Limits.CHUNK_BYTES)));
    }

    Queue<Sent> sent = new ConcurrentLinkedQueue<>();
    AtomicInteger count = new AtomicInteger();
    Runnable write =
        () -> {
          int n = count.getAndIncrement();
          String text = "observation " + n;
          sent.add(
              new Sent(
                  text,
                  teams.get(n % WRITERS).send(text, SendOptions.DEFAULT.withExpiry(PATIENCE))));
        };
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleAtFixedRate(
              write, 0, 1_000_000 / Long.parseLong(args[2]), TimeUnit.MICROSECONDS);
      Thread.sleep(SPELL);
      List<Server> nodes = LocalCluster.open(Path.of(args[1])).nodes();
      nodes.parallelStream().forEach(Server::kill);
      System.out.println("killed at " + Instant.now() + ": " + outcomes(sent));
      for (Server node : nodes) {
        MoreFiles.deleteRecursively(node.dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);
      }
      run(args, "cluster restore");
      run(args, "up --detach --no-demo");
      run(args, "cluster resume");
      Thread.sleep(SPELL);
    }
    time("the last sends", () -> forAll(List.copyOf(sent), it -> it.send.settled()));
    devices.subList(0, WRITERS).forEach(Device::suspend);

    Multiset<String> read = readAll(reader, teams);
    Multiset<String> ends = HashMultiset.create();
    sent.forEach(it -> ends.add("%s and read %d times".formatted(it.kind(), read.count(it.text))));
    System.out.println(ends);
    System.exit(sent.stream().allMatch(it -> it.mayBeRead(read.count(it.text))) ? 0 : 1);
  }

  private static Multiset<String> outcomes(Queue<Sent> sent) {
    Multiset<String> kinds = HashMultiset.create();
    sent.forEach(it -> kinds.add(it.kind()));
    return kinds;
  }

  private static void run(String[] args, String words) throws Exception {
    List<String> command = new ArrayList<>(List.of(args[0], "--dir", args[1]));
    command.addAll(1, List.of(words.split(" ", -1)));
    verify(time(words, () -> new ProcessBuilder(command).inheritIO().start().waitFor()) == 0);
  }

  private static Multiset<String> readAll(Device reader, List<Conversation> teams) {
    reader.resume();
    get(reader.catchUp());
    Multiset<String> read = HashMultiset.create();
    for (Conversation team : teams) {
      Conversation whole = reader.conversation(team.id());
      get(whole.catchUp());
      for (Message message : get(whole.last(100_000))) {
        message.text().ifPresent(read::add);
      }
    }
    return read;
  }
}

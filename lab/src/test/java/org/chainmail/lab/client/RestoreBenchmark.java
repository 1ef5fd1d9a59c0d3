package org.chainmail.lab.client;

import static com.google.common.base.Verify.verify;
import static org.chainmail.lab.client.TimedHospital.PATIENCE;
import static org.chainmail.lab.client.TimedHospital.forAll;
import static org.chainmail.lab.client.TimedHospital.time;
import static org.chainmail.lab.client.TimedHospital.until;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendOptions;
import org.chainmail.protocol.UserId;

/**
 * Times a restore with every device online. Its arguments are an empty folder and a number of
 * devices. Each founds five conversations of four members, and the backup lacks ten entries of
 * each. At the notice every device sends in one of them.
 */
final class RestoreBenchmark {
  private static final int FOUNDED = 5;

  private RestoreBenchmark() {}

  public static void main(String[] args) throws Exception {
    int count = Integer.parseInt(args[1]);
    try (TimedHospital hospital = new TimedHospital(args[0])) {
      List<UserId> users = IntStream.range(0, count).mapToObj(n -> new UserId("user" + n)).toList();
      List<Device> devices = hospital.devicesInMemory(users);
      List<Conversation> teams =
          forAll(
              IntStream.range(0, FOUNDED * count).boxed().toList(),
              n ->
                  devices
                      .get(n % count)
                      .create(
                          "Team " + n,
                          Lists.transform(
                              List.of(1, 2, 3), k -> users.get((n + k + n / count) % count))));
      hospital.backUp();
      forAll(teams, team -> send(team, 10));
      hospital.restore();
      until(() -> devices.stream().allMatch(Device::isOnline));

      long startNanos = System.nanoTime();
      hospital.announceRestore();
      List<Long> millis =
          forAll(
                  teams.subList(0, count),
                  team ->
                      send(team, 1).thenApply(_ -> (System.nanoTime() - startNanos) / 1_000_000))
              .stream()
              .sorted()
              .toList();
      System.out.printf(
          "first messages: median %d ms, p99 %d ms, last %d ms%n",
          millis.get(count / 2), millis.get(count * 99 / 100), millis.getLast());
      // No successor is founded until its chain has been handed back.
      time(
          "then one in every other conversation",
          () -> forAll(teams.subList(count, teams.size()), team -> send(team, 1)));
    }
    System.exit(0);
  }

  private static CompletableFuture<Void> send(Conversation team, int messages) {
    return IntStream.range(0, messages)
        .mapToObj(n -> team.send("observation " + n, SendOptions.DEFAULT.withExpiry(PATIENCE)))
        .toList()
        .getLast()
        .settled()
        .thenAccept(outcome -> verify(outcome instanceof Outcome.Saved, "%s", outcome));
  }
}

package org.chainmail.lab.client;

import static org.chainmail.lab.client.TimedHospital.forAll;
import static org.chainmail.lab.client.TimedHospital.get;
import static org.chainmail.lab.client.TimedHospital.saved;
import static org.chainmail.lab.client.TimedHospital.time;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.chainmail.client.Device;
import org.chainmail.client.Summary;
import org.chainmail.protocol.UserId;

/** Times a records keeper. Its arguments are an empty folder and a number of conversations. */
final class KeeperBenchmark {
  private static final int FOUNDERS = 100;

  private KeeperBenchmark() {}

  public static void main(String[] args) throws Exception {
    try (TimedHospital hospital = new TimedHospital(args[0])) {
      Path home = hospital.enrol("keeper");
      hospital.authority.nameKeeper(Optional.of(new UserId("keeper")), false);
      found(hospital, Integer.parseInt(args[1]));

      time("fetch all", () -> hospital.open(home)).close();
      Device keeper = time("start again", () -> hospital.open(home));
      List<Summary> titled =
          time("find by title", () -> get(keeper.findRecords("team 7777", Optional.empty())));
      time("find by person", () -> get(keeper.findRecords("", Optional.of(new UserId("user7")))));
      time("hold", () -> saved(keeper.conversation(titled.getFirst().id()).hold(true)));
      System.gc();
      Runtime heap = Runtime.getRuntime();
      System.out.printf("heap: %d MiB%n", (heap.totalMemory() - heap.freeMemory()) >> 20);
    }
    System.exit(0);
  }

  /** Each has three members and one message. */
  private static void found(TimedHospital hospital, int conversations) throws Exception {
    List<Device> founders =
        hospital.devicesInMemory(
            IntStream.range(0, FOUNDERS).mapToObj(n -> new UserId("user" + n)).toList());
    UserId keeper = new UserId("keeper");
    for (List<Integer> some :
        Lists.partition(IntStream.range(0, conversations).boxed().toList(), 2000)) {
      forAll(
          some,
          n ->
              founders
                  .get(n % FOUNDERS)
                  .create("Team " + n, List.of(keeper, founders.get((n + 1) % FOUNDERS).user()))
                  .thenCompose(team -> team.send("observation").settled()));
    }
    founders.forEach(Device::close);
  }
}

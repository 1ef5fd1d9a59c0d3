package org.chainmail.lab.bench.worker;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.stream.IntStream;
import org.chainmail.lab.bench.control.Assignment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetTest {
  @Test
  void everyLoopGetsItsShareWhicheverUsersAreSeatedHere(@TempDir Path disks) throws IOException {
    Assignment.Builder everyEighth = OfflineWorker.assignment("dense").setScale(0.4).setWorkers(8);
    IntStream.range(0, 400).forEach(user -> everyEighth.addWorkerOfUser(user % 8));

    try (OfflineWorker worker = new OfflineWorker(everyEighth, 8, disks)) {
      Collection<Long> devicesByLoop =
          worker.fleet.actors().stream()
              .collect(groupingBy(actor -> actor.loop, counting()))
              .values();

      assertThat(devicesByLoop).hasSize(8).allSatisfy(n -> assertThat(n).isBetween(4L, 9L));
    }
  }
}

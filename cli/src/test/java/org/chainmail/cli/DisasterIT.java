package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.chainmail.cluster.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A seed draws the disaster. {@code -Ddisaster.seeds=3,4,5} draws others. */
@Tag("release")
class DisasterIT {
  private static final int SHIFTS = 3;

  static LongStream seeds() {
    return Arrays.stream(System.getProperty("disaster.seeds", "1,2").split(","))
        .mapToLong(Long::parseLong);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyDeviceEndsWithOneHistoryOfAllThatWasSaved(long seed, @TempDir Path folder)
      throws IOException {
    SplittableRandom dice = new SplittableRandom(seed);
    try (Ward ward = new Ward(folder)) {
      ward.up();
      try (LocalCluster cluster = LocalCluster.open(ward.dir());
          BusyStaff staff = new BusyStaff(cluster, folder, dice.split())) {
        DoomedServers servers = new DoomedServers(ward, cluster, folder, dice.split());
        servers.backUpAuthority();
        for (int restores = dice.nextInt(1, 3); restores > 0; restores--) {
          for (int shift = 0; shift < SHIFTS; shift++) {
            servers.backUpSome();
            staff.comeAndGo();
            staff.work();
          }
          servers.loseSome();
          staff.comeAndGo();
          servers.restoreAndResume();
        }
        staff.work();
        staff.allReturn();
        staff.requireOneHistory();
      }
    }
  }
}

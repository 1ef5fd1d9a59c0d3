package org.chainmail.lab.bench.worker;

import java.util.List;
import java.util.function.IntPredicate;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.bench.control.Victim;

/** The devices and shards whose deliveries are also reported apart. */
final class Cohorts {
  private final IntPredicate isFullDevice;
  private final List<Victim> victims;
  private final int[] victimsOfUser;

  Cohorts(IntPredicate isFullDevice, List<Victim> victims, int users) {
    this.isFullDevice = isFullDevice;
    this.victims = victims;
    victimsOfUser = new int[users];
    for (int victim = 0; victim < victims.size(); victim++) {
      for (int user : victims.get(victim).getUsersList()) {
        victimsOfUser[user] |= 1 << victim;
      }
    }
  }

  static Cohorts of(RunPlan run) {
    return new Cohorts(
        run::isFullDevice, run.assignment().getVictimsList(), run.population().users());
  }

  boolean isFullDevice(int device) {
    return isFullDevice.test(device);
  }

  /** A bit for each victim that serves the user. */
  int victimsOfUser(int user) {
    return victimsOfUser[user];
  }

  int victimsOfShard(int shard) {
    int bits = 0;
    for (int victim = 0; victim < victims.size(); victim++) {
      bits |= victims.get(victim).getShardsList().contains(shard) ? 1 << victim : 0;
    }
    return bits;
  }
}

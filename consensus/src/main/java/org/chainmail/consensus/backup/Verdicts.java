package org.chainmail.consensus.backup;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.consensus.admin.BackupVerdict;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.ShardStatus;

/** The verdict on a cluster's backup, by its nodes' reports. */
public final class Verdicts {
  private static final List<BackupVerdict> BEST_FIRST =
      List.of(
          BackupVerdict.WHOLE,
          BackupVerdict.UNCHECKED,
          BackupVerdict.BRANCHED,
          BackupVerdict.GAP,
          BackupVerdict.EMPTY);

  private Verdicts() {}

  public static BackupVerdict of(ClusterStatus status) {
    return worstOf(status.getShardsList().stream().map(Verdicts::of));
  }

  private static BackupVerdict of(ShardStatus shard) {
    return worstOf(
        shard.getBackupMap().values().stream()
            .map(report -> report.getIncomplete() ? BackupVerdict.GAP : report.getVerdict())
            .filter(verdict -> verdict != BackupVerdict.UNCHECKED));
  }

  private static BackupVerdict worstOf(Stream<BackupVerdict> verdicts) {
    return verdicts
        .max(Comparator.comparingInt(BEST_FIRST::indexOf))
        .orElse(BackupVerdict.UNCHECKED);
  }
}

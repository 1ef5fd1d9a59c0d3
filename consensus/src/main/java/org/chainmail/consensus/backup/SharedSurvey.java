package org.chainmail.consensus.backup;

import java.io.IOException;
import java.util.Optional;
import org.chainmail.consensus.admin.BackupVerdict;

/** Reads the map and the directory back as a restore would. One thread calls {@link #step}. */
final class SharedSurvey {
  private final BackupPlan plan;
  private volatile Optional<BackupVerdict> flaw = Optional.empty();
  private long dueNanos = System.nanoTime();

  SharedSurvey(BackupPlan plan) {
    this.plan = plan;
  }

  Optional<BackupVerdict> flaw() {
    return flaw;
  }

  /** Gives whether it has just found something to be missing. */
  boolean step() throws IOException {
    long startNanos = System.nanoTime();
    if (startNanos - dueNanos < 0) {
      return false;
    }
    flaw = look();
    dueNanos = BackupPlan.nextSurvey(startNanos, plan.renewal());
    return flaw.equals(Optional.of(BackupVerdict.GAP));
  }

  private Optional<BackupVerdict> look() throws IOException {
    try {
      var _ = new StoredBackup(plan.bucket(), StoredBackup.Choice.NONE).directory();
      return Optional.empty();
    } catch (StoredBackup.TwoHistories _) {
      return Optional.of(BackupVerdict.BRANCHED);
    } catch (BadObject _) {
      return Optional.of(BackupVerdict.GAP);
    }
  }
}

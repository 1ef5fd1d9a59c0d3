package org.chainmail.consensus.backup;

import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.chainmail.consensus.admin.BackupReport;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.CommittedLog;
import org.chainmail.consensus.storage.ReplicaStore;

/** The part that one run of one replica plays in the backup. */
final class ReplicaBackup {
  private static final int STEPS_AN_INTERVAL = 8;

  private final ReplicaStore store;
  private final Supplier<Optional<CommittedLog>> source;
  private final LogShipper shipper;
  private final BaseKeeper keeper;
  private final Chore shipping;
  private final Chore keeping;

  ReplicaBackup(
      BackupPlan plan,
      Colleagues colleagues,
      ReplicaStore store,
      Supplier<Optional<CommittedLog>> source,
      RateLimiter pace) {
    this.store = store;
    this.source = () -> source.get().filter(log -> log.store().equals(store));
    int shard = colleagues.shard();
    ShardArchive archive = new ShardArchive(plan.bucket(), shard);
    shipper = new LogShipper(archive, colleagues, plan.interval());
    keeper = new BaseKeeper(plan, archive, colleagues, shipper, pace);
    Duration pause = plan.interval().dividedBy(STEPS_AN_INTERVAL);
    shipping = new Chore("backup-log-" + shard, pause, this::ship);
    keeping = new Chore("backup-base-" + shard, plan.interval(), this::keep);
  }

  List<Chore> chores() {
    return List.of(shipping, keeping);
  }

  boolean keepsSnapshots() {
    return keeper.isOnDuty();
  }

  ReplicaStore store() {
    return store;
  }

  private void ship() throws IOException {
    Optional<CommittedLog> log = source.get();
    if (log.isPresent()) {
      shipper.step(log.get());
    }
  }

  private void keep() throws IOException {
    Optional<CommittedLog> log = source.get();
    if (log.isPresent()) {
      keeper.step(log.get(), keeping::isStopped);
    }
  }

  BackupReport.Builder report() {
    int gaps = shipper.gaps(); // First, so that the position is past them.
    Position through = shipper.through();
    return BackupReport.newBuilder()
        .setTerm(through.getTerm())
        .setIndex(through.getIndex())
        .setGaps(gaps)
        .setLagSeconds((int) shipper.lag().toSeconds())
        .setIncomplete(keeper.isIncomplete())
        .setVerdict(keeper.verdict())
        .setProblem(shipping.problem().isEmpty() ? keeping.problem() : shipping.problem());
  }
}

package org.chainmail.consensus.backup;

import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.chainmail.consensus.admin.BackupReport;
import org.chainmail.consensus.admin.BackupVerdict;
import org.chainmail.consensus.backup.format.PartList;
import org.chainmail.consensus.backup.format.StoredBase;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.ReplicaState;
import org.chainmail.consensus.peer.SnapshotFile;
import org.chainmail.consensus.storage.CommittedLog;
import org.chainmail.consensus.storage.DamageException;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.consensus.storage.Snapshot;
import org.chainmail.consensus.storage.SnapshotStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that a shard's backup can be restored: sends a snapshot when there is none, when it is
 * old, or when something after it is missing, and then lets the rest expire. One thread calls
 * {@link #step}.
 */
final class BaseKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(BaseKeeper.class);

  /** Less log than this is replayed too soon to be worth a snapshot. */
  private static final long LEAST_LOG_BYTES = 1L << 30;

  private final BackupPlan plan;
  private final ShardArchive archive;
  private final Colleagues colleagues;
  private final LogShipper shipper;
  private final RateLimiter pace;
  private volatile boolean incomplete;
  private volatile boolean isOnDuty;
  private volatile BackupVerdict verdict = BackupVerdict.UNCHECKED;
  private long dueNanos = System.nanoTime();
  private volatile List<Colleagues.Spell> surveyed = List.of();
  private List<Colleagues.Spell> noticed = List.of();
  private long doubtedThrough;

  BaseKeeper(
      BackupPlan plan,
      ShardArchive archive,
      Colleagues colleagues,
      LogShipper shipper,
      RateLimiter pace) {
    this.plan = plan;
    this.archive = archive;
    this.colleagues = colleagues;
    this.shipper = shipper;
    this.pace = pace;
  }

  /** Whether the newest entries that were sent could not be restored. */
  boolean isIncomplete() {
    return incomplete;
  }

  /** It lapses as soon as a gap could have come about. Never blocks. */
  BackupVerdict verdict() {
    return incomplete || colleagues.spells().equals(surveyed) ? verdict : BackupVerdict.UNCHECKED;
  }

  boolean isOnDuty() {
    return isOnDuty;
  }

  /** May take hours. */
  void step(CommittedLog log, BooleanSupplier isStopped) throws IOException {
    isOnDuty = colleagues.bucket().mayAdd() && colleagues.keepsSnapshots();
    if (!isOnDuty) {
      incomplete = false;
      verdict = BackupVerdict.UNCHECKED;
      dueNanos = System.nanoTime();
      return;
    }
    List<Colleagues.Spell> spells = colleagues.spells();
    if (spells.equals(surveyed) && System.nanoTime() - dueNanos < 0) {
      return;
    }
    if (!spells.equals(noticed)) {
      noticed = spells;
      doubtedThrough =
          colleagues.reports().stream().mapToLong(BackupReport::getIndex).max().orElse(0);
    }
    Position end = shipper.through();
    if (end.getIndex() == 0) {
      return;
    }
    long startNanos = System.nanoTime();
    Survey survey = archive.survey(Long.MAX_VALUE);
    long nextNanos = BackupPlan.nextSurvey(startNanos, plan.survey());
    Optional<History> history = survey.usable().endingAt(end);
    incomplete = history.isEmpty();
    if (history.isPresent() && redate(survey, history.get())) {
      verdict = BackupVerdict.UNCHECKED;
      dueNanos = System.nanoTime();
      return;
    }
    BackupVerdict found = survey.verdict(StoredBackup.Take.ONLY);
    // A rehearsal's history looks like this one's own, until this one sends more.
    boolean endsInALaterTerm =
        found == BackupVerdict.WHOLE
            && survey.taken(StoredBackup.Take.ONLY).end().getTerm() > end.getTerm();
    // A gap may lie past what this replica has yet seen to be sent.
    boolean isSettled =
        !incomplete
            && end.getIndex() >= doubtedThrough
            && !endsInALaterTerm
            && !(found == BackupVerdict.BRANCHED && hasYetToReachBase(end, survey));
    verdict = incomplete ? BackupVerdict.GAP : isSettled ? found : BackupVerdict.UNCHECKED;
    surveyed = spells;
    dueNanos = System.nanoTime();
    if (history.isPresent()) {
      archive.expire(survey, history.get(), plan.expiredBeforeMillis());
    }
    if (history.isEmpty() || needsNewBase(history.get(), log.store().snapshots().manifest())) {
      renew(log, survey.usable(), isStopped);
    }

    dueNanos = isSettled ? nextNanos : System.nanoTime();
  }

  /**
   * A replica with a longer log may send the shard's past after another has sent a snapshot, and
   * never reach that. Only a snapshot that is dated later says that the shard went on from there.
   */
  private boolean redate(Survey survey, History own) throws IOException {
    Optional<Base> later = survey.redated(own, System.currentTimeMillis());
    if (later.isPresent()) {
      archive.put(later.get(), archive.get(own.base().orElseThrow()));
    }
    return later.isPresent();
  }

  /** Until then, what this replica has sent looks like a history of its own. */
  private boolean hasYetToReachBase(Position end, Survey survey) {
    return survey
        .taken(StoredBackup.Take.ONLY)
        .base()
        .map(base -> base.position().getIndex())
        .filter(index -> end.getIndex() < index && index <= colleagues.appliedIndex())
        .isPresent();
  }

  private boolean needsNewBase(History history, Manifest own) throws IOException {
    if (history.base().isEmpty()) {
      return true;
    }
    Base base = history.base().get();
    Set<SnapshotFile> sent = Set.copyOf(archive.get(base).getManifest().getFilesList());
    // Another replica's files would all be sent anew, so its owner is given time to come back.
    int patience = own.getFilesList().stream().anyMatch(sent::contains) ? 1 : 2;
    long newBytes =
        own.getFilesList().stream()
            .filter(file -> !sent.contains(file))
            .mapToLong(SnapshotFile::getSize)
            .sum();
    return Math.abs(System.currentTimeMillis() - base.atMillis())
            >= patience * plan.renewal().toMillis()
        || history.logBytes() > Math.max(LEAST_LOG_BYTES, newBytes / 2);
  }

  private void renew(CommittedLog log, Catalogue all, BooleanSupplier isStopped)
      throws IOException {
    SnapshotStore snapshots = log.store().snapshots();
    Snapshot snapshot = snapshots.hold();
    try {
      if (incomplete) {
        Position start = snapshot == null ? Positions.START : snapshot.manifest().getPosition();
        shipper.sendAfter(start, log, _ -> {});
      }
      if (snapshot != null) {
        send(snapshot, log.sharedState(), all, isStopped);
      }
    } finally {
      if (snapshot != null) {
        snapshots.release(snapshot);
      }
    }
  }

  private void send(Snapshot snapshot, ReplicaState state, Catalogue all, BooleanSupplier isStopped)
      throws IOException {
    Set<String> present = archive.parts().names();
    Map<SnapshotFile, PartList> sent = new HashMap<>();
    for (Base base : all.bases().reversed()) {
      StoredBase earlier = archive.get(base);
      for (SnapshotFile file : earlier.getManifest().getFilesList()) {
        sent.put(file, earlier.getFilesOrThrow(file.getName()));
      }
    }
    // A small file costs nothing to read, and one that ends in its own CRC has a constant one.
    sent.entrySet()
        .removeIf(
            it ->
                it.getKey().getSize() < Parts.MOST_BYTES
                    || !Parts.areAmong(it.getValue(), present));
    StoredBase.Builder base =
        StoredBase.newBuilder().setState(state).setManifest(snapshot.manifest());
    int partsBefore = present.size();
    for (SnapshotFile file : snapshot.manifest().getFilesList()) {
      PartList known = sent.get(file);
      base.putFiles(
          file.getName(), known == null ? sendFile(snapshot, file, present, isStopped) : known);
    }
    archive.put(
        new Base(snapshot.manifest().getPosition(), System.currentTimeMillis()), base.build());
    LOG.info(
        "The backup holds shard {}'s snapshot at {}, for which it lacked {} parts",
        archive.shard(),
        snapshot.index(),
        present.size() - partsBefore);
  }

  private PartList sendFile(
      Snapshot snapshot, SnapshotFile file, Set<String> present, BooleanSupplier isStopped)
      throws IOException {
    Path path = snapshot.files().resolve(file.getName());
    PartList.Builder parts = PartList.newBuilder();
    CRC32C crc = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(path), crc)) {
      for (long offset = 0; offset < file.getSize(); offset += Parts.MOST_BYTES) {
        if (isStopped.getAsBoolean()) {
          throw new IOException("the replica has stopped");
        }
        byte[] part = in.readNBytes(Parts.MOST_BYTES);
        pace.acquire(Math.max(1, part.length));
        parts.addDigests(archive.parts().put(part, present));
      }
    }
    if ((int) crc.getValue() != file.getCrc32C()) {
      throw new DamageException(path, "it fails its checksum");
    }
    return parts.build();
  }
}

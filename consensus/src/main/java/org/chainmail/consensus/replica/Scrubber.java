package org.chainmail.consensus.replica;

import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.chainmail.consensus.peer.SnapshotFile;

/**
 * Checks the snapshot's files after a start and then daily, so that damage is found while the other
 * replicas are still well. They are hard links, so this covers most of the machine's files too.
 */
final class Scrubber {
  private static final long INTERVAL_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final long BYTES_A_SECOND = 8 << 20;

  private final ReplicaContext context;
  private final TransferPacer pacer = new TransferPacer(() -> BYTES_A_SECOND);
  private final AtomicBoolean underWay = new AtomicBoolean();
  private long nextNanos = System.nanoTime();

  Scrubber(ReplicaContext context) {
    this.context = context;
  }

  void tick(long nowNanos) {
    if (nowNanos - nextNanos >= 0 && underWay.compareAndSet(false, true)) {
      nextNanos = nowNanos + INTERVAL_NANOS;
      checkNext(context.store().snapshots().manifest().getFilesList().iterator());
    }
  }

  private void checkNext(Iterator<SnapshotFile> files) {
    if (!files.hasNext() || context.stopped()) {
      underWay.set(false);
      return;
    }
    SnapshotFile file = files.next();
    pacer
        .turnFor(file.getSize(), context.services().workers())
        .execute(
            () -> {
              if (!context.stopped()) {
                context.attempt(() -> context.store().snapshots().verifyIfCurrent(file));
              }
              checkNext(files);
            });
  }
}

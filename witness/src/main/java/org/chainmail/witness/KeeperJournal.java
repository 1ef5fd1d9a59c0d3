package org.chainmail.witness;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.chainmail.wire.identity.PrivateFiles;
import org.chainmail.witness.JournalHalf.Edition;
import org.chainmail.witness.JournalHalf.Run;

/**
 * Makes a keeper's requests durable. It has two halves that take turns, and each begins with the
 * whole state. Each is zeroed now and then, so the entries in a word leave the disk within half an
 * hour of that word. For one thread.
 */
final class KeeperJournal {
  private static final int HALF_BYTES = 8 << 20;
  private static final int MOST_SYNCS_AT_ONCE = 16;
  private static final long TIDY_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final class Batch {
    final Runnable onKept;
    boolean synced;

    Batch(Runnable onKept) {
      this.onKept = onKept;
    }
  }

  private final JointWords.Overlap overlap;
  private final Executor ownThread;
  private final Ticker ticker;
  private final Supplier<List<ByteString>> everything;
  private final Queue<Batch> unsynced = new ArrayDeque<>();
  private JournalHalf current;
  private JournalHalf spare;
  private Edition edition = Edition.NONE;
  private boolean spareIsFree = true;

  /** Both are 0 until this run has begun a half. */
  private long end;

  private long fullAt;
  private volatile boolean isEmpty = true;
  private volatile long begunNanos;

  KeeperJournal(
      Path folder,
      JointWords.Overlap overlap,
      Executor ownThread,
      Ticker ticker,
      Supplier<List<ByteString>> everything)
      throws IOException {
    this.overlap = overlap;
    this.ownThread = ownThread;
    this.ticker = ticker;
    this.everything = everything;
    begunNanos = ticker.read() - TIDY_NANOS;
    PrivateFiles.createFolder(folder);
    current = new JournalHalf(folder, "0", begunNanos);
    spare = new JournalHalf(folder, "1", begunNanos);
    PrivateFiles.syncFolder(folder);
  }

  /** Gives the records so far. Call it once, and first. */
  List<ByteString> load() throws IOException {
    Run run = current.read();
    Run other = spare.read();
    if (other.edition().number() > run.edition().number()) {
      changeHalves();
      run = other;
    }
    edition = run.edition();
    isEmpty = run.records().isEmpty();
    return run.records();
  }

  boolean isBusy() {
    return unsynced.size() >= MOST_SYNCS_AT_ONCE;
  }

  /** Whether it is time to {@link #append}, if only nothing. For any thread. */
  boolean isUntidy() {
    return !isEmpty && ticker.read() - begunNanos >= TIDY_NANOS;
  }

  /**
   * The state must already include these records, and no later ones.
   *
   * @param onKept runs on this thread and in order, once they survive a loss of power
   */
  void append(List<ByteString> records, Runnable onKept, Consumer<Throwable> onFailure) {
    if (spareIsFree && (isUntidy() || (end >= fullAt && !records.isEmpty()))) {
      beginHalf(onKept, onFailure);
    } else if (records.isEmpty()) {
      Batch batch = new Batch(onKept);
      unsynced.add(batch);
      onSynced(batch);
    } else {
      write(edition.pack(records), onKept, onFailure);
    }
  }

  private void beginHalf(Runnable onKept, Consumer<Throwable> onFailure) {
    changeHalves();
    spareIsFree = false;
    edition = new Edition(edition.number() + 1, RANDOM.nextLong());
    begunNanos = ticker.read();
    isEmpty = false;
    ByteBuffer state = edition.pack(everything.get());
    end = 0;
    fullAt = state.remaining() + (long) HALF_BYTES;
    write(
        state,
        () -> {
          onKept.run();
          freeSpare(onFailure);
        },
        onFailure);
  }

  private void changeHalves() {
    JournalHalf next = spare;
    spare = current;
    current = next;
  }

  private void freeSpare(Consumer<Throwable> onFailure) {
    JournalHalf half = spare;
    long nowNanos = ticker.read();
    if (nowNanos - half.zeroedNanos() < TIDY_NANOS) {
      spareIsFree = true;
    } else {
      run(() -> half.zero(nowNanos), overlap.syncers(), () -> spareIsFree = true, onFailure);
    }
  }

  private void write(ByteBuffer bytes, Runnable onKept, Consumer<Throwable> onFailure) {
    JournalHalf half = current;
    long at = end;
    end += bytes.remaining();
    Batch batch = new Batch(onKept);
    unsynced.add(batch);
    LodgementStore.DiskWork work =
        () -> {
          long startNanos = System.nanoTime();
          half.writeAndSync(bytes, at);
          overlap.times().record(System.nanoTime() - startNanos);
        };
    if (overlap.times().areSlow()) {
      run(work, overlap.syncers(), () -> onSynced(batch), onFailure);
      return;
    }
    try {
      work.run();
    } catch (IOException e) {
      onFailure.accept(e);
      return;
    }
    onSynced(batch);
  }

  private void run(
      LodgementStore.DiskWork work,
      Executor elsewhere,
      Runnable then,
      Consumer<Throwable> onFailure) {
    var _ =
        CompletableFuture.runAsync(
                () -> {
                  try {
                    work.run();
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                },
                elsewhere)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    then.run();
                  } else {
                    onFailure.accept(failure);
                  }
                },
                ownThread);
  }

  /** Once nothing writes any more. */
  void close() throws IOException {
    current.close();
    spare.close();
  }

  private void onSynced(Batch batch) {
    batch.synced = true;
    while (!unsynced.isEmpty() && unsynced.element().synced) {
      unsynced.remove().onKept.run();
    }
  }
}

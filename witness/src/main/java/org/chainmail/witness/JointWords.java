package org.chainmail.witness;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.monitor.SyncTimes;
import org.jspecify.annotations.Nullable;

/**
 * Many nodes' words in one pair of files, so that they share a sync. Each edition holds them all,
 * and the last whole one counts. For one thread, and another that syncs.
 */
final class JointWords implements Closeable {
  static final String NAME = "joint";

  /** A file whose length changes takes twice as long to sync. */
  private static final int PAGE_BYTES = 4096;

  /**
   * How a sync can begin before the last has ended.
   *
   * @param allowed from level 4, since release 0.6.0 reads no {@link SyncSlots}
   * @param times of this disk's syncs
   */
  record Overlap(BooleanSupplier allowed, SyncTimes times, Executor syncers) {}

  private final Path folder;
  private final Overlap overlap;
  private final Executor ownThread;
  private final SyncSlots slots;
  private final Map<String, ByteString> words = new HashMap<>();
  private volatile @Nullable WordFiles files;
  private long edition;
  private long syncedEdition;

  JointWords(Path folder, Overlap overlap, Executor ownThread) throws IOException {
    this.folder = folder;
    this.overlap = overlap;
    this.ownThread = ownThread;
    slots = new SyncSlots(folder);
    for (Path copy : Iterables.concat(WordFiles.paths(folder, NAME), SyncSlots.paths(folder))) {
      if (Files.exists(copy)) {
        checked(Files.readAllBytes(copy))
            .ifPresent(it -> edition = Decoder.whole(it, "the nodes' words", this::readIfNewer));
      }
    }
  }

  /** Empty if the copy is torn or damaged. */
  private static Optional<byte[]> checked(byte[] copy) {
    return MalformedException.orEmpty(
        () ->
            Decoder.whole(
                copy,
                "the nodes' words",
                in -> {
                  byte[] content = in.blob();
                  boolean whole = Arrays.equals(in.blob(), checksumOf(content));
                  in.skipRest();
                  return whole ? Optional.of(content) : Optional.<byte[]>empty();
                }));
  }

  private long readIfNewer(Decoder in) {
    long stored = in.u64();
    var all = in.list(_ -> Map.entry(in.name(), Protos.bytes(in.blob())));
    if (stored > edition) {
      all.forEach(each -> words.put(each.getKey(), each.getValue()));
    }
    return Math.max(stored, edition);
  }

  Map<String, ByteString> words() {
    return Collections.unmodifiableMap(words);
  }

  /** Whether {@link #putAll} must wait until an earlier one is done. */
  boolean isBusy() {
    return slots.areAllTaken();
  }

  /** Completes on this thread, once these and all earlier words survive a loss of power. */
  CompletableFuture<Void> putAll(Map<String, ByteString> newer) throws IOException {
    words.putAll(newer);
    ByteString copy = nextEdition();
    long number = edition;
    long startNanos = System.nanoTime();
    // Until the pair has been synced in this run, a slot may have the only whole edition.
    if (syncedEdition == 0 || !overlap.times.areSlow() || !overlap.allowed.getAsBoolean()) {
      pair().write(copy, true);
      overlap.times.record(System.nanoTime() - startNanos);
      syncedEdition = number;
      return CompletableFuture.completedFuture(null);
    }
    Path slot = slots.take();
    return CompletableFuture.runAsync(
            () -> {
              unchecked(() -> SyncSlots.writeAndSync(slot, copy));
              overlap.times.record(System.nanoTime() - startNanos);
            },
            overlap.syncers)
        .thenRunAsync(() -> unchecked(() -> onSynced(slot, number, copy)), ownThread);
  }

  private void onSynced(Path slot, long number, ByteString copy) throws IOException {
    slots.onSynced(slot, number);
    if (number > syncedEdition) {
      syncedEdition = number;
      pair().write(copy, false); // So that no one damaged file loses it.
    }
  }

  private static void unchecked(LodgementStore.DiskWork work) {
    try {
      work.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private WordFiles pair() throws IOException {
    WordFiles open = files == null ? new WordFiles(folder, NAME) : files;
    files = open;
    return open;
  }

  private ByteString nextEdition() {
    byte[] content =
        new Encoder(PAGE_BYTES)
            .u64(++edition)
            .list(
                words.entrySet(),
                (it, out) -> out.name(it.getKey()).blob(it.getValue().toByteArray()))
            .toBytes();
    byte[] copy =
        new Encoder(content.length + 16).blob(content).blob(checksumOf(content)).toBytes();
    int padded = Math.ceilDiv(copy.length, PAGE_BYTES) * PAGE_BYTES;
    return Protos.bytes(Arrays.copyOf(copy, padded));
  }

  private static byte[] checksumOf(byte[] content) {
    return Hashing.crc32c().hashBytes(content).asBytes();
  }

  /** The second copy. */
  void sync() throws IOException {
    if (files != null) {
      files.sync();
    }
  }

  @Override
  public void close() throws IOException {
    if (files != null) {
      files.close();
    }
  }
}

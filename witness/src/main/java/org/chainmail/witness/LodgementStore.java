package org.chainmail.witness;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.frames.LodgementFrame;
import org.chainmail.frames.LodgementFrame.Care;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.heads.LastingChange;
import org.chainmail.frames.keeping.KeeperFrames;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.storage.Database;
import org.chainmail.wire.identity.PrivateFiles;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Acquaintance;
import org.chainmail.wire.witness.Lodgements;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each relay node's last word on how far its shards have come, so that nodes which return
 * from old copies of their disks can find that out. Each word is in two files, apart from the
 * heads, so that no one damaged file loses it. Nodes check a word's signature, and so skip a
 * damaged copy. For one thread, and another that syncs.
 */
final class LodgementStore {
  /** Enough for a node that has led every shard of the largest cluster. */
  private static final int MOST_BYTES = 512 * 1024;

  private static final ByteString KEPT =
      Lodgements.newBuilder().setAcknowledges(true).build().toByteString();

  private static final byte[] OLD_PREFIX =
      Arrays.copyOf(new byte[] {'l'}, WitnessTuning.GROUP_BYTES);

  interface DiskWork {
    void run() throws IOException;
  }

  private final Path folder;
  private final Executor afterReads;
  private final Ticker ticker;
  private final Counter stored;
  private final Consumer<RuntimeException> onFailure;
  private final JointWords joint;
  private final Keeper keeper;
  private final LodgedChanges changes;
  private final Executor syncers;
  private final BlockingQueue<LastingChange> unwrittenChanges = new LinkedBlockingQueue<>();

  /** Completes on this thread, once all changes so far survive a loss of power. */
  private CompletableFuture<Void> changesKept = CompletableFuture.completedFuture(null);

  /** Until a word has to be synced, each node has its own, as in release 0.4.0. */
  private final Map<String, WordFiles> ownFiles = new ConcurrentHashMap<>();

  private final Map<String, LinkCounts> linkCounts = new HashMap<>();

  /** Each node's newest link that has pinged or lodged. Its link for last heads does neither. */
  private final Map<String, Long> lastInUse = new HashMap<>();

  private final Map<String, Long> newestLinks = new HashMap<>();
  private final Map<String, ByteString> unwritten = new HashMap<>();
  private final Multiset<Connection> unanswered = LinkedHashMultiset.create();
  private CompletableFuture<Void> lastAnswers = CompletableFuture.completedFuture(null);
  private long links;
  private boolean mustSync;

  /** {@code afterReads} runs a task on the same thread, once it has read what has arrived. */
  LodgementStore(
      Path folder,
      LodgedChanges changes,
      Executor afterReads,
      JointWords.Overlap overlap,
      Ticker ticker,
      Counter stored,
      Consumer<RuntimeException> onFailure)
      throws IOException {
    PrivateFiles.createFolder(folder);
    this.folder = folder;
    this.afterReads = afterReads;
    this.ticker = ticker;
    this.changes = changes;
    syncers = overlap.syncers();
    joint = new JointWords(folder, overlap, afterReads);
    keeper =
        new Keeper(folder.resolveSibling("kept"), overlap, afterReads, ticker, stored, onFailure);
    this.stored = stored;
    this.onFailure = onFailure;
  }

  /** Release 0.3.0 kept them among the heads. */
  void moveFrom(Database database) {
    Map<String, ByteString> old = new HashMap<>();
    database.scan(
        WitnessTuning.RECORDS,
        OLD_PREFIX,
        (key, lodgement) -> {
          old.put(
              nameOf(Arrays.copyOfRange(key, OLD_PREFIX.length, key.length)),
              ByteString.copyFrom(lodgement));
          return true;
        });
    for (var each : old.entrySet()) {
      try (WordFiles files = new WordFiles(folder, each.getKey())) {
        files.write(each.getValue(), true);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    if (!old.isEmpty()) {
      database.deleteAll(WitnessTuning.RECORDS, OLD_PREFIX);
      database.sync();
    }
  }

  private static String nameOf(byte[] node) {
    return Hash.digest(node).toString();
  }

  FrameHandler serve(Connection connection, Certificate node) {
    long link = ++links;
    String name = nameOf(new Encoder().name(node.subject().name()).toBytes());
    LinkCounts counts = linkCounts.computeIfAbsent(name, _ -> new LinkCounts());
    Acquaintance greeting = counts.greet();
    onDisk(() -> keeper.tell(connection, all().setAcknowledges(true).setAcquaintance(greeting)));
    return new FrameHandler() {
      private long toldAsOf = link;
      private final Silences silences = new Silences(ticker);

      @Override
      public void onPing() {
        counts.onPing(greeting.getLink());
        boolean isNewest = lastInUse.merge(name, link, Math::max) == link;
        if (silences.onHeard()) {
          tellEveryWord();
        }
        silences
            .onPing()
            .filter(_ -> isNewest)
            .ifPresent(span -> connection.send(Lodgements.newBuilder().setSpan(span).build()));
      }

      // The node may have been resumed, from before words that others lodged meanwhile.
      private void tellEveryWord() {
        toldAsOf = links;
        onDisk(() -> keeper.tell(connection, all()));
      }

      @Override
      public void onFrame(ByteBuf frame) throws Disconnect {
        ByteString bytes = ByteString.copyFrom(frame.nioBuffer());
        if (LastingChange.isIn(bytes)) {
          takeAheadOfItsWord(LastingChange.decode(bytes));
          return;
        }
        boolean isForKeeper = KeeperFrames.isRequest(bytes);
        if (!isForKeeper) {
          MalformedException.requireAtMost(bytes.size(), MOST_BYTES, "a lodgement's size in bytes");
        }
        counts.onWord(greeting.getLink());
        // Another process of that name may have run meanwhile, and this one been resumed since.
        boolean wasOvertaken = toldAsOf < lastInUse.merge(name, link, Math::max);
        if (silences.onHeard() || wasOvertaken) {
          tellEveryWord();
        }
        if (isForKeeper) {
          keeper.onRequest(connection, bytes);
        } else {
          onDisk(() -> keep(LodgementFrame.decode(bytes), name, connection, link));
        }
      }

      @Override
      public void onClose(Disconnect why) {}
    };
  }

  private void takeAheadOfItsWord(LastingChange change) throws Disconnect {
    if (changes.isFull()) {
      throw new Disconnect(
          Disconnect.Reason.BUSY, "it holds too many changes that no owner has taken");
    }
    unwrittenChanges.add(change);
    // A new file waits for the file system's journal, and so for all that devices have it write.
    changesKept =
        changesKept
            .thenRunAsync(this::writeChanges, syncers)
            .whenCompleteAsync((_, failure) -> failOn(failure), afterReads);
  }

  private void writeChanges() {
    List<LastingChange> some = new ArrayList<>();
    if (unwrittenChanges.drainTo(some) > 0) {
      try {
        changes.keep(some);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void failOn(@Nullable Throwable failure) {
    if (failure != null) {
      onFailure.accept(new IllegalStateException("a lodgement could not be synced", failure));
    }
  }

  private void keep(LodgementFrame lodgement, String name, Connection from, long link)
      throws IOException {
    if (link < newestLinks.merge(name, link, Math::max)) {
      // It was delayed, and would replace a later word.
      return;
    }
    unwritten.put(name, lodgement.word());
    mustSync |= lodgement.care() != Care.WRITE;
    unanswered.add(from);
    if (unanswered.size() == 1) {
      afterReads.execute(() -> onDisk(this::writeAndAnswer));
    }
  }

  private void writeAndAnswer() throws IOException {
    if (unanswered.isEmpty() || joint.isBusy()) {
      return;
    }
    CompletableFuture<Void> kept = CompletableFuture.completedFuture(null);
    if (mustSync || !joint.words().isEmpty()) {
      kept = joint.putAll(unwritten);
    } else {
      for (var each : unwritten.entrySet()) {
        ownFilesOf(each.getKey()).write(each.getValue(), false);
      }
    }
    unwritten.clear();
    Multiset<Connection> waiting = ImmutableMultiset.copyOf(unanswered);
    unanswered.clear();
    // In order, since a node matches answers to words by counting.
    lastAnswers =
        CompletableFuture.allOf(lastAnswers, kept, changesKept).thenRun(() -> answer(waiting));
    var _ =
        kept.whenComplete((_, failure) -> failOn(failure))
            .thenRun(() -> onDisk(this::writeAndAnswer));
  }

  private void answer(Multiset<Connection> waiting) {
    stored.increment(waiting.size());
    waiting.forEachEntry((node, count) -> node.send(Collections.nCopies(count, KEPT)));
  }

  private WordFiles ownFilesOf(String name) throws IOException {
    WordFiles files = ownFiles.get(name);
    if (files == null) {
      files = new WordFiles(folder, name);
      ownFiles.put(name, files);
    }
    return files;
  }

  /** Makes both copies of the words so far survive a loss of power. */
  void sync() {
    ownFiles.values().forEach(files -> onDisk(files::sync));
    onDisk(joint::sync);
    keeper.tidySoon();
  }

  /** Once nothing writes any more. */
  void close() {
    ownFiles.values().forEach(files -> onDisk(files::close));
    onDisk(joint::close);
    onDisk(keeper::close);
  }

  private Lodgements.Builder all() throws IOException {
    Map<String, ByteString> newest = new HashMap<>(joint.words());
    newest.putAll(unwritten);
    Set<ByteString> all = new LinkedHashSet<>(newest.values());
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        String name = MoreFiles.getNameWithoutExtension(file);
        if (name.equals(JointWords.NAME) || newest.containsKey(name)) {
          continue;
        }
        try (var in = Files.newInputStream(file)) {
          all.add(ByteString.copyFrom(in.readNBytes(MOST_BYTES)));
        }
      }
    }
    return Lodgements.newBuilder().addAllLodgements(all);
  }

  private void onDisk(DiskWork work) {
    try {
      work.run();
    } catch (IOException e) {
      onFailure.accept(new UncheckedIOException(e));
    }
  }
}

package org.chainmail.relay.shard;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Statement;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.StoredEntries;

/**
 * The frames that push a shard's changes. It keeps as many of the newest as fit, and makes the rest
 * again from the store. Thread-safe.
 */
final class PushFrames {
  private final Signer signer;
  private final LongSupplier mostBytes;
  private final Queue<Change> oldestFirst = new ArrayDeque<>();
  private long bytes;

  /** A frame of an earlier change may hold a body that has since been erased. */
  private volatile long keptFrom;

  PushFrames(Signer signer, LongSupplier mostBytes) {
    this.signer = signer;
    this.mostBytes = mostBytes;
  }

  synchronized void keep(Change change, ByteString frame) {
    if (change.number >= keptFrom && change.frame == null) {
      change.frame = frame;
      oldestFirst.add(change);
      bytes += weight(change);
      trimTo(mostBytes.getAsLong());
    }
  }

  synchronized void forgetBefore(long number) {
    keptFrom = number;
    trimTo(0);
  }

  private void trimTo(long most) {
    while (bytes > most) {
      Change oldest = oldestFirst.remove();
      bytes -= weight(oldest);
      oldest.frame = null;
    }
  }

  /** A frame keeps its whole change, which the stream may have forgotten. */
  private static long weight(Change change) {
    return Objects.requireNonNull(change.frame).size() + change.memoryBytes();
  }

  /** Those that it must make again read the disk, and share one signature. */
  List<ByteString> of(List<Change> changes, ChainStore store) {
    List<Optional<ByteString>> kept =
        changes.stream().map(change -> Optional.ofNullable(change.frame)).toList();
    List<Change> lacking = new ArrayList<>();
    for (int i = 0; i < changes.size(); i++) {
      if (kept.get(i).isEmpty()) {
        lacking.add(changes.get(i));
      }
    }
    Iterator<ByteString> made = make(lacking, store).iterator();
    return kept.stream().map(frame -> frame.orElseGet(made::next)).toList();
  }

  private List<ByteString> make(List<Change> changes, ChainStore store) {
    List<ChainState> states = new ArrayList<>();
    List<Statement> statements = new ArrayList<>();
    for (Change change : changes) {
      states.add(store.chain(change.conversation).state());
      statements.add(store.statement(states.getLast(), change.last));
    }
    List<Receipt> receipts = changes.isEmpty() ? List.of() : Receipt.signAll(statements, signer);
    List<ByteString> frames = new ArrayList<>();
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      StoredEntries stored = store.entries(change.conversation);
      Head previous = new Head(change.first - 1, stored.hashBefore(change.first));
      List<ByteString> entries =
          stored.served(states.get(i), change.first, change.last, Integer.MAX_VALUE);
      frames.add(Reads.delivery(previous, entries, receipts.get(i), change.last).toByteString());
      keep(change, frames.getLast());
    }
    return frames;
  }
}

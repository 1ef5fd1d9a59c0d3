package org.chainmail.device.history;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EntryPage;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.host.Host;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;

/**
 * Fetches the entries between two indexes in pieces that travel at once, and checks the signatures
 * of each while the rest are on their way. No rule is checked.
 */
public final class SignedRangeFetch {
  private static final int PIECE_ENTRIES = Host.BULK;

  /** Linked entries, each signed for its position, and the receipt that came with the last. */
  public record Whole(List<StoredEntry> entries, Receipt receipt) {
    public EntryPage page() {
      StoredEntry first = entries.getFirst();
      return new EntryPage(
          new Head(first.index() - 1, first.previous()),
          entries.stream().map(StoredEntry::entry).toList());
    }
  }

  private final ConversationState state;
  private final Verifier verifier;
  private final Consumer<Optional<Whole>> onEnd;
  private final NavigableMap<Long, Whole> pieces = new TreeMap<>();
  private int pending;
  private boolean failed;

  private SignedRangeFetch(
      ConversationState state, Verifier verifier, Consumer<Optional<Whole>> onEnd) {
    this.state = state;
    this.verifier = verifier;
    this.onEnd = onEnd;
  }

  /** Gives nothing if the relay refuses, stops short or earns an alarm. */
  public static void fetch(
      ConversationState state,
      Task task,
      Verifier verifier,
      long from,
      long through,
      Consumer<Optional<Whole>> onEnd) {
    SignedRangeFetch range = new SignedRangeFetch(state, verifier, onEnd);
    for (long first = from; first <= through; first += PIECE_ENTRIES) {
      range.pending++;
      long last = Math.min(through, first + PIECE_ENTRIES - 1);
      new RangeFetch(state, task, verifier, first, last, range::onPiece).readNext();
    }
  }

  private void onPiece(Optional<RangeFetch.Whole> piece) {
    pending--;
    failed |= piece.isEmpty();
    Whole whole = null;
    try {
      if (!failed) {
        EntryPage page = piece.orElseThrow().page();
        pieces.put(page.first(), new Whole(page.signed(verifier), piece.orElseThrow().receipt()));
        whole = pending == 0 ? joined() : null;
      }
    } catch (BrokenChain broken) {
      failed = true;
      state.brokenLink(broken);
    }
    if (pending == 0) {
      onEnd.accept(Optional.ofNullable(whole));
    }
  }

  private Whole joined() throws BrokenChain {
    List<StoredEntry> entries = new ArrayList<>();
    for (Whole piece : pieces.values()) {
      StoredEntry first = piece.entries.getFirst();
      if (!entries.isEmpty() && !entries.getLast().hash().equals(first.previous())) {
        throw new BrokenChain(first.index(), "it does not link to the entry before it");
      }
      entries.addAll(piece.entries);
    }
    return new Whole(entries, pieces.lastEntry().getValue().receipt);
  }
}

package org.chainmail.device.chain;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.host.Host;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Fault;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.History;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Verdict;
import org.chainmail.wire.relay.Delivery;
import org.jspecify.annotations.Nullable;

/** Consecutive entries as the relay supplied them. Only the methods' results are verified. */
public record EntryPage(Head previous, List<Entry> entries) {
  /** Entries that extend a chain, and the state after them. */
  public record Verified(ChainState state, List<StoredEntry> entries) {}

  public static EntryPage of(ConversationId id, Delivery delivery) throws BrokenChain {
    long index = Protos.index(delivery.getIndex());
    List<Entry> entries = new ArrayList<>(delivery.getEntriesCount());
    try {
      for (ByteString entry : delivery.getEntriesList()) {
        entries.add(Entry.decode(id, entry.toByteArray()));
      }
      Hash previous =
          delivery.getPrevious().isEmpty() ? Hash.ZERO : Protos.hash(delivery.getPrevious());
      return new EntryPage(new Head(index - 1, previous), entries);
    } catch (MalformedException e) {
      throw new BrokenChain(index + entries.size(), String.valueOf(e.getMessage()), e);
    }
  }

  public long first() {
    return previous.index() + 1;
  }

  public long last() {
    return previous.index() + entries.size();
  }

  /** The entries after a head, which takes the place of whatever the relay said came before. */
  public EntryPage after(Head head) {
    int skipped = (int) Math.min(head.index() - previous.index(), entries.size());
    return new EntryPage(head, entries.subList(skipped, entries.size()));
  }

  public EntryPage through(long index) {
    return index >= last()
        ? this
        : new EntryPage(previous, entries.subList(0, (int) Math.max(0, index - previous.index())));
  }

  /** The oldest index whose hash the rules will ask for. */
  public long oldestBase() {
    long oldest = previous.index();
    for (Entry entry : entries) {
      oldest = Math.min(oldest, entry.header().base().index());
    }
    return Math.max(oldest, first() - Limits.BASE_REACH);
  }

  /** The index of the last entry that lacks its body, or -1. */
  public long lastErased() {
    for (int i = entries.size() - 1; i >= 0; i--) {
      if (entries.get(i).isErased()) {
        return first() + i;
      }
    }
    return -1;
  }

  /**
   * Every signature checked at its position, and no rule but the founding's. The links have no
   * subtrees.
   */
  public List<StoredEntry> signed(Verifier verifier) throws BrokenChain {
    List<StoredEntry> placed = new ArrayList<>(entries.size());
    Head head = previous;
    for (Entry entry : entries) {
      Head next = entry.headAfter(head);
      if (next.index() == 0 ? !entry.isFounding() : entry.header().kind() == Kind.FOUND) {
        throw new BrokenChain(next.index(), Fault.BAD_FOUNDING);
      }
      placed.add(
          new StoredEntry(next.index(), head.hash(), new Link(next.hash(), List.of()), entry));
      head = next;
    }
    Optional<StoredEntry> forged =
        verifier.firstForged(placed, StoredEntry::entry, StoredEntry::head);
    if (forged.isPresent()) {
      throw new BrokenChain(forged.get().index(), Fault.BAD_SIGNATURE);
    }
    return placed;
  }

  /**
   * Checks signatures and rules from a state whose head is {@link #previous}.
   *
   * @param earlier the hashes from {@link #oldestBase} up to that head
   */
  public Verified extend(
      ChainState state, LongFunction<@Nullable Hash> earlier, long erasedBefore, Verifier verifier)
      throws BrokenChain {
    // Signatures go first where they can be spread over cores, and with the rules otherwise.
    if (entries.size() >= Host.BULK) {
      signed(verifier);
      return extendSigned(state, earlier, erasedBefore);
    }
    return extend(
        state,
        earlier,
        erasedBefore,
        (before, entry, history) -> ChainRules.extend(before, entry, history, verifier.trust()));
  }

  /** As {@link #extend}, for entries whose signatures are known to be good at these positions. */
  public Verified extendSigned(
      ChainState state, LongFunction<@Nullable Hash> earlier, long erasedBefore)
      throws BrokenChain {
    return extend(state, earlier, erasedBefore, ChainRules::extendUnsigned);
  }

  private interface Rule {
    Verdict judge(ChainState state, Entry entry, History history);
  }

  private Verified extend(
      ChainState state, LongFunction<@Nullable Hash> earlier, long erasedBefore, Rule rule)
      throws BrokenChain {
    List<StoredEntry> verified = new ArrayList<>(entries.size());
    History history =
        new History() {
          @Override
          public Hash hashAt(long index) {
            return index > previous.index()
                ? verified.get((int) (index - first())).hash()
                : index == previous.index()
                    ? previous.hash()
                    : Objects.requireNonNull(earlier.apply(index));
          }

          @Override
          public long erasedBefore() {
            return erasedBefore;
          }
        };

    for (Entry entry : entries) {
      switch (rule.judge(state, entry, history)) {
        case Verdict.BrokenLink(long index, Fault fault) -> throw new BrokenChain(index, fault);
        case Verdict.Extends(ChainState next, Link link) -> {
          verified.add(new StoredEntry(next.head().index(), state.head().hash(), link, entry));
          state = next;
        }
      }
    }
    return new Verified(state, verified);
  }
}

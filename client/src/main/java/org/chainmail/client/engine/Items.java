package org.chainmail.client.engine;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Letter;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** Turns consecutive stored entries, given in order, into what readers see. */
final class Items {
  private static final int SCAN_ENTRIES = 16;

  private final Room room;

  /** Every entry from this index on has been looked at. */
  private long knownFrom = Long.MAX_VALUE;

  private long lastMessage = -1;
  private @Nullable UserId lastAuthor;
  private long lastMessageByAnother = -1;

  Items(Room room) {
    this.room = room;
  }

  /** Null for an entry that only concerns devices. */
  @Nullable Item of(StoredEntry stored) {
    knownFrom = Math.min(knownFrom, stored.index());
    Entry entry = stored.entry();
    if (entry.header().kind() == Kind.MESSAGE) {
      return message(stored);
    }
    return switch (Seats.controlOf(entry)) {
      case Control.Found found -> change(stored, List.of(), found.members());
      case Control.Members members -> change(stored, members.removed(), members.added());
      default -> null;
    };
  }

  private MembershipChange change(
      StoredEntry stored, List<UserId> removed, List<Control.Seat> added) {
    return new MembershipChange(
        room.id, stored.index(), stored.hash(), stored.entry().sender(), removed, added);
  }

  private Message message(StoredEntry stored) {
    View view = room.view();
    Entry entry = stored.entry();
    EpochKey key = view.keyring().keys().get(entry.header().epoch());
    Optional<Letter> letter = key == null ? Optional.empty() : MessageBody.open(key, entry);
    Message.Legibility legibility;
    if (letter.isPresent()) {
      legibility = Message.Legibility.READABLE;
    } else if (entry.isErased()) {
      boolean ordered = stored.index() < room.intake.orderedErasure();
      legibility = ordered ? Message.Legibility.ERASED : Message.Legibility.UNREADABLE;
    } else {
      legibility = key == null ? Message.Legibility.AWAITING_KEY : Message.Legibility.UNREADABLE;
    }
    long base = entry.header().base().index();
    long seen = letter.map(Letter::seen).orElse(base);
    UserId author = entry.sender().subject();
    boolean crossed = isCrossed(author, Math.min(seen, base));
    note(author, stored.index());
    return new Message(
        room.id,
        stored.index(),
        stored.hash(),
        entry.sender(),
        legibility,
        letter,
        crossed,
        seen > base);
  }

  private void note(UserId author, long index) {
    if (!author.equals(lastAuthor)) {
      lastMessageByAnother = lastMessage;
      lastAuthor = author;
    }
    lastMessage = index;
  }

  private boolean isCrossed(UserId author, long seen) {
    while (true) {
      long another = author.equals(lastAuthor) ? lastMessageByAnother : lastMessage;
      if (another >= 0 || knownFrom <= seen + 1) {
        return another > seen;
      }
      if (!lookFurtherBack(seen + 1)) {
        return false; // The device lacks the rest, and a guess would mark a whole feed.
      }
    }
  }

  private boolean lookFurtherBack(long bound) {
    long from = Math.max(bound, knownFrom - SCAN_ENTRIES);
    List<StoredEntry> earlier = room.engine.store.entries(room.id, from, knownFrom - 1);
    for (StoredEntry stored : earlier.reversed()) {
      knownFrom = stored.index();
      UserId author = stored.entry().sender().subject();
      if (stored.entry().header().kind() != Kind.MESSAGE) {
        continue;
      }
      if (lastAuthor == null) {
        note(author, stored.index());
      } else if (lastMessageByAnother < 0 && !author.equals(lastAuthor)) {
        lastMessageByAnother = stored.index();
      }
    }
    if (!earlier.isEmpty()
        && lastMessageByAnother < 0
        && earlier.getFirst().entry().sender().subject().equals(lastAuthor)) {
      knownFrom = startOfStreak(earlier.getFirst(), bound);
    }
    return !earlier.isEmpty();
  }

  /**
   * Where a device's unbroken streak of entries begins, or the bound. A feed's streak may be
   * millions long, but seq and index rise together exactly within it, so it can be bisected.
   */
  private long startOfStreak(StoredEntry last, long bound) {
    Header header = last.entry().header();
    long low = bound;
    long high = last.index();
    for (long probe = low; low < high; probe = low + (high - low) / 2) {
      long seq = header.seq() - (last.index() - probe);
      boolean within =
          room.engine.store.entries(room.id, probe, probe).stream()
              .map(stored -> stored.entry().header())
              .anyMatch(found -> found.seq() == seq && found.device().equals(header.device()));
      if (within) {
        high = probe;
      } else {
        low = probe + 1;
      }
    }
    return high;
  }
}

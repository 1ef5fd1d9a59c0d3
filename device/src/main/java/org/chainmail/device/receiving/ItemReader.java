package org.chainmail.device.receiving;

import java.util.Optional;
import org.chainmail.client.Arrival;
import org.chainmail.client.Item;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** Turns consecutive stored entries, given in order, into what readers see. */
public final class ItemReader {
  private final ConversationState state;
  private final long orderedErasure;
  private final Arrival now;
  private final Crossings crossings;
  private final ArrivalTimes arrivals;

  ItemReader(ConversationState state, long orderedErasure, Arrival now) {
    this.state = state;
    this.orderedErasure = orderedErasure;
    this.now = now;
    crossings = new Crossings(state);
    arrivals = new ArrivalTimes(state);
  }

  /** Keeps the times of arrival of the entries that were given here before they were shown. */
  void saveArrivals() {
    arrivals.save();
  }

  /** Null for an entry that only concerns devices. */
  public @Nullable Item of(StoredEntry stored) {
    crossings.startAt(stored.index());
    if (stored.index() == 0 && state.view().shown() < 0) {
      arrivals.add(0, 0, now); // A founding bears no time of its own.
    }
    Entry entry = stored.entry();
    if (entry.header().kind() == Kind.MESSAGE) {
      return message(stored);
    }
    return MembershipChanges.of(stored, state.view()).orElse(null);
  }

  private Message message(StoredEntry stored) {
    View view = state.view();
    Entry entry = stored.entry();
    Optional<Letter> letter = state.open(entry);
    Message.Legibility legibility;
    if (letter.isPresent()) {
      legibility = Message.Legibility.READABLE;
    } else if (entry.isErased()) {
      legibility = withoutBody(stored.index());
    } else {
      legibility =
          view.keyring().has(entry.header().epoch())
              ? Message.Legibility.UNREADABLE
              : Message.Legibility.AWAITING_KEY;
    }
    Crossings.Found crossing = crossings.of(stored, letter);
    return new Message(
        state.id(),
        stored.index(),
        stored.hash(),
        entry.sender(),
        legibility,
        letter,
        crossing.crossed(),
        letter.isPresent() && letter.get().seen() > entry.header().base().index(),
        letter.isPresent() && miscorrects(stored, letter.get()),
        state.roster().cutoffs().disowns(entry, stored.index()),
        arrival(stored.index(), letter.map(Letter::writtenAtMillis).orElse(0L)),
        letter.filter(it -> cameAtOnce(stored.index(), it.writtenAtMillis())).isPresent(),
        crossing.overtakenBy(),
        crossing.onlyErased(),
        Optional.empty());
  }

  private Message.Legibility withoutBody(long index) {
    if (index < orderedErasure) {
      return Message.Legibility.ERASED;
    }
    return state.isMember() ? Message.Legibility.UNREADABLE : Message.Legibility.NOT_SUPPLIED;
  }

  /** An original that the device lacks gets the benefit of the doubt. */
  private boolean miscorrects(StoredEntry stored, Letter letter) {
    Citation cited = Content.citationIn(letter.payload()).orElse(null);
    if (cited == null || cited.kind() != Citation.Kind.CORRECTION) {
      return false;
    }
    UserId author = stored.entry().sender().subject();
    boolean isLacked = false;
    for (Optional<ConversationId> part = Optional.of(state.id());
        part.isPresent();
        part = partBefore(part.get())) {
      for (StoredEntry original : state.store().entries(part.get(), cited.index(), cited.index())) {
        if (original.hash().equals(cited.hash())) {
          return original.entry().header().kind() != Kind.MESSAGE
              || !original.entry().sender().subject().equals(author);
        }
      }
      isLacked |= mayLack(part.get(), cited.index(), stored);
    }
    return !isLacked;
  }

  private Optional<ConversationId> partBefore(ConversationId part) {
    return viewOf(part)
        .flatMap(view -> view.access().charter().restored())
        .map(Charter.Restored::predecessor);
  }

  /** Entries can be handed back to an earlier part at any time. */
  private boolean mayLack(ConversationId part, long index, StoredEntry citing) {
    boolean isOwn = part.equals(state.id());
    return viewOf(part)
        .map(
            view ->
                isOwn
                    ? index < Math.min(view.origin().oldest(), citing.index())
                    : index < view.origin().oldest() || index > view.head().index())
        .orElse(true);
  }

  private Optional<View> viewOf(ConversationId part) {
    return Optional.ofNullable(part.equals(state.id()) ? state.view() : state.store().view(part));
  }

  private boolean cameAtOnce(long index, long writtenAtMillis) {
    View view = state.view();
    if (index > view.shown()) {
      return now.bearsOut(writtenAtMillis);
    }
    return index >= view.origin().joined().size() && arrivals.neededNoRecord(index);
  }

  private Optional<Arrival> arrival(long index, long writtenAtMillis) {
    View view = state.view();

    if (index <= view.shown()) {
      // Without a record, a date that is still in the future is wrong all the same.
      return arrivals
          .of(index)
          .or(() -> Optional.of(now).filter(_ -> writtenAtMillis > now.atMillis()))
          .filter(arrival -> !arrival.bearsOut(writtenAtMillis));
    }
    if (now.bearsOut(writtenAtMillis)) {
      return Optional.empty();
    }
    arrivals.add(index, index, now);
    return Optional.of(now);
  }
}

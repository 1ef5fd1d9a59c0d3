package org.chainmail.device.content;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Place;
import org.chainmail.protocol.ConversationId;

/**
 * Which entries a reading has taken in, over all the parts into which restores have divided a
 * conversation, and whether any of them would now read differently.
 */
final class PartsRead {
  /** One part, as it was at the last {@link #refresh}. */
  static final class Part {
    final MessageSource source;
    Summary summary;
    Spans read = Spans.NONE;
    private int disowning;
    private long lackedOriginal = -1;
    private long awaitingKey = -1;

    private Part(MessageSource source, Summary summary) {
      this.source = source;
      this.summary = summary;
      disowning = summary.disowning();
    }

    void onRead(long from, long through, List<Item> items) {
      read = read.plus(Spans.of(from, through));
      Item.messagesIn(items).forEach(this::noteIfLocked);
    }

    private void noteIfLocked(Message message) {
      if (message.legibility() == Message.Legibility.AWAITING_KEY) {
        awaitingKey = Math.max(awaitingKey, message.index());
      }
    }

    private boolean readsDifferently() {
      return lackedOriginal >= summary.oldest()
          || disowning != summary.disowning()
          || source
              .messageAt(awaitingKey)
              .filter(message -> message.legibility() != Message.Legibility.AWAITING_KEY)
              .isPresent();
    }

    private void forget() {
      read = Spans.NONE;
      disowning = summary.disowning();
      lackedOriginal = -1;
      awaitingKey = -1;
    }
  }

  private final MessageSource source;
  private final Map<ConversationId, Part> byId = new HashMap<>();
  private List<ConversationId> ids = List.of();
  private int own;

  PartsRead(MessageSource source) {
    this.source = source;
  }

  /** Takes in the state of every part. True if what was read may now read differently. */
  synchronized boolean refresh(Summary summary) {
    List<ConversationId> before = ids;
    boolean isDivided = summary.successor().isPresent() || summary.charter().restored().isPresent();
    ids = isDivided ? source.parts() : List.of(summary.id());
    own = ids.indexOf(summary.id());
    for (ConversationId id : ids) {
      Part known = byId.get(id);
      boolean isOwn = id.equals(summary.id());
      MessageSource from = known != null ? known.source : isOwn ? source : source.of(id);
      Summary now = isOwn ? summary : from.summary();
      byId.computeIfAbsent(id, _ -> new Part(from, now)).summary = now;
    }
    return !ids.equals(before) || all().stream().anyMatch(Part::readsDifferently);
  }

  synchronized void forget() {
    byId.values().forEach(Part::forget);
  }

  List<ConversationId> ids() {
    return ids;
  }

  Part own() {
    return all().get(own);
  }

  List<Part> earlier() {
    return all().subList(0, own);
  }

  List<Part> later() {
    return all().subList(own + 1, ids.size());
  }

  Part of(Place place) {
    return all().get(ids.indexOf(place.part()));
  }

  private List<Part> all() {
    return ids.stream().map(byId::get).toList();
  }

  Optional<Place> lastUnread() {
    return lastUnreadOf(all());
  }

  /** Leaving out the later parts. */
  Optional<Place> lastUnreadSoFar() {
    return lastUnreadOf(all().subList(0, own + 1));
  }

  private Optional<Place> lastUnreadOf(List<Part> parts) {
    for (Part part : parts.reversed()) {
      // What waits for its key at the end of this part is not yet shown, and comes as news.
      long end = part.equals(own()) ? part.summary.shown() : part.summary.head().index();
      Spans unread = Spans.of(0, Math.max(0, end)).minus(part.read);
      if (!unread.isEmpty()) {
        return Optional.of(new Place(part.summary.id(), unread.last()));
      }
    }
    return Optional.empty();
  }

  /** Empty if the cited message is in this part, or may be. */
  synchronized Optional<Annotations.Elsewhere> whereElse(Citation cited) {
    Summary here = own().summary;
    if (here.charter().restored().isEmpty()) {
      return Optional.empty();
    }
    Optional<ConversationId> part = find(cited).map(Message::conversation);
    boolean mayBeHere = part.map(here.id()::equals).orElse(cited.index() < here.oldest());
    return mayBeHere ? Optional.empty() : Optional.of(new Annotations.Elsewhere(part));
  }

  /** Never from the relay: a correction of something ancient must not hold up the rest. */
  synchronized Optional<Message> find(Citation cited) {
    long index = cited.index();
    for (Part part : all().reversed()) {
      Optional<Message> found =
          index < part.summary.oldest() || index > part.summary.shown()
              ? Optional.empty()
              : part.source.messageAt(index).filter(cited::matches);
      if (found.isPresent()) {
        part.noteIfLocked(found.get());
        return found;
      }
    }
    for (Part part : all()) {
      if (index < part.summary.oldest()) {
        part.lackedOriginal = Math.max(part.lackedOriginal, index);
      }
    }
    return Optional.empty();
  }
}

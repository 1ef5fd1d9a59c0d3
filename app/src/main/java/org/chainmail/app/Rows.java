package org.chainmail.app;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.chainmail.client.Conversation;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Legible;
import org.chainmail.client.content.Transcript;
import org.jspecify.annotations.Nullable;

/** Turns one stretch of a conversation into the rows of the timeline. */
final class Rows {
  private static final int CROSSED_QUOTED = 3;

  private final Conversation conversation;
  private final Annotations annotations;
  private final People people;
  private final Function<Message, List<Long>> crossedBy;
  private final long oldestOnDevice;
  private final Map<Long, Item> atHand = new HashMap<>();

  Rows(
      Conversation conversation,
      Annotations annotations,
      People people,
      Function<Message, List<Long>> crossedBy,
      long oldestOnDevice) {
    this.crossedBy = crossedBy;
    this.conversation = conversation;
    this.annotations = annotations;
    this.people = people;
    this.oldestOnDevice = oldestOnDevice;
  }

  List<View.Row> of(List<Item> items) {
    items.forEach(item -> atHand.put(item.index(), item));
    return items.stream().map(this::row).toList();
  }

  private View.Row row(Item item) {
    return switch (item) {
      case MembershipChange change -> bare(item, "notice", notice(change));
      case Message message ->
          switch (message.legibility()) {
            case READABLE ->
                Content.in(message)
                    .map(content -> readable(message, content))
                    .orElseGet(() -> bare(item, "unreadable", ""));
            case AWAITING_KEY -> bare(item, "locked", "");
            case UNREADABLE -> bare(item, "unreadable", "");
            case ERASED -> bare(item, "erased", "");
          };
    };
  }

  private String notice(MembershipChange change) {
    return isolated(people.of(change.sender()))
        + " "
        + Transcript.describe(change, user -> isolated(people.of(user)));
  }

  /** Between Unicode's isolates, so that a right-to-left name cannot reorder the sentence. */
  private static String isolated(View.Person person) {
    return "%c%s%c".formatted(0x2068, person.name(), 0x2069);
  }

  private View.Row bare(Item item, String kind, String text) {
    return new View.Row(
        item.index(),
        item.hash().toString(),
        kind,
        people.of(item.sender()),
        text,
        0,
        View.Body.NONE);
  }

  private View.Row readable(Message message, Content content) {
    View.Body body =
        new View.Body(
            content.urgent(),
            Excerpts.fileOf(content),
            content.cites().map(citation -> cited(citation, message)).orElse(null),
            message.crossed() && !content.isAcknowledgement() ? crossing(message) : null,
            annotations.correctionsOf(message),
            annotations.acknowledgementsOf(message));
    return new View.Row(
        message.index(),
        message.hash().toString(),
        "message",
        people.of(message.sender()),
        Legible.text(content.text()),
        Excerpts.writtenAt(message),
        body);
  }

  private View.Citation cited(Citation citation, Message by) {
    Optional<Message> original =
        citation.index() < by.index()
            ? find(citation.index()).filter(citation::matches)
            : Optional.empty();
    boolean ofAnother = original.filter(it -> !it.author().equals(by.author())).isPresent();
    Citation.Kind kind =
        citation.kind() == Citation.Kind.CORRECTION && ofAnother
            ? Citation.Kind.REPLY
            : citation.kind();
    return new View.Citation(
        kind.name().toLowerCase(Locale.ROOT),
        citation.index(),
        original.map(Excerpts::of).orElse(null),
        original.filter(it -> !annotations.correctionsOf(it).isEmpty()).isPresent());
  }

  /** Not having seen an acknowledgement changes the meaning of nothing, so those are left out. */
  private View.@Nullable Crossing crossing(Message message) {
    // None are listed if they are far back or not on this device, and the warning still stands.
    List<Long> listed = crossedBy.apply(message);
    List<Long> unseen =
        listed.stream().filter(index -> !annotations.isAcknowledgement(index)).toList();
    if (unseen.isEmpty() && !listed.isEmpty()) {
      return null;
    }
    List<View.Excerpt> latest =
        unseen.subList(Math.max(0, unseen.size() - CROSSED_QUOTED), unseen.size()).stream()
            .flatMap(index -> find(index).stream())
            .map(Excerpts::of)
            .toList();
    return new View.Crossing(unseen.size(), latest);
  }

  /** Never from the relay: a citation of something ancient must not hold up the timeline. */
  private Optional<Message> find(long index) {
    if (index >= oldestOnDevice && !atHand.containsKey(index)) {
      Items.between(conversation, index, index).forEach(item -> atHand.put(index, item));
    }
    return atHand.get(index) instanceof Message message ? Optional.of(message) : Optional.empty();
  }
}

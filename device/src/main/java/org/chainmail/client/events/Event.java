package org.chainmail.client.events;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.protocol.ConversationId;

/**
 * Something that a program which follows all of a device's conversations must hear of.
 *
 * @param position just after it
 * @param atMillis when the device gave it its position, by its own clock
 * @param message as it reads now, for the first three kinds
 * @param successor for {@link Kind#RESTORED}
 * @param about the messages that {@link Kind#DISOWNED} means
 */
public record Event(
    Position position,
    long atMillis,
    ConversationId conversation,
    Kind kind,
    Optional<Message> message,
    Optional<ConversationId> successor,
    Spans about) {

  /**
   * Some events, in order.
   *
   * @param next where to go on from, even if there are no events
   * @param passed the entries that these events have gone past, but for messages without a key
   */
  public record Batch(List<Event> events, Position next, Map<ConversationId, Spans> passed) {}

  /** They are stored by their order, so a new one goes last. */
  public enum Kind {
    MESSAGE(""),
    /** The key has come for a message that may have been given without its text. */
    UNLOCKED(""),
    /** One of the user's own alerts may stand differently. */
    ALERT(""),
    /** The conversation goes on in a successor, whose messages come after this. */
    RESTORED(""),
    TAMPER_ALARM(
        "TAMPER ALARM: an entry did not verify, and was not shown. Confirm anything urgent by other means, and tell your security team."),
    FORKED("TAMPER ALARM: the conversation is forked, and so frozen."),
    MESSAGES_MISSING("MESSAGES MISSING: entries were saved that the relay has not supplied."),
    NOT_A_MEMBER("You are not a member, so nothing more will come unless you are added again."),
    DISOWNED(Message.DISOWNED + "."),
    DELAYED("Its messages wait for a key, or for the relay to supply earlier ones."),
    EARLIER_PART_MISSING(
        "MESSAGES MISSING: this continues a conversation after a restore, and this device lacks the end of that. It may come later, or if you have left, when you are added again."),
    OUT_OF_ORDER(
        "OUT OF ORDER: this part's next messages are from before a restore, and later ones have been given already.");

    private final String warning;

    Kind(String warning) {
      this.warning = warning;
    }

    public boolean warns() {
      return !warning.isEmpty();
    }
  }

  /** In words, if it is one of the kinds that warn. */
  public Optional<String> warning() {
    return Optional.of(kind.warning)
        .filter(_ -> kind.warns())
        .map(it -> about.isEmpty() ? it : about + ": " + it);
  }

  /** The same whenever it is given. For a message that holds on any device. */
  public String id() {
    return switch (kind) {
      case MESSAGE -> "message_" + message.orElseThrow().hash();
      case UNLOCKED -> "unlocked_" + message.orElseThrow().hash();
      default -> "event_" + position;
    };
  }
}

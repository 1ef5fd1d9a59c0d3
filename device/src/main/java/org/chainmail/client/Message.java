package org.chainmail.client;

import java.util.Optional;
import java.util.OptionalLong;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * A message whose signature, link and rules have been verified.
 *
 * @param letter what it says, if this device could decrypt it
 * @param crossed whether someone else's message came before it that its author had not seen
 * @param overstated whether its author claimed to have seen more than their device had verified
 * @param miscorrects whether it claims to correct what is not an earlier message of its author
 * @param disowned whether it came from a revoked device too late for any member to vouch for it, or
 *     from someone whom only such a device admitted. Nobody should act on it. Members can settle
 *     this otherwise later, which changes the conversation
 * @param arrival when it reached this device, unless that bears out its time of writing
 * @param cameAtOnce whether this device is sure that it had it within two minutes of that time
 * @param overtakenBy a message that its author wrote later, and that landed first
 * @param crossedOnlyErased whether all that it crossed is erased, and so may have been remarks
 * @param completion its content with what it keeps from versions that its device did not know of
 */
public record Message(
    ConversationId conversation,
    long index,
    Hash hash,
    Certificate sender,
    Legibility legibility,
    Optional<Letter> letter,
    boolean crossed,
    boolean overstated,
    boolean miscorrects,
    boolean disowned,
    Optional<Arrival> arrival,
    boolean cameAtOnce,
    OptionalLong overtakenBy,
    boolean crossedOnlyErased,
    Optional<Content> completion)
    implements Item {

  public static final String DISOWNED =
      "FROM A REVOKED DEVICE: do not act on it unless its author confirms it";

  /** The end of the year 9999, past which not every interface can write a date. */
  private static final long LATEST_MILLIS = 253_402_300_799_000L;

  public enum Legibility {
    READABLE,
    /** This device has asked for the key. Read the message again when the conversation changes. */
    AWAITING_KEY,
    /** Its sender posted something that does not decrypt. */
    UNREADABLE,
    /** It is a post that this release cannot read. A later one may. */
    UNKNOWN_FORM,
    /** An admin ordered its body erased. */
    ERASED,
    /** The relay gave a former member no body. Any order to erase lies past what they may read. */
    NOT_SUPPLIED
  }

  public enum Timing {
    /** As far as this device can tell. */
    ON_TIME,
    /** It was held up on its way, or its sender's clock is slow. */
    LATE,
    /** It arrived before its time of writing, so its sender's clock is fast. */
    AHEAD
  }

  public Message {
    if (letter.filter(it -> Content.isOfUnknownForm(it.payload())).isPresent()) {
      legibility = Legibility.UNKNOWN_FORM;
    }
  }

  /** One that nothing overtook. */
  public Message(
      ConversationId conversation,
      long index,
      Hash hash,
      Certificate sender,
      Legibility legibility,
      Optional<Letter> letter,
      boolean crossed,
      boolean overstated,
      boolean miscorrects,
      boolean disowned,
      Optional<Arrival> arrival) {
    this(
        conversation,
        index,
        hash,
        sender,
        legibility,
        letter,
        crossed,
        overstated,
        miscorrects,
        disowned,
        arrival,
        false,
        OptionalLong.empty(),
        false,
        Optional.empty());
  }

  public UserId author() {
    return sender.subject();
  }

  public Optional<Payload> payload() {
    return letter.map(Letter::payload);
  }

  /**
   * Its text, urgency, citation and file, as far as they count: a disowned message is not urgent
   * and corrects nothing. Empty if it is unreadable, or of a program's own type.
   */
  public Optional<Content> content() {
    return completion
        .or(() -> payload().flatMap(Content::in))
        .map(it -> miscorrects || disowned ? it.correctingNothing() : it)
        .map(it -> disowned ? new Content(it.text(), false, it.cites(), it.file()) : it);
  }

  /** The same entry, read as holding other content, which may be more than fits in a payload. */
  public Message saying(Content content) {
    return new Message(
        conversation,
        index,
        hash,
        sender,
        legibility,
        letter,
        crossed,
        overstated,
        miscorrects,
        disowned,
        arrival,
        cameAtOnce,
        overtakenBy,
        crossedOnlyErased,
        Optional.of(content));
  }

  /** All of its {@link #content} as text, such as "[urgent] [corrects #12] 5 mg". */
  public Optional<String> text() {
    return content().map(it -> (disowned ? "[" + DISOWNED + "] " : "") + it.describe());
  }

  /** Whether it says that its author reads nothing here, so that it answers and crosses nothing. */
  public boolean isFromFeed() {
    return letter.filter(Letter::isFromFeed).isPresent();
  }

  /** As its sender's device claims, or zero if it is not readable. */
  public long writtenAtMillis() {
    return Math.min(letter.map(Letter::writtenAtMillis).orElse(0L), LATEST_MILLIS);
  }

  public Timing timing() {
    if (arrival.isEmpty() || letter.isEmpty()) {
      return Timing.ON_TIME;
    }
    if (writtenAtMillis() > arrival.get().atMillis()) {
      return Timing.AHEAD;
    }
    return arrival.get().awaited() ? Timing.LATE : Timing.ON_TIME;
  }

  /** Its one time, which is the same on every device. {@link #timing} says when to doubt it. */
  public long atMillis() {
    return writtenAtMillis();
  }

  /**
   * Since when it has been news here, for ordering lists and counting patience. That is its time,
   * unless this device knows that it was saved at another.
   */
  public long newsSinceMillis() {
    return timing() == Timing.ON_TIME ? atMillis() : arrivedAtMillis();
  }

  /** When it reached this device, to within two minutes, whatever its sender's clock says. */
  public long arrivedAtMillis() {
    return arrival.map(Arrival::atMillis).orElseGet(this::writtenAtMillis);
  }
}

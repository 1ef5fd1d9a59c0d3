package org.chainmail.client;

import java.util.Optional;
import org.chainmail.client.crypto.Letter;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * A message whose signature, link and rules have been verified.
 *
 * @param letter what it says, if it is {@link Legibility#READABLE}
 * @param crossed whether someone else's message landed between what its author had seen and it
 * @param overstated whether its author claimed to have seen more than their device had verified
 */
public record Message(
    ConversationId conversation,
    long index,
    Hash hash,
    Certificate sender,
    Legibility legibility,
    Optional<Letter> letter,
    boolean crossed,
    boolean overstated)
    implements Item {

  public enum Legibility {
    READABLE,
    /** This device has asked for the key. Read the message again when the conversation changes. */
    AWAITING_KEY,
    /** Its sender posted something that does not decrypt. */
    UNREADABLE,
    /** An admin ordered its body erased. */
    ERASED
  }

  public UserId author() {
    return sender.subject();
  }

  public Optional<Payload> payload() {
    return letter.map(Letter::payload);
  }

  /** Empty unless it is readable, plain text. */
  public Optional<String> text() {
    return payload().flatMap(Payload::text);
  }
}

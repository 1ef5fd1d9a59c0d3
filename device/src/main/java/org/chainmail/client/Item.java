package org.chainmail.client;

import java.util.List;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;

/** A verified entry that people see: a message, or a change of members. */
public sealed interface Item permits Message, MembershipChange {
  ConversationId conversation();

  long index();

  Hash hash();

  /** The device that signed it. Its subject is the user. */
  Certificate sender();

  static List<Message> messagesIn(List<Item> items) {
    return items.stream().filter(Message.class::isInstance).map(Message.class::cast).toList();
  }
}

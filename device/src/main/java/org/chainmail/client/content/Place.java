package org.chainmail.client.content;

import org.chainmail.client.Item;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/** Where an entry lies in a history that restores may have divided into parts. */
public record Place(ConversationId part, long index) {
  public static Place of(Item item) {
    return new Place(item.conversation(), item.index());
  }

  static Place read(Decoder in) {
    return new Place(ConversationId.read(in), in.u64());
  }

  void write(Encoder out) {
    part.write(out).u64(index);
  }
}

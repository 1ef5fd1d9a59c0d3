package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Link;
import org.chainmail.wire.Protos;

/** An entry, still encoded, and its link. */
public record CommittedEntry(Link link, ByteString encoded) {
  byte[] encode() {
    byte[] entry = encoded.toByteArray();
    int size = Hash.BYTES * (1 + link.subtrees().size()) + 8 + entry.length;
    return link.write(new Encoder(size)).blob(entry).toBytes();
  }

  static CommittedEntry decode(byte[] record) {
    return Decoder.whole(
        record, "stored entry", in -> new CommittedEntry(Link.read(in), Protos.bytes(in.blob())));
  }

  /** Only a message has a body that can be erased. */
  CommittedEntry withBodyErased(ConversationId conversation) {
    Entry entry = entry(conversation);
    return entry.header().kind() == Kind.MESSAGE && !entry.isErased()
        ? new CommittedEntry(link, Protos.bytes(entry.withBodyErased().encode()))
        : this;
  }

  public Entry entry(ConversationId conversation) {
    return Entry.decode(conversation, encoded.toByteArray());
  }
}

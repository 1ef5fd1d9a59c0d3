package org.chainmail.web.worker;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;

/** The kinds of row in a browser's table. Only keys can be read on disk: ids, indexes and times. */
enum Shelf {
  /** A conversation: its head's index, whether it is unfinished, and when it last changed. */
  LISTING('L'),
  /** A conversation and a part's number: that part of its view. */
  VIEW('V'),
  /** A conversation and an index: the previous hash, the link and the entry. */
  ENTRY('E'),
  /** A conversation and the index of an entry that changes the roster: nothing. */
  ROSTER('R'),
  /** A send that is pending or was set back: its place in the outbox, and the send. */
  OPEN_SEND('O'),
  /** A send that was saved as it was meant to be: the send. */
  SAVED_SEND('S'),
  /** When a saved send was written, and its id: that id. */
  SAVED_AT('T'),
  /** A disguised name: the note. */
  NOTE('N');

  private final byte tag;

  Shelf(char tag) {
    this.tag = (byte) tag;
  }

  Encoder key() {
    return new Encoder(48).u8(tag);
  }

  byte[] key(byte[] id) {
    return key().raw(id).toBytes();
  }

  byte[] key(ConversationId conversation, long number) {
    return conversation.write(key()).u64(number).toBytes();
  }

  static byte[] idIn(byte[] key) {
    return Arrays.copyOfRange(key, 1, key.length);
  }

  static long numberIn(byte[] key) {
    return Longs.fromByteArray(Arrays.copyOfRange(key, key.length - Long.BYTES, key.length));
  }
}

package org.chainmail.witness;

import com.google.protobuf.ByteString;

/** A notice that is shared by all who are owed it. */
final class EncodedNotice {
  private final int partition;
  private final ByteString bytes;
  private boolean superseded;

  EncodedNotice(int partition, ByteString bytes) {
    this.partition = partition;
    this.bytes = bytes;
  }

  int partition() {
    return partition;
  }

  ByteString bytes() {
    return bytes;
  }

  /** Whoever has yet to be sent it is owed a newer one, or is no longer a member. */
  void supersede() {
    superseded = true;
  }

  boolean isSuperseded() {
    return superseded;
  }
}

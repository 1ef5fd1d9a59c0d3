package org.chainmail.witness;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import org.chainmail.wire.witness.Bulletin;

/** A notice that is shared by all who are owed it. */
final class EncodedNotice {
  private final OwnerLink source;
  private final int size;
  private final byte[] field;
  private boolean superseded;

  EncodedNotice(OwnerLink source, ByteString notice) {
    this.source = source;
    size = CodedOutputStream.computeBytesSize(Bulletin.NOTICES_FIELD_NUMBER, notice);
    field = new byte[size];
    try {
      CodedOutputStream.newInstance(field).writeBytes(Bulletin.NOTICES_FIELD_NUMBER, notice);
    } catch (IOException e) {
      throw new IllegalStateException("the notice's size was miscounted", e);
    }
  }

  OwnerLink source() {
    return source;
  }

  int size() {
    return size;
  }

  /** As a field of a bulletin. */
  byte[] field() {
    return field;
  }

  /** Whoever has yet to be sent it is owed a newer one, or is no longer a member. */
  void supersede() {
    superseded = true;
  }

  boolean isSuperseded() {
    return superseded;
  }
}

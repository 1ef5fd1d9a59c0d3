package org.chainmail.connectors.hl7;

import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/** A passage of a report: a part of its heading, or one result with its notes. */
record Piece(Hash report, int number) {
  static final int PATIENT = 0;
  static final int TITLE = 1;
  static final int NOTES = 2;
  static final int FIRST_RESULT = 3;

  boolean isResult() {
    return number >= FIRST_RESULT;
  }

  Piece beside(int other) {
    return new Piece(report, other);
  }

  static Piece read(Decoder in) {
    return new Piece(in.hash(), in.u32());
  }

  Encoder write(Encoder out) {
    return out.hash(report).u32(number);
  }
}

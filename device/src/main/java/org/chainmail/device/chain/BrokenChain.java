package org.chainmail.device.chain;

import org.chainmail.protocol.Fault;
import org.chainmail.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** The relay supplied something that no honest relay could have. */
public final class BrokenChain extends Exception {
  private static final long serialVersionUID = 1;

  private final long index;

  /** The reason is a clause that follows "because". */
  public BrokenChain(long index, String reason) {
    this(index, reason, null);
  }

  /** For what does not parse, which may yet turn out to be of a later form. */
  public BrokenChain(long index, String reason, @Nullable MalformedException cause) {
    super(reason, cause, false, false);
    this.index = index;
  }

  public BrokenChain(long index, Fault fault) {
    this(index, fault.explanation());
  }

  public static BrokenChain receiptAt(long index) {
    return new BrokenChain(index, "its receipt is for another history");
  }

  public static BrokenChain holeAt(long index) {
    return new BrokenChain(index, "the answer to a read skipped it");
  }

  public long index() {
    return index;
  }

  String reason() {
    return String.valueOf(getMessage());
  }
}

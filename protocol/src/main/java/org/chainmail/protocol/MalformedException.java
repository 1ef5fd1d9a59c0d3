package org.chainmail.protocol;

import java.util.Optional;
import java.util.function.Supplier;

/** Bytes or values that are not a valid encoding, or are past a limit. The message names which. */
public sealed class MalformedException extends IllegalArgumentException permits LaterFormException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }

  public static void requireAtMost(long value, long limit, String what) {
    if (value > limit) {
      throw new MalformedException(what + " is " + value + ", over the limit of " + limit);
    }
  }

  /** For input whose being malformed is no worse than its being absent. */
  public static <T> Optional<T> orEmpty(Supplier<Optional<T>> read) {
    try {
      return read.get();
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }
}

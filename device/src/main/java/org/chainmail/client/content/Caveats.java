package org.chainmail.client.content;

import java.util.List;
import java.util.function.LongFunction;
import org.chainmail.client.Message;

/** A message's {@link Caution}s, for interfaces that show only text. */
public final class Caveats {
  private Caveats() {}

  /** Short phrases, which hold nothing that a sender wrote. {@code time} writes out a moment. */
  public static List<String> of(
      Message message, Annotations annotations, LongFunction<String> time) {
    return Caution.allOf(message, annotations).stream().map(it -> it.phrase(time)).toList();
  }
}

package org.chainmail.web.patch;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.web.compiler.Patch;

/** TeaVM's own forgets what it has seen whenever its source pauses, as a flattened one does. */
@Patch("java.util.stream.impl.SimpleStreamImpl")
public final class SimpleStreamImplPatch {
  private SimpleStreamImplPatch() {}

  public static <T> Stream<T> distinct(Stream<T> stream) {
    Set<T> seen = new HashSet<>();
    return stream.filter(seen::add);
  }
}

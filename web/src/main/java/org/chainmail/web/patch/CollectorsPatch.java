package org.chainmail.web.patch;

import java.util.stream.Collector;
import java.util.stream.Collectors;
import org.chainmail.web.compiler.Patch;

/** TeaVM's own drops the separators after empty first elements. */
@Patch("java.util.stream.Collectors")
public final class CollectorsPatch {
  private CollectorsPatch() {}

  @Patch.Static
  public static Collector<CharSequence, ?, String> joining(
      CharSequence separator, CharSequence prefix, CharSequence suffix) {
    return Collectors.collectingAndThen(
        Collectors.<CharSequence>toList(), all -> prefix + String.join(separator, all) + suffix);
  }
}

package org.chainmail.web.patch;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.chainmail.web.compiler.Patch;

/** What TeaVM lacks. */
@Patch("java.util.Collections")
public final class CollectionsPatch {
  private CollectionsPatch() {}

  @Patch.Static
  public static <K, V> NavigableMap<K, V> emptyNavigableMap() {
    return new TreeMap<>();
  }
}

package org.chainmail.web.patch;

import java.util.Map;
import java.util.Objects;
import org.chainmail.web.compiler.Patch;

/** TeaVM's own counts a removal that fails as a use of the entry. */
@Patch("java.util.LinkedHashMap")
public final class LinkedHashMapPatch {
  private LinkedHashMapPatch() {}

  public static boolean remove(Map<?, ?> map, Object key, Object value) {
    return map.entrySet()
        .removeIf(it -> Objects.equals(it.getKey(), key) && Objects.equals(it.getValue(), value));
  }
}

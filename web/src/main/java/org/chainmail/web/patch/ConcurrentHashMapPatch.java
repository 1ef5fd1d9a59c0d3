package org.chainmail.web.patch;

import java.util.Map;
import java.util.function.Function;
import org.chainmail.web.compiler.Patch;
import org.jspecify.annotations.Nullable;

/** TeaVM's own stores a null. A worker has one thread. */
@Patch("java.util.concurrent.ConcurrentHashMap")
public final class ConcurrentHashMapPatch {
  private ConcurrentHashMapPatch() {}

  public static <K, V> @Nullable V computeIfAbsent(
      Map<K, V> map, K key, Function<K, @Nullable V> compute) {
    V value = map.containsKey(key) ? map.get(key) : compute.apply(key);
    if (value != null) {
      map.put(key, value);
    }
    return value;
  }
}

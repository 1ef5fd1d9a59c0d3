package org.chainmail.web.patch;

import java.util.AbstractMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import org.chainmail.web.compiler.Patch;
import org.jspecify.annotations.Nullable;

/** TeaVM's own throw if the view is empty. */
@Patch("java.util.TreeMap$MapView")
public final class TreeMapMapViewPatch {
  private TreeMapMapViewPatch() {}

  public static <K, V> Map.@Nullable Entry<K, V> firstEntry(NavigableMap<K, V> view) {
    Iterator<Map.Entry<K, V>> entries = view.entrySet().iterator();
    return entries.hasNext() ? new AbstractMap.SimpleImmutableEntry<>(entries.next()) : null;
  }

  public static <K, V> Map.@Nullable Entry<K, V> lastEntry(NavigableMap<K, V> view) {
    return firstEntry(view.descendingMap());
  }
}

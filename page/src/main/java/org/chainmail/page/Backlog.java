package org.chainmail.page;

import java.util.LinkedHashSet;

/** A queue that holds each key once, so that it stays small however slowly it is read. */
final class Backlog<K> {
  private final LinkedHashSet<K> keys = new LinkedHashSet<>();

  void add(K key) {
    keys.add(key);
  }

  /** Ahead of all that wait. */
  void addFirst(K key) {
    keys.addFirst(key);
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  K take() {
    return keys.removeFirst();
  }
}

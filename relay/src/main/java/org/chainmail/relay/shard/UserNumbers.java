package org.chainmail.relay.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Numbers names from 0, with no gaps. Every replica looks up every recipient of every message, and
 * a map of strings waited for memory five times for each. This has two small arrays. Thread-safe.
 */
final class UserNumbers {
  static final int NONE = -1;

  /** A record is the two halves of its number, the name's length, and the name. */
  private static final int LENGTH_AT = 2;

  private static final int NAME_AT = 3;

  /**
   * Only ever added to, and replaced when full.
   *
   * @param index open-addressed. A word is a name's hash above where its record begins, or 0.
   */
  private record Table(AtomicLongArray index, char[] records) {}

  private final List<String> names = new ArrayList<>();
  private volatile Table table = new Table(new AtomicLongArray(16), new char[64]);
  private volatile int count;
  private int end = 1;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  int count() {
    return count;
  }

  synchronized String nameOf(int number) {
    return names.get(number);
  }

  int find(String name) {
    Table now = table;
    int mask = now.index.length() - 1;
    for (int place = homeOf(name.hashCode(), mask); ; place = (place + 1) & mask) {
      long word = now.index.get(place);
      int at = (int) word;
      if (word == 0) {
        return NONE;
      } else if (word >> Integer.SIZE == name.hashCode() && holds(now.records, at, name)) {
        return now.records[at] << Character.SIZE | now.records[at + 1];
      }
    }
  }

  /**
   * Brings what {@link #find} will read into the processor's cache, for the names of these hashes.
   */
  void prefetch(int[] hashes) {
    Table now = table;
    int mask = now.index.length() - 1;
    int[] records = new int[hashes.length];
    for (int i = 0; i < hashes.length; i++) {
      records[i] = (int) now.index.get(homeOf(hashes[i], mask));
    }
    int sum = 0;
    for (int at : records) {
      sum += now.records[at];
    }
    fetched = sum;
  }

  int findOrAdd(String name) {
    int known = find(name);
    return known != NONE ? known : add(name);
  }

  private synchronized int add(String name) {
    int known = find(name);
    if (known != NONE) {
      return known;
    }
    int number = names.size();
    int length = NAME_AT + name.length();
    if (2 * number >= table.index.length() || end + length > table.records.length) {
      table = grown(end + length);
    }
    char[] records = table.records;
    records[end] = (char) (number >>> Character.SIZE);
    records[end + 1] = (char) number;
    records[end + LENGTH_AT] = (char) name.length();
    name.getChars(0, name.length(), records, end + NAME_AT);
    insert(table.index, (long) name.hashCode() << Integer.SIZE | end);
    end += length;
    names.add(name);
    count = names.size();
    return number;
  }

  private Table grown(int characters) {
    AtomicLongArray index = new AtomicLongArray(4 * Integer.highestOneBit(names.size() + 4));
    for (int place = 0; place < table.index.length(); place++) {
      if (table.index.get(place) != 0) {
        insert(index, table.index.get(place));
      }
    }
    return new Table(index, Arrays.copyOf(table.records, 2 * characters));
  }

  private static void insert(AtomicLongArray index, long word) {
    int mask = index.length() - 1;
    int place = homeOf((int) (word >> Integer.SIZE), mask);
    while (index.get(place) != 0) {
      place = (place + 1) & mask;
    }
    index.set(place, word);
  }

  /** Names that differ only in a last digit have neighbouring hashes, which must not crowd. */
  private static int homeOf(int hash, int mask) {
    return (int) ((hash * 0x9e37_79b9_7f4a_7c15L) >>> Integer.SIZE) & mask;
  }

  private static boolean holds(char[] records, int at, String name) {
    boolean same = records[at + LENGTH_AT] == name.length();
    for (int i = 0; same && i < name.length(); i++) {
      same = records[at + NAME_AT + i] == name.charAt(i);
    }
    return same;
  }
}

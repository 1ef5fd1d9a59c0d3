package org.chainmail.web;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Seeded changes to collections, and what their views and streams then say, a line each. */
@SuppressWarnings({"BoxingComparator", "UnnecessaryAsync"}) // The calls themselves are under test.
final class CollectionStories extends Stories {
  private static final int KEYS = 24;

  private final NavigableMap<Long, Long> tree = new TreeMap<>();
  private final NavigableSet<Long> set = new TreeSet<>();
  private final SequencedMap<Long, Long> linked = new LinkedHashMap<>(16, 0.75f, true);
  private final Deque<Long> deque = new ArrayDeque<>(4);

  static String tell() {
    CollectionStories stories = new CollectionStories();
    for (int i = 0; i < 400; i++) {
      int kind = (int) stories.draw(12);
      long key = stories.draw(KEYS);
      stories.say("change " + kind, () -> stories.change(kind, key));
      stories.look(stories.draw(KEYS) - 1, stories.draw(2) == 0);
      stories.lookAtCopies(key);
      stories.lookAtEdges(key);
    }
    return stories.told();
  }

  private String change(int kind, long key) {
    switch (kind) {
      case 0 -> {
        tree.headMap(key / 3, true).clear();
        set.tailSet(key + KEYS / 2, false).clear();
        deque.removeIf(it -> it < key);
      }
      case 1 -> {
        tree.pollFirstEntry();
        set.pollLast();
        linked.pollFirstEntry();
        deque.pollFirst();
      }
      case 2 -> {
        tree.values().removeIf(it -> it % 7 == key % 7);
        linked.keySet().removeIf(it -> it % 5 == key % 5);
        deque.pollLast();
      }
      case 3, 4 -> {
        tree.remove(key);
        set.remove(key);
        linked.remove(key);
        linked.remove(key + 1, key + kind - 3);
        deque.remove(key);
      }
      case 5 -> {
        tree.computeIfAbsent(key, it -> it);
        linked.putFirst(key, key);
        deque.addFirst(key);
      }
      default -> {
        tree.put(key, key);
        set.add(key);
        linked.merge(key, key, Math::max);
        deque.addLast(key);
      }
    }
    return tree.keySet() + " " + set + " " + linked.keySet() + " " + deque;
  }

  private void look(long key, boolean included) {
    view("tail", () -> tree.tailMap(key, included).values());
    view("head", () -> tree.headMap(key, included).keySet());
    view("part", () -> tree.subMap(key, included, key + 9, !included).values());
    view("tail reversed", () -> tree.tailMap(key, included).reversed().values());
    view("descending head", () -> tree.descendingMap().headMap(key, included).values());
    view("set's tail", () -> set.tailSet(key, included));
    view("set's head descending", () -> set.headSet(key, included).descendingSet());
    view("linked", () -> linked.keySet());
    view("linked reversed", () -> linked.reversed().values());
    view("filtered", () -> Maps.filterKeys(tree, it -> it != key).keySet());
    say(
        "filtered entries",
        () ->
            Maps.filterKeys(linked, it -> it != key).entrySet().stream()
                .map(Map.Entry::getKey)
                .toList());
    say("no limit", () -> set.stream().flatMap(Stream::of).limit(Integer.MAX_VALUE).toList());
    view("deque", () -> deque);
    view(
        "list's end reversed",
        () -> List.copyOf(deque).subList(deque.size() / 2, deque.size()).reversed());
    say("nearest", () -> tree.floorKey(key) + " " + tree.higherKey(key) + " " + set.ceiling(key));
    say("concat", () -> Stream.concat(deque.stream().flatMap(Stream::of), set.stream()).toList());
    say("flat", () -> set.stream().flatMap(it -> Stream.of(it, it)).skip(1).limit(9).toList());
    say("sorted", () -> deque.stream().filter(it -> it > key).distinct().sorted().toList());
    say("flat sorted", () -> set.stream().flatMap(it -> Stream.of(it, -it)).sorted().toList());
    say("flat distinct", () -> deque.stream().flatMap(Stream::of).distinct().toList());
    say("concat distinct", () -> Stream.concat(deque.stream(), set.stream()).distinct().toList());
    say("while", () -> deque.stream().dropWhile(it -> it < key).takeWhile(it -> it > 3).toList());
    say(
        "count",
        () -> set.stream().flatMap(it -> Stream.of(it, it)).filter(it -> it > key).count());
    say(
        "any",
        () ->
            Stream.concat(set.stream(), deque.stream())
                .filter(it -> it > key)
                .findFirst()
                .orElse(-1L));
  }

  /** Each starts from what the deque holds, which has repeats and no order. */
  private void lookAtCopies(long key) {
    say(
        "list",
        () -> {
          List<Long> list = new ArrayList<>(deque);
          list.subList(0, list.size() / 3).clear();
          list.removeIf(it -> it % 4 == key % 4);
          list.addAll(list.size() / 2, set);
          list.sort(Comparator.comparing((Long it) -> it % 5).reversed());
          return list.reversed();
        });
    say(
        "hashed",
        () -> {
          Map<Long, Long> counts = new HashMap<>();
          deque.forEach(it -> counts.merge(it << 32, 1L, Long::sum));
          counts.entrySet().removeIf(it -> it.getKey() % 3 == 0);
          counts.compute(key << 32, (_, old) -> old == null ? Long.valueOf(7) : null);
          counts.replaceAll((_, count) -> count + 1);
          return new TreeMap<>(counts);
        });
    say(
        "linked set",
        () -> {
          LinkedHashSet<Long> keys = new LinkedHashSet<>(deque);
          keys.addFirst(key);
          keys.retainAll(set);
          keys.addLast(key + 1);
          return keys.removeFirst() + " " + keys;
        });
    say(
        "priority",
        () -> {
          Queue<Long> queue = new PriorityQueue<>(deque);

          return Stream.generate(queue::poll).limit(queue.size()).toList();
        });
    say(
        "grouped",
        () ->
            deque.stream()
                .collect(Collectors.groupingBy(it -> it % 3, TreeMap::new, Collectors.toList())));
    say(
        "longs",
        () ->
            Arrays.toString(
                LongStream.rangeClosed(0, key)
                    .flatMap(it -> LongStream.of(it, it))
                    .filter(deque::contains)
                    .toArray()));
    say(
        "greatest",
        () ->
            deque.stream().max(Comparator.comparing(it -> it % 4)).orElse(-1L)
                + " "
                + deque.stream().min(Comparator.comparing(it -> it % 4)).orElse(-1L));
  }

  private void view(String name, Supplier<Collection<Long>> view) {
    say(name + "'s size", () -> view.get().size() + " " + view.get().isEmpty());
    say(name + " copied", () -> new ArrayList<>(view.get()));
    say(name + " streamed", () -> view.get().stream().map(it -> it).toList());
  }

  private void lookAtEdges(long key) {
    say("part's last", () -> tree.subMap(key - 3, true, key, false).lastEntry());
    say("part's first", () -> tree.subMap(key, false, key + 3, true).firstEntry());
    say("empty copy", () -> Map.copyOf(tree.headMap(key / 4)).get(key));
    say(
        "nothing computed",
        () -> {
          Map<Long, Long> map = new ConcurrentHashMap<>();
          return map.computeIfAbsent(key, tree::get) + " " + map.size();
        });
    say(
        "copied on write",
        () -> {
          List<Long> list = new CopyOnWriteArrayList<>(deque);
          return list.removeIf(it -> it < key) + " " + List.copyOf(list);
        });
    say(
        "iterated",
        () -> {
          List<Long> asked = new ArrayList<>();
          UnaryOperator<Long> step = it -> asked.add(it) ? it + 1 : it;
          return Stream.iterate(key, it -> it < 9, step).limit(3).toList()
              + " "
              + Stream.iterate(key, step).limit(2).toList()
              + asked;
        });
    say("cast", () -> (int) (1e9 * (double) (key - 9)) + " " + (long) (2e18 * (double) (key - 9)));
    say("out of bounds", () -> elementOrZero(new int[8], (int) key - 4, key % 2 == 0));
  }

  /** The read is reached both with and without the comparison holding. */
  private static int elementOrZero(int[] all, int at, boolean anyway) {
    return at < all.length || anyway ? all[at] : 0;
  }
}

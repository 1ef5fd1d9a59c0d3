package org.chainmail.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** The seconds that each test class took. They choose the order, and never an outcome. */
final class Times {
  private final Map<String, Long> secondsByClass = new ConcurrentSkipListMap<>();

  static Times read(Path file) throws IOException {
    Times times = new Times();
    for (String line : Files.readAllLines(file)) {
      String[] cells = line.split("\t", 2);
      times.secondsByClass.put(cells[0], Long.parseLong(cells[1]));
    }
    return times;
  }

  void write(Path file) throws IOException {
    Files.write(
        file,
        secondsByClass.entrySet().stream().map(it -> it.getKey() + "\t" + it.getValue()).toList());
  }

  void put(TestClass tests, long seconds) {
    secondsByClass.put(tests.name(), seconds);
  }

  /** A class with no time yet may be long, so it goes first. */
  List<TestClass> longestFirst(List<TestClass> classes) {
    Comparator<TestClass> byTime =
        Comparator.comparing(it -> secondsByClass.getOrDefault(it.name(), Long.MAX_VALUE));
    return classes.stream().sorted(byTime.reversed()).toList();
  }

  boolean isKnownToExceed(TestClass tests, long seconds) {
    return secondsByClass.getOrDefault(tests.name(), 0L) > seconds;
  }
}

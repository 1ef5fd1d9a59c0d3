package org.chainmail.suite;

import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;

/** What came of some tests. One that is expected to fail counts as skipped. */
record Outcome(long passed, long skipped, List<String> failures) implements Serializable {
  static final Outcome NONE = new Outcome(0, 0, List.of());

  static Outcome failure(String report) {
    return new Outcome(0, 0, List.of(report));
  }

  Outcome plus(Outcome other) {
    return new Outcome(
        passed + other.passed,
        skipped + other.skipped,
        Stream.concat(failures.stream(), other.failures.stream()).toList());
  }

  boolean isClean() {
    return failures.isEmpty() && passed > 0;
  }

  String line() {
    return "%d passed, %d failed, %d skipped".formatted(passed, failures.size(), skipped);
  }
}

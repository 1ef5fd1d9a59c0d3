package org.chainmail.web;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Seeded calls to the library, and a line for each answer, which a JVM and a browser compare. */
abstract class Stories {
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> lines = new ArrayList<>();

  long draw(int bound) {
    return (random.nextLong() >>> 1) % bound;
  }

  void say(String name, Supplier<Object> answer) {
    try {
      lines.add(name + ": " + answer.get());
    } catch (RuntimeException e) {
      lines.add(name + ": fails");
    }
  }

  String told() {
    return String.join("\n", lines);
  }
}

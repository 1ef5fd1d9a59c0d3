package org.chainmail.suite;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Runs test classes from any number of threads. JVMs are used again, since warming one is dear. */
final class Forks {
  /** A JVM keeps the ports of every cluster that it has made, and the suite has too few for all. */
  static final Duration USED_FOR = Duration.ofMinutes(5);

  private final int idleLimit;
  private final Duration usedFor;
  private final Deque<Fork> idleNewestFirst = new ConcurrentLinkedDeque<>();

  Forks(int idleLimit, Duration usedFor) {
    this.usedFor = usedFor;
    this.idleLimit = idleLimit;
  }

  Outcome run(TestClass tests) throws IOException, InterruptedException {
    Fork fork = take(tests.module());
    Outcome outcome;
    try {
      outcome = fork.run(tests.name());
    } catch (IOException | ClassNotFoundException lost) {
      fork.end();
      return Outcome.failure("%s: its JVM ended or hung (%s).".formatted(tests.name(), lost));
    }
    if (fork.age().compareTo(usedFor) > 0) {
      fork.end();
    } else {
      idleNewestFirst.addFirst(fork);
      endIdleOver(idleLimit);
    }
    return outcome;
  }

  private Fork take(Path module) throws IOException {
    for (Fork fork : List.copyOf(idleNewestFirst)) {
      if (fork.module().equals(module) && idleNewestFirst.remove(fork)) {
        return fork;
      }
    }
    return new Fork(module);
  }

  void endIdleOver(int kept) throws IOException, InterruptedException {
    while (idleNewestFirst.size() > kept) {
      Fork oldest = idleNewestFirst.pollLast();
      if (oldest != null) {
        oldest.end();
      }
    }
  }
}

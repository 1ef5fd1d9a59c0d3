package org.chainmail.lab.sim;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Runs consecutive seeds on several threads, and gives their results in order. */
final class Simulations extends AbstractIterator<Simulation.Result> {
  /** So that one long run leaves no thread idle. */
  private static final int AHEAD_PER_THREAD = 32;

  private final ExecutorService threads;
  private final int mostAhead;
  private final Queue<CompletableFuture<Simulation.Result>> ahead = new ArrayDeque<>();
  private long nextSeed;
  private int left;

  private Simulations(long firstSeed, int runs, int parallel) {
    threads = Executors.newFixedThreadPool(parallel, Thread.ofPlatform().daemon().factory());
    mostAhead = Math.clamp((long) parallel * AHEAD_PER_THREAD, 1, runs);
    nextSeed = firstSeed;
    left = runs;
  }

  static Iterable<Simulation.Result> of(long firstSeed, int runs, int parallel) {
    return () -> new Simulations(firstSeed, runs, parallel);
  }

  @Override
  protected Simulation.@Nullable Result computeNext() {
    for (; left > 0 && ahead.size() < mostAhead; left--) {
      long seed = nextSeed++;
      ahead.add(CompletableFuture.supplyAsync(() -> new Simulation(seed, null).run(), threads));
    }
    if (ahead.isEmpty()) {
      threads.shutdown();
      return endOfData();
    }
    return ahead.remove().join();
  }
}

package org.chainmail.lab.link;

import io.netty.channel.EventLoop;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The timer that all links on one event loop share. It rounds deadlines up to a tick, so the loop
 * wakes once a tick at most, however many packets are due. It also deals out their turns.
 */
public final class Ticker {
  static final long TICK_NANOS = 500_000;

  /** A turn that has waited this long goes first, or a busy loop would never come to it. */
  static final long OVERDUE_NANOS = 1_000_000_000;

  private static final int BRIEF_WORK_PER_TURNS = 8;

  private record Waiting(long sinceNanos, Runnable task) {}

  private final EventLoop loop;
  private final LongObjectHashMap<List<Runnable>> due = new LongObjectHashMap<>(128);
  private final Map<Turn, Queue<Waiting>> waiting = new EnumMap<>(Turn.class);
  private final SharedReads reads = new SharedReads();
  private boolean dealing;
  private LongConsumer onOverdue = _ -> {};

  public Ticker(EventLoop loop) {
    this.loop = loop;
  }

  public EventLoop loop() {
    return loop;
  }

  /** Is told how many nanoseconds each overdue turn has waited. Call it on the loop. */
  public void onOverdue(LongConsumer listener) {
    onOverdue = listener;
  }

  SharedReads reads() {
    return reads;
  }

  /** Runs a task no earlier than a value of {@link System#nanoTime}. Call it on the loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // Tasks catch what they throw.
  void at(long nanoTime, Runnable task) {
    long tick = Math.ceilDiv(nanoTime, TICK_NANOS);
    List<Runnable> tasks = due.get(tick);
    if (tasks == null) {
      tasks = new ArrayList<>();
      due.put(tick, tasks);
      loop.schedule(() -> fire(tick), tick * TICK_NANOS - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
    tasks.add(task);
  }

  private void fire(long tick) {
    due.remove(tick).forEach(Runnable::run);
    if (due.containsKey(tick + 1)) {
      loop.execute(() -> restUntil(tick + 1));
    }
  }

  /**
   * A loop that sleeps on its sockets is woken for each packet. On one machine the relay pays for
   * half of that, as it never would for a real device. So a busy loop reads them once a tick.
   */
  private void restUntil(long tick) {
    if (!dealing) {
      LockSupport.parkNanos(tick * TICK_NANOS - System.nanoTime());
    }
  }

  /** Runs a task now or, if it is not brief, when its turn comes. Call it on the loop. */
  void inTurn(Turn turn, Runnable task) {
    if (turn == Turn.BRIEF) {
      task.run();
      return;
    }
    waiting
        .computeIfAbsent(turn, _ -> new ArrayDeque<>())
        .add(new Waiting(System.nanoTime(), task));
    if (!dealing) {
      dealLater();
    }
  }

  /** Unlike a plain task, a timer lets the loop serve its sockets and other timers first. */
  private void dealLater() {
    dealing = true;
    long yieldedNanos = System.nanoTime();
    var _ = loop.schedule(() -> deal(endOfTurns(yieldedNanos)), 0, TimeUnit.NANOSECONDS);
  }

  /**
   * Turns get a part of the time that brief work has just had, so that it cannot starve them. With
   * as much, each round on a loop that is over half busy would be longer than the last.
   */
  private static long endOfTurns(long yieldedNanos) {
    long now = System.nanoTime();
    return now + (now - yieldedNanos) / BRIEF_WORK_PER_TURNS;
  }

  private void deal(long untilNanos) {
    Waiting next = takeNext(System.nanoTime());
    dealing = next != null;
    if (next != null) {
      try {
        next.task.run();
      } finally {
        // The device has queued its step by now, which is thus part of its turn.
        loop.execute(() -> dealOn(untilNanos));
      }
    }
  }

  /** The oldest if it is overdue, and otherwise the most urgent. */
  private @Nullable Waiting takeNext(long nowNanos) {
    Queue<Waiting> chosen = null;
    long longestNanos = OVERDUE_NANOS;
    for (Queue<Waiting> queue : waiting.values()) {
      long waitedNanos = queue.isEmpty() ? -1 : nowNanos - queue.element().sinceNanos;
      if (waitedNanos > longestNanos || (chosen == null && !queue.isEmpty())) {
        chosen = queue;
        longestNanos = Math.max(longestNanos, waitedNanos);
      }
    }
    if (longestNanos > OVERDUE_NANOS) {
      onOverdue.accept(longestNanos);
    }
    return chosen == null ? null : chosen.remove();
  }

  private void dealOn(long untilNanos) {
    if (System.nanoTime() - untilNanos < 0) {
      deal(untilNanos);
    } else {
      dealLater();
    }
  }
}

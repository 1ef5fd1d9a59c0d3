package org.chainmail.lab.sim.world;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.chainmail.lab.checker.Observation;
import org.jspecify.annotations.Nullable;

/** The simulated clock, all that is due on it, and the record of one run. For one thread. */
public final class World {
  private static final long START_MILLIS = Instant.parse("2027-01-01T07:00:00Z").toEpochMilli();

  /** Far more than any sound run takes. A loop that never lets time pass ends here. */
  private static final long MOST_STEPS = 20_000_000;

  private record Step(long dueNanos, long order, Runnable run) implements Comparable<Step> {
    @Override
    public int compareTo(Step other) {
      int byTime = Long.compare(dueNanos, other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Step> due = new PriorityQueue<>();
  private final Dice dice;
  private final List<Observation> events = new ArrayList<>();
  private final Hasher digest = Hashing.sha256().newHasher();
  private final @Nullable Consumer<String> trace;
  private long nowNanos;
  private long steps;
  private boolean halted;

  /** The thread whose task is running. */
  @Nullable SimulatedThread running;

  /** The trace, if there is one, is given a line for each event and frame. */
  public World(long seed, @Nullable Consumer<String> trace) {
    dice = new Dice(seed);
    this.trace = trace;
  }

  public Dice dice() {
    return dice;
  }

  public long nanoTime() {
    return nowNanos;
  }

  /** The true time, which a machine's own clock may differ from. */
  public long millis() {
    return START_MILLIS + nowNanos / 1_000_000;
  }

  /** Runs a task outside any process. */
  public void after(long delayNanos, Runnable task) {
    due.add(new Step(nowNanos + Math.max(0, delayNanos), steps++, task));
  }

  public void after(Duration delay, Runnable task) {
    after(delay.toNanos(), task);
  }

  public void runFor(Duration time) {
    long endNanos = nowNanos + time.toNanos();
    while (!halted && !due.isEmpty() && due.element().dueNanos <= endNanos) {
      Step next = due.remove();
      nowNanos = next.dueNanos;
      next.run.run();
      if (steps > MOST_STEPS) {
        halt("the world", "it is still busy after " + MOST_STEPS + " steps");
      }
    }
    nowNanos = endNanos;
  }

  /** Gives whether the condition came true in time. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long endNanos = nowNanos + limit.toNanos();
    while (!halted && nowNanos < endNanos) {
      if (condition.getAsBoolean()) {
        return true;
      }
      runFor(Duration.ofMillis(250));
    }
    return false;
  }

  /** Ends the run, because what follows such a failure would only hide it. */
  public void halt(String process, String why) {
    record(new Observation.Trouble(millis(), process, why));
    halted = true;
  }

  public void record(Observation event) {
    events.add(event);
    if (trace != null) {
      trace(event.toString());
    }
    digest.putString(event.toString(), StandardCharsets.UTF_8);
  }

  public void recordFault(String what) {
    record(new Observation.Fault(millis(), what));
  }

  /** Sizes stand for bytes in the digest, because a key's wrap is different every time. */
  void noteTransfer(int bytes) {
    digest.putLong(nowNanos).putInt(bytes);
  }

  public boolean isTracing() {
    return trace != null;
  }

  public void trace(String line) {
    if (trace != null) {
      trace.accept("%11.6f %s".formatted(nowNanos / 1e9, line));
    }
  }

  public List<Observation> events() {
    return events;
  }

  public long steps() {
    return steps;
  }

  /** Covers every event, and the time and size of every transfer. Call it once, last. */
  public String digest() {
    return digest.putLong(steps).hash().toString().substring(0, 32);
  }
}

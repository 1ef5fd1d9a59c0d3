package org.chainmail.lab.sim.world;

import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One run of a program, from its start until it is killed. */
public final class SimulatedProcess {
  private static final long USUAL_TASK_NANOS = 20_000;

  private final Machine machine;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private final Set<Runnable> openSockets = new LinkedHashSet<>();

  /** A monotonic clock starts anywhere, and may be negative. */
  private final long clockOriginNanos;

  private final Ticker ticker;
  private long endedAtMillis = Long.MAX_VALUE;
  private long taskNanos = USUAL_TASK_NANOS;

  SimulatedProcess(Machine machine) {
    this.machine = machine;
    clockOriginNanos = machine.world().dice().nextLong() / 4;
    ticker = new Uptime(machine.world(), machine.world().nanoTime());
  }

  private record Uptime(World world, long initialNanoTime) implements Ticker {
    @Override
    public long nanoTime() {
      return world.nanoTime() - initialNanoTime;
    }

    @Override
    public void sleep(long delay, TimeUnit unit) {
      throw new UnsupportedOperationException("nothing may block in a simulation");
    }
  }

  public Machine machine() {
    return machine;
  }

  public World world() {
    return machine.world();
  }

  public boolean isAlive() {
    return endedAtMillis == Long.MAX_VALUE;
  }

  /** The end of time while it runs. */
  public long endedAtMillis() {
    return endedAtMillis;
  }

  public long nanoTime() {
    return clockOriginNanos + world().nanoTime();
  }

  /** Netty's clocks count from about the start of the process. */
  Ticker ticker() {
    return ticker;
  }

  public SimulatedThread newThread() {
    return newThread(null);
  }

  SimulatedThread newThread(@Nullable SimulatedThreads group) {
    SimulatedThread thread = new SimulatedThread(this, group);
    threads.removeIf(SimulatedThread::isShutdown);
    threads.add(thread);
    return thread;
  }

  /** As by SIGSTOP, or a collector's pause. Gives the undoing. */
  public Runnable freeze() {
    List<Runnable> undoings = threads.stream().map(SimulatedThread::stall).toList();
    return () -> undoings.forEach(Runnable::run);
  }

  /** As by a disk that does not answer. Gives the undoing. */
  public Runnable stallOneThread() {
    return world().dice().pick(threads).stall();
  }

  /** Every task takes so many times as long, as on a machine that is short of cores. */
  public void setSlowness(int times) {
    taskNanos = USUAL_TASK_NANOS * times;
  }

  long taskNanos() {
    return taskNanos;
  }

  /** The task tells the socket's peer that it has closed, should the process end first. */
  public void own(Runnable closeSocket) {
    openSockets.add(closeSocket);
  }

  public void disown(Runnable closeSocket) {
    openSockets.remove(closeSocket);
  }

  List<Runnable> end() {
    endedAtMillis = world().millis();
    return List.copyOf(openSockets);
  }
}

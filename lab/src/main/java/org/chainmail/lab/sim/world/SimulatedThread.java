package org.chainmail.lab.sim.world;

import com.google.common.base.Throwables;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ScheduledFuture;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks one at a time and in order, as a thread would. Each takes a random time, so threads
 * interleave differently from seed to seed. A task that throws ends the run.
 */
public final class SimulatedThread extends AbstractScheduledEventExecutor implements EventLoop {
  private static final long NEVER = Long.MAX_VALUE;

  private final SimulatedProcess process;
  private final World world;
  private final @Nullable SimulatedThreads group;
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final Runnable turn = this::takeTurn;
  private boolean turnIsComing;
  private int stalls;
  private boolean owesTurn;
  private long alarmNanos = NEVER;
  private boolean shutDown;

  SimulatedThread(SimulatedProcess process, @Nullable SimulatedThreads group) {
    this.process = process;
    this.group = group;
    world = process.world();
  }

  public SimulatedProcess process() {
    return process;
  }

  /** Does nothing once the thread or its process has ended. */
  @Override
  public void execute(Runnable task) {
    if (!isShutdown()) {
      ready.add(task);
      awaitTurn();
    }
  }

  /** A timer that cannot be cancelled, and is cheaper for it. */
  public void after(long delayNanos, Runnable task) {
    world.after(delayNanos, () -> execute(task));
  }

  /** Gives the undoing. */
  Runnable stall() {
    stalls++;
    return () -> {
      if (--stalls == 0 && owesTurn) {
        owesTurn = false;
        world.after(world.dice().nextLong(100_000), turn);
      }
    };
  }

  private void awaitTurn() {
    if (!turnIsComing) {
      turnIsComing = true;
      // Now and then the system runs something else first.
      long mostNanos = process.taskNanos() * (world.dice().oneIn(64) ? 100 : 2);
      world.after(world.dice().nextLong(mostNanos), turn);
    }
  }

  private void takeTurn() {
    if (isShutdown()) {
      return;
    }
    if (stalls > 0) {
      owesTurn = true;
      return;
    }
    world.running = this;
    fetchFromScheduledTaskQueue(ready);
    Runnable task = ready.poll();
    if (task != null) {
      runLoudly(task);
    }
    setAlarm();
    world.running = null;
    turnIsComing = false;
    if (!ready.isEmpty()) {
      awaitTurn();
    }
  }

  private void runLoudly(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      world.halt(process.machine().name(), Throwables.getStackTraceAsString(e));
    }
  }

  private void setAlarm() {
    long deadlineNanos = nextScheduledTaskDeadlineNanos();
    if (deadlineNanos >= 0 && deadlineNanos < alarmNanos) {
      alarmNanos = deadlineNanos;
      world.after(
          deadlineNanos - ticker().nanoTime(),
          () -> {
            if (alarmNanos == deadlineNanos) {
              alarmNanos = NEVER;
              awaitTurn();
            }
          });
    }
  }

  // Netty would keep what a scheduled task throws in a future that nobody reads.
  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return super.schedule(() -> runLoudly(task), delay, unit);
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable task, long delay, long period, TimeUnit unit) {
    return super.scheduleAtFixedRate(() -> runLoudly(task), delay, period, unit);
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long delay, long period, TimeUnit unit) {
    return super.scheduleWithFixedDelay(() -> runLoudly(task), delay, period, unit);
  }

  @Override
  public Ticker ticker() {
    return process.ticker();
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return equals(world.running);
  }

  @Override
  public EventLoopGroup parent() {
    return group == null ? this : group;
  }

  @Override
  public EventLoop next() {
    return this;
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    promise.channel().unsafe().register(this, promise);
    return promise;
  }

  @Override
  @Deprecated
  @SuppressWarnings("InlineMeSuggester")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    return register(promise);
  }

  /** Drops the tasks that wait. */
  public void stop() {
    shutDown = true;
  }

  @Override
  @Deprecated
  @SuppressWarnings("InlineMeSuggester")
  public void shutdown() {
    stop();
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    stop();
    return terminationFuture();
  }

  @Override
  public Future<?> terminationFuture() {
    return newSucceededFuture(this);
  }

  @Override
  public boolean isShutdown() {
    return shutDown || !process.isAlive();
  }

  @Override
  public boolean isShuttingDown() {
    return isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return isShutdown();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return isShutdown();
  }
}

package org.chainmail.consensus.link;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.chainmail.wire.transport.SideWork;
import org.chainmail.wire.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that serves a node's links, to a {@link TurnTaking}. While it rests, neither an
 * arriving packet nor a new task wakes it, unless somebody calls {@link #hurry}.
 */
final class NetworkLoop extends SingleThreadIoEventLoop {
  private final TurnTaking turns = new TurnTaking(System.nanoTime());
  private final SideWork sideWork;
  private volatile @Nullable Thread resting;
  long lastStart; private volatile boolean hurried;

  NetworkLoop(SideWork sideWork) {
    super(null, new DefaultThreadFactory("links", true), Transport.ioHandlers());
    this.sideWork = sideWork;
  }

  /** Gives false if the node is stopping, and the task will not run. */
  boolean post(Runnable task) {
    try {
      execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  /** Likewise. While the thread is busy, the task runs at the first turn after the delay. */
  boolean postAfter(long delayNanos, Runnable task) {
    try {
      var _ = schedule(task, delayNanos, TimeUnit.NANOSECONDS);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  boolean isBusy() {
    return turns.isBusy();
  }

  /** Has the tasks posted so far run without a rest. */
  void hurry() {
    if (!inEventLoop()) {
      hurried = true;
      LockSupport.unpark(resting);
    }
  }

  @Override
  protected void run() {
    try {
      super.run();
    } finally {
      sideWork.onTurnsEnded();
    }
  }

  @Override
  protected int runIo() {
    return turns.isBusy() && !isShuttingDown() ? takeTurn() : awaitEvent();
  }

  private int awaitEvent() {
    sideWork.onTurnsEnded();
    int tasks = pendingTasks();
    int reads = super.runIo();
    hurried = false; // The tasks run next.
    turns.onTurn(System.nanoTime(), Math.max(1, reads + tasks) + sideWork.takeEvents());
    return reads;
  }

  /** What the side work sends leaves with the tasks that run next. */
  private int takeTurn() {
    resting = Thread.currentThread();
    if (!hurried) {
      LockSupport.parkNanos(turns.dueNanos() - System.nanoTime());
    }
    resting = null;
    long startNanos = System.nanoTime();
    long gap = startNanos - lastStart; lastStart = startNanos; if (gap < 200000000) org.chainmail.wire.transport.Ab.note(4, gap, (int) (gap/10000));
    int tasks = pendingTasks();
    int reads = ioHandler().run(Transport.WITHOUT_WAITING);
    runAllTasks(TurnTaking.TURN_NANOS);
    org.chainmail.wire.transport.Ab.due = turns.dueNanos();
    sideWork.onTurn(startNanos);
    turns.onTurn(startNanos, reads + tasks + sideWork.takeEvents());
    hurried = false; // The tasks run next.
    return reads;
  }
}

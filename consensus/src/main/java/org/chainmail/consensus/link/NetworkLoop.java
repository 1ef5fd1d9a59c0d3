package org.chainmail.consensus.link;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.chainmail.wire.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that serves a node's links, to a {@link TurnTaking}. While it rests, neither an
 * arriving packet nor a new task wakes it, unless somebody calls {@link #hurry}.
 */
final class NetworkLoop extends SingleThreadIoEventLoop {
  private final TurnTaking turns = new TurnTaking(System.nanoTime());
  private volatile @Nullable Thread resting;
  private volatile boolean hurried;

  NetworkLoop() {
    super(null, new DefaultThreadFactory("links", true), Transport.ioHandlers());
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

  /** Has the tasks posted so far run without a rest. */
  void hurry() {
    if (!inEventLoop()) {
      hurried = true;
      LockSupport.unpark(resting);
    }
  }

  @Override
  protected int runIo() {
    long restNanos = turns.restNanos(System.nanoTime());
    if (restNanos > 0) {
      resting = Thread.currentThread();
      if (!hurried) {
        LockSupport.parkNanos(restNanos);
      }
      resting = null;
    }
    int tasks = pendingTasks();
    int reads = super.runIo();
    hurried = false; // The tasks run next.
    turns.onTurn(System.nanoTime(), Math.max(1, reads + tasks)); // Something woke it.
    return reads;
  }
}

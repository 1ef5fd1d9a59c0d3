package org.chainmail.wire.transport;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that one other thread may run for a while. Its own thread sleeps meanwhile, and
 * neither a packet nor a task wakes it. Only one thread is ever in the loop, and each sees what the
 * last one wrote, so whatever is confined to the loop stays safe.
 */
final class LendableLoop extends SingleThreadIoEventLoop {
  private static final long TASKS_NANOS = 1_000_000;

  /** Only the loop's own thread moves to LENT, and only the borrower from there. */
  private enum State {
    OWN,
    ASKED,
    LENT
  }

  private final AtomicReference<State> state = new AtomicReference<>(State.OWN);
  private final AtomicInteger events = new AtomicInteger();
  long last; private volatile @Nullable Thread sleeper;
  private volatile @Nullable Thread borrower;

  LendableLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlers) {
    super(parent, executor, handlers);
  }

  /**
   * Runs one turn on the calling thread. If the loop is not yet lent, it will be once its own
   * thread has run out of work.
   */
  void runBorrowed() {
    if (isShuttingDown()) {
      giveBack();
      return;
    }
    if (state.get() != State.LENT) {
      state.compareAndSet(State.OWN, State.ASKED);
      return;
    }
    borrower = Thread.currentThread();
    try {
      count(ioHandler().run(Transport.WITHOUT_WAITING));
      runAllTasks(TASKS_NANOS);
    } finally {
      borrower = null;
    }
  }

  void tasksOnly() { if (state.get() != State.LENT) return; borrower = Thread.currentThread(); try { count(0); runAllTasks(TASKS_NANOS); } finally { borrower = null; } }
  /** For the borrower, which must call this before it stops taking turns. */
  void giveBack() {
    if (state.getAndSet(State.OWN) == State.LENT) {
      LockSupport.unpark(sleeper);
    }
  }

  /** The reads and tasks since the last call, whichever thread ran them. */
  int takeEvents() {
    return events.getAndSet(0);
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    Thread running = borrower;
    return running == null ? super.inEventLoop(thread) : running.equals(thread);
  }

  @Override
  protected int runIo() {
    if (Ab.nap && state.get() != State.ASKED) { LockSupport.parkNanos(last + 1000000 - System.nanoTime()); last = System.nanoTime(); return count(ioHandler().run(Transport.WITHOUT_WAITING)); }
    if (state.get() != State.ASKED) {
      return count(super.runIo());
    }
    int reads = count(ioHandler().run(Transport.WITHOUT_WAITING));
    sleeper = Thread.currentThread();
    if (reads == 0 && !hasTasks() && state.compareAndSet(State.ASKED, State.LENT)) {
      while (state.get() == State.LENT) {
        LockSupport.park(this);
      }
    }
    return reads;
  }

  private int count(int reads) {
    int handled = reads + pendingTasks();
    if (handled > 0) {
      events.addAndGet(handled);
    }
    return reads;
  }
}

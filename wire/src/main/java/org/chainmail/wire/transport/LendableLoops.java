package org.chainmail.wire.transport;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Event loops that a thread which wakes often anyway serves as well, as far as it has the time.
 * Waking a thread costs as much as several socket writes, and leaves it with cold caches. So a
 * node's usual load runs on one thread, and a burst or a storm on all.
 */
public final class LendableLoops extends MultiThreadIoEventLoopGroup implements SideWork {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final List<LendableLoop> loops;
  private final SpareTime spareTime;

  /** The threads are daemons. */
  public LendableLoops(String name, int threads) {
    super(threads, new DefaultThreadFactory(name, true), Transport.ioHandlers());
    loops = ImmutableList.copyOf(Iterables.filter(this, LendableLoop.class));
    spareTime = new SpareTime(threads, System.nanoTime());
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... unused) {
    return new LendableLoop(this, executor, handlers);
  }

  @Override
  public void onTurn(long startNanos) {
    long usedBeforeNanos = THREADS.getCurrentThreadCpuTime();
    long nowNanos = System.nanoTime();
    long workedNanos = 0;
    if (Ab.phases) for (int i = 0; i < loops.size(); i++) if (spareTime.allows(i, 0, nowNanos)) loops.get(i).tasksOnly();
    for (int i = 0; i < loops.size(); i++) {
      if (spareTime.allows(i, workedNanos, nowNanos)) {
        loops.get(i).runBorrowed();
        nowNanos = System.nanoTime();
        // Asking takes a system call, and a short turn cannot have worked for long.
        if (nowNanos - startNanos >= SpareTime.LONGEST_TURN_NANOS) {
          workedNanos = THREADS.getCurrentThreadCpuTime() - usedBeforeNanos;
        }
      } else {
        loops.get(i).giveBack();
      }
    }
    spareTime.onTurn(startNanos, nowNanos, workedNanos);
  }

  @Override
  public int takeEvents() {
    int events = 0;
    for (LendableLoop loop : loops) {
      events += loop.takeEvents();
    }
    return events;
  }

  @Override
  public void onTurnsEnded() {
    loops.forEach(LendableLoop::giveBack);
  }
}

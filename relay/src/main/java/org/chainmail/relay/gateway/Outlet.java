package org.chainmail.relay.gateway;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.chainmail.wire.transport.Disconnect;
import org.chainmail.wire.transport.ServerFrame;

/**
 * Carries frames from the links between nodes to the connections of one event loop. The cost of a
 * socket write hardly depends on its size, so all that waits for a connection leaves in one.
 */
final class Outlet {
  private final EventLoop loop;
  private final Turnstiles turnstiles;
  private final Set<Session> sessions = new LinkedHashSet<>();
  private final Set<Session> lagging = new LinkedHashSet<>();
  private final Runnable drain = this::drain;
  private final List<Session> unflushed = new ArrayList<>();

  // Filled under the lock by any thread, and swapped with the spare by the loop.
  private WaitingFrames<Session> waiting = new WaitingFrames<>();
  private WaitingFrames<Session> spare = new WaitingFrames<>();
  private boolean awake;

  Outlet(EventLoop loop, Turnstiles turnstiles, long mostUnsentBytes) {
    this.loop = loop;
    this.turnstiles = turnstiles;
    Runnable tick =
        () -> {
          trimTo(mostUnsentBytes);
          turnstiles.onTick();
        };
    var _ = loop.scheduleWithFixedDelay(tick, 1, 1, TimeUnit.SECONDS);
  }

  /** Takes effect after {@link #wake}. */
  synchronized void add(Session session, ServerFrame frame, boolean push) {
    waiting.add(session, frame, push);
  }

  void wake() {
    synchronized (this) {
      if (awake || waiting.isEmpty()) {
        return;
      }
      awake = true;
    }
    execute(drain);
  }

  private void drain() {
    WaitingFrames<Session> frames;
    synchronized (this) {
      frames = waiting;
      waiting = spare;
      spare = frames;
      awake = false;
    }
    boolean complete = frames.drainTo(this::write);
    // A race's entries take long to send to a whole ward, and its senders wait for their receipts.
    long nowNanos = nanoTime();
    for (Session session : unflushed) {
      if (session.hasJustAppended(nowNanos)) {
        session.flush();
      }
    }
    unflushed.forEach(Session::flush);
    unflushed.clear();
    if (!complete) {
      List.copyOf(sessions).forEach(Session::onSkipped);
    }
  }

  private void write(Session session, ServerFrame frame, boolean push) {
    if (session.write(frame, push)) {
      unflushed.add(session);
    }
  }

  /**
   * Hangs up on the readers that are furthest behind, until the rest fit. Each connection has its
   * own bound, but thousands of them together would exhaust the node.
   */
  private void trimTo(long mostUnsentBytes) {
    lagging.removeIf(session -> !session.isOpen() || session.unsentBytes() <= 0);
    List<Session> behind =
        lagging.stream().sorted(Comparator.comparingLong(Session::unsentBytes)).toList();
    long unsent = 0;
    for (Session session : behind) {
      unsent += session.unsentBytes();
      if (unsent > mostUnsentBytes) {
        session.close(new Disconnect(Disconnect.Reason.BUSY, "this device reads too slowly"));
      }
    }
  }

  long nanoTime() {
    return loop.ticker().nanoTime();
  }

  /** On the loop only. The kernel has had no room for all that the session was sent. */
  void onLagging(Session session) {
    lagging.add(session);
  }

  /** On the loop only. */
  Turnstiles turnstiles() {
    return turnstiles;
  }

  /** On the loop only. */
  Set<Session> sessions() {
    return sessions;
  }

  /** Runs on the loop, after the frames that are already waiting. */
  void forEachSession(Consumer<Session> action) {
    execute(() -> List.copyOf(sessions).forEach(action));
  }

  /** Runs on the loop, after the frames that are already waiting. */
  void execute(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      // The node is stopping, and its connections with it.
    }
  }
}

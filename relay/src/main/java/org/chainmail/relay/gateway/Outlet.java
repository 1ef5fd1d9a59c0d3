package org.chainmail.relay.gateway;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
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

/**
 * Carries frames from the links between nodes to the connections of one event loop. The cost of a
 * socket write hardly depends on its size, so all that waits for a connection leaves in one.
 */
final class Outlet {
  private static final long RELEASE_MILLIS = 10;

  private final EventLoop loop;
  private final Turnstiles turnstiles;
  private final Counter holds;
  private final Set<Session> sessions = new LinkedHashSet<>();
  private final Set<Session> lagging = new LinkedHashSet<>();
  private final Runnable drain = this::drain;
  private final HeldPushes<Session> held = new HeldPushes<>();
  private boolean releasePlanned;

  // Those with frames to flush. A race's entries take long to send to a whole ward, and its senders
  // wait for their receipts, so they go first.
  private final List<Session> senders = new ArrayList<>();
  private final List<Session> readers = new ArrayList<>();

  // Filled under the lock by any thread, and swapped with the spare by the loop.
  private WaitingFrames<Session> waiting = new WaitingFrames<>();
  private WaitingFrames<Session> spare = new WaitingFrames<>();
  private boolean awake; long since;

  Outlet(EventLoop loop, Turnstiles turnstiles, long mostUnsentBytes, Counter holds) {
    this.holds = holds;
    this.loop = loop;
    this.turnstiles = turnstiles;
    Runnable tick =
        () -> {
          trimTo(mostUnsentBytes);
          turnstiles.onTick();
        };
    var _ = loop.scheduleWithFixedDelay(tick, 1, 1, TimeUnit.SECONDS);
  }

  void reply(Session session, List<ByteString> frames) {
    synchronized (this) {
      frames.forEach(frame -> waiting.add(session, frame, false));
    }
    wake();
  }

  /** Takes each frame for the recipient at the same index, if that is one of its own. */
  void push(List<Session> recipients, List<ByteString> frames) {
    synchronized (this) {
      for (int i = 0; i < recipients.size(); i++) {
        if (recipients.get(i).outlet() == this) {
          waiting.add(recipients.get(i), frames.get(i), true);
        }
      }
    }
    wake();
  }

  private void wake() {
    synchronized (this) {
      if (awake || waiting.isEmpty()) {
        return;
      }
      awake = true; since = System.nanoTime();
    }
    execute(drain);
  }

  private void drain() {
    WaitingFrames<Session> frames; long s0;
    synchronized (this) {
      frames = waiting;
      waiting = spare;
      spare = frames;
      awake = false; s0 = since;
    }
    long nowNanos = nanoTime();
    held.onQueueing(turnstiles.queueingNanos());
    boolean complete =
        frames.drainTo(
            (session, frame, push) -> {
              boolean first = session.write(frame, push);
              if (push && first && held.isHolding()) {
                held.add(session, nowNanos);
                holds.increment();
              } else if (first || !push) {
                (session.hasJustAppended(nowNanos) ? senders : readers).add(session);
              }
            });
    int n = senders.size()+readers.size(); flush(senders);
    flush(readers); org.chainmail.wire.transport.Ab.note(0, System.nanoTime()-s0, n);
    releaseHeld();
    if (!complete) {
      List.copyOf(sessions).forEach(Session::onSkipped);
    }
  }

  private void releaseHeld() {
    held.releaseDue(nanoTime(), Session::flush);
    if (!held.isEmpty() && !releasePlanned) {
      releasePlanned = true;
      Runnable again =
          () -> {
            releasePlanned = false;
            drain();
          };
      var _ = loop.schedule(again, RELEASE_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private static void flush(List<Session> unflushed) {
    unflushed.forEach(Session::flush);
    unflushed.clear();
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

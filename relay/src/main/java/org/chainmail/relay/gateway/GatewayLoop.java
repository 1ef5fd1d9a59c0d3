package org.chainmail.relay.gateway;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.relay.peer.Reply;
import org.chainmail.relay.timing.Timings;
import org.chainmail.relay.trace.Trace;
import org.jspecify.annotations.Nullable;

/**
 * One of a gateway's threads, with its sessions and turnstiles. The cost of a socket write hardly
 * depends on its size, so all that waits for a connection leaves in one. Confined to the loop,
 * unless a method says otherwise.
 */
final class GatewayLoop {
  private static final long RELEASE_NANOS = 10_000_000;

  /** How long one shard's answer to a sync waits for the others'. */
  private static final long OTHER_SHARDS_NANOS = 30_000_000;

  private final EventLoop loop;
  private final SessionTable<Session> sessions;
  private final Turnstiles turnstiles;
  private final Inbox<Mail> inbox = new Inbox<>();
  private final Set<Session> lagging = new LinkedHashSet<>();
  private final HeldPushes<Session> held = new HeldPushes<>();
  private final Runnable deliver = this::deliver;
  private final Counter pushed;
  private final Counter holds;
  private final Timer waits;
  private final Trace trace;
  private final Beats beats = new Beats();
  private boolean releasePlanned;
  private volatile long sweptNanos;
  private volatile long sweptLateNanos;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
  private long touched;

  // Those with frames to flush. A race's entries take long to send to a whole ward, and its senders
  // wait for their receipts, so they go first.
  private final List<Session> senders = new ArrayList<>();
  private final List<Session> readers = new ArrayList<>();

  GatewayLoop(
      EventLoop loop,
      SessionTable<Session> sessions,
      Turnstiles turnstiles,
      long mostUnsentBytes,
      MeterRegistry meters,
      Trace trace) {
    this.trace = trace;
    this.loop = loop;
    this.sessions = sessions;
    this.turnstiles = turnstiles;
    sweptNanos = loop.ticker().nanoTime();
    pushed = meters.counter("chainmail.pushes");
    holds = meters.counter("chainmail.pushes.held");
    waits = Timings.queueWait(meters, "deliveries");
    Runnable tick =
        () -> {
          trimTo(mostUnsentBytes);
          turnstiles.onTick();
        };
    var _ = loop.scheduleWithFixedDelay(tick, 1, 1, TimeUnit.SECONDS);
    var _ = loop.scheduleWithFixedDelay(this::beat, 0, Beats.SWEEP_NANOS, TimeUnit.NANOSECONDS);
  }

  /** From any thread. How late its last regular task was, or its next one is. */
  long lateNanos() {
    return Math.max(sweptLateNanos, nanoTime() - sweptNanos - Beats.SWEEP_NANOS);
  }

  private void beat() {
    sweptLateNanos = Math.max(0, nanoTime() - sweptNanos - Beats.SWEEP_NANOS);
    beats.sweep(nanoTime(), place -> Objects.requireNonNull(sessions.at(place)).beat());
    sweptNanos = nanoTime();
  }

  /** From any thread. */
  void post(Mail message, int bytes) {
    if (inbox.add(message, bytes, nanoTime())) {
      execute(deliver);
    }
  }

  private void deliver() {
    Inbox.Taken<Mail> taken = inbox.take();
    long nowNanos = nanoTime();
    waits.record(nowNanos - taken.oldestNanos(), TimeUnit.NANOSECONDS);
    turnstiles.shortage().onWaited(nowNanos - taken.oldestNanos());
    held.onQueueing(turnstiles.queueingNanos(), turnstiles.shortage());
    for (Mail mail : taken.messages()) {
      switch (mail) {
        case Mail.Answer(Reply reply) -> gather(reply, nowNanos);
        case Mail.Synced synced -> gather(synced, nowNanos);
        case Mail.Deliveries deliveries -> gather(deliveries, nowNanos);
      }
    }
    flush(senders);
    flush(readers);
    releaseHeld();
    if (!taken.complete()) {
      sessions.all().forEach(Session::onSkipped);
    }
  }

  private void gather(Reply reply, long nowNanos) {
    Session session = sessions.find(reply.getSession());
    if (session == null) {
      return;
    }
    if (reply.hasOffer()) {
      session.offers().add(reply.getOffer());
    }
    for (ByteString frame : reply.getFramesList()) {
      session.write(frame);
    }
    flushLater(session, nowNanos);
  }

  private void gather(Mail.Synced synced, long nowNanos) {
    List<Session> waiting = new ArrayList<>();
    for (OpenSync sync : synced.resumed()) {
      boolean first = sync.onResumed(synced.shard());
      if (sync.isAnswered()) {
        flushLater(sync.session(), nowNanos);
      } else if (first) {
        sync.session().noteHeld(nowNanos);
        waiting.add(sync.session());
      }
    }
    if (!waiting.isEmpty()) {
      after(OTHER_SHARDS_NANOS, () -> waiting.forEach(it -> it.flushIfHeldSince(nowNanos)));
    }
    synced.unknown().forEach(sync -> sync.onUnknown(synced.shard()));
  }

  /**
   * Most recipients were last written to long ago, and each of their objects is a wait for memory.
   * A loop that only reads lets the processor wait for many at once.
   */
  private void gather(Mail.Deliveries deliveries, long nowNanos) {
    @Nullable Session[] recipients = new Session[deliveries.size()];
    long sum = 0;
    for (int i = 0; i < recipients.length; i++) {
      Session session = sessions.find(deliveries.session(i));
      recipients[i] = session;
      sum += session == null ? 0 : session.id();
    }
    for (int i = 0; i < recipients.length; i++) {
      Session session = recipients[i];
      sum += session == null ? 0 : session.touch(deliveries.push(i));
    }
    touched = sum;
    int count = 0;
    int waiting = 0;
    for (int i = 0; i < recipients.length; i++) {
      Session session = recipients[i];
      if (session != null) {
        count++;
        waiting += gather(session, deliveries.push(i), nowNanos) ? 1 : 0;
      }
    }
    pushed.increment(count);
    turnstiles.shortage().onPushed(count, waiting);
  }

  /** Gives whether the push waits. */
  private boolean gather(Session session, Mail.Pushed push, long nowNanos) {
    boolean first = session.write(push);
    long gapNanos = session.notePush(nowNanos);
    // A sender's next message in that conversation waits for this one's receipt.
    boolean waits = held.isHolding() || (held.isHoldingAt(gapNanos) && !session.mayHaveSent(push));
    if (waits && first) {
      session.noteHeld(nowNanos);
      held.add(session, nowNanos);
      holds.increment();
    } else if (!waits && (session.endHold() || first)) {
      flushLater(session, nowNanos);
    }
    return waits;
  }

  private void flushLater(Session session, long nowNanos) {
    (session.hasJustAppended(nowNanos) ? senders : readers).add(session);
  }

  private static void flush(List<Session> unflushed) {
    unflushed.forEach(Session::flush);
    unflushed.clear();
  }

  private void releaseHeld() {
    held.releaseDue(nanoTime(), Session::flushIfHeldSince);
    if (!held.isEmpty() && !releasePlanned) {
      releasePlanned = true;
      Runnable again =
          () -> {
            releasePlanned = false;
            held.onQueueing(turnstiles.queueingNanos(), turnstiles.shortage());
            releaseHeld();
          };
      after(RELEASE_NANOS, again);
    }
  }

  void after(long delayNanos, Runnable task) {
    var _ = loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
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

  /** From any thread. */
  long nanoTime() {
    return loop.ticker().nanoTime();
  }

  /** The kernel has had no room for all that the session was sent. */
  void onLagging(Session session) {
    lagging.add(session);
  }

  Trace trace() {
    return trace;
  }

  Beats beats() {
    return beats;
  }

  Turnstiles turnstiles() {
    return turnstiles;
  }

  SessionTable<Session> sessions() {
    return sessions;
  }

  /** From any thread. Runs on the loop, after the frames that are already waiting. */
  void forEachSession(Consumer<Session> action) {
    execute(() -> sessions.all().forEach(action));
  }

  /** From any thread. Runs on the loop, after the frames that are already waiting. */
  void execute(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      // The node is stopping, and its connections with it.
    }
  }
}

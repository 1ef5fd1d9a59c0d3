package org.chainmail.authority;

import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.authority.push.Waker;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wakes phones from a host that finds no leader, since a second push is better than none. It works
 * on a copy of the notes, and keeps what it was asked for the next leader. Thread-safe.
 */
final class WakingAlone {
  private static final Logger LOG = LoggerFactory.getLogger(WakingAlone.class);
  private static final long MOST_KEPT_BYTES = 64 << 20;

  /** A push that has not gone out by then is not worth waking everyone a second time for. */
  private static final Duration PUSHED_AGAIN_WITHIN = Duration.ofMinutes(1);

  /** Nodes say so every second, but a hung host can hold one up for a while. */
  private static final Duration LED_FOR = Duration.ofSeconds(15);

  interface Opener {
    Waker open() throws IOException;
  }

  interface Leader {
    void ask(AuthorityRequest request, Caller caller) throws Disconnect, InterruptedException;
  }

  private record Asked(AuthorityRequest request, Certificate device, long atNanos) {
    long bytes() {
      return (long) request.getSerializedSize() + device.encode().length;
    }
  }

  private final Opener opener;
  private final Queue<Asked> untold = new ConcurrentLinkedQueue<>();

  /** What devices were told to take to a leader, which may have just died. */
  private final Queue<Asked> sentOn = new ConcurrentLinkedQueue<>();

  private final AtomicLong keptBytes = new AtomicLong();
  private @Nullable Waker waker;
  private volatile long ledUntilNanos = System.nanoTime();

  WakingAlone(Opener opener) {
    this.opener = opener;
  }

  /** A relay node has just been answered by a leader. */
  void onLedElsewhere() {
    ledUntilNanos = System.nanoTime() + LED_FOR.toNanos();
  }

  /** That leader hears the answers, and has every call unless one was left here. */
  private boolean standsBy() {
    return System.nanoTime() - ledUntilNanos < 0 && untold.isEmpty();
  }

  /** From now on open calls come due here, unless the other hosts are known to have a leader. */
  synchronized Waker begin() throws IOException {
    if (waker == null) {
      waker = opener.open();
      waker.standByWhile(this::standsBy);
      LOG.warn("Waking phones from this host alone, until the authority has a leader");
    }
    forgetWhatALeaderOutlived();
    if (!standsBy()) {
      takeUpSentOn(waker);
    }
    return waker;
  }

  private synchronized void forgetWhatALeaderOutlived() {
    // The last word of a leader may itself have been held up for that long.
    long aliveAtNanos = ledUntilNanos - 2 * LED_FOR.toNanos();
    for (Asked asked; (asked = sentOn.peek()) != null && asked.atNanos - aliveAtNanos < 0; ) {
      forget(sentOn, asked);
    }
  }

  private void takeUpSentOn(Waker here) throws IOException {
    for (Asked asked; (asked = sentOn.peek()) != null; forget(sentOn, asked)) {
      try {
        here.wake(asked.device.subject(), asked.request.getWake());
        keep(untold, asked);
      } catch (MalformedException e) {
        warnOf(asked.device, e);
      }
    }
  }

  /** If not, the device is to try the other hosts. It may not reach them, so one push goes now. */
  synchronized boolean takes(AuthorityRequest request, Certificate device) {
    if (!standsBy()) {
      return true;
    }
    try {
      begin().wakeOnce(device.subject(), request.getWake());
      requireRoom();
      keep(sentOn, new Asked(withoutFirstPushes(request), device, System.nanoTime()));
    } catch (IOException | MalformedException e) {
      warnOf(device, e);
    }
    return false;
  }

  synchronized AuthorityReply.Builder wake(AuthorityRequest request, Certificate device)
      throws IOException {
    begin().wake(device.subject(), request.getWake());
    requireRoom();
    keep(untold, new Asked(request, device, System.nanoTime()));
    return AuthorityReply.newBuilder().setDone(true);
  }

  /** For one thread. */
  void handOverTo(Leader leader) throws Disconnect, InterruptedException {
    forgetWhatALeaderOutlived();
    handOver(untold, leader);
    handOver(sentOn, leader);
    end();
  }

  private void handOver(Queue<Asked> kept, Leader leader) throws Disconnect, InterruptedException {
    for (Asked asked; (asked = kept.peek()) != null; forget(kept, asked)) {
      boolean isOld = System.nanoTime() - asked.atNanos > PUSHED_AGAIN_WITHIN.toNanos();
      try {
        leader.ask(
            isOld ? withoutFirstPushes(asked.request) : asked.request, new Caller(asked.device));
      } catch (MalformedException e) {
        warnOf(asked.device, e);
      }
    }
  }

  private void requireRoom() throws AuthorityRefusal {
    if (keptBytes.get() > MOST_KEPT_BYTES) {
      throw new AuthorityRefusal("the authority has no leader, and can keep no more for it");
    }
  }

  private void keep(Queue<Asked> kept, Asked asked) {
    keptBytes.addAndGet(asked.bytes());
    kept.add(asked);
  }

  private void forget(Queue<Asked> kept, Asked asked) {
    if (kept.remove(asked)) {
      keptBytes.addAndGet(-asked.bytes());
    }
  }

  private static AuthorityRequest withoutFirstPushes(AuthorityRequest request) {
    return request.toBuilder().setWake(request.getWake().toBuilder().clearUsers()).build();
  }

  private static void warnOf(Certificate device, Exception e) {
    LOG.warn("Could not call those whom {} called: {}", device.subject(), e.getMessage());
  }

  synchronized void end() {
    if (waker != null) {
      waker.close();
      waker = null;
    }
  }
}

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

  private record Asked(AuthorityRequest request, Certificate device, long atNanos) {}

  private final Opener opener;
  private final Queue<Asked> untold = new ConcurrentLinkedQueue<>();
  private final AtomicLong untoldBytes = new AtomicLong();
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
    return waker;
  }

  /** If not, the device is to try the other hosts. It may not reach them, so one push goes now. */
  boolean takes(AuthorityRequest request, Certificate device) {
    if (!standsBy()) {
      return true;
    }
    try {
      begin().wakeOnce(device.subject(), request.getWake());
    } catch (IOException | MalformedException e) {
      LOG.warn("Could not wake those whom {} called: {}", device.subject(), e.getMessage());
    }
    return false;
  }

  synchronized AuthorityReply.Builder wake(AuthorityRequest request, Certificate device)
      throws IOException {
    begin().wake(device.subject(), request.getWake());
    if (untoldBytes.get() > MOST_KEPT_BYTES) {
      throw new AuthorityRefusal("the authority has no leader, and can keep no more for it");
    }
    untoldBytes.addAndGet(request.getSerializedSize() + device.encode().length);
    untold.add(new Asked(request, device, System.nanoTime()));
    return AuthorityReply.newBuilder().setDone(true);
  }

  /** For one thread. */
  void handOverTo(Leader leader) throws Disconnect, InterruptedException {
    for (Asked asked; (asked = untold.peek()) != null; untold.remove()) {
      AuthorityRequest.Builder again = asked.request.toBuilder();
      if (System.nanoTime() - asked.atNanos > PUSHED_AGAIN_WITHIN.toNanos()) {
        again.setWake(again.getWake().toBuilder().clearUsers());
      }
      leader.ask(again.build(), new Caller(asked.device));
      untoldBytes.addAndGet(-asked.request.getSerializedSize() - asked.device.encode().length);
    }
    end();
  }

  synchronized void end() {
    if (waker != null) {
      waker.close();
      waker = null;
    }
  }
}

package org.chainmail.client.engine;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Ping;
import org.chainmail.wire.relay.RelayFrame;

/**
 * Questions to the relay. Each is repeated, on whichever connection there is, until it has an
 * answer other than "ask again".
 */
final class Requests {
  /** For what the connected node answers by itself. */
  static final int NO_SLOT = -1;

  /** How long a shard may take over a request that its node is known to have. */
  static final long SERVING_MILLIS = 500;

  private static final long TIMEOUT_MILLIS = 1500;
  private static final long UNAVAILABLE_MILLIS = 200;
  private static final long LONGEST_PAUSE_MILLIS = 30_000;

  /** So that catching up on everything does not bury what somebody is waiting for. */
  private static final int BACKGROUND_WINDOW = 48;

  final class Request {
    private final int slot;
    private final DeviceFrame.Builder frame;
    private final Consumer<RelayFrame> onReply;
    private int tries;
    private boolean unanswered;
    private long dueMillis;

    private Request(int slot, DeviceFrame.Builder frame, Consumer<RelayFrame> onReply) {
      this.slot = slot;
      this.frame = frame.setRequest(nextNumber());
      this.onReply = onReply;
    }

    /** Lets it past the background's window. */
    void hurry() {
      if (queued.remove(this)) {
        start(this);
      }
    }

    void cancel() {
      queued.remove(this);
      open.remove(frame.getRequest());
      leaveWindow(this);
    }
  }

  final Soundings soundings = new Soundings(this::ping);
  private final Uplink uplink;
  private final Wakeup wakeup;
  private final Map<Integer, Request> open = new LinkedHashMap<>();
  private final Set<Request> queued = new LinkedHashSet<>();
  private final Set<Request> window = new HashSet<>();
  private int lastNumber = Uplink.PING;
  private boolean holding;

  Requests(Steps steps, Uplink uplink) {
    this.uplink = uplink;
    this.wakeup = new Wakeup(steps, this::repeatOverdue);
  }

  int nextNumber() {
    lastNumber = lastNumber == Integer.MAX_VALUE ? Uplink.PING + 1 : lastNumber + 1;
    return lastNumber;
  }

  boolean isIdle() {
    return open.isEmpty();
  }

  /** The reply comes in a step. It may be a failure, or of any kind if the relay is dishonest. */
  Request ask(int slot, DeviceFrame.Builder frame, Consumer<RelayFrame> onReply) {
    Request request = new Request(slot, frame, onReply);
    start(request);
    return request;
  }

  Request askInBackground(int slot, DeviceFrame.Builder frame, Consumer<RelayFrame> onReply) {
    Request request = new Request(slot, frame, onReply);
    queued.add(request);
    fillWindow();
    return request;
  }

  /** While held, nothing new leaves from the background. */
  void hold(boolean on) {
    holding = on;
    fillWindow();
  }

  /** Sends once, and ignores the reply. */
  void tell(DeviceFrame.Builder frame) {
    uplink.send(frame.setRequest(nextNumber()));
  }

  /** False if no request has the frame's number. */
  boolean onReply(RelayFrame frame) {
    Request request = open.get(frame.getRequest());
    if (request == null) {
      return false;
    }
    Failure.Reason reason = frame.getFailure().getReason();
    if (reason == Failure.Reason.UNAVAILABLE || reason == Failure.Reason.BUSY) {
      request.unanswered = false;
      long pause = UNAVAILABLE_MILLIS << Math.min(request.tries - 1, 4);
      repeatIn(request, Math.max(pause, retryAfterMillis(frame.getFailure())));
      if (reason == Failure.Reason.UNAVAILABLE) {
        leaveWindow(request);
      }
    } else {
      request.cancel();
      request.onReply.accept(frame);
    }
    return true;
  }

  static long retryAfterMillis(Failure failure) {
    return Math.min(Integer.toUnsignedLong(failure.getRetryAfterMs()), LONGEST_PAUSE_MILLIS);
  }

  void onConnected() {
    open.values().forEach(this::transmit);
  }

  void onRetry(int slot) {
    open.values().stream().filter(request -> request.slot == slot).forEach(this::transmit);
  }

  private void start(Request request) {
    open.put(request.frame.getRequest(), request);
    transmit(request);
  }

  private void transmit(Request request) {
    if (uplink.isOnline()) {
      uplink.send(request.frame);
      request.unanswered = true;
      long timeout = TIMEOUT_MILLIS + 4 * uplink.liveness().roundTripMillis();
      repeatIn(request, timeout << Math.min(request.tries++, 3));
    }
  }

  private void repeatIn(Request request, long millis) {
    request.dueMillis = Steps.nowMillis() + Backoff.jittered(millis);
    wakeup.at(request.dueMillis);
  }

  private void repeatOverdue() {
    long now = Steps.nowMillis();
    for (Request request : List.copyOf(open.values())) {
      if (request.dueMillis == Long.MAX_VALUE) {
        continue; // It waits for a sounding.
      }
      if (now < request.dueMillis) {
        wakeup.at(request.dueMillis);
      } else if (uplink.isOnline()) {
        onOverdue(request);
      }
    }
  }

  private void onOverdue(Request request) {
    if (request.frame.hasPing()) {
      uplink.liveness().doubt();
      transmit(request);
    } else if (request.unanswered) {
      int tries = request.tries;
      request.dueMillis = Long.MAX_VALUE;
      soundings.afterDraining(
          () -> {
            if (request.unanswered && request.tries == tries) {
              request.unanswered = false;
              repeatIn(request, SERVING_MILLIS << Math.min(tries - 1, 3));
            }
          });
    } else {
      transmit(request);
      leaveWindow(request); // A shard that is down must not hold up the others.
    }
  }

  private void ping(Runnable onAnswer) {
    DeviceFrame.Builder ping = DeviceFrame.newBuilder().setPing(Ping.getDefaultInstance());
    ask(NO_SLOT, ping, _ -> onAnswer.run());
  }

  private void leaveWindow(Request request) {
    if (window.remove(request)) {
      fillWindow();
    }
  }

  private void fillWindow() {
    while (!holding && window.size() < BACKGROUND_WINDOW && !queued.isEmpty()) {
      Request next = queued.iterator().next();
      window.add(next);
      next.hurry();
    }
  }
}

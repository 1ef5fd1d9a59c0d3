package org.chainmail.device.link;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Ping;
import org.chainmail.wire.relay.RelayFrame;

/**
 * Questions to the relay. Each is repeated, on whichever connection there is, until it has an
 * answer other than "ask again".
 */
public final class Requests {
  /** For what the connected node answers by itself. */
  public static final int NO_SHARD = -1;

  /** How long a shard may take over a request that its node is known to have. */
  public static final long SERVING_MILLIS = 500;

  /** An answer that takes this much longer than a round trip is queueing behind a crowd. */
  public static final long QUEUEING_MILLIS = 250;

  private static final long TIMEOUT_MILLIS = 1500;
  private static final long UNAVAILABLE_MILLIS = 200;
  private static final int FILE_STORE_TRIES = 4;
  private static final long LONGEST_PAUSE_MILLIS = 30_000;

  /** So that catching up on everything does not bury what somebody is waiting for. */
  private static final int BACKGROUND_WINDOW = 48;

  public final class Request {
    private final int shard;
    private final DeviceFrame.Builder frame;
    private final Consumer<RelayFrame> onReply;
    private int tries;
    private boolean unanswered;
    private boolean turnedAway;
    private boolean hasCaller;
    private long dueMillis;
    private OptionalLong turnMillis = OptionalLong.empty();

    private Request(int shard, DeviceFrame.Builder frame, Consumer<RelayFrame> onReply) {
      this.shard = shard;
      this.frame = frame.setRequest(nextNumber());
      this.onReply = onReply;
    }

    /** Its caller is soon told if files are failing, and can send the words without the file. */
    Request forCaller() {
      hasCaller = true;
      return this;
    }

    /** Lets it past the background's window. */
    public void hurry() {
      if (queued.remove(this)) {
        start(this);
      }
    }

    public void cancel() {
      queued.remove(this);
      open.remove(frame.getRequest());
      leaveWindow(this);
    }

    /** When a relay that is busy with other files last told this chunk to come back. */
    OptionalLong turnMillis() {
      return turnMillis;
    }

    /** It or its answer may be among the bytes that a slow link is still carrying. */
    boolean mayBeOnItsWay() {
      return !turnedAway && relay.liveness().isCarrying(steps.nowMillis());
    }
  }

  private final DrainCheck drainCheck = new DrainCheck(this::ping);
  private final Steps steps;
  private final RelayConnection relay;
  private final Task timer;
  private final Map<Integer, Request> open = new LinkedHashMap<>();
  private final Set<Request> queued = new LinkedHashSet<>();
  private final Set<Request> window = new HashSet<>();
  private int lastNumber = RelayConnection.PING;
  private boolean holding;

  public Requests(Steps steps, RelayConnection relay) {
    this.steps = steps;
    this.relay = relay;
    this.timer = steps.task(this::repeatOverdue);
  }

  public int nextNumber() {
    lastNumber = lastNumber == Integer.MAX_VALUE ? RelayConnection.PING + 1 : lastNumber + 1;
    return lastNumber;
  }

  public boolean isIdle() {
    return open.isEmpty();
  }

  /** The reply comes in a step. It may be a failure, or of any kind if the relay is dishonest. */
  public Request ask(int shard, DeviceFrame.Builder frame, Consumer<RelayFrame> onReply) {
    Request request = new Request(shard, frame, onReply);
    start(request);
    return request;
  }

  public Request askInBackground(
      int shard, DeviceFrame.Builder frame, Consumer<RelayFrame> onReply) {
    Request request = new Request(shard, frame, onReply);
    queued.add(request);
    fillWindow();
    return request;
  }

  /** While held, nothing new leaves from the background. */
  public void hold(boolean on) {
    holding = on;
    fillWindow();
  }

  /** Sends once, and ignores the reply. */
  public void tell(DeviceFrame.Builder frame) {
    relay.send(frame.setRequest(nextNumber()));
  }

  /** False if no request has the frame's number. */
  public boolean onReply(RelayFrame frame) {
    Request request = open.get(frame.getRequest());
    if (request == null) {
      return false;
    }
    Failure.Reason reason = frame.getFailure().getReason();
    boolean givesUp =
        request.hasCaller && frame.getFailure().getFileStore() && request.tries >= FILE_STORE_TRIES;
    if (!givesUp && (reason == Failure.Reason.UNAVAILABLE || reason == Failure.Reason.BUSY)) {
      request.unanswered = false;
      request.turnedAway = true;
      long pause = UNAVAILABLE_MILLIS << Math.min(request.tries - 1, 4);
      repeatIn(request, Math.max(pause, retryAfterMillis(frame.getFailure())));
      boolean isChunk = request.frame.hasPutChunk() || request.frame.hasGetChunk();
      request.turnMillis =
          isChunk && reason == Failure.Reason.BUSY
              ? OptionalLong.of(request.dueMillis)
              : OptionalLong.empty();
      if (reason == Failure.Reason.UNAVAILABLE) {
        leaveWindow(request);
      }
    } else {
      request.cancel();
      request.onReply.accept(frame);
    }
    return true;
  }

  public static long retryAfterMillis(Failure failure) {
    return Math.min(Integer.toUnsignedLong(failure.getRetryAfterMs()), LONGEST_PAUSE_MILLIS);
  }

  public void onConnected() {

    open.values().forEach(this::transmit);
  }

  public void onRetry(int shard) {
    open.values().stream().filter(request -> request.shard == shard).forEach(this::transmit);
  }

  private void start(Request request) {
    open.put(request.frame.getRequest(), request);

    transmit(request);
  }

  private void transmit(Request request) {
    if (relay.isOnline()) {
      relay.send(request.frame);
      request.unanswered = true;
      request.turnedAway = false;
      long timeout = TIMEOUT_MILLIS + 4 * relay.roundTripMillis();
      repeatIn(request, timeout << Math.min(request.tries++, 3));
    }
  }

  private void repeatIn(Request request, long millis) {
    request.dueMillis = steps.nowMillis() + steps.jittered(millis);
    timer.at(request.dueMillis);
  }

  private void repeatOverdue() {
    long now = steps.nowMillis();
    for (Request request : List.copyOf(open.values())) {
      if (request.dueMillis == Long.MAX_VALUE) {
        continue; // It waits for the drain check.
      }
      if (now < request.dueMillis) {
        timer.at(request.dueMillis);
      } else if (relay.isOnline()) {
        onOverdue(request);
      }
    }
  }

  private void onOverdue(Request request) {
    if (request.frame.hasPing()) {
      relay.liveness().doubt();
      transmit(request);
    } else if (request.unanswered) {
      int tries = request.tries;
      request.dueMillis = Long.MAX_VALUE;
      drainCheck.afterDraining(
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
    Ping.Builder ping = Ping.newBuilder().setBehindRequests(true);
    ask(NO_SHARD, DeviceFrame.newBuilder().setPing(ping), _ -> onAnswer.run());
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

  /** Runs once the node has passed on all that was sent before this call, and has said so. */
  public void afterDraining(Runnable then) {
    drainCheck.afterDraining(then);
  }
}

package org.chainmail.client.engine;

import com.google.common.net.HostAndPort;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Ping;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the device connected to some node. A silent node is not dropped: the next is dialled beside
 * it, and whichever speaks first is used. So a stall of the device's own link costs no connection.
 */
final class Uplink implements Line.Events {
  private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);

  /** The number of every ping, which no other request has. */
  static final int PING = 1;

  private static final byte[] PING_FRAME =
      DeviceFrame.newBuilder()
          .setRequest(PING)
          .setPing(Ping.getDefaultInstance())
          .build()
          .toByteArray();
  private static final int MOST_DIALS = 3;
  private static final long RECHECK_MILLIS = 500;
  private static final long HURRIED_ROUND_MILLIS = 400;
  private static final long GIVE_UP_MILLIS = 10_000;

  /** A lost node's idle devices arrive at the others over this long. */
  private static final long SPREAD_MILLIS = 250;

  /** A little longer than an idle connection goes without a ping. */
  private static final long SEAMLESS_MILLIS = 7000;

  /** A connection that ends sooner counts as a failed attempt. */
  private static final long STEADY_MILLIS = 2000;

  interface Events {
    /** A new connection, which knows nothing of what was asked on the last. */
    void onConnected();

    void onDisconnected();

    void onFrame(RelayFrame frame);

    /** Whether somebody is waiting for the relay. */
    boolean isWaiting();
  }

  private final Setup setup;
  private final Steps steps;
  private final Nodes nodes;
  private final Events events;
  private final Liveness liveness = new Liveness();
  private final Wakeup wakeup;
  private final Backoff rounds = new Backoff(100, 3000);
  private final List<Line> dialling = new ArrayList<>(1);
  private final Deque<HostAndPort> untried = new ArrayDeque<>(1);
  private final List<byte[]> unsent = new ArrayList<>(1);
  private @Nullable Line active;
  private @Nullable HostAndPort lastUsed;
  private boolean suspended = true;
  private boolean suspecting;
  private boolean leaving;

  /** Whether two nodes have been dialled at once since the last connection. */
  private boolean hedged;

  private long heardAtMillis;
  private boolean seamless;
  private long restUntilMillis = Steps.nowMillis();
  private volatile @Nullable String problem = "not connected yet";
  private volatile boolean revoked;

  Uplink(Setup setup, Steps steps, Nodes nodes, Events events) {
    this.setup = setup;
    this.steps = steps;
    this.nodes = nodes;
    this.events = events;
    this.wakeup = new Wakeup(steps, this::onTimer);
  }

  private void onTimer() {
    dialling.forEach(line -> line.patience.onLate(wakeup.lateMillis()));
  }

  /** Empty while online. Thread-safe. */
  Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  /** Whether a node has said so since the last connection. Thread-safe. */
  boolean isRevoked() {
    return revoked;
  }

  boolean isOnline() {
    return active != null;
  }

  /** Whether this connection took over from one that was alive a moment before. */
  boolean isSeamless() {
    return seamless;
  }

  String node() {
    return String.valueOf(lastUsed);
  }

  Liveness liveness() {
    return liveness;
  }

  /** Leaves after the step has committed. Dropped while offline. */
  void send(DeviceFrame.Builder frame) {
    if (active != null) {
      byte[] bytes = frame.build().toByteArray();
      liveness.onWritten(bytes.length);
      unsent.add(bytes);
    }
  }

  void flush() {
    if (active != null && !unsent.isEmpty()) {
      active.send(unsent);
      unsent.clear();
    }
  }

  /** Moves to the next node that answers. */
  void tryAnotherNode() {
    leaving = active != null;
  }

  void resume() {
    suspended = false;
  }

  void suspend(String why) {
    suspended = true;
    wakeup.cancel();
    stopDialling();
    drop(why);
    lastUsed = null;
    rounds.reset();
  }

  /** Runs at the end of every step. */
  void advance() {
    if (suspended) {
      return;
    }
    long now = Steps.nowMillis();
    boolean waiting = events.isWaiting();
    if (active != null) {
      liveness.setWaiting(waiting, now);
      watch(active, now);
    }
    if (active == null && !waiting && now < restUntilMillis) {
      wakeup.at(restUntilMillis);
    } else if (active == null || suspecting || leaving) {
      dial(now, waiting);
    }
  }

  private void watch(Line line, long now) {
    if (!suspecting && !leaving && now - line.dialledAtMillis > STEADY_MILLIS) {
      rounds.reset();
    }
    if (suspecting && !liveness.isPingUnanswered()) {
      liveness.onFalseAlarm(now);
      stopDialling();
    }
    long deadline = liveness.deadlineMillis(now);
    if (now < deadline) {
      wakeup.at(deadline);
    } else if (!liveness.isPingUnanswered()) {
      ping(now);
    } else if (!suspecting && liveness.excuse(now - deadline)) {
      wakeup.at(liveness.deadlineMillis(now));
    } else if (now < deadline + GIVE_UP_MILLIS) {
      suspecting = true;
      wakeup.in(RECHECK_MILLIS);
    } else {
      drop(lastUsed + " stopped answering");
    }
  }

  private void ping(long now) {
    unsent.add(PING_FRAME);
    liveness.onPing(now);
    wakeup.at(liveness.deadlineMillis(now));
  }

  private void dial(long now, boolean waiting) {
    if (!dialling.isEmpty()) {
      if (!waiting && (hedged || dialling.getLast().patience.isAnswered())) {
        return; // It will succeed or time out, and nobody is held up meanwhile.
      }
      long due =
          dialling
              .getLast()
              .patience
              .overdueAtMillis(waiting && dialling.size() == 1, liveness.roundTripMillis());
      if (now < due) {
        wakeup.at(due);
      }
      if (now < due || dialling.size() == MOST_DIALS) {
        return;
      }
    }
    if (waiting) {
      rounds.shorten(HURRIED_ROUND_MILLIS);
    }
    if (untried.isEmpty() && rounds.isReady(wakeup)) {
      startRound();
    }
    HostAndPort next = untried.poll();
    if (next != null) {
      hedged |= !dialling.isEmpty();
      Line line = new Line(next, steps, this);
      dialling.add(line);
      line.dial(setup);
      wakeup.in(RECHECK_MILLIS);
    }
  }

  /** The nodes after the one last used come first, and that one last. */
  private void startRound() {
    List<HostAndPort> order = new ArrayList<>(nodes.inOrder());
    Collections.rotate(order, -(order.indexOf(lastUsed) + 1));
    dialling.forEach(line -> order.remove(line.address));
    untried.addAll(order);
    rounds.fail(); // Until a connection has lasted.
  }

  @Override
  public void onHeard(Line line, boolean isPush) {
    if (!line.equals(active)) {
      return;
    }
    heardAtMillis = Steps.nowMillis();
    if (isPush) {
      liveness.onPush(Steps.nowMillis());
    } else {
      liveness.onHeard(Steps.nowMillis());
    }
  }

  @Override
  public void onFrame(Line line, RelayFrame frame) {
    try {
      if (frame.hasWelcome()) {
        nodes.learn(frame.getWelcome());
      }
      if (!line.equals(active)) {
        if (!frame.hasWelcome()) {
          throw new MalformedException("the first frame is not a welcome");
        }
        adopt(line);
      } else if (frame.getRequest() == PING) {
        liveness.onPong(Steps.nowMillis());
      } else {
        events.onFrame(frame);
      }
    } catch (MalformedException e) {
      line.close();
      onClosed(line, line.address + " sent nonsense: " + e.getMessage());
    }
  }

  private void adopt(Line line) {
    long now = Steps.nowMillis();
    dialling.remove(line);
    stopDialling();
    closeActive();
    seamless = lastUsed != null && now - heardAtMillis < SEAMLESS_MILLIS;
    active = line;
    lastUsed = line.address;
    problem = null;
    revoked = false;
    liveness.onConnected(now - line.dialledAtMillis, now);
    ping(now);
    events.onConnected();
  }

  @Override
  public void onClosed(Line line, String why) {
    LOG.debug("Connection ended: {}", why);
    revoked |= line.isRevoked();
    dialling.remove(line);
    if (line.equals(active)) {
      if (Steps.nowMillis() - line.dialledAtMillis > STEADY_MILLIS) {
        rounds.reset();
      }
      restUntilMillis = Steps.nowMillis() + ThreadLocalRandom.current().nextLong(SPREAD_MILLIS);
      drop(why);
    } else if (active == null) {
      problem = why;
    }
  }

  private void drop(String why) {
    problem = why;
    suspecting = false;
    if (active != null) {
      closeActive();
      events.onDisconnected();
    }
  }

  private void closeActive() {
    if (active != null) {
      active.close();
      active = null;
      unsent.clear();
    }
  }

  private void stopDialling() {
    dialling.forEach(Line::close);
    dialling.clear();
    untried.clear();
    hedged = false;
    suspecting = false;
    leaving = false;
  }
}

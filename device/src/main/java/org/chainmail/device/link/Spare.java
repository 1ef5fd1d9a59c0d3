package org.chainmail.device.link;

import java.util.List;
import org.chainmail.device.link.RelayNodes.Node;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Welcome;

/** An idle connection to a relay node, which carries nothing but a rare sign of life. */
final class Spare implements ServerLink.Holder<RelayFrame> {
  /** Under the minute after which many proxies close an idle connection. */
  static final int BEAT_MILLIS = 45_000;

  private static final long GIVE_UP_MILLIS = 10_000;

  /** News that came here so lately may have been lost on the other connection. */
  private static final long NEWS_MILLIS = 3000;

  /** A node whose site has just been joined to the others again is well within this long. */
  private static final long RECOVERY_MILLIS = 3000;

  interface Events {
    /** A ping that marks its connection as a spare. */
    byte[] ping(Spare from);

    void onAlive();

    void onAnswered(Spare spare);

    void onTakeOver(Spare spare);

    void onLost(Spare spare);
  }

  private final Node node;
  private final ServerLink<RelayFrame> link;
  private final Steps steps;
  private final Events events;
  private final Task timer;
  private Welcome welcome;
  private boolean pinging;
  private long pingedAtMillis;
  private long roundTripMillis = GIVE_UP_MILLIS;
  private boolean refused;
  private boolean ailing;
  private boolean welcomesReturn;
  private int answers;
  private long newsUntilMillis = Long.MIN_VALUE;

  /** The welcome is empty if the link has yet to bring one. */
  Spare(Node node, ServerLink<RelayFrame> link, Welcome welcome, Steps steps, Events events) {
    this.node = node;
    this.link = link;
    this.welcome = welcome;
    this.steps = steps;
    this.events = events;
    timer = steps.task(this::onTimer);
    timer.in(GIVE_UP_MILLIS);
    link.handTo(this);
  }

  Node node() {
    return node;
  }

  ServerLink<RelayFrame> link() {
    return link;
  }

  Welcome welcome() {
    return welcome;
  }

  /** The quickest so far. */
  long roundTripMillis() {
    return roundTripMillis;
  }

  int answers() {
    return answers;
  }

  boolean isAiling() {
    return ailing;
  }

  boolean wasRefused() {
    return refused;
  }

  /** By its last answer. */
  boolean welcomesReturn() {
    return welcomesReturn;
  }

  boolean hasHadNews() {
    return steps.nowMillis() < newsUntilMillis;
  }

  /** How much longer than its round trip the open ping has taken. */
  long overdueMillis() {
    return pinging ? steps.nowMillis() - pingedAtMillis - roundTripMillis : 0;
  }

  /** Unless one is open. */
  void ping() {
    if (!pinging) {
      pinging = true;
      pingedAtMillis = steps.nowMillis();
      List<byte[]> frames = List.of(events.ping(this));
      steps.firstAfterCommit(() -> link.send(frames));
      timer.cancel();
      timer.in(GIVE_UP_MILLIS);
    }
  }

  /** Its link is another's from now on. */
  void release() {
    timer.retire();
  }

  void close() {
    release();
    link.close();
  }

  private void onTimer() {
    if (pinging || !welcome.hasSpares()) {
      lose();
    } else {
      ping();
    }
  }

  @Override
  public void onFrame(ServerLink<RelayFrame> from, RelayFrame frame) {
    if (!welcome.hasSpares()) {
      onGreeting(frame.getWelcome());
    } else if (frame.hasWelcome()) {
      RelayNodes.requireSound(frame.getWelcome());
      welcome = frame.getWelcome();
    } else if (frame.hasTakeOver()) {
      events.onTakeOver(this);
    } else if (frame.hasMoveOn()) {
      onMoveOn();
    } else if (frame.hasBeat() && !pinging && !ailing) {
      onAlive();
    } else if (frame.hasDirectory()) {
      newsUntilMillis = steps.nowMillis() + NEWS_MILLIS;
    } else if (frame.getRequest() == RelayConnection.PING && pinging) {
      welcomesReturn = !frame.hasFailure();
      onPong();
    }
  }

  /** Behind a balancer an address may lead to any node, even the one that serves the device. */
  private void onGreeting(Welcome first) {
    if (first.getSpares().getHasRoom() && first.getSpares().getNode().equals(node.name())) {
      RelayNodes.requireSound(first);
      welcome = first;
      ping();
    } else {
      refused = !first.getSpares().getHasRoom();
      lose();
    }
  }

  /**
   * The word may have waited for a cut to end, when all would dial at once. So it must be repeated.
   */
  private void onMoveOn() {
    if (pinging) {
      lose();
    } else {
      ailing = true;
      timer.in(RECOVERY_MILLIS);
    }
  }

  private void onPong() {
    ailing = false;
    pinging = false;
    answers++;
    roundTripMillis = Math.min(roundTripMillis, steps.nowMillis() - pingedAtMillis);
    onAlive();
    events.onAnswered(this);
  }

  private void onAlive() {
    timer.cancel();
    timer.in(BEAT_MILLIS + GIVE_UP_MILLIS);
    events.onAlive();
  }

  @Override
  public void onClosed(ServerLink<RelayFrame> from, String why, boolean saysRevoked) {
    lose();
  }

  private void lose() {
    close();
    events.onLost(this);
  }
}

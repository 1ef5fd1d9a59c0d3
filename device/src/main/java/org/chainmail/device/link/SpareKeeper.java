package org.chainmail.device.link;

import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.Optional;
import org.chainmail.device.host.Host;
import org.chainmail.device.link.RelayNodes.Node;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Ping;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.SpareTerms;
import org.chainmail.wire.relay.Welcome;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Spare} in another zone, so that losing a node costs no handshake. Every move that
 * nobody waits for goes the same way: the better node is tried as a spare, and then the two
 * connections change places.
 */
final class SpareKeeper implements Spare.Events {
  /** The number of a ping that times the serving node, which no other request has. */
  static final int TIMED_PING = -1;

  /** A command that sends one message is gone by then. */
  private static final long FIRST_DIAL_MILLIS = 2000;

  private static final long LONGEST_SPREAD_MILLIS = 120_000;

  /** A node that asks for a wider spread than this serves a crowd. */
  private static final long CROWD_SPREAD_MILLIS = 1000;

  /** Each refusal costs a handshake, and a full cluster can least afford those. */
  private static final long LONGEST_AFTER_REFUSAL_MILLIS = 600_000;

  /** A home that has no room is short of time for pings too. */
  private static final long AFTER_NOT_YET_MILLIS = 30_000;

  /** A spare that is later than this with its answer is no better than a fresh dial. */
  private static final long PROMPT_MILLIS = 150;

  /** Two nodes are pinged together this often, and the quickest answer of each counts. */
  private static final int TIMINGS = 5;

  private static final long TRAVEL_MILLIS = 300_000;

  private final Host host;
  private final Steps steps;
  private final RelayNodes nodes;
  private final RelayConnection relay;
  private final NodeChoice choice;
  private final Task timer;
  private SpareTerms terms = SpareTerms.getDefaultInstance();

  /** Null while offline, or if the node knows nothing of spares. */
  private @Nullable Node serving;

  private @Nullable Spare spare;

  /** Being dialled or timed. The spare stays meanwhile. */
  private @Nullable Spare trial;

  private long afterRefusalMillis = FIRST_DIAL_MILLIS;
  private boolean timing;
  private long timedAtMillis;
  private long servingRoundTripMillis;

  /** By the wall clock, which runs while the device sleeps. */
  private long inTouchAtWallMillis;

  SpareKeeper(Host host, Steps steps, RelayNodes nodes, RelayConnection relay) {
    this.host = host;
    this.steps = steps;
    this.nodes = nodes;
    this.relay = relay;
    choice = new NodeChoice(nodes, steps);
    timer = steps.task(this::improve);
  }

  /** The device has dialled a node to serve it. */
  void onConnected(SpareTerms offered) {
    close();
    if (Math.abs(steps.wallMillis() - inTouchAtWallMillis) > TRAVEL_MILLIS) {
      choice.compareAfresh();
    }
    terms = offered;
    serving = offered.getNode().isEmpty() ? null : nodes.named(offered.getNode()).orElse(null);
    improveAfter(FIRST_DIAL_MILLIS);
  }

  void onClusterChanged() {
    improveAfter(FIRST_DIAL_MILLIS);
  }

  /** A spare now serves. The connection that did before may stay, as a spare in its turn. */
  void onSwitched(Spare to, @Nullable ServerLink<RelayFrame> before, Welcome welcomeBefore) {
    to.release();
    spare = to.equals(spare) ? null : spare;
    trial = to.equals(trial) ? null : trial;
    closeTrial();
    Node left = serving;
    serving = to.node();
    terms = to.welcome().getSpares();
    if (before != null && left != null) {
      keep(new Spare(left, before, welcomeBefore, steps, this), to.node());
    }
    if (spare != null) {
      spare.ping(); // Which names the node that it now stands in for.
    }
    improveAfter(
        FIRST_DIAL_MILLIS + (left != null && choice.isAvoided(left) ? respiteMillis() : 0));
  }

  List<HostAndPort> dialOrder() {
    return nodes.inOrder(choice::isInLostZone);
  }

  Optional<Spare> ready() {
    return Optional.ofNullable(spare)
        .filter(it -> it.answers() > 0 && !it.isAiling() && it.overdueMillis() < PROMPT_MILLIS);
  }

  /** Pings the spare. If it answers while the device wants another node, it is used. */
  boolean mayAnswerSoon() {
    ready().ifPresent(Spare::ping);
    return ready().isPresent();
  }

  /** Cuts short the wait before the next dial or move. False once none is to come. */
  boolean hurry() {
    if (timer.isTimed()) {
      timer.in(0);
    }
    return timer.isTimed() || trial != null;
  }

  void avoidServingNode() {
    if (serving != null) {
      choice.avoid(serving);
    }
  }

  void distrustServingNode() {
    if (serving != null) {
      choice.distrust(serving);
    }
  }

  void close() {
    closeTrial();
    if (spare != null) {
      spare.close();
    }
    spare = null;
    serving = null;
    timer.cancel();
  }

  private void closeTrial() {
    if (trial != null) {
      trial.close();
    }
    trial = null;
    timing = false;
  }

  /** All of a node's devices want the same at the same time, so each waits a random while. */
  private void improveAfter(long millis) {
    if (serving != null) {
      timer.in(millis + steps.chance().nextLong(spreadMillis()));
    }
  }

  long spreadMillis() {
    return Math.clamp(terms.getSpreadMs(), PROMPT_MILLIS, LONGEST_SPREAD_MILLIS);
  }

  /** Nodes that have just taken a crowd over have less room than usual for handshakes. */
  private long respiteMillis() {
    long spread = Math.min(3L * terms.getSpreadMs(), LONGEST_SPREAD_MILLIS / 2);
    return terms.getSpreadMs() > CROWD_SPREAD_MILLIS ? steps.chance().nextLong(spread) : 0;
  }

  private void improve() {
    if (serving == null || trial != null) {
      return;
    }
    if (spare != null && choice.isHome(spare.node())) {
      spare.ping();
      return;
    }
    Optional<Node> next =
        choice.worthDialling(serving, spare == null ? null : spare.node(), terms.getFarApart());
    if (next.isPresent()) {
      dial(next.get());
    } else {
      choice.nextChanceMillis().ifPresent(at -> improveAfter(at - steps.nowMillis()));
    }
  }

  private void dial(Node node) {
    ServerLink<RelayFrame> link = relay.newLink(node.address());
    trial = new Spare(node, link, Welcome.getDefaultInstance(), steps, this);
    servingRoundTripMillis = Long.MAX_VALUE;
    link.dial(host, ServerRole.RELAY);
  }

  @Override
  public byte[] ping(Spare from) {
    return relay.sparePing(choice.isHome(from.node()));
  }

  @Override
  public void onAlive() {
    inTouchAtWallMillis = steps.wallMillis();
  }

  @Override
  public void onAnswered(Spare from) {
    Node current = serving;
    if (current == null) {
      return;
    }
    if (relay.wantsAnother()) {
      choice.avoid(current);
      relay.switchTo(from, false);
    } else if (from.equals(trial) && needsTiming(from, current)) {
      timeBoth(from);
    } else if (from.equals(trial)) {
      // Even the home must wait, since dials that hung through an outage are all answered at once.
      trial = null;
      keep(from, current);
      improveAfter(0);
    } else if (!from.welcomesReturn()) {
      improveAfter(AFTER_NOT_YET_MILLIS);
    } else if (choice.isHome(from.node()) && !relay.isWaiting()) {
      relay.switchTo(from, false); // Not in mid-race, or an offer would go to the old connection.
    } else {
      improveAfter(0);
    }
  }

  /** Gives its verdict once there are timings enough. */
  private boolean needsTiming(Spare tried, Node current) {
    if (!terms.getFarApart() || !choice.isToBeCompared(tried.node(), current)) {
      return false;
    }
    if (tried.answers() <= TIMINGS) {
      return true;
    }
    if (servingRoundTripMillis != Long.MAX_VALUE) {
      choice.onCompared(tried.node(), current, servingRoundTripMillis - tried.roundTripMillis());
    }
    return false;
  }

  /** Together, so that a bad moment of the device's own link slows both. */
  private void timeBoth(Spare tried) {
    if (!timing) {
      timing = true;
      timedAtMillis = steps.nowMillis();
      relay.send(DeviceFrame.newBuilder().setRequest(TIMED_PING).setPing(Ping.newBuilder()));
    }
    tried.ping();
  }

  void onServingNodeAnswered() {
    if (timing) {
      timing = false;
      servingRoundTripMillis = Math.min(servingRoundTripMillis, steps.nowMillis() - timedAtMillis);
    }
  }

  /** Of two spares the home stays, or else the older unless it shares the serving node's zone. */
  private void keep(Spare newer, Node current) {
    afterRefusalMillis = FIRST_DIAL_MILLIS;
    Spare older = spare;
    if (older != null
        && !older.node().zone().equals(current.zone())
        && !choice.isHome(newer.node())) {
      newer.close();
      return;
    }
    if (older != null) {
      older.close();
    }
    spare = newer;
  }

  @Override
  public void onTakeOver(Spare from) {
    avoidServingNode();
    relay.switchTo(from, true);
  }

  @Override
  public void onLost(Spare lost) {
    boolean wasHeld = lost.equals(spare);
    spare = wasHeld ? null : spare;
    trial = lost.equals(trial) ? null : trial;
    choice.avoid(lost.node());
    if (lost.wasRefused() && spare == null) {
      improveAfter(afterRefusalMillis);
      afterRefusalMillis = Math.min(8 * afterRefusalMillis, LONGEST_AFTER_REFUSAL_MILLIS);
    } else {
      improveAfter(FIRST_DIAL_MILLIS + (wasHeld ? respiteMillis() : 0));
    }
  }
}

package org.chainmail.device.link;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.chainmail.device.host.Host;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.frames.push.PushExpander;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Revocation;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Ping;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Welcome;

/**
 * The device's connection to a relay node. It pings a silent node, and then tries its spare or
 * seeks another beside it, so a stall of the device's own link costs no connection.
 */
public final class RelayConnection implements Connector.Owner<RelayFrame> {
  /** The number of every ping, which no other request has. */
  static final int PING = 1;

  private static final long RECHECK_MILLIS = 500;

  private static final long LATEST_SETTLING_MILLIS = 10_000;
  private static final long GIVE_UP_MILLIS = 10_000;

  /** A little longer than an idle connection goes without a ping. */
  private static final long SEAMLESS_MILLIS = 7000;

  /** At least, and twice that at most, so that an outage sends no crowd to the authority. */
  private static final long STRANDED_MILLIS = 600_000;

  /** The rest of the device. */
  public interface Events {
    void onConnected();

    /** Another connection carries on from one that was alive a moment before. */
    void onSwitched();

    /** Some time after that, for what can wait. */
    void onSettled();

    void onDisconnected();

    void onFrame(RelayFrame frame);

    /** No node has answered for so long that all may have been replaced. */
    void onStranded();

    /** Whether somebody is waiting for the relay. */
    boolean isWaiting();

    Level supportedLevel();

    /** The authority's word on the level, if that is above the one given. */
    Optional<Revocation> signedLevelAbove(Level known);
  }

  private final Steps steps;
  private final RelayNodes nodes;
  private final Events events;
  private final Connector<RelayFrame> connector;
  private final Liveness liveness = new Liveness();
  private final SpareKeeper spares;
  private long heardAtWallMillis;

  /** Ends a switch, at a random time, so that a lost node's devices do not all ask at once. */
  private final Task settling;

  /** Only brings about a step, since every step ends with {@link #watch}. */
  private final Task timer;

  private Welcome welcome = Welcome.getDefaultInstance();
  private Level nodesLevel = Level.ONE;
  private boolean suspecting;

  /** A node that is slow or has lied still speaks, and that must not end the search for another. */
  private boolean leaving;

  private boolean seamless;
  private long seamlessUntilMillis;

  /** By the wall clock, which runs while the device sleeps. */
  private long hopefulAtWallMillis;

  public RelayConnection(Host host, Steps steps, RelayNodes nodes, Events events) {
    this.steps = steps;
    this.nodes = nodes;
    this.events = events;
    connector = new Connector<>(ServerRole.RELAY, host, steps, this);
    timer = steps.task(() -> {});
    settling = steps.task(events::onSettled);
    spares = new SpareKeeper(host, steps, nodes, this);
  }

  public Connector<?> connector() {
    return connector;
  }

  public boolean hurrySpare() {
    return spares.hurry();
  }

  public boolean isOnline() {
    return connector.isOnline();
  }

  /** By the wall clock, which goes on while a device sleeps. */
  public long silentMillis() {
    return Math.abs(steps.wallMillis() - heardAtWallMillis);
  }

  public boolean isUnreachable() {
    return connector.isUnreachable();
  }

  /** By the word of the node that the device is connected to. */
  public boolean lacksShard(int shard) {
    return isOnline() && shard >= nodes.shards();
  }

  /** Whether this connection took over from one that was alive a moment before. */
  public boolean isSeamless() {
    return seamless;
  }

  @Override
  public long roundTripMillis() {
    return liveness.roundTripMillis();
  }

  /** Over how long the node's devices should spread what they all want to do at once. */
  public long spreadMillis() {
    return spares.spreadMillis();
  }

  public Liveness liveness() {
    return liveness;
  }

  /** Leaves after the step has committed. Dropped while offline. */
  public void send(DeviceFrame.Builder frame) {
    if (isOnline()) {
      events.signedLevelAbove(nodesLevel).ifPresent(signed -> attach(signed, frame));
      byte[] bytes = frame.build().toByteArray();
      liveness.onWritten(bytes.length);
      connector.send(bytes);
    }
  }

  /**
   * A node that is cut off or was restored must shut old devices out before it takes a new form.
   */
  private void attach(Revocation signedLevel, DeviceFrame.Builder frame) {
    frame.setSignedLevel(Protos.bytes(signedLevel.encode()));
    nodesLevel = Level.shownBy(signedLevel);
  }

  /** The node has lied, or does not give what it should have. */
  public void tryAnotherNode() {
    spares.distrustServingNode();
    leave();
  }

  private void leave() {
    leaving = isOnline();
    lookElsewhere();
  }

  /** A handshake is only worth its cost if there is no spare, or that is silent too. */
  private void lookElsewhere() {
    if (spares.mayAnswerSoon()) {
      timer.in(RECHECK_MILLIS / 4);
    } else {
      connector.seekAnother();
    }
  }

  /** Whether a spare that answers should be used. */
  boolean wantsAnother() {
    return leaving || (suspecting && liveness.isPingUnanswered());
  }

  /**
   * Goes on over the spare. In a crowd, only what a message may be waiting for is asked at once.
   */
  void switchTo(Spare spare, boolean inACrowd) {
    long now = steps.nowMillis();
    ServerLink<RelayFrame> before = connector.exchange(spare.link());
    Welcome welcomeBefore = welcome;
    if (before != null && leaving) {
      before.close();
      before = null;
    }
    boolean missedNews = greet(spare.welcome()) || spare.hasHadNews();
    spares.onSwitched(spare, before, welcomeBefore);
    begin(now);
    liveness.onSwitched(spare.answers() > 0 ? spare.roundTripMillis() : roundTripMillis(), now);
    if (inACrowd && seamless && !missedNews) {
      events.onSwitched();
      long spread = Math.clamp(welcome.getSpares().getSpreadMs(), 1, LATEST_SETTLING_MILLIS);
      settling.in(steps.chance().nextLong(spread));
    } else {
      settle();
    }
  }

  private void settle() {
    settling.cancel();
    events.onConnected();
  }

  public void suspend(String why) {
    connector.suspend(why);
    seamlessUntilMillis = 0;
  }

  /** At the end of every step, when it is known whether anybody is left waiting. */
  public void watch() {
    if (isOnline()) {
      liveness.setWaiting(isWaiting(), steps.nowMillis());
      watchSilence(steps.nowMillis());
      if (leaving) {
        lookElsewhere();
      }
    }
    connector.dialIfDue();
  }

  private void watchSilence(long now) {
    if (suspecting && !liveness.isPingUnanswered()) {
      suspecting = false;
      liveness.onFalseAlarm(now);
      if (!leaving) {
        connector.stopSeeking();
      }
    }
    long deadline = liveness.deadlineMillis(now);
    if (now < deadline) {
      timer.at(deadline);
    } else if (!liveness.isPingUnanswered()) {
      ping(Ping.newBuilder(), now);
    } else if (!suspecting && liveness.excuse(now - deadline)) {
      timer.at(liveness.deadlineMillis(now));
    } else if (now < deadline + GIVE_UP_MILLIS) {
      suspecting = true;
      lookElsewhere();
      timer.in(RECHECK_MILLIS);
    } else {
      connector.drop(connector.address() + " stopped answering");
    }
  }

  private static byte[] pingFrame(Ping.Builder ping) {
    return DeviceFrame.newBuilder().setRequest(PING).setPing(ping).build().toByteArray();
  }

  private void ping(Ping.Builder ping, long now) {
    ping.setBeatAfterMs(liveness.beatAfterMillis());
    connector.send(pingFrame(ping));
    liveness.onPing(now);
    timer.at(liveness.deadlineMillis(now));
  }

  @Override
  public List<HostAndPort> addresses() {
    return spares.dialOrder();
  }

  @Override
  public boolean isBlind() {
    return nodes.shards() == 0;
  }

  @Override
  public RelayFrame parse(byte[] frame) throws IOException {
    return RelayFrame.parseFrom(frame);
  }

  @Override
  public UnaryOperator<RelayFrame> newExpander() {
    return new PushExpander()::expand;
  }

  @Override
  public boolean isWaiting() {
    return events.isWaiting();
  }

  @Override
  public void onGreeting(RelayFrame frame) {
    if (!frame.hasWelcome()) {
      throw new MalformedException("the first frame is not a welcome");
    }
    Optional<String> tooLow = Level.stated(frame.getWelcome().getLevel()).whyTooLow();
    if (tooLow.isPresent()) {
      throw new MalformedException(tooLow.get());
    }
    greet(frame.getWelcome());
  }

  /** Gives whether the cluster has changed. */
  private boolean greet(Welcome first) {
    boolean changed = nodes.learn(first);
    nodesLevel = Level.stated(first.getLevel());
    welcome = first;
    return changed;
  }

  private void begin(long now) {
    if (suspecting && isWaiting()) {
      liveness.onFalseAlarm(now); // Or a slow answer would be asked for again and again.
    }
    suspecting = false;
    leaving = false;
    seamless = now < seamlessUntilMillis;
  }

  @Override
  public void onConnected(long handshakeMillis) {
    long now = steps.nowMillis();
    begin(now);
    liveness.onConnected(handshakeMillis, now);
    Ping.Builder introduction =
        Ping.newBuilder().setShortPushes(true).setSupportedLevel(events.supportedLevel().number());
    ping(introduction, now);
    spares.onConnected(welcome.getSpares());
    settle();
  }

  ServerLink<RelayFrame> newLink(HostAndPort address) {
    return new ServerLink<>(address, connector, this, steps);
  }

  /** Every ping of a spare is this one, so any may be its first frame. */
  byte[] sparePing(boolean returning) {
    return pingFrame(
        Ping.newBuilder()
            .setShortPushes(true)
            .setSupportedLevel(events.supportedLevel().number())
            .setBeatAfterMs(Spare.BEAT_MILLIS)
            .setReturning(returning)
            .setSpareFor(welcome.getSpares().getNode()));
  }

  @Override
  public void onFrame(RelayFrame frame) {
    long now = steps.nowMillis();
    seamlessUntilMillis = now + SEAMLESS_MILLIS;
    heardAtWallMillis = steps.wallMillis();
    if (frame.hasReceiving()) {
      onPartOfFrame();
      return;
    }
    if (frame.hasBeat()) {
      liveness.onBeat(now);
      return;
    }
    if (frame.getRequest() == 0 && frame.hasDelivery()) {
      liveness.onPush(now);
    } else {
      liveness.onHeard(now);
      hopefulAtWallMillis = steps.wallMillis();
    }
    if (frame.hasWelcome()) {
      nodes.learn(frame.getWelcome());
      welcome = frame.getWelcome();
      spares.onClusterChanged();
    }
    if (frame.getRequest() == PING) {
      liveness.onPong(now);
    } else if (frame.getRequest() == SpareKeeper.TIMED_PING) {
      spares.onServingNodeAnswered();
    } else if (frame.hasMoveOn()) {
      spares.avoidServingNode();
      leave();
    } else {
      events.onFrame(frame);
    }
  }

  /** One that came since the last step, and was not passed to {@link #onFrame}. */
  public void onEarlierPush(long atMillis) {
    seamlessUntilMillis = atMillis + SEAMLESS_MILLIS;
    liveness.onPush(atMillis);
  }

  @Override
  public void onPartOfFrame() {
    seamlessUntilMillis = steps.nowMillis() + SEAMLESS_MILLIS;
    liveness.onPartOfFrame(steps.nowMillis());
  }

  @Override
  public void onUnreachable() {
    if (!nodes.authority().isEmpty()
        && Math.abs(steps.wallMillis() - hopefulAtWallMillis)
            > STRANDED_MILLIS * (1 + nodes.share())) {
      hopefulAtWallMillis = steps.wallMillis();
      events.onStranded();
    }
  }

  @Override
  public boolean replaceLost() {
    spares.avoidServingNode();
    Optional<Spare> spare = spares.ready();
    spare.ifPresent(it -> switchTo(it, true));
    return spare.isPresent();
  }

  @Override
  public void onSuspended() {
    settling.cancel();
    spares.close();
  }

  @Override
  public void onDisconnected() {
    onSuspended();
    suspecting = false;
    timer.cancel();
    events.onDisconnected();
  }
}

package org.chainmail.device.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.device.TestHost;
import org.chainmail.device.TestHost.Dialled;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Done;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.MoveOn;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.TakeOver;
import org.chainmail.wire.relay.Welcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device before twelve scripted gateways, four in each of the zones a, b and c. */
class SpareKeeperTest extends IgnoredEvents {
  private static final List<String> NODES =
      List.of("a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4", "c1", "c2", "c3", "c4");

  private record Arrival(long atMillis, Dialled socket, RelayFrame frame) {}

  private final TestHost host = new TestHost(1);
  private final Steps steps = host.newSteps();
  private final MemoryStore store = new MemoryStore();
  private final RelayConnection relay = new RelayConnection(host, steps, nodes(), this);
  private final Map<String, Integer> roundTripByZone = new HashMap<>();
  private final Set<String> silent = new HashSet<>();
  private final Set<String> ailing = new HashSet<>();
  private final Set<Dialled> idle = new HashSet<>();
  private final List<Arrival> arrivals = new ArrayList<>();
  private boolean knowsSpares = true;
  private boolean hasRoom = true;
  private boolean takesReturns = true;
  private int refusedReturns;
  private int greeted;
  private int syncs;
  private int settlings;
  private int outages;
  private long now;

  @Test
  void theSpareIsInAnotherZoneAndReplacesAClosedConnectionWithNoDial() {
    run(60_000);
    Dialled spare = spare();
    assertThat(host.dialled).hasSize(2);
    assertThat(zone(spare)).isNotEqualTo(zone(serving()));

    step(() -> serving().events.onClosed("lost", false));

    assertThat(serving()).isSameAs(spare);
    assertThat(outages).isZero();
    assertThat(syncs).isEqualTo(2);
    run(500);
    assertThat(host.dialled).hasSize(2);
  }

  @Test
  void aTakeoverIsFollowedByASyncAtOnceTheRestLaterAndAReturnWithNoDial() {
    run(60_000);
    Dialled home = serving();
    Dialled spare = spare();

    hear(spare, RelayFrame.newBuilder().setTakeOver(TakeOver.newBuilder()));

    assertThat(serving()).isSameAs(spare);
    assertThat(List.of(syncs, settlings)).containsExactly(2, 0);
    run(1001);
    assertThat(List.of(syncs, settlings)).containsExactly(2, 1);
    assertThat(spare()).isSameAs(home);
    run(20_000);
    assertThat(serving()).isSameAs(home);
    assertThat(host.dialled).hasSize(2);
  }

  @Test
  void aTakeoverThatCrossesTheSparesPingIsFollowedByASyncSoon() {
    run(60_000);
    Dialled spare = spare();
    step(relay::tryAnotherNode);

    hear(spare, RelayFrame.newBuilder().setTakeOver(TakeOver.newBuilder()));
    run(200);

    assertThat(syncs).isEqualTo(2);
  }

  @Test
  void aNodeThatOnlyTheDeviceCannotHearIsLeftForTheSpare() {
    run(60_000);
    Dialled spare = spare();
    silent.add(name(serving()));

    run(6500);

    assertThat(serving()).isSameAs(spare);
    assertThat(syncs).isEqualTo(2);
    assertThat(host.dialled).hasSize(2);
  }

  @Test
  void aSilentSpareDoesNotKeepTheDeviceFromAThirdNode() {
    run(60_000);
    silent.add(name(spare()));
    Dialled stopping = serving();

    hear(stopping, RelayFrame.newBuilder().setMoveOn(MoveOn.getDefaultInstance()));
    run(4000);

    assertThat(stopping.closed).isTrue();
    assertThat(name(serving())).isNotIn(silent).isNotEqualTo(name(stopping));
  }

  @Test
  void theDeviceGoesHomeOnceItsNodeIsBackAndHasASpareMeanwhile() {
    run(60_000);
    String home = name(serving());
    silent.add(home);
    step(() -> serving().events.onClosed("lost", false));
    run(100_000);
    assertThat(name(spare())).isNotEqualTo(home);

    silent.clear();
    run(140_000);

    assertThat(name(serving())).isEqualTo(home);
    assertThat(zone(spare())).isNotEqualTo(zone(serving()));
    assertThat(open()).hasSize(2);
  }

  @Test
  void aHomeThatAnswersAgainIsFirstKeptAsASpare() {
    run(60_000);
    String home = name(serving());
    step(() -> serving().events.onClosed("lost", false));
    while (idle.stream().noneMatch(socket -> name(socket).equals(home))) {
      run(1);
    }

    run(30);
    assertThat(name(spare())).isEqualTo(home);
    run(2000);
    assertThat(name(serving())).isEqualTo(home);
  }

  @Test
  void aWordToMoveOnThatACutHasDelayedCostsNoSpare() {
    run(60_000);
    Dialled spare = spare();

    hear(spare, RelayFrame.newBuilder().setMoveOn(MoveOn.getDefaultInstance()));
    run(60_000);

    assertThat(host.dialled).hasSize(2);
    step(() -> serving().events.onClosed("lost", false));
    assertThat(serving()).isSameAs(spare);
  }

  @Test
  void aSpareWhoseNodeStillAilsIsNotUsedAndSoonReplaced() {
    run(60_000);
    Dialled spare = spare();
    ailing.add(name(spare));

    hear(spare, RelayFrame.newBuilder().setMoveOn(MoveOn.getDefaultInstance()));
    run(8000);
    assertThat(spare.closed).isTrue();

    Dialled next = spare();
    hear(next, RelayFrame.newBuilder().setMoveOn(MoveOn.getDefaultInstance()));
    step(() -> serving().events.onClosed("lost", false));
    assertThat(outages).isOne();
  }

  @Test
  void aHomeWithNoRoomIsSeldomAsked() {
    run(60_000);
    Dialled home = serving();
    takesReturns = false;
    hear(spare(), RelayFrame.newBuilder().setTakeOver(TakeOver.newBuilder()));

    run(180_000);
    assertThat(spare()).isSameAs(home);
    assertThat(refusedReturns).isBetween(2, 10);

    takesReturns = true;
    run(35_000);
    assertThat(serving()).isSameAs(home);
  }

  @Test
  void aNodeThatHasLiedIsNeitherHomeNorSpare() {
    run(60_000);
    String liar = name(serving());

    step(relay::tryAnotherNode);
    run(300_000);

    assertThat(open()).hasSize(2).noneMatch(socket -> name(socket).equals(liar));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void theDeviceFindsItsOwnSiteAndStartsThereNextTime(String site) {
    roundTripByZone.putAll(Map.of("a", 32, "b", 42, "c", 50));
    roundTripByZone.put(site, 20);

    run(60_000);

    assertThat(zone(serving())).isEqualTo(site);
    assertThat(host.dialled).hasSize(3);
    assertThat(open()).hasSize(2);
    RelayNodes restarted = nodes();
    restarted.load();
    assertThat(restarted.inOrder(_ -> false).getFirst()).isEqualTo(serving().address);
  }

  @Test
  void aDeviceThatWakesWhileItsSiteIsCutOffDialsOnlyOneNodeThere() {
    settleInSiteA();
    step(() -> relay.suspend("asleep"));
    cutOffSiteA();

    run(4000);

    assertThat(zone(serving())).isNotEqualTo("a");
  }

  @Test
  void aNewDeviceKnowsNoZonesAndSoPassesSilentNodesQuickly() {
    nodes().inOrder(_ -> false).stream().limit(3).forEach(node -> silent.add(node.getHost()));

    run(4000);

    assertThat(relay.isOnline()).isTrue();
  }

  @Test
  void aDeviceThatKnewOfTheCutBeforeItSleptStartsElsewhere() {
    settleInSiteA();
    cutOffSiteA();
    run(60_000);
    step(() -> relay.suspend("asleep"));

    run(100);

    assertThat(relay.isOnline()).isTrue();
  }

  @Test
  void aLostSiteIsSeldomDialledAndLeavesTheDeviceASpareUntilItGoesHome() {
    settleInSiteA();
    String home = name(serving());
    cutOffSiteA();
    int dialsBefore = host.dialled.size();
    step(() -> serving().events.onClosed("lost", false));

    run(20_000);
    assertThat(zone(spare())).isNotIn("a", zone(serving()));
    run(280_000);
    assertThat(host.dialled).hasSizeLessThan(dialsBefore + 12);

    silent.clear();
    run(300_000);
    assertThat(name(serving())).isEqualTo(home);
  }

  private void settleInSiteA() {
    roundTripByZone.putAll(Map.of("a", 20, "b", 42, "c", 50));
    run(60_000);
  }

  private void cutOffSiteA() {
    NODES.stream().filter(node -> node.startsWith("a")).forEach(silent::add);
  }

  @Test
  void fullNodesAreSeldomAskedAgain() {
    hasRoom = false;
    run(600_000);
    assertThat(host.dialled).hasSizeLessThanOrEqualTo(5);

    hasRoom = true;
    run(600_000);
    assertThat(zone(spare())).isNotEqualTo(zone(serving()));
  }

  @Test
  void nodesOfAnEarlierReleaseAreGivenNoSpare() {
    knowsSpares = false;
    run(60_000);
    assertThat(host.dialled).hasSize(1);
  }

  private RelayNodes nodes() {
    return new RelayNodes(
        new UserId("ada"),
        NODES.stream().map(name -> HostAndPort.fromParts(name, 7410)).toList(),
        store);
  }

  private static String name(Dialled socket) {
    return socket.address.getHost();
  }

  private static String zone(Dialled socket) {
    return name(socket).substring(0, 1);
  }

  private List<Dialled> open() {
    return host.dialled.stream().filter(socket -> !socket.closed).toList();
  }

  private Dialled serving() {
    return open().stream()
        .filter(socket -> socket.address.toString().equals(relay.connector().address()))
        .findFirst()
        .orElseThrow();
  }

  private Dialled spare() {
    return open().stream()
        .filter(socket -> idle.contains(socket) && !socket.equals(serving()))
        .findFirst()
        .orElseThrow();
  }

  private void run(long millis) {
    step(relay.connector()::resume);
    for (long end = now + millis; now < end; now++) {
      step(() -> {});
      while (greeted < host.dialled.size()) {
        greet(host.dialled.get(greeted++));
      }
      open().forEach(this::answerPings);
      List<Arrival> due = arrivals.stream().filter(it -> it.atMillis <= now).toList();
      arrivals.removeAll(due);
      due.forEach(it -> hear(it.socket, it.frame.toBuilder()));
    }
  }

  private void greet(Dialled socket) {
    Welcome.Builder welcome = Welcome.newBuilder().setLevel(Level.NEWEST.number()).setShards(1);
    for (String node : NODES) {
      welcome
          .addRelaysBuilder()
          .setNode(node)
          .setHost(node)
          .setPort(7410)
          .setZone(node.substring(0, 1));
    }
    if (knowsSpares) {
      welcome
          .getSparesBuilder()
          .setNode(name(socket))
          .setHasRoom(hasRoom)
          .setSpreadMs(1000)
          .setFarApart(!roundTripByZone.isEmpty());
    }
    reply(socket, RelayFrame.newBuilder().setWelcome(welcome));
  }

  private void answerPings(Dialled socket) {
    for (byte[] bytes; (bytes = socket.written.poll()) != null; ) {
      try {
        DeviceFrame frame = DeviceFrame.parseFrom(bytes);
        if (!frame.getPing().getSpareFor().isEmpty()) {
          idle.add(socket);
        }
        if (ailing.contains(name(socket))) {
          reply(socket, RelayFrame.newBuilder().setMoveOn(MoveOn.getDefaultInstance()));
        }
        RelayFrame.Builder answer = RelayFrame.newBuilder().setRequest(frame.getRequest());
        if (frame.getPing().getReturning() && !takesReturns) {
          refusedReturns++;
          reply(socket, answer.setFailure(Failure.newBuilder().setReason(Failure.Reason.BUSY)));
        } else {
          reply(socket, answer.setDone(Done.newBuilder()));
        }
      } catch (InvalidProtocolBufferException e) {
        throw new AssertionError(e);
      }
    }
  }

  private void reply(Dialled socket, RelayFrame.Builder frame) {
    if (!silent.contains(name(socket))) {
      arrivals.add(
          new Arrival(now + roundTripByZone.getOrDefault(zone(socket), 20), socket, frame.build()));
    }
  }

  private void hear(Dialled socket, RelayFrame.Builder frame) {
    step(() -> socket.events.onFrame(frame.build().toByteArray()));
  }

  private void step(Runnable event) {
    steps.run(
        now,
        now,
        () -> {
          event.run();
          relay.watch();
        });
  }

  @Override
  public void onConnected() {
    syncs++;
  }

  @Override
  public void onSwitched() {
    syncs++;
  }

  @Override
  public void onSettled() {
    settlings++;
  }

  @Override
  public void onDisconnected() {
    outages++;
  }
}

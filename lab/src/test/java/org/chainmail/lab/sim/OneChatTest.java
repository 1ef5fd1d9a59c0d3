package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.Request;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedRelay;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Colleagues start their chats while the cluster grows, which moves where their foundings meet. */
class OneChatTest {
  private static final int COLLEAGUES = 6;

  private final List<Object> evesChats = new ArrayList<>();
  private final List<Object> theirChats = new ArrayList<>();
  private SimulatedWard it;
  private SimulatedDevice eve;
  private List<SimulatedDevice> others;

  private void begin(long seed) {
    it = new SimulatedWard(seed);
    eve = it.enrol("eve");
    others = IntStream.range(0, COLLEAGUES).mapToObj(n -> it.enrol("finn" + n)).toList();
    it.settle();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPhoneThatWasOutOfReachFindsTheChatsThatWereStartedMeanwhile(long seed) {
    begin(seed);
    List<Runnable> mendings = cutOff(List.of(eve));
    it.site.relay().addShard();
    eveWrites();
    it.settle();
    theyWrite();
    it.settle();
    assertThat(theirChats).hasSize(COLLEAGUES);

    mendings.forEach(Runnable::run);

    requireOneChatEach();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void phonesThatMissedTheGrowthFindTheChatsFromBeforeIt(long seed) {
    begin(seed);
    List<Runnable> mendings = cutOff(others);
    eveWrites();
    it.settle();
    it.site.relay().addShard();
    it.world.runFor(Duration.ofMinutes(1));

    mendings.forEach(Runnable::run);
    for (SimulatedDevice other : others) {
      other.run(
          core ->
              core.listen(
                  new DeviceListener() {
                    private boolean wrote;

                    @Override
                    public void onConnection(boolean online) {
                      if (online && !wrote) {
                        wrote = true;
                        write(other, eve, theirChats);
                      }
                    }
                  }));
    }

    requireOneChatEach();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void inAnyOrderOfWritingGrowingAndReturning(long seed) {
    begin(seed);
    Random random = new Random(seed);
    List<Runnable> evesReturn = cutOff(random.nextBoolean() ? List.of(eve) : List.of());
    List<Runnable> theirReturn = cutOff(random.nextBoolean() ? others : List.of());
    List<Runnable> events =
        new ArrayList<>(
            List.of(
                this::eveWrites,
                this::theyWrite,
                it.site.relay()::addShard,
                it.site.relay()::addShard,
                () -> evesReturn.forEach(Runnable::run),
                () -> theirReturn.forEach(Runnable::run)));
    Collections.shuffle(events, random);
    for (Runnable event : events) {
      event.run();
      it.world.runFor(Duration.ofMillis(1L << random.nextInt(14)));
    }

    requireOneChatEach();
  }

  @Test
  @KnownIssue(failsAt = "the chats that the others have")
  void whileTheOldShardsLeadersHaveYetToHearOfTheGrowth() {
    begin(1);
    SimulatedRelay relay = it.site.relay();
    List<Runnable> mendings = cutOff(List.of(eve));
    eveWrites();
    it.settle();
    int before = relay.shardCount();
    relay.addShard();
    theyWrite();
    it.settle();

    relay.nodes().forEach(node -> node.knowOfAtMost(before));
    mendings.forEach(Runnable::run);
    it.world.runFor(Duration.ofSeconds(30));
    relay.nodes().forEach(node -> node.knowOfAtMost(before + 1));

    requireOneChatEach();
  }

  @Test
  void aFirstMessageThatWaitsForAShardsListHoldsUpNoWard() {
    begin(1);
    int down = (it.ward.shard() + 1) % 3;
    it.doctor.machine().kill();
    it.doctor.setLie(
        ServerRole.RELAY,
        bytes ->
            Lie.parse(bytes).hasHeads() && Lie.parse(bytes).getHeads().getShard() == down
                ? List.of()
                : List.of(bytes));
    it.doctor.start();
    Deed hello =
        new Deed.Say(Content.of("hello"), Optional.empty(), Optional.empty(), Optional.empty());
    Request first =
        new Request(
            new Address.Colleague(eve.user()),
            hello,
            SendOptions.DEFAULT.withId(it.ask(it.doctor, DeviceCore::newSendId)));

    it.doctor.run(core -> core.requests().submit(first, SendWatcher.NONE));
    it.send(it.doctor, "stop dose");

    assertThat(it.messagesOn(it.nurse)).map(m -> m.text().orElseThrow()).contains("stop dose");
    Optional<Request> waiting = it.ask(it.doctor, core -> core.requests().find(first.id()));
    assertThat(waiting).isPresent();
  }

  private List<Runnable> cutOff(List<SimulatedDevice> devices) {
    return devices.stream()
        .flatMap(
            device ->
                it.site.relay().nodes().stream()
                    .flatMap(
                        node ->
                            Stream.of(
                                device.machine().cutWayTo(node.machine()),
                                node.machine().cutWayTo(device.machine()))))
        .toList();
  }

  private void eveWrites() {
    others.forEach(other -> write(eve, other, evesChats));
  }

  private void theyWrite() {
    others.forEach(other -> write(other, eve, theirChats));
  }

  private static void write(SimulatedDevice from, SimulatedDevice to, List<Object> chats) {
    from.run(core -> core.chatWith(to.user(), Callback.of(chats::add, chats::add)));
  }

  private void requireOneChatEach() {
    it.world.runFor(Duration.ofSeconds(90));
    assertThat(evesChats).hasSize(COLLEAGUES).hasOnlyElementsOfType(ConversationId.class);
    assertThat(theirChats)
        .as("the chats that the others have")
        .containsExactlyInAnyOrderElementsOf(evesChats);
    List<Summary> held = it.ask(eve, DeviceCore::conversations);
    assertThat(held).hasSize(COLLEAGUES);
  }
}

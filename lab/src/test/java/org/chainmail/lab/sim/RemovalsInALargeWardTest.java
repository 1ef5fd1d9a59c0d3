package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.sim.devices.SentWraps;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

/** Admins on slow links remove members at once, while a nurse on Wi-Fi keeps writing. */
class RemovalsInALargeWardTest {
  private static final Machine.Uplink WIFI = new Machine.Uplink(10_000_000, 0, 3_000_000);

  /** A wrap for each of the ward's devices takes half a second on it. */
  private static final Machine.Uplink SLOW = new Machine.Uplink(10_000_000, 0, 20_000);

  private static final long UPLOAD_MILLIS = 500;
  private static final int MESSAGES = 40;

  private final World world = new World(1, null);
  private final SimulatedServers site = SimulatedServers.start(world);
  private final SimulatedDevice nurse = start("nurse", WIFI);
  private final SimulatedDevice sleeper = start("sleeper", WIFI);
  private final List<SimulatedDevice> admins =
      List.of(start("ann", SLOW), start("ben", SLOW), start("cat", SLOW));
  private final List<UserId> porters =
      IntStream.range(0, 64).mapToObj(i -> enrol("porter" + i, WIFI).user()).toList();
  private final ConversationId ward = found();

  @Test
  void noMessageWaitsForAnUploadAndWhoeverSleptThroughItNeedsNobodyForTheKeys() {
    Runnable wake = sleeper.machine().unplug();
    sleeper.cutFrom(ServerRole.RELAY);
    List<Long> removals = new ArrayList<>();
    List<Long> messages = new ArrayList<>();
    for (int i = 0; i < admins.size(); i++) {
      List<UserId> leaver = List.of(porters.get(20 * i));
      admins
          .get(i)
          .run(
              it ->
                  it.conversation(ward)
                      .changeMembers(leaver, List.of(), it.newSendId(), timed(removals)));
    }
    for (int i = 0; i < MESSAGES; i++) {
      nurse.run(
          it ->
              it.conversation(ward)
                  .send(Payload.ofText("obs"), SendOptions.DEFAULT, timed(messages)));
      world.runFor(Duration.ofMillis(100));
    }
    // They are in force by now. Their authors are told once the witness has them too.
    assertThat(nurse.view(ward).orElseThrow().access().members())
        .doesNotContainKeys(porters.get(0), porters.get(20), porters.get(40));
    world.runFor(Duration.ofSeconds(5));

    assertThat(removals).hasSize(admins.size());
    assertThat(messages)
        .hasSize(MESSAGES)
        .allSatisfy(millis -> assertThat(millis).isLessThan(UPLOAD_MILLIS));

    assertReadsAlone(sleeper, wake, MESSAGES);
  }

  @Test
  void aRemovalDoesNotStartAgainForEachMemberWhomAnotherAdminAddsMeanwhile() {
    List<SimulatedDevice> newcomers =
        IntStream.range(0, 20).mapToObj(i -> enrol("student" + i, WIFI)).toList();
    world.runFor(Duration.ofSeconds(5));
    List<Long> removals = new ArrayList<>();
    List<UserId> leaver = porters.subList(0, 1);
    admins
        .getFirst()
        .run(
            it ->
                it.conversation(ward)
                    .changeMembers(leaver, List.of(), it.newSendId(), timed(removals)));
    for (SimulatedDevice newcomer : newcomers) {
      List<Control.Seat> seat = List.of(new Control.Seat(newcomer.user(), false));
      nurse.run(
          it ->
              it.conversation(ward)
                  .changeMembers(List.of(), seat, it.newSendId(), SendWatcher.NONE));
      world.runFor(Duration.ofMillis(250));
    }
    assertThat(removals).hasSize(1);

    nurse.run(
        it ->
            it.conversation(ward)
                .send(Payload.ofText("obs"), SendOptions.DEFAULT, SendWatcher.NONE));
    world.runFor(Duration.ofSeconds(10));
    sleeper.machine().unplug();
    assertReadsAlone(newcomers.getFirst(), newcomers.getFirst()::start, 1);
  }

  /** With nobody online who could grant it a key. */
  private void assertReadsAlone(SimulatedDevice reader, Runnable wake, int messages) {
    nurse.machine().unplug();
    admins.forEach(admin -> admin.machine().unplug());
    wake.run();
    world.runFor(Duration.ofSeconds(30));
    List<Item> items = new ArrayList<>();
    reader.run(
        it -> it.conversation(ward).history().from(0, 100, Callback.of(items::addAll, _ -> {})));
    world.runFor(Duration.ofSeconds(10));
    assertThat(Item.messagesIn(items))
        .map(Message::legibility)
        .hasSize(messages)
        .containsOnly(Message.Legibility.READABLE);
  }

  private SendWatcher timed(List<Long> savedAfterMillis) {
    long start = world.millis();
    return new SendWatcher() {
      @Override
      public void onSettled(Outcome outcome) {
        if (outcome instanceof Outcome.Saved) {
          savedAfterMillis.add(world.millis() - start);
        }
      }
    };
  }

  private ConversationId found() {
    List<UserId> others = new ArrayList<>(porters);
    others.add(sleeper.user());
    admins.forEach(admin -> others.add(admin.user()));
    nurse.run(
        it ->
            it.found(NewConversation.ofAdmins("Ward 7", others), it.newSendId(), SendWatcher.NONE));
    world.runFor(Duration.ofSeconds(10));
    return nurse.recorder().heardOf().iterator().next();
  }

  private SimulatedDevice start(String user, Machine.Uplink link) {
    SimulatedDevice device = enrol(user, link);
    device.start();
    return device;
  }

  private SimulatedDevice enrol(String user, Machine.Uplink link) {
    return new SimulatedDevice(
        site, new Machine(world, user, link), new UserId(user), new SentWraps());
  }
}

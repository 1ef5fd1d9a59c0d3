package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.chainmail.client.Alarm;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SentWraps;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedRelay;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** Faults that seeds found, as stories. A seed stops reaching its fault when any timing changes. */
class FoundBySimulationTest extends SimulatedWard {
  FoundBySimulationTest() {
    super(1);
  }

  @Test
  void aSendThatWasErasedBeforeItsReceiptCameIsSavedOnce() {
    doctor.setLie(ServerRole.RELAY, _ -> List.of());
    send(doctor, "give dose");
    change(sister, new Control.Erase(2));
    doctor.setLie(ServerRole.RELAY, List::of);
    doctor.cutFrom(ServerRole.RELAY);
    settle();

    assertThat(outcomes).singleElement().extracting("index").isEqualTo(1L);
    assertThat(messagesOn(nurse)).hasSize(1);
  }

  @Test
  void anHonestNodeIsNotBlamedForWhatAnotherPushedAhead() {
    String liar = pushTwoAltered();
    // A true copy that came in the same step as the first entry would replace the altered one
    // unread.
    nurse.setLie(
        ServerRole.RELAY,
        frame ->
            Lie.parse(frame).getDelivery().getIndex() == 2
                    && nurse.view(ward).orElseThrow().head().index() < 1
                ? List.of()
                : List.of(frame));
    goOnWithout(liar);

    assertThat(messagesOn(nurse)).hasSize(2);
    assertThat(alarmsOn(nurse))
        .filteredOn(it -> it.index() == 2)
        .singleElement()
        .matches(it -> it.node().startsWith(liar + ":"));
  }

  @Test
  void anHonestNodeIsNotBlamedWhenItsTrueCopiesComeTogether() {
    String liar = pushTwoAltered();
    List<Alarm.BrokenLink> whileAllLied = alarmsOn(nurse);
    nurse.setLie(ServerRole.RELAY, List::of);
    goOnWithout(liar);

    assertThat(messagesOn(nurse)).hasSize(2);
    assertThat(alarmsOn(nurse))
        .isNotEmpty()
        .allMatch(it -> whileAllLied.contains(it) || it.node().startsWith(liar + ":"));
  }

  /** Gives the node that pushed the second. */
  private String pushTwoAltered() {
    List<String> pushers = new ArrayList<>();
    nurse.setLie(
        ServerRole.RELAY,
        frame -> {
          if (Lie.parse(frame).getDelivery().getIndex() == 2) {
            pushers.add(nurse.lastHeardFrom());
          }
          return Lie.ALTER_ENTRY.inPlaceOf(frame, List.of(), world.dice());
        });
    send(doctor, "give dose");
    send(doctor, "stop dose");
    return pushers.getLast();
  }

  private void goOnWithout(String node) {
    site.relay().nodes().stream()
        .filter(it -> node.equals(it.name()))
        .forEach(it -> it.machine().kill());
    settle();
  }

  private List<Alarm.BrokenLink> alarmsOn(SimulatedDevice device) {
    return device.view(ward).orElseThrow().standing().alarms().stream()
        .map(Alarm.BrokenLink.class::cast)
        .toList();
  }

  @Test
  void aCopyThatMeetsAForkDoesNotCallASavedSendRefused() {
    SendId id = new SendId(1, 1);
    doctor.run(DeviceCore::suspend);
    doctor.run(
        it ->
            it.conversation(ward)
                .send(
                    Payload.ofText("give dose"), SendOptions.DEFAULT.withId(id), SendWatcher.NONE));
    settle();
    doctor.backUp();
    List<Runnable> returns = site.witnesses().stream().map(it -> it.machine().unplug()).toList();
    SimulatedRelay twin = site.relay().twin("twin");
    twin.nodes().forEach(SimulatedNode::start);
    nurse.reroute(_ -> twin.addresses().getFirst());
    doctor.run(DeviceCore::resume);
    settle();
    send(nurse, "on the other branch");
    returns.forEach(Runnable::run);
    world.runFor(Duration.ofMinutes(1));
    assertThat(sister.view(ward).orElseThrow().standing().isForked()).isTrue();
    doctor.machine().kill();
    doctor.restoreAtNextStart();
    site.relay().nodes().forEach(node -> node.machine().kill());
    doctor.start();
    settle();

    assertThat(doctor.view(ward).orElseThrow().standing().isForked()).isTrue();
    Optional<Outcome> outcome = ask(doctor, it -> it.outcome(id));
    assertThat(outcome).contains(Outcome.PENDING);
  }

  @Test
  void aFormerMembersNewDeviceDoesNotAskForKeysAfterEachAnswerOfTheWitness() {
    nurse.machine().kill();
    Control removal = new Control.Members(List.of(nurse.user()), List.of());
    change(sister, removal);
    send(sister, "give dose");
    change(sister, removal);
    SimulatedDevice tablet = enrol("nurse");
    settle();
    tablet.run(it -> it.heads().watch(ward));
    settle();
    int asked = tablet.requests();
    settle();

    assertThat(tablet.questionsSince(asked)).isEmpty();
  }

  @Test
  void aLeaderTakesNothingFromARevokedDeviceThroughAGatewayThatHasNotHeard() {
    // Only the node that leads the ward's shard hears.
    String leader = doctor.view(ward).orElseThrow().receipt().node().subject().name();
    site.relay().nodes().stream()
        .filter(node -> !node.name().equals(leader))
        .forEach(node -> site.authority().machine().cutWayTo(node.machine()));
    HostAndPort gateway =
        site.relay().addresses().stream()
            .filter(it -> !it.getHost().equals(leader))
            .findFirst()
            .orElseThrow();
    doctor.reroute(_ -> gateway);
    site.witnesses().forEach(witness -> witness.machine().cutWayTo(doctor.machine()));
    doctor.revoke();
    settle();
    send(doctor, "give dose");

    assertThat(messagesOn(nurse)).isEmpty();
  }

  @Test
  void oneWhoLeftWithoutAKeyDoesNotAskForItWhileWaitingForTheWitness() {
    switchOff(sister, doctor, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    SimulatedDevice tablet = enrol("nurse");
    settle();
    change(tablet, new Control.Members(List.of(nurse.user()), List.of()));
    settle();
    assertThat(tablet.view(ward).orElseThrow().access().isMember(nurse.user())).isFalse();
    int asked = tablet.requests();
    world.runFor(Duration.ofMinutes(1));

    assertThat(tablet.questionsSince(asked)).isEmpty();
  }

  @Test
  void aReplacementPhoneDoesNotDisownTheLostOnesLastMessage() {
    send(doctor, "give dose");
    doctor.revoke();
    settle();
    SimulatedDevice replacement = enrol("doctor");
    settle();

    assertThat(messagesOn(replacement)).singleElement().matches(it -> !it.disowned());
  }

  @Test
  void aMessageThatComesJustAheadOfTheRevocationListIsVouchedFor() {
    site.witnesses().forEach(witness -> witness.machine().unplug());
    List<byte[]> held = new ArrayList<>();
    nurse.setLie(
        ServerRole.RELAY,
        frame -> {
          if (Lie.parse(frame).hasDelivery()) {
            held.add(frame);
            return List.of();
          }
          if (Lie.parse(frame).hasDirectory() && Lie.parse(frame).getRequest() == 0) {
            nurse.setLie(ServerRole.RELAY, List::of);
            return List.of(frame, held.getFirst());
          }
          return List.of(frame);
        });
    send(doctor, "give dose");
    doctor.revoke();
    settle();

    assertThat(messagesOn(nurse)).singleElement().matches(it -> !it.disowned());
  }

  @Test
  void someoneWhomADeviceAddsAgainJustAsItIsRevokedCanSend() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    nurse.machine().kill();
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), true))));
    doctor.revoke();
    settle();
    nurse.start();
    settle();
    send(nurse, "stop dose");

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aLoneMembersNewDeviceIsConfirmedByTheirOldOne() {
    for (int i = 0; i < 2100; i++) {
      sister.run(
          it ->
              it.conversation(ward)
                  .send(Payload.ofText("note"), SendOptions.DEFAULT, SendWatcher.NONE));
    }
    settle();
    SimulatedDevice tablet = enrol("sister");
    tablet.machine().kill();
    settle();
    // The tablet's key comes with the new epoch, and it is the first to show the witness that head.
    Runnable cut = sister.machine().cutWayTo(site.witnesses().getFirst().machine());
    Runnable other = sister.machine().cutWayTo(site.witnesses().getLast().machine());
    change(sister, new Control.Members(List.of(doctor.user(), nurse.user()), List.of()));
    tablet.start();
    send(tablet, "from the tablet");
    send(tablet, "and again");
    cut.run();
    other.run();
    settle();
    settle();

    assertThat(outcomes).isNotEmpty().allMatch(Outcome.Saved.class::isInstance);
  }

  @Test
  void aCopyNeverCallsASendRefusedThatMayHaveBeenErased() {
    SendId id = new SendId(1, 1);
    doctor.run(DeviceCore::suspend);
    doctor.run(
        it ->
            it.conversation(ward)
                .send(
                    Payload.ofText("give dose"), SendOptions.DEFAULT.withId(id), SendWatcher.NONE));
    settle();
    doctor.backUp();
    doctor.run(_ -> doctor.changeSecretOf(id)); // As if an earlier release had queued it.
    doctor.run(DeviceCore::resume);
    settle();
    change(sister, new Control.Erase(2));
    doctor.machine().kill();
    doctor.restoreAtNextStart();
    doctor.start();
    settle();
    send(doctor, "stop dose");

    Optional<Outcome> outcome = ask(doctor, it -> it.outcome(id));
    assertThat(outcome).contains(Outcome.UNKNOWN);
    List<Notice> notices = ask(doctor, DeviceCore::notices);
    assertThat(notices).singleElement().matches(it -> it.text().endsWith("give dose"));
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    assertThat(messagesOn(nurse)).hasSize(2);
    doctor.run(it -> it.conversation(ward).dismiss(id));
    List<Notice> afterDismissal = ask(doctor, DeviceCore::notices);
    assertThat(afterDismissal).isEmpty();
  }

  @Test
  void aCrashJustAfterAddingARotasNewcomerRefusesNoSend() {
    UserId role = new UserId("@cardiology");
    site.authority().listRole(role, List.of(doctor.user()), 60);
    settle();
    List<ConversationId> started = new ArrayList<>();
    sister.run(it -> it.roles().writeTo(role, Callback.of(started::add, _ -> {})));
    settle();
    sister.setLie(
        ServerRole.RELAY, frame -> Lie.parse(frame).hasDelivery() ? List.of() : List.of(frame));
    site.authority().listRole(role, List.of(doctor.user(), nurse.user()), 60);
    world.runFor(Duration.ofSeconds(1));
    SendId id = new SendId(1, 1);
    sister.run(
        it ->
            it.conversation(started.getFirst())
                .send(Payload.ofText("bed 4"), SendOptions.DEFAULT.withId(id), SendWatcher.NONE));
    settle();
    sister.machine().kill();
    sister.setLie(ServerRole.RELAY, List::of);
    sister.start();
    settle();
    Optional<Outcome> outcome = ask(sister, it -> it.outcome(id));
    assertThat(outcome).containsInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aFoundingInAShardThatANodeInventedIsRefused() {
    doctor.setLie(
        ServerRole.RELAY,
        bytes -> {
          RelayFrame.Builder frame = Lie.parse(bytes).toBuilder();
          if (frame.hasWelcome()) {
            int real = frame.getWelcome().getShards();
            frame
                .getWelcomeBuilder()
                .setShards(real + 1)
                .addAllClosedShards(IntStream.range(0, real).boxed().toList());
          }
          return List.of(frame.build().toByteArray());
        });
    doctor.cutFrom(ServerRole.RELAY);
    settle();
    SendId id = new SendId(1, 1);
    doctor.run(it -> it.found(NewConversation.of("Ward 8", List.of()), id, SendWatcher.NONE));
    settle();
    doctor.setLie(ServerRole.RELAY, List::of);
    doctor.cutFrom(ServerRole.RELAY);
    settle();

    Optional<Outcome> outcome = ask(doctor, it -> it.outcome(id));
    assertThat(outcome).contains(new Outcome.Refused(Refusal.NO_SUCH_SHARD));
    List<ConversationId> all = ask(doctor, DeviceCore::conversationIds);
    assertThat(all).containsExactly(ward);
  }

  @Test
  void twoDistantSignInsOfOneUserDoNotKeepEachOtherOutOfABusyWard() {
    SpareKey key = new SpareKey(world.dice().bytes(Hash.BYTES));
    Certificate spare = site.authority().addSpareKey(nurse.user(), key.publicKey());
    settle();

    List<SimulatedDevice> pcs = new ArrayList<>();
    for (String name : List.of("pc1", "pc2")) {
      Machine far = new Machine(world, name, new Machine.Uplink(190_000_000, 0, 3_000_000));
      pcs.add(
          new SimulatedDevice(
              site, far, site.authority().signIn(spare), key.wrappingKey(), new SentWraps()));
      pcs.getLast().start();
      settle();
    }

    for (int i = 0; i < 100; i++) {
      doctor.run(
          it ->
              it.conversation(ward)
                  .send(Payload.ofText("result"), SendOptions.DEFAULT, SendWatcher.NONE));
      if (i == 10) {
        pcs.forEach(pc -> beginSending(pc, "give dose"));
      }
      world.runFor(Duration.ofMillis(50));
    }

    assertThat(outcomes).hasSize(2).hasAtLeastOneElementOfType(Outcome.Saved.class);
  }

  @Test
  void anUrgentMessageGoesOnToTheBackupThoughClocksWereAheadWhenItCame() {
    UserId role = new UserId("@cardiology");
    site.authority().listRole(role, List.of(doctor.user(), nurse.user()), 30);
    var _ =
        site.authority()
            .handOver(
                Handover.Request.sign(
                    role, Head.ZERO, doctor.user(), Optional.of(nurse.user()), doctor.signer()));
    settle();
    List<ConversationId> calls = new ArrayList<>();
    sister.run(it -> it.roles().writeTo(role, Callback.of(calls::add, _ -> {})));
    settle();
    doctor.machine().kill();

    List.of(sister, nurse)
        .forEach(it -> it.machine().shiftClock(Duration.ofMinutes(20).toMillis()));
    Payload urgent = Content.of("bed 4").asUrgent().toPayload();
    sister.run(
        it ->
            it.conversation(calls.getFirst()).send(urgent, SendOptions.DEFAULT, SendWatcher.NONE));
    settle();
    sister.machine().kill();
    nurse.machine().shiftClock(-Duration.ofMinutes(20).toMillis());
    world.runFor(Duration.ofMinutes(1));

    assertThat(messagesOn(nurse, calls.getFirst()))
        .flatExtracting(it -> it.payload().flatMap(Content::citationIn).stream().toList())
        .extracting(Citation::kind)
        .containsExactly(Citation.Kind.ESCALATED);
  }
}

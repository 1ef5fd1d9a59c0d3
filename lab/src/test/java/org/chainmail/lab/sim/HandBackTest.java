package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a device still holds goes back to a restored relay. */
class HandBackTest extends DisasterWard {
  private static final byte[] SCAN = "a scan".getBytes(StandardCharsets.UTF_8);

  @Test
  void aFileThatWasRefusedIsOfferedAgainEvenAfterARestart() {
    List<Long> backup = relay.backUp();
    Hash scan = sendScan(doctor);
    loseAllSince(backup);
    List<Runnable> makeRoom = relay.nodes().stream().map(SimulatedNode::fillDisk).toList();
    resume();
    doctor.machine().kill();
    doctor.start();
    settle();

    makeRoom.forEach(Runnable::run);
    world.runFor(Duration.ofMinutes(2));

    assertThat(fetch(nurse, ward, scan)).isEqualTo(SCAN);
  }

  @Test
  @KnownIssue(failsAt = "the scan")
  void aSavedFileOutlastsItsOnlyHolder() {
    List<Long> backup = relay.backUp();
    Attachment scan = upload(doctor);
    post(doctor, Content.of("the scan").with(scan));
    switchOff(doctor);

    restore(backup);

    List<byte[]> got = new ArrayList<>();
    nurse.run(it -> it.conversation(ward).chunks().download(scan, Callback.of(got::add, _ -> {})));
    settle();
    assertThat(got).as("the scan").containsExactly(SCAN);
  }

  @Test
  void aFileGoesBackThoughItsSenderHasLeft() {
    List<Long> backup = relay.backUp();
    Hash scan = sendScan(doctor);
    leave(doctor);

    restore(backup);

    assertThat(fetch(nurse, ward, scan)).isEqualTo(SCAN);
  }

  @Test
  void aFileGoesBackThoughTheVersionThatFirstHadItIsErased() {
    List<Long> backup = relay.backUp();
    Attachment scan = upload(doctor);
    post(doctor, Content.of("the scan").with(scan));
    post(doctor, Content.of("the scan of bed 9").with(scan));
    change(doctor, new Control.Erase(2));

    restore(backup);

    assertThat(download(nurse, scan)).isEqualTo(SCAN);
  }

  @Test
  void aReaderGivesAFileBackThoughOlderMessagesWereErasedSince() {
    send(doctor, "to be erased");
    List<Long> backup = relay.backUp();
    Attachment scan = upload(doctor);
    post(doctor, Content.of("the scan").with(scan));
    download(sister, scan);
    doctor.machine().kill();
    change(sister, new Control.Erase(2));

    restore(backup);

    assertThat(download(nurse, scan)).isEqualTo(SCAN);
  }

  @Test
  void theFileOfAnErasedMessageDoesNotGoBack() {
    List<Long> backup = relay.backUp();
    Attachment scan = upload(doctor);
    post(doctor, Content.of("the wrong patient's scan").with(scan));
    download(sister, scan);
    change(doctor, new Control.Erase(2));

    restore(backup);

    List<Object> ends = new ArrayList<>();
    nurse.run(
        it -> it.conversation(ward).chunks().download(scan, Callback.of(ends::add, ends::add)));
    settle();
    assertThat(ends).singleElement().isInstanceOf(Exception.class);
  }

  @Test
  void aFileGoesBackAgainWhenTheClosedShardGoesOverToALateBackup() {
    List<Long> backup = relay.backUp();
    Attachment scan = upload(doctor);
    post(doctor, Content.of("the scan").with(scan));
    restore(backup);
    suspend(sister, nurse);

    relay.nodes().forEach(node -> node.machine().kill());
    relay.restore(ward.shard(), backup.get(ward.shard()));
    relay.nodes().forEach(SimulatedNode::start);
    world.runFor(Duration.ofMinutes(1));
    wake(nurse);

    assertThat(download(nurse, scan)).isEqualTo(SCAN);
  }

  @Test
  void aFileGoesBackAgainThoughItsHolderMissedTheLateBackup() {
    List<Long> backup = relay.backUp();
    Attachment scan = upload(doctor);
    post(doctor, Content.of("the scan").with(scan));
    restore(backup);
    suspend(doctor);

    relay.nodes().forEach(node -> node.machine().kill());
    relay.restore(ward.shard(), backup.get(ward.shard()));
    relay.nodes().forEach(SimulatedNode::start);
    world.runFor(Duration.ofMinutes(1));
    wake(doctor);
    world.runFor(Duration.ofMinutes(1));

    List<byte[]> got = new ArrayList<>();
    nurse.run(it -> it.conversation(ward).chunks().download(scan, Callback.of(got::add, _ -> {})));
    settle();
    assertThat(got).as("the scan").containsExactly(SCAN);
  }

  private Attachment upload(SimulatedDevice sender) {
    OutgoingFile file = new OutgoingFile("scan.txt", "text/plain", SCAN);
    return await(sender, (it, done) -> it.conversation(ward).chunks().upload(file, done));
  }

  private byte[] download(SimulatedDevice reader, Attachment file) {
    return await(reader, (it, done) -> it.conversation(ward).chunks().download(file, done));
  }

  @Test
  void aKeyGoesBackThoughItsOnlyHolderHasLeft() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    change(doctor, new Control.Members(List.of(sister.user()), List.of()));
    send(doctor, "stop dose");
    leave(doctor);
    restore(backup);
    doctor.machine().kill();

    wake(nurse);

    assertThat(wordsOn(nurse)).containsExactly("stop dose");
  }

  @Test
  void messagesGoBackPastOneThatEveryDeviceHasErased() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    send(doctor, "to be erased");
    send(doctor, "stop dose");
    change(doctor, new Control.Erase(2));
    SimulatedDevice tablet = enrol("doctor");
    settle();
    doctor.machine().kill();

    restore(backup);
    wake(nurse);

    assertThat(wordsOn(nurse)).endsWith("stop dose").doesNotContain("to be erased");
    assertThat(summaryOn(nurse, ward).status().alarms()).isEmpty();
    assertThat(summaryOn(tablet, ward).status().alarms()).isEmpty();
  }

  @Test
  void aMessageThatWaitedThroughARestoreTakesItsFileAlong() {
    Hash scan = await(doctor, (it, done) -> it.conversation(ward).chunks().put(SCAN, true, done));
    restore(relay.backUp());
    doctor.setLie(ServerRole.RELAY, HandBackTest::withoutMessages);
    doctor.run(
        it ->
            it.conversation(ward).send(Payload.ofText("the scan"), citing(scan), SendWatcher.NONE));
    settle();
    assertThat(wordsOn(nurse)).containsExactly("the scan");

    change(nurse, new Control.Erase(1));

    assertThat(fetch(nurse, newestOn(nurse), scan)).isEqualTo(SCAN);
  }

  /** The sender never hears that its message was saved. */
  private static List<byte[]> withoutMessages(byte[] frame) {
    Delivery delivery = Lie.parse(frame).getDelivery();
    boolean isMessage =
        delivery.getEntriesCount() > 0
            && Protos.entries(
                    Protos.conversation(delivery.getConversation()), delivery.getEntriesList())
                .stream()
                .anyMatch(entry -> entry.header().kind() == Kind.MESSAGE);
    return isMessage ? List.of() : List.of(frame);
  }

  @ParameterizedTest(name = "the gateway knows that the shard is closed: {0}")
  @ValueSource(booleans = {true, false})
  void aRestoreThatTakesAnOrderToEraseInMidReadRaisesNoAlarm(boolean known) {
    suspend(nurse, sister);
    send(doctor, "give dose");
    List<Long> backup = relay.backUp();
    // So that her one page ends before the order, and that nobody is left who has it.
    IntStream.range(0, Gap.PAGE_ENTRIES).forEach(_ -> beginSending(doctor, "obs"));
    world.runFor(Duration.ofMinutes(1));
    change(doctor, new Control.Erase(2));
    doctor.machine().kill();
    wipeWitnesses();
    int[] pages = {0};
    nurse.setLie(
        ServerRole.RELAY,
        frame ->
            Lie.parse(frame).getDelivery().getEntriesCount() > 0 && pages[0]++ > 0
                ? List.of()
                : List.of(frame));
    wake(nurse);

    relay.nodes().forEach(node -> node.machine().kill());
    settle();
    nurse.setLie(ServerRole.RELAY, known ? List::of : HandBackTest::withNoShardClosed);
    loseAllSince(backup);

    assertThat(wordsOn(nurse)).containsExactly("give dose");
    assertThat(summaryOn(nurse, ward).status().alarms()).isEmpty();
  }

  private static List<byte[]> withNoShardClosed(byte[] frame) {
    RelayFrame.Builder told = Lie.parse(frame).toBuilder();
    if (told.hasWelcome()) {
      told.getWelcomeBuilder().clearClosedShards();
    }
    return List.of(told.build().toByteArray());
  }

  private Hash sendScan(SimulatedDevice sender) {
    Hash scan = await(sender, (it, done) -> it.conversation(ward).chunks().put(SCAN, true, done));
    post(sender, ward, Content.of("the scan"), citing(scan));
    return scan;
  }

  private static SendOptions citing(Hash chunk) {
    return PATIENT.withChunks(List.of(chunk));
  }

  private byte[] fetch(SimulatedDevice reader, ConversationId part, Hash chunk) {
    return await(reader, (it, done) -> it.conversation(part).chunks().get(chunk, done));
  }

  private void leave(SimulatedDevice member) {
    change(member, new Control.Members(List.of(member.user()), List.of()));
  }
}

package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Extension;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.people.Board;
import org.chainmail.client.people.NoticeCount;
import org.chainmail.client.primitives.Aead;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.sending.Founding;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Marks;
import org.junit.jupiter.api.Test;

/** A message goes to all whom it was addressed to, or its sender is told. */
class WholeAudienceTest extends RestorableWard {
  private static final Board BOARD = new Board("All staff", "0123abcd");

  WholeAudienceTest() {
    super(1);
    sister.run(
        it -> it.conversation(ward).rename(BOARD.titleOf(1), it.newSendId(), SendWatcher.NONE));
    change(
        sister,
        new Control.Members(
            List.of(), List.of(new Control.Seat(nurse.user(), false)), List.of(nurse.user())));
  }

  @Test
  void aDeviceThatCannotReadOneChannelsTitlePostsNothingUntilItCan() {
    foundSecondChannel();
    switchOff(sister, doctor);
    SimulatedDevice phone = enrol("doctor");
    settle();

    assertThat(failureToPost(phone)).hasMessageContaining("lacks the key");

    sister.start();
    world.runFor(Duration.ofMinutes(2));
    assertThat(failureToPost(phone)).isNull();
  }

  @Test
  void aSenderWhoHasLeftOneChannelPostsNothing() {
    foundSecondChannel();
    change(doctor, new Control.Members(List.of(doctor.user()), List.of()));

    assertThat(failureToPost(doctor)).hasMessageContaining("only some");
    assertThat(failureToPost(sister)).isNull();
  }

  @Test
  void anAcknowledgementCoversANoticeFromBeforeARestore() {
    SendId first = new SendId(1, 1);
    sister.run(it -> it.boards().post(BOARD, first, "First"));
    settle();
    restoreNewestPart();
    sister.run(it -> it.boards().post(BOARD, new SendId(2, 2), "Second"));
    settle();
    settle();
    Message second = held(nurse, "Second");
    this.<Done>await(
        nurse, (it, done) -> it.boards().acknowledge(second.conversation(), second.index(), done));

    NoticeCount count = await(sister, (it, result) -> it.boards().count(BOARD, first, result));
    assertThat(count.acknowledged()).isOne();
  }

  @Test
  void aNoticeIsCountedBehindAnyNumberOfOtherEntries() {
    SendId id = new SendId(1, 1);
    sister.run(it -> it.boards().post(BOARD, id, "Fire drill"));
    settle();
    for (int i = 0; i < 300; i++) {
      sister.run(
          it -> it.conversation(ward).rename(BOARD.titleOf(1), it.newSendId(), SendWatcher.NONE));
      world.runFor(Duration.ofMillis(100));
    }
    assertThat(sister.view(ward).orElseThrow().head().index()).isGreaterThan(300);

    NoticeCount count = await(sister, (it, result) -> it.boards().count(BOARD, id, result));
    assertThat(count).isEqualTo(new NoticeCount(1, 0, 0, 0));
  }

  @Test
  void aCountGoesThroughEveryPageOfMarksOrFails() {
    SendId id = new SendId(1, 1);
    sister.run(it -> it.boards().post(BOARD, id, "Fire drill"));
    settle();
    Message notice = held(nurse, "Fire drill");
    this.<Done>await(nurse, (it, done) -> it.boards().acknowledge(ward, notice.index(), done));
    settle();

    startMarksWithEmptyPages(1);
    NoticeCount count = await(sister, (it, result) -> it.boards().count(BOARD, id, result));
    assertThat(count.acknowledged()).isOne();

    startMarksWithEmptyPages(Integer.MAX_VALUE);
    List<Throwable> failures = new ArrayList<>();
    sister.run(it -> it.boards().count(BOARD, id, Callback.of(_ -> {}, failures::add)));
    settle();
    assertThat(failures).hasSize(1);
  }

  private void startMarksWithEmptyPages(int count) {
    AtomicInteger left = new AtomicInteger(count);
    Marks empty = Marks.newBuilder().setNext(ByteString.copyFrom(new byte[1])).build();
    sister.setLie(
        ServerRole.RELAY,
        bytes ->
            List.of(
                Lie.parse(bytes).hasMarks() && left.getAndDecrement() > 0
                    ? Lie.parse(bytes).toBuilder().setMarks(empty).build().toByteArray()
                    : bytes));
  }

  @Test
  void aMessageToARoleThatEndsWhileItWaitsIsRefused() {
    UserId role = new UserId("@cardiology");
    site.authority().listRole(role, List.of(nurse.user()), 300);
    settle();
    ConversationId thread = await(doctor, (it, result) -> it.roles().writeTo(role, result));
    doctor.run(DeviceCore::suspend);
    SendId call =
        now(
            doctor,
            it ->
                it.conversation(thread)
                    .requiring(new Condition.OnCall(role))
                    .send(Payload.ofText("K 6.9"), PATIENT, SendWatcher.NONE));
    site.authority().listRole(role, List.of(), 300);
    settle();
    doctor.run(DeviceCore::resume);
    settle();

    Optional<Outcome> outcome = now(doctor, it -> it.outcome(call));
    assertThat(outcome).contains(new Outcome.Refused(Refusal.ROLE_ENDED));
  }

  @Test
  void aDeviceThatCanGetNoKeyDoesNotReplyToANotice() {
    switchOff(sister, doctor, nurse);
    SimulatedDevice phone = enrol("nurse");
    settle();

    assertThat(failureToReply(phone, ward)).hasMessageContaining("only notices");
  }

  @Test
  void aRestoredWardRefusesAFileThatWasUploadedToAnother() {
    ConversationId chat = await(doctor, (it, result) -> it.chatWith(nurse.user(), result));
    OutgoingFile scan = new OutgoingFile("k.txt", "text/plain", Payload.utf8("6.9"));
    Attachment file = await(nurse, (it, result) -> it.upload(chat, scan, result));
    restoreNewestPart();

    post(doctor, Content.of("see this").with(file).with(Extension.of("notice", new byte[16])));
    world.runFor(Duration.ofMinutes(2));

    assertThat(outcomes)
        .as("the message with that file")
        .containsExactly(new Outcome.Refused(Refusal.FILE_GONE));
  }

  @Test
  void butTakesOneThatItsSenderCanCopyThere() {
    ConversationId chat = await(doctor, (it, result) -> it.chatWith(nurse.user(), result));
    OutgoingFile scan = new OutgoingFile("k.txt", "text/plain", Payload.utf8("6.9"));
    Attachment file = await(doctor, (it, result) -> it.upload(chat, scan, result));
    restoreNewestPart();

    post(doctor, Content.of("see this").with(file).with(Extension.of("notice", new byte[16])));
    settle();

    byte[] fetched =
        await(sister, (it, result) -> it.conversation(ward).chunks().download(file, result));
    assertThat(fetched).asString().isEqualTo("6.9");
  }

  @Test
  void aKeylessDeviceDoesNotReplyInAChannelOfAnEarlierReleaseOnceANoticeHasBeenPosted() {
    Board board = new Board("Porters", "0123abcd");
    Founding made =
        Founding.of(
            NewConversation.of(board.titleOf(1), List.of(nurse.user())),
            sister.certificate(),
            new Random(1));
    byte[] key = made.key().write(new Encoder()).toBytes();
    byte[] use = Payload.utf8("chainmail/1/sealed-epoch\0");
    byte[] unmarked =
        Aead.seal(
            key, use, Aead.open(key, use, made.draft().sealed()).orElseThrow(), new Random(2));
    Control.Found old =
        new Control.Found(
            made.draft().members(), made.draft().commitment(), unmarked, Optional.empty());
    sister.run(
        it ->
            it.found(
                new Founding(made.title(), made.key(), old), it.newSendId(), SendWatcher.NONE));
    settle();
    sister.run(it -> it.boards().post(board, it.newSendId(), "The lifts are out"));
    settle();
    ConversationId channel = now(nurse, it -> it.conversationsNamed(made.title()).getFirst().id());
    switchOff(sister, doctor, nurse);
    SimulatedDevice phone = enrol("nurse");
    settle();

    assertThat(failureToReply(phone, channel)).hasMessageContaining("only notices");
  }

  private Throwable failureToReply(SimulatedDevice reader, ConversationId channel) {
    Payload reply = Payload.ofText("Which lifts?");
    return now(
        reader,
        it ->
            catchThrowable(() -> it.conversation(channel).send(reply, PATIENT, SendWatcher.NONE)));
  }

  private void foundSecondChannel() {
    NewConversation channel = NewConversation.ofAdmins(BOARD.titleOf(2), List.of(doctor.user()));
    sister.run(it -> it.found(channel, it.newSendId(), SendWatcher.NONE));
    settle();
  }

  private Throwable failureToPost(SimulatedDevice sender) {
    return now(
        sender, it -> catchThrowable(() -> it.boards().post(BOARD, it.newSendId(), "Recall")));
  }
}

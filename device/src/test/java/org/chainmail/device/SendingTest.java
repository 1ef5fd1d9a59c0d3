package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Trouble;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

class SendingTest {
  private final TestWard ward = new TestWard(1);
  private final TestDevice doctor = ward.enrol("doctor");
  private final TestDevice nurse = ward.enrol("nurse");
  private final ConversationId id = ward.found(doctor, nurse);

  private List<Append> appendsSince(int received) {
    return ward.relay.received.stream()
        .skip(received)
        .filter(DeviceFrame::hasAppend)
        .map(DeviceFrame::getAppend)
        .toList();
  }

  @Test
  void aSendLeavesInItsOwnStepAndIsShownInTheStepOfItsDelivery() {
    SendId send = doctor.send(id, "stop dose");
    ward.relay.onFrame(doctor.certificate(), TestWard.parse(doctor.connection.written.remove()));
    nurse.step(() -> nurse.connection.events.onFrame(nurse.inbox.remove().toByteArray()));

    assertThat(nurse.texts).containsExactly("stop dose");
    ward.settle();
    assertThat(((Outcome.Saved) doctor.outcomes.get(send)).index()).isEqualTo(1);
  }

  @Test
  void sendsOfOneStepShareARun() {
    int before = ward.relay.received.size();
    doctor.step(() -> List.of("a", "b", "c").forEach(text -> doctor.send(id, text)));
    ward.settle();

    assertThat(appendsSince(before)).extracting(Append::getEntriesCount).containsExactly(3);
    assertThat(nurse.texts).containsExactly("a", "b", "c");
  }

  @Test
  void theLoserOfARaceLandsNextAndIsCrossed() {
    doctor.send(id, "stop dose");
    nurse.send(id, "give dose");
    ward.settle();

    assertThat(doctor.texts).containsExactly("stop dose", "give dose").isEqualTo(nurse.texts);
    assertThat(
            doctor
                .call(core -> core.conversation(id).history().messageAt(2))
                .orElseThrow()
                .crossed())
        .isTrue();
  }

  @Test
  void aLoserGuessesItsPlaceUnlessItsLastRaceWasCrowded() {
    assertThat(guessesOnLosingTo(5)).isTrue();
    assertThat(guessesOnLosingTo(1)).isFalse();
    assertThat(guessesOnLosingTo(1)).isTrue();
    assertThat(nurse.texts).hasSize(10).isEqualTo(doctor.texts);
  }

  /** The nurse sees her first rival's entry before the relay has had her try. */
  private boolean guessesOnLosingTo(int rivals) {
    int received = ward.relay.received.size();
    nurse.send(id, "give dose");
    List<byte[]> firstTry = List.copyOf(nurse.connection.written);
    nurse.connection.written.clear();
    List<RelayFrame> delayed = new ArrayList<>();
    nurse.onTheWay =
        frame -> {
          delayed.add(frame);
          return Optional.empty();
        };
    for (int i = 0; i < rivals; i++) {
      doctor.send(id, "stop dose");
      ward.settle();
    }
    firstTry.forEach(frame -> ward.relay.onFrame(nurse.certificate(), TestWard.parse(frame)));
    nurse.onTheWay = Optional::of;
    delayed.forEach(
        frame -> nurse.step(() -> nurse.connection.events.onFrame(frame.toByteArray())));
    ward.settle();
    return appendsSince(received).stream().anyMatch(Append::getUnprompted);
  }

  @Test
  void aMessageThatArrivesInTheStepOfASendDoesNotCountAsSeen() {
    doctor.send(id, "stop dose");
    ward.relay.onFrame(doctor.certificate(), TestWard.parse(doctor.connection.written.remove()));
    nurse.step(
        () -> {
          nurse.connection.events.onFrame(nurse.inbox.remove().toByteArray());
          nurse.send(id, "give dose", SendOptions.STRICT);
        });
    ward.settle();

    assertThat(nurse.outcomes.values())
        .containsExactly(new Outcome.Refused(Refusal.POSITION_TAKEN));
  }

  @Test
  void aRunThatIsLostIsRepeatedAndLandsOnce() {
    ward.relay.loses = DeviceFrame::hasAppend;
    doctor.send(id, "stop dose");
    ward.settle();
    ward.relay.loses = _ -> false;
    ward.pass(Duration.ofSeconds(10));

    assertThat(nurse.texts).containsExactly("stop dose");
  }

  @Test
  void aCrashBeforeTheReceiptPostsNothingTwice() {
    doctor.onTheWay = _ -> Optional.empty();
    SendId send = doctor.send(id, "stop dose");
    ward.settle();
    doctor.onTheWay = Optional::of;
    doctor.open();
    ward.pass(Duration.ofSeconds(10));

    assertThat(doctor.outcomes.get(send)).isInstanceOf(Outcome.Saved.class);
    assertThat(nurse.texts).containsExactly("stop dose");
  }

  @Test
  void aSendThatHasLeftIsRefusedOnlyByAVoidOnTheChain() {
    ward.relay.loses = DeviceFrame::hasAppend;
    SendId send = doctor.send(id, "stop dose");
    ward.pass(SendOptions.DEFAULT.expiry().plusMinutes(1));
    assertThat(doctor.outcomes).doesNotContainKey(send);

    ward.relay.loses = _ -> false;
    ward.pass(Duration.ofSeconds(20));
    assertThat(doctor.outcomes.get(send)).isEqualTo(new Outcome.Refused(Refusal.EXPIRED));
    assertThat(ward.relay.head(id)).isEqualTo(1);
    assertThat(nurse.texts).isEmpty();
  }

  @Test
  void nothingLeavesAndNobodyIsToldIfTheStoreFails() {
    class FailingStore extends MemoryStore {
      boolean full;

      @Override
      public void commit() {
        if (full) {
          throw new StoreFailure(
              StoreFailure.Kind.DISK_FULL, "the disk is full", new IOException());
        }
      }
    }
    FailingStore store = new FailingStore();
    TestDevice porter = ward.enrol("porter", store);
    ConversationId own = ward.found(porter, nurse);
    List<ConversationId> queued = new ArrayList<>();
    store.full = true;
    porter.step(
        () ->
            porter
                .core
                .conversation(own)
                .send(
                    Payload.ofText("bed 4"),
                    SendOptions.DEFAULT,
                    new SendWatcher() {
                      @Override
                      public void onQueued(ConversationId conversation) {
                        queued.add(conversation);
                      }
                    }));

    assertThat(porter.connection.written).isEmpty();
    assertThat(queued).isEmpty();
    assertThat(porter.core.trouble()).contains(Trouble.DISK_FULL);
  }

  @Test
  void aMessageWaitsBehindOneChunkOfTheLargestFileAtMost() {
    List<Attachment> saved = new ArrayList<>();
    OutgoingFile scan = new OutgoingFile("scan", "", new byte[Attachment.MAX_BYTES]);
    doctor.step(
        () -> doctor.core.conversation(id).chunks().upload(scan, Callback.of(saved::add, _ -> {})));
    while (saved.isEmpty()) {
      doctor.send(id, "meanwhile");
      List<DeviceFrame> frames = doctor.connection.written.stream().map(TestWard::parse).toList();
      assertThat(frames)
          .extracting(DeviceFrame::getKindCase)
          .containsExactly(DeviceFrame.KindCase.PUT_CHUNK, DeviceFrame.KindCase.APPEND);
      doctor.connection.written.clear();
      frames.forEach(frame -> ward.relay.onFrame(doctor.certificate(), frame));
      while (!doctor.inbox.isEmpty()) {
        doctor.step(() -> doctor.connection.events.onFrame(doctor.inbox.remove().toByteArray()));
      }
    }

    assertThat(doctor.texts).hasSize(saved.getFirst().pieces()).hasSizeGreaterThan(100);
  }

  @Test
  void theSameSeedGivesTheSameHistory() {
    assertThat(headAfterARace(5)).isEqualTo(headAfterARace(5)).isNotEqualTo(headAfterARace(6));
  }

  private static Head headAfterARace(long seed) {
    TestWard other = new TestWard(seed);
    TestDevice one = other.enrol("doctor");
    TestDevice two = other.enrol("nurse");
    ConversationId chat = other.found(one, two);
    one.send(chat, "stop dose");
    two.send(chat, "give dose");
    other.pass(Duration.ofSeconds(1));
    return two.summary(chat).head();
  }
}

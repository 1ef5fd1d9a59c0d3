package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each stay is a device with an empty store, and is given only what the last one left. */
class CarryOverTest extends WritingTest {
  private Leftovers left = new Leftovers(new byte[0], 0, false);
  private StayStore store;

  @BeforeEach
  void signIn() {
    store = new StayStore();
    List<byte[]> earlier = left.bytes().length == 0 ? List.of() : List.of(left.bytes());
    nurse = hospital.enrol("nurse", store);
    nurse.inStep((_, page) -> page.carryOver(store, earlier, now -> left = now));
    hospital.pass(Duration.ofSeconds(1));
  }

  private void lockAndUnlock() {
    Leftovers atLock = left;
    nurse.cutOff();
    left = atLock;
    signIn();
  }

  @Test
  void aMessageThatNeverLeftIsOfferedAgainAtEveryUnlockingUntilItIsSent() {
    nurse.cutOff();
    send(1, "stop dose", Map.of("urgent", true));
    assertThat(left.unsent()).isOne();

    signIn();
    lockAndUnlock();
    assertThat(outbox())
        .singleElement()
        .asString()
        .startsWith("refused: stop dose. This computer locked");
    sendAgain(id(1), Map.of());
    sendAgain(id(1), Map.of());
    hospital.pass(WITHOUT_AUTHORITY);

    assertThat(doctor.texts()).containsExactly("[urgent] stop dose");
    assertThat(left.worthKeeping()).isFalse();
  }

  @Test
  void aChangeThatWasWaitingAtALockIsNotForgotten() {
    nurse.cutOff();
    nurse.inStep(
        (device, _) ->
            device
                .conversation(ward)
                .changeMembers(
                    List.of(new UserId("nurse")), List.of(), device.newSendId(), SendWatcher.NONE));
    assertThat(left.unsent()).isOne();

    signIn();

    nurse.inStep(
        (device, _) ->
            assertThat(device.notices())
                .singleElement()
                .matches(it -> it.text().contains("(remove nurse) may NOT have been made")));
  }

  @Test
  void aFirstTeamCallThatWasWaitingAtALockIsNotForgotten() {
    callATeamWhileCutOff();
    assertThat(left.unsent()).isOne();

    signIn();

    assertTheCallIsReportedUnsent("locked");
  }

  @Test
  void signingOutEndsATeamCallThatWasWaiting() {
    callATeamWhileCutOff();

    nurse.inStep((_, page) -> page.cancelUnsent(store));

    assertTheCallIsReportedUnsent("cancelled");
  }

  private void callATeamWhileCutOff() {
    nurse.cutOff();
    Map<UserId, String> roles = Map.of(new UserId("@cardiology"), "Cardiology");
    nurse.inStep(
        (device, _) -> device.teamCalls().start(device.newSendId(), roles, Content.of("Arrest")));
  }

  private void assertTheCallIsReportedUnsent(String why) {
    List<Notice> notices = new ArrayList<>();
    nurse.inStep((device, _) -> notices.addAll(device.notices()));
    assertThat(notices)
        .singleElement()
        .extracting(Notice::text)
        .asString()
        .contains("“Cardiology” was NOT SENT", why);
  }

  @Test
  void whatIsDiscardedAtSigningOutDoesNotGo() {
    nurse.inStep((device, _) -> device.suspend());
    send(1, "give 10 units", Map.of());

    nurse.inStep((_, page) -> page.cancelUnsent(store));
    nurse.inStep((device, _) -> device.resume());
    hospital.pass(Duration.ofSeconds(3));

    assertThat(outbox()).singleElement().asString().startsWith("refused");
    assertThat(doctor.texts()).isEmpty();
  }

  @Test
  void aMessageThatLandedWithNoReceiptIsNotCalledUnsent() {
    nurse.hearNothing();
    send(1, "stop dose", Map.of());
    assertThat(left.unsent()).isOne();

    lockAndUnlock();

    assertThat(outbox()).isEmpty();
    assertThat(doctor.texts()).containsExactly("stop dose");
  }

  @Test
  void aMessageIsCalledUnsentOnlyOnceTheChainBarsTheEarlierSignIn() {
    nurse.cutOff();
    send(1, "give 50 mg", Map.of());

    signIn();

    assertThat(outbox()).singleElement().asString().startsWith("refused: give 50 mg");
    assertThat(store.entries(ward, 0, store.headIndex(ward)).getLast().entry())
        .matches(
            it -> it.header().kind() == Kind.VOID && it.sender().subject().name().equals("nurse"));
  }

  @Test
  void aMessageThatLandedAndWasErasedIsNotCalledUnsent() {
    nurse.hearNothing();
    send(1, "stop dose", Map.of());
    Leftovers atLock = left;
    left = new Leftovers(new byte[0], 0, false);
    nurse.cutOff();
    signIn();
    nurse.inStep(
        (_, page) -> {
          for (StoredEntry it : store.entries(ward, 1, store.headIndex(ward))) {
            if (it.entry().header().kind() == Kind.MESSAGE) {
              store.replace(
                  ward,
                  new StoredEntry(
                      it.index(), it.previous(), it.link(), it.entry().withBodyErased()));
            }
          }
          page.carryOver(store, List.of(atLock.bytes()), now -> left = now);
        });
    hospital.pass(Duration.ofSeconds(1));

    assertThat(outbox()).containsExactly("unknown: stop dose.");
  }

  @Test
  void aMessageThatLandedThoughItWasCancelledIsReported() {
    nurse.hearNothing();
    send(1, "give 50 mg", Map.of());
    nurse.post(at + "cancel", Map.of("send", id(1)));

    lockAndUnlock();

    assertThat(outbox())
        .singleElement()
        .asString()
        .startsWith("went: give 50 mg. It had already left");
    lockAndUnlock();
    assertThat(doctor.texts()).containsExactly("give 50 mg", "[had tried to cancel #1]");
  }

  @Test
  void aMessageWhoseFateCannotBeKnownIsNotCalledUnsent() {
    nurse.cutOff();
    send(1, "stop dose", Map.of());
    nurse.inStep((_, _) -> store.put(store.outgoing(SendId.parse(id(1))).settled(Outcome.UNKNOWN)));

    signIn();
    assertThat(outbox()).containsExactly("unknown: stop dose.");
    sendAgain(id(1), Map.of());

    assertThat(doctor.texts()).containsExactly("stop dose");
  }

  @Test
  void refusalsUploadsAndDraftsAreKept() {
    send(1, "never mind", Map.of());
    doctor.post(at + "send", Map.of("text", "nil by mouth", "seen", 1));
    nurse.post(at + "send", Map.of("id", id(2), "text", "insulin", "seen", 1, "strict", true));
    send(3, "echo", Map.of("files", List.of(file("scan", 10))));
    keepDraft("draft", 4, "half a thought", List.of());

    lockAndUnlock();

    assertThat(outbox())
        .containsExactlyInAnyOrder(
            "refused: insulin. Something new arrived first. Read it, then decide.",
            "refused: echo. This computer locked before the file was saved.");
    assertThat(drafts()).containsExactly("half a thought");
  }

  @Test
  void aMessageForAWardThatSheHasBeenRemovedFromIsQuoted() {
    nurse.cutOff();
    send(1, "stop dose", Map.of());
    doctor.post(at + "remove", Map.of("user", "nurse"));

    signIn();
    lockAndUnlock();

    nurse.inStep(
        (device, _) ->
            assertThat(device.notices())
                .filteredOn(it -> it.text().endsWith("stop dose"))
                .hasSize(1));
  }

  @Test
  void whatReleaseTwoLeftIsTakenUp() {
    byte[] drafts = FormerNotesTest.draftsNote(ward, "{\"message\":{\"text\":\"half\"}}");
    Encoder old =
        new Encoder().blob(drafts).list(List.of("Look"), (it, out) -> out.blob(Notes.bytes(it)));
    left = new Leftovers(old.toBytes(), 1, true);

    signIn();

    assertThat(drafts()).containsExactly("{\"text\":\"half\"}");
    nurse.inStep(
        (device, _) -> assertThat(device.notices()).extracting(Notice::text).contains("Look"));
  }
}

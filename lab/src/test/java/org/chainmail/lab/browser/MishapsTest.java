package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.lab.liar.Branch;
import org.chainmail.lab.liar.Lies;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** Troubles that are not tampering. Each is explained, and none raises an alarm. */
class MishapsTest extends LyingRelayTest {
  @Test
  void aConversationThatTheRelayMayHaveLostPartOfIsClosedUntilTheOperatorResumes() {
    Tab priya = browse(nurse).open("Ward 7");
    assertThat(priya.message("platelets")).isVisible();
    nurse.goOffline();
    hospital.relay().tamper(nurse.device().user(), this::closingTheWardsShard);
    nurse.comeBack();

    assertThat(priya.find(".panel.caution")).containsText("may have lost some of it");
    assertThat(priya.find(".closed")).containsText("This conversation is closed");
    assertThat(priya.line("Ward 7")).containsText("Closed after a server failure");
    assertThat(priya.find(".alarm, .banner")).hasCount(0);
    priya.screenshot("lost-data");
    assertThat(priya.find(".panel.caution button")).hasCount(0);
  }

  @Test
  void aConversationThatTheRelayHasRolledBackCanBeContinued() {
    Tab priya = browse(nurse).open("Ward 7");
    assertThat(priya.message("platelets")).isVisible();

    rollBackTheNursesMessage();

    assertThat(priya.find(".closed")).containsText("This conversation is closed");
    priya.press("Continue in a new conversation");
    priya.send("Carrying on here");
    assertThat(priya.message("Carrying on")).containsText("Saved as #1");
  }

  @Test
  void onlyAnAdminsConversationIsOfferedAsTheSuccessor() {
    Head head = doctor.device().conversation(ward).summary().join().head();
    NewConversation claim =
        new NewConversation(
            "Not the ward",
            List.of(new Control.Seat(nurse.device().user(), true)),
            Optional.of(new Control.Predecessor(ward, head, Hash.ZERO)));
    awaitSaved(doctor.device().found(claim).join());
    rollBackTheNursesMessage();
    nurse.device().catchUp().join();
    Tab priya = browse(nurse);
    assertThat(priya.line("Not the ward")).isVisible();

    priya.open("Ward 7");

    assertThat(priya.find(".panel.caution button")).hasText("Continue in a new conversation");
  }

  @Test
  void aDeviceThatJoinedAtACheckpointSendsNothingUntilAColleagueConfirmsIt() throws IOException {
    hospital.stopWitness(0);
    doctor.goOffline();
    nurse.sayMany(ward, "Observation ", 2 * Limits.CHECKPOINT_INTERVAL + 32);
    Tab tablet = browse(enrol("Dr Tomas Weber")).open("Ward 7");

    assertThat(tablet.find(".panel.calm")).containsText("Checking this conversation");
    tablet.send("Platelets are fine");
    assertThat(tablet.message("are fine")).containsText("Waiting for the check");
    assertThat(tablet.find(".alarm")).hasCount(0);
    tablet.screenshot("unconfirmed-checkpoint");

    tablet.press("compare with a colleague");
    tablet.find("input.code[required]").fill(nurse.device().heads().code(ward).join());
    tablet.press("Compare");
    assertThat(tablet.message("are fine")).containsText("Saved as");
    assertThat(tablet.find(".conversation > .panel")).hasCount(0);
  }

  @Test
  void erasedAndUnreadableMessagesKeepTheirPlaces() {
    doctor.goOffline();
    long first = nurse.say(ward, "Meant for another ward");
    long second = nurse.say(ward, "So was this");
    var writing = nurse.device().conversation(ward);
    awaitSaved(writing.eraseBefore(second + 1));
    awaitSaved(writing.send(new Payload("unknown", new byte[] {1}), SendOptions.DEFAULT));
    nurse.say(ward, "Bed 4 is comfortable");
    hospital
        .relay()
        .tamper(
            doctor.device().user(),
            Lies.atPair(
                first,
                pair -> List.of(pair.get(0).withBodyErased(), pair.get(1).withBodyErased())));
    doctor.comeBack();

    Tab tomas = browse(doctor).open("Ward 7");

    assertThat(tomas.find(".message :is(.text, .placeholder)"))
        .containsText(
            new String[] {
              "platelets",
              "erased by an admin",
              "erased by an admin",
              "cannot be read",
              "comfortable"
            });
    assertThat(tomas.find(".alarm")).hasCount(0);
    tomas.screenshot("erased-and-unreadable");
  }

  @Test
  void aMessageThatNeedsANewKeyWaitsForACurrentListOfRevokedDevices() throws IOException {
    nurse.restart(
        it -> it.clock(() -> Instant.now().plus(RevocationHead.LIFETIME.multipliedBy(2))));
    awaitSaved(doctor.device().conversation(ward).leave());
    Tab priya = browse(nurse).open("Ward 7");
    assertThat(priya.find(".notice").last()).containsText("left");

    priya.send("Who covers bed 4 now?");

    assertThat(priya.find(".panel.caution")).containsText("list of lost and stolen devices");
    assertThat(priya.message("Who covers")).containsText("Waiting for the check");
    assertThat(priya.find(".alarm")).hasCount(0);
    priya.screenshot("stale-revocations");
  }

  @Test
  void aMessageThatGoesDespiteCancelAsTheNetworkDropsIsReportedAndCanBeCorrected() {
    Tab priya = browse(nurse).open("Ward 7");
    hospital.relay().tamper(nurse.device().user(), _ -> Lies.SILENCE);
    priya.send("Give 50 mg");
    Tab tomas = browse(doctor).open("Ward 7");
    assertThat(tomas.saved("Give 50 mg")).isVisible();
    nurse.goOffline();

    priya.press("Cancel");
    assertThat(priya.message("Give 50 mg")).containsText("Stopping");
    hospital.relay().tamper(nurse.device().user(), frame -> frame);
    nurse.comeBack();

    assertThat(priya.find(".unsaved")).containsText("This was sent after all, as #3");
    priya.screenshot("went-anyway");
    priya.press("Correct it");
    assertThat(priya.composer()).hasValue("Give 50 mg");
    priya.send("Give 5 mg");
    assertThat(tomas.saved("Give 50 mg")).containsText("Give 5 mg");
    assertThat(tomas.saved("Give 50 mg")).containsText("Its sender cancelled this, but too late");
    assertThat(priya.find(".unsaved")).hasCount(0);
    tomas.screenshot("went-anyway-reader");
  }

  private void rollBackTheNursesMessage() {
    Branch backup = hospital.relay().trunk(ward);
    awaitSaved(nurse.device().conversation(ward).send("Stop the infusion"));
    hospital.relay().show(backup);
    nurse.device().conversation(ward).catchUp().join();
  }

  private RelayFrame closingTheWardsShard(RelayFrame frame) {
    return frame.hasWelcome()
        ? frame.toBuilder()
            .setWelcome(frame.getWelcome().toBuilder().addClosedShards(ward.shard()))
            .build()
        : frame;
  }

  private static void awaitSaved(Send send) {
    assertThat(send.settled().join()).isInstanceOf(Outcome.Saved.class);
  }
}

package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.chainmail.client.Conversation;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.Test;

/** The page says truly who has been reached, and when a message was written. */
class ReachedTest extends BrowserTest {
  @Test
  void aSilentMembersLeavingSettlesNothing() throws IOException {
    Clinician doctor = enrol("reached-doctor", "Dr Ilse Brandt");
    Clinician ben = enrol("reached-ben", "Ben Achterberg");
    Clinician cleo = enrol("reached-cleo", "Cleo Marchetti");
    Clinician eve = enrol("reached-eve", "Eve Lindgren");
    ConversationId ward = doctor.found("Ward 3", ben, cleo);
    long urgent = doctor.say(ward, Content.of("Bed 4 is bleeding").asUrgent());
    ben.acknowledge(ward, urgent);
    doctor.device().conversation(ward).add(eve.device().user()).settled().join();
    Tab eves = browse(eve);
    assertThat(eves.find(".banner.urgent")).containsText("Ward 3");
    leave(cleo, ward);

    Tab ilse = browse(doctor).open("Ward 3");
    assertThat(ilse.find(".acknowledgements"))
        .containsText(Pattern.compile("Cleo Marchetti. left without"));
    assertThat(ilse.find(".acknowledgements"))
        .containsText(Pattern.compile("Waiting for .Eve Lindgren"));
    assertThat(eves.open("Ward 3").find(".timeline")).containsText("left");
    assertThat(eves.find(".banner.urgent")).containsText("Ward 3");
    ilse.screenshot("silent-leaver");
  }

  @Test
  void aChatThatThePartnerHasLeftSaysSoAboveTheComposer() throws IOException {
    Clinician stayer = enrol("reached-stayer", "Tove Halloran");
    Clinician leaver = enrol("reached-leaver", "Piet Vandersloot");
    ConversationId chat = stayer.device().chatWith(leaver.device().user()).join().id();
    Tab tove = browse(stayer).open("Piet Vandersloot");
    leave(leaver, chat);
    assertThat(tove.find(".before-writing"))
        .containsText("Piet Vandersloot is no longer in this chat");
    tove.screenshot("partner-left");
  }

  @Test
  void aColleagueWhoIsAddedSeesAnOldOrderAtTheTimeThatOthersDo() throws IOException {
    Clinician doctor = enrol("timed-doctor", "Dr Oona Keel");
    Clinician nurse = enrol("timed-nurse", "Jarle Fossum");
    Clinician locum = enrol("timed-locum", "Wanda Przybyl");
    ConversationId ward = doctor.found("Ward 5", nurse);
    Tab jarle = browse(nurse).open("Ward 5");
    Tab wanda = browse(locum);
    sendWrittenEarlier(doctor, ward, "give 5 mg");
    assertThat(jarle.saved("give 5 mg")).containsText("Arrived late");
    jarle.screenshot("held-up");

    doctor.device().conversation(ward).add(locum.device().user()).settled().join();
    assertThat(wanda.open("Ward 5").saved("give 5 mg").locator("footer"))
        .hasText(jarle.saved("give 5 mg").locator("footer").innerText());
    assertThat(wanda.find(".cautions")).hasCount(0);
    wanda.screenshot("added-later");
  }

  @Test
  void theSecondToTakeARoleIsToldItsBackupStaysAndItsEndIsShownBeforeWriting() throws IOException {
    Clinician nurse = enrol("renal-noor", "Noor Aziz");
    Clinician first = enrol("renal-femi", "Dr Femi Ade");
    Clinician second = enrol("renal-sam", "Dr Sam Reed");
    Clinician backup = enrol("renal-uma", "Dr Uma Rao");
    listRenal("renal-femi", "renal-sam", "renal-uma");
    Tab sam = browse(second);
    sam.press("On call");
    sam.press("Hand over");
    UserId role = first.device().onCall().search("Renal", 1).join().getFirst().role();
    first
        .device()
        .onCall()
        .handOver(role, first.device().user(), Optional.of(backup.device().user()))
        .join();
    await()
        .atMost(Chromium.PATIENCE)
        .until(() -> second.device().onCall().own().join().getFirst().holder().isPresent());
    sam.press("Sign the handover");
    assertThat(sam.find("dialog")).containsText("has just been handed to renal-femi");
    assertThat(sam.find("dialog")).containsText("Held by Dr Femi Ade");
    sam.screenshot("hand-over-lost");
    sam.press("Sign the handover");
    assertThat(sam.find(".duty")).containsText("You hold Renal on call");

    Tab noor = browse(nurse);
    noor.press("On call");
    noor.press("Write to Renal on call");
    assertThat(noor.find(".on-call")).containsText("Held by Dr Sam Reed, backup Dr Uma Rao");
    listRenal();
    assertThat(noor.find(".before-writing")).containsText("This role has been ended");
    assertThat(noor.find(".on-call")).hasCount(0);
    noor.send("anyone there?");
    assertThat(noor.find(".timeline")).containsText("the rota changed");
    noor.screenshot("role-ended");
  }

  private void listRenal(String... people) throws IOException {
    try (AuthorityClient authority = once(Hospital.class, Hospital::new).authority()) {
      authority.listRoles(
          List.of(
              ListRole.newBuilder()
                  .setName("Renal on call")
                  .addAllPeople(List.of(people))
                  .build()));
    }
  }

  private static void leave(Clinician member, ConversationId id) {
    Conversation conversation = member.device().conversation(id);
    conversation.catchUp().join();
    conversation.leave().settled().join();
  }

  private static void sendWrittenEarlier(Clinician sender, ConversationId id, String text)
      throws IOException {
    AtomicReference<Duration> ago = new AtomicReference<>(Duration.ZERO);
    sender.restart(device -> device.clock(() -> Instant.now().minus(ago.get())));
    sender.device().catchUp().join();
    sender.goOffline();
    ago.set(Duration.ofMinutes(20));
    Send send =
        sender
            .device()
            .conversation(id)
            .send(text, SendOptions.DEFAULT.withExpiry(Duration.ofHours(1)));
    send.queued().join();
    ago.set(Duration.ZERO);
    sender.comeBack();
    send.settled().join();
  }
}

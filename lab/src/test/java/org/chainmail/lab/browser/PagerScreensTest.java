package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.chainmail.client.Conversation;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.people.Board;
import org.chainmail.protocol.Control;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What takes a pager's place, on a phone. */
class PagerScreensTest extends WardTest {
  @BeforeEach
  void takeOutThePhone() {
    tab.usePhone(360, 680);
  }

  @Test
  void aMutedWardSoundsOnlyForAMentionOrAnUrgentMessage() {
    tab.page()
        .evaluate(
            """
            () => {
              globalThis.sounded = [];
              globalThis.Notification = class extends EventTarget {
                static permission = "granted";
                constructor(headline) { super(); sounded.push(headline); }
                close() {}
              };
            }\
            """);
    tab.open("Triage").press("Mute");
    assertThat(tab.button("Unmute")).isVisible();
    tab.press("Back to conversations");

    arrive("Routine ", 2);
    oscar.say(ward, Content.of("@Nadia Karim bed 4?").mentioning(List.of(nadia.device().user())));
    assertThat(tab.line("Triage")).containsText("@1 for you, 3 unread");
    tab.screenshot("muted-with-a-mention");
    arriveUrgently(Content.of("Come now"));

    tab.page()
        .waitForFunction("() => sounded.join().startsWith('You were mentioned,Urgent message')");
    assertThat(tab.open("Triage").saved("bed 4?")).containsText("Mentions you");
    tab.screenshot("mentioned");
  }

  @Test
  void aMentionIsChosenFromAListAndSaysIfTheyAreOffDuty() {
    oscar.device().goOffDuty(Instant.now().plus(Duration.ofHours(2)), Optional.empty()).join();
    tab.open("Triage").composer().pressSequentially("Ask @lun");
    assertThat(tab.find("[role=option]")).hasCount(1);
    tab.screenshot("mention-list");

    tab.find("[role=option]").click();

    assertThat(tab.composer()).hasValue(Pattern.compile("^Ask @Oscar Lund.* $"));
    assertThat(tab.find(".off-duty")).containsText("is off duty until");
    tab.press("Send");
    assertThat(tab.saved("Ask @Oscar")).isVisible();
    assertThat(browse(oscar).line("Triage")).containsText("@1 for you");
  }

  @Test
  void aSenderSeesWhoCoversAndTurnsToThemInOnePress() throws IOException {
    Clinician cover = colleague("Priya Shah");
    tab.press("Off duty");
    tab.pickColleague("Priya", "Priya Shah");
    tab.screenshot("going-off-duty");
    tab.press("Go off duty");
    assertThat(tab.find(".duty.off")).containsText("Priya Shah covers");
    tab.screenshot("off-duty");

    oscar.device().chatWith(nadia.device().user()).join();
    Tab sender = browse(oscar);
    sender.usePhone(360, 680);
    sender.find(".line").getByText("Nadia Karim").click();
    assertThat(sender.find(".off-duty")).containsText("Priya Shah covers");
    sender.screenshot("writing-to-someone-off-duty");
    sender.press("Write to Priya Shah");
    assertThat(sender.find("#title")).hasText(cover.device().certificate().claims().displayName());

    tab.press("I am back");
    assertThat(tab.find(".duty.off")).hasCount(0);
  }

  @Test
  void aSenderIsToldThatSomeoneCouldNotBeWokenAndThenThatItReachedThem() {
    oscar.goOffline();
    long index = nadia.say(ward, Content.of("Bed 4 is arresting").asUrgent());

    assertThat(tab.open("Triage").find(".reach")).containsText("could not be woken");
    assertThat(tab.find(".banner.urgent")).containsText("Phone or page");
    tab.screenshot("could-not-be-woken");

    oscar.comeBack();
    assertThat(tab.find(".reach")).containsText("reached a device");
    tab.actOn("Bed 4", "Details");
    assertThat(tab.find("dialog .tag")).hasText("reached a device");
    tab.screenshot("reached-a-device");
    oscar.acknowledge(ward, index);
    assertThat(tab.find(".reach")).hasCount(0);
  }

  @Test
  void aTaggedPhotoIsFoundByItsPatientUntilItIsWithdrawn() throws IOException {
    tab.open("Triage");
    enterPatient();
    tab.press("Tag");
    assertThat(tab.find(".composer .patient")).containsText("4711");
    tab.attach("ecg.png", "image/png", Photos.rhythmStrip());
    tab.composer().fill("Rate 138");
    tab.screenshot("tagged-draft");
    tab.press("Send");
    assertThat(tab.saved("Rate 138")).containsText("Jane Doe");
    long index = Long.parseLong(tab.saved("Rate 138").getAttribute("data-index"));
    Tab reader = browse(oscar).open("Triage");
    assertThat(reader.find(".photo img")).isVisible();
    // Otherwise the reply would name the patient itself.
    Conversation namingNobody =
        oscar.device().conversation(ward).requiring(new Condition.About(Optional.empty()));
    Content.of("Whose is this?")
        .citing(oscar.cite(ward, Citation.Kind.REPLY, index))
        .sendTo(namingNobody, SendOptions.DEFAULT);
    assertThat(reader.saved("Whose is this?")).isVisible();
    reader.search("4711");
    assertThat(reader.find(".hit")).containsText("Rate 138");
    tab.screenshot("tagged-message");

    tab.actOn("Rate 138", "Withdraw");
    tab.press("Withdraw it");

    assertThat(reader.find(".withdrawal")).containsText("withdrew #" + index);
    assertThat(reader.find("body")).not().containsText(Pattern.compile("Rate 138|Jane|ecg.png"));
    assertThat(reader.find(".photo")).hasCount(0);
    assertThat(tab.find(".withdrawal")).isVisible();
    tab.screenshot("withdrawn");
  }

  @Test
  void aReplyAndItsFilesLoseThePatientWhomTheyOnlyInheritedFromAWithdrawnMessage() {
    long index = oscar.say(ward, Content.of("Rate 138").about(new Patient("Jane Doe", "4711")));
    tab.open("Triage").actOn("Rate 138", "Reply");
    tab.attach("one.txt", "text/plain", new byte[] {1});
    tab.attach("two.txt", "text/plain", new byte[] {2});
    tab.composer().fill("Is this ours?");
    tab.press("Send");
    assertThat(tab.find(".message.mine[data-index] .patient")).hasCount(2);

    Conversation his = oscar.device().conversation(ward);
    his.catchUp().join();
    Content.withdrawing((Message) his.from(index, 1).join().getFirst())
        .sendTo(his, SendOptions.DEFAULT);

    assertThat(tab.find(".withdrawal")).isVisible();
    assertThat(tab.find("body")).not().containsText(Pattern.compile("Jane|4711"));
    assertThat(tab.saved("Is this ours?")).containsText("Its patient came from a message that was");
    tab.screenshot("reply-to-withdrawn");
    tab.press("Back to conversations");
    tab.search("4711");
    assertThat(tab.find(".list")).containsText("No messages found");
  }

  @Test
  void bannersAndTheListNameAMessagesOwnPatientAndNeverTheConversations() {
    Patient ofWard = new Patient("John Roe", "12");
    nadia.device().conversation(ward).tag(Optional.of(ofWard)).settled().join();
    assertThat(tab.find(".line .title")).containsText("John Roe");

    arriveUrgently(Content.of(longNote()).about(new Patient("Jane Doe", "4711")));

    assertThat(tab.find(".banner.urgent")).containsText("in Triage about Jane Doe, 4711.");
    assertThat(tab.find(".banner.urgent")).not().containsText("John Roe");
    assertThat(tab.find(".line .whole"))
        .hasAttribute("data-pointer", Pattern.compile("About another patient"));
    tab.screenshot("urgent-about-another-patient");
  }

  @Test
  void aDraftForAnotherPatientSaysSoInTheList() {
    nadia.found("Stores");
    Patient ofWard = new Patient("John Roe", "12");
    nadia.device().conversation(ward).tag(Optional.of(ofWard)).settled().join();
    String title = Patient.retitled("Triage", Optional.of(ofWard));
    oscar.say(ward, Content.of("Dose?").about(new Patient("Jane Doe", "4711")));
    tab.open(title).actOn("Dose?", "Reply");
    tab.composer().fill("10 mg");

    tab.press("Back to conversations");
    tab.open("Stores").press("Back to conversations");

    assertThat(tab.line(title)).containsText("Draft: [Patient: Jane Doe, 4711] 10 mg");
  }

  @Test
  void everyFileBearsThePatientAndTheFirstTheCaption() {
    tab.open("Triage");
    enterPatient();
    tab.press("Tag");
    tab.attach("one.txt", "text/plain", new byte[] {1});
    tab.attach("two.txt", "text/plain", new byte[] {2});
    tab.composer().fill("Before and after");
    tab.press("Send");

    assertThat(tab.find(".message[data-index]")).hasCount(2);
    assertThat(tab.saved("Before and after")).containsText("one.txt");
    assertThat(tab.find(".message[data-index] .patient")).hasCount(2);
  }

  @Test
  void aCorrectionIsWrittenUnderItsOwnPatientAndNotTheConversations() {
    String title = Patient.retitled("Triage", Optional.of(new Patient("John Roe", "12")));
    nadia.device().conversation(ward).tag(Patient.inTitle(title)).settled().join();
    nadia.say(ward, Content.of("10 mg").about(new Patient("Jane Doe", "4711")));

    tab.open(title).actOn("10 mg", "Correct");

    assertThat(tab.composer()).hasValue("10 mg");
    assertThat(tab.find(".composer .patient")).containsText("Jane Doe");
  }

  @Test
  void aMessageKeepsItsPatientWhileItWaitsAndWhenItIsEdited() {
    tab.open("Triage");
    enterPatient();
    tab.press("Tag");
    nadia.goOffline();
    tab.attach("one.txt", "text/plain", new byte[] {1});
    tab.composer().fill("Rate 138");
    tab.press("Send");
    assertThat(tab.find(".outbox .patient")).containsText("Jane Doe");

    tab.press("Edit");

    assertThat(tab.composer()).hasValue("Rate 138");
    assertThat(tab.find(".composer .patient")).containsText("Jane Doe");
  }

  @Test
  void aHitFarIntoANoteNamesItsPatient() {
    oscar.say(
        ward, Content.of(longNote() + "\nGive penicillin").about(new Patient("Jane Doe", "4711")));
    arrive("Later ", 1);

    tab.search("penicillin");

    assertThat(tab.find(".hit")).containsText("Jane Doe, 4711");
    assertThat(tab.find(".hit .further")).isVisible();
  }

  @Test
  void aConversationsPatientStandsAboveEveryMembersBox() {
    tab.open("Triage");
    enterPatient();
    tab.page().getByLabel("The whole conversation").check();
    tab.screenshot("which-patient");
    tab.press("Tag");

    Tab reader = browse(oscar);
    assertThat(reader.find(".line .title")).containsText("Jane Doe");
    reader.search("4711");
    assertThat(reader.find(".list")).containsText("No messages");
    assertThat(reader.open("Triage [Patient: Jane Doe, 4711]").find(".composer .patient"))
        .containsText("Jane Doe");
  }

  @Test
  void oneScreenShowsWhoIsComingToATeamCall() throws IOException {
    Clinician anaesthetist = colleague("Ana Ruiz");
    try (AuthorityClient authority = once(Hospital.class, Hospital::new).authority()) {
      authority.listRoles(
          List.of(
              ListRole.newBuilder()
                  .setName("Arrest lead")
                  .addPeople(oscar.device().user().name())
                  .build(),
              ListRole.newBuilder()
                  .setName("Arrest airway")
                  .addPeople(anaesthetist.device().user().name())
                  .build()));
    }
    tab.press("On call");
    tab.press("Call a team");
    tab.page().getByLabel("What and where").fill("Cardiac arrest, Ward 7");
    tab.page().getByLabel("Arrest lead").check();
    tab.page().getByLabel("Arrest airway").check();
    tab.screenshot("team-call");
    tab.press("Call 2 roles");

    Tab called = browse(anaesthetist);
    called.press("Show");
    called.press("Acknowledge");

    assertThat(tab.find("dialog")).containsText("1 of 2 coming");
    assertThat(tab.find("dialog .coming")).containsText("Ana Ruiz");
    tab.screenshot("who-is-coming");

    tab.press("Open Arrest lead");
    tab.actOn("Ward 7", "Correct");
    tab.composer().fill("Cardiac arrest, Ward 8");
    tab.press("Send");
    assertThat(tab.saved("Ward 8")).isVisible();
    tab.press("Back to conversations");
    tab.press("On call");
    tab.press("Call a team");
    tab.find("dialog").getByText("My call of").click();
    assertThat(tab.find("dialog .findings li")).containsText(new String[] {"Ward 8", "Ward 7"});
  }

  @Test
  void aTeamCallSaysWhoIsNotWokenAndThatItWasWithdrawn() throws IOException {
    try (AuthorityClient authority = once(Hospital.class, Hospital::new).authority()) {
      authority.listRoles(
          List.of(
              ListRole.newBuilder()
                  .setName("Stroke lead")
                  .addPeople(oscar.device().user().name())
                  .build()));
    }
    oscar.goOffline();
    tab.press("On call");
    tab.press("Call a team");
    tab.page().getByLabel("What and where").fill("Stroke, Ward 9");
    tab.page().getByLabel("Stroke lead").check();
    tab.press("Call 1 role");

    assertThat(tab.find("dialog .not-woken")).containsText(Pattern.compile("Oscar Lund.*Phone"));

    tab.press("Open Stroke lead");
    tab.actOn("Ward 9", "Withdraw");
    tab.press("Withdraw it");
    tab.press("Back to conversations");
    tab.press("On call");
    tab.press("Call a team");
    tab.find("dialog").getByText("My call of").click();
    assertThat(tab.find("dialog .findings li")).containsText("Withdrawn.");
    assertThat(tab.find("dialog")).not().containsText("Not called");
  }

  @Test
  void aWardThatYouHaveLeftLooksLeft() {
    nadia
        .device()
        .conversation(ward)
        .changeRights(List.of(new Control.Seat(oscar.device().user(), true)))
        .settled()
        .join();
    nadia.device().conversation(ward).leave().settled().join();

    assertThat(tab.find(".line.left")).containsText("You are no longer in it");
  }

  @Test
  void aNoticeReachesEveryChannelAndItsSenderCountsTheAnswers() throws IOException {
    Board board = Board.named("All staff", new SendId(1, 1));
    nadia.found(board.titleOf(1), oscar);
    nadia.found(board.titleOf(2), colleague("Bea Novak"));
    tab.open(board.titleOf(1)).press("Post a notice, or count answers");
    tab.find("dialog textarea").fill("Fire drill at noon");
    tab.keys("Escape");
    assertThat(browse(nadia).line(board.titleOf(1))).containsText("Draft: Fire drill");
    tab.page().reload();
    tab.press("Post a notice, or count answers");
    assertThat(tab.find("dialog textarea")).hasValue("Fire drill at noon");
    tab.press("Post");

    Tab reader = browse(oscar);
    reader.usePhone(360, 680);
    assertThat(reader.line(board.titleOf(1))).containsText("Fire drill");
    assertThat(reader.open(board.titleOf(1)).saved("Fire drill")).isVisible();
    assertThat(reader.find(".composer")).hasCount(0);
    reader.screenshot("notice");
    reader.press("Acknowledge");
    assertThat(reader.find(".closed")).containsText("You have acknowledged");

    // The reader's page says so before their mark has reached the relay.
    await()
        .atMost(Chromium.PATIENCE)
        .pollInSameThread()
        .until(
            () -> {
              tab.press("Count");
              return tab.find("dialog").innerText().contains("Acknowledged by 1 of 2");
            });
    tab.screenshot("notices");
  }

  @Test
  void searchLandsOnTheHitInALongNote() {
    oscar.say(
        ward, longNote() + "\nAllergic to penicillin: https://wiki.example/allergy\n" + longNote());
    arrive("Later ", 1);

    tab.search("penicillin");
    tab.find(".hit").click();

    tab.assertWhollyInSight(tab.find(".message a"));
  }

  private void enterPatient() {
    tab.press("Tag a patient");
    tab.page().getByLabel("Name").fill("Jane Doe");
    tab.page().getByLabel("Hospital number").fill("4711");
  }
}

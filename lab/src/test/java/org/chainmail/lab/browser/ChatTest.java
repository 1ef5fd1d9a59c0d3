package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.options.AriaRole;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

class ChatTest extends BrowserTest {
  @Test
  void twoColleaguesFindEachOtherAndChat() throws IOException {
    Tab alice = browse(enrol("Alice Okafor"));
    Tab bob = browse(enrol("Dr Bob Lindqvist"));
    assertThat(alice.find(".welcome")).containsText("Hello, Alice Okafor");
    alice.screenshot("welcome");

    alice.press("New conversation");
    alice.pickColleague("lindq", "Dr Bob Lindqvist");
    alice.screenshot("new-conversation");
    alice.press("Start chat");
    alice.send("Can you review bed 4?");
    assertThat(alice.message("review bed 4")).containsText("Saved as #1");

    assertThat(bob.line("Alice Okafor")).containsText("1 unread");
    bob.screenshot("unread");
    bob.open("Alice Okafor").send("On my way");
    assertThat(bob.line("Alice Okafor")).not().containsText("unread");
    assertThat(alice.texts()).hasText(new String[] {"Can you review bed 4?", "On my way"});
    assertThat(alice.message("review bed 4")).containsText(Pattern.compile("Read by .Dr Bob"));
    assertThat(alice.find(".standing"))
        .containsText(Pattern.compile("Checked as of \\d\\d:\\d\\d with .Dr Bob Lindqvist"));
    alice.screenshot("chat");
  }

  @Test
  void aWardRepliesCorrectsAndAcknowledges() throws IOException {
    Clinician nurse = enrol("Priya Raman");
    Clinician doctor = enrol("Dr Tomas Weber");
    Clinician pharmacist = enrol("Grace Mensah");
    nurse.say(nurse.found("Bed managers", pharmacist), "Two discharges expected by noon");
    pharmacist.say(
        pharmacist.found("Pharmacy queries", nurse, doctor),
        "Vancomycin levels are back for bay 2");
    doctor.say(doctor.found("", nurse), "Thanks for the handover");
    ConversationId ward = nurse.found("Ward 7 · Cardiology", doctor, pharmacist);
    nurse.say(ward, "Bed 4 is in fast AF, rate 138. BP 118/74.");
    Tab tomas = browse(doctor).open("Ward 7 · Cardiology");
    Tab priya = browse(nurse).open("Ward 7 · Cardiology");

    tomas.actOn("fast AF", "Reply");
    tomas.send("Give metoprolol 50 mg by mouth");
    assertThat(priya.message("50 mg").locator(".quote")).containsText("fast AF");
    tomas.actOn("50 mg", "Correct");
    tomas.screenshot("correcting");
    tomas.send("Give metoprolol 25 mg by mouth");
    assertThat(priya.message("50 mg"))
        .containsText(Pattern.compile("Corrected in #3 to\\s*Give metoprolol 25 mg"));

    pharmacist.say(ward, Content.of("Bed 9: potassium 6.4. Hold the spironolactone.").asUrgent());
    assertThat(priya.find(".banner.urgent")).containsText("Please acknowledge");
    priya.screenshot("urgent");
    priya.press("Acknowledge");
    assertThat(priya.find(".banner")).hasCount(0);
    assertThat(tomas.message("potassium"))
        .containsText(Pattern.compile("1 of 2 acknowledged.\\s+Waiting for you"));
    priya.send("Held. Repeat ECG on its way.");
    assertThat(priya.message("Held.")).containsText("Read by");
    priya.message("potassium").hover();
    assertThat(priya.message("potassium").getByLabel("Reply")).isVisible();
    priya.screenshot("ward");
    priya.actOn("potassium", "Details");
    assertThat(priya.find("dialog"))
        .containsText(Pattern.compile("Acknowledged by.*Priya Raman", Pattern.DOTALL));
    priya.screenshot("message-details");
    priya.press("Close");

    priya.press("Members and export");
    priya.screenshot("members");
    assertThat(new String(priya.download("Save a transcript"), StandardCharsets.UTF_8))
        .containsSubsequence(
            "#2 @tomas",
            "[replies to #1] Give metoprolol 50",
            "[corrects #2]",
            "[urgent] Bed 9",
            "[acknowledges #4]",
            "End of transcript.");
  }

  @Test
  void theSenderIsWarnedWhenNobodyAcknowledges() throws IOException {
    Clinician sender = enrol("Noor Haddad");
    sender.found("Night team", enrol("Owen Price"));
    Tab noor = browse(sender).open("Night team");
    noor.press("Urgent");
    noor.send("Bed 2 is unresponsive");
    assertThat(noor.message("Bed 2")).containsText("Nobody has acknowledged this yet");
    assertThat(noor.find(".banner")).hasCount(0);

    noor.page().clock().setFixedTime(System.currentTimeMillis() + Duration.ofMinutes(3).toMillis());
    noor.press("Urgent");

    assertThat(noor.find(".banner.urgent"))
        .containsText("Nobody has acknowledged your urgent message");
    noor.screenshot("unanswered");
    noor.press("I have reached them");
    assertThat(noor.find(".banner")).hasCount(0);
    assertThat(noor.saved("Bed 2")).containsText("without an acknowledgement from");
    noor.press("Members and export");
    assertThat(new String(noor.download("Save a transcript"), StandardCharsets.UTF_8))
        .contains("people were reached in another way");
  }

  @Test
  void eachUrgentMessageRaisesADesktopNotificationThatNamesTheSenderAndNothingElse()
      throws IOException {
    Clinician reader = enrol("Zoe Baptiste");
    Clinician writer = enrol("Xavier Ruiz");
    ConversationId ward = writer.found("Oncology", reader);
    Tab zoe = browse(reader);
    assertThat(zoe.line("Oncology")).isVisible();
    zoe.page().context().grantPermissions(List.of("notifications"));
    zoe.page()
        .evaluate(
            """
            () => {
              window.shown = [];
              window.Notification = class extends Notification {
                constructor(...values) {
                  super(...values);
                  this.addEventListener("show", () => shown.push(this));
                }
              };
            }\
            """);

    for (int count = 1; count <= 2; count++) {
      writer.say(ward, Content.of("Bed " + count + " is neutropenic").asUrgent());
      zoe.page().waitForFunction("count => shown.length === count", count);
    }

    assertThat(zoe.page().evaluate("shown.map((it) => it.title + it.body + it.requireInteraction)"))
        .isEqualTo(Collections.nCopies(2, "Urgent message from Xavier Ruiz" + true));
    assertThat(zoe.page()).hasTitle("(1) Zoe Baptiste · Chainmail");
    zoe.page().evaluate("shown[0].dispatchEvent(new Event('click'))");
    assertThat(zoe.message("Bed 1")).isVisible();
  }

  @Test
  void whatArrivesWhileTheTabIsHiddenStaysUnreadUntilItIsScrolledTo() throws IOException {
    Clinician reader = enrol("Aisha Bello");
    Clinician writer = enrol("Carlos Vega");
    ConversationId ward = writer.found("Admissions", reader);
    Tab aisha = browse(reader).open("Admissions");

    aisha.setHidden(true);
    writer.sayMany(ward, "Patient ", 299);
    writer.say(ward, "That is all");
    assertThat(aisha.line("Admissions")).containsText("That is all");
    aisha.setHidden(false);

    assertThat(aisha.message("Patient 1.")).isInViewport();
    assertThat(aisha.line("Admissions")).containsText("99+ unread");
  }

  @Test
  void anAdminAddsAndRemovesAndAMemberLeaves() throws IOException {
    Clinician admin = enrol("Hana Sato");
    Clinician first = enrol("Ivan Petrov");
    Clinician second = enrol("Jade Morris");
    ConversationId ward = admin.found("Theatres", first);
    admin.say(ward, "List starts at eight");
    Tab hana = browse(admin).open("Theatres");

    hana.press("Members and export");
    hana.press("Add people");
    hana.pickColleague("jade", "Jade Morris");
    hana.press("Add");
    Tab jade = browse(second).open("Theatres");
    assertThat(jade.message("List starts")).isVisible();

    hana.press("Members and export");
    hana.press("Remove Jade Morris");
    hana.press("Remove");
    assertThat(jade.find(".closed")).hasText("You are no longer in this conversation.");
    jade.screenshot("removed");

    Tab ivan = browse(first).open("Theatres");
    ivan.press("Members and export");
    ivan.press("Leave conversation");
    ivan.press("Leave");
    assertThat(hana.find(".notice").last()).hasText(Pattern.compile("Ivan Petrov. left"));
  }

  @Test
  void markupAndDirectionOverridesStayText() throws IOException {
    String override = Character.toString(0x202e);
    String markup = "<img src=x onerror=\"document.title='run'\">";
    Clinician reader = enrol("Kim Larsen");
    Clinician odd = enrol("mallory", "<b>Dr Kim</b> @kim");
    ConversationId ward = odd.found(markup + override, reader);
    odd.say(ward, markup + " give " + override + "01 mg");
    odd.say(
        ward,
        Content.of("")
            .with(
                Attachment.upload(
                        odd.device().conversation(ward),
                        "<i>scan" + override + "fdp.svg",
                        "image/svg+xml",
                        "<svg onload='alert(1)'/>".getBytes(StandardCharsets.UTF_8))
                    .join()));
    odd.say(ward, "أوقف الجرعة في السرير 4");

    Tab kim = browse(reader).open(markup + "�");

    assertThat(kim.texts().first()).hasText(markup + " give �01 mg");
    assertThat(kim.find(".sender bdi")).hasText("<b>Dr Kim</b> @kim");
    assertThat(kim.find(".sender .login")).hasText("@mallory");
    assertThat(kim.find(".file bdi")).hasText("<i>scan�fdp.svg");
    assertThat(kim.find(".panes img, bdi b, bdi i")).hasCount(0);
    assertThat(kim.page().content()).doesNotContain(override);
    kim.screenshot("odd-text");
  }

  @Test
  void theKeyboardReachesEverything() throws IOException {
    Clinician user = enrol("Lena Fischer");
    Clinician other = enrol("Marco Rossi");
    other.say(other.found("Radiology", user), "CT is free now");
    Tab lena = browse(user);
    assertThat(lena.line("Radiology")).containsText("CT is free");
    assertThat(lena.page().getByLabel("Off duty")).isVisible();

    lena.keys(
        "Tab", "Tab", "Tab", "Tab", "Tab", "Enter"); // Off duty, on call, new, search, the list.
    assertThat(lena.find("textarea")).isFocused();
    lena.keys("Shift+Tab", "ArrowUp");
    assertThat(lena.message("CT is free")).isFocused();
    lena.keys("Tab", "Enter", "O", "K", "Enter");

    assertThat(lena.message("OK").locator(".quote")).containsText("CT is free now");
    other.say(other.device().conversations().join().getFirst().id(), "Porter booked");
    assertThat(lena.find("[aria-live=polite]")).hasText("Marco Rossi: Porter booked");
  }

  @Test
  void theTimelineIsOneTabStopHoweverManyQuotationsItHolds() throws IOException {
    Clinician user = enrol("Ines Duarte");
    ConversationId ward = user.found("Recovery");
    long first = user.say(ward, "See https://wiki.example/bed-4");
    for (int i = 0; i < 5; i++) {
      user.say(ward, Content.of("Noted").citing(user.cite(ward, Citation.Kind.REPLY, first)));
    }
    Tab ines = browse(user).open("Recovery");
    assertThat(ines.find(".quote")).hasCount(5);
    assertThat(ines.composer()).isFocused();

    ines.keys("Shift+Tab", "ArrowUp", "Tab");
    assertThat(ines.find(".quote").last()).isFocused();
    ines.keys("Shift+Tab", "Shift+Tab");
    assertThat(ines.button("Members and export")).isFocused();
  }

  @Test
  void enterInThePickerTicksTheOnlyMatchAndStartsNothing() throws IOException {
    Tab tab = browse(enrol("Yusuf Kaya"));
    enrol("Bruno Quaresma");
    enrol("Dara Quilligan");
    tab.press("New conversation");
    tab.pickColleague("quaresma", "Bruno Quaresma");

    tab.page().getByLabel("Find a colleague").fill("quilligan");
    assertThat(tab.find(".choices .full-name bdi")).hasText("Dara Quilligan");
    tab.page().getByLabel("Find a colleague").press("Enter");

    assertThat(tab.find(".chip bdi")).hasText(new String[] {"Bruno Quaresma", "Dara Quilligan"});
    assertThat(tab.find(".line")).hasCount(0);
    tab.screenshot("picker");
  }

  @Test
  void makingAnAdminIsConfirmedAndCanBeUndone() throws IOException {
    Clinician admin = enrol("Edith Moreau");
    admin.found("Day unit", enrol("Farid Rahimi"));
    Tab edith = browse(admin).open("Day unit");

    for (String change : List.of("Make admin", "Dismiss as admin")) {
      edith.press("Members and export");
      edith.screenshot("before-" + change);
      edith.press(change);
      assertThat(edith.find("dialog .login")).hasText("@farid");
      edith.press(change);
      assertThat(edith.find("dialog")).hasCount(0);
    }

    edith.press("Members and export");
    assertThat(edith.find("dialog .tag")).hasCount(1);
    assertThat(edith.find(".notice")).hasCount(3);
  }

  @Test
  void aLineKeepsTheFocusWhenItMovesUpTheList() throws IOException {
    Clinician user = enrol("Petra Holm");
    Clinician other = enrol("Rui Santos");
    ConversationId quiet = other.found("Porters", user);
    other.say(quiet, "Nothing to report");
    other.say(other.found("Kitchen", user), "Lunch is late");
    other.say(other.found("Laundry", user), "Sheets are coming");
    Tab petra = browse(user);
    assertThat(petra.find(".line .title")).hasText(new String[] {"Laundry", "Kitchen", "Porters"});

    petra.line("Porters").focus();
    other.say(quiet, "Wheelchair wanted");

    assertThat(petra.find(".line").first()).containsText("Wheelchair wanted");
    assertThat(petra.line("Porters")).isFocused();
  }

  @Test
  void aNewConversationIsListedFirstBeforeAnyoneWritesInIt() throws IOException {
    Clinician user = enrol("Ulla Berg");
    user.say(user.found("Rota"), "Two on leave");
    Tab ulla = browse(user);
    assertThat(ulla.line("Rota")).isVisible();

    enrol("Vera Klein").found("Major incident", user);

    assertThat(ulla.find(".line .title")).hasText(new String[] {"Major incident", "Rota"});
  }

  @Test
  void bothViewsOfANarrowScreenHaveATopHeadingAndAMainLandmark() throws IOException {
    Clinician user = enrol("Signe Dahl");
    user.found("Stores");
    Tab signe = browse(user);
    signe.page().setViewportSize(375, 800);
    Locator main = signe.page().getByRole(AriaRole.MAIN);
    Locator heading = main.getByRole(AriaRole.HEADING, new Locator.GetByRoleOptions().setLevel(1));

    assertThat(main.getByRole(AriaRole.NAVIGATION)).containsText("Stores");
    assertThat(heading).hasText("Chainmail");
    signe.open("Stores");
    assertThat(main.getByRole(AriaRole.LOG)).isVisible();
    assertThat(heading).hasText("Chainmail");
  }

  @Test
  void onATouchScreenEnterStartsANewLine() throws IOException {
    Clinician user = enrol("Wanda Kowal");
    user.found("Handover notes");
    Tab wanda = browse(user);
    wanda.useTouch();

    wanda.open("Handover notes").send("Bed 1");
    wanda.keys("2");
    assertThat(wanda.find("textarea")).hasValue("Bed 1\n2");
    wanda.press("Send");

    assertThat(wanda.message("Bed 1")).containsText("Saved as #1");
    assertThat(wanda.composer()).isFocused();
  }
}

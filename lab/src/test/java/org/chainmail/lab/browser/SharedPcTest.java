package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.Worker;
import com.microsoft.playwright.options.FilePayload;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.chainmail.client.Conversation;
import org.chainmail.client.Item;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whatever ends a stay at a shared PC, its user finds what she wrote when she is back. */
class SharedPcTest extends BrowserTest {
  private static final AtomicInteger LOGINS = new AtomicInteger();

  private final UserId mina = new UserId("sharer-" + LOGINS.incrementAndGet());
  private Hospital hospital;
  private PageSite site;
  private Network network;
  private Clinician oscar;
  private ConversationId ward;
  private String phrase;
  private Tab phone;
  private Tab pc;

  @BeforeEach
  void signIn() throws IOException {
    hospital = once(Hospital.class, Hospital::new);
    site = hospital.site();
    network = new Network();
    oscar = enrol("sharer-desk-" + LOGINS.incrementAndGet(), "Oscar Lund");
    phone = browse(invitation()).join();
    phone.press("Prepare for a lost phone");
    makePhrase(phone);
    phone.page().close();
    ward = oscar.device().create("Triage", List.of(mina)).join().id();

    pc = browse(site.address(), network);
    pc.page().onDialog(Dialog::accept);
    pc.press("This is a shared computer");
    enter("Sign in");
    pc.page().waitForFunction("() => navigator.serviceWorker.controller");
  }

  @AfterEach
  void stop() throws IOException {
    network.close();
    site.close();
  }

  @Test
  void whatHadNoReceiptAtAReloadOrALockComesBackToBeSentAgainAndWhatLandedDoesNot()
      throws IOException {
    network.holdAnswers();
    pc.send("Landed");
    assertThat(pc.line("Triage")).containsText("Sending");
    await().atMost(Chromium.PATIENCE).until(() -> textsAtOscars().contains("Landed"));
    network.cut();
    pc.press("Urgent");
    pc.send("Never left");
    assertThat(pc.message("Never left")).containsText("Waiting for a connection");
    pc.page().reload();
    assertThat(pc.find(".entrance")).containsText("2 messages written here may not have been sent");
    pc.screenshot("locked-with-unsent");
    network.mend();

    enter("Unlock");
    assertThat(pc.find(".unsaved")).hasCount(1);
    assertThat(pc.message("Never left")).containsText("Not sent");
    pc.screenshot("unlocked-with-unsent");
    pc.press("Sign out");
    assertThat(pc.find("dialog")).containsText("Triage");
    pc.screenshot("sign-out-with-unsent");
    pc.press("Cancel");
    pc.press("Lock");
    enter("Unlock");
    pc.press("Send again");

    assertThat(pc.saved("Never left")).containsText("Urgent");
    assertThat(textsAtOscars()).containsExactly("Landed", "Never left");
  }

  @Test
  void anUploadOverASlowLinkShowsHowFarItHasGot() {
    network.slowTo(4000);
    pc.attach("echo.dcm", "", new byte[3 << 20]);
    pc.send("Echo loop");

    assertThat(pc.message("Echo loop")).containsText(Pattern.compile("Uploading… [1-9][0-9]%"));
    assertThat(pc.saved("Echo loop")).containsText("echo.dcm");
  }

  @Test
  void aMessageWhoseFileWasUploadingAtALockComesBackForItsFile() {
    network.holdAnswers();
    pc.attach("echo.dcm", "", new byte[1 << 20]);
    pc.send("Echo loop");
    assertThat(pc.message("Echo loop")).containsText("Uploading");
    pc.press("Lock");
    assertThat(pc.find("h1")).hasText("Chainmail is locked");
    network.mend();

    enter("Unlock");
    assertThat(pc.message("Echo loop")).containsText("locked before the file was saved");
    pc.find(".unsaved [type=file]").setInputFiles(new FilePayload("echo.dcm", "", new byte[9]));

    assertThat(pc.saved("Echo loop")).containsText("9 bytes");
  }

  @Test
  void unsentTextOutlastsAFastClockAndGoesOnceASignInShowsThatItIsOld() throws IOException {
    leaveAMessage();
    network.mend();
    pc.page()
        .evaluate(
            """
            localStorage.setItem("sealed old",
              JSON.stringify({ name: "old", expiresAt: 1, keptUntil: 2, unsent: 0, sealed: "" }))
            """);

    pc.page().clock().setSystemTime(Instant.now().plus(Duration.ofDays(40)).toEpochMilli());
    pc.page().reload();
    assertThat(pc.find("h1")).hasText("Sign in to Chainmail");
    assertThat(pc.find(".entrance")).containsText("may not have been sent");
    enter("Sign in");
    pc.page().clock().fastForward(10_000);
    pc.send("Still signed in");

    assertThat(pc.saved("Still signed in")).isVisible();
    assertThat(pc.message("Never left")).containsText("Not sent");
    assertThat(pc.page().evaluate("localStorage.getItem('sealed old')")).isNull();
  }

  @Test
  void unsentTextOutlastsACrashThatTakesTheLatestOfLocalStorage() throws IOException {
    Object onDisk = pc.page().evaluate("({ ...localStorage })");
    leaveAMessage();
    network.mend();

    pc.page()
        .evaluate(
            "onDisk => { localStorage.clear(); Object.assign(localStorage, onDisk) }", onDisk);
    pc.page().reload();

    assertThat(pc.find(".entrance")).containsText("1 message written here may not have been sent");
    enter("Unlock");
    assertThat(pc.message("Never left")).containsText("Not sent");
  }

  private void leaveAMessage() throws IOException {
    network.cut();
    pc.send("Never left");
    assertThat(pc.message("Never left")).containsText("Waiting for a connection");
    pc.press("Lock");
    assertThat(pc.find(".entrance")).containsText("may not have been sent");
  }

  private void leaveAMessageAndChangeThePhrase() throws IOException {
    leaveAMessage();
    Tab again = phone.another(site.address());
    // Until it has connected, it cannot show that it is new, and asks for an invitation.
    assertThat(again.line("Triage")).isVisible();
    again.find(".me").click();
    again.press("Add a spare key");
    makePhrase(again);
    network.mend();
  }

  @Test
  void whatHadNoReceiptComesBackIfTheOldPhraseIsGivenBeforeTheNew() throws IOException {
    String old = phrase;
    try (AuthorityClient authority = hospital.authority()) {
      Certificate oldKey =
          authority.certificates(mina).stream()
              .filter(Certificate::isSpareKey)
              .findAny()
              .orElseThrow();
      leaveAMessageAndChangeThePhrase();
      authority.revoke(mina, oldKey.id());
    }
    pc.press("Use my recovery phrase");
    pc.page().getByLabel("Recovery phrase").fill(old);
    pc.press("Unlock");
    assertThat(pc.find(".entrance")).containsText("If you have a newer spare key");
    assertThat(pc.find(".entrance")).containsText("make a new one");
    assertThat(pc.find(".entrance")).containsText("give both keys again");
    assertThat(pc.find(".entrance")).not().containsText("did not answer");

    pc.page().getByLabel("Recovery phrase").fill(phrase);
    pc.press("Unlock");
    pc.open("Triage");

    assertThat(pc.message("Never left")).containsText("Not sent");
  }

  @Test
  void whoeverHasChangedTheirSpareKeyIsToldToGiveTheOldOneUntilTheyDo() throws IOException {
    leaveAMessageAndChangeThePhrase();
    assertThat(pc.find(".entrance")).containsText("give the old one first");

    enter("Unlock");
    pc.send("Back again");
    assertThat(pc.saved("Back again")).isVisible();

    pc.press("Lock");
    assertThat(pc.find(".entrance")).containsText("1 message written here may not have been sent");
    assertThat(pc.find(".entrance")).containsText("give the old one first");
  }

  @Test
  @KnownIssue(failsAt = "unsent messages that are offered")
  void whatHadNoReceiptComesBackThoughTheSpareKeyHasChanged() throws IOException {
    leaveAMessageAndChangeThePhrase();

    enter("Unlock");
    pc.send("Back again");
    assertThat(pc.saved("Back again")).isVisible();

    assertThat(pc.message("Never left").count()).as("unsent messages that are offered").isOne();
  }

  @Test
  void aSecondTabSaysThatNothingRunsWhileTheFirstIsStopped() {
    Tab second = pc.another(site.address()).open("Triage");
    Worker first = pc.page().workers().getFirst();

    first.evaluate(
        """
        () => {
          const post = BroadcastChannel.prototype.postMessage;
          BroadcastChannel.prototype.postMessage = () => {};
          self.wake = () => void (BroadcastChannel.prototype.postMessage = post);
        }
        """);
    oscar.say(ward, "Anyone there?");

    assertThat(second.page().getByText("not running in this browser")).isVisible();
    assertThat(second.page().workers()).isEmpty();
    first.evaluate("wake()");
    assertThat(second.saved("Anyone there?")).isVisible();
  }

  @Test
  void reloadingASecondTabLocksItToo() {
    Tab second = pc.another(site.address()).open("Triage");

    second.page().reload();

    assertThat(second.find("h1")).hasText("Chainmail is locked");
    assertThat(pc.find("h1")).hasText("Chainmail is locked");
  }

  @Test
  void theBrowserIsGivenNoNameAndNoFieldToSave() {
    assertThat(pc.page()).hasTitle("Chainmail");
    for (String dialog : List.of("New conversation", "Members and export")) {
      pc.press(dialog);
      assertThat(pc.find("dialog")).isVisible();
      assertThat(
              pc.find(
                  ":is(input, textarea):not([autocomplete=off], [type=file], [type=checkbox], [type=radio])"))
          .hasCount(0);
      pc.keys("Escape");
    }
  }

  @Test
  void anInvitationIsNotSpentAtIt() throws IOException {
    URI invitation = invitation();
    pc.page().navigate(invitation.toString());
    assertThat(pc.find(".toast")).containsText("your invitation was not used");
    pc.press("Sign out");
    assertThat(pc.find("h1")).hasText("Sign in to Chainmail");

    Tab next = pc.another(invitation);

    assertThat(next.find("[role=alert]")).containsText("your invitation was not used");
    assertThat(next.find("h1")).hasText("Sign in to Chainmail");
    next.screenshot("invitation-at-shared-pc");
    browse(invitation).join();
  }

  @Test
  void aPhraseThatDidNotUnlockItIsNotLeftForTheNextPerson() {
    pc.press("Lock");
    pc.press("Use my recovery phrase");
    pc.page().getByLabel("Recovery phrase").pressSequentially(phrase + "x");

    pc.press("Unlock");

    assertThat(pc.find(".entrance [role=alert]")).isVisible();
    assertThat(pc.page().getByLabel("Recovery phrase").inputValue()).isEmpty();
    pc.page().getByLabel("Recovery phrase").press("Control+z");
    assertThat(pc.page().getByLabel("Recovery phrase").inputValue()).isEmpty();
  }

  @Test
  void aPhraseThatIsTypedAndLeftIsTakenOffTheScreen() {
    pc.press("Lock");
    pc.press("Use my recovery phrase");
    pc.page().getByLabel("Recovery phrase").fill(phrase);

    pc.page().clock().setFixedTime(System.currentTimeMillis() + Duration.ofMinutes(1).toMillis());

    assertThat(pc.page().getByLabel("Recovery phrase")).isEmpty();
  }

  private void makePhrase(Tab tab) {
    tab.press("Make a recovery phrase");
    assertThat(tab.find(".phrase li")).hasCount(12);
    phrase = String.join(" ", tab.find(".phrase li").allTextContents());
    tab.press("I have written them down");
    tab.press("Done");
  }

  private URI invitation() throws IOException {
    return site.link(hospital.invitation(mina, "Mina Haddad"));
  }

  private void enter(String verb) {
    pc.press("Use my recovery phrase");
    pc.page().getByLabel("Recovery phrase").fill(phrase);
    pc.press(verb);
    pc.open("Triage");
  }

  private List<String> textsAtOscars() {
    Conversation conversation = oscar.device().conversation(ward);
    conversation.catchUp().join();
    return Item.messagesIn(conversation.from(0, 100).join()).stream()
        .map(message -> message.content().orElseThrow().text())
        .toList();
  }
}

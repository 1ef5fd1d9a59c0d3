package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.Mouse;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.FilePayload;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.assertj.core.api.Assertions;
import org.chainmail.client.Conversation;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

class OutboxTest extends WardTest {
  @Test
  void theSecondHalfOfADoubleClickDoesNotActOnTheMessageThatSlidesUnderIt() {
    tab.open("Triage");
    nadia.goOffline();
    for (String order : List.of("give 50 mg", "give 5 mg")) {
      tab.send(order);
      tab.press("Cancel", tab.message(order));
      assertThat(tab.message(order)).containsText("Stopping");
    }
    nadia.comeBack();
    assertThat(tab.message("give 5 mg")).containsText("You cancelled it");
    assertThat(tab.find(".banner")).hasCount(0);
    tab.screenshot("two-cancelled");

    tab.press("Send again", tab.message("give 5 mg"));
    assertThat(tab.saved("give 5 mg")).isVisible();
    assertThat(tab.find(".unsaved")).hasCount(1);
    assertThat(tab.message("give 50 mg").locator("button:hover")).hasText("Send again");
    tab.page().mouse().down(new Mouse.DownOptions().setClickCount(2));
    tab.page().mouse().up(new Mouse.UpOptions().setClickCount(2));
    tab.send("That is all");

    assertThat(tab.find("[data-index] .text")).hasText(new String[] {"give 5 mg", "That is all"});
    assertThat(tab.message("give 50 mg")).containsText("You cancelled it");
  }

  @Test
  void aCorrectionThatWasNotSentSaysThatItIsOne() {
    nadia.say(ward, "give 50 mg");
    tab.open("Triage").actOn("give 50 mg", "Correct");
    assertThat(tab.composer()).hasValue("give 50 mg");
    nadia.goOffline();
    tab.send("give 5 mg");
    tab.press("Cancel", tab.message("give 5 mg"));
    nadia.comeBack();

    assertThat(tab.message("give 5 mg")).containsText("You cancelled it");
    assertThat(tab.message("give 5 mg").locator(".label")).hasText("Correction");
  }

  @Test
  void aWaitingMessageIsInSightWhereverAFullTimelineIsScrolledTo() {
    tab.usePhone(390, 720);
    oscar.sayMany(ward, "Patient ", 40);
    tab.open("Triage");
    nadia.goOffline();

    tab.composer().fill("Bed 3\nis\nsettled");
    tab.press("Send");

    tab.assertWhollyInSight(tab.message("settled"));
    tab.assertWhollyInSight(tab.message("Patient 40.").locator(".text"));
    tab.screenshot("waiting-in-full-ward");
    tab.find(".timeline").evaluate("timeline => timeline.scrollTo(0, 0)");
    tab.assertWhollyInSight(tab.message("settled"));
  }

  @Test
  void aFileThatCannotBeUploadedIsReportedInWhicheverConversationIsOpenAndOutlastsARestart()
      throws IOException {
    nadia.found("Stores");
    tab.open("Triage").attach("ecg.pdf", "", new byte[1]);
    tab.press("Urgent");
    nadia.goOffline();
    tab.send("Bed 2: new ST elevation");
    tab.open("Stores");

    assertThat(tab.find(".banner.urgent"))
        .containsText("Your urgent message was not sent in Triage");
    assertThat(tab.line("Triage")).containsText("Not sent");
    tab.screenshot("upload-failed-elsewhere");
    nadia.restart(UnaryOperator.identity());
    tab.press("Show");
    assertThat(tab.message("ST elevation")).containsText("A file needs a connection");
    assertThat(tab.find(".banner.outage")).hasCount(0);
    tab.press("Send again");
    assertThat(tab.saved("ST elevation")).containsText("ecg.pdf");
  }

  @Test
  void theFileOfSomeoneWhoIsRemovedMeanwhileIsRefusedInWords() {
    ConversationId his = oscar.found("Imaging", nadia);
    tab.open("Imaging");
    HeldLoads pieces = new HeldLoads(tab, "file-piece");
    tab.attach("echo.dcm", "", new byte[2 << 20]);
    tab.send("Bed 4");
    assertThat(tab.find(".outbox")).containsText("echo.dcm");
    oscar.device().conversation(his).remove(nadia.device().user()).settled().join();

    pieces.release();

    assertThat(tab.find(".outbox")).containsText("not a member");
    assertThat(tab.find(".outbox")).not().containsText("NOT_FOUND");
  }

  @Test
  void aSendWhoseAnswerIsLostIsFoundToHaveGoneAndPostsOnce() {
    tab.open("Triage")
        .page()
        .route(
            "**/send",
            route -> {
              route.fetch();
              route.abort("connectionreset");
            },
            new Page.RouteOptions().setTimes(2));

    tab.send("give 5 mg");
    assertThat(tab.saved("give 5 mg")).isVisible();
    tab.send("That is all");

    assertThat(tab.saved("That is all")).isVisible();
    assertThat(tab.texts()).hasText(new String[] {"give 5 mg", "That is all"});
  }

  @Test
  void aSendThatCannotBeConfirmedCanBeRepeatedWithoutPostingTwice() {
    Page page = tab.open("Triage").page();
    page.route("**/draft", Route::abort);
    page.route(
        "**/send",
        route -> {
          route.fetch();
          route.abort("connectionreset");
        },
        new Page.RouteOptions().setTimes(2));

    tab.send("give 5 mg");
    assertThat(tab.saved("give 5 mg")).isVisible();
    assertThat(tab.find(".unsaved")).containsText("Not confirmed");
    tab.screenshot("answer-lost");
    tab.press("Send again");
    tab.send("That is all");

    assertThat(tab.saved("That is all")).isVisible();
    assertThat(tab.texts()).hasText(new String[] {"give 5 mg", "That is all"});
  }

  @Test
  void oneThatAReloadTakesBeforeItIsStoredIsCalledNotSent() {
    Page page = tab.open("Triage").page();
    page.waitForResponse("**/draft", () -> tab.composer().fill("give 5"));
    page.evaluate("() => { window.fetch = () => new Promise(() => {}); }");
    page.onDialog(Dialog::accept);
    tab.send("give 50 mg");
    assertThat(tab.find(".unsaved")).isVisible();
    String shown = tab.find(".unsaved").innerText() + tab.line("Triage").innerText();

    page.reload();

    assertThat(tab.line("Triage")).containsText("Not sent");
    Assertions.assertThat(shown).contains("Not stored yet").doesNotContain("Sending");
    tab.open("Triage");
    assertThat(tab.message("give 5")).containsText("may not be all that you wrote");
    assertThat(tab.button("Send again")).hasCount(0);
    tab.screenshot("lost-in-a-reload");
    page.reload();
    tab.press("Edit");
    assertThat(tab.composer()).hasValue("give 5");
    tab.send("give 50 mg");
    assertThat(tab.saved("give 50 mg")).isVisible();
    page.reload();
    assertThat(tab.saved("give 50 mg")).isVisible();
    assertThat(tab.find(".unsaved")).hasCount(0);
  }

  @Test
  void oneThatWasStoredJustBeforeAReloadIsNotCalledNotSent() {
    Page page = tab.open("Triage").page();
    page.route("**/send", Route::fetch);
    page.onDialog(Dialog::accept);
    tab.send("give 50 mg");
    assertThat(tab.saved("give 50 mg")).isVisible();

    page.reload();

    assertThat(tab.saved("give 50 mg")).isVisible();
    assertThat(tab.find(".unsaved")).hasCount(0);
    assertThat(tab.line("Triage")).not().containsText("Not sent");
  }

  @Test
  void oneThatNeverReachedTheDeviceIsCalledNotSentOnceTheDeviceSaysSo() {
    Page page = tab.open("Triage").page();
    page.route("**/send", Route::abort);
    tab.send("give 5 mg");
    assertThat(tab.line("Triage")).containsText("Not sent");

    page.route("**/draft", Route::abort);
    tab.press("Send again");
    assertThat(tab.find(".unsaved")).containsText("Not confirmed");
    assertThat(tab.line("Triage")).containsText("May not be sent");
    page.unroute("**/draft");

    assertThat(tab.line("Triage")).containsText("Not sent");
    tab.press("Discard");
    assertThat(tab.find(".unsaved")).hasCount(0);
  }

  @Test
  @KnownIssue(failsAt = "what the other tab says")
  void anotherTabDoubtsItTooWhenItIsSentAgainWithoutAnAnswer() {
    Page page = tab.open("Triage").page();
    Tab other = tab.another(nadia.link());
    page.route("**/send", Route::abort);
    tab.send("give 5 mg");
    assertThat(tab.line("Triage")).containsText("Not sent");
    assertThat(other.line("Triage")).containsText("Not sent");

    page.route("**/draft", Route::abort);
    tab.press("Send again");

    assertThat(tab.line("Triage")).containsText("May not be sent");
    String meanwhile = other.line("Triage").innerText();
    // A save that is still being aborted would fail the closing of the page.
    page.unrouteAll();
    assertThat(tab.line("Triage")).containsText("Not sent");
    assertThat(meanwhile).as("what the other tab says").doesNotContain("Not sent");
  }

  @Test
  void aTextPassesAFileThatIsStillBeingStoredAndAReloadLosesNeither() {
    Page page = tab.open("Triage").page();
    page.route("**/file-piece?*", _ -> {});
    page.onDialog(Dialog::accept);
    tab.attach("echo.dcm", "", new byte[3 << 20]);
    tab.send("Echo loop");
    tab.send("Come now");
    assertThat(tab.saved("Come now")).isVisible();
    assertThat(tab.message("Echo loop")).containsText("Preparing the file");

    page.reload();
    page.unrouteAll();
    tab.press("Cancel");
    assertThat(tab.message("Echo loop")).containsText("Attach it again");
    tab.screenshot("file-cut-short");
    tab.find(".unsaved [type=file]")
        .setInputFiles(new FilePayload("echo.dcm", "", new byte[3 << 20]));

    assertThat(tab.saved("Echo loop")).containsText("3.0 MB");
  }

  @Test
  void aPhotoThatWasOpenedDuringAnOutageAppearsAfterIt() throws IOException {
    Conversation oscars = oscar.device().conversation(ward);
    Attachment photo =
        Attachment.upload(oscars, "ecg.png", "image/png", Photos.rhythmStrip()).join();
    oscar.say(ward, Content.of("Rhythm strip").with(photo));
    assertThat(tab.line("Triage")).containsText("Rhythm strip");
    nadia.goOffline();
    assertThat(tab.open("Triage").find(".photo")).containsText("will appear once it can");
    tab.screenshot("photo-in-outage");

    nadia.comeBack();

    assertThat(tab.find(".photo img")).hasJSProperty("naturalWidth", 640);
  }

  @Test
  void anOpenTabCarriesOnAfterARestartWithItsDraft() throws IOException {
    tab.open("Triage");
    nadia.close();
    assertThat(tab.find(".banner.outage")).containsText("stopped on this device");
    tab.composer().fill("Typed while it was down");
    oscar.say(ward, "Sent while it was down");

    nadia.start(UnaryOperator.identity());

    assertThat(tab.message("Sent while")).isVisible();
    assertThat(tab.find(".banner")).hasCount(0);
    tab.press("Send");
    assertThat(tab.saved("Typed while")).isVisible();
    tab.page().reload();
    assertThat(tab.saved("Typed while")).isVisible();
  }
}

package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import java.io.IOException;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.junit.jupiter.api.Test;

/** What was never on screen stays unread, and crosses what the reader writes. */
class SeenTest extends WardTest {
  @Test
  void aCrossedRowCountsOnlyTheNearestOfWhatItCrossed() {
    arrive("Patient ", 200);
    nadia
        .device()
        .conversation(ward)
        .send(Payload.ofText("unread"), SendOptions.DEFAULT.withSeen(0));

    tab.open("Triage").find(".timeline").waitFor();
    assertThat(tab.line("Triage")).containsText("You: unread");
    tab.press("New messages");

    assertThat(tab.saved("unread")).containsText("and at least 61 earlier messages");
  }

  @Test
  void aMessageThatWasJumpedOverStaysUnreadAndCrossesWhatIsWrittenNext() {
    arrive("Patient ", 21);
    oscar.say(ward, "STOP dose");
    arrive("Visitor ", 23);
    tab.open("Triage");
    assertThat(tab.message("Patient 1.")).isInViewport();

    tab.press("New messages");
    assertThat(tab.message("Visitor 23.")).isInViewport();
    tab.send("giving dose");

    assertThat(tab.saved("giving dose")).containsText("You wrote this before seeing");
    assertThat(tab.find(".missed")).containsText("Unread messages above");
    assertThat(tab.line("Triage")).containsText("unread");
    tab.screenshot("jumped-over");
    Tab author = browse(oscar).open("Triage");
    assertThat(author.saved("giving dose")).containsText("wrote this before seeing");
    assertThat(author.message("Visitor 23.")).containsText("Read by");
    assertThat(author.message("STOP dose")).not().containsText("Read by");

    tab.message("STOP dose").scrollIntoViewIfNeeded();
    assertThat(author.message("STOP dose")).containsText("Read by");
  }

  @Test
  void aBurstTallerThanTheScreenIsOfferedAndCanBeSkipped() {
    tab.open("Triage");
    HeldLoads loads = new HeldLoads(tab);
    arrive("Visitor ", 1);
    loads.awaitOne();
    arrive("Patient ", 50);
    loads.release();
    assertThat(tab.message("Patient 50.")).isInViewport();

    tab.press("Unread messages above");
    assertThat(tab.message("Patient 1.")).isInViewport();
    tab.press("New messages");
    assertThat(tab.message("Patient 50.")).isInViewport();
    tab.press("Skip them");

    assertThat(tab.find(".missed")).hasCount(0);
    assertThat(tab.line("Triage")).not().containsText("unread");
  }

  @Test
  void aNoteTallerThanTheScreenOpensAtItsFirstLineAndIsReadOnlyAtItsLast() {
    arrive("Patient ", 1);
    tab.open("Triage").send("Noted");
    assertThat(tab.saved("Noted")).isVisible();
    tab.page().goBack();
    assertThat(tab.find(".welcome")).isVisible();
    oscar.say(ward, longNote());
    assertThat(tab.line("Triage")).containsText("1 unread");

    tab.open("Triage");
    assertThat(tab.find(".divider.new")).isInViewport();
    assertThat(tab.button("New messages")).isVisible();
    tab.screenshot("tall-note");
    assertThat(tab.line("Triage")).containsText("1 unread");

    tab.press("New messages");
    tab.press("Unread messages above");
    assertThat(tab.find(".divider.new")).isInViewport();

    // Down by small steps, as a reader does. A step that passes unseen has them start again.
    tab.page()
        .waitForFunction(
            """
            () => {
              if (!document.title.startsWith("(") && !document.querySelector(".to-newest")) return true;
              const again = document.querySelector(".missed button");
              if (again) again.click();
              else document.querySelector(".timeline").scrollBy(0, 200);
            }\
            """,
            null,
            new Page.WaitForFunctionOptions().setPollingInterval(250));
    tab.send("Read it all");
    assertThat(tab.saved("Read it all")).not().containsText("before seeing");
  }

  @Test
  void whatIsReadOnOneDeviceIsReadOnTheOther() throws IOException {
    Tab tablet = browse(enrol(nadia.device().user().name(), "Nadia Karim"));
    arrive("Patient ", 2);
    assertThat(tablet.line("Triage")).containsText("2 unread");

    tab.open("Triage");

    // A device asks when its user turns to it, and the other may not have told the relay yet.
    tablet
        .page()
        .waitForFunction(
            "() => dispatchEvent(new Event('focus')) && !document.querySelector('.line.unread')",
            null,
            new Page.WaitForFunctionOptions().setPollingInterval(250));
  }
}

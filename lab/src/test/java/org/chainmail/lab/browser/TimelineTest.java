package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import org.junit.jupiter.api.Test;

/** The timeline when things happen while its rows are loading. Each test forces one ordering. */
class TimelineTest extends WardTest {
  @Test
  void aLoadThatBringsMoreThanExpectedToAHiddenTabDropsNothingUnread() {
    tab.open("Triage").setHidden(true);
    HeldLoads loads = new HeldLoads(tab);
    arrive("Patient ", 200);
    loads.passOne();
    loads.awaitOne();
    arrive("Visitor ", 100);
    loads.release();
    assertThat(tab.message("Visitor 39.")).isAttached();

    tab.setHidden(false);

    assertThat(tab.message("Patient 1.")).isInViewport();
    assertThat(tab.line("Triage")).containsText("99+ unread");
  }

  @Test
  void whatIsStillLoadingWhenTheTabComesBackStaysUnread() {
    tab.open("Triage").setHidden(true);
    HeldLoads loads = new HeldLoads(tab);
    arrive("Patient ", 50);
    tab.setHidden(false);
    loads.release();

    assertThat(tab.message("Patient 50.")).isAttached();
    assertThat(tab.message("Patient 1.")).isInViewport();
    assertThat(tab.line("Triage")).containsText("unread");
  }

  @Test
  void whatWasSentDuringAnOutageStaysUnreadUntilItIsScrolledTo() {
    tab.open("Triage");
    nadia.goOffline();
    assertThat(tab.find(".banner.outage")).isVisible();
    oscar.sayMany(ward, "Patient ", 50);
    HeldLoads loads = new HeldLoads(tab);
    nadia.comeBack();
    assertThat(tab.line("Triage")).containsText("Patient 50.");
    loads.release();

    assertThat(tab.message("Patient 50.")).isAttached();
    assertThat(tab.find(".divider.new")).isInViewport();
    assertThat(tab.message("Patient 1.")).isInViewport();
    assertThat(tab.line("Triage")).containsText("unread");

    tab.screenshot("after-outage");
    tab.press("New messages");
    assertThat(tab.message("Patient 50.")).isInViewport();
    oscar.say(ward, "That is all");
    assertThat(tab.message("That is all")).isInViewport();
  }

  @Test
  void aFirstLoadThatFailsIsRepeatedFromTheFirstUnreadMessage() {
    arrive("Patient ", 50);
    HeldLoads loads = new HeldLoads(tab);
    tab.line("Triage").click();
    assertThat(tab.find(".trouble")).hasText("Loading messages…");
    tab.screenshot("loading");
    loads.failOne();
    loads.release();
    oscar.say(ward, "That is all");

    assertThat(tab.message("That is all")).isAttached();
    assertThat(tab.message("Patient 1.")).isInViewport();
    assertThat(tab.line("Triage")).containsText("unread");
  }

  @Test
  void theTimelineKeepsFollowingWhenMoreArrivesDuringTheLoadOfACorrection() {
    tab.open("Triage");
    arrive("Patient ", 30);
    long order = oscar.say(ward, "Give 50 mg");
    assertThat(tab.message("Give 50 mg")).isInViewport();
    HeldLoads loads = new HeldLoads(tab);
    correct(order, "Give 25 mg");
    loads.awaitOne();
    arrive("Visitor ", 100);
    loads.release();

    assertThat(tab.message("Visitor 100.")).isInViewport();
  }

  @Test
  void aCorrectionThatArrivesWhileScrollingDownMarksItsOriginal() {
    arrive("Patient ", 59);
    long order = oscar.say(ward, "Give 50 mg");
    arrive("Visitor ", 10);
    tab.open("Triage");
    HeldLoads loads = new HeldLoads(tab);
    tab.find(".timeline").evaluate("timeline => timeline.scrollTo(0, timeline.scrollHeight)");
    loads.awaitOne();
    correct(order, "Give 25 mg");
    loads.release();

    assertThat(tab.message("Give 50 mg")).containsText("Corrected in");
  }

  @Test
  void aDrawInTheSameFrameDoesNotUndoScrollingUp() {
    tab.open("Triage");
    arrive("Patient ", 50);
    assertThat(tab.message("Patient 50.")).isInViewport();

    tab.page()
        .evaluate(
            """
            () => {
              document.querySelector(".timeline").scrollTop = 0;
              document.querySelector("textarea").dispatchEvent(new Event("input"));
            }\
            """);

    assertThat(tab.message("Patient 1.")).isInViewport();
  }

  private void correct(long index, String text) {
    oscar.correct(ward, index, text);
    assertThat(tab.line("Triage")).containsText(text);
  }
}

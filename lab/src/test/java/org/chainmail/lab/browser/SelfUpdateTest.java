package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.microsoft.playwright.FileChooser;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.FilePayload;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

/** An open page moves to a newer release unasked, but only when that interrupts nothing. */
class SelfUpdateTest extends BrowserTest {
  @Test
  void aPageAtRestUpdatesItselfButNotWhileAnyTabIsInUse() throws IOException {
    Hospital hospital = once(Hospital.class, Hospital::new);
    UserId mina = new UserId("rester");
    try (SiteFolder site = new SiteFolder(hospital, dir.resolve("resting"))) {
      Tab first = browse(site.link(hospital.invitation(mina, "Mina Haddad"))).join();
      Clinician oscar = enrol("rest-desk", "Oscar Lund");
      ConversationId ward = oscar.device().create("Triage", List.of(mina)).join().id();
      first.open("Triage").page().waitForFunction("() => navigator.serviceWorker.controller");
      Tab second = first.another(site.address());
      first.composer().fill("Half a thought");
      publish(site, second);

      passTime(1, second, first);
      assertNotTaken(first);

      long call = oscar.say(ward, Content.of("Bed 4 is bleeding").asUrgent());
      assertThat(first.find(".banner.urgent")).isVisible();
      passTime(10, first);
      assertNotTaken(first);

      FileChooser camera =
          first
              .page()
              .waitForFileChooser(() -> first.find(".composer [type=file]").dispatchEvent("click"));
      second.open("Triage").press("Acknowledge", second.find("[data-index='" + call + "']"));
      assertThat(first.find(".banner.urgent")).hasCount(0);
      passTime(10, second, first);
      assertNotTaken(first);

      camera.setFiles(new FilePayload("chart.txt", "text/plain", new byte[] {1}));
      assertThat(first.find(".composer")).containsText("chart.txt");
      passTime(10, first);

      assertThat(first.find("meta[name=next]")).isAttached();
      assertThat(second.find("meta[name=next]")).isAttached();
      assertThat(first.composer()).hasValue("Half a thought");
      assertThat(first.find(".composer")).containsText("chart.txt");
    }
  }

  @Test
  void nobodyIsLockedOutOfASharedPcUnawares() throws IOException {
    Hospital hospital = once(Hospital.class, Hospital::new);
    UserId mina = new UserId("sitter");
    try (SiteFolder site = new SiteFolder(hospital, dir.resolve("shared"))) {
      Tab phone = browse(site.link(hospital.invitation(mina, "Mina Haddad"))).join();
      phone.press("Prepare for a lost phone");
      phone.press("Make a recovery phrase");
      assertThat(phone.find(".phrase li")).hasCount(12);
      String phrase = String.join(" ", phone.find(".phrase li").allTextContents());
      phone.press("I have written them down");
      phone.press("Done");
      Tab pc = browse(site.address());
      pc.press("This is a shared computer");
      pc.press("Use my recovery phrase");
      pc.page().getByLabel("Recovery phrase").fill(phrase);
      pc.press("Sign in");
      assertThat(pc.button("Lock")).isVisible();
      pc.page().waitForFunction("() => navigator.serviceWorker.controller");
      publish(site, pc);

      passTime(10, pc);

      assertNotTaken(pc);
      assertThat(pc.find(".banners")).containsText("Updating locks this computer");
      pc.press("Lock");
      assertThat(pc.find("meta[name=next]")).isAttached();
      assertThat(pc.find("h1")).hasText("Chainmail is locked");
    }
  }

  @Test
  void thePageOfAProcessThatComesBackAsAnotherReleaseShowsNothingOfItUntilReloaded()
      throws IOException {
    Clinician nadia = enrol("restarter", "Nadia Karim");
    Clinician oscar = enrol("restart-desk", "Oscar Lund");
    ConversationId ward = nadia.found("Triage", oscar);
    Tab tab = browse(nadia).open("Triage");
    tab.page()
        .route("**/api/release", it -> it.fulfill(new Route.FulfillOptions().setBody("\"next\"")));
    nadia.close();
    tab.composer().fill("Half a thought");
    oscar.say(ward, "give 5 mg");
    nadia.start(UnaryOperator.identity());
    assertThat(tab.find(".banners")).containsText("A new version");
    assertThat(tab.message("give 5 mg")).hasCount(0);

    passTime(10, tab);

    assertThat(tab.saved("give 5 mg")).isVisible();
    assertThat(tab.composer()).hasValue("Half a thought");
  }

  private static void publish(SiteFolder site, Tab tab) throws IOException {
    site.release("<meta name='next'>");
    tab.page().evaluate("navigator.serviceWorker.ready.then((it) => void it.update())");
    assertThat(tab.find(".banners")).containsText("A new version");
  }

  /** Only by the clock that says how long a tab has been left alone. */
  private static void passTime(int minutes, Tab... tabs) {
    for (Tab tab : tabs) {
      tab.page()
          .evaluate(
              "(ms) => { const now = performance.now.bind(performance); performance.now = () => now() + ms; }",
              minutes * 60_000);
    }
  }

  /** After every tab has twice had the chance. */
  private static void assertNotTaken(Tab tab) {
    tab.page().evaluate("new Promise((done) => setTimeout(done, 4500))");
    assertEquals(
        true,
        tab.page().evaluate("navigator.serviceWorker.ready.then((it) => it.waiting !== null)"));
  }
}

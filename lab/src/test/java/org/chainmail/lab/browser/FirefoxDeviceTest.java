package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.Browser;
import java.io.IOException;
import java.util.List;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

/** A second engine as a device of its own. */
class FirefoxDeviceTest extends BrowserTest {
  @Override
  Browser browser() {
    assumeTrue(Firefox.find().isPresent(), "Firefox is not on the PATH, so this test is skipped.");
    return once(Firefox.class, () -> new Firefox(Firefox.find().orElseThrow())).browser();
  }

  @Test
  void itJoinsChatsAndKeepsItsHistory() throws IOException {
    Hospital hospital = once(Hospital.class, Hospital::new);
    Clinician oscar = enrol("fox-desk", "Oscar Lund");
    UserId mina = new UserId("fox-phone");
    try (PageSite site = hospital.site()) {
      Tab phone = browse(site.link(hospital.invitation(mina, "Mina Haddad"))).join();
      ConversationId ward = oscar.device().create("Triage", List.of(mina)).join().id();
      oscar.say(ward, "Bed 4 is due heparin");
      phone.open("Triage").send("Given");
      assertThat(phone.saved("Given")).isVisible();

      // Firefox gives no notice of a suspension, so the storage is now closed between steps.
      phone.setHidden(true);
      for (String text : List.of("Thanks", "Bed 5 next")) {
        phone.page().waitForTimeout(500);
        oscar.say(ward, text);
        assertThat(phone.line("Triage")).containsText(text);
      }

      phone.page().reload();

      assertThat(phone.texts())
          .hasText(new String[] {"Bed 4 is due heparin", "Given", "Thanks", "Bed 5 next"});
    }
  }
}

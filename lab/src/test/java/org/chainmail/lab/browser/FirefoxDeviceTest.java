package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.Browser;
import java.io.IOException;
import java.util.List;
import org.chainmail.client.Conversation;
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

  @Test
  void awkwardTextIsShownKeptFoundAndSentWhole() throws IOException {
    Hospital hospital = once(Hospital.class, Hospital::new);
    Clinician oscar = enrol("fox-text-desk", "Oscar Lund");
    UserId mina = new UserId("fox-text-phone");
    try (PageSite site = hospital.site()) {
      Tab phone = browse(site.link(hospital.invitation(mina, "Mina Haddad"))).join();
      ConversationId ward = oscar.device().create("Triage", List.of(mina)).join().id();
      AwkwardText.post(oscar, ward);
      assertThat(phone.line("Triage")).containsText(AwkwardText.SHOWN.getLast());
      phone.open("Triage").composer().fill(AwkwardText.TYPED);
      Tab other = phone.another(site.address());
      assertThat(other.line("Triage")).containsText("Draft");
      other.page().close();

      phone.page().reload();

      assertThat(phone.texts()).hasText(AwkwardText.SHOWN.toArray(String[]::new));
      assertThat(phone.composer()).hasValue(AwkwardText.TYPED);
      phone.press("Send");
      assertThat(phone.saved(AwkwardText.TYPED)).isVisible();
      Conversation his = oscar.device().conversation(ward);
      his.catchUp().join();
      assertThat(his.last(1).join().getLast().text()).contains(AwkwardText.TYPED);
      phone.search(AwkwardText.SOUGHT);
      assertThat(phone.find(".hit")).hasCount(2);
      assertThat(phone.find(".hit").first()).containsText(AwkwardText.DOSE);
    }
  }
}

package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import java.io.IOException;
import java.net.URI;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

class InvitationLinkTest extends BrowserTest {
  @Test
  void aLinkThatIsCutOffOrNotNeededSaysSo() throws IOException {
    Hospital hospital = once(Hospital.class, Hospital::new);
    try (PageSite site = hospital.site()) {
      String link = site.link(hospital.invitation(new UserId("linked"), "Lina Kade")).toString();
      Tab phone = browse(URI.create(link.substring(0, link.length() - 5)));
      phone.press("Join on this device");
      assertThat(phone.find("body")).containsText("cut off");

      phone.page().navigate(link);
      phone.join();
      phone
          .page()
          .navigate(site.link(hospital.invitation(new UserId("linked"), "Lina Kade")).toString());
      assertThat(phone.find(".toast")).containsText("already belongs to linked");
      assertThat(phone.find(".toast")).containsText("the invitation was not used");
      phone.page().close();
    }
  }
}

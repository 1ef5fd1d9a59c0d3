package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.options.Cookie;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

class CookiesTest extends BrowserTest {
  @Test
  void theCookiesOfTheHospitalsOtherSitesAreIgnored() throws IOException {
    Hospital hospital = once(Hospital.class, Hospital::new);
    UserId mina = new UserId("many-cookies");
    Clinician oscar = enrol("no-cookies", "Oscar Lund");
    try (PageSite site = hospital.site()) {
      Tab phone = browse(site.link(hospital.invitation(mina, "Mina Haddad"))).join();
      for (String host : List.of("localhost", "127.0.0.1")) {
        phone
            .page()
            .context()
            .addCookies(
                IntStream.range(0, 12)
                    .mapToObj(
                        i -> new Cookie("c" + i, "x".repeat(3000)).setDomain(host).setPath("/"))
                    .toList());
      }
      phone.page().reload();

      ConversationId ward = oscar.device().create("Triage", List.of(mina)).join().id();
      oscar.say(ward, "Come now");

      assertThat(phone.open("Triage").saved("Come now")).isVisible();
    }
  }
}

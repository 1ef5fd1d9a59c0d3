package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import java.io.IOException;
import java.util.List;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

class ReleasesTest extends BrowserTest {
  @Test
  void aNewReleaseIsOfferedAndEveryTabMovesToItWithItsDraft() throws IOException {
    Hospital hospital = once(Hospital.class, Hospital::new);
    UserId mina = new UserId("upgrader");
    try (SiteFolder site = new SiteFolder(hospital, dir.resolve("site"))) {
      Tab first = browse(site.link(hospital.invitation(mina, "Mina Haddad"))).join();
      enrol("upgrade-desk", "Oscar Lund").device().create("Triage", List.of(mina)).join();
      first.open("Triage").page().waitForFunction("() => navigator.serviceWorker.controller");
      Tab second = first.another(site.address());

      site.release("<meta name='second'>");
      second.page().reload();
      assertThat(first.find(".banner")).containsText("A new version");
      first.composer().fill("Half a thought");
      first.screenshot("new-release");
      first.press("Update");
      assertThat(first.find("meta[name=second]")).isAttached();
      assertThat(second.find("meta[name=second]")).isAttached();
      assertThat(first.composer()).hasValue("Half a thought");

      site.release("<meta name='third'>");
      second.page().evaluate("navigator.serviceWorker.ready.then((it) => void it.update())");
      assertThat(second.find(".banner")).containsText("A new version");
      second.page().reload();
      assertThat(second.find("meta[name=third]")).isAttached();
      assertThat(first.find("meta[name=third]")).isAttached();
    }
  }

  @Test
  void thePageOpensAgainFromAServerThatRedirectsItsIndex() throws IOException {
    Hospital hospital = once(Hospital.class, Hospital::new);
    try (SiteFolder site = new SiteFolder(hospital, dir.resolve("site"))) {
      site.server()
          .createContext("/index.html", HttpHandlers.of(301, Headers.of("Location", "/"), ""));
      Tab tab = browse(site.link(hospital.invitation(new UserId("visitor"), "Vi Sitor"))).join();
      tab.page().waitForFunction("() => navigator.serviceWorker.controller");

      tab.page().reload();

      assertThat(tab.find(".sidebar")).isVisible();
    }
  }
}

package org.chainmail.lab.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.Browser;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** Adds a real browser. A test fails if any of its pages throws, or breaks its security policy. */
abstract class BrowserTest extends HospitalTest {
  private final List<Tab> tabs = new ArrayList<>();

  Browser browser() {
    return chromium().browser();
  }

  Chromium chromium() {
    assumeTrue(
        Chromium.find().isPresent(), "Chromium is not on the PATH, so this test is skipped.");
    return once(Chromium.class, () -> new Chromium(Chromium.find().orElseThrow()));
  }

  Tab browse(Clinician clinician) {
    return browse(clinician.link());
  }

  Tab browse(URI link) {
    return closedAfterwards(new Tab(browser(), link));
  }

  Tab browse(URI link, Network network) {
    return closedAfterwards(new Tab(browser(), link, network));
  }

  Tab closedAfterwards(Tab tab) {
    tabs.add(tab);
    return tab;
  }

  @AfterEach
  void closeTabs() {
    tabs.forEach(Tab::close);
    assertThat(tabs.stream().flatMap(tab -> tab.errors().stream())).isEmpty();
  }
}

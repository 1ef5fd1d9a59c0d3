package org.chainmail.lab.browser;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Playwright;
import java.nio.file.Path;
import java.util.Optional;

/** The machine's own Firefox, unpatched, which Playwright drives through WebDriver BiDi. */
final class Firefox implements AutoCloseable {
  private final Playwright playwright;
  private final Browser browser;

  Firefox(Path executable) {
    playwright = Chromium.startPlaywright();
    browser =
        playwright
            .firefox()
            .launch(
                new BrowserType.LaunchOptions()
                    .setChannel("moz-firefox")
                    .setExecutablePath(executable));
  }

  static Optional<Path> find() {
    return Chromium.onPath("firefox-esr", "firefox");
  }

  Browser browser() {
    return browser;
  }

  @Override
  public void close() {
    playwright.close();
  }
}

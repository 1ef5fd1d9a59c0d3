package org.chainmail.lab.browser;

import com.google.common.base.Splitter;
import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The machine's own Chromium. Playwright is never allowed to download one. */
final class Chromium implements AutoCloseable {
  static final Map<String, String> NO_DOWNLOADS = Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1");
  static final Duration PATIENCE = Duration.ofSeconds(Long.getLong("chainmail.patience", 60));

  private final Playwright playwright;
  private final Path executable;
  private final Browser browser;

  Chromium(Path executable) {
    this.executable = executable;
    playwright = startPlaywright();
    browser =
        playwright
            .chromium()
            .launch(
                new BrowserType.LaunchOptions()
                    .setExecutablePath(executable)
                    .setArgs(List.of("--disable-quic", "--ignore-certificate-errors")));
  }

  static Playwright startPlaywright() {
    PlaywrightAssertions.setDefaultAssertionTimeout((double) PATIENCE.toMillis());
    return Playwright.create(new Playwright.CreateOptions().setEnv(NO_DOWNLOADS));
  }

  static Optional<Path> find() {
    return onPath("chromium", "chromium-browser");
  }

  static Optional<Path> onPath(String... names) {
    return Splitter.on(File.pathSeparatorChar)
        .splitToStream(System.getenv().getOrDefault("PATH", ""))
        .flatMap(dir -> Stream.of(names).map(name -> Path.of(dir, name)))
        .filter(Files::isExecutable)
        .findFirst();
  }

  Browser browser() {
    return browser;
  }

  /** Another Chromium, whose storage is really on disk. */
  BrowserContext launch(Path profile, Network network) {
    return playwright
        .chromium()
        .launchPersistentContext(
            profile,
            new BrowserType.LaunchPersistentContextOptions()
                .setExecutablePath(executable)
                .setViewportSize(390, 720)
                .setProxy(network.proxy())
                .setArgs(List.of("--disable-quic")));
  }

  @Override
  public void close() {
    playwright.close();
  }
}

package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.microsoft.playwright.BrowserContext;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.spi.ToolProvider;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.wire.Ports;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A browser that an earlier release made a device, as fixtures/record-browser left it. */
class BrowserUpgradeTest extends BrowserTest {
  private static final int PORTS = 15;

  /** The browser's storage belongs to the page's address. No other test uses these ports. */
  @ParameterizedTest
  @CsvSource({"0.3.0, 15480", "0.5.0, 12860", "0.6.0, 17300"})
  void itUpdatesAndHasItsHistoryFileUnsentMessageAndDraft(String release, int firstPort)
      throws IOException {
    unpack("src/test/fixtures/browser/%s.zip".formatted(release));
    URI page = URI.create(Files.readString(dir.resolve("page")).strip());
    await().atMost(Chromium.PATIENCE).until(() -> Ports.areFree(firstPort, PORTS));
    try (LocalCluster cluster = LocalCluster.open(dir.resolve("cluster"));
        Network network = new Network();
        BrowserContext context = chromium().launch(dir.resolve("profile"), network)) {
      cluster.start();
      Tab phone = new Tab(context, page, new ArrayList<>());
      phone.page().evaluate("window.isOld = true");
      phone.press("Update");
      phone.page().waitForFunction("() => !window.isOld");

      // The list that the old page kept is shown until the device has opened.
      assertThat(phone.line("Triage")).hasCount(1);
      phone.open("Triage");
      assertThat(phone.composer()).hasValue("half a thought");
      assertThat(phone.message("written in an outage")).containsText("Not sent");
      phone.press("Send again");

      assertThat(phone.saved("written in an outage")).hasCount(1);
      assertThat(phone.saved("after the restore")).isVisible();
      assertThat(phone.saved("1000 units")).containsText("Urgent");
      assertThat(phone.saved("5000 units")).containsText("Corrected");
      assertThat(phone.download("scan.bin")).isEqualTo(Files.readAllBytes(dir.resolve("scan.bin")));
      assertThat(phone.errors()).isEmpty();
    }
  }

  private void unpack(String zip) {
    ToolProvider jar = ToolProvider.findFirst("jar").orElseThrow();
    String file = Path.of(zip).toAbsolutePath().toString();
    assertThat(jar.run(System.out, System.err, "-xf", file, "-C", dir.toString())).isZero();
  }
}

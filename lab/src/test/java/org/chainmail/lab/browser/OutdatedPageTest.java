package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import java.io.IOException;
import java.util.function.UnaryOperator;
import org.chainmail.protocol.Level;
import org.junit.jupiter.api.Test;

/** The relay here tells no lie. Unlike a real one of this release, it serves at any level. */
class OutdatedPageTest extends LyingRelayTest {
  @Test
  void itSaysToUpdateAndKeepsWhatIsWritten() throws IOException {
    Tab tab = browse(nurse).open("Ward 7");

    hospital.authority().raiseLevel(new Level(Level.NEWEST.number() + 1));
    hospital.authority().signHead();
    nurse.goOffline();
    nurse.comeBack();

    assertThat(tab.find(".banners")).containsText("too old for the hospital");
    tab.send("Platelets are 40");
    assertThat(tab.message("Platelets are 40")).containsText("Waiting for Chainmail to be updated");
    tab.page().waitForResponse("**/*draft*", () -> tab.composer().fill("Half a thought"));
    tab.screenshot("outdated");
    tab.close();

    nurse.restart(UnaryOperator.identity());
    Tab next = browse(nurse).open("Ward 7");
    assertThat(next.find(".banners")).containsText("too old for the hospital");
    assertThat(next.message("Platelets are 40")).isVisible();
    assertThat(next.composer()).hasValue("Half a thought");
  }
}

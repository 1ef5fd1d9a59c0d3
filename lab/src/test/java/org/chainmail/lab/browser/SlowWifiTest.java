package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.assertions.LocatorAssertions;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowWifiTest extends BrowserTest {
  private static final double PATIENCE_MILLIS = 240_000;
  private static final LocatorAssertions.IsVisibleOptions PATIENTLY =
      new LocatorAssertions.IsVisibleOptions().setTimeout(PATIENCE_MILLIS);

  @ParameterizedTest
  @ValueSource(ints = {1000, 128})
  void aBrowserCatchesUpFetchesAFileAndSends(int kilobits) throws IOException {
    Hospital hospital = once(Hospital.class, Hospital::new);
    UserId mina = new UserId("wifi-" + kilobits);
    Clinician oscar = enrol("wired-" + kilobits, "Oscar Lund");
    byte[] scan = new byte[Limits.CHUNK_BYTES];
    new Random(1).nextBytes(scan);
    try (PageSite site = hospital.site();
        Network network = new Network()) {
      Tab phone = browse(site.link(hospital.invitation(mina, "Mina Haddad")), network).join();
      phone.page().setDefaultTimeout(PATIENCE_MILLIS);
      ConversationId ward = oscar.device().create("Triage", List.of(mina)).join().id();
      oscar.say(ward, "Good morning");
      assertThat(phone.open("Triage").saved("Good morning")).isVisible();

      network.cut();
      oscar.sayMany(ward, "x".repeat(200), 1500 * kilobits / 1000 + 300);
      oscar.say(ward, "Stop the heparin");
      network.slowTo(kilobits);
      network.mend();

      assertThat(phone.line("Triage").getByText("Stop the heparin")).isVisible(PATIENTLY);
      phone.attach("scan.dcm", "", scan);
      phone.send("Stopped");
      assertThat(phone.saved("Stopped")).isVisible(PATIENTLY);

      Attachment next =
          Attachment.upload(oscar.device().conversation(ward), "next.dcm", "", scan).join();
      oscar.say(ward, Content.of("The next scan").with(next));
      assertThat(phone.saved("The next scan")).isVisible(PATIENTLY);
      assertThat(phone.download("next.dcm")).isEqualTo(scan);
    }
  }
}

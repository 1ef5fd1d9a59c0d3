package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.chainmail.client.Device;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

class DevicesTest extends BrowserTest {
  @Test
  void aNewDeviceSaysThatItWaitsForTheKeyAndThenShowsTheHistory() throws IOException {
    Clinician phone = enrol("Quinn Adeyemi");
    Clinician doctor = enrol("Dr Rosa Ibarra");
    ConversationId ward = doctor.found("Ward 2", phone);
    doctor.say(ward, "Bed 3 can go home today");
    phone.goOffline();
    doctor.goOffline();

    Tab tablet = browse(enrol("Quinn Adeyemi"));
    tablet.find(".line").click();
    assertThat(tablet.find(".panel.calm").first()).containsText("Waiting for the key");
    tablet.screenshot("waiting-for-key");
    phone.comeBack();

    assertThat(tablet.message("Bed 3 can go home")).isVisible();
    assertThat(tablet.find("#title")).hasText("Ward 2");
    tablet.send("Discharge letter is printed");
    assertThat(browse(phone).open("Ward 2").message("Discharge letter")).containsText("Saved as");
    tablet.find(".me").click();
    assertThat(tablet.find("dialog .code")).hasCount(2);
    tablet.screenshot("devices");
  }

  @Test
  void aPassphraseSetInThePageLocksTheDevice() throws IOException {
    Clinician nurse = enrol("Sam Novak");
    nurse.say(nurse.found("Notes to self"), "Bed 8 is allergic to penicillin");
    Tab sam = browse(nurse);

    sam.find(".me").click();
    sam.find("[name=next]").fill("correct horse battery");
    sam.find("[name=again]").fill("correct horse battery");
    sam.press("Set passphrase");
    assertThat(sam.find("dialog")).containsText("will ask for it each time it starts");
    sam.find("[name=current]").fill("correct horse battery");
    sam.find("[name=next]").fill("x");
    sam.find("[name=again]").fill("x");
    sam.press("Set passphrase");
    assertThat(sam.find("dialog .problem")).isInViewport();
    assertThat(sam.find("dialog")).not().containsText("Done.");
    sam.screenshot("short-passphrase");
    sam.press("Close");
    nurse.goOffline();
    sam.find(".me").click();
    assertThat(sam.find("dialog")).containsText("Change this device's passphrase");

    nurse.restart(device -> device.passphrase("correct horse battery"));
    assertThat(browse(nurse).open("Notes to self").message("penicillin")).isVisible();
    assertThatThrownBy(() -> Device.open(nurse.home()).close()).hasMessageContaining("passphrase");
    try (Stream<Path> files = Files.walk(nurse.home())) {
      for (Path file : files.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .as("%s", file)
            .endsWith("------");
        if (Files.isRegularFile(file)) {
          assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
              .doesNotContain("penicillin", "Notes to self");
        }
      }
    }
  }
}

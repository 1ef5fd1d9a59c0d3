package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.options.FilePayload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.chainmail.lab.liar.Lies;
import org.chainmail.lab.liar.Theft;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.junit.jupiter.api.Test;

/** What a nurse sees when the relay lies. */
class TamperingTest extends LyingRelayTest {
  @Test
  void aForkRaisesAnAlarmOnBothSidesWithEvidenceThatVerifiesOffline() throws IOException {
    nurse.found("Bed managers", doctor);
    Tab priya = browse(nurse).open("Ward 7");
    Tab tomas = browse(doctor).open("Bed managers");

    hospital.relay().fork(ward, nurse.device().user());
    hospital.stopWitness(0);
    doctor.say(ward, "Stop the dose: platelets are 41");
    nurse.say(ward, "Heard nothing, so giving the dose");
    hospital.startWitness(0, "witness-0");

    assertThat(priya.find(".panel.alarm")).containsText("Do not act on anything after message 2");
    assertThat(priya.find(".divider.agreed ~ .message")).containsText("Heard nothing");
    assertThat(priya.find("textarea")).hasCount(0);
    assertThat(tomas.find(".banner.alarm")).containsText("Tampering detected in Ward 7");
    assertThat(tomas.page()).hasTitle("⚠ Tampering detected · Chainmail");
    priya.screenshot("fork");
    tomas.screenshot("fork-elsewhere");
    assertThat(audit(priya.download("Save the evidence"))).isInstanceOf(Audit.ProvenFork.class);

    priya.press("I have told IT security");
    assertThat(priya.find(".panel.alarm")).not().containsText("I have told IT security");
    priya.press("Continue in a new conversation");
    assertThat(priya.find(".closed")).hasCount(0);
    priya.send("Carrying on here");
    assertThat(priya.message("Carrying on")).containsText("Saved as #1");
    assertThat(priya.find(".banner")).hasCount(0);
    assertThat(priya.line("Ward 7").last()).containsText("Frozen after tampering");
    priya.screenshot("successor");

    assertThat(tomas.line("Ward 7")).hasCount(2);
    tomas.press("Show");
    tomas.screenshot("continued");
    tomas.press("Go to the new conversation");
    assertThat(tomas.message("Carrying on")).isVisible();
  }

  @Test
  void colleaguesCompareByCodeAndByPhotoWithNoWitness() {
    hospital.stopWitness(0);
    Tab priya = browse(nurse).open("Ward 7");
    Tab tomas = browse(doctor).open("Ward 7");
    assertThat(priya.message("platelets")).isVisible();
    priya.find(".standing").click();
    tomas.find(".standing").click();

    enterCode(priya, priya);
    assertThat(priya.find("dialog .problem")).containsText("own code");
    priya.page().setViewportSize(390, 664);
    enterCode(tomas, priya);
    assertThat(priya.find("dialog .panel"))
        .containsText("You and Dr Tomas Weber have the same messages, up to #2");
    priya.assertWhollyInSight(priya.find("dialog .panel"));
    priya.screenshot("compare");
    enterCode(priya, tomas);
    assertThat(tomas.find("dialog .panel")).containsText("finished");
    assertThat(tomas.find("dialog input")).hasCount(0);
    tomas.screenshot("compare-finished");

    hospital.relay().fork(ward, nurse.device().user());
    doctor.say(ward, "Stop the dose");
    nurse.say(ward, "Giving the dose");
    tomas.press("Done");
    tomas.find(".standing").click();
    byte[] photo = tomas.find(".qr").screenshot();
    priya.find("dialog [type=file]").setInputFiles(new FilePayload("code.png", "image/png", photo));
    assertThat(priya.find("dialog .panel")).containsText("shown different messages");
    priya.screenshot("compare-forked");
    enterCode(priya, tomas);
    assertThat(tomas.find(".conversation > .panel.alarm")).isVisible();
  }

  @Test
  void swappedMessagesAreBlockedAndTheAlarmOutlastsTheLie() throws IOException {
    Tab priya = browse(nurse).open("Ward 7");
    assertThat(priya.message("platelets")).isVisible();
    nurse.goOffline();
    hospital.relay().tamper(nurse.device().user(), Lies.atPair(3, List::reversed));
    doctor.say(ward, "Give the dose");
    doctor.say(ward, "Stop the dose");
    nurse.comeBack();

    assertThat(priya.find(".panel.alarm")).containsText("arrived altered or out of order");
    assertThat(priya.find(".panel.alarm")).containsText("never come, start a new conversation");

    priya.screenshot("broken-link");
    assertThat(new String(priya.download("Save the evidence"), StandardCharsets.UTF_8))
        .contains("entry 3 from node", "was blocked, because");

    hospital.relay().tamper(nurse.device().user(), frame -> frame);
    assertThat(priya.message("the dose").locator(".text"))
        .hasText(new String[] {"Give the dose", "Stop the dose"});
    assertThat(priya.find(".panel.alarm")).isVisible();
    priya.press("I have told IT security");
    assertThat(priya.find(".alarm")).hasCount(0);
  }

  @Test
  void aWithheldMessageWarnsButDoesNotAccuse() {
    Tab priya = browse(nurse).open("Ward 7");
    assertThat(priya.message("platelets")).isVisible();
    hospital.relay().withhold(ward, nurse.device().user());
    doctor.say(ward, "Stop the dose");

    assertThat(priya.find(".panel.caution")).containsText("Message 3 was sent but has not arrived");
    assertThat(priya.find(".alarm")).hasCount(0);
    assertThat(priya.line("Ward 7")).containsText("A message has not arrived");
    priya.screenshot("withheld");
  }

  @Test
  void whatAStolenDeviceWroteIsDisownedAndWhomItAdmittedWaitsForAnAdmin() throws IOException {
    nurse
        .device()
        .conversation(ward)
        .changeMembers(List.of(), List.of(new Control.Seat(doctor.device().user(), true)))
        .settled()
        .join();
    UserId accomplice = enrol("Mal Ory").device().user();
    Tab tomas = browse(doctor).open("Ward 7");
    assertThat(tomas.find(".notice")).hasCount(2);

    new Theft(hospital, keysByHome.get(nurse.home()), nurse.device(), ward, doctor.device())
        .sayAndAdmit("Give the dose", accomplice);

    assertThat(tomas.saved("Give the dose"))
        .containsText("From a revoked device: do not act on it");
    assertThat(tomas.saved("due heparin")).not().containsText("revoked");
    tomas.screenshot("disowned");
    tomas.press("Members and export");
    assertThat(tomas.find("dialog li:has-text('@mal')")).containsText("Unconfirmed");
    tomas.screenshot("unconfirmed");
    tomas.press("Confirm");
    assertThat(tomas.find("#dialog-title")).containsText("belong here?");
    tomas.press("Confirm");
    assertThat(tomas.find("dialog")).hasCount(0);
    tomas.press("Members and export");
    assertThat(tomas.find("dialog li:has-text('@mal')")).not().containsText("Unconfirmed");
  }

  @Test
  void theExportedRecordVerifiesOffline() throws IOException {
    Tab priya = browse(nurse).open("Ward 7");
    priya.press("Members and export");
    assertThat(audit(priya.download("Save the signed record")))
        .isInstanceOf(Audit.SoundExport.class);
  }

  private static void enterCode(Tab from, Tab into) {
    into.find("input.code[required]").fill(from.find("input.code[readonly]").inputValue());
    into.press("Compare");
  }

  private Audit.Finding audit(byte[] file) throws IOException {
    return new Audit(hospital.node().trust(), _ -> false).check(new ByteArrayInputStream(file));
  }
}

package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Who is who, and who can no longer be reached. */
class ColleaguesTest extends WardTest {
  @Test
  void namesakesAreToldApartInTheListAndInConfirmations() throws IOException {
    Clinician first = enrol("jwu", "Jo Wu");
    Clinician second = enrol("jo.wu", "Jo Wu");
    nadia.found("", first);
    nadia.found("", second);
    nadia.found("Theatres", first, second);

    assertThat(tab.find(".line .title").getByText("jwu")).hasCount(1);
    assertThat(tab.find(".line .title").getByText("jo.wu")).hasCount(1);
    tab.screenshot("namesakes");
    tab.open("Theatres").press("Members and export");
    tab.screenshot("namesake-members");
    tab.find("dialog li:has-text('(jwu)')").getByText("Remove").click();
    assertThat(tab.find("#dialog-title")).containsText("jwu");
  }

  @Test
  void theOnlyAdminCannotLeaveUnwarnedAndASecondWardOfOneNameIsQueried() throws IOException {
    enrol("Uwe Brandt");
    tab.open("Triage").press("Members and export");
    tab.press("Leave conversation");
    tab.press("Leave");
    assertThat(tab.find("dialog .problem")).containsText("admin");
    tab.screenshot("last-admin");
    tab.press("Cancel");

    tab.press("New conversation");
    tab.pickColleague("@uwe", "Uwe Brandt");
    tab.page().getByLabel("Name of the ward").fill("triage");
    tab.press("Create ward");
    assertThat(tab.find("dialog .problem")).containsText("already");
    tab.screenshot("same-title");
    tab.press("Create another with this name");
    assertThat(tab.find("#title")).hasText("triage");
  }

  @Test
  void aWriterIsToldThatAColleagueHasLeftTheHospital() throws IOException {
    nadia.found("", oscar);
    tab.open("Triage");

    once(Hospital.class, Hospital::new).revokeLeaver(oscar.device().user());

    assertThat(tab.find(".before-writing")).containsText("Nobody else can receive");
    tab.screenshot("leaver");
    // A ward drops a leaver at any moment of the next minute, whereas a chat keeps them.
    tab.find(".line").getByText("Oscar Lund").click();
    assertThat(tab.find("#title")).containsText("Oscar Lund");
    assertThat(tab.find(".before-writing")).containsText("Nobody else can receive");
    tab.press("Members and export");
    assertThat(tab.find("dialog .people")).containsText("has left");
  }

  @Test
  void aNewDeviceIsAnnouncedAndSaysSoOnceItIsRevoked() throws IOException {
    Tab tablet = browse(enrol(nadia.device().user().name(), "Nadia Karim"));
    assertThat(tablet.line("Triage")).isVisible();
    assertThat(tab.find(".banner.caution")).containsText("device");
    tab.screenshot("new-device");

    tab.press("Show");
    tab.screenshot("own-devices");
    tab.press("Revoke");
    assertThat(tab.find("#dialog-title")).hasText("Revoke this device?");
    tab.find("[name=invitation]")
        .fill(once(Hospital.class, Hospital::new).invite(nadia.device().user(), "Nadia Karim"));
    tab.press("Continue");
    tab.press("Revoke");

    assertThat(tablet.find(".banner")).containsText("revoked");
    tablet.screenshot("revoked");
    tab.press("Dismiss");
    assertThat(tab.find(".banner")).hasCount(0);
  }
}

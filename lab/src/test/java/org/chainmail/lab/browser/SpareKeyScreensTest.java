package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Route;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.Test;

class SpareKeyScreensTest extends WardTest {
  @Test
  void noKeyIsMadeUntilItsWordsAreWrittenDownAndAWrongInvitationCanBeReplaced() throws IOException {
    tab.page().route("**/devices?", SpareKeyScreensTest::asAnOldDevice);
    beginPhrase("not an invitation");
    tab.keys("Escape");
    assertThat(nadia.device().ownDevices().join()).hasSize(1);

    beginPhrase("not an invitation");
    String phrase = String.join(" ", tab.find(".phrase li").allTextContents());
    tab.page().mouse().click(5, 5);
    tab.press("I have written them down");
    assertThat(tab.find("dialog .problem")).containsText("invitation");
    tab.screenshot("wrong-invitation");
    giveInvitation(
        once(Hospital.class, Hospital::new).invite(nadia.device().user(), "Nadia Karim"));

    assertThat(tab.find("dialog")).containsText("Your phrase is now a spare key");
    tab.page().unrouteAll(); // A handler that ran while the tab closes could no longer fetch.
    nadia.device().recover(RecoveryPhrase.parse(phrase).key()).join();
  }

  @Test
  void aPhraseThatOpensNothingSaysSo() throws IOException {
    Clinician lost = colleague("Lena Holt");
    RecoveryPhrase phrase = RecoveryPhrase.generate(new SecureRandom());
    oscar.found("Renal", lost);
    List.of(oscar, nadia).forEach(Clinician::goOffline);
    lost.goOffline();
    Clinician found = enrol(lost.device().user().name(), "Lena Holt");
    found.device().addSpareKey(phrase.key(), "phrase", "").join();
    Tab phone = browse(found);

    phone.press("Unlock with a passkey or phrase");
    phone.page().getByLabel("Recovery phrase").fill(String.join(" ", phrase.words()));
    phone.press("Use my phrase");

    assertThat(phone.find("dialog .problem")).containsText("it opened none");
    phone.screenshot("phrase-opens-nothing");
  }

  @Test
  void aNewPhoneAsksForANewPhraseUntilTheRetiredOneHasBeenReplaced() throws IOException {
    nadia.device().addSpareKey(RecoveryPhrase.generate(new SecureRandom()).key(), "old", "").join();
    revoke(nadia);
    Clinician found = enrol(nadia.device().user().name(), "Nadia Karim");
    Tab phone = browse(found);

    assertThat(phone.find(".banner.caution")).containsText("make a new one");
    phone.screenshot("phrase-retired");
    phone.press("Show", phone.find(".banner.caution"));
    phone.press("Replace my spare key");
    phone.press("Make a recovery phrase");
    phone.press("I have written them down");

    assertThat(phone.find("dialog")).containsText("Your phrase is now a spare key");
    assertThat(phone.find(".banner.caution")).hasCount(0);
  }

  @Test
  void soDoesADeviceThatIsRunningWhenAnotherIsRevoked() throws IOException {
    Clinician lost = enrol(nadia.device().user().name(), "Nadia Karim");
    lost.device().addSpareKey(RecoveryPhrase.generate(new SecureRandom()).key(), "old", "").join();

    revoke(lost);

    assertThat(tab.find(".banners")).containsText("make a new one");
  }

  private void revoke(Clinician lost) throws IOException {
    try (AuthorityClient authority = once(Hospital.class, Hospital::new).authority()) {
      authority.revoke(lost.device().user(), lost.device().certificate().id());
    }
  }

  private void beginPhrase(String invitation) {
    tab.find(".me").click();
    tab.press("Add a spare key");
    giveInvitation(invitation);
    tab.press("Make a recovery phrase");
    assertThat(tab.find(".phrase li")).hasCount(12);
  }

  private void giveInvitation(String invitation) {
    tab.page().getByLabel("A new invitation from IT").fill(invitation);
    tab.press("Continue");
  }

  private static void asAnOldDevice(Route route) {
    String own = route.fetch().text().replaceAll("\"enrolledAt\":\\d+", "\"enrolledAt\":1");
    route.fulfill(new Route.FulfillOptions().setBody(own));
  }
}

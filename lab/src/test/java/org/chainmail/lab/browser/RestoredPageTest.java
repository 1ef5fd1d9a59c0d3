package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.Locator;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Map;
import java.util.regex.Pattern;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A restore, or an outage of the authority, concerns everybody, so each test has a hospital of its
 * own.
 */
class RestoredPageTest extends BrowserTest {
  private Hospital hospital;

  @BeforeEach
  void startHospital() throws IOException {
    hospital = new Hospital();
  }

  @AfterEach
  void stopHospital() throws Exception {
    hospital.close();
  }

  @Override
  void provision(Path home, String login, String name) throws IOException {
    DeviceFolder.enrol(home, hospital.invite(new UserId(login), name));
  }

  @Test
  void aWardStaysOneWardWithItsDraftsAndItsVersions() throws IOException {
    Clinician ada = enrol("Ada Stone");
    Clinician ben = enrol("Ben Weber");
    ConversationId ward = ada.found("Ward 7", ben);
    ada.say(ward, "Bed 11: insulin 6 units");
    ada.say(ward, "Bed 12: insulin 2 units");
    ada.say(ward, "Bed 4: morphine 10 mg");
    Tab hers = browse(ada).open("Ward 7");
    Tab his = browse(ben);
    hers.composer().fill("half a thought");

    announceRestore(ward);
    assertThat(hers.find(".panel")).containsText("restored from a backup");
    ben.say(ward, "we go on");
    assertThat(hers.find(".timeline > .message")).containsText("we go on");
    assertThat(hers.composer()).hasValue("half a thought");
    hers.page()
        .waitForFunction(
            "async () => (await import('./draft.js')).saveDraftsNow().then(() => true)");
    hers.page().reload();
    assertThat(hers.composer()).hasValue("half a thought");

    correct(hers, "Bed 4: morphine 10 mg", "Bed 4: morphine 5 mg");
    correct(hers, "Bed 4: morphine 5 mg", "Bed 4: morphine 2 mg");
    assertThat(hers.find(".corrected .text"))
        .hasText(new String[] {"Bed 4: morphine 10 mg", "Bed 4: morphine 5 mg"});
    assertThat(hers.find(".timeline > .mine .crossed")).hasCount(0);
    assertThat(hers.composer()).hasValue("half a thought");

    assertThat(his.find(".line")).hasCount(1);
    assertThat(his.line("Ward 7")).containsText("2 mg");
    Tab tablet = browse(enrol("Ada Stone"));
    assertThat(tablet.line("Ward 7")).containsText("2 mg");
    assertThat(tablet.find(".line")).hasCount(1);
    assertThat(tablet.find(".line .count")).hasCount(0);

    hers.actOn("insulin 6 units", "Withdraw");
    assertThat(hers.find("dialog h2")).containsText("#1 from before the restore");
    hers.press("Withdraw it");
    assertThat(hers.find(".withdrawal")).containsText("#1 from before the restore");
  }

  @Test
  void noKeyIsLostWhileTheWardMovesToItsNewPart() throws IOException {
    Clinician ada = enrol("Ada Stone");
    Clinician ben = enrol("Ben Weber");
    ConversationId ward = ada.found("Ward 7", ben);
    ben.device().catchUp().join();
    Tab hers = browse(ada).open("Ward 7");
    announceRestore(ward);
    assertThat(hers.find(".panel")).containsText("restored from a backup");
    hers.composer().fill("0.5g");
    hers.keys("ArrowLeft");
    HeldLoads newPart = new HeldLoads(hers, "conversations/(?!" + ward + ").*/page[?]");

    ben.say(ward, "we go on");
    newPart.awaitOne();
    hers.keys("Space");
    newPart.release();
    assertThat(hers.saved("we go on")).isVisible();
    hers.keys("m");

    assertThat(hers.composer()).hasValue("0.5 mg");
  }

  @Test
  void anOpenCallStaysInSightWhileItsShardIsClosedAndBothSidesAreToldToPhone() throws Exception {
    Clinician ada = enrol("Ada Stone");
    Clinician ben = enrol("Ben Weber");
    ada.say(ada.found("Ward 7", ben), Content.of("Bed 4: chest pain").asUrgent());
    Tab hers = browse(ada);
    Tab his = browse(ben);
    assertThat(his.find(".banner.urgent")).containsText("Please acknowledge");

    hospital.restoreEveryNode();

    assertThat(hers.line("Ward 7")).containsText("Closed after a server failure");
    assertThat(hers.find(".banner.urgent")).containsText(Pattern.compile("Phone or page .Ben"));
    assertThat(his.find(".banner.urgent")).containsText(Pattern.compile("phone .Ada"));
    assertThat(his.line("Ward 7")).containsText("chest pain");
    hers.screenshot("closed-caller");
    his.screenshot("closed-called");
  }

  @Test
  void colleaguesCompareThoughTheWardMovesToItsNewPartBetweenTheirCodes() throws IOException {
    Clinician ada = enrol("Ada Stone");
    Clinician ben = enrol("Ben Weber");
    ConversationId ward = ada.found("Ward 7", ben);
    ada.say(ward, "Bed 4 is free");
    Tab hers = browse(ada).open("Ward 7");
    Tab his = browse(ben).open("Ward 7");
    announceRestore(ward);
    assertThat(hers.find(".panel")).containsText("restored from a backup");
    assertThat(his.find(".panel")).containsText("restored from a backup");
    hers.find(".standing").click();
    assertThat(hers.find("input.code[readonly]")).isVisible();

    ben.say(ward, "we go on");
    assertThat(hers.saved("we go on")).isVisible();
    assertThat(his.saved("we go on")).isVisible();
    his.find(".standing").click();
    his.find("input.code[required]").fill(hers.find("input.code[readonly]").inputValue());
    his.press("Compare");

    assertThat(his.find("dialog .panel")).containsText("have the same messages");
  }

  @Test
  void aMessageOfUnknownFateIsInSightAtASharedPc() throws IOException {
    Clinician ada = enrol("Ada Stone");
    RecoveryPhrase phrase = RecoveryPhrase.generate(new SecureRandom());
    ada.device().addSpareKey(phrase.key(), "phrase", "").join();
    Clinician ben = enrol("Ben Weber");
    ConversationId ward = ada.found("Ward 7", ben);
    ben.device().catchUp().join();
    try (PageSite site = hospital.site();
        Network network = new Network()) {
      Tab pc = browse(site.address(), network);
      pc.page().onDialog(Dialog::accept);
      pc.press("This is a shared computer");
      enter(pc, phrase, "Sign in");
      pc.open("Ward 7").press("Urgent");
      pc.page().waitForFunction("() => navigator.serviceWorker.controller");
      network.cut();
      pc.send("Stop the heparin");
      assertThat(pc.message("heparin")).containsText("Waiting for a connection");
      pc.press("Lock");
      assertThat(pc.find(".entrance")).containsText("may not have been sent");
      announceRestore(ward);
      assertThat(browse(ben).open("Ward 7").find(".panel")).containsText("restored from a backup");
      network.mend();

      enter(pc, phrase, "Unlock");

      assertThat(pc.line("Ward 7")).containsText("May not be sent");
      pc.press("Sign out");
      assertThat(pc.find("dialog")).containsText("Ward 7");
      pc.press("Cancel");
      pc.open("Ward 7");
      assertThat(pc.message("heparin")).containsText("may or may not have been sent");
    }
  }

  private static void enter(Tab pc, RecoveryPhrase phrase, String verb) {
    pc.press("Use my recovery phrase");
    pc.page().getByLabel("Recovery phrase").fill(String.join(" ", phrase.words()));
    pc.press(verb);
  }

  @Test
  void aMuteWhileTheAuthorityIsDownIsExplainedInWords() throws IOException {
    Clinician ada = enrol("Ada Stone");
    ada.found("Ward 7");
    Tab hers = browse(ada).open("Ward 7");
    hospital.cluster().authorityServer().stop();

    hers.press("Mute");

    assertThat(hers.find(".toast")).containsText("authority server could not be asked");
  }

  private void announceRestore(ConversationId ward) throws IOException {
    try (AuthorityClient authority = hospital.authority()) {
      authority.announceRestore(Map.of(ward.shard(), 1 - ward.shard()));
    }
  }

  /** Always by way of the first version, which lies before the restore. */
  private static void correct(Tab tab, String standing, String words) {
    Locator first = tab.saved("morphine 10 mg");
    first.focus();
    tab.press("Correct", first);
    assertThat(tab.composer()).hasValue(standing);
    tab.send(words);
    assertThat(tab.find(".timeline > .message .text").last()).hasText(words);
    assertThat(first).containsText(words);
  }
}

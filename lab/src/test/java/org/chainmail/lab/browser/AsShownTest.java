package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import java.io.IOException;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.junit.jupiter.api.Test;

/** A message goes with the patient and mentions that its box showed, or is stopped. */
class AsShownTest extends WardTest {
  private static final Patient JANE = new Patient("Jane Doe", "4711");
  private static final Patient JOHN = new Patient("John Roe", "9922");

  @Test
  void wordsStayWithThePatientUnderWhomTheyWereBegun() {
    oscar.say(ward, "Any news?");
    tab.open("Triage").composer().fill("Her potassium is 6.8");
    tagWard(JANE);
    tab.press("Change it to Jane Doe");
    tab.actOn("Any news?", "Reply");
    assertThat(tab.find(".composer .caution")).containsText("names no patient");
    tab.press("Cancel the reply");

    tagWard(JOHN);

    assertThat(tab.find(".composer .caution")).containsText("not about Jane Doe now");
    tab.press("Send");
    assertThat(tab.saved("6.8").locator(".patient")).containsText("Jane Doe");
    tab.search("potassium");
    assertThat(tab.find(".hit")).containsText("Jane Doe");
    assertThat(tab.find(".hit")).not().containsText("John Roe");

    tab.actOn("6.8", "Reply");
    tab.send("Repeat it");
    assertThat(tab.saved("Repeat it").locator(".patient")).containsText("Jane Doe");
  }

  @Test
  void aReplyThatIsCancelledKeepsThePatientOfItsWords() {
    tab.open("Triage");
    tagWard(JANE);
    oscar.say(ward, Content.of("Insulin?").about(JOHN));
    tab.actOn("Insulin?", "Reply");
    tab.composer().fill("Give 6 units");

    tab.composer().press("Escape");

    assertThat(tab.find(".composer .caution")).containsText("John Roe");
    tab.press("Send");
    assertThat(tab.saved("6 units").locator(".patient")).containsText("John Roe");
  }

  @Test
  void aCorrectionOfAVersionThatNoLongerStandsIsStoppedUntilItIsEdited() {
    long order = nadia.say(ward, Content.of("Oxycodone 10 mg").about(JANE));
    tab.open("Triage").actOn("10 mg", "Correct");
    assertThat(tab.composer()).hasValue("Oxycodone 10 mg");
    nadia.correct(ward, order, "Oxycodone 2 mg");

    tab.send("Oxycodone 5 mg");

    assertThat(tab.find(".outbox")).containsText("corrected or withdrawn since");
    tab.press("Edit");
    assertThat(tab.find(".composer .quote")).containsText("Oxycodone 2 mg");
    tab.press("Remove the patient");
    tab.press("Send");
    assertThat(tab.saved("Oxycodone 5 mg")).isVisible();
    assertThat(tab.saved("Oxycodone 5 mg").locator(".patient, .cautions")).hasCount(0);
  }

  @Test
  void sendingARefusedCorrectionAgainNeitherChangesItsPatientNorUndoesAWithdrawal()
      throws IOException {
    long order = nadia.say(ward, Content.of("Oxycodone 10 mg").about(JANE));
    Clinician tablet = enrol(nadia.device().user().name(), "Nadia Karim");
    Tab other = browse(tablet).open("Triage");
    tab.open("Triage").actOn("10 mg", "Correct");
    assertThat(tab.composer()).hasValue("Oxycodone 10 mg");
    assertThat(other.saved("10 mg")).isVisible();
    nadia.goOffline();
    tab.send("Oxycodone 5 mg");
    assertThat(tab.message("5 mg")).containsText("Waiting for a connection");
    Message first =
        Item.messagesIn(tablet.device().conversation(ward).from(order, 1).join()).getFirst();
    tablet.say(ward, Content.of("Oxycodone 2 mg").about(JOHN).correcting(first));

    nadia.comeBack();

    assertThat(tab.find(".outbox")).containsText("corrected or withdrawn since");
    assertThat(tab.find(".outbox .patient")).containsText("Jane Doe");
    sendAgainInVain("First try");
    other.actOn("2 mg", "Withdraw");
    other.press("Withdraw it");
    assertThat(tab.find(".withdrawal")).isVisible();
    sendAgainInVain("Second try");
  }

  /** Sends keep their order, so it has been judged once a later one is saved. */
  private void sendAgainInVain(String later) {
    tab.page().waitForResponse(it -> it.url().contains("resend"), () -> tab.press("Send again"));
    tab.send(later);
    assertThat(tab.saved(later)).isVisible();
    assertThat(tab.find(".outbox")).containsText("corrected or withdrawn since");
    assertThat(tab.saved("Oxycodone 5 mg")).hasCount(0);
  }

  @Test
  void aLeftoverCorrectionNeitherTakesTheBoxNorUndoesAWithdrawal() {
    nadia.found("Mess", oscar);
    nadia.say(ward, "Start Biktarvy");
    tab.open("Triage").actOn("Biktarvy", "Correct");
    assertThat(tab.composer()).hasValue("Start Biktarvy");
    tab.composer().fill("Start Biktarvy daily");
    tab.keys("Escape");
    tab.actOn("Biktarvy", "Withdraw");
    tab.press("Withdraw it");
    assertThat(tab.find(".withdrawal")).isVisible();

    tab.open("Mess").open("Triage");

    assertThat(tab.composer()).hasValue("");
    tab.press("Continue");
    tab.press("Send");
    assertThat(tab.find(".outbox")).containsText("corrected or withdrawn since");
  }

  @Test
  void aCorrectionThatIsRefusedForSomethingNewCanBeEdited() {
    nadia.say(ward, "Heparin 5000 units");
    tab.open("Triage").actOn("Heparin", "Correct");
    assertThat(tab.composer()).hasValue("Heparin 5000 units");
    tab.press("Only if nothing new");
    nadia.goOffline();
    oscar.say(ward, "She is bleeding");
    tab.send("Heparin 500 units");
    nadia.comeBack();

    tab.press("Edit");

    assertThat(tab.composer()).hasValue("Heparin 500 units");
    assertThat(tab.find(".composer .quote")).containsText("Heparin 5000 units");
  }

  @Test
  void aMentionLastsThroughEditsAndCorrectionsUntilItsNameIsDeleted() throws IOException {
    tab.open("Triage").composer().pressSequentially("@lun");
    tab.find("[role=option]").click();
    String mention = tab.composer().inputValue();
    tab.press("Only if nothing new");
    nadia.goOffline();
    tab.attach("ecg.txt", "text/plain", new byte[] {1});
    tab.send(mention + "5000 units");
    tab.press("Edit");
    assertThat(tab.find(".toggle.strict")).hasAttribute("aria-pressed", "true");
    nadia.comeBack();
    tab.press("Only if nothing new");
    tab.press("Send");
    assertThat(tab.saved("5000 units").locator(".mention")).containsText("Oscar");

    tab.actOn("5000 units", "Correct");
    assertThat(tab.find(".composer .mention")).containsText("Oscar");
    tab.send("Chen: 500 units");

    assertThat(tab.saved("Chen")).isVisible();
    assertThat(tab.saved("Chen").locator(".mention")).hasCount(0);
    Tab his = browse(oscar).open("Triage");
    assertThat(his.texts().last()).hasText("Chen: 500 units");
    assertThat(his.find(".message[data-index]").last()).not().containsText("Mentions you");
  }

  @Test
  void aTagIsKeptBeforeAnyTextStaysInSightAndItsCorrectionNamesTheOtherFiles() {
    tab.open("Triage");
    tagMessage(JANE);
    tab.page()
        .waitForFunction(
            "async () => (await import('./draft.js')).saveDraftsNow().then(() => true)");
    tab.page().reload();
    assertThat(tab.find(".composer .patient")).containsText("Jane Doe");
    tab.usePhone(360, 480);
    for (int number = 1; number <= 4; number++) {
      tab.attach(number + ".txt", "text/plain", new byte[] {1});
    }
    tab.assertWhollyInSight(tab.find(".composer .patient"));
    tab.composer().fill("Both heels");
    tab.press("Send");
    assertThat(tab.find(".message[data-index]")).hasCount(4);

    tab.actOn("Both heels", "Correct");
    tagMessage(JOHN);

    assertThat(tab.find(".composer .caution")).containsText("2.txt, 3.txt, 4.txt");
    tab.screenshot("other-files-keep-their-patient");
    tab.actOn("Both heels", "Withdraw");
    assertThat(tab.find("dialog")).containsText("2.txt, 3.txt, 4.txt");
  }

  @Test
  void aReplyIsStoppedIfItsQuestionHasBeenGivenAnotherPatient() {
    oscar.say(ward, Content.of("How much KCl?").about(JANE));
    tab.open("Triage").actOn("KCl", "Reply");
    Message question =
        Item.messagesIn(oscar.device().conversation(ward).from(1, 9).join()).getLast();
    oscar.say(ward, Content.of("How much KCl?").about(JOHN).correcting(question));
    assertThat(tab.find(".composer .quote")).containsText("John Roe");

    tab.send("40 mmol");
    tab.press("Edit");

    assertThat(tab.find(".composer .patient")).containsText("John Roe");
  }

  private void tagWard(Patient patient) {
    nadia.device().conversation(ward).tag(Optional.of(patient)).settled().join();
    assertThat(tab.find("#title")).containsText(patient.name());
  }

  private void tagMessage(Patient patient) {
    tab.press("Tag a patient");
    tab.find("dialog .field input").first().fill(patient.name());
    tab.find("dialog .field input").last().fill(patient.number());
    tab.press("Tag");
  }
}

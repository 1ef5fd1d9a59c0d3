package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Item;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Alerts on phones whose browsers are their devices. */
class TakingAlertsScreensTest extends BrowserTest {
  private static final String TAKE = "I'll take it";

  private Hospital hospital;

  @BeforeEach
  void findTheHospital() {
    hospital = once(Hospital.class, Hospital::new);
  }

  @Test
  void twoWhoPressAtOnceAreShownOneTakerAndOnlyOnceThatIsSaved() throws IOException {
    Clinician lab = enrol("alerts-lab", "Biochemistry");
    try (PageSite site = hospital.site();
        Network network = new Network()) {
      List<UserId> nurses = List.of(new UserId("alerts-mina"), new UserId("alerts-tove"));
      List<String> names = List.of("Mina Haddad", "Tove Halloran");
      List<Tab> phones = new ArrayList<>();
      for (int i = 0; i < 2; i++) {
        phones.add(browse(site.link(hospital.invitation(nurses.get(i), names.get(i))), network));
        phones.get(i).usePhone(360, 680);
        phones.get(i).join();
      }
      ConversationId ward = lab.device().create("Ward 7", nurses).join().id();
      phones.forEach(it -> it.open("Ward 7"));
      long index = lab.say(ward, Content.of("Bed 4: potassium 6.4 mmol/L").asAlert(Alert.USUAL));
      phones.forEach(
          it -> assertThat(it.find(".banner.urgent")).containsText("Nobody has taken it yet"));
      phones.getFirst().screenshot("alert-to-take");

      network.holdAnswers();
      phones.forEach(it -> it.press(TAKE));
      phones.forEach(it -> assertThat(it.button("Not yours yet…")).isDisabled());
      phones.forEach(it -> assertThat(it.find(".taken")).hasCount(0));
      phones.getFirst().screenshot("alert-not-yours-yet");
      network.mend();

      phones.forEach(it -> assertThat(it.find(".taken")).isVisible());
      Conversation read = lab.device().conversation(ward);
      read.catchUp().join();
      UserId first = Item.messagesIn(read.from(index + 1, 10).join()).getFirst().author();
      Tab winner = phones.get(nurses.indexOf(first));
      Tab loser = phones.get(1 - nurses.indexOf(first));
      assertThat(winner.find(".taken")).containsText("You have this");
      assertThat(loser.find(".taken")).containsText(names.get(nurses.indexOf(first)));
      phones.forEach(it -> assertThat(it.find(".banner.urgent")).hasCount(0));
      winner.screenshot("alert-yours");
      loser.screenshot("alert-taken-by-another");

      winner.press("Give it back");
      assertThat(loser.find(".acknowledgements")).containsText("gave this back");
      loser.screenshot("alert-given-back");
      loser.press(TAKE);
      assertThat(loser.find(".taken")).containsText("You have this");
      assertThat(winner.button("Give it back")).hasCount(0);

      loser.press("Back to conversations");
      loser.find("button.me").click();
      loser.press("Test my phone");
      assertThat(loser.find("dialog")).containsText("No phone would ring");
      loser.screenshot("test-my-phone");
    }
  }

  @Test
  void aSenderChoosesARoleSeesItsAnswerAndIsToldToPhoneIfThereIsNone() throws IOException {
    Clinician sender = enrol("alerts-noor", "Noor Aziz");
    Clinician nurse = enrol("alerts-jarle", "Jarle Fossum");
    Clinician registrar = enrol("alerts-uma", "Dr Uma Rao");
    try (AuthorityClient authority = hospital.authority()) {
      authority.listRoles(
          List.of(ListRole.newBuilder().setName("Outreach").addPeople("alerts-uma").build()));
    }
    ConversationId ward = sender.found("Ward 9", nurse);
    Tab phone = browse(sender);
    phone.usePhone(360, 680);
    phone.open("Ward 9").press("Urgent");
    phone.find(".alert-terms input").check();
    phone.find(".alert-terms button").click();
    phone.find("dialog input").fill("outre");
    assertThat(phone.button("Outreach")).isVisible();
    phone.screenshot("alert-terms");
    phone.press("Outreach");
    phone.composer().fill("Bed 2 is short of breath");
    phone.screenshot("alert-in-the-box");
    phone.press("Send");
    assertThat(phone.saved("Bed 2")).containsText("Outreach is called at");

    Duration soon = Duration.ofSeconds(10);
    sender.say(ward, Content.of("Bed 5 has fallen").asAlert(Alert.USUAL.after(soon)));
    sender.say(
        ward, Content.of("Bed 6 is bleeding").asAlert(Alert.USUAL.after(soon).then("Outreach")));

    assertThat(phone.saved("Bed 5")).containsText("Phone someone now");
    assertThat(phone.find(".banner.urgent")).containsText("Nobody has taken");
    assertThat(phone.saved("Bed 6")).containsText("Outreach is being called too");
    phone.screenshot("alert-overdue");
    Tab onCall = browse(registrar);
    onCall.usePhone(360, 680);
    onCall.open("Outreach · Noor Aziz");
    assertThat(onCall.saved("Bed 6")).isVisible();
    onCall.press("Acknowledge");
    assertThat(onCall.saved("has this alert")).containsText("Uma Rao");
    onCall.screenshot("alert-on-call");
    assertThat(phone.saved("Bed 6").locator(".taken")).containsText("Uma Rao");
    phone.press("I have reached them");
    assertThat(phone.saved("Bed 5")).containsText("ended the call");
    phone.screenshot("alert-taken-on-call");
  }
}

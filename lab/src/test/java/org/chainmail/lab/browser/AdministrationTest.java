package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A records policy and a restore concern everybody, so these have a hospital of their own. */
@TestMethodOrder(MethodOrderer.MethodName.class)
class AdministrationTest extends BrowserTest {
  private static Hospital hospital;

  @BeforeAll
  static void startHospital() throws IOException {
    hospital = new Hospital();
  }

  @AfterAll
  static void stopHospital() throws Exception {
    hospital.close();
  }

  @Override
  void provision(Path home, String login, String name) throws IOException {
    DeviceFolder.enrol(home, hospital.invite(new UserId(login), name));
  }

  @Test
  void aNewHolderCanAcknowledgeACallThatSheHasOpen() throws IOException {
    Clinician caller = enrol("Cal Moss");
    Clinician first = enrol("Fay Hart");
    Clinician next = enrol("Noa Berg");
    try (AuthorityClient authority = hospital.authority()) {
      authority.listRoles(
          List.of(
              ListRole.newBuilder()
                  .setName("Renal")
                  .addPeople("fay")
                  .addPeople("noa")
                  .setPatienceSeconds(3600)
                  .build()));
    }
    Tab noa = browse(next);
    Tab fay = browse(first);
    take(fay);
    Tab cal = browse(caller);
    cal.press("On call");
    cal.press("Write to Renal");
    assertThat(cal.find(".on-call")).containsText("Held by Fay");
    caller.say(caller.device().conversationIds().join().getFirst(), Content.of("K 6.4").asUrgent());
    noa.find(".line").click();
    assertThat(noa.saved("K 6.4")).containsText("Fay Hart");

    take(noa);

    noa.press("Acknowledge");
    assertThat(cal.saved("K 6.4").locator(".signed")).containsText("Noa Berg");
  }

  private static void take(Tab tab) {
    tab.press("On call");
    tab.press("Hand over");
    tab.press("Sign the handover");
    assertThat(tab.find(".duty")).containsText("You hold Renal");
  }

  @Test
  void aRoleIsTakenAndWrittenToAndAnUnansweredMessageGoesOnToItsBackup() throws IOException {
    Clinician nurse = enrol("Nina Park");
    Clinician holder = enrol("Dr Hana Sato");
    Clinician backup = enrol("Dr Bo Lindqvist");
    try (AuthorityClient authority = hospital.authority()) {
      authority.listRoles(
          List.of(
              ListRole.newBuilder()
                  .setName("Cardiology on call")
                  .addPeople("hana")
                  .addPeople("bo")
                  .setPatienceSeconds(1)
                  .build()));
    }
    Tab hana = browse(holder);
    hana.press("On call");
    hana.press("Hand over");
    hana.find("dialog select").last().selectOption("bo");
    hana.screenshot("hand-over");
    hana.press("Sign the handover");
    assertThat(hana.find(".duty")).containsText("You hold Cardiology on call");
    hana.find(".duty").click();
    hana.screenshot("on-call");
    hana.find("dialog li:has-text('Cardiology')").getByText("Record").click();
    assertThat(hana.find("dialog .findings")).containsText("Backup Dr Bo Lindqvist");
    hana.screenshot("handovers");

    Tab nina = browse(nurse);
    nina.search("cardio");
    assertThat(nina.find(".hit")).containsText("Held by Dr Hana Sato");
    nina.screenshot("role-in-search");
    nina.search("");
    nina.press("On call");
    assertThat(nina.find("dialog .findings"))
        .containsText("Held by Dr Hana Sato, backup Dr Bo Lindqvist");
    nina.press("Write to Cardiology on call");
    assertThat(nina.find(".on-call")).containsText("Held by Dr Hana Sato");
    nurse.say(
        nurse.device().conversationIds().join().getFirst(),
        Content.of("Bed 9: chest pain").asUrgent());
    assertThat(browse(backup).find(".banner.urgent")).containsText("Nina Park");
    assertThat(nina.message("chest pain")).containsText("It has gone on to the backup");
    nina.screenshot("escalated");
  }

  @Test
  void aWardIsRenamedKeptInheritedAndRestored() throws IOException {
    Clinician admin = enrol("Ada Stone");
    Clinician member = enrol("Max Weber");
    Clinician keeper = enrol("Rita Archer");
    try (AuthorityClient authority = hospital.authority()) {
      authority.nameKeeper(Optional.of(keeper.device().user()), false);
      ConversationId ward = admin.found("Ward 7", member);
      admin.say(ward, "stop dose");
      Tab max = browse(member).open("Ward 7");
      assertThat(max.find(".timeline")).containsText("records keeper is");

      authority.revokeLeaver(admin.device().user());
      max.send("who is in charge?");
      assertThat(max.find(".timeline")).containsText("is now one");
      max.press("Members and export");
      assertThat(max.find("dialog li:has-text('Rita Archer')")).containsText("Records keeper");
      max.screenshot("keeper-member");
      max.press("Rename");
      max.find("dialog input").fill("Ward 8");
      max.keys("Enter");
      assertThat(max.line("Ward 8")).isVisible();

      Tab rita = browse(keeper);
      assertThat(rita.line("Ward 8")).isVisible();
      rita.press("Records");
      rita.page().getByLabel("Words of a title").fill("7 ward");
      rita.press("Place a hold");
      assertThat(rita.find("dialog .findings")).containsText("Legal hold");
      rita.screenshot("records");
      rita.press("Extract");
      rita.screenshot("extract");
      Path file = rita.page().waitForDownload(() -> rita.press("Save the extract")).path();
      try (InputStream in = Files.newInputStream(file)) {
        assertInstanceOf(Audit.SoundExtract.class, member.device().audit().join().check(in));
      }

      for (int n = 0; n < 130; n++) {
        member.say(ward, "observation " + n);
      }
      authority.announceRestore(Map.of(ward.shard(), 1 - ward.shard()));
      assertThat(max.find(".panel")).containsText("restored from a backup");
      max.screenshot("restored");
      max.send("we go on");
      assertThat(max.find(".earlier")).containsText("observation 129");
      assertThat(max.saved("we go on")).isVisible();
      assertThat(max.find(".line")).hasCount(1);
      max.screenshot("successor");

      max.page()
          .waitForCondition(
              () -> {
                max.find(".timeline").evaluate("timeline => timeline.scrollTo(0, 0)");
                return max.find(".earlier").textContent().contains("stop dose");
              });
      max.find(".earlier .message:has-text('stop dose')").hover();
      max.find(".earlier .message:has-text('stop dose')").getByLabel("Reply").click();
      max.send("stopped");
      assertThat(max.find(".timeline > .message:has-text('stopped') .quote"))
          .containsText("stop dose");
      max.screenshot("reply-across");
    }
  }
}

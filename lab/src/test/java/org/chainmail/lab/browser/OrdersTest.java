package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.microsoft.playwright.Locator;
import io.netty.channel.Channel;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.transport.Route;
import org.junit.jupiter.api.Test;

/** Corrections and urgent messages, as the page draws them. */
class OrdersTest extends WardTest {
  @Test
  void aCorrectedDoseHasOneCurrentValueWhereverItIsShown() {
    long order = nadia.say(ward, "Heparin 5000 units");
    oscar.say(ward, Content.of("Drawing up").citing(oscar.cite(ward, Citation.Kind.REPLY, order)));
    oscar.goOffline();
    nadia.correct(ward, order, "Heparin 2500 units");
    var crossed = oscar.device().conversation(ward).send("Giving it now").settled();
    oscar.comeBack();
    crossed.join();
    tab.open("Triage").actOn("5000", "Correct");
    assertThat(tab.composer()).hasValue("Heparin 2500 units");

    tab.send("Heparin 1000 units");

    assertThat(tab.find(".corrected .text"))
        .hasText(new String[] {"Heparin 5000 units", "Heparin 2500 units"});
    assertThat(tab.message("5000")).containsText("1000");
    assertThat(tab.message("2500")).containsText("1000");
    assertWithdrawn(tab.message("Drawing up").locator(".quote"), "5000");
    assertWithdrawn(tab.message("Giving it").locator(".crossed"), "2500");
    tab.actOn("5000", "Reply");
    assertWithdrawn(tab.find(".composer"), "5000");
    tab.screenshot("one-current-dose");
    tab.search("5000");
    assertWithdrawn(tab.find(".hit"), "5000");
    tab.screenshot("withdrawn-hit");
  }

  @Test
  void aHitAndABegunReplyAreMarkedOnceTheirDoseIsCorrected() {
    long order = oscar.say(ward, "Heparin 5000 units");
    tab.open("Triage").actOn("5000", "Reply");
    arrive("note ", 300);
    tab.search("5000");
    assertThat(tab.find(".hit")).containsText("5000");

    oscar.correct(ward, order, "Heparin 1000 units");
    assertWithdrawn(tab.find(".hit"), "5000");
    assertWithdrawn(tab.find(".composer"), "5000");
  }

  @Test
  void aCancelledDoseIsMarkedInTheListAndInSearch() {
    long order = oscar.say(ward, "Morphine 10 mg");
    oscar.say(ward, Content.of("").citing(oscar.cite(ward, Citation.Kind.CANCELLED, order)));

    assertThat(tab.line("Triage")).containsText("cancelled this");
    tab.search("morphine");
    assertThat(tab.find(".hit")).containsText("cancelled this");
  }

  @Test
  void goingBackToTheFirstDoseIsAChangeWhileAnotherIsOnItsWay() {
    nadia.say(ward, "Morphine 2 mg");
    assertThat(tab.open("Triage").saved("2 mg")).isVisible();
    nadia.goOffline();
    tab.actOn("2 mg", "Correct");
    tab.send("Morphine 20 mg");
    assertThat(tab.find(".outbox")).containsText("Waiting for a connection");
    tab.actOn("2 mg", "Correct");
    assertThat(tab.composer()).hasValue("Morphine 20 mg");
    tab.send("Morphine 2 mg");
    nadia.comeBack();

    assertThat(tab.find(".timeline .corrected")).hasCount(2);
    assertThat(tab.find(".timeline .message:not(.corrected) .text")).hasText("Morphine 2 mg");
  }

  @Test
  void aCorrectionFollowsOneThatIsUploadingWithItsFileAndStands() {
    nadia.say(ward, "Morphine 10 mg");
    tab.open("Triage").actOn("10 mg", "Correct");
    HeldLoads pieces = new HeldLoads(tab, "file-piece");
    tab.attach("chart.txt", "text/plain", new byte[100]);
    tab.send("Morphine 5 mg");
    assertThat(tab.find(".outbox")).containsText("Preparing the file");
    tab.actOn("10 mg", "Correct");
    assertThat(tab.composer()).hasValue("Morphine 5 mg");
    tab.send("Morphine 2 mg");
    assertThat(tab.find(".outbox")).containsText("Morphine 2 mg");
    assertThat(tab.find(".outbox")).containsText("readers still see the earlier version");
    pieces.release();

    assertThat(tab.saved("Morphine 5 mg").first()).isVisible();
    assertThat(tab.find(".timeline .message:not(.corrected) .text")).hasText("Morphine 2 mg");
    assertThat(tab.find(".timeline .message:not(.corrected)")).containsText("chart.txt");
  }

  @Test
  void urgentWordsDoNotWaitForTheirLargeFile() {
    tab.open("Triage").press("Urgent");
    HeldLoads pieces = new HeldLoads(tab, "file-piece");
    tab.attach("echo.dcm", "", new byte[2 << 20]);
    tab.send("Tamponade in bed 4");

    assertThat(tab.saved("Tamponade in bed 4")).isVisible();
    pieces.release();
    assertThat(tab.find("[data-index]").getByText("echo.dcm")).isVisible();
  }

  @Test
  void aCorrectionOfAnUrgentReplyStaysUrgentAndKeepsItsQuotation() {
    long question = oscar.say(ward, "Potassium?");
    nadia.say(
        ward,
        Content.of("K 6.4").asUrgent().citing(nadia.cite(ward, Citation.Kind.REPLY, question)));
    tab.open("Triage").actOn("K 6.4", "Correct");
    assertThat(tab.find(".toggle.urgent")).isDisabled();
    tab.send("K 7.4");

    assertThat(tab.saved("K 7.4")).containsText("Potassium?");
    assertThat(tab.saved("K 7.4")).containsText("Waiting for");
    nadia.device().conversation(ward).remove(oscar.device().user()).settled().join();
    assertThat(tab.saved("K 7.4")).containsText("was removed without acknowledging");
  }

  @Test
  void thePageStaysWhereItsUserIsTypingWhenAConversationIsCreatedLate() throws IOException {
    Clinician rare = colleague("Ximena Quist");
    tab.open("Triage");
    HeldLoads creation = new HeldLoads(tab, "conversations$");
    tab.press("New conversation");
    tab.pickColleague(rare.device().user().name(), "Ximena Quist");
    tab.find("dialog form").evaluate("form => form.requestSubmit()");
    creation.awaitOne();
    tab.keys("Escape");
    tab.composer().pressSequentially("Do NOT ");
    creation.release();
    assertThat(tab.find(".line")).hasCount(2);
    tab.page().keyboard().type("give heparin");

    assertThat(tab.find("#title")).hasText("Triage");
    assertThat(tab.composer()).hasValue("Do NOT give heparin");
  }

  @Test
  void readByNamesSomeoneWhoWasRemovedAndGoesOnToNameOthers() throws IOException {
    Clinician pia = colleague("Pia Novak");
    ConversationId team = nadia.found("Crash team", oscar, pia);
    nadia.say(team, "Arrest in bay 2");
    browse(oscar).open("Crash team");
    assertThat(tab.open("Crash team").saved("Arrest"))
        .containsText(Pattern.compile("Read by .Oscar"));

    nadia.device().conversation(team).remove(oscar.device().user()).settled().join();
    browse(pia).open("Crash team");
    assertThat(tab.saved("Arrest")).containsText("Read by 2");
    tab.page().navigate("about:blank");
    nadia.restart(it -> it);
    assertThat(browse(nadia).open("Crash team").saved("Arrest")).containsText("Read by 2");
  }

  @Test
  void anUrgentMessageWaitsForEveryoneAndNamesWhoIsLeft() throws IOException {
    ConversationId team = nadia.found("Crash team", oscar, colleague("Pia Novak"));
    long call = nadia.say(team, Content.of("Arrest in bay 2").asUrgent());
    oscar.device().catchUp().join();
    oscar.acknowledge(team, call);

    Locator tally = tab.open("Crash team").find(".acknowledgements");
    assertThat(tally)
        .containsText(Pattern.compile("1 of 2 acknowledged.\\s+Waiting for .Pia Novak"));
    assertThat(tally.locator(".signed")).hasCount(0);
    tab.page().clock().setFixedTime(System.currentTimeMillis() + Duration.ofMinutes(3).toMillis());
    assertThat(tab.find(".banner.urgent"))
        .containsText(
            Pattern.compile("Only 1 of 2 acknowledged.*Phone or page .Pia Novak", Pattern.DOTALL));
    tab.screenshot("partly-acknowledged");
  }

  @Test
  void eachUrgentMessageChangesTheBannerUntilItIsAcknowledgedOrCorrected() throws IOException {
    oscar.restart(it -> it.clock(() -> Instant.now().minus(Duration.ofHours(12))));
    long first = oscar.say(ward, Content.of("Bed 1: potassium 6.4").asUrgent());
    assertThat(tab.find(".banner.urgent")).containsText("Urgent from");
    oscar.say(ward, Content.of("Bed 2: glucose 1.9").asUrgent());
    assertThat(tab.find(".banner.urgent")).containsText("2 urgent messages");
    tab.press("Show");
    assertThat(tab.find(".divider:not(.new)")).hasText("Today");
    tab.screenshot("two-urgent");

    tab.message("glucose")
        .getByText("Acknowledge", new Locator.GetByTextOptions().setExact(true))
        .dblclick();
    assertThat(tab.message("glucose").locator(".signed")).containsText("Acknowledged by you");
    assertThat(tab.find(".banner.urgent")).containsText("Urgent from");
    assertThat(oscar.correct(ward, first, "Bed 1: haemolysed sample")).isEqualTo(first + 3);

    assertThat(tab.find(".banner")).hasCount(0);
    assertThat(tab.button("Acknowledge")).hasCount(0);
    Tab slow = browse(oscar);
    assertThat(slow.find(".banner.caution")).containsText("clock is 12 hours slow");
    slow.screenshot("wrong-clock");
  }

  @Test
  void aMessageOnScreenIsMarkedOnceTheClocksThatAgreedOnItsDateTurnOutFast() throws IOException {
    AtomicBoolean hearsAuthority = new AtomicBoolean();
    Route route =
        new Route() {
          @Override
          public void onAdmitted(Channel channel, ServerRole server) {
            if (server == ServerRole.AUTHORITY && !hearsAuthority.get()) {
              var _ = channel.close();
            }
          }
        };
    oscar.restart(it -> it.route(route).clock(() -> Instant.now().plus(Duration.ofMinutes(30))));
    oscar.say(ward, "Heparin given");
    Tab fast = browse(oscar).open("Triage");
    assertThat(fast.saved("Heparin given")).not().containsText("Its time is wrong");

    hearsAuthority.set(true);
    await()
        .atMost(Chromium.PATIENCE)
        .pollInSameThread()
        .pollInterval(Duration.ofSeconds(2))
        .until(
            () -> {
              haveANewHeadSigned();
              return oscar.device().time().join().errorMillis() > 0;
            });

    assertThat(fast.message("Heparin given")).containsText("Its time is wrong");
  }

  @Test
  void everyQuotationOfANoteWithTwoChangedDosesHasBoth() {
    String note =
        "Handover for bed 4, Mr Jones, day two after his hip replacement: gabapentin %d mg at night. "
            + "He walked to the door, and the wound is clean and dry. ".repeat(6)
            + "For breakthrough pain, morphine %d mg by mouth.";
    long first = oscar.say(ward, note.formatted(30, 50));
    tab.open("Triage").actOn("morphine 50", "Reply");
    tab.search("morphine 50");
    assertThat(tab.find(".hit")).containsText("morphine 50 mg");

    oscar.correct(ward, first, note.formatted(100, 5));

    Pattern withdrawn = Pattern.compile("gabapentin 30 mg.*morphine 50 mg", Pattern.DOTALL);
    Pattern standing = Pattern.compile("gabapentin 100 mg.*morphine 5 mg", Pattern.DOTALL);
    assertThat(tab.saved("morphine 50").locator(".quote")).containsText(standing);
    assertThat(tab.saved("morphine 5 mg").locator(".quote")).containsText(withdrawn);
    for (String place : List.of(".hit", ".composer")) {
      assertThat(tab.find(place + " s.quoted")).containsText(withdrawn);
      assertThat(tab.find(place + " span.quoted")).containsText(standing);
    }
    assertThat(tab.find(".hit mark")).hasText(new String[] {"morphine", "50"});
    tab.screenshot("two-changed-doses");
    tab.usePhone(390, 720);
    assertThat(
            tab.find(".composer span.quoted").evaluate("it => it.scrollHeight - it.clientHeight"))
        .isEqualTo(0);
  }

  @Test
  void havingReachedThemIsRememberedInEveryTabAndOnEveryDevice() throws IOException {
    nadia.say(ward, Content.of("Bed 4: chest pain").asUrgent());
    Tab second = browse(nadia);
    Tab tablet = browse(enrol(nadia.device().user().name(), "Nadia Karim"));
    for (Tab each : List.of(tab, second, tablet)) {
      each.page().clock().setFixedTime(Instant.now().plusSeconds(180).toEpochMilli());
      assertThat(each.find(".banner.urgent")).containsText("Nobody has acknowledged");
    }
    nadia.goOffline();

    tab.press("I have reached them");

    assertThat(second.find(".banner.urgent")).hasCount(0);
    assertThat(second.line("Triage")).containsText("chest pain");
    nadia.comeBack();
    assertThat(tablet.find(".banner.urgent")).hasCount(0);
    Tab reader = browse(oscar).open("Triage");
    assertThat(reader.saved("chest pain"))
        .containsText("Its sender ended the call, without an acknowledgement from");
    assertThat(reader.find(".banner.urgent")).hasCount(0);
  }

  /** One that looks old makes a device ask the time. Unprompted, that takes up to a minute. */
  private void haveANewHeadSigned() throws IOException {
    Certificate lost = enrol("mislayer", "Moss Layer").device().certificate();
    try (AuthorityClient authority = once(Hospital.class, Hospital::new).authority()) {
      authority.revoke(lost.subject(), lost.id());
    }
  }

  private static void assertWithdrawn(Locator place, String dose) {
    assertThat(place.locator("s")).containsText(dose);
    assertThat(place).containsText("Corrected to: Heparin 1000 units");
  }
}

package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.microsoft.playwright.Locator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.chainmail.client.content.Patient;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComposerTest extends WardTest {
  @Test
  void aCorrectionHoldsOnlyItsOwnMessagesTextAndLeavesTheDraftAlone() {
    nadia.say(ward, "Bed 4: morphine 10 mg");
    nadia.say(ward, "Bed 2: insulin 4 units");
    tab.open("Triage").composer().fill("Bed 9 needs a");

    tab.actOn("morphine", "Correct");
    assertThat(tab.composer()).hasValue("Bed 4: morphine 10 mg");
    tab.keys("Escape");
    assertThat(tab.composer()).hasValue("Bed 9 needs a");

    tab.actOn("morphine", "Correct");
    tab.actOn("morphine", "Reply");
    assertThat(tab.composer()).hasValue("Bed 9 needs a");

    tab.actOn("morphine", "Correct");
    tab.actOn("insulin", "Correct");
    assertThat(tab.composer()).hasValue("Bed 2: insulin 4 units");
    tab.screenshot("correcting-apart");
    tab.send("Bed 2: insulin 6 units");

    assertThat(tab.message("insulin 4")).containsText("insulin 6 units");
    assertThat(tab.message("morphine")).not().containsText("Corrected");
    assertThat(tab.composer()).hasValue("Bed 9 needs a");
  }

  @ParameterizedTest
  @ValueSource(strings = {".composer textarea", ".composer .send"})
  void anEnterThatBouncesSendsTheCorrectionAndNotTheDraftBeneath(String focused) {
    nadia.say(ward, "Bed 9: 5 mg");
    tab.open("Triage").composer().fill("Bed 4: insulin 10");
    tab.actOn("5 mg", "Correct");
    tab.composer().fill("Bed 9: 6 mg");
    tab.page()
        .evaluate(
            "() => { window.presses = [1, 2].map(() => new KeyboardEvent('keydown', { key: 'Enter' })) }");

    tab.find(focused).evaluate("it => it.dispatchEvent(presses[0])");
    assertThat(tab.composer()).hasValue("Bed 4: insulin 10");
    tab.find(focused).evaluate("it => it.dispatchEvent(presses[1])");

    assertThat(tab.saved("Bed 9: 5 mg")).containsText("6 mg");
    assertThat(tab.composer()).hasValue("Bed 4: insulin 10");
    tab.send("Bed 4: insulin 100");
    assertThat(tab.saved("insulin")).containsText("insulin 100");
  }

  @Test
  void aCorrectionThatWasBegunOutlastsAReplyAnotherCorrectionAndAReload() {
    nadia.say(ward, "Bed 4: morphine 10 mg");
    nadia.say(ward, "Bed 2: insulin 4 units");
    tab.open("Triage").actOn("morphine", "Correct");
    tab.composer().fill("Bed 4: morphine 5 mg");

    tab.actOn("insulin", "Reply");
    assertThat(tab.find(".aside")).containsText("morphine 5 mg");
    tab.screenshot("correction-set-aside");
    tab.send("Given");
    tab.actOn("insulin", "Correct");
    tab.composer().fill("Bed 2: insulin 6 units");
    tab.page().reload();

    assertThat(tab.composer()).hasValue("Bed 2: insulin 6 units");
    tab.press("Continue");
    tab.keys("Enter");
    assertThat(tab.saved("morphine 10")).containsText("morphine 5 mg");
    assertThat(tab.composer()).isEmpty();
    assertThat(tab.find(".aside")).containsText("insulin 6 units");
  }

  @Test
  void aCorrectionBeginsAtOnceThoughAnotherMessageIsStillLeaving() {
    nadia.say(ward, "Bed 2: insulin 4 units");
    assertThat(tab.open("Triage").saved("insulin")).isVisible();
    tab.page().route(url -> url.matches(".*/(send|latest).*"), _ -> {});

    tab.send("Given");
    tab.actOn("insulin", "Correct");

    assertThat(tab.composer()).hasValue("Bed 2: insulin 4 units");
  }

  @Test
  void aCorrectionKeepsThePhotoUnlessThatIsRemovedAndMustChangeSomething() throws IOException {
    tab.open("Triage").attach("ecg.png", "image/png", Photos.rhythmStrip());
    tab.send("Bed 4");
    tab.actOn("Bed 4", "Correct");
    tab.keys("Enter");
    assertThat(tab.find(".toast")).containsText("changed nothing");

    tab.send("Bed 5");
    assertThat(tab.saved("Bed 5").locator(".photo img")).hasJSProperty("naturalWidth", 640);
    assertThat(tab.find(".toast")).hasCount(0);
    Locator names = tab.find("[data-index] .file-name bdi");
    assertThat(names.first()).hasCSS("text-decoration-line", "none");
    assertThat(tab.find("s.quoted")).hasText("Bed 4");
    tab.screenshot("caption-corrected");

    tab.actOn("Bed 5", "Correct");
    tab.press("Remove ecg.png");
    tab.send("Wrong patient");
    assertThat(tab.texts()).hasText(new String[] {"Bed 4", "Bed 5", "Wrong patient"});
    assertThat(names.first()).hasCSS("text-decoration-line", "line-through");
    assertThat(names.last()).hasCSS("text-decoration-line", "line-through");
  }

  @Test
  void aDraftThatOneTabSendsLeavesTheOtherAndNoTabErasesAnothers() {
    tab.open("Triage").composer().fill("Start flucloxacillin");
    awaitDraftKept(true);
    Tab second = tab.another(nadia.link()).open("Triage");
    assertThat(second.composer()).hasValue("Start flucloxacillin");

    second.composer().press("Enter");
    assertThat(tab.composer()).isEmpty();
    tab.composer().fill("Stop flucloxacillin");
    assertThat(second.find(".aside")).containsText("Stop flucloxacillin");
    second.screenshot("draft-of-another-tab");
    second.send("Bed 2 is free");
    assertThat(tab.saved("Bed 2 is free")).isVisible();
    tab.page().reload();

    assertThat(tab.composer()).hasValue("Stop flucloxacillin");
    assertThat(tab.texts()).hasText(new String[] {"Start flucloxacillin", "Bed 2 is free"});
  }

  @Test
  void aMessageThatTheDeviceRefusesOutlastsAReloadAndCanBeEdited() {
    String tooLong = "flucloxacillin ".repeat(Limits.TEXT_BYTES / 14);
    tab.open("Triage").send(tooLong);
    assertThat(tab.find(".unsaved")).containsText("over the limit");
    awaitDraftKept(true);

    tab.page().reload();
    tab.press("Edit");

    assertThat(tab.composer()).hasValue(tooLong);
    assertThat(tab.find(".unsaved")).hasCount(0);
  }

  @Test
  void aDraftOfReleaseTwoCanBeSent() throws IOException {
    Tab upgraded = withADraftOfReleaseTwo();
    upgraded.press("Send");

    assertThat(upgraded.saved("Bed 4")).containsText("Urgent");
    assertThat(upgraded.find(".aside")).hasCount(0);
  }

  @Test
  void aDraftOfAnEarlierReleaseDoesNotTakeTodaysPatient() throws IOException {
    nadia
        .device()
        .conversation(ward)
        .tag(Optional.of(new Patient("John Roe", "9922")))
        .settled()
        .join();

    Tab upgraded = withADraftOfReleaseTwo();

    assertThat(upgraded.find(".composer .caution")).containsText("names nobody");
    assertThat(upgraded.find(".composer .about")).hasCount(0);
    upgraded.press("Change it to John Roe");
    upgraded.press("Send");
    assertThat(upgraded.saved("Bed 4").locator(".patient")).containsText("John Roe");
  }

  private Tab withADraftOfReleaseTwo() throws IOException {
    byte[] kept =
        "{\"message\":{\"text\":\"Bed 4\",\"urgent\":true,\"strict\":false,\"files\":[]}}"
            .getBytes(StandardCharsets.UTF_8);
    Encoder note =
        new Encoder().list(List.of(ward), (id, out) -> out.name(id.toString()).blob(kept));
    nadia.device().putNote("app/drafts", note.toBytes()).join();
    nadia.restart(UnaryOperator.identity());

    Tab upgraded = browse(nadia);
    upgraded.find(".line:has-text('Triage')").click();
    assertThat(upgraded.composer()).hasValue("Bed 4");
    return upgraded;
  }

  @Test
  void someoneWhoIsRemovedCanStillReadAndDiscardTheirDraft() {
    Tab oscars = browse(oscar).open("Triage");
    oscars.composer().fill("Half a thought");
    nadia.device().conversation(ward).remove(oscar.device().user()).settled().join();
    assertThat(oscars.find(".closed")).containsText("no longer in this conversation");
    assertThat(oscars.find(".aside")).containsText("Half a thought");
    oscars.screenshot("draft-after-removal");

    oscars.press("Discard this draft");

    assertThat(oscars.find(".aside")).hasCount(0);
  }

  @Test
  void pastedCellsAreOnlyTextAndAPastedPictureIsAttached() {
    String paste =
        """
        (box, [name, texts]) => {
          const clipboardData = new DataTransfer();
          for (const type of texts) clipboardData.setData(type, "Na\\t131");
          clipboardData.items.add(new File(["x"], name, { type: "image/png" }));
          box.dispatchEvent(new ClipboardEvent("paste", { clipboardData }));
        }\
        """;
    tab.open("Triage");

    tab.composer().evaluate(paste, List.of("cells.png", List.of("text/html", "text/plain")));
    tab.composer().evaluate(paste, List.of("wound.png", List.of("text/html")));

    assertThat(tab.find(".composer .file-name bdi")).hasText(new String[] {"wound.png"});
  }

  @Test
  void keysThatBelongToAnInputMethodNeitherSendNorCancel() {
    oscar.say(ward, "How is bed 4?");
    tab.open("Triage").actOn("bed 4", "Reply");
    tab.composer().fill("モルヒネ");

    for (String key : List.of("Enter", "Escape")) {
      tab.composer().dispatchEvent("keydown", Map.of("key", key, "keyCode", 229));
      tab.composer().dispatchEvent("keydown", Map.of("key", key, "isComposing", true));
    }
    tab.page().keyboard().insertText("を中止");
    tab.keys("Enter");

    assertThat(tab.texts()).hasText(new String[] {"How is bed 4?", "モルヒネを中止"});
    assertThat(tab.message("中止").locator(".quote")).containsText("How is bed 4?");
  }

  @Test
  void aDraftIsListedAndOutlivesAReloadButIsNeverPlainTextOnDisk() throws IOException {
    nadia.found("Stores");
    oscar.say(ward, "How is bed 4?");
    tab.open("Triage").actOn("bed 4", "Reply");
    tab.press("Urgent");
    tab.composer().fill("Allergic to flucloxacillin");
    tab.open("Stores");
    assertThat(tab.line("Triage")).containsText("Draft: Allergic to flucloxacillin");
    tab.screenshot("draft");
    awaitDraftKept(true);

    tab.page().reload();

    assertThat(tab.open("Triage").composer()).hasValue("Allergic to flucloxacillin");
    assertThat(tab.find(".composer.urgent")).containsText("How is bed 4?");
    assertThat(tab.page().evaluate("JSON.stringify([localStorage, sessionStorage, history.state])"))
        .asString()
        .doesNotContain("flucloxacillin");
    try (Stream<Path> files = Files.walk(nadia.home())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
            .doesNotContain("flucloxacillin");
      }
    }

    tab.press("Send");
    assertThat(tab.message("flucloxacillin")).containsText("Saved as");
    awaitDraftKept(false);
    tab.page().reload();
    assertThat(tab.composer()).isEmpty();
  }

  @Test
  void everyFileThatIsDroppedOrPickedIsSent() {
    tab.open("Triage");
    tab.page()
        .evaluate(
            """
            () => {
              const dataTransfer = new DataTransfer();
              for (const name of ["ecg-1.pdf", "ecg-2.pdf", "ecg-3.pdf"])
                dataTransfer.items.add(new File([name], name));
              const drop = new DragEvent("drop", { dataTransfer, bubbles: true });
              document.querySelector(".sidebar").dispatchEvent(drop);
            }\
            """);
    tab.attach("bloods.pdf", "", new byte[1]);
    tab.attach("wrong.pdf", "", new byte[1]);
    tab.press("Remove wrong.pdf");
    tab.screenshot("several-files");
    tab.page()
        .waitForFunction("() => dispatchEvent(new Event('beforeunload', { cancelable: true }))");
    tab.page().reload();

    tab.send("For bed 4");

    assertThat(tab.find("[data-index] .file bdi"))
        .hasText(new String[] {"ecg-1.pdf", "ecg-2.pdf", "ecg-3.pdf", "bloods.pdf"});
    assertThat(tab.message("For bed 4")).containsText("ecg-1.pdf");
  }

  @Test
  void aSpaceBarThatBouncesOnSendSendsTheCorrectionAndNotTheDraftBeneath() {
    nadia.say(ward, "Bed 9: 5 mg");
    tab.open("Triage").composer().fill("Bed 4: insulin 10");
    tab.actOn("5 mg", "Correct");
    tab.composer().fill("Bed 9: 6 mg");
    tab.page().evaluate("void Object.defineProperty(Event.prototype, 'timeStamp', { value: 1 })");

    tab.button("Send").focus();
    tab.keys("Space", "Space");

    assertThat(tab.saved("Bed 9: 5 mg")).containsText("6 mg");
    assertThat(tab.composer()).hasValue("Bed 4: insulin 10");
  }

  @Test
  void escapeSetsATypedCorrectionAside() {
    nadia.say(ward, "Bed 4: morphine 5 mg");
    tab.open("Triage").actOn("morphine", "Correct");
    tab.composer().fill("Bed 4: morphine 5 mg, but not if drowsy");

    tab.keys("Escape", "Escape");

    assertThat(tab.composer()).isEmpty();
    assertThat(tab.find(".aside")).containsText("but not if drowsy");
    tab.actOn("morphine", "Correct");
    assertThat(tab.composer()).hasValue("Bed 4: morphine 5 mg, but not if drowsy");
  }

  @Test
  void undoTakesBackOnlyWhatWasTypedForThisMessage() {
    nadia.say(ward, "Bed 4: morphine 50 mg");
    tab.open("Triage").actOn("morphine", "Correct");
    assertThat(tab.composer()).hasValue("Bed 4: morphine 50 mg");
    tab.keys("Control+a", "Backspace");
    tab.page().keyboard().type("Bed 4: morphine 5 mg\nHome");
    assertThat(tab.composer()).hasValue("Home");

    for (int i = 0; i < 30; i++) {
      tab.keys("Control+z");
      assertThat("Home").startsWith(tab.composer().inputValue());
    }
    assertThat(tab.composer()).isEmpty();
  }

  private void awaitDraftKept(boolean kept) {
    await()
        .atMost(Chromium.PATIENCE)
        .until(
            () -> nadia.device().note("app/writings").join().orElse(new byte[0]),
            note -> new String(note, StandardCharsets.UTF_8).contains("flucloxacillin") == kept);
  }
}

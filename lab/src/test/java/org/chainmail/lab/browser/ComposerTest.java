package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

  private void awaitDraftKept(boolean kept) {
    await()
        .atMost(Chromium.PATIENCE)
        .until(
            () -> nadia.device().note("app/drafts").join().orElse(new byte[0]),
            note -> new String(note, StandardCharsets.UTF_8).contains("flucloxacillin") == kept);
  }
}

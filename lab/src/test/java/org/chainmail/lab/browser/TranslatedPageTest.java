package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A browser's translator needs its maker's servers, so a stand-in translates into capitals. */
class TranslatedPageTest extends WardTest {
  private static final String TRANSLATOR =
      """
      (way) => {
        const ways = {
          wraps(node, words) {
            const font = document.createElement("font");
            font.appendChild(document.createElement("font")).textContent = words;
            node.replaceWith(font);
          },
          rewrites: (node, words) => (node.data = words),
          mergesSentences(node, words) {
            const sentence = node.parentElement?.closest(".preview, .quoted, .text");
            if (sentence) sentence.textContent = sentence.textContent.toUpperCase();
            else node.data = words;
          },
        };
        window.translating = setInterval(() => {
          const walk = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
          const found = [];
          while (walk.nextNode()) if (/[a-z]/.test(walk.currentNode.data)) found.push(walk.currentNode);
          for (const node of found) if (node.isConnected) ways[way](node, node.data.toUpperCase());
        }, 50);
      }\
      """;

  @ParameterizedTest
  @ValueSource(strings = {"wraps", "rewrites", "mergesSentences"})
  void aTranslatedPageShowsOnlyTheDoseThatStands(String way) {
    long order = oscar.say(ward, "morphine 50 mg");
    tab.open("Triage").page().evaluate(TRANSLATOR, way);
    assertThat(tab.line("TRIAGE")).containsText("MORPHINE 50 MG");

    for (int dose : new int[] {15, 5}) {
      oscar.correct(ward, order, "morphine " + dose + " mg");

      String standing = "MORPHINE " + dose + " MG";
      assertThat(tab.find(".line .preview"))
          .hasText(Pattern.compile("^OSCAR[^:]*: " + standing + "$"));
      assertThat(tab.find(".message:not(.corrected) .text")).hasText(standing);
      assertThat(tab.find(".corrected span.quoted").first()).hasText(standing);
    }

    tab.page().evaluate("clearInterval(translating)");
    tab.composer().pressSequentially("Given");
    assertThat(tab.composer()).hasValue("Given");
    assertThat(tab.texts().allTextContents())
        .as("what has not changed keeps its translation")
        .containsExactly("MORPHINE 50 MG", "MORPHINE 15 MG", "MORPHINE 5 MG");
  }
}

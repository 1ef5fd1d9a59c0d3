package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import org.junit.jupiter.api.Test;

class TextTest extends WardTest {
  /** Each line of an element's text, with its words as they stand on screen from left to right. */
  private static final String AS_DRAWN =
      """
      (element) => {
        const words = [];
        const texts = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
        for (let node; (node = texts.nextNode()); ) {
          for (const word of node.data.matchAll(/[\\p{L}\\p{N}]+/gu)) {
            const range = new Range();
            range.setStart(node, word.index);
            range.setEnd(node, word.index + word[0].length);
            const { left, top } = range.getBoundingClientRect();
            words.push({ text: word[0], left, top });
          }
        }
        words.sort((a, b) => (Math.abs(a.top - b.top) > 10 ? a.top - b.top : a.left - b.left));
        return words.map(({ text }) => text).join(" ");
      }\
      """;

  @Test
  void aDoseKeepsItsOrderBesideRightToLeftText() {
    oscar.say(ward, "Bed 4 مريض 5 mg now");
    oscar.say(ward, "أعط 7 mg morphine الآن");
    oscar.say(ward, "اتصل " + Character.toString(0x200e) + "+44 20 7946 الآن");
    oscar.say(ward, "مريض السرير ٤\n5 mg morphine now, max 20");
    assertThat(tab.line("Triage")).containsText("max 20");
    tab.open("Triage").actOn("max 20", "Reply");
    assertThat(asDrawn(tab.find(".composer .quoted"))).endsWith("5 mg morphine now max 20");
    assertThat(asDrawn(tab.line("Triage").locator(".preview")))
        .contains("5 mg morphine now max 20");
    tab.send("Given");

    assertThat(asDrawn(tab.texts().nth(0))).isEqualTo("Bed 4 مريض 5 mg now");
    assertThat(asDrawn(tab.texts().nth(1))).isEqualTo("الآن 7 mg morphine أعط");
    assertThat(asDrawn(tab.texts().nth(2))).isEqualTo("الآن 44 20 7946 اتصل");
    assertThat(asDrawn(tab.texts().nth(3))).isEqualTo("٤ السرير مريض 5 mg morphine now max 20");
    assertThat(asDrawn(tab.saved("Given").locator(".quoted"))).contains("5 mg morphine now max 20");
    tab.screenshot("directions");
  }

  @Test
  void aNumberWithNoUnitStaysWithTheWordBeforeIt() {
    oscar.say(ward, "سرير 12 Paracetamol 500 mg");

    assertThat(tab.open("Triage").texts()).hasCount(1);
    assertThat(asDrawn(tab.texts())).isEqualTo("Paracetamol 500 mg 12 سرير");
    tab.screenshot("bed-number");
  }

  @Test
  void webAddressesAreLinksAndIndentsAreKept() {
    String text =
        "  Na 131\n  K 5.9 (see https://wiki.example/K_(ion)?a=1&b=2), not javascript:alert(1).";
    tab.open("Triage").send("\n" + text + "\n");

    assertThat(tab.message("Na 131")).containsText("Saved as");
    assertThat(tab.texts().textContent()).isEqualTo(text);
    assertThat(tab.find(".text a")).hasAttribute("href", "https://wiki.example/K_(ion)?a=1&b=2");
    assertThat(tab.find(".text a")).hasAttribute("rel", "noreferrer");
    tab.screenshot("links");
  }

  @Test
  void aLinkEndsWhereWritingWithoutSpacesGoesOn() {
    tab.open("Triage")
        .send(
            """
            请看https://a.example/heparin.pdf，然后给4床停用肝素。
            （https://b.example/wiki/B型肝炎）を参照
            https://c.example/heparin.pdfを見て
            https://c.example/guide请给5毫克
            https://d.example/wiki/维生素K缺乏。好
            https://e.example/x،ثم\
            """);

    assertThat(tab.message("停用肝素")).containsText("Saved as");
    assertThat(tab.find(".text a").allTextContents())
        .containsExactly(
            "https://a.example/heparin.pdf",
            "https://b.example/wiki/B型肝炎",
            "https://c.example/heparin.pdf",
            "https://c.example/guide",
            "https://d.example/wiki/维生素K缺乏",
            "https://e.example/x");
  }

  private static String asDrawn(Locator element) {
    return (String) element.evaluate(AS_DRAWN);
  }
}

package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import org.chainmail.client.content.Content;
import org.junit.jupiter.api.Test;

class TouchTest extends WardTest {
  /** In the page, so that the tap comes just after the banner however busy the machine is. */
  private static final String TAP_AS_THE_BANNER_COMES =
      """
      line => {
        const { left, top } = line.getBoundingClientRect();
        const at = { clientX: left + 100, clientY: top + 5, bubbles: true, cancelable: true };
        new MutationObserver((_, observer) => {
          if (!document.querySelector(".banner.urgent")) return;
          observer.disconnect();
          const hit = document.elementFromPoint(at.clientX, at.clientY).closest("button");
          document.body.dataset.tapped = hit.querySelector(".title").textContent;
          hit.dispatchEvent(new PointerEvent("pointerdown", { ...at, pointerType: "touch" }));
          hit.dispatchEvent(new MouseEvent("click", { ...at, detail: 1 }));
        }).observe(document.body, { childList: true, subtree: true });
      }
      """;

  @Test
  void aTapOpensNoWardThatABannerHasJustPushedUnderIt() {
    nadia.found("Bed 4", oscar);
    assertThat(tab.line("Bed 4")).isVisible();
    arrive("Note ", 1);
    assertThat(tab.find(".line .title")).hasText(new String[] {"Triage", "Bed 4"});
    tab.usePhone(600, 800);
    tab.line("Bed 4").evaluate(TAP_AS_THE_BANNER_COMES);

    arriveUrgently(Content.of("Come now"));

    assertThat(tab.find("body")).hasAttribute("data-tapped", "Triage");
    tab.page().waitForTimeout(1000);
    assertThat(tab.find(".conversation")).hasCount(0);
    tab.open("Bed 4");
  }
}

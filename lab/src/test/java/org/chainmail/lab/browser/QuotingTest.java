package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Route;
import java.io.IOException;
import org.chainmail.client.content.Content;
import org.junit.jupiter.api.Test;

/** A message that is shown away from its own row says no more and no less than it does there. */
class QuotingTest extends WardTest {
  @Test
  void theListCutsNoNumberWhereverItsLineEnds() {
    oscar.say(ward, "Give" + " 1250000".repeat(12));
    assertThat(tab.line("Triage")).containsText("1250000");

    Object cutNumbers =
        tab.find(".preview")
            .evaluate(
                """
                preview => {
                  const text = [...preview.querySelector(".quoted").childNodes].find(it => it.data?.includes("Give"));
                  const range = new Range();
                  return [...text.data.matchAll(/\\d+/g)].filter(({ index }) => {
                    range.setStart(text, index), range.setEnd(text, index + 7);
                    const [first, second] = range.getClientRects();
                    return second || first.right > preview.getBoundingClientRect().right;
                  }).length;
                }
                """);

    assertThat(cutNumbers).isEqualTo(0);
    tab.screenshot("long-preview");
  }

  @Test
  void openSearchResultsTakeInALaterMessage() {
    oscar.say(ward, "vancomycin 1 g");
    arrive("Later ", 1);
    tab.search("vancomycin");
    assertThat(tab.find(".hit")).hasCount(1);

    oscar.say(ward, "STOP vancomycin");

    assertThat(tab.find(".hit")).containsText(new String[] {"STOP", "1 g"});
  }

  @Test
  void anEnlargedPhotoGoesWhenItIsWithdrawn() throws IOException {
    tab.open("Triage").attach("wound.png", "image/png", Photos.rhythmStrip());
    tab.send("The wound");
    Tab reader = browse(oscar).open("Triage");
    reader.find(".photo img").click();
    assertThat(reader.find("dialog img")).isVisible();

    tab.actOn("The wound", "Withdraw");
    tab.press("Withdraw it");

    assertThat(reader.find("dialog")).hasCount(0);
  }

  @Test
  void withdrawingAStruckOutDoseSaysThatItsCorrectionGoesToo() {
    nadia.correct(ward, nadia.say(ward, "gentamicin 400 mg"), "gentamicin 240 mg");

    tab.open("Triage").actOn("400 mg", "Withdraw");

    assertThat(tab.find("dialog .quote")).containsText("is withdrawn with it:gentamicin 240 mg");
  }

  @Test
  void aRowThatCannotBeDrawnSaysSoAndCanStillBeAcknowledged() {
    oscar.say(ward, "Before");
    arriveUrgently(Content.of("Spoilt"));
    tab.page()
        .route(
            "**/page?*",
            route ->
                route.fulfill(
                    new Route.FulfillOptions()
                        .setBody(route.fetch().text().replace("\"Spoilt\"", "7"))));

    tab.open("Triage");

    assertThat(tab.saved("Before")).isVisible();
    assertThat(tab.find(".message:has(.undrawable) .acknowledgements button")).isEnabled();
  }

  @Test
  void detailsListWhoWasRemovedWithoutAcknowledging() {
    nadia.say(ward, Content.of("Bed 4").asUrgent());
    nadia.device().conversation(ward).remove(oscar.device().user()).settled().join();

    tab.open("Triage").actOn("Bed 4", "Details");

    assertThat(tab.find("dialog")).containsText("Removed without acknowledging it");
  }
}

package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Route;
import java.io.IOException;
import java.util.List;
import org.chainmail.client.content.Content;
import org.junit.jupiter.api.Test;

/** A message that is shown away from its own row says no more and no less than it does there. */
class QuotingTest extends WardTest {
  @Test
  void theListShowsAMessageWholeOrOnlyPointsToIt() {
    for (String fits : List.of("Give 5 mg", "Give 10 mg\nONLY IF she wakes")) {
      nadia.say(ward, fits);
      assertThat(tab.line("Triage")).containsText(fits);
      assertThat(inSightInTheList()).isEqualToIgnoringWhitespace("You: " + fits);
    }
    for (String tooLong :
        List.of(
            "Give ten units of insulin"
                + " and then, once the porter has come,".repeat(3)
                + " IF she eats",
            "Give\nten\nIF she wakes",
            "Give 12" + " 500".repeat(30) + " units",
            "1250000".repeat(20) + " units",
            "给十毫克".repeat(20),
            "أعط عشرة ملغ " + "فقط إذا استيقظت ".repeat(9).strip())) {
      nadia.say(ward, tooLong);
      assertThat(tab.line("Triage")).containsText(tooLong);
      assertThat(inSightInTheList()).as("in sight of %s", tooLong).isEmpty();
    }
    tab.screenshot("long-preview");
  }

  private String inSightInTheList() {
    return (String)
        tab.find(".preview")
            .evaluate(
                """
                preview => {
                  const texts = document.createTreeWalker(preview, NodeFilter.SHOW_TEXT);
                  const range = new Range();
                  let seen = "";
                  for (let text; (text = texts.nextNode()); )
                    for (let at = 0; at < text.length; at++) {
                      range.setStart(text, at), range.setEnd(text, at + 1);
                      const { top, left, height, width } = range.getBoundingClientRect();
                      const { bottom, right } = preview.getBoundingClientRect();
                      if (width && top + height / 2 < bottom && left + width / 2 < right) seen += text.data[at];
                    }
                  return seen.trim();
                }
                """);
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
    tab.page().unrouteAll(); // A handler that ran while the tab closes could no longer fetch.
  }

  @Test
  void detailsListWhoWasRemovedWithoutAcknowledging() {
    nadia.say(ward, Content.of("Bed 4").asUrgent());
    nadia.device().conversation(ward).remove(oscar.device().user()).settled().join();

    tab.open("Triage").actOn("Bed 4", "Details");

    assertThat(tab.find("dialog")).containsText("Removed without acknowledging it");
  }
}

package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SearchTest extends WardTest {
  @Test
  void accentsAndOrderDoNotMatterAndEveryHitCanBeReached() {
    nadia.found("Hélène’s team");
    oscar.say(ward, "Hélène O’Dwyer is in bed 4");
    arrive("Patient ", 60);

    tab.search("o'dwyer helene");
    assertThat(tab.find(".hit mark")).hasText(new String[] {"Hélène", "O’Dwyer"});
    tab.search("helene's");
    assertThat(tab.find(".line .title")).hasText("Hélène’s team");

    tab.search("patient");
    assertThat(tab.find(".hit")).hasCount(50);
    tab.button("Search further back").scrollIntoViewIfNeeded();
    tab.screenshot("search-further");
    tab.press("Search further back");
    assertThat(tab.find(".hit")).hasCount(60);
    assertThat(tab.button("Search further back")).hasCount(0);
  }
}

package org.chainmail.connectors.hl7;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The laboratory here knows what it has changed. The report that it outdated must warn of it. */
class WhateverChangesTest extends Laboratory {
  /** One finding, and how a report describes it. */
  private static final class Finding {
    String number = "A1";
    String test = "Culture";
    String sampled = "0800";
    String specimen = "Left swab";
    String name = "Growth";
    String group = "";
    String value = "MRSA";
    String measured = "";
    String site = "Knee";

    String as(String status) {
      return "OBR|1||%s|%s|||20270108%s||||||||%s||||||||||%s\r"
              .formatted(number, test, sampled, specimen, status)
          + "OBX|1|ST|G^%s|%s|%s||||||%s|||%s||||||%s\r"
              .formatted(name, group, value, status, measured, site);
    }
  }

  @Test
  void whateverALaterReportChangesTheEarlierWarnsOfIt() throws Exception {
    for (int seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      Finding finding = new Finding();
      finding.number = oneOf(random, "A1", "A1", "");
      finding.value = oneOf(random, "MRSA", "41");
      finding.measured = oneOf(random, "", "202701080830");
      finding.group = oneOf(random, "", "1");
      String second = oneOf(random, "F", "C");
      List<String> reports = new ArrayList<>();
      reports.add(headOf(1) + finding.as(oneOf(random, "P", "F", "C")) + "NTE|1||The earlier");
      change(finding, second.equals("C"), random);
      finding.measured = oneOf(random, finding.measured, "", "202701080845");
      finding.group = oneOf(random, "", "1");
      reports.add(headOf(2) + finding.as(second));
      Collections.shuffle(reports, random);
      chat = new PaperChat();

      post(reports.toArray(String[]::new));

      assertThat(standing()).as("seed %d", seed).contains(finding.name + ": " + finding.value);
      assertWarns("The earlier", "seed " + seed);
    }
  }

  /** Without a number, another sample is another order. */
  private static void change(Finding finding, boolean corrects, Random random) {
    switch (random.nextInt(finding.number.isEmpty() ? 3 : corrects ? 6 : 4)) {
      case 0 -> finding.value = "Sterile";
      case 1 -> finding.site = "Hip";
      case 2 -> finding.name = "Isolate";
      case 3 -> finding.specimen = "Right swab";
      case 4 -> finding.sampled = "0700";
      default -> finding.test = "Screen";
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"X", "C", "F"})
  void soDoesAReportThatIsOnlyANote(String status) throws Exception {
    post(report(1, "F") + "NTE|1||Carcinoma", report(2, status) + "NTE|1||Wrong patient");

    assertThat(standing()).contains("Wrong patient");
    assertWarns("Carcinoma", status);
  }

  @Test
  void aDeletionAndACorrectionOfOneResultHideNoOtherWithItsCode() throws Exception {
    post(report(1, "", "G||5.0", "G||25.0|||HH"), report(2, "", "G||5.0||||||D", "G||5.5||||||C"));

    assertThat(standing()).contains("G: 5.5");
    assertWarns("G: 25.0 HH CRITICAL", "beside its twin");
  }

  @Test
  void aLateReportBringsBackNothingThatWasWithdrawn() throws Exception {
    post(report(3, "C", "NA||113||||||W"), report(1, "F", "NA||112|||LL|||F|||202701080700"));

    assertThat(marksOn("112 LL")).singleElement().asString().contains("WITHDREW");
    assertWarns("112 LL", "though it came last");
  }

  private void assertWarns(String words, String which) {
    assertThat(chat.standingIn("7N"))
        .filteredOn(it -> it.text().contains(words))
        .flatMap(chat::marksOn)
        .as(which)
        .singleElement()
        .matches(it -> it.warns() && it.at().isPresent());
  }

  private static String oneOf(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}

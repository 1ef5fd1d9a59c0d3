package org.chainmail.connectors.hl7;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sensitivities are an order of their own, and are marked with their culture's reports. */
class SensitivitiesTest extends Laboratory {
  @Test
  void theyAreMarkedWithEveryReportOfTheirOwnCultureAndNoOther() throws Exception {
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed);
      String numbers =
          List.of("|A1 ", "|S1 ^A1", "|S1 P1", "|S1 ^A1&LAB", "P1|S1 ", "|S1 ").get(seed % 6);
      String first = culture(1, "F", "S. aureus");
      boolean areApart = !numbers.equals("|S1 ") && random.nextBoolean();
      List<String> reports =
          new ArrayList<>(
              areApart
                  ? List.of(first, headOf(2) + child(numbers))
                  : List.of(first + child(numbers)));
      reports.add(culture(3, List.of("F", "C", "X").get(random.nextInt(3)), "Klebsiella"));
      reports.add(culture(4, "C", "Proteus").replace("P1|A1", "P2|A2"));
      reports.add(culture(5, "C", "Proteus").replace("H123||Okafor", "H9||Lind"));
      Collections.shuffle(reports, random);
      chat = new PaperChat();

      post(reports.toArray(String[]::new));

      assertThat(marksOn("AMX: S"))
          .as("seed %d", seed)
          .hasSize(2)
          .allMatch(it -> it.contains("a related test"))
          .anyMatch(it -> it.contains("09:01: see"))
          .anyMatch(it -> it.contains("09:03: see"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"|S1 ^A1", "|S1 "})
  void theCorrectedOrganismReachesTheirWardThoughTheListenerHasForgottenThem(String numbers)
      throws Exception {
    post(culture(1, "F", "E. coli") + child(numbers));
    chat.notes.clear();

    post(culture(3, "C", "Klebsiella").replace("7N", "ICU"));

    assertThat(marksOn("AMX: S").getFirst()).contains("CORRECTED", "09:03: see");
    assertThat(standing()).contains("Klebsiella");
  }

  @Test
  void anotherPlacersNumberForTheirParentDoesNotHideTheirCorrection() throws Exception {
    post(
        headOf(1) + child("P9| P1^A1"),
        headOf(2) + child("P9| P2^A1").replace("AMX||S", "AMX||R||||||C"));

    assertThat(marksOn("AMX: S")).singleElement().asString().contains("CORRECTED", "see #1");
  }

  @Test
  void thoseThatNothingTiesToACultureSaySo() throws Exception {
    post(headOf(2) + child("|S1 "));

    assertThat(standing()).contains("follows an order that the laboratory does not name");
  }

  private String culture(int minute, String status, String organism) {
    return report(minute, status, "ORG|1|" + organism)
        .replace("||A1|UE|", "|P1|A1|Culture|")
        .replace("|NM|", "|ST|");
  }

  /** Its numbers are OBR-2 and OBR-3, and after a space OBR-29. */
  private static String child(String numbers) {
    int space = numbers.indexOf(' ');
    return "OBR|2|%s|MIC%sF|ORG&Organism^1|||%s\rOBX|1|ST|AMX||S\r"
        .formatted(numbers.substring(0, space), "|".repeat(21), numbers.substring(space + 1));
  }
}

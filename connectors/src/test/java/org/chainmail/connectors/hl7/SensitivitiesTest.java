package org.chainmail.connectors.hl7;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sensitivities are an order of their own, and hold only while their organism does. */
class SensitivitiesTest extends Laboratory {
  private static final String DOUBT = "\n" + Draft.IN_DOUBT;

  @Test
  void theyAreInDoubtOnceTheirOwnOrganismChangesAndNotOtherwise() throws Exception {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      String status = List.of("P", "F").get(seed % 2);
      String numbers = List.of("|A1 ", "|S# ^A1", "|S# P1", "|S# ^A1&LAB").get(random.nextInt(4));
      boolean isNamed = random.nextBoolean();
      String children =
          child(numbers, 1, isNamed ? "S. aureus" : "", "AMX||S")
              + child(numbers, 2, isNamed ? "Proteus" : "", "GEN||R");
      List<String> reports = new ArrayList<>();
      String first = culture(1, status, "S. aureus|||A|||" + status);
      reports.addAll(
          random.nextBoolean() ? List.of(first + children) : List.of(first, headOf(2) + children));
      int change = random.nextInt(6);
      String then = List.of("F", "C").get(random.nextInt(2));
      reports.add(
          switch (change) {
            case 0 -> culture(3, then, "Klebsiella|||A|||" + then);
            case 1 -> culture(3, then, "S. aureus (MRSA)|||A|||" + then);
            case 2 -> culture(3, then, "S. aureus||||||W");
            case 3 -> culture(3, "C", "Klebsiella").replace("P1|A1", "P2|A2");
            case 4 -> culture(3, "C", "Klebsiella").replace("H123||Okafor", "H9||Lind");
            default -> culture(3, then, "S. aureus|||A|||" + then);
          });
      reports.add(report(4, "F", "K||4.1"));
      Collections.shuffle(reports, random);
      chat = new PaperChat();

      post(reports.toArray(String[]::new));

      assertThat(standing())
          .as("seed %d", seed)
          .contains("AMX: S", "GEN: R")
          .doesNotContain("GEN: R" + DOUBT, "4.1" + DOUBT);
      assertThat(standing().contains("AMX: S" + DOUBT))
          .as("seed %d:%n%s", seed, standing())
          .isEqualTo(change < 3);
    }
  }

  @Test
  void thoseThatAreSentAgainWithTheNewOrganismAreNotInDoubt() throws Exception {
    for (String status : List.of("F", "C")) {
      chat = new PaperChat();
      post(
          culture(1, "F", "E. coli") + child("|A1 ", 1, "", "AMX||S"),
          culture(2, "C", "Klebsiella") + child("|A1 ", 1, "", "AMX||S||||||" + status));

      assertThat(standing().replaceAll("MIC.*\nAMX.*" + DOUBT, ""))
          .contains("of Klebsiella")
          .doesNotContain("of E. coli");
    }
  }

  @Test
  void theDoubtAndItsReasonReachTheirWardAndEndIfTheOrganismComesBack() throws Exception {
    post(
        culture(1, "F", "E. coli").replace("7N", "ED"),
        headOf(2) + child("|S1 ^A1", 1, "E. coli", "AMX||S"),
        culture(3, "C", "Klebsiella").replace("7N", "ICU"));
    assertThat(standing()).contains("AMX: S" + DOUBT, "Klebsiella");

    post(culture(4, "C", "E. coli").replace("7N", "ICU"));
    assertThat(standing()).contains("AMX: S").doesNotContain("Klebsiella", DOUBT);
  }

  @Test
  void theyAreInDoubtIfTheirCultureIsCancelledAndNotIfAnotherTestIs() throws Exception {
    post(culture(1, "F", "E. coli") + child("|A1 ", 1, "", "AMX||S"), report(2, "X"));
    assertThat(standing()).doesNotContain(DOUBT);

    post(report(3, "X").replace("|UE|", "|Culture|"));
    assertThat(standing()).contains("AMX: S" + DOUBT);
  }

  @Test
  void thoseThatAreLeftWhenTheRestComeUnderAnotherNameAreInDoubt() throws Exception {
    for (String name : List.of("Klebsiella", "E. coli", "")) {
      chat = new PaperChat();
      post(
          headOf(1) + child("|A1 ", 1, "E. coli", "AMX||S\rOBX|2|ST|GEN||S"),
          headOf(2) + child("|A1 ", 1, name, "AMX||R||||||C"));

      assertThat(standing().contains("GEN: S" + DOUBT)).isEqualTo(name.equals("Klebsiella"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theirCulturesReportLeavesTheDoubtFromAForgottenPost(boolean isSentAgain) throws Exception {
    String last = culture(5, "F", "E. coli");
    post(culture(1, "P", "E. coli"));
    Map<String, byte[]> copy = Map.copyOf(chat.notes);
    post(headOf(4) + child("|S1 ^A1", 1, "E. coli", "AMX||R||||||C"));
    if (isSentAgain) {
      post(last);
    }
    chat.notes.clear();
    chat.notes.putAll(copy);
    chat.mayRepeat = true;
    post(headOf(2) + child("|S1 ^A1", 1, "E. coli", "AMX||S"));
    assertThat(standing()).contains("AMX: S" + DOUBT);

    post(last);

    assertThat(standing()).contains("AMX: S" + DOUBT, "AMX: R").containsOnlyOnce("ORG: E. coli");
  }

  @Test
  void anotherPlacersNumberForTheirParentDoesNotMakeThemAnotherSpecimen() throws Exception {
    post(
        headOf(1) + child("P9| P1^A1", 1, "E. coli", "AMX||S"),
        headOf(2) + child("P9| P2^A1", 1, "E. coli", "AMX||R||||||C"));

    assertThat(standing()).contains("AMX: R").doesNotContain("AMX: S");
  }

  private String culture(int minute, String status, String organism) {
    return report(minute, status, "ORG|1|" + organism, "ORG|2|Proteus")
        .replace("||A1|UE|", "|P1|A1|Culture|")
        .replace("|NM|", "|ST|");
  }

  /** Its numbers are OBR-2 and OBR-3, and after a space OBR-29. */
  private static String child(String numbers, int group, String organism, String result) {
    int space = numbers.indexOf(' ');
    return "OBR|2|%s|MIC%sF|ORG&Organism^%d^%s|||%s\rOBX|1|ST|%s\r"
        .formatted(
            numbers.substring(0, space).replace("#", "" + group),
            "|".repeat(21),
            group,
            organism,
            numbers.substring(space + 1),
            result);
  }
}

package org.chainmail.connectors.hl7;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The laboratory here knows what it has changed and what it has only added. The ward must too. */
class DoubtByDefaultTest extends Laboratory {
  private static final String DOUBT = "\n" + Draft.IN_DOUBT;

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

    String request(String status) {
      return "OBR|1||%s|%s|||20270108%s||||||||%s||||||||||%s\r"
          .formatted(number, test, sampled, specimen, status);
    }

    String result(String status) {
      return "OBX|1|ST|G^%s|%s|%s||||||%s|||%s||||||%s\r"
          .formatted(
              name, group, value, status, measured.isEmpty() ? "" : "20270108" + measured, site);
    }
  }

  @Test
  void whateverALaterReportChangesIsStruckOutOrInDoubt() throws Exception {
    for (int seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      Finding finding = new Finding();
      finding.number = oneOf(random, "A1", "A1", "");
      finding.value = oneOf(random, "MRSA", "41");
      finding.measured = oneOf(random, "", "0830");
      finding.group = oneOf(random, "", "1");
      String first = oneOf(random, "P", "F", "C");
      String second = oneOf(random, "F", "C");
      List<String> reports = new ArrayList<>();
      reports.add(headOf(1) + finding.request(first) + finding.result(first));
      // Final numbers with two times are a series, for all that the ward can know.
      boolean mayBeASeries = first.equals("F") && second.equals("F") && finding.value.equals("41");
      String outdated = change(finding, second.equals("C"), random);
      if (random.nextBoolean() && !mayBeASeries) {
        finding.measured = oneOf(random, "", "0845");
      }
      finding.group = oneOf(random, "", "1");
      reports.add(headOf(2) + finding.request(second) + finding.result(second));
      Collections.shuffle(reports, random);
      chat = new PaperChat();

      post(reports.toArray(String[]::new));

      assertThat(standing()).as("seed %d", seed).contains(finding.name + ": " + finding.value);
      if (standing().contains(outdated)) {
        assertThat(standing().replaceAll(".*" + DOUBT, ""))
            .as("seed %d:%n%s", seed, standing())
            .doesNotContain(": MRSA", ": 41", ": Sterile");
      }
    }
  }

  /** Gives words that no longer hold. Without a number, another sample is another order. */
  private static String change(Finding finding, boolean corrects, Random random) {
    String before = "Growth: " + finding.value;
    int what = random.nextInt(finding.number.isEmpty() ? 3 : corrects ? 6 : 4);
    switch (what) {
      case 0 -> finding.value = "Sterile";
      case 1 -> finding.site = "Hip";
      case 2 -> finding.name = "Isolate";
      case 3 -> finding.specimen = "Right swab";
      case 4 -> finding.sampled = "0700";
      default -> finding.test = "Screen";
    }
    return List.of(before, "Knee", before, "Left swab", "08:00", "Culture").get(what);
  }

  @Test
  void whatOnlyAddsToAnOrderOrRepeatsItRaisesNoDoubt() throws Exception {
    for (int seed = 0; seed < 2500; seed++) {
      Random random = new Random(seed);
      // The first of four choices is the same for all small seeds.
      int shape = seed < 1500 ? random.nextInt(4) : seed % 4;
      boolean isASeries = shape < 2;
      List<Finding> findings = new ArrayList<>();
      for (int i = random.nextInt(2, 5); i > 0; i--) {
        Finding finding = new Finding();
        finding.name = List.of("Growth", "G: bedside", "G: 2h^^^Level").get(seed % 3);
        finding.value = isASeries ? oneOf(random, "5", "6", "7") : oneOf(random, "S", "R");
        switch (shape) {
          case 0 -> finding.sampled = "0%d00".formatted(6 - i);
          case 1 -> finding.measured = "0%d00".formatted(6 - i);
          case 2 -> finding.group = "" + i;
          default -> finding.site = "Site " + i;
        }
        findings.add(finding);
      }
      // Only a list shows that two sites are not one that was put right.
      boolean repeatsAll = shape == 3 || random.nextBoolean();
      boolean stampsAnew = !isASeries && random.nextBoolean();
      List<String> reports = new ArrayList<>();
      for (int sent = 1; sent <= findings.size() + 1; sent++) {
        int to = Math.min(sent, findings.size());
        StringBuilder report = new StringBuilder(headOf(sent));
        int from = repeatsAll ? 0 : to - 1;
        for (int i = from; i < to; i++) {
          Finding finding = findings.get(i);
          finding.measured = stampsAnew ? "090" + sent : finding.measured;
          report.append(i == from || shape == 0 ? finding.request("F") : "");
          report.append(finding.result("F"));
        }
        reports.add(report.toString());
      }
      Collections.shuffle(reports, random);
      chat = new PaperChat();

      post(reports.toArray(String[]::new));

      assertThat(standing()).as("seed %d", seed).doesNotContain(DOUBT);
      assertThat(chat.saved).as("seed %d", seed).allMatch(it -> it.corrects().isEmpty());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"G|1|4.1", "G^Level||4.1", "G||4.1||||||C|||202701080845"})
  void twoNumbersThatMayBeOfOneThingAreInDoubt(String first) throws Exception {
    post(report(1, "F", first), report(2, "F", "G^Glucose||6.4||||||F|||202701080855"));

    assertThat(standing().replaceAll(".*" + DOUBT, "")).doesNotContain("4.1", "6.4");
  }

  @Test
  void aValueThatAnotherGroupHadStillContradicts() throws Exception {
    String rest = "||||||F|||202701080845";
    post(
        report(1, "F", "AMX|1|S" + rest, "AMX|2|R" + rest),
        report(2, "F", "AMX|1|R" + rest, "AMX|2|R" + rest));

    assertThat(standing()).contains("group 1)" + DOUBT).doesNotContain("group 2)" + DOUBT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFinalTextIsInDoubtIfItsLinesMoveOrGo(boolean isNumbered) throws Exception {
    List<String> first = List.of("Left", "benign", "Right", "malignant");
    for (List<String> second :
        List.of(first, List.of("Left", "malignant", "Right", "benign"), first.subList(0, 2))) {
      chat = new PaperChat();
      post(text(1, first, isNumbered), text(2, second, isNumbered));

      assertThat(standing().contains("malignant" + DOUBT))
          .as(standing())
          .isEqualTo(!second.equals(first));
    }
  }

  @Test
  void aCorrectedTimeCountsOnlyOnTheLineThatIsCorrected() throws Exception {
    post(
        report(1, "F", "P||80||||||F|||202701080700", "NA||131||||||F|||202701080700"),
        report(2, "C", "P||80||||||C|||202701080800", "NA||131||||||F|||202701080800"));

    assertThat(standing())
        .contains("80 (taken 2027-01-08 07:00)" + DOUBT)
        .doesNotContain("131 (taken 2027-01-08 07:00)" + DOUBT);
  }

  @Test
  void theRestOfAPartialReportMayFindTheSameElsewhere() throws Exception {
    String toTheSite = "M||Absent||||||F" + "|".repeat(9);
    post(report(1, "A", toTheSite + "Nose"), report(2, "F", toTheSite + "Groin"));

    assertThat(standing()).contains("Nose", "Groin").doesNotContain(DOUBT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Pending"})
  void aPendingLineStrikesOutNoValue(String value) throws Exception {
    post(
        report(1, "F", "K||6.9", "NA||131"),
        report(2, "C", "K||" + value + "||||||I", "NA||141||||||C"));

    assertThat(standing()).contains("6.9" + DOUBT).doesNotContain("131");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORC|CA||A1\rOBR|1||A1|UE\rOBR|2||A1|BONE\r",
        "OBR|1||A1|UE\rOBR|2||A1|BONE\rORC|CA||A1\r",
        "ORC|CA||A1\rOBR|1|||UE\rOBR|2|||BONE\r"
      })
  void oneCancellationCoversEveryRequestOfItsNumber(String cancellation) throws Exception {
    post(
        report(1, "F", "K||6.9") + "OBR|2||A1|BONE\rOBX|1|NM|CA||3.4\r",
        headOf(2) + "OBR|3||A1|FBC" + "|".repeat(21) + "F\rOBX|1|NM|HB||52\r" + cancellation);

    assertThat(standing()).contains("6.9" + DOUBT, "3.4" + DOUBT);
    assertThat(standingIn("7N")).noneMatch(it -> it.contains("HB") && it.contains("CANCELLED"));
  }

  @Test
  void aCorrectedSeriesGoesOnWithoutDoubt() throws Exception {
    post(
        report(1, "F", "G||5.0||||||F|||202701080700"),
        report(2, "F", "G||9.3||||||F|||202701080800"),
        report(3, "C", "G||8.3||||||C|||202701080800"),
        report(4, "F", "G||7.0||||||F|||202701080900"));
    assertThat(standing()).contains("5.0", "8.3", "7.0").doesNotContain("9.3", DOUBT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"X", "C"})
  void aReportThatIsOnlyANoteIsPutInDoubtToo(String status) throws Exception {
    post(report(1, "F") + "NTE|1||Carcinoma", report(2, status) + "NTE|1||Wrong patient");

    assertThat(standing()).contains("Carcinoma" + DOUBT, "Wrong patient");
  }

  @ParameterizedTest
  @CsvSource({"F, Pending", "F, 4.1", "P, Pending"})
  void aPreliminaryLineStrikesOutNoFinalValueAndItsWordsNoNumber(String first, String value)
      throws Exception {
    post(
        report(1, first, "K||6.9||||||" + first, "NA||131"),
        report(2, "C", "K||" + value + "||||||P", "NA||141||||||C"));

    assertThat(standing()).containsPattern("6.9( preliminary)?" + DOUBT).doesNotContain("131");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          TX; Benign. Nodes: 0 of 12; Carcinoma. Nodes: 3 of 12; true
          ST; Benign. Nodes: 0 of 12; Carcinoma. Nodes: 3 of 12; true
          TX; 0 of 12 nodes; 3 of 12 nodes; true
          ST; 10,000 CFU mixed flora; >100,000 CFU MRSA; true
          NM; 5|mmol/L; 90|mg/dL; true
          NM; -2; 2; false
          SN; <^5; ^5; false
          NM; 5,1; 5,8; false
          NM; .5; 5; false
          NM; 2.1|mmol/L||LL; 5|mmol/L; false
          NM; 2.1|mmol/L|4-7|LL; 9|mmol/L|4-8|H; false
          """)
  void onlyNumbersOfOneUnitMakeASeries(String type, String first, String second, boolean inDoubt)
      throws Exception {
    post(measured(1, type, first), measured(2, type, second));

    assertThat(standing().lines()).filteredOn(it -> it.startsWith("G: ")).hasSize(2);
    assertThat(standing().lines()).filteredOn(Draft.IN_DOUBT::equals).hasSize(inDoubt ? 2 : 0);
  }

  private String measured(int minute, String type, String fields) {
    String toTheTime = "|".repeat(9 - fields.replaceAll("[^|]", "").length());
    return report(minute, "F")
        + "OBX|1|%s|G||%s%s20270108070%d".formatted(type, fields, toTheTime, minute);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          |UE|; |XR|; OBX|1|TX|UE&IMP^Impression||Fracture; OBX|1|TX|XR&IMP^Impression||Fracture
          Left; Right; OBX|1|ST|DX||Fracture; OBX|1|ST|DX||||||||U
          0830; 0700; OBX|1|ST|DX||Fracture; ''
          |UE|; |XR|; NTE|1||Fracture; NTE|1||Fracture
          """)
  void aCorrectedHeadingPutsAllUnderTheOldOneInDoubt(
      String part, String with, String first, String second) throws Exception {
    String left = "0830" + "|".repeat(8) + "Left";
    List<String> reports =
        List.of(
            report(1, "F").replace("0830" + "|".repeat(8), left) + first,
            report(2, "C").replace("0830" + "|".repeat(8), left).replace(part, with) + second);
    for (List<String> arriving : List.of(reports, reports.reversed())) {
      chat = new PaperChat();
      post(arriving.toArray(String[]::new));

      assertThat(standing()).contains("Fracture" + DOUBT);
      assertThat(standing().replace("Fracture" + DOUBT, "")).doesNotContain("Fracture");
    }
  }

  @ParameterizedTest
  @CsvSource({"UE, C", "K, C", "MG, X"})
  void aCorrectionLeavesTheOtherTestsOfItsNumber(String test, String status) throws Exception {
    post(
        report(1, "F", "K||6.9", "NA||131") + "OBR|2||A1|BONE\rOBX|1|NM|CA||3.4\r",
        report(2, status).replace("|UE|", "|" + test + "|")
            + (status.equals("C") ? "OBX|1|NM|K||4.1" : ""));

    assertThat(standing()).contains("131", "3.4").doesNotContain("131" + DOUBT, "3.4" + DOUBT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\rOBX|1|ST|C||See note"})
  void twoFinalsAreInDoubtIfTheOrdersNotesDifferAndNotIfTheyGrow(String result) throws Exception {
    for (String second : List.of("MRSA grown", "No growth\rNTE|2||Phoned")) {
      chat = new PaperChat();
      post(
          report(1, "F") + "NTE|1||No growth" + result,
          report(2, "F") + "NTE|1||" + second + result);

      assertThat(standing().lines())
          .filteredOn(Draft.IN_DOUBT::equals)
          .hasSize(second.contains("MRSA") ? 2 : 0);
    }
  }

  @Test
  void whatIsOnlyPendingStrikesOutNothingAndTheResultThatFollowsEndsTheDoubt() throws Exception {
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed);
      String name = oneOf(random, "K", "K^K: 2h", "K^K: bedside");
      String value = oneOf(random, "6.9", "DETECTED");
      String word =
          value.equals("6.9")
              ? oneOf(random, "Pending", "Folgt", "See note")
              : oneOf(random, "Pending", "PENDING.", "Result to follow");
      boolean hasATwin = random.nextInt(3) == 0;
      List<String> reports = new ArrayList<>();
      List<String> lines =
          List.of(
              value + "||||||" + oneOf(random, "F", "P", ""),
              word + "||||||" + oneOf(random, "F", "C", "P", "I", ""),
              "4.1||||||C");
      for (int i = 0; i < lines.size(); i++) {
        String other = (hasATwin ? name : "NA") + "||13" + i;
        reports.add(report(i, i == 0 ? "F" : "C", other, name + "||" + lines.get(i)));
      }
      Collections.shuffle(reports.subList(0, 2), random);
      chat = new PaperChat();

      post(reports.get(0), reports.get(1));
      assertThat(standing())
          .as("seed %d", seed)
          .containsPattern(value + ".*" + DOUBT)
          .containsPattern(word + ".*" + DOUBT)
          .doesNotContain(": 130");

      post(reports.get(2));
      assertThat(standing()).as("seed %d", seed).contains("4.1").doesNotContain(value, word, DOUBT);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          F; NM|K||6.9; C; NM|K||""||||||C
          F; NM|K||6.9; C; NM|K||Wrong patient||||||W
          F; ST|K||DETECTED; C; ST|K||Absent||||||C
          F; TX|K||3 nodes involved; C; TX|K||Pending stains, benign||||||C
          P; ST|K||1 of 2 bottles||||||P; F; ST|K||E. coli, sensitivities pending
          P; ST|K||Pending||||||P; P; ST|K||To follow||||||P
          """)
  void otherWordsStillReplace(String status, String first, String then, String second)
      throws Exception {
    post(report(1, status) + "OBX|1|" + first, report(2, then) + "OBX|1|" + second);

    assertThat(standing()).containsOnlyOnce("K: ").doesNotContain(DOUBT);
  }

  @Test
  void aPendingWordLeavesANumberThatCameAsAwaited() throws Exception {
    post(report(1, "P", "K||6.9||||||I"), report(2, "P", "K||Pending||||||P"));

    assertThat(standing()).containsPattern("K: 6.9.*" + DOUBT);
  }

  @ParameterizedTest
  @CsvSource({"112, W", "112, D", "\"\", C"})
  void aLateReportBringsBackNothingThatWasWithdrawn(String value, String status) throws Exception {
    post(
        report(1, "F", "NA||112|||LL|||F|||202701080700"),
        report(3, "C", "NA||" + value + "||||||" + status),
        report(2, "F", "NA||140||||||F|||202701080850"));

    assertThat(standing()).doesNotContain("112 LL");
  }

  @Test
  void wordsThatMayBeForEitherOfTwoSamplesLeaveBothInDoubt() throws Exception {
    post(
        report(1, "F", "K||6.9||||||F|||202701080700", "K||Clotted||||||F|||202701080800"),
        report(2, "C", "K||Haemolysed"));

    assertThat(standing()).contains("07:00)" + DOUBT, "08:00)" + DOUBT);
  }

  @ParameterizedTest
  @CsvSource({
    "Right hip, V^View, true",
    "V, V^View, false",
    "X^View, V^View, false",
    "View, V^View, false"
  })
  void aCorrectedTestPutsTheLinesThatItLeavesInDoubtUnlessItNamesItsOwn(
      String test, String line, boolean inDoubt) throws Exception {
    List<String> reports =
        List.of(
            report(1, "F", line + "||Lateral", "DX||Fracture")
                + "OBR|2||A1|BONE\rOBX|1|NM|CA||3.4\r",
            report(2, "C", line + "||Oblique").replace("|UE|", "|" + test + "|"),
            report(3, "C", line + "||Frontal").replace("|UE|", "|" + test + "|"));
    for (List<String> arriving : Collections2.permutations(reports)) {
      chat = new PaperChat();
      post(arriving.toArray(String[]::new));

      assertThat(standing()).contains("Fracture", "3.4").doesNotContain("3.4" + DOUBT);
      assertThat(standing().contains("Fracture" + DOUBT)).as(standing()).isEqualTo(inDoubt);
    }
  }

  @ParameterizedTest
  @CsvSource({"' ', false", "'      ', true"})
  void oneLeadingSpaceChangesNothingButAnIndentMayBeAnotherColumn(String pad, boolean inDoubt)
      throws Exception {
    for (String shape :
        List.of("OBX|1|TX|R||%sX", "NTE|1||%sX", "OBX|1|ST|R||See note\rNTE|1||%sX")) {
      chat = new PaperChat();
      post(report(1, "F") + shape.formatted(""), report(2, "F") + shape.formatted(pad));

      assertThat(standing().contains(DOUBT)).as(standing()).isEqualTo(inDoubt);
    }
  }

  @Test
  void aNumberOnAnotherLineDoesNotShowThatTheOrdersNoteIsNoFinding() throws Exception {
    String lines = "\rOBX|1|NM|WBC||50\rOBX|2|ST|Culture||See note";
    post(report(1, "F") + "NTE|1||No growth" + lines, report(2, "F") + "NTE|1||MRSA" + lines);

    assertThat(standing()).contains("See note" + DOUBT).doesNotContain("50" + DOUBT);
  }

  private String text(int minute, List<String> lines, boolean isNumbered) {
    return report(minute, "F")
        + IntStream.range(0, lines.size())
            .mapToObj(i -> "OBX|1|TX|T|%s|%s\r".formatted(isNumbered ? i + 1 : "", lines.get(i)))
            .collect(Collectors.joining());
  }

  private static String oneOf(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}

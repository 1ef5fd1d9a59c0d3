package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** An order's reports come in any order, with repeats, refusals, moves and crashes. */
class AnyOrderOfArrivalTest extends Laboratory {
  private static final List<String> WARDS = List.of("7N", "ICU", "ED");
  private static final List<String> ANALYTES = List.of("Potassium", "Sodium", "Urea", "Glucose");
  private static final Pattern VALUE = Pattern.compile("\\w+: \\d+");

  private record Written(String text, String ward, List<String> values) {}

  /** What the laboratory itself holds to be true. */
  private final Map<String, String> values = new HashMap<>();

  private final Map<String, String> statuses = new HashMap<>();
  private final Map<String, Set<String>> knownWhileThere = new HashMap<>();

  @Test
  void theLaboratorysLastValuesStandInTheEndAndNoOthers() throws Exception {
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      List<Written> reports = write(random);
      chat = new PaperChat();
      for (Written report : reports) {
        post(report.text);
      }
      List<List<String>> inOrder = WARDS.stream().map(this::valuesIn).toList();
      assertTrue(seed);

      chat = new PaperChat();
      chat.mishaps = random;
      deliverAtRandom(reports, random, seed);

      assertTrue(seed);
      assertThat(WARDS).map(this::valuesIn).as("seed %d", seed).isEqualTo(inOrder);
    }
  }

  @Test
  void noOldValueStandsUnmarkedHoweverEachReportDescribesIt() throws Exception {
    for (int seed = 0; seed < 600; seed++) {
      Random random = new Random(seed);
      List<String> reports = new ArrayList<>();
      int value = 100;
      for (String status : List.of("P", "A", "F", "F")) {
        if (random.nextBoolean() || (reports.isEmpty() && status.equals("F"))) {
          String own = status.equals("P") && random.nextBoolean() ? "P" : "F";
          reports.add(report(reports.size(), status, describedAnyhow(value, own, random)));
        }
      }
      boolean isWithdrawn = false;
      for (int left = random.nextInt(1, 4); left > 0 && !isWithdrawn; left--) {
        isWithdrawn = random.nextInt(4) == 0;
        value += isWithdrawn ? 0 : random.nextInt(2);
        reports.add(
            report(
                reports.size(),
                random.nextBoolean() ? "C" : "F",
                describedAnyhow(value, isWithdrawn ? "W" : "C", random)));
      }
      if (random.nextBoolean()) {
        Collections.shuffle(reports, random);
      }
      chat = new PaperChat();

      post(reports.toArray(String[]::new));

      String last = isWithdrawn ? "WITHDRAWN" : "Potassium: " + value;
      assertThat(standing()).as("seed %d", seed).contains(last);
      assertThat(standing().replaceAll(".*\n" + Pattern.quote(Draft.IN_DOUBT), "").lines())
          .as("seed %d:%n%s", seed, standing())
          .filteredOn(it -> it.startsWith("Potassium"))
          .allMatch(it -> it.contains(last));
    }
  }

  @Test
  void aCorrectionThatComesBeforeItsOwnSampleCostsNoOtherInTheEnd() throws Exception {
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      List<Written> reports = new ArrayList<>();
      int samples = 2 + seed % 2;
      for (int i = 0; i <= samples; i++) {
        String rest = i < samples ? "F|||20270108070" + i : "C";
        String text = report(i, rest.substring(0, 1), "Glucose||10%d||||||%s".formatted(i, rest));
        reports.add(new Written(text, "7N", List.of("Glucose: 10" + i)));
      }
      chat = new PaperChat();
      chat.mishaps = random;

      deliverAtRandom(reports, random, seed);

      assertThat(valuesIn("7N"))
          .as("seed %d", seed)
          .isEqualTo(reports.stream().map(it -> it.values.getFirst()).toList());
      assertThat(standing().replaceAll(".*\n" + Pattern.quote(Draft.IN_DOUBT), ""))
          .as("seed %d", seed)
          .doesNotContain("Glucose");
    }
  }

  /** One measurement, whose group, time and site come and go. */
  private static String describedAnyhow(int value, String status, Random random) {
    return "Potassium|%s|%d|||HH|||%s|||%s||||||%s"
        .formatted(
            random.nextInt(5) == 0 ? "1" : "",
            value,
            status,
            List.of("", "202701080845", "202701080855").get(random.nextInt(3)),
            random.nextInt(5) == 0 ? "Arm" : "");
  }

  private List<Written> write(Random random) {
    List.of(values, statuses, knownWhileThere).forEach(Map::clear);
    List<Written> reports = new ArrayList<>();
    String ward = WARDS.getFirst();
    int count = random.nextInt(2, 7);
    while (reports.size() < count) {
      ward = random.nextInt(3) == 0 ? WARDS.get(random.nextInt(WARDS.size())) : ward;
      List<String> results = new ArrayList<>();
      List<String> sent = new ArrayList<>();
      for (String analyte : ANALYTES.stream().filter(_ -> random.nextBoolean()).toList()) {
        boolean wasFinal = !statuses.getOrDefault(analyte, "P").equals("P");
        statuses.put(analyte, wasFinal ? "C" : random.nextBoolean() ? "P" : "F");
        int value = 100 + reports.size();
        values.put(analyte, analyte + ": " + value);
        sent.add(values.get(analyte));
        results.add(
            "%s||%d|||%s|||%s"
                .formatted(
                    analyte, value, random.nextInt(4) == 0 ? "HH" : "", statuses.get(analyte)));
      }
      if (!results.isEmpty()) {
        String text =
            report(
                reports.size(), random.nextInt(4) == 0 ? "A" : "", results.toArray(String[]::new));
        reports.add(new Written(text.replace("7N", ward), ward, sent));
        knownWhileThere.put(ward, Set.copyOf(values.keySet()));
      }
    }
    return reports;
  }

  private void deliverAtRandom(List<Written> reports, Random random, int seed)
      throws InterruptedException {
    List<Written> unanswered = new ArrayList<>(reports);
    for (int tries = 0; !unanswered.isEmpty(); tries++) {
      assertThat(tries).as("seed %d", seed).isLessThan(2000);
      Written report = reports.get(random.nextInt(reports.size()));
      try {
        post(report.text);
        unanswered.remove(report);
        assertThat(chat.saved)
            .filteredOn(it -> it.ward().equals(PaperChat.idOf(report.ward)))
            .flatMap(it -> valuesOf(it.text()))
            .as("what can be read once it is accepted, seed %d", seed)
            .containsAll(report.values);
      } catch (Rejection | PaperChat.Crash _) {
        if (random.nextBoolean()) {
          chat.settle();
        }
      }
    }
  }

  private void assertTrue(int seed) {
    for (String ward : WARDS) {
      assertThat(valuesIn(ward))
          .as("%s, seed %d", ward, seed)
          .doesNotHaveDuplicates()
          .isSubsetOf(values.values())
          .containsAll(
              knownWhileThere.getOrDefault(ward, Set.of()).stream().map(values::get).toList());
      assertThat(chat.standingIn(ward))
          .as("%s, seed %d", ward, seed)
          .allMatch(it -> it.urgent() || !it.text().contains("CRITICAL"))
          .noneMatch(
              it -> it.text().contains(Draft.IN_DOUBT) || it.text().contains(Draft.TOO_LATE));
    }
    assertThat(chat.notes.values())
        .noneMatch(it -> new String(it, ISO_8859_1).matches("(?s).*(Okafor|Sodium).*"));
  }

  private List<String> valuesIn(String ward) {
    return standingIn(ward).stream().flatMap(it -> valuesOf(it).stream()).sorted().toList();
  }

  private static List<String> valuesOf(String text) {
    return VALUE.matcher(text).results().map(MatchResult::group).toList();
  }
}

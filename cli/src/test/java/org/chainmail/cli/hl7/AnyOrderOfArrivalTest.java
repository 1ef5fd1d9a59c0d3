package org.chainmail.cli.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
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

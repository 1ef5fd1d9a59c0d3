package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.chainmail.client.content.OtherReport;
import org.chainmail.client.content.ReportLabel;
import org.chainmail.client.content.ReportLabel.Status;
import org.chainmail.connectors.hl7.PaperChat.Sent;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The reports of several orders come in any order, to any ward, with repeats, refusals and crashes.
 * Each call of {@link #post} is a new start of the listener.
 */
class AnyOrderOfArrivalTest extends Laboratory {
  private static final List<String> WARDS = List.of("7N", "ICU", "ED");

  /** OBR-25 and OBX-11, and what they come to. */
  private static final List<Map.Entry<String, Status>> STATUSES =
      List.of(
          Map.entry("P,P", Status.PRELIMINARY),
          Map.entry("F,F", Status.FINAL),
          Map.entry(",", Status.UNSTATED),
          Map.entry("C,C", Status.CORRECTED),
          Map.entry("F,W", Status.WITHDRAWN),
          Map.entry("X,X", Status.CANCELLED));

  private record Written(String message, int order, String ward, ReportLabel label, String value) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachIsPostedWholeAndOnceAndMarkedWithItsOrdersOthersAlone(boolean forgets) throws Exception {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      chat = new PaperChat();
      chat.mishaps = random;
      chat.mayRepeat = forgets;
      List<Written> reports = write(random);

      deliver(reports, random, forgets);

      for (String ward : WARDS) {
        for (Written report : reports) {
          check(report, ward, reports, "%s in %s, seed %d".formatted(report.value, ward, seed));
        }
      }
      assertThat(chat.notes.values())
          .noneMatch(it -> new String(it, ISO_8859_1).matches("(?s).*(Okafor|Sodium).*"));
    }
  }

  /** The third order has the first's number, and another patient. */
  private List<Written> write(Random random) {
    List<Written> reports = new ArrayList<>();
    for (int minute = random.nextInt(2, 9); minute > 0; minute--) {
      int order = Math.max(0, random.nextInt(5) - 2);
      var status = STATUSES.get(random.nextInt(STATUSES.size()));
      String[] codes = status.getKey().split(",", -1);
      String ward = WARDS.get(Math.max(0, random.nextInt(4) - 1));
      String flag = random.nextInt(4) == 0 ? "HH" : "";
      String message =
          report(
                  minute,
                  codes[0],
                  "K||10%d|||%s|||%s".formatted(minute, flag, codes[1]),
                  "Sodium||139")
              .replace("7N", ward)
              .replace("A1", order == 1 ? "A2" : "A1")
              .replace("H123||Okafor", order == 2 ? "H9||Lind" : "H123||Okafor");
      var label = new ReportLabel(status.getValue(), "2027-01-08 09:0" + minute);
      reports.add(new Written(message, order, ward, label, "K: 10" + minute));
    }
    return reports;
  }

  /** Notes are put back only with nothing on its way, since the outbox would go back with them. */
  private void deliver(List<Written> reports, Random random, boolean forgets)
      throws InterruptedException {
    List<Written> unanswered = new ArrayList<>(reports);
    List<Map<String, byte[]>> copies = new ArrayList<>();
    for (int tries = 0; !unanswered.isEmpty(); tries++) {
      assertThat(tries).isLessThan(5000);
      copies.add(Map.copyOf(chat.notes));
      if (forgets && random.nextInt(8) == 0) {
        chat.settle();
        chat.notes.clear();
        chat.notes.putAll(copies.get(random.nextInt(copies.size())));
      }
      Written report = reports.get(random.nextInt(reports.size()));
      try {
        post(report.message);
        unanswered.remove(report);
        assertThat(copiesOf(report, report.ward)).as("once it is accepted").isNotEmpty();
      } catch (Rejection | PaperChat.Crash _) {
        if (random.nextBoolean()) {
          chat.settle();
        }
      }
    }
    chat.settle();
  }

  private void check(Written report, String ward, List<Written> all, String which) {
    List<Written> ofItsOrder = all.stream().filter(it -> it.order == report.order).toList();
    boolean isSentHere = ofItsOrder.stream().anyMatch(it -> it.ward.equals(ward));
    assertThat(copiesOf(report, ward)).as(which).hasSizeLessThanOrEqualTo(isSentHere ? 1 : 0);
    for (Sent copy : copiesOf(report, ward)) {
      assertThat(copy.text()).as(which).contains("Sodium: 139");
      assertThat(copy.content().corrects()).as(which).isEmpty();
      assertThat(copy.urgent() || !copy.text().contains("CRITICAL")).as(which).isTrue();
      assertThat(chat.marksOn(copy).stream().map(this::describe))
          .as(which)
          .containsExactlyInAnyOrderElementsOf(
              ofItsOrder.stream()
                  .filter(it -> !it.equals(report))
                  .map(it -> it.label + " " + copiesOf(it, ward).stream().findAny().map(Sent::id))
                  .toList());
    }
  }

  private String describe(OtherReport mark) {
    return mark.label() + " " + mark.at().map(it -> chat.saved.get((int) it.place().index()).id());
  }

  private List<Sent> copiesOf(Written report, String ward) {
    return chat.standingIn(ward).stream().filter(it -> it.text().contains(report.value)).toList();
  }
}

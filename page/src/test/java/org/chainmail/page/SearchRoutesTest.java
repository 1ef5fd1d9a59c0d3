package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.grack.nanojson.JsonObject;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.device.content.MessageSearch;
import org.junit.jupiter.api.Test;

class SearchRoutesTest extends WritingTest {
  @Test
  void aMatchInWritingWithoutSpacesIsMarkedOrElseCanBeScrolledTo() {
    send(1, "患者夜间情况稳定".repeat(60) + "对青霉素过敏" + "继续观察".repeat(60), Map.of());

    send(2, "患者夜间情况稳定".repeat(30) + "对青霉素过敏" + "继续观察".repeat(30), Map.of());

    List<JsonObject> hits = objects(search("青霉素"), "hits").toList();

    assertThat(hits.getLast().getString("sought")).isEqualTo("青霉素");
    JsonObject hit = hits.getFirst();
    JsonObject mark = objects(hit, "marks").findFirst().orElseThrow();
    String excerpt = hit.getObject("excerpt").getString("text");
    assertThat(excerpt.substring(mark.getInt("start"), mark.getInt("end"))).isEqualTo("青霉素");
  }

  @Test
  void aRaisedPointAndPersianLettersAreFoundByTheirTwins() {
    String arabic = "كريم";
    String persian = "کریم";
    send(1, "digoxin 0·25 mg for " + arabic, Map.of());
    send(2, "digoxin 0.25 mg for " + persian, Map.of());

    for (String typed : List.of("0.25", "0·25", arabic, persian)) {
      assertThat(objects(search(typed), "hits")).as(typed).hasSize(2);
    }
    assertThat(search("025").getArray("hits")).isEmpty();
  }

  @Test
  void aHospitalNumberIsFoundHoweverItIsSpaced() {
    Content tagged = Content.of("K 2.9").about(new Patient("Jane Doe", "943 476 5919"));
    String title = Patient.retitled("Bed 4", tagged.patient());

    for (String typed : List.of("9434765919", "943-476-5919", "jane 943 476 5919")) {
      assertThat(new MessageSearch(_ -> null, List.of(), typed).matches(title)).isTrue();
    }
    assertThat(new MessageSearch(_ -> null, List.of(), "9434765918").matches(title)).isFalse();
  }

  @Test
  void whatWaitsForItsKeyCountsAsNotSearched() {
    send(1, "allergic to penicillin", Map.of());
    nurse.cutOff();
    doctor.cutOff();
    nurse = hospital.enrol("nurse");

    JsonObject found = search("penicillin");

    assertThat(found.getArray("hits")).isEmpty();
    assertThat(found.getBoolean("complete")).isFalse();
  }

  @Test
  void aDeviceThatHasNotCaughtUpDoesNotSayThatThereIsNoMatch() {
    assertThat(search("penicillin").getBoolean("complete")).isTrue();
    nurse.cutOff();
    doctor.post(at + "send", Map.of("text", "allergic to penicillin", "seen", 0));

    JsonObject found = search("penicillin");

    assertThat(found.getBoolean("complete")).isFalse();
    assertThat(found.getBoolean("behind")).isTrue();
  }

  private JsonObject search(String text) {
    return nurse.get("search?seconds=1&text=" + URLEncoder.encode(text, StandardCharsets.UTF_8));
  }
}

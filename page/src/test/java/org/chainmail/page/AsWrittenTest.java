package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.grack.nanojson.JsonObject;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.chainmail.device.PageWard.User;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two devices of one author correct, retag, withdraw and resend at random, through outages. */
class AsWrittenTest extends WritingTest {
  private static final List<String> PATIENTS = List.of("", "Jane Doe", "John Roe");

  /** What a box showed as Send was pressed. */
  private record Box(String patient, boolean mentions, boolean urgent) {}

  private final List<User> devices = List.of(nurse, hospital.enrol("nurse"));
  private final Map<User, JsonObject> begun = new HashMap<>();
  private final Map<String, Box> boxes = new HashMap<>();

  /** By each version's text, the texts of those that its author knew of. */
  private final Map<String, Set<String>> known = new HashMap<>();

  private long first;
  private int sends;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyVersionIsWhatABoxShowedAndReplacesOneThatItsAuthorSaw(long seed) {
    Random chance = new Random(seed);
    for (int round = 0; round < 4; round++) {
      String text = write(nurse, new Box("Jane Doe", true, false), Map.of());
      known.put(text, Set.of());
      hospital.pass(Duration.ofSeconds(10));
      first = rows().getLast().getLong("index");
      begun.clear();
      for (int step = 0; step < 40; step++) {
        act(devices.get(chance.nextInt(2)), chance);
        hospital.pass(Duration.ofSeconds(chance.nextInt(3)));
        check();
      }
      devices.forEach(User::reconnect);
      hospital.pass(Duration.ofSeconds(40));
      check();
      devices.forEach(device -> onOutbox(device, "discard"));
    }
    assertThat(doctor.texts()).filteredOn(it -> it.contains("[corrects")).hasSizeGreaterThan(4);
  }

  private void act(User device, Random chance) {
    int action = chance.nextInt(20);
    if (action < 3) {
      device.cutOff();
    } else if (action < 6) {
      device.reconnect();
    } else if (action < 10) {
      onOutbox(device, action < 7 ? "cancel" : "resend");
    } else if (action == 10 && chance.nextBoolean()) {
      device.post(at + "withdraw", Map.of("conversation", "" + ward, "index", first, "seen", 0));
    } else if (begun.containsKey(device)) {
      correct(device, begun.remove(device), chance);
    } else {
      begun.put(device, device.get(at + "latest?index=" + first));
    }
  }

  private void onOutbox(User device, String verb) {
    for (JsonObject send : objects(pageOf(device).getObject("detail"), "outgoing").toList()) {
      device.post(at + verb, Map.of("send", send.get("id"), "seen", 0));
    }
  }

  private void correct(User device, JsonObject base, Random chance) {
    if (base.getBoolean("withdrawn")) {
      return;
    }
    JsonObject standing = base.getObject("standing");
    Box kept = boxOf(base);
    Box changed =
        new Box(
            PATIENTS.get(chance.nextInt(3)),
            chance.nextBoolean(),
            kept.urgent || chance.nextInt(4) == 0);
    Map<String, ?> cites =
        Map.of("kind", "correction", "index", standing.get("index"), "after", base.get("after"));
    String text = write(device, chance.nextBoolean() ? kept : changed, Map.of("cites", cites));
    Set<String> seen = new HashSet<>(known.get(base.getString("text")));
    seen.add(base.getString("text"));
    seen.add(standing.getString("text").replaceFirst(".*] ", ""));
    known.put(text, seen);
  }

  private String write(User device, Box box, Map<String, ?> more) {
    String text = ++sends + " mg";
    Map<String, Object> message = new HashMap<>(more);
    message.putAll(Map.of("id", id(sends * 1000), "text", text, "urgent", box.urgent, "seen", 0));
    message.put("mentions", box.mentions ? List.of(Map.of("user", "doctor")) : List.of());
    if (!box.patient.isEmpty()) {
      message.put("patient", Map.of("name", box.patient, "number", "1"));
    }
    boxes.put(text, box);
    device.post(at + "send", message);
    return text;
  }

  private void check() {
    List<JsonObject> versions = rows().stream().filter(it -> it.getLong("index") >= first).toList();
    JsonObject last = versions.getLast();
    assertThat(last.get("current")).isNull();
    if (last.getBoolean("withdrawn") || versions.size() == 1) {
      return;
    }
    assertThat(boxOf(last)).isEqualTo(boxes.get(last.getString("text")));
    assertThat(known.get(last.getString("text")))
        .contains(versions.get(versions.size() - 2).getString("text"));
  }

  private static Box boxOf(JsonObject shown) {
    return new Box(
        shown.getObject("patient", new JsonObject()).getString("name", ""),
        !shown.getArray("mentions").isEmpty(),
        shown.getBoolean("urgent"));
  }

  private List<JsonObject> rows() {
    return objects(pageOf(doctor), "rows").filter(it -> it.get("kind").equals("message")).toList();
  }

  private JsonObject pageOf(User device) {
    return device.get(at + "page?from=0&through=500");
  }
}

package org.chainmail.page;

import com.grack.nanojson.JsonObject;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.chainmail.client.SendId;
import org.chainmail.device.PageWard;
import org.chainmail.device.PageWard.User;
import org.chainmail.protocol.ConversationId;

/** Gives each test a ward of two, and verbs for what the nurse's page asks of her device. */
abstract class WritingTest {
  /** An urgent message first tries to reach the authority, and this ward has none. */
  static final Duration WITHOUT_AUTHORITY = Duration.ofSeconds(5);

  final PageWard hospital = new PageWard();
  final User doctor = hospital.enrol("doctor");
  User nurse = hospital.enrol("nurse");
  final ConversationId ward = hospital.found(doctor, nurse);
  final String at = "conversations/" + ward + "/";

  static String id(int number) {
    return new SendId(0, number).toString();
  }

  static Map<String, Object> file(String name, int size) {
    return Map.of("key", "key-" + name.hashCode(), "name", name, "type", "", "size", size);
  }

  /** With all that is in the ward on her screen. */
  String send(int number, String text, Map<String, ?> more) {
    Map<String, Object> message = new HashMap<>(seen());
    message.putAll(more);
    message.putAll(Map.of("id", id(number), "text", text));
    return nurse.post(at + "send", message);
  }

  String keepDraft(String key, int number, String contents, List<?> files) {
    return nurse.post(
        at + "draft", Map.of("draft", key, "id", id(number), "contents", contents, "files", files));
  }

  String givePiece(Map<String, Object> file, int offset, int bytes) {
    return nurse.post("file-piece?key=" + file.get("key") + "&offset=" + offset, new byte[bytes]);
  }

  void sendAgain(String id, Map<String, ?> more) {
    Map<String, Object> asked = new HashMap<>(seen());
    asked.putAll(more);
    asked.put("send", id);
    nurse.post(at + "resend", asked);
  }

  List<String> drafts() {
    return objects(nurse.get("drafts"), "all").map(draft -> draft.getString("contents")).toList();
  }

  /** Each as its state, its text and any reason. */
  List<String> outbox() {
    return outgoing()
        .map(
            it ->
                "%s: %s. %s".formatted(it.get("state"), it.get("text"), it.getString("reason", "")))
        .map(String::strip)
        .toList();
  }

  Stream<JsonObject> outgoing() {
    return objects(page().getObject("detail"), "outgoing");
  }

  JsonObject page() {
    return nurse.get(at + "page?from=0&through=100");
  }

  static Stream<JsonObject> objects(JsonObject holder, String name) {
    return holder.getArray(name).stream().map(JsonObject.class::cast);
  }

  private Map<String, Object> seen() {
    long head = page().getLong("through");
    return Map.of("seen", head, "saw", List.of(Map.of("from", 0, "through", head)));
  }
}

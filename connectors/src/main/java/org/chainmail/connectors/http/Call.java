package org.chainmail.connectors.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Attachment;
import org.chainmail.connectors.pipe.PipeRequest;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.http.HttpService;

/**
 * A request that fits its route.
 *
 * @param id what its key means to the device
 */
record Call(Route route, ObjectNode fields, Optional<SendId> id) {
  static final String KEY = "Idempotency-Key";
  static final int KEY_CHARS = 255;

  /** The device compares these with what it sent, so nothing of them need outlast an erasure. */
  private static final Set<String> CONTENT =
      Set.of("text", "title", "patient", "patient_number", "file_name", "file_data");

  static Call of(Route route, HttpService.Request http) {
    String body =
        http.body()
            .orElseThrow(
                () -> Problem.BAD_REQUEST.because("The body is cut short, or is not UTF-8."));
    String json = body.startsWith("\uFEFF") ? body.substring(1) : body;
    ObjectNode fields = PipeRequest.objectIn(json.isBlank() ? "{}" : json).removeNulls();
    check(route, fields);
    return new Call(
        route,
        fields,
        route.takesKey() ? Optional.of(idOf(http.headers().getAll(KEY))) : Optional.empty());
  }

  private static void check(Route route, ObjectNode fields) {
    List<String> allowed = route.fields();
    for (var field : fields.properties()) {
      if (!allowed.contains(field.getKey())) {
        throw Problem.BAD_REQUEST.because(
            "%s has no field \"%.40s\". It takes %s."
                .formatted(
                    route.op(),
                    field.getKey(),
                    allowed.isEmpty() ? "none" : String.join(", ", allowed)));
      }
    }
    for (String name : route.required()) {
      if (!fields.has(name)) {
        throw Problem.BAD_REQUEST.because("The request lacks \"" + name + "\".");
      }
    }
    String file = fields.path("file_data").asText();
    if (file.length() > Attachment.MAX_BYTES
        && CharMatcher.anyOf("=\r\n").negate().countIn(file) * 3L / 4 > Attachment.MAX_BYTES) {
      throw Problem.TOO_LARGE.because("A file is " + Attachment.MAX_BYTES + " bytes at most.");
    }
  }

  private static SendId idOf(List<String> keys) {
    if (keys.size() != 1 || keys.getFirst().isEmpty() || keys.getFirst().length() > KEY_CHARS) {
      throw Problem.BAD_REQUEST.because(
          "This needs one %s header of 1 to %d characters, so that it can be repeated safely."
              .formatted(KEY, KEY_CHARS));
    }
    return SendId.startOf(Hash.digest((KEY + ": " + keys.getFirst()).getBytes(UTF_8)).bytes());
  }

  PipeRequest toRequest(String ref) {
    ObjectNode all = fields.deepCopy().put("op", route.op().toString()).put("ref", ref);
    id.ifPresent(it -> all.put("id", it.toString()));
    return PipeRequest.of(all);
  }

  int fileChars() {
    return fields.path("file_data").asText().length();
  }

  /** Of the operation and its fields, in any order. Of its content, only that it is there. */
  HashCode outline() {
    Hasher hasher = Hashing.sha256().newHasher().putString(route.op().toString(), UTF_8);
    for (String name : fields.properties().stream().map(it -> it.getKey()).sorted().toList()) {
      JsonNode value = fields.get(name);
      hasher.putString("\n" + name + (CONTENT.contains(name) ? "" : ":" + value), UTF_8);
    }
    return hasher.hash();
  }
}

package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.wire.Ports;

/** A running {@code serve}. Each of its answers must be as its OpenAPI document says. */
final class Served {
  static final ObjectMapper JSON = new ObjectMapper();
  static final String TOKEN = "all".repeat(11);

  record Answer(int status, JsonNode body) {
    String text(String field) {
      return body.path(field).asText();
    }

    /** Its status, and why if it was not done. */
    String brief() {
      return (status + " " + text("cause") + text("reason")).strip();
    }
  }

  final String url;
  final Path tokens;
  final JsonNode document;
  final Set<String> pathsDone = ConcurrentHashMap.newKeySet();
  private final HttpClient http = HttpClient.newHttpClient();
  private final Ward ward;
  private final String device;
  private final String[] words;
  Typed process;

  Served(Ward ward, String device, String... options) throws IOException {
    this.ward = ward;
    this.device = device;
    int port = Ports.free();
    url = "http://localhost:" + port;
    tokens = Files.writeString(ward.home(device + ".tokens"), TOKEN + " read send manage\n");
    words =
        Stream.concat(
                Stream.of("serve", "--port=" + port, "--tokens=" + tokens), Stream.of(options))
            .toArray(String[]::new);
    start();
    document = exchange(request("openapi.json").build()).body;
  }

  void start() {
    process = ward.as(device, words);
    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(() -> assertThat(process.out()).as(process.err()).contains("Serving"));
  }

  HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create(url + "/v1/" + path))
        .header("Authorization", "Bearer " + TOKEN);
  }

  /** The fields are written with single quotes. */
  HttpRequest.Builder request(String op, String key, String fields) {
    return request(op)
        .header("Idempotency-Key", key)
        .POST(HttpRequest.BodyPublishers.ofString("{" + fields.replace('\'', '"') + "}"));
  }

  Answer post(String op, String key, String fields) {
    return send(request(op, key, fields));
  }

  /** As the manual says, it repeats the request until the answer is final. */
  Answer settle(String op, String key, String fields) {
    return await()
        .atMost(Typed.PATIENCE)
        .pollInSameThread()
        .until(() -> post(op, key, fields), it -> it.status != 202 && it.status < 500);
  }

  JsonNode done(String op, String fields) {
    Answer answer = settle(op, UUID.randomUUID().toString(), fields);
    assertThat(answer.status).as("%s: %s", op, answer).isEqualTo(200);
    return answer.body;
  }

  Answer get(String path) {
    return send(request(path));
  }

  /** Through the first event that is wanted. */
  List<JsonNode> eventsUntil(String after, Predicate<JsonNode> isWanted) {
    List<JsonNode> all = new ArrayList<>();
    await()
        .atMost(Typed.PATIENCE)
        .pollInSameThread()
        .untilAsserted(
            () -> {
              String position = all.isEmpty() ? after : all.getLast().get("position").asText();
              get("events?wait=5&after=" + position).body.get("events").forEach(all::add);
              assertThat(all).anyMatch(isWanted);
            });
    return all.subList(0, all.indexOf(all.stream().filter(isWanted).findFirst().orElseThrow()) + 1);
  }

  Answer send(HttpRequest.Builder builder) {
    HttpRequest request = builder.build();
    Answer answer = exchange(request);
    String path = request.uri().getPath();
    JsonNode responses =
        document
            .get("paths")
            .path(path)
            .valueStream()
            .findAny()
            .map(it -> it.get("responses"))
            .orElse(null);
    if (responses != null && responses.has("" + answer.status)) {
      assertFits(
          answer.body,
          responses.at("/" + answer.status + "/content/application~1json/schema"),
          path);
      if (answer.status == 200) {
        pathsDone.add(path);
      }
    } else {
      assertFits(answer.body, "Error");
    }
    return answer;
  }

  private Answer exchange(HttpRequest request) {
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      return new Answer(response.statusCode(), JSON.readTree(response.body()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  void assertFits(JsonNode value, String schema) {
    assertFits(value, document.at("/components/schemas/" + schema), schema);
  }

  /** Stricter than OpenAPI, since a field that the document lacks is a fault too. */
  private void assertFits(JsonNode value, JsonNode schema, String where) {
    assertThat(schema.isObject()).as("%s is in the document", where).isTrue();
    if (value.isNull()) {
      assertThat(schema.path("nullable").asBoolean()).as("%s may be null", where).isTrue();
    } else if (schema.has("$ref") || schema.has("allOf")) {
      assertFits(value, document.at(schema.findValue("$ref").asText().substring(1)), where);
    } else {
      assertThat(typeOf(value)).as(where).isEqualTo(schema.get("type").asText());
      if (schema.path("format").asText().equals("date-time")) {
        assertThat(Instant.parse(value.asText())).isNotNull();
      }
      schema
          .path("required")
          .forEach(it -> assertThat(value.has(it.asText())).as("%s has %s", where, it).isTrue());
      value.forEachEntry(
          (name, field) ->
              assertFits(field, schema.path("properties").path(name), where + "." + name));
      if (value.isArray()) {
        value.forEach(it -> assertFits(it, schema.get("items"), where + "[]"));
      }
    }
  }

  private static String typeOf(JsonNode value) {
    return switch (value.getNodeType()) {
      case ARRAY -> "array";
      case BOOLEAN -> "boolean";
      case NUMBER -> "integer";
      case STRING -> "string";
      default -> "object";
    };
  }
}

package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One author's programs correct her corrections from two devices, through an outage that ends with
 * a restore. What {@code pipe} says stands must be what she last wrote. The simulation draws many
 * more such stories in {@code VersionsModelTest}, but cannot run a command.
 */
@Tag("release")
class VersionsModelIT {
  private static final List<String> HERS = List.of("doctor", "phone");
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  /** What stands of one message. */
  private static final class Line {
    String words;
    String file = "";
    boolean urgent;
  }

  private record Saved(String words, String part, long index) {}

  private final Random dice = new Random(Long.getLong("versions.seed", 1));
  private final Map<String, Line> lines = new HashMap<>();
  private final List<Saved> saved = new ArrayList<>();
  @TempDir Path folder;
  private Ward ward;
  private String first;

  @Test
  void aFollowAgreesWithWhatTheAuthorLastWrote() throws IOException {
    try (Ward started = new Ward(folder)) {
      ward = started;
      ward.up();
      ward.enroll("doctor", "nurse");
      ward.onCluster("enroll", "doctor", "--home", ward.home("phone").toString()).succeeds();
      first = ward.create("doctor", "Ward 7", "nurse");
      writeOnline(12);
      HERS.forEach(device -> ward.read(device, first));
      check("nurse");

      NODES.forEach(node -> ward.onCluster("cluster", "backup", node, node + "-backup").succeeds());
      ward.onCluster("down").succeeds();
      for (int i = 0; i < 4; i++) {
        String request = draw(/* uploads= */ false).toString();
        ward.as(HERS.get(i % 2), "pipe", "--wait=1")
            .input(List.of(request))
            .exitsWith(Exit.PENDING);
      }
      for (String node : NODES) {
        Path data = ward.dir().resolve(node).resolve("data");
        Files.move(data, folder.resolve(node + "-lost"));
        Files.move(folder.resolve(node + "-backup"), data);
      }
      ward.up();
      ward.onCluster("cluster", "resume").succeeds();
      // So that some land after what was written later.
      HERS.reversed().forEach(device -> ward.as(device, "outbox", first).succeeds());
      check("nurse");

      writeOnline(8);
      check("nurse");
    }
  }

  private void writeOnline(int count) throws IOException {
    List<Typed> pipes = HERS.stream().map(device -> ward.as(device, "pipe")).toList();
    for (int i = 0; i < count; i++) {
      ObjectNode request = draw(/* uploads= */ true);
      String words = request.get("text").asText();
      Typed pipe = pipes.get(dice.nextInt(2)).input(List.of(request.toString()));
      JsonNode answer = awaitEvents(pipe, "ref", words, 1).getFirst();
      assertThat(answer.path("outcome").asText()).as("%s", answer).isEqualTo("saved");
      saved.add(
          new Saved(words, answer.get("conversation").asText(), answer.get("index").asLong()));
    }
    pipes.forEach(Typed::succeeds);
  }

  private ObjectNode draw(boolean uploads) throws IOException {
    String words = "dose " + lines.size();
    ObjectNode request = JsonNodeFactory.instance.objectNode().put("op", "send");
    request.put("ref", words).put("text", words).put("conversation", first).put("expiry", 3600);
    Line line = new Line();
    if (!saved.isEmpty() && dice.nextInt(4) > 0) {
      Saved cited = saved.get(dice.nextInt(saved.size()));
      request.put("conversation", cited.part).put("correct", cited.index);
      line = lines.get(cited.words);
    }
    if (uploads && dice.nextInt(3) == 0) {
      line.file = "file" + lines.size();
      request.put("file", Files.writeString(folder.resolve(line.file), words).toString());
    }
    if (dice.nextInt(6) == 0) {
      line.urgent = true;
      request.put("urgent", true);
    }
    line.words = words;
    lines.put(words, line);
    return request;
  }

  private void check(String reader) {
    // A follow tells of a version as it stood when it was printed.
    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(() -> assertThat(ward.read(reader, first)).hasSize(lines.size()));
    String follow = "{\"op\":\"follow\",\"conversation\":\"%s\"}".formatted(first);
    Typed pipe = ward.as(reader, "pipe").input(List.of(follow));
    List<JsonNode> versions = awaitEvents(pipe, "event", "message", lines.size());
    pipe.succeeds();

    Map<String, JsonNode> byPlace = new HashMap<>();
    versions.forEach(it -> byPlace.put(it.get("conversation").asText() + it.get("index"), it));
    assertThat(byPlace).hasSameSizeAs(versions).hasSameSizeAs(lines);
    for (JsonNode version : versions) {
      Line line = lines.get(version.get("body").asText());
      String part = version.path("corrected_in").asText(version.get("conversation").asText());
      JsonNode by = version.get("corrected_by");
      JsonNode standing = by.isNull() ? version : byPlace.get(part + by);
      assertThat(standing.get("body").asText()).as("%s", version).isEqualTo(line.words);
      assertThat(standing.get("corrected_by").isNull()).as("%s", standing).isTrue();
      assertThat(standing.has("may_be_corrected")).as("%s", standing).isFalse();
      assertThat(standing.path("file").path("name").asText()).isEqualTo(line.file);
      assertThat(standing.get("urgent").asBoolean()).as(line.words).isEqualTo(line.urgent);
    }
  }

  private static List<JsonNode> awaitEvents(Typed pipe, String field, String value, int count) {
    return await()
        .atMost(Typed.PATIENCE)
        .until(
            () ->
                pipe.lines().stream().filter(it -> it.path(field).asText().equals(value)).toList(),
            found -> found.size() >= count);
  }
}

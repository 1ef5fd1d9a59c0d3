package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HexFormat;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Extension;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a later release writes is never misread, wherever it is printed. */
@Tag("release")
class FormsIT extends SharedWard {

  @BeforeAll
  static void enroll() {
    ward.enroll("doctor", "nurse");
  }

  @Test
  void aPostThatCannotBeReadPutsItsAuthorsOrdersInDoubt() throws IOException {
    String chat = ward.create("doctor", "Bed 4", "nurse");
    ward.as("doctor", "send", chat, "give 10 mg").succeeds();
    post(chat, new Payload("vitals", new byte[] {9}));
    assertThat(ward.as("nurse", "read", chat).succeeds().out()).doesNotContain("MAY");

    post(chat, new Payload("post/9", new byte[] {9}));

    assertThat(printouts(chat))
        .allSatisfy(
            text ->
                assertThat(text)
                    .containsSubsequence("MAY HAVE BEEN CORRECTED", "give 10 mg", "MAY BE URGENT"));
    assertThat(listings(chat, 3))
        .allSatisfy(
            lines -> {
              assertThat(lines.getFirst().path("may_be_corrected").asBoolean()).isTrue();
              assertThat(lines.getLast().path("may_be_urgent").asBoolean()).isTrue();
            });
  }

  @Test
  void theCoreOfALaterPostCorrectsAndCallsAndTheRestIsAskedFor() throws IOException {
    String chat = ward.create("doctor", "Bed 5", "nurse");
    JsonNode order = ward.as("doctor", "send", chat, "give 10 mg", "--json").succeeds().line();
    Citation cited =
        new Citation(
            Citation.Kind.CORRECTION,
            order.get("index").asLong(),
            Hash.of(HexFormat.of().parseHex(order.get("hash").asText())));
    Content correction =
        Content.of("give 2 mg").asUrgent().citing(cited).with(Extension.of("tag", new byte[1]));

    post(chat, new Payload("post/4", correction.toPayload().bytes()));

    assertThat(printouts(chat))
        .allSatisfy(
            text ->
                assertThat(text)
                    .containsSubsequence(
                        "CORRECTED: #",
                        "give 10 mg",
                        "update to see all",
                        "[urgent]",
                        "give 2 mg"));
    assertThat(listings(chat, 2))
        .allSatisfy(
            lines -> {
              assertThat(lines.getFirst().get("corrected_by"))
                  .isEqualTo(lines.getLast().get("index"));
              assertThat(lines.getLast().path("incomplete").asBoolean()).isTrue();
            });
  }

  private static void post(String chat, Payload payload) {
    try (Device doctor = Device.at(ward.home("doctor")).open()) {
      var send = doctor.conversation(ConversationId.parse(chat)).send(payload, SendOptions.DEFAULT);
      assertThat(send.settled().join()).isInstanceOf(Outcome.Saved.class);
    }
  }

  /** Of {@code read}, a transcript and {@code audit}. */
  private static List<String> printouts(String chat) throws IOException {
    ward.as("nurse", "export", chat, chat + ".txt", "--transcript").succeeds();
    ward.as("nurse", "export", chat, chat, "--keys").succeeds();
    return List.of(
        ward.as("nurse", "read", chat).succeeds().out(),
        Files.readString(folder.resolve(chat + ".txt")),
        ward.onCluster("audit", chat, "--messages").succeeds().out());
  }

  /** Of {@code read}, {@code pipe} and {@code audit}, after {@link #printouts}. */
  private static List<List<JsonNode>> listings(String chat, int messages) {
    Typed pipe = ward.as("nurse", "pipe");
    pipe.input(List.of("{\"op\":\"follow\",\"conversation\":\"" + chat + "\"}"));
    await().atMost(Typed.PATIENCE).until(() -> messagesOf(pipe).size() == messages);
    return List.of(
        messagesOf(pipe.succeeds()),
        ward.read("nurse", chat),
        messagesOf(ward.onCluster("audit", chat, "--messages", "--json").succeeds()));
  }

  private static List<JsonNode> messagesOf(Typed command) {
    return command.lines().stream().filter(line -> line.has("sender")).toList();
  }
}

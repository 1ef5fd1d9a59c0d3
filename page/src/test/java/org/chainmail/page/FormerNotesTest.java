package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.junit.jupiter.api.Test;

class FormerNotesTest extends WritingTest {
  static byte[] draftsNote(ConversationId ward, String json) {
    return new Encoder()
        .list(List.of(json), (it, out) -> out.name(ward.toString()).blob(Notes.bytes(it)))
        .toBytes();
  }

  @Test
  void aDraftItsCorrectionAndItsFileAreMovedOnce() {
    String kept =
        """
        {"message": {"text": "see scan", "files": [{"key": "k", "name": "scan", "type": "", "size": 3}]},
         "correction": {"text": "5 mg", "files": []}}
        """;
    nurse.inStep(
        (device, _) -> {
          device.putNote("app/drafts", draftsNote(ward, kept));
          device.putNote("app/drafts/" + ward + "/k", new byte[3]);
        });

    nurse.restart();
    assertThat(drafts()).hasSize(2).anyMatch(it -> it.contains("see scan"));
    Map<String, Object> scan = Map.of("key", "k", "name", "scan", "type", "", "size", 3);
    send(1, "see scan", Map.of("draft", "message " + ward, "files", List.of(scan)));
    nurse.restart();

    assertThat(doctor.texts()).containsExactly("[file scan, 3 bytes] see scan");
    assertThat(drafts()).singleElement().asString().contains("5 mg");
  }

  @Test
  void anUploadCanBeSentAgain() {
    BiConsumer<SendId, Encoder> upload =
        (id, out) -> {
          ward.write(out).name("scan").u32(2).name("");
          Content.of("for bed 4").asUrgent().toPayload().write(out).blob(id.bytes()).bool(false);
        };
    nurse.inStep(
        (device, _) -> {
          Notes.put(device, "app/uploads", List.of(SendId.parse(id(1))), upload);
          device.putNote("app/uploads/" + id(1), new byte[3]);
        });

    nurse.restart();
    sendAgain(id(1), Map.of());
    hospital.pass(Duration.ofSeconds(5));

    assertThat(doctor.texts()).containsExactly("[urgent] [file scan, 3 bytes] for bed 4");
  }
}

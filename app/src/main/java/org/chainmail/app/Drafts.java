package org.chainmail.app;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.app.http.Call;
import org.chainmail.app.http.LoopbackServer;
import org.chainmail.client.Device;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * Keeps what the user has typed but not sent, under the same lock as the device's history. Only the
 * page knows what is in a draft.
 */
final class Drafts {
  private static final String NOTE = "app/drafts";
  private static final int DRAFT_BYTES = 1024 * 1024;

  private final Device device;
  private final Map<String, String> byConversation = new HashMap<>();

  Drafts(Device device) {
    this.device = device;
    Await.result(device.note(NOTE))
        .map(note -> Decoder.whole(note, "list of drafts", in -> in.list(Drafts::read)))
        .orElse(List.of())
        .forEach(draft -> byConversation.put(draft.getKey(), draft.getValue()));
  }

  void addTo(LoopbackServer server) {
    server.route("GET drafts", call -> call.answer(all()));
    server.route("POST conversations/{id}/draft", this::keep);
  }

  private void keep(Call call) throws IOException {
    put(
        ConversationId.parse(call.id()).toString(),
        new String(call.bytes(DRAFT_BYTES), StandardCharsets.UTF_8));
    call.done();
  }

  private synchronized Map<String, String> all() {
    return Map.copyOf(byConversation);
  }

  private synchronized void put(String conversation, String draft) {
    byConversation.compute(conversation, (_, _) -> draft.isEmpty() ? null : draft);
    Encoder note = new Encoder().list(List.copyOf(byConversation.entrySet()), Drafts::write);
    Await.result(device.putNote(NOTE, note.toBytes()));
  }

  private static Map.Entry<String, String> read(Decoder in) {
    return Map.entry(in.name(), new String(in.blob(), StandardCharsets.UTF_8));
  }

  private static void write(Map.Entry<String, String> draft, Encoder out) {
    out.name(draft.getKey()).blob(draft.getValue().getBytes(StandardCharsets.UTF_8));
  }
}

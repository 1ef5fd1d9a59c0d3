package org.chainmail.page;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * Keeps what the user has typed but not sent, under the same lock as the device's history. Only the
 * page knows what is in a draft.
 */
record Drafts(DeviceCore device) {
  static final String NOTE = "app/drafts";
  private static final int DRAFT_BYTES = 1024 * 1024;

  void addTo(Routes routes) {
    routes.add("GET drafts", call -> call.answer(all()));
    routes.post("draft", this::keep);
  }

  private void keep(ConversationCore conversation, Call call) {
    String draft = new String(call.request().bytes(DRAFT_BYTES), StandardCharsets.UTF_8);
    Map<String, String> all = all();
    all.compute(conversation.id().toString(), (_, _) -> draft.isEmpty() ? null : draft);
    device.putNote(NOTE, new Encoder().list(all.entrySet(), Drafts::write).toBytes());
    call.done();
  }

  /** By conversation. */
  private Map<String, String> all() {
    Map<String, String> all = new LinkedHashMap<>();
    device
        .note(NOTE)
        .map(note -> Decoder.whole(note, "list of drafts", in -> in.list(Drafts::read)))
        .orElse(List.of())
        .forEach(draft -> all.put(draft.getKey(), draft.getValue()));
    return all;
  }

  private static Map.Entry<String, String> read(Decoder in) {
    return Map.entry(in.name(), new String(in.blob(), StandardCharsets.UTF_8));
  }

  private static void write(Map.Entry<String, String> draft, Encoder out) {
    out.name(draft.getKey()).blob(draft.getValue().getBytes(StandardCharsets.UTF_8));
  }
}

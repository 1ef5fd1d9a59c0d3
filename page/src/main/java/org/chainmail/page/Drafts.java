package org.chainmail.page;

import com.google.common.base.Splitter;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * Keeps what the user has typed but not sent, under the same lock as the device's history. Only the
 * page knows what is in a draft.
 */
record Drafts(DeviceCore device) {
  static final String NOTE = "app/drafts";
  private static final int DRAFT_BYTES = 1024 * 1024;
  private static final Splitter KEYS = Splitter.on(',').omitEmptyStrings();

  void addTo(Routes routes) {
    routes.add("GET drafts", call -> call.answer(all()));
    routes.post("draft", this::keep);
    routes.post("draft-file", this::keepFile);
    routes.get("draft-file", this::file);
  }

  private void keep(ConversationCore conversation, Call call) {
    String draft = new String(call.request().bytes(DRAFT_BYTES), StandardCharsets.UTF_8);
    Map<String, String> all = all();
    all.compute(conversation.id().toString(), (_, _) -> draft.isEmpty() ? null : draft);
    device.putNote(NOTE, new Encoder().list(all.entrySet(), Drafts::write).toBytes());
    listFiles(conversation.id(), call.request().optionalText("files").orElse(""));
    call.done();
  }

  /** A draft names its files before they come, so none is ever left behind without one. */
  private void listFiles(ConversationId id, String keys) {
    List<String> before = fileKeys(id);
    List<String> now = KEYS.splitToList(keys);
    if (!now.equals(before)) {
      before.stream()
          .filter(key -> !now.contains(key))
          .forEach(key -> device.putNote(fileNote(id, key), new byte[0]));
      device.putNote(fileNote(id, ""), keys.getBytes(StandardCharsets.UTF_8));
    }
  }

  private void keepFile(ConversationCore conversation, Call call) {
    String key = call.request().text("key");
    if (!fileKeys(conversation.id()).contains(key)) {
      throw Problem.notFound("The draft has no such file.");
    }
    device.putNote(fileNote(conversation.id(), key), call.request().bytes(Request.MOST_BYTES));
    call.done();
  }

  /** No bytes if it never came. */
  private void file(ConversationCore conversation, Call call) {
    String note = fileNote(conversation.id(), call.request().text("key"));
    call.answerFile(device.note(note).orElse(new byte[0]));
  }

  private List<String> fileKeys(ConversationId id) {
    byte[] keys = device.note(fileNote(id, "")).orElse(new byte[0]);
    return KEYS.splitToList(new String(keys, StandardCharsets.UTF_8));
  }

  /** With no key, the note that lists them. */
  private static String fileNote(ConversationId id, String key) {
    return NOTE + "/" + id + "/" + key;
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

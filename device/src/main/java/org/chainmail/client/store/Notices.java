package org.chainmail.client.store;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.client.Notice;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/** The notices that the user has yet to dismiss, oldest first. */
public final class Notices {
  private static final String NOTE = "notices";

  private Notices() {}

  public static List<Notice> in(DeviceStore store) {
    return store.note(NOTE, in -> in.list(Notices::read)).orElse(List.of());
  }

  public static void add(DeviceStore store, Notice notice) {
    put(store, Stream.concat(in(store).stream(), Stream.of(notice)).toList());
  }

  /** Does nothing if it has been dismissed. */
  public static void reword(DeviceStore store, String id, String text) {
    List<Notice> all = in(store);
    if (all.stream().anyMatch(it -> it.id().equals(id))) {
      put(
          store,
          all.stream()
              .map(it -> it.id().equals(id) ? new Notice(id, it.kind(), text, it.atMillis()) : it)
              .toList());
    }
  }

  public static void dismiss(DeviceStore store, String id) {
    put(store, in(store).stream().filter(notice -> !notice.id().equals(id)).toList());
  }

  private static void put(DeviceStore store, List<Notice> notices) {
    store.putNote(NOTE, new Encoder().list(notices, Notices::write).toBytes());
  }

  private static void write(Notice notice, Encoder out) {
    out.name(notice.id()).name(notice.kind().name());
    out.blob(notice.text().getBytes(StandardCharsets.UTF_8)).u64(notice.atMillis());
  }

  private static Notice read(Decoder in) {
    return new Notice(
        in.name(),
        Notice.Kind.valueOf(in.name()),
        new String(in.blob(), StandardCharsets.UTF_8),
        in.u64());
  }
}

package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.trace.TraceKeys;
import org.chainmail.wire.relay.Wrap;

/**
 * Consecutive entries that one command committed, and that the same users may read.
 *
 * @param previous the head before them
 * @param state the state after them
 * @param removed users who are owed them though they are no members: those whom the last removed,
 *     and after a restore those who joined a later part
 * @param wraps those that their senders asked to have pushed ahead of them
 */
public record Landed(
    Head previous,
    List<ByteString> entries,
    ChainState state,
    List<UserId> removed,
    List<Wrap> wraps) {
  private static final List<Kind> KINDS = List.of(Kind.values());

  public Saved saved() {
    int bytes = 0;
    for (ByteString entry : entries) {
      bytes += entry.size();
    }
    return new Saved(
        state.conversation(), previous.index() + 1, state.head().index(), removed, bytes);
  }

  /** Whether one of them founds the conversation, or is a link of its roster. */
  public boolean setsRoster() {
    for (ByteString entry : entries) {
      if (KINDS.get(entry.byteAt(PackedEntry.KIND_AT)).changesRoster()) {
        return true;
      }
    }
    return previous.index() < 0;
  }

  public static long[] traceKeys(List<Landed> landed) {
    List<ByteString> entries = new ArrayList<>(landed.size());
    landed.forEach(each -> entries.addAll(each.entries));
    return TraceKeys.of(entries);
  }
}

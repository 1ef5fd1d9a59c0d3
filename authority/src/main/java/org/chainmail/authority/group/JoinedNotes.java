package org.chainmail.authority.group;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.authority.hosts.NoteEdit;
import org.chainmail.authority.push.AttentionRegister;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.UserAttention;
import org.chainmail.wire.waking.AttentionRecords;

/** The notes with which joined hosts go on. A host that was down holds old ones. */
final class JoinedNotes {
  record Held(long directoryBytes, List<NoteEdit> notes) {}

  private record Name(String kind, ByteString key) {
    Name(NoteEdit note) {
      this(note.getKind(), note.getKey());
    }
  }

  private JoinedNotes() {}

  static List<NoteEdit> of(List<Held> all) throws IOException {
    List<Held> hosts =
        all.stream()
            .map(
                it ->
                    new Held(
                        it.directoryBytes,
                        it.notes.stream().filter(JoinedNotes::canBeCompared).toList()))
            .toList();
    Map<Name, NoteEdit> joined = agreed(hosts.stream().filter(it -> !it.notes.isEmpty()).toList());
    for (Held host : hosts) {
      for (NoteEdit note : host.notes) {
        if (note.getKind().equals(AttentionRegister.NOTES)) {
          joined.put(new Name(note), newest(joined.getOrDefault(new Name(note), note), note));
        }
      }
    }
    return List.copyOf(joined.values());
  }

  /**
   * Most notes bear no date. One stands if half of the hosts with the longest directory have it.
   */
  private static Map<Name, NoteEdit> agreed(List<Held> hosts) {
    long longest = hosts.stream().mapToLong(Held::directoryBytes).max().orElse(0);
    List<Held> voters = hosts.stream().filter(it -> it.directoryBytes == longest).toList();
    Map<Name, Multiset<NoteEdit>> versions = new LinkedHashMap<>();
    for (Held voter : voters) {
      voter.notes.forEach(
          note ->
              versions.computeIfAbsent(new Name(note), _ -> LinkedHashMultiset.create()).add(note));
    }
    Map<Name, NoteEdit> agreed = new LinkedHashMap<>();
    versions.forEach(
        (name, held) -> {
          if (2 * held.size() >= voters.size()) {
            agreed.put(name, Collections.max(held, Comparator.comparingInt(held::count)));
          }
        });
    return agreed;
  }

  private static boolean canBeCompared(NoteEdit note) {
    try {
      if (note.getKind().equals(AttentionRegister.NOTES)) {
        var _ = AttentionRegister.read(note.getValue());
      }
      return true;
    } catch (InvalidProtocolBufferException | MalformedException _) {
      return false; // Another host's copy stands.
    }
  }

  private static NoteEdit newest(NoteEdit one, NoteEdit other) throws IOException {
    UserAttention first = UserAttention.parseFrom(one.getValue());
    UserAttention second = UserAttention.parseFrom(other.getValue());
    UserAttention.Builder both =
        AttentionRecords.of(first)
            .withNewerOf(AttentionRecords.of(second))
            .toMessage(new UserId(first.getUser()))
            .setSerial(Math.max(first.getSerial(), second.getSerial()));
    return one.toBuilder().setValue(both.build().toByteString()).build();
  }
}

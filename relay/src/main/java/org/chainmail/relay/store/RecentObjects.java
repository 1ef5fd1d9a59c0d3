package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.command.ChunkObject;
import org.chainmail.storage.Changes;

/**
 * The objects of the last few files that messages have cited, one for each conversation. A bucket
 * that lacks them is an older copy. Whether a run lands never depends on this record.
 */
public record RecentObjects(ChainStore store) {
  /** More than are named, since an erasure may take the newest. */
  private static final int KEPT = 8;

  private static final byte[] KEY = Table.RECENT_OBJECTS.key().toBytes();

  private record Cited(Hash founding, Hash digest, long uploadedAtMillis) {}

  /** Before the citations are recorded. A file that is cited again is no news. */
  void note(UserId sender, ConversationId conversation, List<ByteString> digests, Changes changes) {
    digests.reversed().stream()
        .flatMap(it -> store.chunks().upload(sender, conversation, Protos.hash(it)).stream())
        .filter(it -> store.objects().holds(conversation, it.digest()))
        .max(Comparator.comparingLong(StoredChunks.Upload::atMillis))
        .ifPresent(it -> add(new Cited(it.founding(), it.digest(), it.atMillis()), changes));
  }

  /** For a chunk that the replicas have moved there, of which they now keep no copy. */
  void noteMoved(ChunkObject object, Changes changes) {
    Hash founding = Protos.conversation(object.getConversation()).founding();
    add(new Cited(founding, Protos.hash(object.getDigest()), 0), changes);
  }

  private void add(Cited newest, Changes changes) {
    Encoder record = new Encoder();
    Stream.concat(
            Stream.of(newest), read().stream().filter(it -> !it.founding.equals(newest.founding)))
        .limit(KEPT)
        .forEach(
            it -> record.bool(true).hash(it.founding).hash(it.digest).u64(it.uploadedAtMillis));
    changes.put(Table.RECENT_OBJECTS, KEY, record.bool(false).toBytes());
  }

  /** The keys of the last to be cited, and of the last to be uploaded. */
  public List<String> lastSaved() {
    StoredObjects objects = store.objects();
    List<Cited> held =
        read().stream()
            .filter(it -> objects.holds(store.conversation(it.founding), it.digest))
            // Its write may have failed, and the device have sent it to the replicas instead.
            .filter(it -> !store.chunks().isLocal(store.conversation(it.founding), it.digest))
            .toList();
    return Stream.concat(
            held.stream().limit(1),
            held.stream().max(Comparator.comparingLong(Cited::uploadedAtMillis)).stream())
        .distinct()
        .map(it -> StoredObjects.keyOf(objects.of(store.conversation(it.founding), it.digest)))
        .toList();
  }

  private List<Cited> read() {
    byte[] record = store.facts().get(Table.RECENT_OBJECTS, KEY);
    return record == null
        ? List.of()
        : Decoder.whole(record, "recent objects", RecentObjects::decode);
  }

  private static List<Cited> decode(Decoder in) {
    List<Cited> newestFirst = new ArrayList<>();
    while (in.bool()) {
      newestFirst.add(new Cited(in.hash(), in.hash(), in.u64()));
    }
    return newestFirst;
  }
}

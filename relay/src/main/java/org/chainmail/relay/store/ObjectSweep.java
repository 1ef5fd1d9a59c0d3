package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.relay.command.ChunkObject;
import org.chainmail.relay.command.ObjectStep;

/**
 * A leader's search for work on the bucket, a little at a time. It changes nothing: what it gives
 * must go through the log. Each search starts over at its end. For one thread.
 */
public final class ObjectSweep {
  private static final int STEP_RECORDS = 32;
  private static final int STEP_CITATIONS = 256;

  /** A record that is kept under a conversation and a chunk's digest. */
  public record Found(ConversationId conversation, Hash digest, byte[] value) {}

  private final Map<Table, byte[]> resumeAt = new EnumMap<>(Table.class);

  /** Chunks that are still on the replicas' own disks. */
  public List<Found> localChunks(ChainStore store) {
    List<Found> found = next(store, Table.CHUNK, STEP_RECORDS);
    for (Found each : next(store, Table.CHUNK_ADDRESS, STEP_RECORDS - found.size())) {
      store
          .chunks()
          .chunk(each.conversation, each.digest)
          .ifPresent(
              data -> found.add(new Found(each.conversation, each.digest, data.toByteArray())));
    }
    return found;
  }

  /** The next few objects on which messages depend. */
  public List<ChunkObject> citedObjects(ChainStore store, int citations) {
    return next(store, Table.CITED_CHUNK, citations).stream()
        .filter(it -> store.objects().holds(it.conversation, it.digest))
        .filter(it -> !store.chunks().isLocal(it.conversation, it.digest))
        .map(it -> store.objects().of(it.conversation, it.digest))
        .toList();
  }

  /** May read every citation, but none in a shard that has never used a bucket. */
  public static Optional<ChunkObject> anyCitedObject(ChainStore store) {
    ObjectSweep sweep = new ObjectSweep();
    if (sweep.next(store, Table.OBJECT, 1).isEmpty()) {
      return Optional.empty();
    }
    List<ChunkObject> found;
    do {
      found = sweep.citedObjects(store, STEP_CITATIONS);
    } while (found.isEmpty() && sweep.isAmidCitations());
    return found.stream().findFirst();
  }

  public boolean isAmidCitations() {
    return resumeAt.containsKey(Table.CITED_CHUNK);
  }

  public List<ObjectStep> releases(ChainStore store, long nowMillis) {
    Map<ConversationId, List<Hash>> unwanted = new LinkedHashMap<>();
    for (Found each : next(store, Table.UNWANTED_OBJECT, STEP_RECORDS)) {
      unwanted.computeIfAbsent(each.conversation, _ -> new ArrayList<>()).add(each.digest);
    }
    ObjectStep.Builder step =
        ObjectStep.newBuilder().setKind(ObjectStep.Kind.RELEASED).setAtMillis(nowMillis);
    return unwanted.entrySet().stream()
        .flatMap(each -> releasable(store, each.getKey(), each.getValue()).stream())
        .map(object -> step.setObject(object).build())
        .toList();
  }

  private static List<ChunkObject> releasable(
      ChainStore store, ConversationId conversation, List<Hash> digests) {
    StoredObjects objects = store.objects();
    // Read before the marks and citations, so that an upload at any moment voids the release.
    List<ChunkObject> states = digests.stream().map(it -> objects.of(conversation, it)).toList();
    store.files().awaitWrites();
    Set<Hash> uncited = store.chunks().uncitedAmong(conversation, digests);
    return states.stream()
        .filter(it -> uncited.contains(Protos.hash(it.getDigest())))
        .filter(it -> objects.isUnwanted(conversation, Protos.hash(it.getDigest())))
        .toList();
  }

  /**
   * What to log once each object that was released before a time has been deleted. Those under a
   * legal hold stay, since the order to erase them may have been a thief's. So do those that an
   * entry needs which was handed back after the order.
   */
  public List<ObjectStep> deletions(ChainStore store, long releasedBeforeMillis) {
    List<ByteString> values = new ArrayList<>();
    scan(store, Table.RELEASED_OBJECT, STEP_RECORDS, (_, value) -> values.add(Protos.bytes(value)));
    List<ObjectStep> due =
        values.stream()
            .map(value -> StoredKeys.parse(ObjectStep.parser(), value))
            .filter(step -> step.getAtMillis() < releasedBeforeMillis)
            .toList();
    if (due.size() < values.size()) {
      resumeAt.remove(Table.RELEASED_OBJECT); // The rest are younger still.
    }
    return due.stream()
        .filter(step -> !mustStay(store, step.getObject()))
        .map(step -> step.toBuilder().setKind(ObjectStep.Kind.DELETED).build())
        .toList();
  }

  private static boolean mustStay(ChainStore store, ChunkObject object) {
    ConversationId part = Protos.conversation(object.getConversation());
    return LateOrders.mayBeHeld(store, part)
        || LateOrders.mayHaveTakenTooSoon(store, part, Protos.hash(object.getDigest()));
  }

  /** Whether more are due than the last search saw, though all that it saw may have been held. */
  public boolean isAmidDeletions() {
    return resumeAt.containsKey(Table.RELEASED_OBJECT);
  }

  private List<Found> next(ChainStore store, Table table, int most) {
    List<Found> found = new ArrayList<>();
    scan(
        store,
        table,
        most,
        (key, value) -> {
          Hash digest = Hash.of(Arrays.copyOfRange(key, key.length - Hash.BYTES, key.length));
          found.add(new Found(store.conversationAt(key, 1), digest, value));
        });
    return found;
  }

  private void scan(ChainStore store, Table table, int most, BiConsumer<byte[], byte[]> visitor) {
    byte[] all = table.key().toBytes();
    byte[] start = Objects.requireNonNullElse(resumeAt.remove(table), all);
    AtomicInteger seen = new AtomicInteger();
    store
        .facts()
        .scan(
            table,
            all,
            start,
            (key, value) -> {
              if (seen.getAndIncrement() == most) {
                resumeAt.put(table, key);
                return false;
              }
              visitor.accept(key, value);
              return true;
            });
  }
}

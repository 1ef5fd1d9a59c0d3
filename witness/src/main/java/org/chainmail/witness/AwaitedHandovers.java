package org.chainmail.witness;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.storage.Changes;
import org.chainmail.wire.directory.ListedWitness;

/**
 * The witnesses that a new list took partitions from, and that have not been heard out since. Each
 * may hold changes that it confirmed alone. No time ends the wait, since a dead one cannot be told
 * from one that is cut off: the operator starts an empty one in its place. For the owner's thread.
 */
final class AwaitedHandovers {
  private static final byte[] OWNED = {'O'}; // -> each listed or awaited witness's partitions

  private final ConversationStore store;
  private final String ownName;

  /** By the names in the list, which may be mere positions. All else goes by certified names. */
  private final Map<String, Share> places = new HashMap<>();

  private final Map<String, Share> listed = new HashMap<>();

  /** What each owns under the present list, and what it has yet to hand over. */
  private final Map<String, Share> owned = new TreeMap<>();

  private final Map<String, Share> awaited = new HashMap<>();
  private boolean unsaved;

  AwaitedHandovers(ConversationStore store, String ownName) {
    this.ownName = ownName;
    this.store = store;
    byte[] stored = store.facts().get(WitnessTuning.RECORDS, OWNED);
    if (stored != null) {
      Decoder.whole(stored, "the witnesses' partitions", in -> in.list(AwaitedHandovers::read))
          .forEach(it -> owned.put(it.getKey(), it.getValue()));
    }
  }

  /** A list of addresses names nobody, so only those who were heard out under it count as on it. */
  void follow(Ownership next, Predicate<String> wasHeardOut) {
    places.clear();
    for (ListedWitness witness : next.witnesses()) {
      IntStream all = IntStream.range(0, Pairing.PARTITIONS);
      places.put(witness.name(), Share.of(all.filter(it -> next.ownersOf(it).contains(witness))));
    }
    listed.clear();
    listed.putAll(
        CurrentOwnership.isOnlyAPosition(next.ownName())
            ? Maps.filterKeys(owned, wasHeardOut::test)
            : places);
    listed.remove(ownName);
    owned.remove(ownName);
    listed.forEach((name, share) -> owned.merge(name, share, Share::plus));
    owned.values().removeIf(Share::isEmpty);
    awaited.clear();
    owned.forEach((name, share) -> awaited.put(name, share.minus(listedFor(name))));
    awaited.values().removeIf(Share::isEmpty);
    save();
  }

  boolean cover(ConversationId conversation) {
    return awaited.values().stream().anyMatch(share -> share.covers(conversation));
  }

  Set<String> names() {
    return new TreeSet<>(awaited.keySet());
  }

  Map<String, ByteString> encode() {
    return Maps.transformValues(awaited, Share::encode);
  }

  /** A new disk knows no earlier list, so it takes over the waits of those who fill it. */
  void inherit(String name, Share partitions) {
    Share more = partitions.minus(owned.getOrDefault(name, Share.NONE));
    if (!more.isEmpty() && !name.equals(ownName)) {
      owned.merge(name, more, Share::plus);
      awaited.merge(name, more, Share::plus);
      save();
    }
  }

  /** Under the present list, in which that witness has the given place. */
  void onHeardOut(String place, String certified) {
    if (!CurrentOwnership.isOnlyAPosition(place)) {
      stopAwaiting(place);
      return;
    }
    Share share = places.get(place);
    if (share == null || certified.equals(ownName)) {
      return;
    }
    listed.merge(certified, share, Share::plus);
    stopAwaiting(certified);
    if (!listedFor(certified).equals(owned.put(certified, listedFor(certified)))) {
      save();
    }
  }

  void stopAwaiting(String name) {
    if (awaited.remove(name) != null) {
      owned.put(name, listedFor(name));
      save();
    }
  }

  /** Whether it has written anything since the last call. */
  boolean takeUnsaved() {
    boolean was = unsaved;
    unsaved = false;
    return was;
  }

  private Share listedFor(String name) {
    return listed.getOrDefault(name, Share.NONE);
  }

  /** With the next commit, and so never before what was handed over. */
  private void save() {
    Encoder out =
        new Encoder()
            .list(
                owned.entrySet(),
                (it, to) -> to.name(it.getKey()).blob(it.getValue().encode().toByteArray()));
    store.facts().write(Changes.of(WitnessTuning.RECORDS, OWNED, out.toBytes()));
    unsaved = true;
  }

  private static Map.Entry<String, Share> read(Decoder in) {
    return Map.entry(in.name(), Share.decode(Protos.bytes(in.blob())));
  }
}

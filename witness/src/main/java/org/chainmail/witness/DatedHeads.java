package org.chainmail.witness;

import static org.chainmail.witness.WitnessTuning.RECORDS;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.MergedDatings;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Changes;
import org.chainmail.wire.witness.Dating;

/** How {@link Datings} are stored. */
record DatedHeads(ConversationStore store) {
  private static final int HEAD = 'v'; // conversation, device, source -> head
  private static final int PLEDGE = 'p'; // conversation, device -> heads
  private static final int PLEDGE_IN_TIME = 'q'; // The same, as it stood at the revocation
  private static final int COPIED = 'e'; // conversation, device -> other witnesses' dating
  private static final int DATED = 'w'; // device -> when it was begun, or nothing

  /** Follows a node's name in a head's source. */
  private static final int COUNTERSIGNED = 2;

  boolean isDated(Hash device) {
    return store.facts().get(RECORDS, new Encoder().u8(DATED).hash(device).toBytes()) != null;
  }

  /** {@code begunMillis} is 0 if it is not known. */
  void putDated(Hash device, long begunMillis) {
    putSynced(
        new Encoder().u8(DATED).hash(device),
        begunMillis == 0 ? Changes.NOTHING : Longs.toByteArray(begunMillis));
  }

  /** The partitions whose owners are known, from their copies, to have dated a revocation. */
  BitSet covered(Hash device) {
    byte[] stored = store.facts().get(RECORDS, coverageKey(device).toBytes());
    return stored == null ? new BitSet() : BitSet.valueOf(stored);
  }

  void putCovered(Hash device, BitSet partitions) {
    BitSet all = covered(device);
    all.or(partitions);
    if (!all.isEmpty()) {
      putSynced(coverageKey(device), all.toByteArray());
    }
  }

  private static Encoder coverageKey(Hash device) {
    return new Encoder().u8(DATED).hash(device).u8(1);
  }

  long begunMillis(Hash device) {
    byte[] stored = store.facts().get(RECORDS, new Encoder().u8(DATED).hash(device).toBytes());
    return stored == null || stored.length == 0 ? 0 : Longs.fromByteArray(stored);
  }

  /** Apart from this witness's own, since only the earlier of the two may count. */
  void putCopied(ConversationId id, Dating dating) {
    Hash device = Protos.hash(dating.getDevice());
    Optional<Dating> before = copied(id, device);
    Dating checked = readableThrough(dating, Long.MAX_VALUE).toBuilder().clearOpen().build();
    Dating merged = before.map(it -> MergedDatings.of(it, checked)).orElse(checked);
    if (!before.equals(Optional.of(merged))) {
      putSynced(keyOf(COPIED, id, device), merged.toByteArray());
      store.noteNewFact(id);
    }
  }

  private Optional<Dating> copied(ConversationId id, Hash device) {
    byte[] stored = store.facts().get(RECORDS, keyOf(COPIED, id, device).toBytes());
    try {
      return stored == null ? Optional.empty() : Optional.of(Dating.parseFrom(stored));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<Dating> allIn(ConversationId id) {
    return devicesIn(id, HEAD, PLEDGE_IN_TIME, COPIED).stream()
        .map(device -> get(id, device, false))
        .toList();
  }

  /** Each device's last, with nothing else. */
  List<Dating> pledgesIn(ConversationId id) {
    return devicesIn(id, PLEDGE).stream()
        .map(
            device ->
                Dating.newBuilder()
                    .setDevice(Protos.bytes(device))
                    .addAllPledged(pledged(PLEDGE, id, device))
                    .build())
        .toList();
  }

  List<Head> pledgeOf(ConversationId id, Hash device) {
    return decode(pledged(PLEDGE, id, device));
  }

  private List<ByteString> pledged(int kind, ConversationId id, Hash device) {
    byte[] stored = store.facts().get(RECORDS, keyOf(kind, id, device).toBytes());
    return stored == null
        ? List.of()
        : Decoder.whole(stored, "pledge", in -> in.list(_ -> Protos.bytes(encode(Head.read(in)))));
  }

  void drop(ConversationId id) {
    store.dropFacts(id, HEAD, PLEDGE, PLEDGE_IN_TIME, COPIED);
  }

  private Set<Hash> devicesIn(ConversationId id, int... kinds) {
    Set<Hash> devices = new TreeSet<>();
    for (int kind : kinds) {
      byte[] prefix = id.write(new Encoder().u8(kind)).toBytes();
      store
          .facts()
          .scan(
              RECORDS,
              prefix,
              (key, _) -> {
                devices.add(Protos.hash(ByteString.copyFrom(key, prefix.length, Hash.BYTES)));
                return true;
              });
    }
    return devices;
  }

  void put(ConversationId id, Hash device, Head head) {
    putSynced(keyOf(HEAD, id, device).hash(head.hash()), encode(head));
    store.noteNewFact(id);
  }

  void putWordOf(UserId node, ConversationId id, Hash device, Head head) {
    putFirstOrLast(keyOf(HEAD, id, device).name(node.name()), head);
    store.noteNewFact(id);
  }

  void putCountersigned(UserId node, ConversationId id, Hash device, Head head) {
    putFirstOrLast(keyOf(HEAD, id, device).name(node.name()).u8(COUNTERSIGNED), head);
    store.noteNewFact(id);
  }

  /** An honest node gives two, and a lying one must not fill the answer. */
  private void putFirstOrLast(Encoder key, Head head) {
    byte[] first = store.facts().get(RECORDS, key.toBytes());
    if (!Arrays.equals(first, encode(head))) {
      putSynced(first == null ? key : key.u8(1), encode(head));
    }
  }

  void putPledged(ConversationId id, Hash device, List<Head> heads) {
    byte[] value = new Encoder().list(heads, Head::write).toBytes();
    store.facts().write(Changes.of(RECORDS, keyOf(PLEDGE, id, device).toBytes(), value));
  }

  /** Only this one is ever given out. A restore can make a revoked device seem good for a while. */
  void fixPledge(ConversationId id, Hash device) {
    byte[] pledged = store.facts().get(RECORDS, keyOf(PLEDGE, id, device).toBytes());
    if (pledged != null) {
      putSynced(keyOf(PLEDGE_IN_TIME, id, device), pledged);
    }
  }

  /**
   * This witness's own, which {@code mayGrow} or not, merged with the other witnesses'. What the
   * authority countersigned was in time, however late this witness heard.
   */
  Dating get(ConversationId id, Hash device, boolean mayGrow) {
    Dating.Builder own =
        Dating.newBuilder()
            .setDevice(Protos.bytes(device))
            .setBegunMs(begunMillis(device))
            .setOpen(mayGrow);
    List<ByteString> countersigned = new ArrayList<>();
    byte[] prefix = keyOf(HEAD, id, device).toBytes();
    store
        .facts()
        .scan(
            RECORDS,
            prefix,
            (key, head) -> {
              if (isCountersigned(Arrays.copyOfRange(key, prefix.length, key.length), head)) {
                countersigned.add(Protos.bytes(head));
              }
              if (!own.getHeadsList().contains(Protos.bytes(head))) {
                own.addHeads(Protos.bytes(head));
              }
              return true;
            });
    own.addAllPledged(pledged(PLEDGE_IN_TIME, id, device));
    Dating merged =
        copied(id, device).map(other -> MergedDatings.of(own.build(), other)).orElseGet(own::build);
    return merged.toBuilder()
        .clearHeads()
        .addAllHeads(ImmutableSet.copyOf(Iterables.concat(merged.getHeadsList(), countersigned)))
        .build();
  }

  /** The source of a head that the witness held itself is that head's hash. */
  private static boolean isCountersigned(byte[] source, byte[] head) {
    return !Arrays.equals(source, decode(Protos.bytes(head)).hash().bytes())
        && Decoder.whole(
            source,
            "source",
            in -> {
              in.name();
              boolean marked = in.hasMore() && in.u8() == COUNTERSIGNED;
              in.skipRest();
              return marked;
            });
  }

  /** Hides from a former member how far the conversation has gone since. */
  static Dating readableThrough(Dating whole, long index) {
    Dating.Builder shown = whole.toBuilder().clearHeads().clearPledged();
    decode(whole.getHeadsList()).stream()
        .map(head -> head.index() > index ? new Head(index + 1, Hash.ZERO) : head)
        .distinct()
        .forEach(head -> shown.addHeads(Protos.bytes(encode(head))));
    decode(whole.getPledgedList()).stream()
        .filter(head -> head.index() <= index)
        .forEach(head -> shown.addPledged(Protos.bytes(encode(head))));
    return shown.build();
  }

  static List<Head> decode(List<ByteString> heads) {
    return List.copyOf(Lists.transform(heads, DatedHeads::decode));
  }

  static Head decode(ByteString head) {
    return Decoder.whole(head.toByteArray(), "head", Head::read);
  }

  private static byte[] encode(Head head) {
    return head.write(new Encoder()).toBytes();
  }

  private static Encoder keyOf(int kind, ConversationId id, Hash device) {
    return id.write(new Encoder().u8(kind)).hash(device);
  }

  private void putSynced(Encoder key, byte[] value) {
    store.facts().write(Changes.of(RECORDS, key.toBytes(), value));
  }
}

package org.chainmail.witness;

import static org.chainmail.witness.WitnessTuning.RECORDS;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Changes;
import org.chainmail.wire.witness.Dating;

/** How {@link Datings} are stored. All but pledges outlast a loss of power. */
record DatedHeads(ConversationStore store) {
  private static final int HEAD = 'v'; // conversation, device, source -> head
  private static final int PLEDGE = 'p'; // conversation, device -> heads
  private static final int PLEDGE_IN_TIME = 'q'; // The same, as it stood at the revocation
  private static final int DATED = 'w'; // device -> nothing

  boolean isDated(Hash device) {
    return store.facts().get(RECORDS, new Encoder().u8(DATED).hash(device).toBytes()) != null;
  }

  void putDated(Hash device) {
    putSynced(new Encoder().u8(DATED).hash(device), Changes.NOTHING);
  }

  void put(ConversationId id, Hash device, Head head) {
    putSynced(keyOf(HEAD, id, device).hash(head.hash()), encode(head));
  }

  void putWordOf(UserId node, ConversationId id, Hash device, Head head) {
    putFirstOrLast(keyOf(HEAD, id, device).name(node.name()), head);
  }

  void putCountersigned(UserId node, ConversationId id, Hash device, Head head) {
    putFirstOrLast(keyOf(HEAD, id, device).name(node.name()).u8(2), head);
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

  /** {@code readable} hides from a former member how far the conversation has gone since. */
  Dating.Builder get(ConversationId id, Hash device, long readable) {
    Set<ByteString> heads = new LinkedHashSet<>();
    store
        .facts()
        .scan(
            RECORDS,
            keyOf(HEAD, id, device).toBytes(),
            (_, value) -> {
              Head head = Decoder.whole(value, "head", Head::read);
              Head told = head.index() > readable ? new Head(readable + 1, Hash.ZERO) : head;
              heads.add(Protos.bytes(encode(told)));
              return true;
            });
    Dating.Builder dating = Dating.newBuilder().addAllHeads(heads);
    byte[] pledged = store.facts().get(RECORDS, keyOf(PLEDGE_IN_TIME, id, device).toBytes());
    if (pledged != null) {
      Decoder.whole(pledged, "pledge", in -> in.list(Head::read)).stream()
          .filter(head -> head.index() <= readable)
          .forEach(head -> dating.addPledged(Protos.bytes(encode(head))));
    }
    return dating;
  }

  static List<Head> decode(List<ByteString> heads) {
    return heads.stream().map(DatedHeads::decode).toList();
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
    store.syncNext();
  }
}

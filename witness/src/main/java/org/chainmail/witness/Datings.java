package org.chainmail.witness;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Records;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.witness.Dating;
import org.chainmail.wire.witness.LastHeads;
import org.chainmail.wire.witness.Lodgements;

/**
 * Records the heads that a user's conversations have when one of her devices is revoked. A hash
 * commits to all before it, so no entry that is made later can pass for one that was in time. The
 * relay is asked too, since a phone may be lost before it has reported. For the owner's thread.
 */
final class Datings {
  /** For the nodes to answer. It is also how far a lying one can put a revocation off. */
  private static final Duration OPEN_FOR = Duration.ofSeconds(8);

  private static final int HEAD = 'v'; // conversation, device, source -> head
  private static final byte[] PROGRESS = {
    'V'
  }; // -> the size and the date of the list, as last seen
  private static final int REVOCATIONS_PER_FRAME = 256;

  private record Progress(long size, long issuedAtMillis) {}

  private record Open(Revocation revocation, long untilNanos) {}

  private final ConversationStore store;
  private final Records facts;
  private final DirectoryState directory;
  private final WitnessConfig config;
  private final LongSupplier nanoTime;
  private final Map<Hash, Open> open = new LinkedHashMap<>();
  private final Set<Connection> nodes = new LinkedHashSet<>();

  /** A retired spare key is listed a second time when it is deleted. */
  private final Set<Hash> listed = new HashSet<>();

  private long listedThrough;
  private Optional<Progress> seen;

  Datings(
      ConversationStore store,
      DirectoryState directory,
      WitnessConfig config,
      LongSupplier nanoTime) {
    this.store = store;
    this.directory = directory;
    this.config = config;
    this.nanoTime = nanoTime;
    facts = store.facts();
    seen =
        Optional.ofNullable(facts.get(WitnessTuning.RECORDS, PROGRESS))
            .map(it -> Decoder.whole(it, "progress", in -> new Progress(in.u64(), in.u64())));
  }

  /** Call often, and before taking any report. True if it wrote anything. */
  boolean review() {
    if (!open.isEmpty()) {
      open.values().removeIf(each -> each.untilNanos - nanoTime.getAsLong() <= 0);
    }
    Optional<Progress> now =
        directory.head().map(it -> new Progress(it.size(), it.issuedAtMillis()));
    if (now.isEmpty() || now.equals(seen)) {
      return false;
    }
    // Like a member's device, it vouches for nothing on a list that had expired.
    seen.filter(last -> now.get().size > last.size)
        .filter(
            last ->
                now.get().issuedAtMillis - last.issuedAtMillis
                    <= RevocationHead.LIFETIME.toMillis())
        .ifPresent(last -> date(last.size, now.get().size));
    seen = now;
    put(PROGRESS, new Encoder().u64(now.get().size).u64(now.get().issuedAtMillis).toBytes());
    return true;
  }

  private void date(long from, long size) {
    long position = Math.min(from, listedThrough);
    List<Revocation> news = new ArrayList<>();
    for (Revocation revocation : directory.revocations(position)) {
      if (position < size
          && listed.add(revocation.certificate())
          && position >= from
          && !directory.wasHandedBack(revocation.certificate())
          && !revocation.isDeparture()) {
        news.add(revocation);
      }
      position++;
    }
    listedThrough = size;
    news.forEach(this::date);
    nodes.forEach(node -> ask(node, news));
  }

  private void date(Revocation revocation) {
    open.put(
        revocation.certificate(), new Open(revocation, nanoTime.getAsLong() + OPEN_FOR.toNanos()));
    for (ConversationId id :
        store.conversationsOf(revocation.subject(), Integer.MAX_VALUE, _ -> true)) {
      for (Head head : store.get(id).heads()) {
        put(
            keyOf(id, revocation.certificate()).hash(head.hash()).toBytes(),
            head.write(new Encoder()).toBytes());
      }
    }
  }

  /** True if it wrote anything. It keeps each node's first word and its last. */
  boolean onHeads(Connection link, UserId node, LastHeads heads) {
    boolean wrote = review();
    if (nodes.add(link)) {
      ask(link, open.values().stream().map(Open::revocation).toList());
    }
    for (LastHeads.Item item : heads.getItemsList()) {
      ConversationId id = Protos.conversation(item.getConversation());
      Hash device = Protos.hash(item.getDevice());
      Head head = Decoder.whole(item.getHead().toByteArray(), "head", Head::read);
      if (open.containsKey(device) && id.shard() % config.partitions() == config.partition()) {
        byte[] first = keyOf(id, device).name(node.name()).toBytes();
        byte[] later = keyOf(id, device).name(node.name()).u8(1).toBytes();
        put(
            facts.get(WitnessTuning.RECORDS, first) == null ? first : later,
            head.write(new Encoder()).toBytes());
        wrote = true;
      }
    }
    return wrote;
  }

  void onClose(Connection link) {
    nodes.remove(link);
  }

  private static void ask(Connection node, List<Revocation> revocations) {
    for (List<Revocation> some : Lists.partition(revocations, REVOCATIONS_PER_FRAME)) {
      Lodgements.Builder frame = Lodgements.newBuilder();
      some.forEach(revocation -> frame.addRevocations(Protos.bytes(revocation.encode())));
      node.send(frame.build());
    }
  }

  /** {@code readable} hides from a former member how far the conversation has gone since. */
  Dating of(ConversationId id, Hash device, long readable) {
    Set<ByteString> heads = new LinkedHashSet<>();
    facts.scan(
        WitnessTuning.RECORDS,
        keyOf(id, device).toBytes(),
        (_, value) -> {
          Head head = Decoder.whole(value, "head", Head::read);
          Head told = head.index() > readable ? new Head(readable + 1, Hash.ZERO) : head;
          heads.add(Protos.bytes(told.write(new Encoder()).toBytes()));
          return true;
        });
    return Dating.newBuilder()
        .setDevice(Protos.bytes(device))
        .addAllHeads(heads)
        .setOpen(open.containsKey(device) || !directory.isRevoked(device) || isBehind())
        .build();
  }

  /** The directory grows on another thread. */
  private boolean isBehind() {
    return !directory.head().map(RevocationHead::size).equals(seen.map(Progress::size));
  }

  private static Encoder keyOf(ConversationId id, Hash device) {
    return id.write(new Encoder().u8(HEAD)).hash(device);
  }

  private void put(byte[] key, byte[] value) {
    facts.write(Changes.of(WitnessTuning.RECORDS, key, value));
  }
}

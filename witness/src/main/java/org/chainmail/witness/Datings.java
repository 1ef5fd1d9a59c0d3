package org.chainmail.witness;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.chainmail.frames.LastHeadsFrames;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Changes;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.witness.Dating;
import org.chainmail.wire.witness.HeldCopy;
import org.chainmail.wire.witness.LastHeads;
import org.chainmail.wire.witness.Lodgements;
import org.chainmail.wire.witness.Pledge;

/**
 * Records the heads that a user's conversations have when one of her devices is revoked. A hash
 * commits to all before it, so no entry that is made later can pass for one that was in time. A
 * phone may be lost before it has reported, so what it pledged counts, and the relay is asked too.
 * For the owner's thread.
 */
final class Datings {
  /** Its value is the size and the date of the last list whose datings are all finished. */
  private static final byte[] PROGRESS = {'V'};

  private static final int REVOCATIONS_PER_FRAME = 256;

  /** Bound what a node is asked for whenever it connects. */
  private static final Duration LATELY = Duration.ofHours(1);

  private static final int LATEST_REVOCATIONS = 256;

  private record Progress(long size, long issuedAtMillis) {}

  private record Open(
      Revocation revocation, Progress before, long untilNanos, Set<ConversationId> conversations) {}

  private final ConversationStore store;
  private final DatedHeads heads;
  private final DatingCopies copies;
  private final OwedDatings owed;
  private final DirectoryState directory;
  private final Predicate<ConversationId> owned;
  private final Consumer<HeldCopy> otherOwners;
  private final InstantSource clock;
  private final LongSupplier nanoTime;
  private final PledgeAllowance allowance = new PledgeAllowance();
  private final Map<Hash, Open> open = new LinkedHashMap<>();
  private final Set<Connection> nodes = new LinkedHashSet<>();

  /** A retired spare key is listed a second time when it is deleted. */
  private final Set<Hash> listed = new HashSet<>();

  private long listedThrough;
  private Optional<Progress> seen;

  Datings(
      ConversationStore store,
      WitnessService.Surroundings around,
      Predicate<ConversationId> owned,
      Consumer<HeldCopy> otherOwners,
      LongSupplier nanoTime) {
    this.store = store;
    this.owned = owned;
    this.otherOwners = otherOwners;
    directory = around.directory();
    clock = around.clock();
    this.nanoTime = nanoTime;
    heads = new DatedHeads(store);
    owed = new OwedDatings(directory, around.signer().certificate().subject());
    copies = new DatingCopies(heads, directory, around.signer(), around.trust(), nanoTime);
    seen =
        Optional.ofNullable(store.facts().get(WitnessTuning.RECORDS, PROGRESS))
            .map(it -> Decoder.whole(it, "progress", in -> new Progress(in.u64(), in.u64())));
  }

  /** Call often, and before taking any report. True if it wrote anything. */
  boolean review() {
    boolean finished = !open.isEmpty() && open.values().removeIf(this::finishIfDue);
    Optional<Progress> now =
        directory.head().map(it -> new Progress(it.size(), it.issuedAtMillis()));
    boolean moved = now.isPresent() && !now.equals(seen);
    if (moved) {
      // Like a member's device, it vouches for nothing on a list that had expired.
      seen.filter(last -> now.get().size > last.size)
          .filter(
              last ->
                  now.get().issuedAtMillis - last.issuedAtMillis
                      <= RevocationHead.LIFETIME.toMillis())
          .ifPresent(last -> date(last, now.get().size));
      seen = now;
    }
    if (moved || finished) {
      open.values().stream().map(Open::before).findFirst().or(() -> seen).ifPresent(this::save);
    }
    return moved || finished;
  }

  private boolean finishIfDue(Open dating) {
    boolean due = dating.untilNanos - nanoTime.getAsLong() <= 0;
    if (due) {
      share(dating.revocation.certificate(), dating.conversations);
    }
    return due;
  }

  private void share(Hash device, Set<ConversationId> conversations) {
    copies.leave(device, conversations, ownedPartitions());
    for (ConversationId id : conversations) {
      otherOwners.accept(CopyMaker.of(id).addDatings(heads.get(id, device, false)).build());
    }
  }

  private BitSet ownedPartitions() {
    BitSet partitions = new BitSet();
    IntStream.range(0, Pairing.PARTITIONS)
        .filter(shard -> owned.test(new ConversationId(shard, Hash.ZERO)))
        .forEach(partitions::set);
    return partitions;
  }

  /** So that a loss of power does not pass for a long absence. */
  private void save(Progress finished) {
    byte[] value = new Encoder().u64(finished.size).u64(finished.issuedAtMillis).toBytes();
    store.facts().write(Changes.of(WitnessTuning.RECORDS, PROGRESS, value));
  }

  private void date(Progress before, long size) {
    long position = Math.min(before.size, listedThrough);
    List<Revocation> news = new ArrayList<>();
    for (Revocation revocation : directory.revocations(position)) {
      if (position < size
          && listed.add(revocation.certificate())
          && position >= before.size
          && !directory.wasHandedBack(revocation.certificate())
          && !revocation.isDeparture()) {
        news.add(revocation);
      }
      position++;
    }
    listedThrough = size;
    news.forEach(revocation -> date(revocation, before));
    nodes.forEach(
        node -> ask(node, news.stream().filter(it -> open.containsKey(it.certificate())).toList()));
  }

  private void date(Revocation revocation, Progress before) {
    Hash device = revocation.certificate();
    // A former owner's heads are old, and must not displace those of a present one that heard
    // later.
    Set<ConversationId> conversations =
        new LinkedHashSet<>(store.conversationsOf(revocation.subject(), Integer.MAX_VALUE, owned));
    if (heads.isDated(device)) {
      // The witness stopped before it had finished. What it has heard since came too late.
      share(device, conversations);
      return;
    }
    open.put(
        device,
        new Open(
            revocation,
            before,
            nanoTime.getAsLong() + LastHeadsFrames.OPEN_FOR.toNanos(),
            conversations));
    heads.putDated(device, clock.millis());
    for (ConversationId id : conversations) {
      store.get(id).heads().forEach(head -> heads.put(id, device, head));
      heads.fixPledge(id, device);
    }
  }

  void onPledge(UserId user, Hash device, Pledge pledge) {
    ConversationId id = Protos.conversation(pledge.getConversation());
    MalformedException.requireAtMost(
        pledge.getHeadsCount(), PostLimits.PLEDGED_HEADS, "the number of heads in a pledge");
    if (!directory.isRevoked(device)
        && (allowance.take(device, nanoTime.getAsLong()) || store.hasFollower(user, id))) {
      heads.putPledged(id, device, DatedHeads.decode(pledge.getHeadsList()));
    }
  }

  /** True if it wrote anything. */
  boolean onHeads(Connection link, UserId node, LastHeads told)
      throws InvalidProtocolBufferException {
    boolean wrote = review();
    if (nodes.add(link)) {
      ask(link, open.values().stream().map(Open::revocation).toList());
      copies.onOpen(link, latelyDated());
    }
    for (LastHeads.Item item : told.getItemsList()) {
      ConversationId id = Protos.conversation(item.getConversation());
      Hash device = Protos.hash(item.getDevice());
      Open dating = open.get(device);
      if (dating != null && owned.test(id)) {
        heads.putWordOf(node, id, device, DatedHeads.decode(item.getHead()));
        dating.conversations.add(id);
        wrote = true;
      }
    }
    boolean recalled = copies.onAnswer(link, node, told);
    return wrote || recalled;
  }

  private List<Hash> latelyDated() {
    long size = directory.head().map(RevocationHead::size).orElse(0L);
    long sinceMillis = clock.millis() - LATELY.toMillis();
    return directory.revocations(Math.max(0, size - LATEST_REVOCATIONS)).stream()
        .map(Revocation::certificate)
        .filter(device -> !open.containsKey(device) && heads.begunMillis(device) > sinceMillis)
        .toList();
  }

  void onClose(Connection link) {
    nodes.remove(link);
    copies.onClose(link);
  }

  private static void ask(Connection node, List<Revocation> revocations) {
    for (List<Revocation> some : Lists.partition(revocations, REVOCATIONS_PER_FRAME)) {
      Lodgements.Builder frame = Lodgements.newBuilder();
      some.forEach(revocation -> frame.addRevocations(Protos.bytes(revocation.encode())));
      node.send(frame.build());
    }
  }

  /**
   * {@code readable} hides from a former member how far the conversation has gone since. A closed
   * part goes no further, and she reads all of it if she is seated again in a later one.
   */
  Dating of(ConversationId id, Hash device, long readable) {
    boolean closed = directory.decrees().restoreNotice(id.shard()).isPresent();
    boolean mayGrow =
        open.containsKey(device)
            || !directory.isRevoked(device)
            || isBehind()
            || copies.recall(device);
    Dating dating =
        DatedHeads.readableThrough(
            heads.get(id, device, mayGrow), closed ? Long.MAX_VALUE : readable);
    boolean missed =
        !closed
            && dating.getHeadsCount() == 0
            && heads.begunMillis(device) == 0
            && !heads.covered(device).get(id.shard() % Pairing.PARTITIONS)
            && owed.includes(device);
    return dating.toBuilder().setMissed(missed).build();
  }

  /** The directory grows on another thread. */
  private boolean isBehind() {
    return !directory.head().map(RevocationHead::size).equals(seen.map(Progress::size));
  }
}

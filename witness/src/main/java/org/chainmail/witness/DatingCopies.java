package org.chainmail.witness;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.chainmail.frames.LastHeadsFrames;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.witness.KeptDating;
import org.chainmail.wire.witness.LastHeads;
import org.chainmail.wire.witness.Lodgements;

/**
 * Leaves each finished dating with the relay's nodes, and takes it back once the disk has been
 * lost. It is signed, so a node can withhold it but not move it. The same holds for the heads that
 * the authority countersigned for a node. For the owner's thread.
 */
final class DatingCopies {
  /** For the other nodes to connect after the first, and for one to answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /** Until then a node that connects is asked too. */
  private static final Duration FORGOTTEN_AFTER = Duration.ofMinutes(10);

  private final DatedHeads heads;
  private final DirectoryState directory;
  private final Signer signer;
  private final Trust trust;
  private final LongSupplier nanoTime;
  private final List<KeptDating> unsent = new ArrayList<>();

  /** For each node, the devices of which it has yet to send all that it keeps. */
  private final Map<Connection, Set<Hash>> awaited = new LinkedHashMap<>();

  /** For each node, when it was first asked about each device on this connection. */
  private final Table<Connection, Hash, Long> askedAtNanos = HashBasedTable.create();

  private final Map<Hash, Long> recalledAtNanos = new HashMap<>();
  private final long startedAtNanos;
  private long linkedAtNanos;

  DatingCopies(
      DatedHeads heads,
      DirectoryState directory,
      Signer signer,
      Trust trust,
      LongSupplier nanoTime) {
    this.heads = heads;
    this.directory = directory;
    this.signer = signer;
    this.trust = trust;
    this.nanoTime = nanoTime;
    startedAtNanos = nanoTime.getAsLong();
  }

  /** The datings of {@code latelyDated} may have ended without this node's countersigned heads. */
  void onOpen(Connection node, List<Hash> latelyDated) {
    if (awaited.isEmpty()) {
      linkedAtNanos = nanoTime.getAsLong();
    }
    awaited.put(node, new HashSet<>());
    Stream.concat(recalledAtNanos.keySet().stream(), latelyDated.stream())
        .distinct()
        .sorted()
        .forEach(device -> ask(node, device));
    sendUnsent();
  }

  void onClose(Connection node) {
    awaited.remove(node);
    askedAtNanos.row(node).clear();
  }

  /** A copy that names {@code partitions} says that their other conversations needed no date. */
  void leave(Hash device, Collection<ConversationId> conversations, BitSet partitions) {
    awaited.keySet().forEach(node -> askedAtNanos.row(node).putIfAbsent(device, startedAtNanos));
    Iterable<List<ConversationId>> batches =
        conversations.isEmpty() && !partitions.isEmpty()
            ? List.of(List.of())
            : Iterables.partition(conversations, LastHeadsFrames.CONVERSATIONS_PER_COPY);
    for (List<ConversationId> some : batches) {
      KeptDating.Claims.Builder claims =
          KeptDating.Claims.newBuilder()
              .setDevice(Protos.bytes(device))
              .setPartitions(Protos.bytes(partitions.toByteArray()));
      for (ConversationId id : some) {
        claims
            .addPartsBuilder()
            .setConversation(Protos.bytes(id))
            .setDating(heads.get(id, device, false).toBuilder().clearDevice());
      }
      ByteString encoded = claims.build().toByteString();
      unsent.add(
          KeptDating.newBuilder()
              .setClaims(encoded)
              .setWitness(Protos.bytes(signer.certificate().encode()))
              .setSignature(Protos.bytes(signer.sign(Purpose.DATING, digestOf(encoded))))
              .build());
    }
    sendUnsent();
  }

  private void sendUnsent() {
    for (Connection node : awaited.keySet()) {
      unsent.forEach(copy -> node.send(Lodgements.newBuilder().addToKeep(copy).build()));
    }
    if (!awaited.isEmpty()) {
      unsent.clear();
    }
  }

  /** Asks the nodes if the witness has no dating of a revoked device. True while one may come. */
  boolean recall(Hash device) {
    long now = nanoTime.getAsLong();
    recalledAtNanos.values().removeIf(at -> now - at > FORGOTTEN_AFTER.toNanos());
    if (!recalledAtNanos.containsKey(device)) {
      if (heads.isDated(device)) {
        List<Connection> nodes = List.copyOf(awaited.keySet());
        nodes.stream()
            .filter(node -> !askedAtNanos.contains(node, device))
            .forEach(node -> ask(node, device));
        return now - startedAtNanos < PATIENCE.toNanos()
            || (isAwaited(device)
                && askedAtNanos.column(device).values().stream()
                    .anyMatch(at -> now - at < PATIENCE.toNanos()));
      }
      recalledAtNanos.put(device, now);
      awaited.keySet().forEach(node -> ask(node, device));
    }
    return awaited.isEmpty()
        || now - linkedAtNanos < PATIENCE.toNanos()
        || (now - recalledAtNanos.get(device) < PATIENCE.toNanos() && isAwaited(device));
  }

  private boolean isAwaited(Hash device) {
    return awaited.values().stream().anyMatch(devices -> devices.contains(device));
  }

  private void ask(Connection node, Hash device) {
    if (heads.isDated(device)) { // A device may name any hash, so no other is remembered.
      askedAtNanos.row(node).putIfAbsent(device, nanoTime.getAsLong());
    }
    awaited.computeIfAbsent(node, _ -> new HashSet<>()).add(device);
    node.send(Lodgements.newBuilder().addRecalled(Protos.bytes(device)).build());
  }

  /** True if it wrote anything. */
  boolean onAnswer(Connection node, UserId name, LastHeads answer)
      throws InvalidProtocolBufferException {
    boolean wrote = false;
    for (KeptDating copy : answer.getKeptList()) {
      KeptDating.Claims claims = KeptDating.Claims.parseFrom(copy.getClaims());
      Hash device = Protos.hash(claims.getDevice());
      boolean recalled = recalledAtNanos.containsKey(device);
      if (copy.getWitness().isEmpty()) {
        if ((recalled || heads.isDated(device)) && isCountersigned(copy)) {
          takeCountersigned(name, device, claims);
          wrote = true;
        }
      } else if (recalled && isAuthentic(copy)) {
        take(device, claims);
        wrote = true;
      }
    }
    for (Hash device : Protos.hashes(answer.getRecalledList())) {
      awaited.computeIfAbsent(node, _ -> new HashSet<>()).remove(device);
    }
    return wrote;
  }

  private void take(Hash device, KeptDating.Claims claims) {
    for (KeptDating.Claims.Part part : claims.getPartsList()) {
      ConversationId id = Protos.conversation(part.getConversation());
      if (part.getDating().getBegunMs() != 0) {
        heads.putCopied(id, part.getDating().toBuilder().setDevice(claims.getDevice()).build());
        continue;
      }
      DatedHeads.decode(part.getDating().getHeadsList())
          .forEach(head -> heads.put(id, device, head));
      heads.putPledged(id, device, DatedHeads.decode(part.getDating().getPledgedList()));
      heads.fixPledge(id, device);
    }
    heads.putDated(device, 0);
    heads.putCovered(device, BitSet.valueOf(claims.getPartitions().toByteArray()));
  }

  /** They are of that node's shards alone, so the revocation does not count as dated. */
  private void takeCountersigned(UserId node, Hash device, KeptDating.Claims claims) {
    for (KeptDating.Claims.Part part : claims.getPartsList()) {
      ConversationId id = Protos.conversation(part.getConversation());
      DatedHeads.decode(part.getDating().getHeadsList())
          .forEach(head -> heads.putCountersigned(node, id, device, head));
    }
  }

  private boolean isCountersigned(KeptDating copy) {
    return trust.authoritySigned(
        Purpose.DATING, digestOf(copy.getClaims()), copy.getSignature().toByteArray());
  }

  private boolean isAuthentic(KeptDating copy) {
    Certificate witness = Certificate.decode(copy.getWitness().toByteArray());
    return !directory.isRevoked(witness.id())
        && trust.signed(
            witness,
            Role.WITNESS,
            Purpose.DATING,
            digestOf(copy.getClaims()),
            copy.getSignature().toByteArray());
  }

  private static Hash digestOf(ByteString claims) {
    return Purpose.DATING.hash(claims.toByteArray());
  }
}

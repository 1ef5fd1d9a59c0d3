package org.chainmail.relay.shard;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.chainmail.consensus.storage.SetAsideReplica;
import org.chainmail.protocol.ConversationId;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Salvaged;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.Remnant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a closed shard whatever it lacks and this node's set-aside replicas hold. All of it can be
 * repeated, so nothing is stored, and a pass that is cut short starts again. For one thread, but
 * for {@link #onTaken}.
 */
final class Salvage {
  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);
  private static final int BATCH_BYTES = 1 << 20;
  private static final int PATIENCE_SECONDS = 10;

  private final int shard;
  private final ShardServices services;

  /** For each replica that has been read: the conversations that wait for a damaged entry. */
  private final Map<SetAsideReplica, Map<ConversationId, Long>> stuck = new HashMap<>();

  private final Map<SetAsideReplica, Map<Path, Long>> lastSeen = new HashMap<>();
  private final BlockingQueue<Long> taken = new LinkedBlockingQueue<>();
  private final List<Operation> batch = new ArrayList<>();
  private long batchBytes;
  private long given;

  Salvage(int shard, ShardServices services) {
    this.shard = shard;
    this.services = services;
  }

  /** May take hours. */
  void step(List<SetAsideReplica> replicas, ChainStore live) {
    try {
      for (SetAsideReplica replica : replicas) {
        Map<Path, Long> files = replica.fileSizes();
        if (!files.equals(lastSeen.put(replica, files))) {
          stuck.remove(replica); // It may still be being copied.
          continue;
        }
        Map<ConversationId, Long> waiting = stuck.get(replica);
        if (waiting == null
            || waiting.entrySet().stream()
                .anyMatch(it -> live.summary(it.getKey()).length() > it.getValue())) {
          stuck.put(replica, read(replica, live));
        }
      }
    } catch (CancellationException e) {
      LOG.info("Shard {} will be given what was set aside later: {}", shard, e.getMessage());
    }
  }

  private Map<ConversationId, Long> read(SetAsideReplica replica, ChainStore live) {
    Map<ConversationId, Long> before = stuck.get(replica);
    Map<ConversationId, Long> waiting = new HashMap<>();
    batch.clear();
    batchBytes = 0;
    given = 0;
    try (Remnant remnant =
        Remnant.open(replica, services.tuning(), live, services.cluster().self(), this::add)
            .orElse(null)) {
      if (remnant == null) {
        return waiting;
      }
      for (ConversationId id : before == null ? remnant.conversations() : before.keySet()) {
        remnant.giveBack(id).ifPresent(index -> waiting.put(id, index));
      }
      if (before == null) {
        remnant.giveBackUncitedChunks();
      }
      flush();
    }
    LOG.info(
        "Shard {} has been given {} records from {}. Conversations that wait for another copy of a"
            + " damaged entry: {}",
        shard,
        given,
        replica.folder(),
        waiting.size());
    return waiting;
  }

  private void add(Operation operation) {
    batch.add(operation);
    batchBytes += operation.getSerializedSize();
    if (batchBytes >= BATCH_BYTES) {
      flush();
    }
  }

  private void flush() {
    if (batch.isEmpty()) {
      return;
    }
    String leader = services.cluster().leaderOf(shard);
    if (leader == null || services.disk().spareBytes() < batchBytes) {
      throw new CancellationException(leader == null ? "it has no leader" : "the disk is full");
    }
    long number = services.scheduler().random().nextLong();
    Salvaged.Builder offer = Salvaged.newBuilder().setNumber(number).addAllOperations(batch);
    PeerMessage message = PeerMessage.newBuilder().setShard(shard).setSalvaged(offer).build();
    services.cluster().send(leader, message.toByteArray());
    awaitTaken(number);
    given += batch.size();
    batch.clear();
    batchBytes = 0;
  }

  private void awaitTaken(long number) {
    try {
      for (Long heard; (heard = taken.poll(PATIENCE_SECONDS, TimeUnit.SECONDS)) != null; ) {
        if (heard == number) {
          return;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw new CancellationException("its leader did not answer");
  }

  void onTaken(long number) {
    taken.add(number);
  }
}

package org.chainmail.consensus;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.consensus.placement.MapEdits;
import org.chainmail.protocol.Level;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in the cluster: it hosts the replicas placed here, knows who leads each shard,
 * and carries messages to other nodes. Thread-safe, and never blocks.
 */
public interface Cluster extends AutoCloseable {
  int MAX_SHARDS = MapEdits.MAX_SHARDS;

  /** A node, and the address at which devices reach it. An empty zone is one of its own. */
  record Member(
      String node,
      String host,
      int devicePort,
      boolean takesDevices,
      boolean stores,
      String zone) {}

  /** Joins the cluster and opens this node's replicas. */
  void start(ShardMachine.Factory machines, Listener listener);

  String self();

  /** Empty until the cluster has been created and this node has heard of it. */
  List<Member> members();

  /** Shards are numbered from 0. None until this node has heard of the cluster. */
  int shardCount();

  /** The last known leader: a hint, which may be stale. */
  @Nullable String leaderOf(int shard);

  /** Why sends to a shard are late, given that they are. */
  default Holdup holdupOf(int shard) {
    return new Holdup(Holdup.Cause.NO_LEADER, "a leader");
  }

  /**
   * The gateways that are much slower than most, and the share of its devices that each should lose
   * in a second.
   */
  default Map<String, Double> slowGateways() {
    return Map.of();
  }

  /**
   * Whether this node is as quick as most, and has been for a while, so that it may be given
   * devices.
   */
  default boolean isAtEase() {
    return true;
  }

  /** Why this node has dropped its links, while its disk hangs. */
  default Optional<String> whyHung() {
    return Optional.empty();
  }

  /** The nodes that most of those that store do not hear. */
  default Set<String> silent() {
    return Set.of();
  }

  /** Whether this node lacks a link to one that stores, and that the others hear. */
  default boolean isPartlyCutOff() {
    return false;
  }

  /** The shards that are much busier or fuller than others. */
  default List<Integer> crowdedShards() {
    return List.of();
  }

  /** The round trip to the farthest linked node, without its queues. */
  default long farthestNanos() {
    return 0;
  }

  /** This node is working on an operator's bulk load, and must not be called slow for that. */
  default void onBulkLoad() {}

  /** Whether the cluster has a bucket for files, whatever this node's settings say. */
  default boolean hasFilesBucket() {
    return false;
  }

  /** Whether a majority of the shard's replicas are known to have lost their data. */
  boolean mayHaveLostData(int shard);

  /**
   * Sends a message to a node, which may be this one. Messages arrive in order; any that are lost
   * are followed by {@link Listener#onLinkDown} at both ends. Dropped while the link is down.
   */
  void send(String node, byte[] message);

  /** The same, with no copy on the way. */
  default void send(String node, MessageLite message) {
    send(node, message.toByteArray());
  }

  /** Runs a short task, and then has this very thread write what it sent, which is quickest. */
  default void writeAfter(Runnable sends) {
    sends.run();
  }

  /**
   * For a device's request, which this very thread writes. A node that forwards often, by this or
   * by {@link #sendSoon}, has its silence noticed sooner.
   */
  default void forwardAtOnce(String node, MessageLite message) {
    send(node, message);
  }

  /** As {@link #send}, but on a busy link it may wait 2 ms to share a packet. */
  default void sendSoon(String node, MessageLite message) {
    send(node, message);
  }

  /** What waits to be sent to a node. A link that holds too much is dropped, Raft and all. */
  long unsentBytes(String node);

  /** Runs an operator's encoded command, and gives the encoded reply. */
  CompletableFuture<byte[]> command(byte[] command);

  @Override
  void close();

  /** Called on one network thread, and must not block. */
  interface Listener {
    /** Also called once for this node itself. */
    void onLinkUp(String node);

    /** The link closed, or has been silent for too long in either direction. */
    void onLinkDown(String node);

    /** The buffer is valid only during the call. */
    void onMessage(String node, ByteBuffer message);

    /** What this node has sent to itself need not be encoded. */
    default void onOwnMessage(String self, MessageLite message) {
      onMessage(self, ByteBuffer.wrap(message.toByteArray()));
    }

    /** A shard has a new leader or term, and that leader's machine has been told so. */
    void onLeader(int shard, String node);

    /** The members or the number of shards changed, or a shard was found to have lost data. */
    void onMapChange();

    /** Some node has stopped hearing another, which may now be {@linkplain #silent silent}. */
    default void onSilence() {}

    /** How long the threads that serve devices now keep them waiting. */
    default long backlogNanos() {
      return 0;
    }

    /** False for nodes in one process, whose delays say nothing of which is the better leader. */
    default boolean reportsItsDelay() {
      return true;
    }

    /**
     * The active feature level. No link is kept to a node that does not support it. Any thread may
     * ask.
     */
    default Level level() {
      return Level.ONE;
    }

    /** Why the node's bucket for files fails, for the cluster's status. */
    default Optional<String> filesProblem() {
      return Optional.empty();
    }

    /** Why the node hears nothing from the authority, for the cluster's status. */
    default Optional<String> whyCutOff() {
      return Optional.empty();
    }

    /** The free space that users and backups must leave on the node's disk. Any thread may ask. */
    default long floorBytes() {
      return 0;
    }

    default long freeBytes(Path data) {
      return data.toFile().getUsableSpace();
    }

    /** The disk is full or failing. The node must stop. */
    void onFatal(Throwable cause);
  }
}

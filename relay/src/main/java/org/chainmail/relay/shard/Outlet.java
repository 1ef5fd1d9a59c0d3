package org.chainmail.relay.shard;

import org.chainmail.consensus.Cluster;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.relay.peer.PeerMessage;

/** How a shard's leader sends to other nodes. See {@link Replica#show}. */
record Outlet(Cluster cluster, Replica replica) {
  /** Raft shares the link, so this is also how long a heartbeat may wait: 70 ms at 1 Gbit/s. */
  private static final long MOST_UNSENT_BYTES = 8 << 20;

  /** Leaves once the witnesses have all that the shard has applied, or never if the lead ends. */
  void send(String node, PeerMessage message) {
    send(node, message, () -> {});
  }

  void send(String node, PeerMessage message, Runnable asItLeaves) {
    replica.show(
        message.getSerializedSize(),
        () -> {
          asItLeaves.run();
          cluster.send(node, message);
        });
  }

  /** Only for what tells of nothing that is saved. It may overtake the rest. */
  void sendAtOnce(String node, PeerMessage message) {
    cluster.send(node, message);
  }

  boolean isFull(String node) {
    return unsentBytes(node) > MOST_UNSENT_BYTES;
  }

  /** Counts all that is held, since any of it may be for that node. */
  long unsentBytes(String node) {
    return cluster.unsentBytes(node) + replica.heldBytes();
  }
}

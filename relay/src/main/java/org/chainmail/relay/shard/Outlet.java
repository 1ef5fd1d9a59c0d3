package org.chainmail.relay.shard;

import org.chainmail.consensus.Cluster;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.relay.peer.PeerMessage;

/** How a shard's leader sends to other nodes. See {@link Replica#show}. */
record Outlet(Cluster cluster, Replica replica) {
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

  /** Counts all that is held, since any of it may be for that node. */
  long unsentBytes(String node) {
    return cluster.unsentBytes(node) + replica.heldBytes();
  }
}

package org.chainmail.relay.shard;

import org.chainmail.consensus.Cluster;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.trace.Step;
import org.chainmail.relay.trace.Trace;

/** How a shard's leader sends to other nodes. See {@link Replica#show}. */
record Outlet(Cluster cluster, Replica replica) {
  /** Leaves once the witnesses have all that the shard has applied, or never if the lead ends. */
  void send(String node, PeerMessage message) {
    replica.show(message.getSerializedSize(), () -> cluster.send(node, message));
  }

  /** Call it just before sending the pushes of those entries. */
  void stampPushes(Trace trace, long[] keys) {
    trace.stamp(Step.APPLIED, keys);
    replica.show(0, () -> trace.stamp(Step.WITNESSED, keys));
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

package org.chainmail.lab.client;

import org.chainmail.client.Conversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.cluster.LocalCluster;

/** Sends while every witness is down. */
final class WitnessOutage {
  private WitnessOutage() {}

  /** Starts them only if the shard stops for them. */
  static Outcome.Saved save(LocalCluster cluster, Conversation ward, String text) {
    Send send = ward.send(text);
    Hospital.eventually(
        () -> {
          var shard = cluster.status().getShards(ward.id().shard());
          return send.settled().isDone() || (shard.getUnwitnessed() && shard.getLeader().isEmpty());
        });
    if (!send.settled().isDone()) {
      cluster.start(cluster.witnesses());
    }
    return Hospital.saved(send);
  }
}

package org.chainmail.consensus.replica;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.OptionalInt;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.chainmail.consensus.link.Links;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.NodeReports;

/**
 * What the replicas of one node share.
 *
 * @param map the newest cluster map, which is already on the disk
 * @param workers runs tasks that block, each on a thread of its own
 * @param snapshotEveryBytes how much log one replica may gather before it takes a snapshot
 * @param floorBytes the free space that the node's disk should keep
 * @param onRoleChange asks for this node's report to be sent at once
 */
public record NodeServices(
    String self,
    Links links,
    NodeReports reports,
    Supplier<ClusterMap> map,
    Executor workers,
    LongSupplier snapshotEveryBytes,
    LongSupplier freeBytes,
    LongSupplier floorBytes,
    Runnable onRoleChange,
    OutsideRecord outside,
    SilentReplica silentReplica,
    MeterRegistry meters) {
  /** Whether a shard is closed, and its conversations have nowhere to go on. */
  public boolean awaitsResumption(int shard) {
    OptionalInt next = outside.successorOf(shard);
    return reports.mayHaveLostData(shard)
        && (next.isEmpty()
            || next.getAsInt() >= Groups.shardCount(map.get())
            || reports.mayHaveLostData(next.getAsInt()));
  }
}

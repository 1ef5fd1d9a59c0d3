package org.chainmail.consensus.replica;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.chainmail.consensus.link.Links;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.placement.NodeReports;

/**
 * What the replicas of one node share.
 *
 * @param map the newest cluster map, which is already on the disk
 * @param workers runs tasks that block, each on a thread of its own
 * @param snapshotPacer paces the snapshots that this node sends
 * @param snapshotEveryBytes how much log one replica may gather before it takes a snapshot
 * @param onRoleChange asks for this node's report to be sent at once
 */
public record NodeServices(
    String self,
    Links links,
    NodeReports reports,
    Supplier<ClusterMap> map,
    Executor workers,
    TransferPacer snapshotPacer,
    LongSupplier snapshotEveryBytes,
    Runnable onRoleChange,
    MeterRegistry meters) {}

package org.chainmail.relay.shard;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.chainmail.consensus.Cluster;
import org.chainmail.protocol.Signer;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.space.Budgets;
import org.chainmail.relay.space.DataDisk;
import org.chainmail.relay.store.Tuning;
import org.chainmail.wire.directory.Roster;

/**
 * What all the shards of a node share.
 *
 * @param readers runs whatever reads the disk for a device, and refuses work when it is far behind
 * @param onFatal stops the node
 */
record Services(
    Cluster cluster,
    Signer signer,
    Roster directory,
    Tuning tuning,
    DataDisk disk,
    Budgets budgets,
    Contention.Policy policy,
    Whereabouts whereabouts,
    Executor readers,
    MeterRegistry meters,
    Consumer<Throwable> onFatal) {}

package org.chainmail.relay.shard;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.consensus.Cluster;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.files.FileBucket;
import org.chainmail.relay.space.Budgets;
import org.chainmail.relay.space.DataDisk;
import org.chainmail.relay.store.Tuning;
import org.chainmail.relay.timing.Timings;
import org.chainmail.relay.trace.Trace;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.monitor.Monitor;

/**
 * What all the shards of a node share.
 *
 * @param onFatal stops the node
 */
public record ShardServices(
    Cluster cluster,
    Scheduler scheduler,
    Signer signer,
    Trust trust,
    DirectoryState directory,
    Tuning tuning,
    DataDisk disk,
    Budgets budgets,
    Contention.Policy policy,
    MeterRegistry meters,
    Trace trace,
    Consumer<Throwable> onFatal,
    Optional<FileBucket> files) {
  /**
   * It is this late by both this node's clock and the authority's, so neither alone ages a thing.
   */
  long earliestMillis() {
    return Math.min(scheduler.wallMillis(), signedMillis());
  }

  boolean usesBucket() {
    return files.isPresent();
  }

  /** For the birth of a thing whose age will count. */
  long latestMillis() {
    return Math.max(scheduler.wallMillis(), signedMillis());
  }

  /** For a scratch shard, which must not speak for the node, count in its figures or stop it. */
  ShardServices forRehearsal(Signer throwaway) {
    return new ShardServices(
        cluster,
        scheduler,
        throwaway,
        trust,
        directory,
        tuning,
        disk,
        new Budgets(Long.MAX_VALUE),
        policy,
        Monitor.newRegistry(Timings.collectorPauses()),
        Trace.unread(),
        _ -> {},
        Optional.empty());
  }

  private long signedMillis() {
    return directory.head().map(RevocationHead::issuedAtMillis).orElse(0L);
  }
}

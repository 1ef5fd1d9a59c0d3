package org.chainmail.relay;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.chainmail.consensus.replica.SilentReplica;
import org.chainmail.relay.contention.Contention;
import org.chainmail.wire.Settings;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.transport.PublicTls;
import org.chainmail.wire.transport.UnprovenSockets;

/**
 * A node's settings file. deploy/node.toml describes each setting.
 *
 * @param peers addresses that override those in the cluster's map
 * @param contention offers, unless a benchmark asks for one of the lab's policies. Those gain
 *     nothing: they are the slower designs that journal/contention.md compares, so choose one only
 *     to repeat that
 */
public record NodeConfig(
    Path identity,
    Path data,
    String listen,
    int devicePort,
    int peerPort,
    Optional<PublicTls> forBrowsers,
    Optional<Integer> metricsPort,
    List<HostAndPort> authority,
    Map<String, HostAndPort> peers,
    int gatewayThreads,
    int maxConnections,
    int socketMemoryMib,
    int storageMemoryMib,
    OptionalLong minFreeBytes,
    long maxUserBytes,
    int snapshotEveryBytes,
    SilentReplica silentReplica,
    NodeBuckets.Addresses buckets,
    Contention.Policy contention) {
  public static NodeConfig load(Path file) throws IOException {
    return of(Settings.read(file));
  }

  public static NodeConfig of(Settings settings) throws IOException {
    settings.allowOnly(
        "identity",
        "data",
        "listen",
        "device_port",
        "peer_port",
        PublicTls.CERTIFICATE,
        PublicTls.KEY,
        "metrics_port",
        "authority",
        "peers",
        "gateway_threads",
        "max_connections",
        "socket_memory_mib",
        "storage_memory_mib",
        "min_free_mib",
        "max_user_mib",
        "snapshot_every_bytes",
        "silent_replica",
        "backup",
        "backup_keep_days",
        "files",
        "contention");
    if (settings.addresses("authority").isEmpty()) {
      throw settings.mistake("authority", "must give the authority's host:port");
    }
    int maxConnections =
        settings.integer("max_connections", 1, 10_000_000, UnprovenSockets.peersThatFit(200_000));
    int cores = Runtime.getRuntime().availableProcessors();
    return new NodeConfig(
        settings.path("identity"),
        settings.path("data"),
        settings.string("listen"),
        settings.port("device_port"),
        settings.port("peer_port"),
        PublicTls.of(settings),
        settings.optionalPort("metrics_port"),
        settings.addresses("authority"),
        settings.addressTable("peers"),
        settings.integer("gateway_threads", 1, 256, Math.min(cores, threadsFor(maxConnections))),
        maxConnections,
        settings.integer("socket_memory_mib", 16, 1 << 20, 512),
        settings.integer("storage_memory_mib", 16, 1 << 20, 1024),
        settings.has("min_free_mib")
            ? OptionalLong.of((long) settings.integer("min_free_mib", 0, Integer.MAX_VALUE) << 20)
            : OptionalLong.empty(),
        (long) settings.integer("max_user_mib", 1, Integer.MAX_VALUE, Integer.MAX_VALUE) << 20,
        settings.integer("snapshot_every_bytes", 0, Integer.MAX_VALUE, 0),
        settings.choice("silent_replica", List.of(SilentReplica.values())),
        NodeBuckets.Addresses.of(settings),
        Contention.Policy.named(settings.string("contention", Contention.Policy.OFFERS.name()))
            .orElseThrow(
                () ->
                    settings.mistake(
                        "contention", "must be \"offers\", unless bench runs the node")));
  }

  public Path directoryFolder() {
    return data.resolve("directory");
  }

  public Path directoryFile() {
    return directoryFolder().resolve(DirectoryLog.FILE_NAME);
  }

  /** A ward's message is written by all of them at once, and each costs a waking. */
  private static int threadsFor(int connections) {
    return Math.clamp(connections / 8000, 4, 16);
  }
}

package org.chainmail.cluster.install;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.wire.Settings;

/**
 * One server's line in a {@link ClusterFile}.
 *
 * @param host the name or address at which everyone reaches it
 * @param zone empty for a zone of its own
 * @param port for devices and operators
 * @param peerPort for the others of its kind, or 0 for a witness, which has none
 * @param settings the tables with its further settings, of which the first outranks the second
 */
public record Host(
    Server.Kind kind,
    String name,
    String host,
    String zone,
    NodeSpec.Job job,
    String listen,
    int port,
    int peerPort,
    int metricsPort,
    List<Settings> settings) {

  /** As in {@code node.toml} and {@code chainmail-node.service}. */
  public static String wordFor(Server.Kind kind) {
    return Ascii.toLowerCase(kind.name());
  }

  public HostAndPort address() {
    return HostAndPort.fromParts(host, port);
  }

  public NodeSpec spec() {
    return NodeSpec.newBuilder()
        .setName(name)
        .setHost(host)
        .setZone(zone)
        .setJob(job)
        .setDevicePort(port)
        .setPeerPort(peerPort)
        .build();
  }

  boolean takesDevices() {
    return job != NodeSpec.Job.STORE;
  }

  /** What fails together with it. */
  String place() {
    return zone.isEmpty() ? "host " + host : "zone " + zone;
  }

  List<Integer> ports() {
    return Stream.of(port, peerPort, metricsPort).filter(it -> it != 0).toList();
  }
}

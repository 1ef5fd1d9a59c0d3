package org.chainmail.wire.monitor;

import static java.util.Map.entry;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.util.Map;

/** The help text of each metric that is registered by its name alone. */
final class MetricHelp implements MeterFilter {
  private static final Map<String, String> BY_NAME =
      Map.ofEntries(
          entry("admissions", "Devices' connections that this node has admitted"),
          entry("authority.mirrors", "Nodes and witnesses that follow the directory"),
          entry("authority.leads", "1 on the one of three hosts that acts as the authority"),
          entry(
              "authority.hosts.missing",
              "Hosts of the authority that are down or behind, as this one sees it"),
          entry("connections", "Devices' connections that this node serves"),
          entry(
              "disablings.held",
              "People whom the identity system has disabled, who wait for an operator"),
          entry("conversations.frozen", "Conversations frozen by a receipt for a missing entry"),
          entry(
              "devices.switched", "Devices that chose to use their spare connection to this node"),
          entry(
              "devices.taken.over", "Devices that this node took from one that was silent or slow"),
          entry("directory.devices", "Unrevoked devices in this copy of the directory"),
          entry("directory.following", "1 while this server hears of the authority's changes"),
          entry("directory.revocations", "Revocations in this copy of the directory"),
          entry("disk", "The size of this node's data folder"),
          entry("elections.won", "Times that a replica here has become its group's leader"),
          entry("entries.saved", "Entries that the replicas here have stored"),
          entry("pushes", "Deliveries that this node has passed to devices' connections"),
          entry("pushes.held", "Deliveries that waited under overload, so as to share a packet"),
          entry("reads", "Requests for entries that the leaders here have answered"),
          entry("repeats", "Sends that came again after they had been saved"),
          entry("replicas.damaged", "Replicas that were set aside as damaged, to be rebuilt"),
          entry("programs.shut.out", "Dials by programs that are too old for the feature level"),
          entry("requests.turned.away", "Devices' requests that were turned away as busy"),
          entry("resume.devices", "Marks that a leader has answered with just the missed pushes"),
          entry("resume.requests", "Requests in which gateways have brought devices' marks"),
          entry("revocation.head.age", "Time since the authority dated the revocation list"),
          entry("snapshots.fetched", "Snapshots that replicas here have fetched to catch up"),
          entry("spare.connections", "Idle connections of devices that other nodes serve"),
          entry("syncs", "Devices' requests for what they missed, by how each was answered"),
          entry("tls.certificate.remaining", "Time until this server's TLS certificate expires"),
          entry("web.pushes.overdue", "Reports that a phone is still not woken after many tries"),
          entry("web.pushes", "Attempts to wake a phone, by their result"),
          entry("web.pushes.ordinary", "Attempts to wake a phone for what is not urgent"),
          entry("pages.failed", "Calls that the paging gateway did not take"),
          entry("witness.bulletins", "Messages of heads that this witness has sent to devices"),
          entry("witness.devices", "Devices that are connected to this witness"),
          entry("witness.forks", "Forks that this witness has proved"),
          entry("witness.lodgements", "Nodes' reports of how far their shards have come"),
          entry("witness.refused", "Messages that this witness has refused as invalid"),
          entry("witness.reports", "Reports of heads that devices have sent to this witness"),
          entry(
              "witness.behind",
              "1 while this witness has not caught up with another, or does not hear it"),
          entry("witness.turned.away", "Devices turned away because this witness was full"),
          entry("writes.refused.for.space", "Writes refused for a user's budget or a full disk"));

  @Override
  public Meter.Id map(Meter.Id id) {
    String help = BY_NAME.get(id.getName().replaceFirst("^chainmail\\.", ""));
    return help == null || id.getDescription() != null
        ? id
        : new Meter.Id(id.getName(), Tags.of(id.getTags()), id.getBaseUnit(), help, id.getType());
  }
}

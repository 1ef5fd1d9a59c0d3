package org.chainmail.cluster.install;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.wire.Settings;

/** The cluster as the chart in {@code deploy/kubernetes} takes it. None of it is secret. */
final class HelmValues {
  private static final ServerSettings.Folders VOLUME = ServerSettings.Folders.in(Path.of("/data"));

  /** A pod's revision label is "chainmail-", the name and a hash, in 63 characters at most. */
  private static final Pattern NAME = Pattern.compile("[a-z0-9-]{0,41}[a-z0-9]");

  private HelmValues() {}

  static String of(ClusterFile cluster, String image) throws IOException {
    StringBuilder yaml = new StringBuilder("# Made from cluster.toml. Make changes there.\n");
    yaml.append("image: %s\nservers:\n".formatted(quoted(image)));
    for (Host host : cluster.hosts()) {
      requireFitForAPod(cluster, host);
      String kind = Host.wordFor(host.kind());
      yaml.append(
          """
            - name: %s
              kind: %s
              job: %s
              zone: %s
              host: %s
              port: %s
              peerPort: %s
              metricsPort: %s
              settings: |
          """
              .formatted(
                  quoted(host.name()),
                  kind,
                  host.job() == NodeSpec.Job.GATEWAY ? "gateway" : kind,
                  quoted(host.zone()),
                  quoted(host.host()),
                  host.port(),
                  host.peerPort(),
                  host.metricsPort()));
      yaml.append(VOLUME.around(host.kind(), ServerSettings.of(cluster, host)).indent(6));
    }
    return yaml.toString();
  }

  private static void requireFitForAPod(ClusterFile cluster, Host host) {
    // The chart has a Service named after each kind.
    if (!NAME.matcher(host.name()).matches()
        || Stream.of(Kind.values()).map(Host::wordFor).anyMatch(host.name()::equals)) {
      throw new ClusterException(
          "%s: Kubernetes cannot name a server '%s'. Use up to 42 of a-z, 0-9 and '-', and not 'node', 'witness' or 'authority' alone."
              .formatted(cluster.file(), host.name()));
    }
  }

  /** YAML reads a TOML string as the same text. */
  private static String quoted(String text) {
    return Settings.toToml(text);
  }
}

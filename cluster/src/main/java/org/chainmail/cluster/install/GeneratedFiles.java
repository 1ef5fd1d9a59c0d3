package org.chainmail.cluster.install;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.wire.Settings;

/**
 * Each host's settings and service, and the settings of nginx, Prometheus and Helm. None is secret.
 */
public final class GeneratedFiles {
  /** Beside the cluster's file. */
  public static final String FOLDER = "generated";

  private GeneratedFiles() {}

  /** By their paths in the folder. */
  public static Map<String, String> of(ClusterFile cluster) throws IOException {
    Map<String, String> files = new LinkedHashMap<>();
    for (Host host : cluster.hosts()) {
      Kind kind = host.kind();
      String folder = "hosts/" + host.name() + "/";
      files.put(
          folder + Host.wordFor(kind) + ".toml",
          ServerSettings.Folders.ofService(kind).around(kind, ServerSettings.of(cluster, host)));
      files.put(folder + unitName(kind), unit(kind));
    }
    files.put("prometheus/prometheus.yml", prometheus(cluster));
    files.put("prometheus/alerts.yml", template("alerts.yml"));
    if (cluster.proxy().isPresent()) {
      files.put("nginx/nginx.conf", nginx(cluster, cluster.proxy().get()));
    }
    if (cluster.image().isPresent()) {
      files.put("helm/values.yaml", HelmValues.of(cluster, cluster.image().get()));
    }
    return files;
  }

  /** Gives the files that were there, and whose users need the new version. */
  public static List<Path> write(ClusterFile cluster) throws IOException {
    List<Path> changed = new ArrayList<>();
    for (Map.Entry<String, String> each : of(cluster).entrySet()) {
      Path file = cluster.file().resolveSibling(FOLDER).resolve(each.getKey());
      if (Files.exists(file)
          && !withoutRelays(Files.readString(file)).equals(withoutRelays(each.getValue()))) {
        changed.add(file);
      }
      Files.createDirectories(file.getParent());
      Files.writeString(file, each.getValue());
    }
    return changed;
  }

  /**
   * A device needs only one of them, which tells it of the rest. So a new node restarts nothing.
   */
  private static String withoutRelays(String settings) {
    return settings.replaceFirst("(?m)^relays = .*$", "");
  }

  static String unitName(Kind kind) {
    return "chainmail-" + Host.wordFor(kind) + ".service";
  }

  static String unit(Kind kind) throws IOException {
    return template(unitName(kind))
        + (kind == Kind.AUTHORITY ? "\n" + template("chainmail-authority-key.conf") : "");
  }

  /** The example is what the example's cluster gets. */
  private static String nginx(ClusterFile cluster, ClusterFile.Proxy proxy) throws IOException {
    String routes =
        cluster.hosts().stream()
            .filter(Host::takesDevices)
            .map(it -> "    /to/%s/%d %s;\n".formatted(inUrl(it.host()), it.port(), it.address()))
            .collect(joining());
    return template("nginx.conf")
        .replace("chat.example.org", inUrl(proxy.host()))
        .replace("resolver 127.0.0.53", "resolver " + inUrl(proxy.resolver()))
        .replaceFirst("(?m)(^    /to/.*\n)+", Matcher.quoteReplacement(routes));
  }

  private static String inUrl(String host) {
    return HostAndPort.fromHost(host).toString();
  }

  private static String prometheus(ClusterFile cluster) {
    StringBuilder yaml =
        new StringBuilder(
            """
            # Made from cluster.toml by 'chainmail cluster apply'. alerts.yml relies on these job names.
            global:
              scrape_interval: 15s
              evaluation_interval: 15s

            rule_files:
              - alerts.yml

            scrape_configs:
            """);
    for (Kind kind : Kind.values()) {
      List<HostAndPort> targets =
          cluster.all(kind).stream()
              .map(it -> HostAndPort.fromParts(it.host(), it.metricsPort()))
              .toList();
      yaml.append(
          """
            - job_name: chainmail-%s
              static_configs:
                - targets: %s
          """
              .formatted(Host.wordFor(kind), Settings.toToml(targets)));
    }
    return yaml.toString();
  }

  private static String template(String name) throws IOException {
    return Resources.toString(Resources.getResource(GeneratedFiles.class, name), UTF_8);
  }
}

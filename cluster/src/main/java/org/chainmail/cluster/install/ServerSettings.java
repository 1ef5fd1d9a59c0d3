package org.chainmail.cluster.install;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.wire.Settings;
import org.chainmail.wire.transport.PublicTls;

/** Makes one server's settings from a {@link ClusterFile}. */
public final class ServerSettings {
  /** Where a server keeps its files. That is its host's to say, and not the cluster's. */
  public record Folders(Path identity, Path data, Path key) {
    /** As the service units have them. */
    public static Folders ofService(Kind kind) {
      Path state = Path.of("/var/lib/chainmail");
      return new Folders(
          state.resolve(Host.wordFor(kind) + "-identity"),
          state.resolve(Host.wordFor(kind)),
          Path.of("/run/credentials/chainmail-authority.service/authority-key"));
    }

    public static Folders in(Path folder) {
      return new Folders(
          folder.resolve("identity"), folder.resolve("data"), folder.resolve("authority-key"));
    }

    /** A whole settings file. */
    public String around(Kind kind, String settings) {
      return "# Made from cluster.toml by 'chainmail cluster apply'. Make changes there.\n"
          + toToml(
              kind == Kind.AUTHORITY
                  ? ImmutableMap.of("data", data, "key", key)
                  : ImmutableMap.of("data", data, "identity", identity))
          + settings;
    }
  }

  private static final Set<String> OF_THE_HOST = Set.of("data", "identity", "key");
  private static final Set<String> FILES_ON_THE_HOST =
      Set.of(PublicTls.CERTIFICATE, PublicTls.KEY, "client_secret_file");

  private ServerSettings() {}

  /**
   * All but its {@link Folders}. The server's own parser has tried them, and a mistake names its
   * line in the cluster's file.
   */
  public static String of(ClusterFile cluster, Host host) throws IOException {
    if (cluster.all(Kind.AUTHORITY).isEmpty()) {
      throw new ClusterException(
          cluster.file()
              + " lists no [authorities]. Add them, and the [witnesses], as in deploy/cluster.toml.");
    }
    Map<String, Object> fixed = fixed(cluster, host);
    Map<String, Object> values = new LinkedHashMap<>(fixed);
    for (Settings further : host.settings().reversed()) {
      for (String key : further.keys()) {
        if (fixed.containsKey(key) || OF_THE_HOST.contains(key)) {
          throw further.mistake(
              key, "follows from the rest of this file, so it cannot be set here");
        }
      }
      values.putAll(further.values());
    }
    tryOut(host, values);
    return toToml(values);
  }

  private static Map<String, Object> fixed(ClusterFile cluster, Host host) {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("listen", host.listen());
    values.put(host.kind() == Kind.NODE ? "device_port" : "port", host.port());
    if (host.kind() == Kind.NODE) {
      values.put("peer_port", host.peerPort());
    }
    values.put("metrics_port", host.metricsPort());
    if (host.kind() == Kind.AUTHORITY) {
      addAuthority(cluster, host, values);
    } else {
      // A gateway's devices go to the host that it lists first.
      values.put(
          "authority",
          cluster.all(Kind.AUTHORITY).stream()
              .sorted(Comparator.comparing(it -> !it.place().equals(host.place())))
              .map(Host::address)
              .toList());
    }
    return values;
  }

  private static void addAuthority(ClusterFile cluster, Host host, Map<String, Object> values) {
    List<Host> authorities = cluster.all(Kind.AUTHORITY);
    if (authorities.size() > 1) {
      values.put("name", host.name());
      values.put(
          "hosts",
          authorities.stream()
              .map(
                  it ->
                      ImmutableMap.of(
                          "name",
                          it.name(),
                          "address",
                          HostAndPort.fromParts(it.host(), it.peerPort())))
              .toList());
    }
    values.put("advertise", cluster.addresses(Kind.AUTHORITY));
    values.put(
        "relays",
        cluster.all(Kind.NODE).stream().filter(Host::takesDevices).map(Host::address).toList());
    values.put(
        "witnesses",
        cluster.all(Kind.WITNESS).stream()
            .map(
                it ->
                    ImmutableMap.of("name", it.name(), "address", it.address(), "zone", it.zone()))
            .toList());
    cluster
        .proxy()
        .map(it -> HostAndPort.fromHost(it.host()))
        .ifPresent(
            proxy -> {
              values.put("page", "https://" + proxy + "/");
              values.put("via", "wss://" + proxy + "/to/{host}/{port}");
            });
  }

  private static void tryOut(Host host, Map<String, Object> values) throws IOException {
    String toml = Folders.ofService(host.kind()).around(host.kind(), toToml(withoutFiles(values)));
    Settings settings = Settings.madeFrom(host.settings(), toml);
    try {
      ServerCheck.parse(host.kind(), settings);
    } catch (Settings.Mistake e) {
      throw e;
    } catch (IOException _) {
      // The paging gateway's secret is on the host, which tries it as it joins.
    }
  }

  private static <K> Map<K, Object> withoutFiles(Map<K, ?> values) {
    return Maps.transformValues(
        Maps.filterKeys(values, key -> !FILES_ON_THE_HOST.contains(key.toString())),
        value -> value instanceof Map<?, ?> table ? withoutFiles(table) : value);
  }

  private static String toToml(Map<String, ?> values) {
    return values.entrySet().stream()
        .map(it -> Settings.line(it.getKey(), it.getValue()) + "\n")
        .collect(joining());
  }
}

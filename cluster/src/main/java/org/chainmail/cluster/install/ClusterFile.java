package org.chainmail.cluster.install;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.placement.MapEdits;
import org.chainmail.frames.Addresses;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.Settings;

/**
 * The one file that describes a cluster: see {@code deploy/cluster.toml}. One that lists only nodes
 * is enough to manage them.
 *
 * @param identity the operator's
 * @param hosts the authority's, the witnesses and the nodes, each in the file's order
 * @param init what creating the cluster would ask for
 * @param image the container image, if it runs on Kubernetes
 */
public record ClusterFile(
    Path file,
    Path identity,
    List<Host> hosts,
    Init init,
    Optional<Proxy> proxy,
    Optional<String> image) {

  /** The nginx that browsers open. */
  public record Proxy(String host, String resolver) {}

  private static final int HIGHEST_PORT = 65_535;
  private static final int DAY_SECONDS = 24 * 3600;
  private static final int ZONE_CHARS = 64;
  private static final List<NodeSpec.Job> JOBS =
      List.of(NodeSpec.Job.BOTH, NodeSpec.Job.GATEWAY, NodeSpec.Job.STORE);

  /** Names and hosts go into paths, shell lines and other programs' settings as they are. */
  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._-]{0,63}");

  private static final Pattern HOST = Pattern.compile("[\\w:][\\w.:-]{0,252}");

  private static final Pattern DOTTED_NUMBERS = Pattern.compile("\\d+\\.[\\d.]+");

  private static final Pattern IMAGE = Pattern.compile("\\w[\\w.:/@-]*");

  public static ClusterFile load(Path file) throws IOException {
    Settings all =
        Settings.load(
            file,
            "identity",
            "shards",
            "replicas",
            "replace_after_seconds",
            "authorities",
            "witnesses",
            "nodes",
            "proxy",
            "kubernetes",
            "settings");
    Settings shared = all.table("settings").allowOnly("authorities", "witnesses", "nodes");
    List<Host> hosts = new ArrayList<>();
    for (Kind kind : List.of(Kind.AUTHORITY, Kind.WITNESS, Kind.NODE)) {
      Settings group = all.table(tableOf(kind));
      for (String name : group.values().keySet()) {
        Host host = host(kind, name, group, shared.table(tableOf(kind)));
        // A file of nodes alone sets no metrics' ports, so the defaults there mean nothing.
        if (all.has("authorities")) {
          refuseClash(host, hosts, group);
        }
        hosts.add(host);
      }
    }
    int authorities = all.table("authorities").keys().size();
    if (authorities == 2 || authorities > 3) {
      throw all.mistake("authorities", "must list three hosts, or one, and not " + authorities);
    }
    Path identity =
        all.has("identity")
            ? all.path("identity")
            : file.toAbsolutePath().resolveSibling("operator");
    return new ClusterFile(
        file, identity, List.copyOf(hosts), init(all, hosts), proxy(all), image(all));
  }

  private static String tableOf(Kind kind) {
    return switch (kind) {
      case AUTHORITY -> "authorities";
      case WITNESS -> "witnesses";
      case NODE -> "nodes";
    };
  }

  private static Host host(Kind kind, String name, Settings group, Settings shared)
      throws Settings.Mistake {
    if (!NAME.matcher(name).matches()) {
      throw group.mistake(name, "is no name for a server: use up to 64 of a-z, 0-9, '.', '_', '-'");
    }
    Settings line = group.table(name);
    List<String> known = new ArrayList<>(List.of("host", "zone"));
    known.addAll(
        switch (kind) {
          case AUTHORITY -> List.of("port", "peer_port");
          case WITNESS -> List.of("port");
          case NODE -> List.of("job", "device_port", "peer_port");
        });
    known.addAll(List.of("metrics_port", "listen", "settings"));
    line.allowOnly(known.toArray(String[]::new));
    if (!line.has("host")) {
      throw group.mistake(
          name, "needs a host, as in { host = \"relay1.example.org\", zone = \"a\" }");
    }
    String host = hostIn(line, "host");
    String zone = line.string("zone", "");
    if (zone.length() > ZONE_CHARS || zone.chars().anyMatch(Character::isISOControl)) {
      throw line.mistake("zone", "must be up to " + ZONE_CHARS + " characters on one line");
    }
    int usual =
        switch (kind) {
          case NODE -> 7400;
          case WITNESS -> 7410;
          case AUTHORITY -> 7420;
        };
    return new Host(
        kind,
        name,
        host,
        zone,
        line.choice("job", JOBS),
        line.has("listen") ? hostIn(line, "listen") : isLoopback(host) ? host : "0.0.0.0",
        port(line, kind == Kind.NODE ? "device_port" : "port", usual),
        kind == Kind.WITNESS ? 0 : port(line, "peer_port", usual + (kind == Kind.NODE ? 1 : 3)),
        port(line, "metrics_port", usual + 2),
        List.of(line.table("settings"), shared));
  }

  private static int port(Settings line, String key, int usual) throws Settings.Mistake {
    return line.integer(key, 1, HIGHEST_PORT, usual);
  }

  private static String hostIn(Settings table, String key) throws Settings.Mistake {
    String typed = table.string(key);
    if (DOTTED_NUMBERS.matcher(typed).matches() && !InetAddresses.isInetAddress(typed)) {
      throw table.mistake(key, "is not a valid IP address");
    }
    return MalformedException.orEmpty(() -> Optional.of(Addresses.parseHost(typed)))
        .filter(HOST.asMatchPredicate())
        .orElseThrow(() -> table.mistake(key, "must be a name or an address, without a port"));
  }

  private static boolean isLoopback(String host) {
    return host.equals("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }

  private static void refuseClash(Host host, List<Host> earlier, Settings group)
      throws Settings.Mistake {
    if (host.ports().stream().distinct().count() < host.ports().size()) {
      throw group.mistake(host.name(), "uses one port twice, among " + host.ports());
    }
    for (Host other : earlier) {
      if (host.name().equals(other.name())) {
        throw group.mistake(host.name(), "is also a name in [" + tableOf(other.kind()) + "]");
      }
      if (Ascii.equalsIgnoreCase(host.host(), other.host())
          && !Collections.disjoint(host.ports(), other.ports())) {
        throw group.mistake(host.name(), "has the same host and port as " + other.name());
      }
    }
  }

  private static Init init(Settings all, List<Host> hosts) throws Settings.Mistake {
    List<Host> nodes = hosts.stream().filter(it -> it.kind() == Kind.NODE).toList();
    if (nodes.isEmpty()) {
      throw all.mistake("nodes", "is missing; add a line under [nodes] for each relay node");
    }
    int stores = (int) nodes.stream().filter(it -> it.job() != NodeSpec.Job.GATEWAY).count();
    if (stores == 0 || nodes.stream().noneMatch(Host::takesDevices)) {
      throw all.mistake("nodes", "needs a node that stores, and one that takes devices: see 'job'");
    }
    int replicas = all.integer("replicas", 1, 5, 0);
    if (replicas == 2 || replicas == 4) {
      throw all.mistake("replicas", "must be 1, 3 or 5");
    }
    return Init.newBuilder()
        .addAllNodes(
            nodes.stream().sorted(Comparator.comparing(Host::name)).map(Host::spec).toList())
        .setShards(all.integer("shards", 1, MapEdits.MAX_SHARDS, MapEdits.usualShards(stores)))
        .setReplicas(replicas)
        .setReplaceAfterSeconds(all.integer("replace_after_seconds", 1, 30 * DAY_SECONDS, 0))
        .build();
  }

  private static Optional<Proxy> proxy(Settings all) throws Settings.Mistake {
    Settings proxy = all.table("proxy").allowOnly("host", "resolver");
    if (!all.has("proxy")) {
      return Optional.empty();
    }
    if (!proxy.has("host")) {
      throw all.mistake("proxy", "needs the host that browsers open");
    }
    return Optional.of(
        new Proxy(
            hostIn(proxy, "host"),
            proxy.has("resolver") ? hostIn(proxy, "resolver") : "127.0.0.53"));
  }

  private static Optional<String> image(Settings all) throws Settings.Mistake {
    Settings kubernetes = all.table("kubernetes").allowOnly("image");
    if (!all.has("kubernetes")) {
      return Optional.empty();
    }
    String image = kubernetes.string("image", "");
    if (!IMAGE.matcher(image).matches()) {
      throw all.mistake("kubernetes", "needs an image, as in image = \"example.org/chainmail:1\"");
    }
    return Optional.of(image);
  }

  public List<Host> all(Kind kind) {
    return hosts.stream().filter(it -> it.kind() == kind).toList();
  }

  public List<HostAndPort> addresses(Kind kind) {
    return all(kind).stream().map(Host::address).toList();
  }

  public Host named(String name) {
    return among(hosts, name, "server");
  }

  public Host node(String name) {
    return among(all(Kind.NODE), name, "node");
  }

  private Host among(List<Host> some, String name, String what) {
    return some.stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new ClusterException(
                    "%s lists no %s '%s'. Add its line first.".formatted(file, what, name)));
  }
}

package org.chainmail.cluster.install;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.authority.Authority;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.authority.group.HostList;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Role;
import org.chainmail.relay.NodeConfig;
import org.chainmail.wire.Settings;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.chainmail.witness.WitnessConfig;

/**
 * Tries a server's settings, keys, folders and ports, as the user who runs it. It changes nothing
 * and dials nobody, so it can run beside the server.
 */
public final class ServerCheck {
  private static final Path CREDENTIALS = Path.of("/run/credentials");
  private static final int DIRECTORY_START_BYTES = 4096;

  private final Settings settings;
  private final List<String> findings = new ArrayList<>();

  private ServerCheck(Settings settings) {
    this.settings = settings;
  }

  /** Fails with whatever would stop the server. Otherwise it gives what it found, in sentences. */
  public static List<String> of(Kind kind, Path file, KeyCover cover) throws IOException {
    Settings settings = Settings.read(file);
    ServerCheck check = new ServerCheck(settings);
    parse(kind, settings);
    check.requireWritable("data");
    switch (kind) {
      case NODE -> check.identity(Role.RELAY);
      case WITNESS -> check.identity(Role.WITNESS);
      case AUTHORITY -> check.authority(cover);
    }
    check.ports();
    return check.findings;
  }

  /** As that kind of server does when it starts. */
  static void parse(Kind kind, Settings settings) throws IOException {
    switch (kind) {
      case NODE -> NodeConfig.of(settings);
      case WITNESS -> WitnessConfig.from(settings);
      case AUTHORITY -> {
        HostList.of(AuthorityConfig.withNoOthers(settings));
        AuthorityConfig.of(settings);
      }
    }
  }

  private void identity(Role role) throws IOException {
    Identity identity = Identity.load(settings.path("identity"));
    if (identity.certificate().role() != role) {
      throw settings.mistake("identity", "is that of " + identity.certificate());
    }
    requireWritable("identity");
    requireOwnDirectory(settings.path("data").resolve("directory"), identity.anchor());
    findings.add(
        "It is %s, with the certificate %s. Its TLS certificate lasts until %s, and renews itself."
            .formatted(identity.name(), identity.certificate().id(), identity.tls().expiry()));
  }

  private void authority(KeyCover cover) throws IOException {
    Path data = settings.path("data");
    if (!settings.has("hosts") && !Files.exists(data.resolve(DirectoryLog.FILE_NAME))) {
      throw settings.mistake("data", "holds no directory, and a single host cannot start empty");
    }
    Path key = settings.has("key") ? settings.path("key") : data.resolve(Authority.KEY_FILE);
    if (key.startsWith(CREDENTIALS) && !Files.isReadable(key)) {
      findings.add("The key was not tried, because systemd decrypts it only for the service.");
      return;
    }
    TrustAnchor anchor = Issuer.load(key, cover).anchor();
    requireOwnDirectory(data, anchor);
    findings.add("Its key is that of the authority " + anchor.fingerprint() + ".");
  }

  private void requireOwnDirectory(Path folder, TrustAnchor anchor) throws IOException {
    Path file = folder.resolve(DirectoryLog.FILE_NAME);
    if (Files.exists(file)) {
      try (var in = Files.newInputStream(file)) {
        if (!DirectoryLog.isOf(anchor, in.readNBytes(DIRECTORY_START_BYTES))) {
          throw settings.mistake("data", "holds another cluster's data, or damage, in " + file);
        }
      }
    }
  }

  /** A folder that is not there yet will be made in the nearest one that is. */
  private void requireWritable(String key) throws IOException {
    Path folder = settings.path(key);
    Path existing = folder;
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    if (!Files.isDirectory(existing)) {
      throw settings.mistake(key, "cannot be a folder, because " + existing + " is a file");
    }
    try (Stream<Path> top =
        existing.equals(folder) && Files.isReadable(folder)
            ? Files.walk(folder, 1)
            : Stream.of(existing)) {
      Optional<Path> closed =
          top.filter(it -> !it.endsWith("lost+found") && !Files.isWritable(it) && Files.exists(it))
              .findFirst();
      if (closed.isPresent()) {
        throw settings.mistake(
            key,
            "cannot be used, because %s cannot write to %s, which belongs to %s"
                .formatted(
                    System.getProperty("user.name"), closed.get(), Files.getOwner(closed.get())));
      }
    }
  }

  private void ports() throws IOException {
    String listen = settings.string("listen", "127.0.0.1");
    if (!canListen(listen, 0)) {
      throw settings.mistake("listen", "is not an address of this host");
    }
    List<Integer> ports = new ArrayList<>();
    HostList.of(settings).ifPresent(hosts -> ports.add(hosts.ownPort()));
    for (String key : settings.keys()) {
      if (key.equals("port") || key.endsWith("_port")) {
        int port = settings.port(key);
        if (port != 0 && ports.contains(port)) {
          throw settings.mistake(key, "is a port that another setting has too");
        }
        ports.add(port);
      }
    }
    List<Integer> taken = ports.stream().filter(it -> !canListen(listen, it)).sorted().toList();
    if (!taken.isEmpty()) {
      findings.add(
          "The ports %s are not free, which is right only if this server is running."
              .formatted(taken));
    }
  }

  private static boolean canListen(String address, int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(address, port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}

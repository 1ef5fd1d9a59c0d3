package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.chainmail.authority.group.HostList;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.Ports;
import org.chainmail.wire.Settings;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.directory.AuthorityCall;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.jspecify.annotations.Nullable;

/** A hospital's authority, grown to three hosts on real sockets. Any of them can be cut off. */
final class ThreeHosts implements AutoCloseable {
  final List<Host> hosts;
  final List<HostAndPort> addresses;

  private final Hospital hospital;
  private final Issuer issuer;
  private final List<AutoCloseable> opened = new ArrayList<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  final class Host {
    final String name;
    final Path folder;

    /** As its own site reaches it, even while that is cut off. */
    final HostAndPort nearby = HostAndPort.fromParts("127.0.0.1", Ports.free());

    volatile boolean cutOff;
    volatile Duration clockAhead = Duration.ZERO;
    private final int linkPort = Ports.free();
    private MeterRegistry meters;
    private AuthorityServer server;

    Host(String name) {
      this.name = name;
      folder = hospital.root.resolve(name);
    }

    void start() throws IOException {
      Settings settings = AuthorityConfig.settings(hospital.root.resolve(name + ".toml"));
      cutOff = false;
      server =
          AuthorityServer.startAmong(
              HostList.of(settings).orElseThrow(),
              folder,
              issuer,
              () -> Instant.now().plus(clockAhead),
              AuthorityConfig.of(settings),
              failures::add);
      meters = new SimpleMeterRegistry();
      server.bindTo(meters);
    }

    void stop() {
      if (server != null) {
        server.close();
        server = null;
      }
    }

    void wipe() throws IOException {
      stop();
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    Optional<String> whyNotReady() {
      return server.whyNotReady();
    }

    double gauge(String meter) {
      // An office's gauges go with it.
      return meters.find("chainmail." + meter).gauges().stream()
          .mapToDouble(Gauge::value)
          .findAny()
          .orElse(Double.NaN);
    }

    Path file() {
      return folder.resolve(DirectoryLog.FILE_NAME);
    }

    AuthorityReply ask(@Nullable Signer asker, AuthorityRequest.Builder request)
        throws IOException {
      return AuthorityCall.ask(issuer.anchor(), List.of(nearby), asker, request);
    }
  }

  /** Stops the single host, whose folder becomes that of the last. The others start empty. */
  ThreeHosts(Hospital hospital, String settings) throws IOException {
    this.hospital = hospital;
    issuer = hospital.authority.issuer();
    hospital.stop();
    hosts = Stream.of("a1", "a2", "authority").map(Host::new).toList();
    addresses = new ArrayList<>();
    for (Host host : hosts) {
      addresses.add(closeLater(new Cable(host.nearby.getPort(), () -> host.cutOff)).address());
    }
    for (Host host : hosts) {
      Files.writeString(hospital.root.resolve(host.name + ".toml"), settingsOf(host) + settings);
      host.start();
    }
    awaitAgreement();
  }

  private String settingsOf(Host host) throws IOException {
    StringBuilder links = new StringBuilder();
    for (Host other : hosts) {
      int port =
          other.equals(host)
              ? host.linkPort
              : closeLater(new Cable(other.linkPort, () -> host.cutOff || other.cutOff))
                  .address()
                  .getPort();
      links.append("{ name = '%s', address = '127.0.0.1:%d' },".formatted(other.name, port));
    }
    return "name = '%s'\nhosts = [%s]\nport = %d\nadvertise = %s\nrelays = '%s'\n"
        .formatted(
            host.name,
            links,
            host.nearby.getPort(),
            Lists.transform(addresses, it -> "'" + it + "'"),
            Hospital.RELAY);
  }

  /** Waits for one that is not cut off. */
  Host leader() {
    return await()
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> reachable().filter(it -> it.gauge("authority.leads") == 1).findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  List<Host> allBut(Host one) {
    return hosts.stream().filter(it -> !it.equals(one)).toList();
  }

  /** Until all that run and are not cut off are ready, and hold the same directory. */
  void awaitAgreement() {
    until(
        () -> {
          for (Host host : reachable().toList()) {
            if (host.whyNotReady().isPresent()
                || Files.mismatch(host.file(), leader().file()) >= 0) {
              return false;
            }
          }
          return true;
        });
  }

  AuthorityClient operator() throws IOException {
    return operatorAt(addresses);
  }

  AuthorityClient operatorAt(List<HostAndPort> where) throws IOException {
    return closeLater(AuthorityClient.connect(hospital.operatorIdentity, where));
  }

  DirectoryMirror mirror(Identity server, List<HostAndPort> where) throws IOException {
    return closeLater(
        DirectoryMirror.start(server, hospital.root.resolve(server.name()), where, _ -> {}));
  }

  AuthorityReply ask(@Nullable Signer asker, AuthorityRequest.Builder request) {
    return answered(() -> AuthorityCall.ask(issuer.anchor(), addresses, asker, request));
  }

  /**
   * On a starved machine an election can outlast a client's patience. A refusal is not repeated.
   */
  static <T> T answered(Callable<T> request) {
    return await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(2))
        .ignoreException(Disconnect.class)
        .until(request, _ -> true);
  }

  static void until(Callable<Boolean> condition) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofMinutes(2))
        .until(condition);
  }

  @Override
  public void close() throws Exception {
    hosts.parallelStream().forEach(Host::stop);
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
    assertThat(failures).isEmpty();
  }

  private Stream<Host> reachable() {
    return hosts.stream().filter(it -> it.server != null && !it.cutOff);
  }

  private <T extends AutoCloseable> T closeLater(T resource) {
    opened.add(resource);
    return resource;
  }
}

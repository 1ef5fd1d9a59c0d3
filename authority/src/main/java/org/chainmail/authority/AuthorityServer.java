package org.chainmail.authority;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.chainmail.authority.group.HostList;
import org.chainmail.authority.push.Ringer;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.channel.Greeting;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Ring;
import org.chainmail.wire.authority.SiteSettings;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.TlsCredentials;
import org.chainmail.wire.monitor.DiskWatch;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Gate;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketServer;
import org.jspecify.annotations.Nullable;

/** The authority's port, for devices, mirrors and operators. */
public final class AuthorityServer implements AutoCloseable {
  private static final Duration PATIENCE_WITH_SERVERS = Duration.ofSeconds(15);
  private static final int REQUESTS_IN_FLIGHT = 256;
  private static final int DEVICE_REQUESTS_IN_FLIGHT = 8;
  private static final int GUEST_REQUESTS_IN_FLIGHT = 1;

  private interface Opener {
    Service open(Supplier<List<HostAndPort>> advertised) throws IOException;
  }

  private final AuthorityConfig config;
  private final Service service;
  private final Ringer ringer;

  /** For handshakes, and for devices, which ask a question or two and leave. */
  private final EventLoopGroup crowd =
      Transport.newGroup(
          "authority", Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 2, 8));

  /** For servers and operators, so that no crowd holds up a revocation. */
  private final EventLoopGroup regulars = Transport.newGroup("authority-servers", 2);

  private final Regulars sources = new Regulars();
  private final Chores chores = new Chores();
  private final DiskWatch disk = new DiskWatch(() -> 0, this::dropCallers);
  private final WebSocketServer server;
  private @Nullable TlsCredentials tls;

  private AuthorityServer(AuthorityConfig config, Opener opener) throws IOException {
    this.config = config;
    service = opener.open(this::advertised);
    Issuer issuer = service.authority().issuer();
    try {
      ringer =
          Ringer.forEveryMessage(
              PagerDesk.pushSetup(service::authority, config.browsers(), service.notes()));
      server =
          new WebSocketServer(
              this::currentTls,
              new Greeting.ServerKey(null, issuer.signingKey()),
              config.browsers().tls(),
              issuer.anchor().newTrust(Ed25519.fastest()),
              Transport.address(config.listen(), config.port()),
              crowd,
              new Door());
    } catch (IOException e) {
      service.close();
      stopThreads();
      throw e;
    }
    server.favour(sources::includes);
    chores.every(Duration.ofMinutes(1), () -> service.authority().hearsay().save());
  }

  /** The caller keeps the authority, and closes it after this. */
  public static AuthorityServer start(Authority authority, AuthorityConfig config)
      throws IOException {
    return start(authority, config, PATIENCE_WITH_SERVERS);
  }

  static AuthorityServer start(Authority authority, AuthorityConfig config, Duration patience)
      throws IOException {
    return new AuthorityServer(
        config, advertised -> new Office(authority, config, advertised, patience, Fellows.NONE));
  }

  /** One of three hosts. It must be closed after {@code onFatal}, as its disk has failed. */
  static AuthorityServer startAmong(
      HostList hosts,
      Path folder,
      Issuer issuer,
      InstantSource clock,
      AuthorityConfig config,
      Consumer<Throwable> onFatal)
      throws IOException {
    return new AuthorityServer(
        config,
        _ -> new GroupHost(folder, issuer, clock, config, hosts, PATIENCE_WITH_SERVERS, onFatal));
  }

  /** The first address that invitations name. */
  public HostAndPort address() {
    return advertised().getFirst();
  }

  int port() {
    return server.port();
  }

  TrustAnchor anchor() {
    return service.authority().anchor();
  }

  SiteSettings site() {
    return DeviceDesk.site(service.authority().issuer(), config, advertised());
  }

  public Optional<String> whyNotReady() {
    return disk.whyHung().or(service::whyNotReady);
  }

  /** While that hangs it keeps no caller, so that each goes to another host. */
  void watchDiskOf(Path folder) throws IOException {
    disk.start(folder);
  }

  private void dropCallers() {
    server.dropConnections();
  }

  private void requireDisk() throws Disconnect {
    Optional<String> hung = disk.whyHung();
    if (hung.isPresent()) {
      throw new Disconnect(Disconnect.Reason.UNAVAILABLE, hung.get());
    }
  }

  public void bindTo(MeterRegistry registry) {
    DirectoryState.bindTo(registry, () -> service.authority().directory());
    service.bindTo(registry);
    ringer.bindTo(registry);
    Gauge.builder(
            "chainmail.authority.leads", () -> service.leads() && disk.whyHung().isEmpty() ? 1 : 0)
        .register(registry);
    Gauge.builder("chainmail.authority.hosts.missing", service::hostsMissing).register(registry);
  }

  /** One of three hosts first hands over the lead. */
  @Override
  public void close() {
    server.close();
    ringer.close();
    service.close();
    stopThreads();
  }

  private void stopThreads() {
    disk.close();
    chores.close();
    Transport.shutDown(crowd);
    Transport.shutDown(regulars);
  }

  private List<HostAndPort> advertised() {
    return config.advertise().isEmpty()
        ? List.of(HostAndPort.fromParts(config.listen(), server.port()))
        : config.advertise();
  }

  /** Judged for each caller, so that it is right as soon as this machine's clock is. */
  private synchronized TlsCredentials currentTls() {
    Authority authority = service.authority();
    Instant now = Instant.ofEpochMilli(authority.nowMillis());
    if (tls == null || tls.isDueForRenewal(now)) {
      tls = authority.issuer().newTlsCredentials(ServerName.AUTHORITY, now);
    }
    return tls;
  }

  private final class Door implements Gate {
    @Override
    public Optional<EventLoopGroup> loopsFor(Certificate peer) {
      return peer.role() == Role.DEVICE ? Optional.empty() : Optional.of(regulars);
    }

    @Override
    public FrameHandler admit(Connection connection, Certificate peer) throws Disconnect {
      requireDisk();
      if (service.authority().ledger().isSurelyRevoked(peer.id())) {
        throw new Disconnect(Disconnect.Reason.REVOKED, peer + " is revoked");
      }
      if (service.authority().directory().isSuspended(peer)) {
        throw Disconnect.suspended();
      }
      sources.onAdmitted(connection, peer);
      return new Line(connection, peer);
    }

    /** A server that hears of it serves nobody until the authority has renewed its TLS. */
    @Override
    public boolean sharesSuccession() {
      return service.isLed();
    }

    @Override
    public FrameHandler admitGuest(Connection connection) throws Disconnect {
      requireDisk();
      return new Line(connection, null);
    }
  }

  private final class Line implements FrameHandler {
    private final Connection connection;
    private final Caller caller;
    private final AtomicInteger inFlight = new AtomicInteger();

    Line(Connection connection, @Nullable Certificate peer) {
      this.connection = connection;
      caller = new Caller(peer);
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      AuthorityRequest request = AuthorityRequest.parseFrom(frame.nioBuffer());
      // With no number, it only asks whether this host is still there.
      if (request.hasTime() && (request.getRequest() == 0 || service.leads())) {
        reply(request, service.ownTime().toBuilder());
        return;
      }
      Certificate peer = caller.peer;
      int limit =
          peer == null
              ? GUEST_REQUESTS_IN_FLIGHT
              : peer.role() == Role.DEVICE ? DEVICE_REQUESTS_IN_FLIGHT : REQUESTS_IN_FLIGHT;
      if (inFlight.incrementAndGet() > limit) {
        throw new Disconnect(Disconnect.Reason.BUSY, "over " + limit + " requests at once");
      }
      chores.start(() -> serve(request));
    }

    /** Takes no more requests from a caller that is not reading its replies. */
    @Override
    public void onWritabilityChanged() {
      connection.channel().config().setAutoRead(connection.isWritable());
    }

    @Override
    public void onClose(Disconnect why) {
      caller.onClosed();
    }

    private AuthorityReply ring(Ring asked) {
      if (asked.getLed()) {
        service.onLedElsewhere();
      }
      return AuthorityReply.newBuilder().setRung(ringer.ring(asked)).build();
    }

    private void serve(AuthorityRequest request) throws InterruptedException {
      try {
        Certificate peer = caller.peer;
        // Each host sends its own share of the ordinary pushes, with or without a leader.
        AuthorityReply reply =
            request.hasRing()
                    && peer != null
                    && peer.role() == Role.RELAY
                    && service.authority().directory().lists(peer)
                ? ring(request.getRing())
                : service.answer(request, caller);
        inFlight.decrementAndGet();
        reply(request, reply.toBuilder());
      } catch (Disconnect e) {
        connection.close(e);
      }
    }

    private void reply(AuthorityRequest request, AuthorityReply.Builder reply) {
      connection.send(reply.setRequest(request.getRequest()).build());
    }
  }
}

package org.chainmail.authority;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.channel.Greeting;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Role;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.SiteSettings;
import org.chainmail.wire.identity.TlsCredentials;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Gate;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves an authority to devices, mirrors and operators, and re-signs its head each minute. */
public final class AuthorityServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuthorityServer.class);
  private static final Duration RESIGN_INTERVAL = Duration.ofMinutes(1);
  private static final Duration PATIENCE_WITH_SERVERS = Duration.ofSeconds(15);
  private static final int REQUESTS_IN_FLIGHT = 256;
  private static final int DEVICE_REQUESTS_IN_FLIGHT = 8;
  private static final int GUEST_REQUESTS_IN_FLIGHT = 1;

  private final Authority authority;
  private final AuthorityConfig config;
  private final Copies copies;
  private final DeviceDesk devices;
  private final Desk desk;
  private final EventLoopGroup group = Transport.newGroup("authority", 2);
  private final ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor();
  private final WebSocketServer server;
  private @Nullable TlsCredentials tls;

  private AuthorityServer(Authority authority, AuthorityConfig config, Duration patience)
      throws IOException {
    this.authority = authority;
    this.config = config;
    this.devices = new DeviceDesk(authority, config, this::advertised);
    this.copies = new Copies(authority, patience);
    this.desk = new Desk(authority, devices, this::advertised, copies);

    try {
      this.server =
          new WebSocketServer(
              this::currentTls,
              new Greeting.ServerKey(null, authority.issuer().signingKey()),
              config.browsers().tls(),
              authority.anchor().newTrust(Ed25519.fastest()),
              Transport.address(config.listen(), config.port()),
              group,
              new Door());
    } catch (IOException e) {
      devices.close();
      Transport.shutDown(group);
      throw e;
    }
  }

  /** The caller keeps the authority, and closes it after this. */
  public static AuthorityServer start(Authority authority, AuthorityConfig config)
      throws IOException {
    return start(authority, config, PATIENCE_WITH_SERVERS);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the group.
  static AuthorityServer start(Authority authority, AuthorityConfig config, Duration patience)
      throws IOException {
    AuthorityServer server = new AuthorityServer(authority, config, patience);
    long millis = RESIGN_INTERVAL.toMillis();
    server.group.scheduleAtFixedRate(
        () -> server.requests.execute(server::refresh), millis, millis, TimeUnit.MILLISECONDS);
    server.group.scheduleAtFixedRate(
        () -> server.requests.execute(server::replaceHeadFromFuture), 1, 1, TimeUnit.SECONDS);
    return server;
  }

  /** The first address that invitations name. */
  public HostAndPort address() {
    return advertised().getFirst();
  }

  SiteSettings site() {
    return devices.site();
  }

  public Optional<String> whyNotReady() {
    return copies.whyBehind();
  }

  public void bindTo(MeterRegistry registry) {
    authority.directory().bindTo(registry);
    devices.bindTo(registry);
    Gauge.builder("chainmail.authority.mirrors", copies.followers::count).register(registry);
  }

  @Override
  public void close() {
    server.close();
    devices.close();
    Transport.shutDown(group);
    requests.shutdownNow();
    requests.close();
  }

  private List<HostAndPort> advertised() {
    return config.advertise().isEmpty()
        ? List.of(HostAndPort.fromParts(config.listen(), server.port()))
        : config.advertise();
  }

  private void refresh() {
    authority.signHead();
    authority.ledger().devices.save();
    desk.levels.devices.save();
  }

  /** Devices send nothing on such a head, so a corrected clock must not wait for the next. */
  private void replaceHeadFromFuture() {
    if (authority
        .directory()
        .head()
        .filter(it -> it.issuedAtMillis() > authority.nowMillis())
        .isPresent()) {
      authority.signHead();
    }
  }

  /** Judged for each caller, so that it is right as soon as this machine's clock is. */
  private synchronized TlsCredentials currentTls() {
    Instant now = Instant.ofEpochMilli(authority.nowMillis());
    if (tls == null || tls.isDueForRenewal(now)) {
      tls = authority.issuer().newTlsCredentials(ServerName.AUTHORITY, now);
    }
    return tls;
  }

  private final class Door implements Gate {
    @Override
    public FrameHandler admit(Connection connection, Certificate peer) throws Disconnect {
      if (authority.directory().isRevoked(peer.id())) {
        throw new Disconnect(Disconnect.Reason.REVOKED, peer + " is revoked");
      }
      return new Caller(connection, peer);
    }

    @Override
    public FrameHandler admitGuest(Connection connection) {
      return new Caller(connection, null);
    }
  }

  private final class Caller implements FrameHandler {
    private final Connection connection;
    private final @Nullable Certificate peer;
    private final AtomicInteger inFlight = new AtomicInteger();

    Caller(Connection connection, @Nullable Certificate peer) {
      this.connection = connection;
      this.peer = peer;
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      AuthorityRequest request = AuthorityRequest.parseFrom(frame.nioBuffer());
      int limit =
          peer == null
              ? GUEST_REQUESTS_IN_FLIGHT
              : peer.role() == Role.DEVICE ? DEVICE_REQUESTS_IN_FLIGHT : REQUESTS_IN_FLIGHT;
      if (inFlight.incrementAndGet() > limit) {
        throw new Disconnect(Disconnect.Reason.BUSY, "over " + limit + " requests at once");
      }
      requests.execute(() -> serve(request));
    }

    /** Takes no more requests from a caller that is not reading its replies. */
    @Override
    public void onWritabilityChanged() {
      connection.channel().config().setAutoRead(connection.isWritable());
    }

    @Override
    public void onClose(Disconnect why) {
      desk.onClosed(connection);
    }

    private void serve(AuthorityRequest request) {
      AuthorityReply.Builder reply;
      try {
        reply = desk.answer(request, connection, peer);
      } catch (AuthorityRefusal e) {
        reply =
            AuthorityReply.newBuilder()
                .setRefused(String.valueOf(e.getMessage()))
                .setStored(e.isStored());
      } catch (MalformedException e) {
        reply = AuthorityReply.newBuilder().setRefused(String.valueOf(e.getMessage()));
      } catch (IOException | RuntimeException e) {
        LOG.error("Could not serve {}", request.getKindCase(), e);
        reply = AuthorityReply.newBuilder().setRefused("the authority failed: see its log");
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt(); // The server is stopping, and the connection is closed.
        return;
      }
      inFlight.decrementAndGet();
      connection.send(reply.setRequest(request.getRequest()).build());
    }
  }
}

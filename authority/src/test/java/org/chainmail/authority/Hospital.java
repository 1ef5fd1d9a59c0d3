package org.chainmail.authority;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.chainmail.authority.provider.ProviderAccount;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Ports;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.directory.AuthorityCall;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.directory.Enrolment;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.jspecify.annotations.Nullable;

/** A real authority on a real socket, with a clock that a test can move. */
final class Hospital implements AutoCloseable {
  static final HostAndPort RELAY = HostAndPort.fromParts("relay.example", 7000);
  static final HostAndPort WITNESS = HostAndPort.fromParts("witness.example", 7100);

  final Path root;
  final Identity operatorIdentity;
  final HostAndPort address;
  Authority authority;
  volatile Duration clockAhead = Duration.ZERO;

  /** How long the authority waits for servers, from its next start. */
  List<HostAndPort> advertised = List.of();

  Duration patience = Duration.ofSeconds(40);

  private final EventLoopGroup devices = Transport.newGroup("devices", 1);
  private final List<DirectoryMirror> mirrors = new ArrayList<>();
  private BrowserConfig browsers;
  private AuthorityServer server;
  private AuthorityClient operator;

  record Keys(byte[] signing, byte[] encryption) {
    static Keys fresh() {
      byte[] encryption = new byte[32];
      ThreadLocalRandom.current().nextBytes(encryption);
      return new Keys(SigningKey.generate(Ed25519.fastest()).publicKey(), encryption);
    }

    Certificate.Claims claims(String user, String displayName) {
      return new Certificate.Claims(
          Role.DEVICE, new UserId(user), displayName, signing, encryption);
    }
  }

  Hospital(Path root) throws IOException {
    this(root, "");
  }

  Hospital(Path root, String settings) throws IOException {
    this.root = root;
    configure(settings);
    try (Authority created = Authority.create(folder())) {
      operatorIdentity = created.newIdentity(Role.OPERATOR, "olga");
    }
    start(folder(), Ports.free());
    address = server.address();
  }

  /** From the next start. */
  void configure(String settings) throws IOException {
    Path file = Files.createDirectories(root).resolve("authority.toml");
    browsers = BrowserConfig.of(AuthorityConfig.settings(Files.writeString(file, settings)));
  }

  BrowserConfig browsers() {
    return browsers;
  }

  static ProviderAccount account(Hash digest) {
    return new ProviderAccount("https://login.example", digest, Set.of(digest), List.of());
  }

  Path folder() {
    return root.resolve("authority");
  }

  void start(Path folder) throws IOException {
    start(folder, address.getPort());
  }

  private void start(Path folder, int port) throws IOException {
    authority = Authority.open(folder, () -> Instant.now().plus(clockAhead));
    server =
        AuthorityServer.start(
            authority,
            new AuthorityConfig(
                "127.0.0.1",
                port,
                advertised,
                List.of(RELAY),
                ListedWitness.unnamed(List.of(WITNESS)),
                browsers),
            patience);
    operator = AuthorityClient.connect(operatorIdentity, List.of(server.address()));
  }

  void stop() throws IOException {
    if (server != null) {
      operator.close();
      server.close();
      authority.close();
      server = null;
    }
  }

  void restart() throws IOException {
    stop();
    start(folder());
  }

  Optional<String> whyNotReady() {
    return server.whyNotReady();
  }

  AuthorityClient operator() {
    return operator;
  }

  Invitation invite(String user) throws IOException {
    return operator.inviteOwner(new UserId(user), "Dr " + user, Duration.ofDays(1));
  }

  Enrolment redeem(Invitation invitation, Keys keys) throws Exception {
    try {
      return Enrolment.redeem(invitation, keys.signing, keys.encryption, devices, Route.DIRECT)
          .get(60, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw (Exception) e.getCause();
    }
  }

  Certificate enrol(String user) throws Exception {
    return redeem(invite(user), Keys.fresh()).certificate();
  }

  Signer device(String user) throws Exception {
    SigningKey key = SigningKey.generate(Ed25519.fastest());
    return new Signer(
        redeem(invite(user), new Keys(key.publicKey(), Keys.fresh().encryption)).certificate(),
        key);
  }

  AuthorityReply ask(@Nullable Signer device, AuthorityRequest.Builder request) throws IOException {
    return AuthorityCall.ask(authority.anchor(), List.of(address), device, request);
  }

  DirectoryMirror mirror(Identity node, Consumer<Revocation> onRevoked) throws IOException {
    DirectoryMirror mirror =
        DirectoryMirror.start(node, root.resolve(node.name()), List.of(address), onRevoked);
    mirrors.add(mirror);
    return mirror;
  }

  @Override
  public void close() throws IOException {
    mirrors.forEach(DirectoryMirror::close);
    stop();
    Transport.shutDown(devices);
  }
}

package org.chainmail.cluster.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.chainmail.authority.Authority;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.authority.AuthorityServer;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.crypto.Primitives;
import org.chainmail.wire.Ports;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JoinTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path folder;
  private final List<Thread> joins = new ArrayList<>();
  private volatile Instant now = Instant.now();
  private volatile String lastNews = "";
  private final InstantSource clock = () -> now;
  private Authority authority;
  private AuthorityServer server;
  private AuthorityClient client;
  private Identity operator;
  private ClusterFile cluster;
  private Tokens tokens;
  private Host node;

  @BeforeEach
  void startAnAuthority() throws IOException {
    authority = Authority.create(folder.resolve("authority"));
    operator = authority.newIdentity(Role.OPERATOR, "operator");
    List<HostAndPort> unused = List.of(HostAndPort.fromParts("127.0.0.1", Ports.free()));
    server = AuthorityServer.start(authority, AuthorityConfig.local(unused, List.of()));
    client = AuthorityClient.connect(operator, List.of(server.address()));
    String text =
        """
        [authorities]
        a1 = { host = "127.0.0.1", port = %d, peer_port = %d, metrics_port = %d }
        [nodes]
        n1 = { host = "127.0.0.1", device_port = %d, peer_port = %d, metrics_port = %d }
        """
            .formatted(
                Ports.free(), Ports.free(), Ports.free(), Ports.free(), Ports.free(), Ports.free());
    cluster = ClusterFile.load(Files.writeString(folder.resolve("cluster.toml"), text));
    tokens = new Tokens(cluster.identity(), operator, clock);
    node = cluster.named("n1");
  }

  @AfterEach
  void stop() throws Exception {
    stopWaitingHosts();
    client.close();
    server.close();
    authority.close();
  }

  @Test
  void aHostGetsACertificateForKeysThatItMade() throws Exception {
    JoinToken token = tokens.issue(node, false);
    joinFully(node, token, "first");

    Identity identity = Identity.load(folder.resolve("first/identity"));
    assertThat(client.certificates(new UserId("n1"))).containsExactly(identity.certificate());
    assertThat(tokens.open(node)).isEmpty();
    now = now.plus(Duration.ofDays(2));
    joining(token, in("first", Kind.NODE), () -> {}).complete();
    assertThat(Identity.load(folder.resolve("first/identity")).certificate())
        .isEqualTo(identity.certificate());
  }

  @Test
  void aJoinThatIsCutShortIsRepeatedByThatHostAndNoOther() throws Exception {
    Files.copy(
        folder.resolve("authority/directory"),
        Files.createDirectories(Admitting.foundingFolder(cluster)).resolve("directory"));
    for (Host host : cluster.hosts()) {
      JoinToken token = tokens.issue(host, false);
      Path settings = in(host.name(), host.kind()).settingsFile();
      Path obstacle = Files.createDirectories(settings.resolve("in-the-way"));
      FutureTask<?> broken = begin(token, host.name());
      assertThat(attempt(host, token)).isPresent();
      assertThatThrownBy(() -> broken.get(2, TimeUnit.MINUTES))
          .hasMessageContaining("can be repeated");

      var _ = begin(token, "other");
      assertThat(attempt(host, token)).get().asString().contains("used by another host");
      stopWaitingHosts();

      Files.delete(obstacle);
      Files.delete(settings);
      joinFully(host, token, host.name());
      assertThat(ServerCheck.of(host.kind(), settings, KeyCover.NONE)).isNotEmpty();
    }
    assertThat(client.certificates(new UserId("n1"))).hasSize(1);
    assertThat(folder.resolve("other/authority-key")).doesNotExist();
    assertThat(folder.resolve("other/identity")).doesNotExist();
  }

  @Test
  void aHostWithAUsedTokenIsToldHowToGetAnother() throws Exception {
    JoinToken token = tokens.issue(node, false);
    joinFully(node, token, "first");

    var _ = begin(token, "second");

    assertThat(lastNews).contains("chainmail cluster apply --rejoin n1");
  }

  @Test
  void aNameGoesToASecondHostOnlyOnPurpose() throws Exception {
    joinFully(node, tokens.issue(node, false), "first");

    JoinToken again = tokens.issue(node, false);
    assertThatThrownBy(joining(again, in("first", Kind.NODE), () -> {})::complete)
        .hasMessageContaining("has joined here already");
    var _ = begin(again, "second");
    assertThat(attempt(node, again)).get().asString().contains("another host has joined");
    stopWaitingHosts();

    joinFully(node, tokens.issue(node, true), "second");
    assertThat(client.certificates(new UserId("n1"))).hasSize(2);
  }

  @Test
  void aServerOfAnotherClusterIsNotOverwritten() throws Exception {
    Issuer.generate().newIdentity(Role.RELAY, "n1").save(folder.resolve("first/identity"));

    assertThatThrownBy(
            joining(tokens.issue(node, true), in("first", Kind.NODE), () -> {})::complete)
        .hasMessageContaining("one of another cluster");
  }

  @Test
  void anExpiredTokenIsRefusedAtBothEnds() throws Exception {
    JoinToken old = tokens.issue(node, false);
    var _ = begin(old, "slow-clock");
    now = now.plus(Tokens.LIFETIME);

    assertThat(attempt(node, tokens.open(node).orElseThrow()))
        .get()
        .asString()
        .contains("another token");
    assertThatThrownBy(joining(old, in("first", Kind.NODE), () -> {})::complete)
        .hasMessageContaining("expired");
  }

  @Test
  void aTokenSurvivesMailButNoSlip() throws IOException {
    JoinToken token = tokens.issue(node, false);
    String text = token.toText();

    assertThat(JoinToken.parse("\ufeff" + text.replaceAll(".{70}", "$0\r\n "))).isEqualTo(token);
    for (int length = 0; length < text.length(); length++) {
      String cut = text.substring(0, length);
      assertThatThrownBy(() -> JoinToken.parse(cut)).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void neitherSideTakesAnAlteredOrAForeignMessage() throws IOException {
    JoinToken token = tokens.issue(cluster.named("a1"), false);
    SigningKey key = SigningKey.generate(Ed25519.fastest());
    byte[] secret = JoinToken.randomSecret();
    Offer offer = new Offer(key.publicKey(), new byte[8], Primitives.x25519PublicKey(secret));
    byte[] offered = offer.encode(token, key);
    assertThat(Offer.decode(offered, token).sealingKey()).isEqualTo(offer.sealingKey());
    for (int i = 0; i < offered.length; i++) {
      byte[] altered = offered.clone();
      altered[i] ^= 1;
      assertThatThrownBy(() -> Offer.decode(altered, token)).isInstanceOf(MalformedException.class);
    }

    var credentials = new Grant.AuthorityKey(new byte[8], Optional.empty());
    Grant grant = new Grant("settings", operator.anchor(), credentials);
    SigningKey own = operator.signer().key();
    assertThat(Grant.open(grant.seal(offer, token, own), offer, secret, token).settings())
        .isEqualTo("settings");
    Offer earlier = new Offer(key.publicKey(), new byte[9], offer.sealingKey());
    assertThat(
            List.of(
                grant.seal(offer, token, key),
                grant.seal(earlier, token, own),
                new Grant("", Issuer.generate().anchor(), credentials).seal(offer, token, own)))
        .allSatisfy(
            answer ->
                assertThatThrownBy(() -> Grant.open(answer, offer, secret, token))
                    .hasMessageContaining("not from the operator"));
  }

  @Test
  void aCheckNamesWhatWouldStopTheServerAndChangesNothing() throws Exception {
    joinFully(node, tokens.issue(node, false), "first");
    Path file = folder.resolve("first/node.toml");
    String sound = Files.readString(file);
    Path foreign = folder.resolve("foreign");
    Authority.create(foreign.resolve("directory")).close();
    authority.newIdentity(Role.WITNESS, "w1").save(folder.resolve("w1"));

    for (List<String> slip :
        List.of(
            List.of("data = .*", "data = 'node.toml/x'", "line 2: 'data' cannot be a folder"),
            List.of("data = .*", "data = '../foreign'", "another cluster's data"),
            List.of("identity = .*", "identity = '../w1'", "line 3: 'identity' is that of"),
            List.of("identity = .*", "identity = 'absent'", "there is no identity"),
            List.of("peer_port = .*", "peer_port = " + node.port(), "another setting has too"),
            List.of("peer_port", "per_port", "is not a setting"))) {
      Files.writeString(file, sound.replaceFirst(slip.get(0), slip.get(1)));
      assertThatThrownBy(() -> ServerCheck.of(Kind.NODE, file, KeyCover.NONE))
          .hasMessageContaining(slip.get(2));
    }
    Files.writeString(file, sound);
    assertThat(ServerCheck.of(Kind.NODE, file, KeyCover.NONE))
        .singleElement()
        .asString()
        .contains("n1");
    assertThat(folder.resolve("first/data")).doesNotExist();
  }

  private void joinFully(Host host, JoinToken token, String place) throws Exception {
    FutureTask<?> join = begin(token, place);
    assertThat(attempt(host, token)).isEmpty();
    join.get(2, TimeUnit.MINUTES);
  }

  /** Returns once it listens. */
  private FutureTask<?> begin(JoinToken token, String place) throws InterruptedException {
    CountDownLatch listening = new CountDownLatch(1);
    FutureTask<?> join =
        new FutureTask<>(
            () -> {
              joining(token, in(place, token.kind()), listening::countDown).complete();
              return null;
            });
    joins.add(Thread.ofPlatform().start(join));
    assertThat(listening.await(2, TimeUnit.MINUTES)).isTrue();
    return join;
  }

  private void stopWaitingHosts() throws InterruptedException {
    for (Thread join : joins) {
      join.interrupt();
      join.join();
    }
  }

  private Joining joining(JoinToken token, Installation here, Runnable onNews) {
    return new Joining(
        token,
        here,
        clock,
        news -> {
          lastNews = news;
          onNews.run();
        });
  }

  private Installation in(String place, Kind kind) {
    return new Installation.InFolder(folder.resolve(place), kind, KeyCover.NONE);
  }

  /** The first that the host answers in time. */
  private Optional<String> attempt(Host host, JoinToken token) {
    Admitting admitting =
        new Admitting(cluster, operator, tokens, folder.resolve("authority/authority-key"));
    return await()
        .atMost(PATIENCE)
        .until(
            () -> admitting.attempt(host, token, Optional.of(client)),
            whyNot -> !whyNot.orElse("").startsWith("no 'join' answers"));
  }
}

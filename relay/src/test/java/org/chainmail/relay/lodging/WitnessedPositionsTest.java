package org.chainmail.relay.lodging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.chainmail.authority.Authority;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.authority.AuthorityServer;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Role;
import org.chainmail.wire.Ports;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketServer;
import org.chainmail.wire.witness.Lodgements;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node's dealings with two witnesses, which say whatever the test gives them. */
@Timeout(120)
class WitnessedPositionsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final ByteString CLUSTER = ByteString.copyFromUtf8("this cluster");
  private static final Position NEAR = Positions.of(2, 70);
  private static final Position FAR = Positions.of(3, 90);

  private final Closer parts = Closer.create();
  private final EventLoopGroup group = Transport.newGroup("witnesses", 1);
  private final List<HostAndPort> witnesses = List.of(freeAddress(), freeAddress());
  private final AtomicInteger hangUps = new AtomicInteger();
  private volatile boolean acknowledges;
  private Authority authority;
  private Identity self;
  private DirectoryMirror mirror;

  @BeforeEach
  void followAnAuthority(@TempDir Path folder) throws IOException {
    parts.register(() -> Transport.shutDown(group));
    authority = Authority.create(folder.resolve("authority"));
    parts.register(authority::close);
    var server =
        AuthorityServer.start(authority, AuthorityConfig.local(List.of(freeAddress()), witnesses));
    parts.register(server::close);
    self = authority.newIdentity(Role.RELAY, "n1");
    mirror =
        DirectoryMirror.start(self, folder.resolve("mirror"), List.of(server.address()), _ -> {});
    parts.register(mirror::close);
    await().atMost(PATIENCE).until(() -> !mirror.witnesses().isEmpty());
  }

  @AfterEach
  void close() throws IOException {
    parts.close();
  }

  @Test
  void onlyTheWordOfThisClustersNodesCountsThoughOneWasSinceRevoked() throws IOException {
    Identity other = authority.newIdentity(Role.RELAY, "n2");
    Identity revoked = authority.newIdentity(Role.RELAY, "n3");
    authority.revoke(revoked.certificate().subject(), revoked.certificate().id());
    await().atMost(PATIENCE).until(() -> mirror.directory().isRevoked(revoked.certificate().id()));
    startWitness(
        0,
        ByteString.copyFromUtf8("no lodgement"),
        word(other, CLUSTER, FAR),
        word(other, CLUSTER, NEAR),
        word(revoked, CLUSTER, FAR),
        word(authority.newIdentity(Role.WITNESS, "w9"), CLUSTER, FAR),
        word(Issuer.generate().newIdentity(Role.RELAY, "n4"), CLUSTER, FAR),
        word(authority.newIdentity(Role.RELAY, "n5"), ByteString.copyFromUtf8("another"), FAR));

    startWitness(1);
    WitnessedPositions node = startNode();

    await().atMost(PATIENCE).until(() -> !node.lodged(CLUSTER, 0).orElse(Map.of()).isEmpty());
    assertThat(node.lodged(CLUSTER, 0)).contains(Map.of("n2", FAR, "n3", FAR));
    assertThat(node.lodged(CLUSTER, 1)).contains(Map.of());
  }

  @Test
  void aRestartedNodeRepeatsItsEarlierWordToAWitnessThatComesLate() throws Exception {
    BlockingQueue<byte[]> early = startWitness(0, word(self, CLUSTER, FAR));
    WitnessedPositions node = startNode();
    node.lodge(CLUSTER, 0, NEAR);
    node.lodge(CLUSTER, 1, NEAR);
    Map<Integer, Position> expected = Map.of(0, FAR, 1, NEAR);
    await().atMost(PATIENCE).until(() -> positionsIn(early.take()).equals(expected));

    assertThat(positionsIn(startWitness(1).take())).isEqualTo(expected);
  }

  @Test
  void theShardsOfAnEarlierClusterAreKnownAndToldToTheWitnessesAgain() throws Exception {
    BlockingQueue<byte[]> heard = startWitness(0, word(self, ByteString.copyFromUtf8("old"), FAR));
    startWitness(1);
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0), Optional::isPresent);
    assertThat(node.existedBefore(CLUSTER, 0)).isTrue();

    node.lodge(CLUSTER, 1, NEAR);
    assertThat(node.existedBefore(CLUSTER, 1)).isFalse();
    assertThat(positionsIn(heard.take())).isEqualTo(Map.of(1, NEAR, 1 << 14, FAR));
  }

  @Test
  void disksThatGoBackToAnEarlierClusterLearnHowFarItHadCome() throws IOException {
    Lodgement later =
        new Lodgement(
            self.certificate().subject(), ByteString.copyFromUtf8("later"), Map.of(1 << 14, FAR));
    startWitness(0, ByteString.copyFrom(later.signedBy(self.signer())));
    startWitness(1);
    WitnessedPositions node = startNode();

    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0), Optional::isPresent);
    assertThat(node.lodged(CLUSTER, 0)).contains(Map.of("n1", FAR));
  }

  @Test
  void nothingIsKnownUntilEveryWitnessHasAnswered() throws IOException {
    startWitness(0);
    WitnessedPositions node = startNode();
    await()
        .during(Duration.ofSeconds(6))
        .atMost(PATIENCE)
        .until(() -> node.lodged(CLUSTER, 0).isEmpty());
    await().atMost(PATIENCE).until(node::awaited, ("the witness at " + witnesses.get(1))::equals);

    startWitness(1, word(self, CLUSTER, FAR));
    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0), Optional::isPresent);
    assertThat(node.lodged(CLUSTER, 0)).contains(Map.of("n1", FAR));
  }

  @Test
  void aRestartedNodeHangsUpOnARevokedWitnessAndWaitsForItsSuccessor() throws Exception {
    Identity stolen = authority.newIdentity(Role.WITNESS, "w1");
    authority.revoke(stolen.certificate().subject(), stolen.certificate().id());
    await().atMost(PATIENCE).until(() -> mirror.directory().isRevoked(stolen.certificate().id()));
    WitnessedPositions node = startNode();
    startWitness(0);
    try (var _ = serve(1, stolen, new LinkedBlockingQueue<>())) {
      await()
          .atMost(PATIENCE)
          .until(() -> hangUps.get() > 0 || node.lodged(CLUSTER, 0).isPresent());
      await().atMost(PATIENCE).until(node::awaited, ("the witness at " + witnesses.get(1))::equals);
      assertThat(node.lodged(CLUSTER, 0)).isEmpty();
    }

    startWitness(1, word(self, CLUSTER, FAR));
    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0), Optional::isPresent);
    assertThat(node.lodged(CLUSTER, 0)).contains(Map.of("n1", FAR));
  }

  @Test
  void aNodeWithAnEmptyDiskWaitsToLearnWhoTheWitnessesAre(@TempDir Path empty) throws IOException {
    mirror = DirectoryMirror.start(self, empty, List.of(freeAddress()), _ -> {});
    parts.register(mirror::close);
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> node.awaited().contains("authority"));
    assertThat(node.lodged(CLUSTER, 0)).isEmpty();
  }

  @Test
  void aLeaderWaitsForAWitnessUntilThatHasUsedUpItsPatience() throws Exception {
    BlockingQueue<byte[]> heard = startWitness(0);
    startWitness(1);
    acknowledges = true;
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0), Optional::isPresent);

    long startNanos = System.nanoTime();
    node.lodge(CLUSTER, 0, FAR);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
    assertThat(positionsIn(heard.take())).isEqualTo(Map.of(0, FAR));
  }

  @Test
  void witnessesThatAreLateOnceOrInARowAreExcusedForAWhile() {
    long second = Duration.ofSeconds(1).toNanos();
    WitnessPatience patience = new WitnessPatience();
    assertThat(patience.onWaited(0, second * 7 / 10)).isTrue();
    assertThat(patience.onWaited(second, second)).isTrue();
    assertThat(patience.onWaited(second, second * 17 / 10)).isTrue();
    assertThat(patience.allowedNanos(2 * second)).isEqualTo(second / 2);
    assertThat(patience.onWaited(2 * second, second * 25 / 10)).isFalse();
    assertThat(patience.allowedNanos(7 * second)).isZero();
    assertThat(patience.allowedNanos(8 * second)).isGreaterThan(second);
  }

  private WitnessedPositions startNode() {
    WitnessedPositions node = new WitnessedPositions(self, mirror);
    parts.register(node::close);
    return node;
  }

  /** Gives what it is sent. */
  private BlockingQueue<byte[]> startWitness(int number, ByteString... held) throws IOException {
    BlockingQueue<byte[]> heard = new LinkedBlockingQueue<>();
    var server = serve(number, authority.newIdentity(Role.WITNESS, "w" + number), heard, held);
    parts.register(server::close);
    return heard;
  }

  private WebSocketServer serve(
      int number, Identity witness, BlockingQueue<byte[]> heard, ByteString... held)
      throws IOException {
    return WebSocketServer.start(
        witness,
        Transport.address("127.0.0.1", witnesses.get(number).getPort()),
        group,
        (connection, _) -> {
          Lodgements all =
              Lodgements.newBuilder()
                  .setAcknowledges(acknowledges)
                  .addAllLodgements(List.of(held))
                  .build();
          group.execute(() -> connection.send(all));
          return new FrameHandler() {
            @Override
            public void onFrame(ByteBuf frame) {
              heard.add(ByteBufUtil.getBytes(frame));
            }

            @Override
            public void onClose(Disconnect why) {
              hangUps.incrementAndGet();
            }
          };
        });
  }

  private Map<Integer, Position> positionsIn(byte[] lodgement) {
    return Lodgement.verify(lodgement, self.trust()).orElseThrow().positions();
  }

  private static ByteString word(Identity node, ByteString cluster, Position ofShardZero) {
    return ByteString.copyFrom(
        new Lodgement(node.certificate().subject(), cluster, Map.of(0, ofShardZero))
            .signedBy(node.signer()));
  }

  private static HostAndPort freeAddress() {
    return HostAndPort.fromParts("127.0.0.1", Ports.free());
  }
}

package org.chainmail.relay.lodging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.chainmail.authority.Authority;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.authority.AuthorityServer;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.replica.WitnessRule;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.frames.LodgementFrame;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Role;
import org.chainmail.wire.Ports;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketServer;
import org.chainmail.wire.witness.Acquaintance;
import org.chainmail.wire.witness.Lodgements;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node's dealings with witnesses, which say whatever the test gives them. */
@Timeout(120)
class WitnessedPositionsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final ByteString CLUSTER = ByteString.copyFromUtf8("this cluster");
  private static final Panel ANY = Panel.getDefaultInstance();
  private static final Position NEAR = Positions.of(2, 70);
  private static final Position FAR = Positions.of(3, 90);

  private final Closer parts = Closer.create();
  private final EventLoopGroup group = Transport.newGroup("witnesses", 1);
  private final List<HostAndPort> witnesses = List.of(freeAddress(), freeAddress(), freeAddress());
  private final AtomicInteger pings = new AtomicInteger();
  private final AtomicInteger hangUps = new AtomicInteger();
  private final Set<LodgementFrame.Care> cares = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean nextToBeAskedHangs = new AtomicBoolean();
  private final Queue<Connection> served = new ConcurrentLinkedQueue<>();

  /** By witness and link. For the witnesses' thread. */
  private final Table<Integer, Long, Long> pingsByWitness = HashBasedTable.create();

  private final Map<Long, Long> wordsByLink = new HashMap<>();
  private volatile Set<Integer> hung = Set.of();
  private Authority authority;
  private Identity self;
  private DirectoryMirror mirror;

  @BeforeEach
  void followAnAuthority(@TempDir Path folder) throws IOException {
    parts.register(() -> Transport.shutDown(group));
    authority = Authority.create(folder.resolve("authority"));
    parts.register(authority::close);
    self = authority.newIdentity(Role.RELAY, "n1");
    list(witnesses.subList(0, 2), folder);
  }

  private void list(List<HostAndPort> listed, Path folder) throws IOException {
    var server =
        AuthorityServer.start(authority, AuthorityConfig.local(List.of(freeAddress()), listed));
    parts.register(server::close);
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

    await().atMost(PATIENCE).until(() -> !node.lodged(CLUSTER, 0, ANY).orElse(Map.of()).isEmpty());
    assertThat(node.lodged(CLUSTER, 0, ANY)).contains(Map.of("n2", FAR, "n3", FAR));
    assertThat(node.lodged(CLUSTER, 1, ANY)).contains(Map.of());
  }

  @Test
  void aRestartedNodeRepeatsItsEarlierWordToAWitnessThatComesLate() throws Exception {
    BlockingQueue<byte[]> early = startWitness(0, word(self, CLUSTER, FAR));
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> node.canLodge(ANY));
    node.lodge(CLUSTER, Map.of(0, NEAR), ANY).join();
    node.lodge(CLUSTER, Map.of(1, NEAR), ANY).join();
    Map<Integer, Position> expected = Map.of(0, FAR, 1, NEAR);
    await().atMost(PATIENCE).until(() -> positionsIn(early.take()).equals(expected));

    assertThat(positionsIn(startWitness(1).take())).isEqualTo(expected);
  }

  @Test
  void aResumedNodeDoesNotReplaceItsLaterWordWithTheLastThatItRemembers() throws Exception {
    startWitness(0);
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> node.lodge(CLUSTER, Map.of(0, NEAR), ANY).join());

    BlockingQueue<byte[]> heard = startWitness(1, word(self, CLUSTER, FAR));

    assertThat(positionsIn(heard.take())).isEqualTo(Map.of(0, FAR));
  }

  @Test
  void theShardsOfAnEarlierClusterAreKnownAndToldToTheWitnessesAgain() throws Exception {
    BlockingQueue<byte[]> heard = startWitness(0, word(self, ByteString.copyFromUtf8("old"), FAR));
    startWitness(1);
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0, ANY), Optional::isPresent);
    assertThat(node.existedBefore(CLUSTER, 0)).isTrue();

    node.lodge(CLUSTER, Map.of(1, NEAR), ANY).join();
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

    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0, ANY), Optional::isPresent);
    assertThat(node.lodged(CLUSTER, 0, ANY)).contains(Map.of("n1", FAR));
  }

  @Test
  void nothingIsKnownUntilEveryWitnessHasAnswered() throws IOException {
    startWitness(0);
    WitnessedPositions node = startNode();
    await()
        .during(Duration.ofSeconds(6))
        .atMost(PATIENCE)
        .until(() -> node.lodged(CLUSTER, 0, ANY).isEmpty());
    await()
        .atMost(PATIENCE)
        .until(() -> node.awaited(ANY), ("the witness at " + witnesses.get(1))::equals);

    startWitness(1, word(self, CLUSTER, FAR));
    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0, ANY), Optional::isPresent);
    assertThat(node.lodged(CLUSTER, 0, ANY)).contains(Map.of("n1", FAR));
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
          .until(() -> hangUps.get() > 0 || node.lodged(CLUSTER, 0, ANY).isPresent());
      await()
          .atMost(PATIENCE)
          .until(() -> node.awaited(ANY), ("the witness at " + witnesses.get(1))::equals);
      assertThat(node.lodged(CLUSTER, 0, ANY)).isEmpty();
    }

    startWitness(1, word(self, CLUSTER, FAR));
    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0, ANY), Optional::isPresent);
    assertThat(node.lodged(CLUSTER, 0, ANY)).contains(Map.of("n1", FAR));
  }

  @Test
  void aNodeWithAnEmptyDiskWaitsToLearnWhoTheWitnessesAre(@TempDir Path empty) throws IOException {
    mirror = DirectoryMirror.start(self, empty, List.of(freeAddress()), _ -> {});
    parts.register(mirror::close);
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> node.awaited(ANY).contains("authority"));
    assertThat(node.lodged(CLUSTER, 0, ANY)).isEmpty();
  }

  @Test
  void oneOfTwoWitnessesIsEnoughAndNoneIsNot() throws Exception {
    WitnessedPositions node = startNode();
    assertThat(node.lodge(CLUSTER, Map.of(0, NEAR), ANY).join()).isFalse();
    assertThat(node.whyCannotLodge()).get().asString().contains(witnesses.get(1).toString());

    BlockingQueue<byte[]> heard = startWitness(1);
    await().atMost(PATIENCE).until(() -> node.canLodge(ANY));

    assertThat(node.lodge(CLUSTER, Map.of(0, FAR), ANY).join()).isTrue();
    assertThat(positionsIn(heard.remove())).isEqualTo(Map.of(0, FAR));
  }

  @Test
  void twoWitnessesThatHangAreNeverExcused() throws Exception {
    hung = Set.of(0, 1);
    startWitness(0);
    startWitness(1);
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> node.canLodge(ANY));

    assertThat(node.lodge(CLUSTER, Map.of(0, NEAR), ANY).join()).isFalse();
    assertThat(node.lodge(CLUSTER, Map.of(0, NEAR), ANY).join()).isFalse();
    assertThat(node.lodge(CLUSTER, Map.of(0, FAR), ANY).join()).isFalse();
    assertThat(node.lodged(CLUSTER, 0, ANY))
        .as("what it would tell a witness later")
        .contains(Map.of());
  }

  @Test
  void aNodeThatDoesNotKnowWhoTheWitnessesAreGivesNoReceipt(@TempDir Path empty) throws Exception {
    mirror = DirectoryMirror.start(self, empty, List.of(freeAddress()), _ -> {});
    parts.register(mirror::close);

    assertThat(startNode().lodge(CLUSTER, Map.of(0, NEAR), ANY).join()).isFalse();
  }

  @Test
  void aLoneWitnessIsNeverExcusedAndMustSync(@TempDir Path folder) throws Exception {
    list(witnesses.subList(0, 1), folder);
    WitnessedPositions node = startNode();
    assertThat(node.lodge(CLUSTER, Map.of(0, NEAR), ANY).join()).as("while it is down").isFalse();
    assertThat(node.unreached(ANY)).isEqualTo("the witness at " + witnesses.getFirst());

    startWitness(0);
    await().atMost(PATIENCE).until(() -> node.canLodge(ANY));
    assertThat(node.lodge(CLUSTER, Map.of(0, NEAR), ANY).join()).isTrue();
    assertThat(cares).containsOnly(LodgementFrame.Care.SYNC);

    hung = Set.of(0);
    assertThat(node.lodge(CLUSTER, Map.of(0, FAR), ANY).join()).as("while it hangs").isFalse();
  }

  @Test
  void aNodeThatLostBothOfTwoGivesNoReceiptUntilItHasHeardBoth() throws Exception {
    WitnessedPositions node = startNode();
    try (var _ = serve(0, authority.newIdentity(Role.WITNESS, "a"), new LinkedBlockingQueue<>());
        var _ = serve(1, authority.newIdentity(Role.WITNESS, "b"), new LinkedBlockingQueue<>())) {
      await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0, ANY).isPresent());
    }
    await().atMost(PATIENCE).until(() -> !node.canLodge(ANY));

    startWitness(0, word(self, CLUSTER, NEAR));
    await().atMost(PATIENCE).until(() -> !node.heardSoFar(CLUSTER, 0).isEmpty());
    await()
        .during(Duration.ofSeconds(2))
        .atMost(PATIENCE)
        .until(() -> !node.lodge(CLUSTER, Map.of(0, FAR), ANY).join());

    startWitness(1);
    await().atMost(PATIENCE).until(() -> node.lodge(CLUSTER, Map.of(0, FAR), ANY).join());
  }

  @ParameterizedTest
  @EnumSource
  void afterAResetBesideADeadWitnessTwoWillDoOnlyIfBothHaveRunOn(
      Memory second, @TempDir Path folder) throws Exception {
    list(witnesses, folder);
    startWitness(0);
    startWitness(1);
    WitnessedPositions node = startNode();
    try (var _ = serve(2, authority.newIdentity(Role.WITNESS, "w2"), new LinkedBlockingQueue<>())) {
      await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0, allThree()).isPresent());
      int sinceAllWereLinked = pings.get();
      await().atMost(PATIENCE).until(() -> pings.get() > sinceAllWereLinked + 30);
    }
    await().atMost(PATIENCE).until(node::silentWitnesses, List.of("w2")::equals);

    for (int reset = 0; reset < 2; reset++) {
      int admitted = served.size();
      group.submit(() -> resetAll(second)).get();
      await().atMost(PATIENCE).until(() -> served.size() >= admitted + 2);
      await().atMost(PATIENCE).until(node::silentWitnesses, List.of("w2")::equals);

      await()
          .during(Duration.ofSeconds(1))
          .atMost(PATIENCE)
          .until(
              () ->
                  node.lodge(CLUSTER, Map.of(0, FAR), allThree()).join()
                      == (second == Memory.WHOLE));
    }

    node.onVouched();
    await().atMost(PATIENCE).until(() -> node.lodge(CLUSTER, Map.of(0, FAR), allThree()).join());
  }

  enum Memory {
    WHOLE,
    RESTARTED,
    FROM_AN_EARLIER_SNAPSHOT,
    FROM_A_LATER_SNAPSHOT,
    WITH_MORE_WORDS
  }

  private void resetAll(Memory second) {
    for (Connection connection : served) {
      var _ = connection.channel().close();
    }
    Map<Long, Long> counts = pingsByWitness.row(1);
    switch (second) {
      case WHOLE -> {}
      case WITH_MORE_WORDS ->
          counts.keySet().forEach(link -> wordsByLink.merge(link, 100L, Long::sum));
      case RESTARTED -> counts.clear();
      case FROM_AN_EARLIER_SNAPSHOT -> counts.replaceAll((_, count) -> Math.max(0, count - 2));
      case FROM_A_LATER_SNAPSHOT -> counts.replaceAll((_, count) -> count + 2);
    }
  }

  @Test
  void aPanelOfThreeNeedsTwoForAReceiptAndAllForARestart(@TempDir Path folder) throws Exception {
    list(witnesses, folder);
    BlockingQueue<byte[]> first = startWitness(0);
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> node.canLodge(WitnessRule.OF_A_CLOSED_SHARD));
    assertThat(node.lodge(CLUSTER, Map.of(0, NEAR), allThree()).join()).isFalse();
    assertThat(node.lodged(CLUSTER, 0, allThree())).isEmpty();

    BlockingQueue<byte[]> second = startWitness(2);
    await().atMost(PATIENCE).until(() -> node.canLodge(allThree()));

    assertThat(node.lodged(CLUSTER, 0, allThree())).isEmpty();
    assertThat(node.lodge(CLUSTER, Map.of(0, FAR), allThree()).join()).isTrue();
    assertThat(List.of(first.remove(), second.remove()))
        .map(this::positionsIn)
        .containsOnly(Map.of(0, FAR));
    assertThat(cares).containsOnly(LodgementFrame.Care.SYNC);
  }

  @Test
  void aNodeWhoseListIsOlderThanItsPanelHearsTheMemberThatItLacks(@TempDir Path folder)
      throws Exception {
    list(witnesses.subList(0, 2), folder);
    mirror.close();
    mirror = DirectoryMirror.start(self, folder.resolve("mirror"), List.of(freeAddress()), _ -> {});
    parts.register(mirror::close);
    startWitness(0);
    startWitness(1);
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0, ANY).isPresent());

    assertThat(node.lodged(CLUSTER, 0, allThree())).isEmpty();
    assertThat(node.awaited(allThree())).isEqualTo("the witness at " + witnesses.get(2));

    startWitness(2, word(self, CLUSTER, FAR));
    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0, allThree()).isPresent());
    assertThat(node.lodged(CLUSTER, 0, allThree())).contains(Map.of("n1", FAR));
  }

  @Test
  void butNotOneThatTheAuthorityHasDropped() throws Exception {
    startWitness(0);
    startWitness(1);
    WitnessedPositions node = startNode();

    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              authority.newIdentity(
                  Role.RELAY, "n2"); // News, so that the authority answers at once.
              return node.lodged(CLUSTER, 0, allThree()).isPresent();
            });
  }

  @Test
  void theThirdIsAskedIfOneOfTheFirstTwoHangs(@TempDir Path folder) throws Exception {
    WitnessedPositions node = nodeWithThreeWitnesses(folder);
    nextToBeAskedHangs.set(true);

    assertThat(node.lodge(CLUSTER, Map.of(0, FAR), allThree()).get()).isTrue();
  }

  /** After a silence it would have to hear every witness again before it led its first shard. */
  @Test
  void aNodeThatHasNoReplicaYetKeepsItsLinksFromFallingSilent() throws IOException {
    startWitness(0);

    startNode();

    await().atMost(PATIENCE).until(() -> pings.get() > 20);
  }

  @Test
  void aWitnessThatAnswersAtTwoAddressesCountsOnce(@TempDir Path folder) throws IOException {
    list(witnesses, folder);
    Identity twice = authority.newIdentity(Role.WITNESS, "w1");
    for (int number : List.of(1, 2)) {
      var server = serve(number, twice, new LinkedBlockingQueue<>());
      parts.register(server::close);
    }
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> hangUps.get() > 1 || node.canLodge(allThree()));

    assertThat(node.lodge(CLUSTER, Map.of(0, NEAR), allThree()).join()).isFalse();
    assertThat(node.lodged(CLUSTER, 0, allThree())).isEmpty();

    startWitness(0);
    await().atMost(PATIENCE).until(() -> node.lodge(CLUSTER, Map.of(0, FAR), allThree()).join());
  }

  private WitnessedPositions nodeWithThreeWitnesses(Path folder) throws IOException {
    list(witnesses, folder);
    for (int number = 0; number < 3; number++) {
      startWitness(number);
    }
    WitnessedPositions node = startNode();
    await().atMost(PATIENCE).until(() -> node.lodged(CLUSTER, 0, ANY).isPresent());
    return node;
  }

  private Panel allThree() {
    return Panel.newBuilder()
        .addAllMembers(Lists.transform(witnesses, HostAndPort::toString))
        .build();
  }

  @Test
  void aWordHoldsPositionsWithAndWithoutChecksums() {
    Position summed = FAR.toBuilder().setChecksum(-7).build();
    var word = new Lodgement(self.certificate().subject(), CLUSTER, Map.of(0, summed, 1, NEAR));

    assertThat(positionsIn(word.signedBy(self.signer()))).isEqualTo(word.positions());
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
          served.add(connection);
          long link = served.size();
          Lodgements all =
              Lodgements.newBuilder()
                  .setAcknowledges(true)
                  .addAllLodgements(List.of(held))
                  .setAcquaintance(
                      Acquaintance.newBuilder()
                          .setLink(link)
                          .putAllPings(pingsByWitness.row(number))
                          .putAllWords(wordsByLink))
                  .build();
          group.execute(() -> connection.send(all));
          return new FrameHandler() {
            @Override
            public void onFrame(ByteBuf frame) {
              var lodgement = LodgementFrame.decode(ByteString.copyFrom(frame.nioBuffer()));
              cares.add(lodgement.care());
              wordsByLink.merge(link, 1L, Long::sum);
              heard.add(lodgement.word().toByteArray());
              if (nextToBeAskedHangs.getAndSet(false)) {
                hung = Set.of(number);
              }
              if (!hung.contains(number)) {
                connection.send(Lodgements.newBuilder().setAcknowledges(true).build());
              }
            }

            @Override
            public void onPing() {
              pings.incrementAndGet();
              pingsByWitness.row(number).merge(link, 1L, Long::sum);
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

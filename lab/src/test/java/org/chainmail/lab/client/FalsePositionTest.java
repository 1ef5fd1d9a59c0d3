package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Decoder;
import org.chainmail.relay.lodging.WitnessedPositions;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.witness.Lodgements;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** One node of three tells the witness that a shard has come further than it has. */
class FalsePositionTest {
  private static final Position FAR = Positions.of(1_000, 1_000_000);

  @RegisterExtension final Hospital hospital = new Hospital(FalsePositionTest.class);

  @Test
  @KnownIssue(failsAt = "shards that are closed")
  void itsWordAloneClosesNothingAtTheNextRestart(@TempDir Path folder) throws IOException {
    LocalCluster cluster = hospital.cluster();
    Identity liar = Identity.load(cluster.nodes().getFirst().identityDir());
    eventually(() -> lodgedWithTheWitness(liar).getLodgementsCount() > 0);
    ByteString founding = clusterOf(lodgedWithTheWitness(liar).getLodgements(0));
    cluster.nodes().forEach(Server::stop);
    List<HostAndPort> authority = List.of(cluster.authorityServer().address());
    try (DirectoryMirror mirror = DirectoryMirror.start(liar, folder, authority, _ -> {});
        WitnessedPositions words = new WitnessedPositions(liar, mirror)) {
      words.lodge(founding, 0, FAR);
      eventually(
          () -> {
            try (WitnessedPositions reader = new WitnessedPositions(liar, mirror)) {
              eventually(() -> reader.lodged(founding, 0).isPresent());
              return reader.lodged(founding, 0).orElseThrow().containsValue(FAR);
            }
          });
    }

    cluster.start(cluster.nodes());

    assertThat(cluster.awaitSettled().getShardsList())
        .filteredOn(ShardStatus::getMayHaveLostData)
        .map(ShardStatus::getId)
        .as("shards that are closed")
        .isEmpty();
  }

  /** A lodgement is a version, a certificate, the claims and a signature. */
  private static ByteString clusterOf(ByteString lodgement) {
    byte[] claims =
        Decoder.whole(
            lodgement.toByteArray(),
            "lodgement",
            in -> {
              in.version();
              return List.of(in.blob(), in.blob(), in.blob()).get(1);
            });
    return Decoder.whole(
        claims,
        "claims",
        in -> {
          ByteString cluster = ByteString.copyFrom(in.blob());
          in.list(shard -> Map.entry(shard.u16(), Positions.of(shard.u64(), shard.u64())));
          return cluster;
        });
  }

  private Lodgements lodgedWithTheWitness(Identity node) {
    CompletableFuture<Lodgements> held = new CompletableFuture<>();
    FrameHandler firstFrame =
        new FrameHandler() {
          @Override
          public void onFrame(ByteBuf frame) throws IOException {
            held.complete(Lodgements.parseFrom(frame.nioBuffer()));
          }

          @Override
          public void onClose(Disconnect why) {
            held.completeExceptionally(why);
          }
        };
    EventLoopGroup loop = Transport.newGroup("liar", 1);
    try {
      HostAndPort witness = hospital.cluster().witnesses().getFirst().address();
      Hospital.get(
          new WebSocketClient(loop, node.anchor(), ServerRole.WITNESS)
              .connect(witness, node.signer(), Route.DIRECT, _ -> firstFrame));
      return Hospital.get(held);
    } finally {
      Transport.shutDown(loop);
    }
  }
}

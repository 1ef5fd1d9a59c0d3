package org.chainmail.lab.client;

import static org.chainmail.lab.client.Hospital.eventually;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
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
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.relay.lodging.WitnessedPositions;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.witness.Lodgements;

/** Tells the witness, in a node's name, that a shard has come much further than it has. */
final class LodgedWord {
  private static final Panel ANY = Panel.getDefaultInstance();
  private static final Position FAR = Positions.of(1L << 40, 1_000_000);

  private final LocalCluster cluster;
  private final Identity node;
  private final ByteString founding;

  LodgedWord(LocalCluster cluster, Server node) throws IOException {
    this.cluster = cluster;
    this.node = Identity.load(node.identityDir());
    eventually(() -> lodgedWithTheWitness().getLodgementsCount() > 0);
    founding = clusterOf(lodgedWithTheWitness().getLodgements(0));
  }

  /** While the node itself says nothing. */
  void lodge(int shard, Path folder) throws IOException {
    List<HostAndPort> authority = List.of(cluster.authorityServer().address());
    try (DirectoryMirror mirror = DirectoryMirror.start(node, folder, authority, _ -> {});
        WitnessedPositions words = new WitnessedPositions(node, mirror)) {
      eventually(() -> words.lodge(founding, Map.of(shard, FAR), ANY).join());
      // Any one witness may have answered, and tests rely on the first.
      byte[] far = new Encoder().u16(shard).u64(FAR.getTerm()).u64(FAR.getIndex()).toBytes();
      eventually(
          () ->
              lodgedWithTheWitness().getLodgementsList().stream()
                  .anyMatch(word -> Bytes.indexOf(word.toByteArray(), far) >= 0));
    }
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
          while (in.hasMore()) {
            in.u8();
          }
          return cluster;
        });
  }

  private Lodgements lodgedWithTheWitness() {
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
      HostAndPort witness = cluster.witnesses().getFirst().address();
      Hospital.get(
          new WebSocketClient(loop, node.anchor(), ServerRole.WITNESS)
              .connect(witness, node.signer(), Route.DIRECT, _ -> firstFrame));
      return Hospital.get(held);
    } finally {
      Transport.shutDown(loop);
    }
  }
}

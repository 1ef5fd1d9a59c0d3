package org.chainmail.lab.liar;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketServer;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Inquiry;
import org.chainmail.wire.witness.Post;

/**
 * Takes the place of a hospital's witness, and sides with the relay: it exposes nothing, and shows
 * each user whichever signed head it is given.
 */
final class LyingWitness implements AutoCloseable {
  private final CompromisedHospital hospital;
  private final WebSocketServer server;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final Map<UserId, SignedHead> vouchers = new ConcurrentHashMap<>();

  private volatile boolean disclaims;

  LyingWitness(CompromisedHospital hospital) throws IOException {
    this.hospital = hospital;
    hospital.stopWitness(0);
    HostAndPort address = hospital.witnessAddresses().getFirst();
    server =
        WebSocketServer.start(
            hospital.authority().newIdentity(Role.WITNESS, "liar"),
            Transport.address(address.getHost(), address.getPort()),
            hospital.group(),
            this::admit);
  }

  void vouch(UserId to, SignedHead head) {
    vouchers.put(to, head);
  }

  /** From now on it answers that it cannot date a revocation, where it would have kept silent. */
  void disclaimDatings() {
    disclaims = true;
  }

  boolean disclaims() {
    return disclaims;
  }

  /** Hiding one is within the manual's limits, and would only excuse the sender. */
  void passOnRevocations() {
    connections.forEach(connection -> connection.send(bulletin().build()));
  }

  @Override
  public void close() {
    server.close();
  }

  private Bulletin.Builder bulletin() {
    Directory directory = hospital.authority().directory().lookup(Lookup.getDefaultInstance());
    return Bulletin.newBuilder()
        .setPartitions(1)
        .addAllRevocations(directory.getRevocationsList())
        .setRevocationHead(directory.getRevocationHead());
  }

  private Dossier dossier(ByteString conversation, UserId user, List<ByteString> revoked) {
    Dossier.Builder dossier = Dossier.newBuilder().setConversation(conversation);
    SignedHead head = vouchers.get(user);
    if (head != null) {
      dossier.addSignedHeads(Protos.bytes(head.encode()));
    }
    if (disclaims) {
      revoked.forEach(device -> dossier.addDatingsBuilder().setDevice(device));
    }
    return dossier.build();
  }

  private static List<ByteString> revokedIn(Post post, ByteString conversation) {
    return post.getRevokedList().stream()
        .filter(asked -> asked.getConversation().equals(conversation))
        .flatMap(asked -> asked.getDevicesList().stream())
        .toList();
  }

  private FrameHandler admit(Connection connection, Certificate device) {
    connections.add(connection);
    return new FrameHandler() {
      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        Bulletin.Builder answer = bulletin();
        Post post = Post.parseFrom(ByteBufUtil.getBytes(frame));
        for (ByteString asked : post.getAsksList()) {
          answer.addDossiers(dossier(asked, device.subject(), revokedIn(post, asked)));
        }
        for (Inquiry inquiry : post.getInquiriesList()) {
          answer
              .addAnswersBuilder()
              .setNumber(inquiry.getNumber())
              .addDossiers(
                  dossier(inquiry.getConversation(), device.subject(), inquiry.getRevokedList()));
        }
        connection.send(answer.build());
      }

      @Override
      public void onClose(Disconnect why) {
        connections.remove(connection);
      }
    };
  }
}

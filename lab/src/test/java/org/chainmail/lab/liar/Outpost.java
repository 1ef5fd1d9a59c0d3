package org.chainmail.lab.liar;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.evidence.Endorsement;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Post;
import org.chainmail.wire.witness.Report;

/** A raw connection to the witness, for a member who posts whatever it likes. */
final class Outpost implements FrameHandler {
  private final Queue<Bulletin> bulletins = new ConcurrentLinkedQueue<>();
  private final Signer signer;
  private final Connection connection;
  final CompletableFuture<Disconnect> closed = new CompletableFuture<>();

  Outpost(CompromisedHospital hospital, Signer signer) {
    this.signer = signer;
    connection =
        Story.get(
            new WebSocketClient(hospital.group(), hospital.authority().anchor(), ServerRole.WITNESS)
                .connect(hospital.witnessAddresses().getFirst(), signer, Route.DIRECT, _ -> this));
  }

  static Report.Builder reportOf(Receipt receipt) {
    return Report.newBuilder()
        .setConversation(Protos.bytes(receipt.conversation()))
        .setDigest(Protos.bytes(receipt.statement().digest()))
        .setReceipt(Protos.bytes(receipt.encode()));
  }

  Post signed(Report.Builder report) {
    byte[] signature =
        new Endorsement.Batch(List.of(Protos.hash(report.getDigest())), Endorsement.UNDATED)
            .sign(signer);
    return Post.newBuilder().addReports(report).setSignature(Protos.bytes(signature)).build();
  }

  /** Posts many bad signatures on a head, and returns whether the last bulletin said busy. */
  boolean flood(Receipt receipt) {
    Report report = reportOf(receipt).clearReceipt().build();
    post(
        signed(report.toBuilder()).toBuilder()
            .addAllReports(Collections.nCopies(100, report))
            .build());
    return bulletins.stream().reduce((_, later) -> later).map(Bulletin::getBusy).orElse(false);
  }

  void send(byte[] frame) {
    connection.send(frame);
  }

  void post(Post post) {
    connection.send(post.toBuilder().setSupportedLevel(Level.NEWEST.number()).build());
  }

  void post(Report.Builder report) {
    post(signed(report));
  }

  /** What the witness holds once it has dealt with all that was posted. */
  Dossier ask(ConversationId conversation) {
    bulletins.clear();
    post(Post.newBuilder().addAsks(Protos.bytes(conversation)).build());
    return Story.eventually()
        .until(
            () -> bulletins.stream().flatMap(each -> each.getDossiersList().stream()).findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  /** A witness that has only just started may drop an ask. */
  void askUntil(ConversationId conversation, Predicate<Dossier> wanted) {
    Story.eventually()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(150))
        .until(
            () -> {
              post(Post.newBuilder().addAsks(Protos.bytes(conversation)).build());
              return bulletins.stream()
                  .flatMap(it -> it.getDossiersList().stream())
                  .anyMatch(wanted);
            });
  }

  void close() {
    connection.close();
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    bulletins.add(Bulletin.parseFrom(ByteBufUtil.getBytes(frame)));
  }

  @Override
  public void onClose(Disconnect why) {
    closed.complete(why);
  }
}

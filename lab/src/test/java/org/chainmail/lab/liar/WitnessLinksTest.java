package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Statement;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Errands;
import org.chainmail.wire.witness.Notice;
import org.chainmail.wire.witness.Post;
import org.chainmail.wire.witness.Report;
import org.junit.jupiter.api.Test;

/** What a witness does with crowds, and with another witness that talks nonsense. */
class WitnessLinksTest extends Story {
  @Test
  void eachDeviceOfACrowdIsToldAllItsConversationsBeforeItsListingEnds() throws IOException {
    Map<String, List<ByteString>> conversations = new HashMap<>();
    for (String user : List.of("feed", "lab", "pharmacy")) {
      conversations.put(user, follow(user, 300));
    }
    Map<Peer, String> crowd = new HashMap<>();
    for (String user : conversations.keySet()) {
      for (int i = 0; i < 3; i++) {
        crowd.put(new Peer(hospital.enrol(user, user).signer()), user);
      }
    }
    crowd.keySet().forEach(device -> device.connection.send(newPost().build()));

    crowd.forEach(
        (device, user) ->
            assertThat(get(device.listing))
                .containsExactlyInAnyOrderElementsOf(conversations.get(user)));
  }

  @Test
  void aDeviceThatReturnsIsToldOnlyWhatChangedUnlessTheWitnessHasLostIt() throws IOException {
    follow("bob", 50);
    awaitConfirmed(alice, say(alice, "stop dose").index());
    List<Long> bookmarks = get(returning(List.of()).bookmarks);
    assertThat(get(returning(bookmarks).listing)).isEmpty();

    awaitConfirmed(alice, say(alice, "give dose").index());
    assertThat(get(returning(bookmarks).listing)).containsExactly(Protos.bytes(ward));

    hospital.stopWitness(0);
    hospital.startWitness(0, "witness-0");
    assertThat(get(returning(bookmarks).listing)).containsExactly(Protos.bytes(ward));

    hospital.stopWitness(0);
    hospital.startWitness(0, "emptied");
    assertThat(get(returning(bookmarks).resumed)).isFalse();
  }

  @Test
  void aFormerMemberWhoReturnsHearsOfTheRemovalAndOfNothingLater() {
    awaitConfirmed(alice, say(alice, "stop dose").index());
    List<Long> before = get(returning(List.of()).bookmarks);
    saved(in(alice).remove(bob.user()));
    get(alice.heads().check(ward));
    Peer told = returning(before);
    assertThat(get(told.listing)).containsExactly(Protos.bytes(ward));

    say(alice, "bob has gone");
    get(alice.heads().check(ward));

    assertThat(get(returning(get(told.bookmarks)).listing)).isEmpty();
  }

  private Peer returning(List<Long> bookmarks) {
    Peer device = new Peer(hospital.signerOf(bob));
    device.connection.send(newPost().addAllBookmarks(bookmarks).build());
    return device;
  }

  @Test
  void nonsenseFromAnotherWitnessHarmsOnlyItsOwnLink() throws IOException {
    Peer other = new Peer(hospital.authority().newIdentity(Role.WITNESS, "w9").signer());
    Errand badName =
        Errand.newBuilder().setSession(1).setUser("No Such Name").setSubscribe(0).build();
    other.connection.send(Errands.newBuilder().setPartitions(1).addErrands(badName).build());
    other.connection.send(Errands.newBuilder().setPartitions(7).build());

    assertThat(get(other.closed).detail()).contains("list the witnesses in the same order");
    awaitConfirmed(alice, say(alice, "stop dose").index());
  }

  @Test
  void aLaggingDeviceIsShownTheReceiptsAndSparedTheSignatures() {
    awaitConfirmed(alice, say(alice, "stop dose").index());
    Peer slow = new Peer(hospital.signerOf(bob));
    ByteString id = Protos.bytes(ward);
    slow.connection.send(newPost().addAsks(id).addLags(id).build());

    assertThat(get(slow.dossier).getReceiptsList()).isNotEmpty();
    assertThat(get(slow.dossier).getSignedHeadsList()).isEmpty();
  }

  /** Makes a user follow new conversations, by showing their receipts. */
  private List<ByteString> follow(String user, int count) throws IOException {
    Outpost outpost = new Outpost(hospital, hospital.enrol(user, user).signer());
    List<Statement> heads =
        IntStream.range(0, count)
            .mapToObj(i -> new ConversationId(0, new Hash(user.hashCode(), i, 0, 0)))
            .map(id -> new Statement(id, new Head(1, Hash.ZERO), Hash.ZERO, Hash.ZERO))
            .toList();
    List<Report> reports =
        Receipt.signAll(heads, hospital.node().signer()).stream()
            .map(each -> Outpost.reportOf(each).build())
            .toList();
    for (List<Report> some : Lists.partition(reports, 100)) {
      outpost.post(
          newPost()
              .addAllReports(some)
              .setSignature(Protos.bytes(new byte[Ed25519.SIGNATURE_BYTES]))
              .build());
    }
    assertThat(outpost.ask(heads.getLast().conversation()).getReceiptsCount()).isEqualTo(1);
    return reports.stream().map(Report::getConversation).toList();
  }

  private final class Peer implements FrameHandler {
    final Connection connection;
    final CompletableFuture<Set<ByteString>> listing = new CompletableFuture<>();
    final CompletableFuture<Disconnect> closed = new CompletableFuture<>();
    final CompletableFuture<Dossier> dossier = new CompletableFuture<>();
    final CompletableFuture<List<Long>> bookmarks = new CompletableFuture<>();
    final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    private final Set<ByteString> told = new HashSet<>();

    Peer(Signer signer) {
      connection =
          get(
              new WebSocketClient(
                      hospital.group(), hospital.authority().anchor(), ServerRole.WITNESS)
                  .connect(
                      hospital.witnessAddresses().getFirst(), signer, Route.DIRECT, _ -> this));
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      Bulletin bulletin = Bulletin.parseFrom(ByteBufUtil.getBytes(frame));
      bulletin.getNoticesList().stream().map(Notice::getConversation).forEach(told::add);
      bulletin.getDossiersList().forEach(dossier::complete);
      if (bulletin.getListedCount() + bulletin.getResumedCount() > 0) {
        resumed.complete(bulletin.getResumedCount() > 0);
        bookmarks.complete(bulletin.getBookmarksList());
        listing.complete(Set.copyOf(told));
      }
    }

    @Override
    public void onClose(Disconnect why) {
      closed.complete(why);
    }
  }

  private static Post.Builder newPost() {
    return Post.newBuilder().setSupportedLevel(Level.NEWEST.number());
  }
}

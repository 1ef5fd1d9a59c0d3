package org.chainmail.witness;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.evidence.Endorsement;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Pledge;
import org.chainmail.wire.witness.Post;
import org.chainmail.wire.witness.Report;

/** One device's connection: what it is owed in its next bulletin, and the checks on its posts. */
final class DeviceSession implements FrameHandler {
  /** Twice what a device that keeps its spacing can send in the longest round. */
  private static final int POSTS_PER_ROUND = 100;

  /** Past this a bulletin goes at once, so that it always fits in a frame. */
  private static final int OWED_BYTES = Limits.FRAME_BYTES / 4;

  private static final ByteString REPEAT =
      Dossier.newBuilder().setRepeats(true).build().toByteString();

  /** How much may wait unsent before the device counts as gone. */
  private static final int UNSENT_BYTES = Limits.FRAME_BYTES;

  private final DeviceRounds rounds;
  private final int id;
  private final Connection connection;
  private final Certificate device;
  private final HandoverNews handovers;

  private List<EncodedNotice> notices = new ArrayList<>();

  private final List<ByteString> dossiers = new ArrayList<>();
  private Hash lastDossier = Hash.ZERO;
  private int owedBytes;

  private final BitSet listed = new BitSet();
  private final BitSet newlyListed = new BitSet();
  private final BitSet newlyResumed = new BitSet();
  private final BitSet introduced = new BitSet();
  private final BitSet lost = new BitSet();

  /** The last that the device was given, for each partition. */
  private final long[] bookmarks;

  private boolean joined;
  private boolean started;
  private int postsThisRound;
  private int backlog;
  private long revocationsSent;
  private long headSentMillis = -1;

  DeviceSession(DeviceRounds rounds, int id, Connection connection, Certificate device) {
    this.rounds = rounds;
    this.id = id;
    this.connection = connection;
    this.device = device;
    this.handovers = new HandoverNews(device.subject());
    this.bookmarks = new long[rounds.ownerLinks().size()];
  }

  int id() {
    return id;
  }

  Errand subscription(int partition) {
    introduced.clear(partition);
    return errand().setSubscribe(bookmarks[partition]).build();
  }

  Errand farewell() {
    return errand().setUnsubscribe(true).build();
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    if (++postsThisRound > POSTS_PER_ROUND) {
      throw new Disconnect(Disconnect.Reason.BUSY, "too many posts");
    }
    Post post = Post.parseFrom(Protos.inPlace(ByteBufUtil.getBytes(frame)));
    requireWithinLimits(post);
    if (!joined) {
      joined = true;
      revocationsSent = Protos.index(post.getRevocationsFrom());
      if (post.getBookmarksCount() == bookmarks.length) {
        Arrays.setAll(bookmarks, post::getBookmarks);
      }
      rounds.join(this);
    }
    backlog = post.getBacklog();
    handovers.follow(post.getRolesMap());
    if (post.getReportsCount() > 0) {
      forwardReports(post);
    }
    for (Pledge pledge : post.getPledgesList()) {
      rounds.forward(
          Protos.conversation(pledge.getConversation()),
          errand().setPledge(pledge).setDevice(Protos.bytes(device.id())).build());
    }
    for (ByteString evidence : post.getEvidenceList()) {
      ConversationId conversation = Evidence.decode(evidence.toByteArray()).conversation();
      rounds.forward(conversation, errand().setEvidence(evidence).build());
    }
    for (ByteString ask : post.getAsksList()) {
      rounds.forward(
          Protos.conversation(ask),
          errand()
              .setAsk(ask)
              .setLag(post.getLagsList().contains(ask))
              .setLosses(post.getLossesList().contains(ask))
              .setRemovalsFrom(removalsFrom(post, ask))
              .addAllRevoked(revokedIn(post, ask))
              .build());
    }
  }

  private static List<ByteString> revokedIn(Post post, ByteString ask) {
    return post.getRevokedList().stream()
        .filter(each -> each.getConversation().equals(ask))
        .flatMap(each -> each.getDevicesList().stream())
        .limit(PostLimits.REVOKED_DEVICES)
        .toList();
  }

  private static void requireWithinLimits(Post post) {
    boolean within =
        post.getSerializedSize() <= PostLimits.BYTES
            && post.getReportsCount() <= PostLimits.ITEMS
            && post.getEvidenceCount() <= PostLimits.ITEMS
            && post.getAsksCount() <= PostLimits.ITEMS
            && post.getPledgesCount() <= PostLimits.ITEMS
            && post.getRolesCount() <= PostLimits.ITEMS
            && post.getLagsCount() <= post.getAsksCount()
            && post.getRevokedCount() <= post.getAsksCount()
            && post.getLossesCount() <= post.getAsksCount();
    for (Report report : post.getReportsList()) {
      within &=
          report.getProofsCount() <= PostLimits.HEADS
              && report.getRosterCount() <= PostLimits.ROSTER_ENTRIES
              && report.getRulingsCount() <= PostLimits.RULINGS
              && report.getSerializedSize() <= PostLimits.REPORT_BYTES;
    }
    if (!within) {
      throw new MalformedException("the post is past a limit");
    }
  }

  private static int removalsFrom(Post post, ByteString ask) {
    int place = post.getLossesList().indexOf(ask);
    return place >= 0 && place < post.getRemovalsFromCount() ? post.getRemovalsFrom(place) : 0;
  }

  private void forwardReports(Post post) {
    Endorsement.Batch batch =
        new Endorsement.Batch(
            post.getReportsList().stream().map(report -> Protos.hash(report.getDigest())).toList(),
            Protos.index(post.getSignedAt()));
    byte[] signature = post.getSignature().toByteArray();
    if (signature.length != Ed25519.SIGNATURE_BYTES) {
      throw new MalformedException("the post is not signed");
    }
    ByteString deviceId = Protos.bytes(device.id());
    for (int i = 0; i < post.getReportsCount(); i++) {
      Report report = post.getReports(i);
      byte[] endorsement = MemberSignature.keptFormOf(batch.endorsement(i, device, signature));
      ConversationId conversation = Protos.conversation(report.getConversation());
      Errand.Builder errand =
          errand().setBusy(rounds.isBusy()).setReport(report).setDevice(deviceId);
      if (!introduced.get(rounds.partitionOf(conversation))) {
        introduced.set(rounds.partitionOf(conversation));
        errand.setCertificate(Protos.bytes(device.device().encode()));
      }
      rounds.forward(conversation, errand.setEndorsement(Protos.bytes(endorsement)).build());
    }
  }

  private Errand.Builder errand() {
    return Errand.newBuilder().setSession(id).setUser(device.subject().name());
  }

  /** Keeps it for the next bulletin. */
  void take(EncodedNotice notice) {
    notices.add(notice);
    owe(notice.size());
  }

  /** Keeps it for the next bulletin, and returns whether that should go at once. */
  boolean take(int partition, Dispatch dispatch) {
    switch (dispatch.getKindCase()) {
      case NOTICE -> take(new EncodedNotice(partition, dispatch.getNotice()));
      case DOSSIER -> {
        Hash digest = Hash.digest(dispatch.getDossier().toByteArray());
        ByteString dossier = digest.equals(lastDossier) ? REPEAT : dispatch.getDossier();
        lastDossier = digest;
        dossiers.add(dossier);
        owe(dossier.size());
      }
      case LISTED, RESUMED -> {
        listed.set(partition);
        (dispatch.hasListed() ? newlyListed : newlyResumed).set(partition);
        return listed.cardinality()
            >= rounds.ownerLinks().stream().filter(OwnerLink::isConnected).count();
      }
      case BOOKMARK, KIND_NOT_SET -> {}
    }
    return dispatch.getUrgent();
  }

  private void owe(int bytes) {
    owedBytes += bytes;
    if (owedBytes > OWED_BYTES) {
      send(heading()); // More may lie in the tray, so it has no bookmarks.
    }
  }

  /**
   * The owner may return with an empty disk, so what it said must not pass for its next listing.
   */
  void onUnlinked(int partition) {
    notices.removeIf(each -> each.partition() == partition);
    listed.clear(partition);
    newlyListed.clear(partition);
    newlyResumed.clear(partition);
    lost.set(partition);
  }

  void onTurn() {
    postsThisRound = 0;
    if (rounds.directory().isRevoked(device.id()) || rounds.directory().isStrayOfALeaver(device)) {
      close(Disconnect.Reason.REVOKED, "this device is revoked");
    } else if (started) {
      sendBulletin();
    }
    // The first bulletin waits for the listings, unless an owner takes a whole round over one.
    started = true;
  }

  /** The session must have been handed all that was filed for it. */
  void sendBulletin() {
    Bulletin.Builder heading = heading();
    for (int partition = 0; partition < bookmarks.length; partition++) {
      long bookmark = listed.get(partition) ? rounds.ownerLinks().get(partition).bookmark() : 0;
      bookmarks[partition] = bookmark == 0 ? bookmarks[partition] : bookmark;
      heading.addBookmarks(bookmarks[partition]);
    }
    send(heading);
  }

  private void send(Bulletin.Builder heading) {
    if (!connection.isClear() && connection.channel().bytesBeforeWritable() > UNSENT_BYTES) {
      close(Disconnect.Reason.BUSY, "the device reads too slowly");
    } else {
      connection.send(List.of(Protos.bytes(encode(heading.build()))));
    }
    notices = new ArrayList<>(); // A first listing is large, and clear() would keep its array.
    dossiers.clear();
    newlyListed.clear();
    newlyResumed.clear();
    lost.clear();
    started = true;
    owedBytes = 0;
  }

  private Bulletin.Builder heading() {
    List<OwnerLink> ownerLinks = rounds.ownerLinks();
    Bulletin.Builder bulletin =
        Bulletin.newBuilder()
            .setPartitions(ownerLinks.size())
            .setBacklog(rounds.grantBacklog(backlog))
            .setBusy(
                rounds.isBusy()
                    || !(newlyListed.isEmpty() || rounds.grantSignatures(notices.size())));
    backlog -= bulletin.getBacklog();
    for (int partition = 0; partition < ownerLinks.size(); partition++) {
      if (!listed.get(partition) || !ownerLinks.get(partition).isUsable()) {
        bulletin.addUnreachable(partition);
      }
      if (newlyListed.get(partition)) {
        bulletin.addListed(partition);
      }
      if (newlyResumed.get(partition)) {
        bulletin.addResumed(partition);
      }
      if (lost.get(partition)) {
        bulletin.addLost(partition);
      }
    }
    rounds.directory().head().ifPresent(head -> addRevocations(head, bulletin));
    return bulletin.addAllDuties(handovers.take(rounds.directory().decrees()));
  }

  private void addRevocations(RevocationHead head, Bulletin.Builder bulletin) {
    boolean renewed = head.size() == revocationsSent && head.issuedAtMillis() != headSentMillis;
    if (renewed || head.size() > revocationsSent) {
      Directory list =
          rounds
              .directory()
              .lookup(Lookup.newBuilder().setRevocationsFrom(revocationsSent).build());
      bulletin
          .setRevocationsFrom(revocationsSent)
          .addAllRevocations(list.getRevocationsList())
          .setRevocationHead(list.getRevocationHead());
      revocationsSent += list.getRevocationsCount();
      headSentMillis = head.issuedAtMillis();
    }
  }

  /** An embedded message is encoded as bytes are, so notices and dossiers are copied in whole. */
  private byte[] encode(Bulletin heading) {
    notices.removeIf(EncodedNotice::isSuperseded);
    int size = heading.getSerializedSize();
    for (EncodedNotice notice : notices) {
      size += notice.size();
    }
    for (ByteString dossier : dossiers) {
      size += CodedOutputStream.computeBytesSize(Bulletin.DOSSIERS_FIELD_NUMBER, dossier);
    }
    byte[] frame = new byte[size];
    CodedOutputStream out = CodedOutputStream.newInstance(frame);
    try {
      heading.writeTo(out);
      for (EncodedNotice notice : notices) {
        out.writeRawBytes(notice.field());
      }
      for (ByteString dossier : dossiers) {
        out.writeBytes(Bulletin.DOSSIERS_FIELD_NUMBER, dossier);
      }
    } catch (IOException e) {
      throw new IllegalStateException("the bulletin's size was miscounted", e);
    }
    return frame;
  }

  void close(Disconnect.Reason reason, String detail) {
    connection.close(new Disconnect(reason, detail));
  }

  @Override
  public void onClose(Disconnect why) {
    rounds.leave(this, device);
  }
}

package org.chainmail.witness;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.frames.heads.ShortReports;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.RevocationArchive;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.evidence.Endorsement;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Answer;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Inquiry;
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

  private static final Interner<Certificate> NODES = Interners.newWeakInterner();

  private final DeviceRounds rounds;
  private final int id;
  private final Connection connection;
  private final Certificate device;
  private final HandoverNews handovers;
  private final DeviceBookmarks bookmarks;
  private final ShortReports shortReports = new ShortReports();

  private List<EncodedNotice> notices = new ArrayList<>();

  private final List<ByteString> dossiers = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>(0);
  private Hash lastDossier = Hash.ZERO;
  private int owedBytes;

  // By the links' numbers.
  private final IntObjectMap<Share> listed = new IntObjectHashMap<>(2);
  private final BitSet introduced = new BitSet();
  private final BitSet beingListed = new BitSet();

  // By partition.
  private final BitSet newlyListed = new BitSet();
  private final BitSet newlyResumed = new BitSet();
  private final BitSet lost = new BitSet();

  private boolean greeted;
  private Level supported = Level.NEWEST;
  private boolean joined;
  private boolean started;
  private boolean briefed;
  private int postsThisRound;
  private int backlog;
  private long revocationsSent;
  private boolean takesArchives;
  private long headSentMillis = -1;

  DeviceSession(DeviceRounds rounds, int id, Connection connection, Certificate device) {
    this.rounds = rounds;
    this.id = id;
    this.connection = connection;
    this.device = device;
    this.handovers = new HandoverNews(device.subject());
    this.bookmarks = new DeviceBookmarks(rounds.routes().ownership());
  }

  Hash deviceId() {
    return device.id();
  }

  int id() {
    return id;
  }

  boolean isGreeted() {
    return greeted;
  }

  void follow(Ownership ownership) {
    greeted = false;
    bookmarks.follow(ownership);
    if (!ownership.isListed()) {
      close(Disconnect.Reason.UNAVAILABLE, WitnessService.UNLISTED);
    }
  }

  void subscribe(OwnerLink link) {
    introduced.clear(link.number());
    if (!link.isVacant()) {
      link.send(bookmarks.subscribe(errand(), link, rounds.routes().ownership()));
    } else if (link.isConnected() && onListed(link, link.route().share(), newlyListed)) {
      rounds.hurry(this);
    }
  }

  /** To the device, what this lists is like any other news. */
  void onInhabited(OwnerLink link) {
    beingListed.set(link.number());
    link.send(errand().setSubscribe(0).build());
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
      supported = Level.stated(post.getSupportedLevel());
      joined = true;
      revocationsSent = Protos.index(post.getRevocationsFrom());
      takesArchives = post.getTakesArchives();
      bookmarks.read(post.getBookmarksList(), rounds.routes().ownership());
      rounds.join(this);
    }
    backlog = post.getBacklog();
    if (post.getInquiryFollows()) {
      rounds.stayAwakeFor(this);
      rounds.greetIfQueueing(this);
    }
    handovers.follow(post.getRolesMap());
    if (post.getReportsCount() > 0) {
      forwardReports(post);
    }
    for (Pledge pledge : post.getPledgesList()) {
      Errand errand = errand().setPledge(pledge).setDevice(Protos.bytes(device.id())).build();
      rounds
          .routes()
          .ownersOf(Protos.conversation(pledge.getConversation()))
          .forEach(owner -> owner.sendSoon(errand));
    }
    for (ByteString evidence : post.getEvidenceList()) {
      ConversationId conversation = Evidence.decode(evidence.toByteArray()).conversation();
      rounds.forward(conversation, errand().setEvidence(evidence).build());
    }
    for (int i = 0; i < post.getAsksCount(); i++) {
      ByteString ask = post.getAsks(i);
      rounds.forward(
          Protos.conversation(ask),
          errand()
              .setAsk(ask)
              .setVerified(i < post.getVerifiedCount() ? post.getVerified(i) : 0)
              .setLag(post.getLagsList().contains(ask))
              .setLosses(post.getLossesList().contains(ask))
              .setRemovalsFrom(removalsFrom(post, ask))
              .addAllRevoked(revokedIn(post, ask))
              .build());
    }
    post.getInquiriesList().forEach(inquiry -> rounds.inquire(this, inquiry, errand()));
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
            && post.getAsksCount() + post.getInquiriesCount() <= PostLimits.ITEMS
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
    List<Report> reports = new ArrayList<>(post.getReportsCount());
    post.getReportsList().forEach(sent -> reports.add(shortReports.expand(sent, NODES::intern)));
    Endorsement.Batch batch =
        new Endorsement.Batch(
            Lists.transform(reports, report -> Protos.hash(report.getDigest())),
            Protos.index(post.getSignedAt()));
    byte[] signature = post.getSignature().toByteArray();
    if (signature.length != Ed25519.SIGNATURE_BYTES) {
      throw new MalformedException("the post is not signed");
    }
    ByteString deviceId = Protos.bytes(device.id());
    List<ByteString> inquired = Lists.transform(post.getInquiriesList(), Inquiry::getConversation);
    rounds.countReports(post.getReportsCount());
    for (int i = 0; i < post.getReportsCount(); i++) {
      Report report = reports.get(i);
      byte[] endorsement = MemberSignature.keptFormOf(batch.endorsement(i, device, signature));
      ConversationId conversation = Protos.conversation(report.getConversation());
      Errand.Builder errand =
          errand()
              .setBusy(rounds.isBusy())
              .setReport(report)
              .setDevice(deviceId)
              .setEndorsement(Protos.bytes(endorsement));
      boolean pressing = inquired.contains(report.getConversation());
      // The answer to an ordinary ask must cover the report too.
      if (!pressing || post.getAsksList().contains(report.getConversation())) {
        sendToServingOwner(conversation, errand);
      }
      if (pressing) {
        Errand whole = introduce(errand).build();
        rounds.routes().ownersOf(conversation).forEach(owner -> owner.send(whole));
      }
    }
  }

  private void sendToServingOwner(ConversationId conversation, Errand.Builder report) {
    OwnerLink link = rounds.routes().linkFor(conversation);
    if (link != null) {
      link.send((introduced.get(link.number()) ? report : introduce(report)).build());
      introduced.set(link.number());
    }
  }

  private Errand.Builder introduce(Errand.Builder report) {
    return report.setCertificate(Protos.bytes(device.device().encode()));
  }

  private Errand.Builder errand() {
    return Errand.newBuilder().setSession(id).setUser(device.subject().name());
  }

  /** Keeps it for the next bulletin. */
  void take(EncodedNotice notice) {
    notices.add(notice);
    owe(notice.size());
  }

  /** Keeps it for the next bulletin. */
  void take(Answer answer) {
    if (answer.getSerializedSize() > OWED_BYTES && owedBytes > 0) {
      send(heading()); // Two dossiers can take most of a frame.
    }
    answers.add(answer);
    owe(answer.getSerializedSize());
  }

  /** Keeps it for the next bulletin, and returns whether that should go at once. */
  boolean take(OwnerLink link, Dispatch dispatch) {
    switch (dispatch.getKindCase()) {
      case NOTICE -> take(new EncodedNotice(link, dispatch.getNotice()));
      case DOSSIER -> {
        Hash digest = Hash.digest(dispatch.getDossier().toByteArray());
        ByteString dossier = digest.equals(lastDossier) ? REPEAT : dispatch.getDossier();
        lastDossier = digest;
        dossiers.add(dossier);
        owe(dossier.size());
      }
      case LISTED, RESUMED -> {
        return onListed(
            link, coveredBy(dispatch, link), dispatch.hasListed() ? newlyListed : newlyResumed);
      }
      case BOOKMARK, READY, KIND_NOT_SET -> {}
    }
    return dispatch.getUrgent();
  }

  private static Share coveredBy(Dispatch end, OwnerLink link) {
    return end.getCovered().equals(link.route().header().getShare())
        ? link.route().share()
        : Share.decode(end.getCovered()).within(link.route().share());
  }

  /** Returns whether a bulletin should go at once. */
  private boolean onListed(OwnerLink link, Share share, BitSet news) {
    Share before = listed.put(link.number(), share);
    (before == null ? share : share.minus(before)).addTo(news);
    beingListed.clear(link.number());
    // When an owner is replaced, every device is listed. Their turns spread that.
    return hasEveryListingToBeHad() && !(briefed && rounds.isBusy());
  }

  private boolean isWhollyListedOn(OwnerLink link) {
    return link.route().share().equals(listed.get(link.number()));
  }

  private boolean hasEveryListingToBeHad() {
    return rounds.routes().links().stream()
        .allMatch(each -> isWhollyListedOn(each) || !rounds.routes().isAnswering(each));
  }

  /** Whether a listing has been kept back for another, which is not coming after all. */
  boolean waitsInVain() {
    return !(newlyListed.isEmpty() && newlyResumed.isEmpty()) && hasEveryListingToBeHad();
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
  void onUnlinked(OwnerLink link) {
    notices.removeIf(each -> each.source().equals(link));
    listed.remove(link.number());
    beingListed.clear(link.number());
    onLost(link.route().share());
  }

  void onNewShare(OwnerLink link, Share gone, boolean grown) {
    listed.computeIfPresent(link.number(), (_, share) -> share.minus(gone));
    onLost(gone);
    if (grown && link.isVacant()) {
      subscribe(link);
    } else if (grown) {
      link.send(errand().setSubscribe(0).build());
    }
  }

  private void onLost(Share share) {
    share.removeFrom(newlyListed);
    share.removeFrom(newlyResumed);
    share.addTo(lost);
    // A vacant link that takes them over has listed them already.
    listed.values().forEach(elsewhere -> elsewhere.within(share).addTo(newlyListed));
  }

  void onTurn() {
    postsThisRound = 0;
    if (rounds.directory().isRevoked(device.id()) || rounds.directory().isStrayOfALeaver(device)) {
      close(Disconnect.Reason.REVOKED, "this device is revoked");
    } else if (rounds.directory().isSuspended(device)) {
      close(Disconnect.Reason.SUSPENDED, Disconnect.suspended().detail());
    } else if (started) {
      sendBulletin();
    }
    // The first bulletin waits for the listings, unless an owner takes a whole round over one.
    started = true;
  }

  /** The session must have been handed all that was filed for it. */
  void sendBulletin() {
    Bulletin.Builder heading = heading();
    for (OwnerLink link : rounds.routes().links()) {
      if (isWhollyListedOn(link) && !beingListed.get(link.number()) && link.bookmark() != 0) {
        bookmarks.catchUpWith(link);
      }
    }
    send(bookmarks.addTo(heading));
  }

  private void send(Bulletin.Builder heading) {
    Level active = rounds.directory().level();
    if (supported.isBelow(active)) {
      // No relay serves it, so news of a head would look like an entry being withheld.
      connection.close(Disconnect.outdated(active));
    } else if (!connection.isClear() && connection.channel().bytesBeforeWritable() > UNSENT_BYTES) {
      close(Disconnect.Reason.BUSY, "the device reads too slowly");
    } else {
      connection.send(List.of(Protos.bytes(encode(heading.build()))));
    }
    notices = new ArrayList<>(); // A first listing is large, and clear() would keep its array.
    dossiers.clear();
    answers.clear();
    greeted = true;
    newlyListed.clear();
    newlyResumed.clear();
    lost.clear();
    started = true;
    briefed = briefed || (!listed.isEmpty() && hasEveryListingToBeHad());
    owedBytes = 0;
  }

  private Bulletin.Builder heading() {
    int partitions = rounds.routes().ownership().partitions();
    Bulletin.Builder bulletin =
        Bulletin.newBuilder()
            .setPartitions(partitions)
            .setTakesInquiries(!greeted)
            .setTakesShortReports(!greeted && rounds.directory().level().isAtLeast(Level.FOUR))
            .setWitnessList(greeted ? 0 : rounds.routes().ownership().fingerprint())
            .addAllZone(greeted ? List.of() : rounds.routes().ownership().zone())
            .addAllAnswers(answers)
            .setCrowded(rounds.isCrowded())
            .setDevices(rounds.isCrowded() ? rounds.devices() : 0)
            .setBacklog(rounds.grantBacklog(backlog))
            .setBusy(
                rounds.isBusy()
                    || !(newlyListed.isEmpty() || rounds.grantSignatures(notices.size())));
    backlog -= bulletin.getBacklog();
    BitSet unreachable = new BitSet(partitions);
    unreachable.set(0, partitions);
    for (OwnerLink link : rounds.routes().links()) {
      Share served = listed.get(link.number());
      if (served != null && link.isUsable()) {
        served.removeFrom(unreachable);
      }
    }
    unreachable.stream().forEach(bulletin::addUnreachable);
    newlyListed.stream().forEach(bulletin::addListed);
    newlyResumed.stream().forEach(bulletin::addResumed);
    lost.stream().forEach(bulletin::addLost);
    rounds.directory().head().ifPresent(head -> addRevocations(head, bulletin));
    return bulletin.addAllDuties(handovers.take(rounds.directory().decrees()));
  }

  private void addRevocations(RevocationHead head, Bulletin.Builder bulletin) {
    boolean renewed = head.size() == revocationsSent && head.issuedAtMillis() != headSentMillis;
    if (renewed || head.size() > revocationsSent) {
      Directory list =
          rounds
              .directory()
              .lookup(
                  Lookup.newBuilder()
                      .setRevocationsFrom(revocationsSent)
                      .setTakesArchives(takesArchives)
                      .build());
      bulletin
          .setRevocationsFrom(revocationsSent)
          .addAllArchives(list.getArchivesList())
          .addAllRevocations(list.getRevocationsList())
          .setRevocationHead(list.getRevocationHead());
      if (list.getArchivesCount() > 0) {
        revocationsSent =
            RevocationArchive.Vouched.decode(list.getArchivesList().getLast().toByteArray())
                .archive()
                .end()
                .index();
      }
      revocationsSent += list.getRevocationsCount();
      takesArchives &= list.getRevocationsCount() == 0;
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

package org.chainmail.witness;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.ProvenEntry;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Notice;
import org.chainmail.wire.witness.Report;
import org.chainmail.wire.witness.RosterProof;
import org.chainmail.wire.witness.Told;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner of some partitions' conversations: it checks what devices post, stores it, and tells
 * those who follow. Nothing leaves before the commit, so no device hears of what a crash could take
 * back. For one thread.
 */
final class PartitionOwner {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionOwner.class);

  /** The conversations of one user that are listed to a device when it connects. */
  private static final int LISTED = 20_000;

  /**
   * About this many are listed, on all links together, before new heads and changes of members get
   * their turn again.
   */
  private static final int LISTED_AT_A_TIME = 4096;

  /**
   * The conversations of so many still lie in the processor's cache when they are stored and
   * announced.
   */
  private static final int ERRANDS_AT_A_TIME = 32;

  /** For so many waiting users it pays to index the recent changes, and keep that for a while. */
  private static final int CROWD = 1000;

  private static final Duration STRAGGLING = Duration.ofSeconds(20);

  /** One signature is wanted. If none of so many users gives it, the next ask tries others. */
  private static final int SOLICITED = 16;

  /** The commit may block on the disk, and any thread may run it. The announcements must follow. */
  record Batch(Runnable commit, List<Runnable> announcements) {}

  private final ConversationStore store;
  private final Trust trust;
  private final DirectoryState directory;
  final Datings datings;
  private final Subscribers subscribers = new Subscribers();
  private final Counter refused;
  final Standing standing;
  private final Supplier<Ownership> ownership;
  private final LongSupplier nanoTime;
  private final Holdings holdings;
  private final CopyTaker copies;
  private final Feeds feeds;
  private final Leftovers leftovers;
  private final SizesAtRestore sizes;
  private final InstantSource clock;
  private long crowdedAtNanos;
  private Share knownInhabited = Share.NONE;

  PartitionOwner(
      WitnessService.Surroundings around,
      Supplier<Ownership> ownership,
      ConversationStore store,
      WitnessService.Dialler dialler,
      LongSupplier nanoTime) {
    this.ownership = ownership;
    this.store = store;
    this.nanoTime = nanoTime;
    trust = around.trust();
    clock = around.clock();
    sizes = new SizesAtRestore(store);
    directory = around.directory();
    refused = around.meters().counter("chainmail.witness.refused");
    holdings = new Holdings(store, directory, around.meters().counter("chainmail.witness.forks"));
    copies = new CopyTaker(store, holdings, trust, directory);
    standing =
        new Standing(store, directory, around.signer().certificate().subject().name(), nanoTime);
    feeds = new Feeds(dialler, new CopyMaker(store, holdings), standing, nanoTime);
    leftovers = new Leftovers(store, standing);
    datings = new Datings(store, around, this::mayOwn, feeds::pass, nanoTime);
  }

  /** Call several times a second. True if a batch is due. */
  boolean review() {
    followOwnership();
    if (directory.level().isAtLeast(Level.FOUR)) {
      store.allowPatches();
    }
    feeds.tick(nanoTime.getAsLong());
    boolean dated = datings.review();
    dated |= sizes.begin(clock);
    boolean dropped = leftovers.dropSome();
    return standing.review() || dated || dropped || feeds.areCopying();
  }

  Ownership followOwnership() {
    Ownership now = ownership.get();
    if (!now.equals(standing.ownership())) {
      standing.follow(now);
      feeds.follow(now);
    }
    return now;
  }

  private boolean mayOwn(ConversationId conversation) {
    Ownership now = ownership.get();
    return now.equals(Ownership.UNKNOWN)
        || now.owns(conversation.shard())
        || standing.ready().covers(conversation);
  }

  boolean isCopying() {
    return feeds.areCopying();
  }

  void handle(SubscriberLink link, List<Errand> errands) {
    handleAll(
        errands,
        errand ->
            handle(
                new Subscribers.Subscriber(link, errand.getSession(), new UserId(errand.getUser())),
                errand));
  }

  /** What another witness feeds this one is not passed on, since it feeds the other owner too. */
  void handleFed(Standing.Source source, List<Errand> errands) {
    handleAll(
        errands,
        errand -> {
          switch (errand.getKindCase()) {
            case REPORT, EVIDENCE -> {
              var _ = take(new UserId(errand.getUser()), errand, (_, _) -> {});
            }
            case COPY -> copies.take(errand.getCopy()).ifPresent(feeds::pass);
            case MARK ->
                standing.onMark(source, errand.getMark(), directory.decrees().restoreNotices());
            case LODGED -> {
              var _ = onLodged(errand.getLodged());
            }
            case SUBSCRIBE, UNSUBSCRIBE, ASK, PLEDGE, KIND_NOT_SET -> {}
          }
        });
  }

  private void handleAll(List<Errand> errands, Consumer<Errand> handler) {

    for (List<Errand> some : Lists.partition(errands, ERRANDS_AT_A_TIME)) {
      store.prefetch(reportedIn(some));
      for (Errand errand : some) {
        try {
          handler.accept(errand);
        } catch (MalformedException e) {
          refused.increment();
          LOG.debug("Refused a post by {}: {}", errand.getUser(), e.getMessage());
        }
      }
      storeChanged();
    }
  }

  private static List<ByteString> reportedIn(List<Errand> errands) {
    List<ByteString> conversations = new ArrayList<>();
    for (Errand errand : errands) {
      if (errand.hasReport()) {
        conversations.add(errand.getReport().getConversation());
      }
    }
    return conversations;
  }

  private void handle(Subscribers.Subscriber from, Errand errand) {
    switch (errand.getKindCase()) {
      case SUBSCRIBE -> {
        subscribers.add(from);
        from.link().oweListing(from, toldUntil(errand, from.link().share()));
      }
      case UNSUBSCRIBE -> subscribers.remove(from);
      case PLEDGE ->
          datings.onPledge(from.user(), Protos.hash(errand.getDevice()), errand.getPledge());
      case REPORT, EVIDENCE ->
          take(from.user(), errand, (held, shown) -> tell(from, held, shown))
              .ifPresent(id -> feeds.pass(id, errand));
      case ASK -> answer(from, Protos.conversation(errand.getAsk()), errand);
      case LODGED -> onLodged(errand.getLodged()).ifPresent(id -> feeds.pass(id, errand));
      case COPY, MARK, KIND_NOT_SET -> {}
    }
  }

  /** The time after which a subscriber may have missed changes. */
  private long toldUntil(Errand subscription, Share wanted) {
    long time = Long.MAX_VALUE;
    Share left = wanted;
    for (Told told : subscription.getElsewhereList()) {
      Share some = Share.decode(told.getShare()).within(wanted);
      time = Math.min(time, standing.timeOf(told, some).orElse(SubscriberLink.UNTOLD));
      left = left.minus(some);
    }
    long here = store.bookmarks().timeOf(subscription.getSubscribe()).orElse(SubscriberLink.UNTOLD);
    return left.isEmpty() && !wanted.isEmpty() ? time : Math.min(time, here);
  }

  Dispatch.Builder readiness() {
    return Dispatch.newBuilder()
        .setReady(standing.ready().encode())
        .setCatchingUp(standing.isCatchingUp())
        .setInhabited(store.inhabited().encode());
  }

  /** Gives the conversation if the errand changed anything in it. */
  private Optional<ConversationId> take(
      UserId user, Errand errand, ObjLongConsumer<HeldConversation> onOutOfDate) {
    return errand.hasReport()
        ? onReport(user, errand, onOutOfDate)
        : onEvidence(user, Evidence.decode(errand.getEvidence().toByteArray()));
  }

  void onOpen(SubscriberLink link) {
    subscribers.open(link);
  }

  void cover(SubscriberLink link, Share partitions) {
    if (!partitions.equals(link.share())) {
      link.cover(partitions);
      subscribers.recount();
    }
  }

  void onClose(SubscriberLink link) {
    subscribers.close(link);
  }

  /** Whether some device waits for its listing on a link that passes the test. */
  boolean owesListing(Predicate<SubscriberLink> on) {
    return subscribers.links().stream().filter(SubscriberLink::owesListing).anyMatch(on);
  }

  /** Takes all that was handled. The last batch must have been committed and announced. */
  Batch cut() {
    indexIfCrowded();
    listSome();
    feeds.links().forEach(FeedLink::copySome);
    if (!knownInhabited.equals(store.inhabited()) && standing.ownership().isPaired()) {
      knownInhabited = store.inhabited();
      subscribers.links().forEach(link -> link.send(List.of(), readiness()));
    }
    Runnable commit = store.cut();
    return new Batch(commit, announcementsAt(store.bookmarks().current()));
  }

  private List<Runnable> announcementsAt(long bookmark) {
    Share served = subscribers.served().within(store.inhabited());
    List<Runnable> all = new ArrayList<>();
    List<Runnable> notices = new ArrayList<>();
    feeds.links().forEach(link -> all.add(link.cut(bookmark, served)));
    subscribers
        .links()
        .forEach(it -> (it.share().isEmpty() ? all : notices).add(it.cut(bookmark, served)));
    all.add(() -> feeds.onceFed(bookmark, () -> notices.forEach(Runnable::run)));
    return all;
  }

  private void storeChanged() {
    holdings.storeChanged(this::announce);
  }

  private Optional<ConversationId> onReport(
      UserId user, Errand errand, ObjLongConsumer<HeldConversation> onOutOfDate) {
    if (!errand.getCertificate().isEmpty()) {
      store.certificates().keep(Certificate.decode(errand.getCertificate().toByteArray()));
    }
    Hash device = Protos.hash(errand.getDevice());
    // A device is introduced only to the owner that serves it.
    store
        .certificates()
        .keepIfNew(
            device,
            () ->
                directory.devicesAndRetiredKeys(user).stream()
                    .filter(it -> it.id().equals(device))
                    .findAny());
    Report report = errand.getReport();
    HeldConversation held = holdings.load(Protos.conversation(report.getConversation()));
    fixSizeIfRestored(held);
    Optional<Receipt> known = held.receiptFor(Protos.hash(report.getDigest()));
    if (known.isEmpty() && report.getReceipt().isEmpty()) {
      return Optional.empty(); // A signature for a head that has just been overtaken.
    }
    Receipt receipt = known.orElseGet(() -> checkedReceipt(report));
    List<PrefixProof> proofs = new ArrayList<>(report.getProofsCount());
    report.getProofsList().forEach(proof -> proofs.add(PrefixProof.decode(proof.toByteArray())));
    List<Holdings.ProvenChange> roster = checkedRoster(report, receipt);
    boolean kept = false;
    for (RosterProof ruling : report.getRulingsList()) {
      kept |= keepRuling(held.conversation(), ruling);
    }

    boolean wasForked = held.isForked();
    boolean news = holdings.seat(held, user, false);
    news |= holdings.addRoster(held, roster);
    kept |= holdings.addRemovals(held, roster);
    news |= held.add(receipt, proofs, user);
    // If it crossed another member's post, its signature is solicited when anyone wants it.
    boolean crossed =
        !news && errand.getBusy() && !report.getReceipt().isEmpty() && held.isSettledAbout(receipt);
    if (!crossed) {
      news |=
          held.endorse(
              new MemberSignature(receipt, user, device, errand.getEndorsement().toByteArray()),
              this::isGood);
    }
    if (news) {
      holdings.save(held, wasForked);
    }
    if (held.seating().isRemoved(user)) { // No announcement answers a former member.
      storeChanged();
      onOutOfDate.accept(held, receipt.head().index());
    } else if (!news && !crossed && !report.getReceipt().isEmpty()) {
      onOutOfDate.accept(held, receipt.head().index());
    }
    return news || kept ? Optional.of(held.conversation()) : Optional.empty();
  }

  /** No head or seat follows from it, so that the relay cannot crowd out what members post. */
  private Optional<ConversationId> onLodged(RosterProof proof) {
    Receipt receipt = Receipt.decode(proof.getReceipt().toByteArray());
    ConversationId id = receipt.conversation();
    if (!isCredible(receipt, id)) {
      throw new MalformedException("a lodged change has no receipt of a relay node");
    }
    boolean news;
    if (Entry.decode(id, proof.getEntry().getEntry().toByteArray()).header().kind()
        != Kind.MEMBERS) {
      news = keepRuling(id, proof);
    } else {
      Report report = Report.newBuilder().addRoster(proof.getEntry()).build();
      news = holdings.addRemovals(holdings.load(id), checkedRoster(report, receipt));
    }
    if (news) {
      store.setAside(receipt); // After a restore it shows that entries are missing.
    }
    return news ? Optional.of(id) : Optional.empty();
  }

  /** An owner that has yet to catch up would make it too small. */
  private void fixSizeIfRestored(HeldConversation held) {
    ConversationId id = held.conversation();
    Optional<RestoreNotice> notice = directory.decrees().restoreNotice(id.shard());
    if (notice.isPresent() && standing.isCurrent(id) && sizes.fix(held, notice.get())) {
      feeds.pass(CopyMaker.of(id).setSizeAtRestore(sizes.of(id)).build());
    }
  }

  /** One under a revoked key is passed over, since the head that came with it may be good. */
  private boolean keepRuling(ConversationId subject, RosterProof proof) {
    Ruling ruling = Ruling.provedBy(proof, subject);
    if (!ruling.isAuthentic(trust)) {
      throw new MalformedException("a ruling is not signed by its sender and a relay node");
    }
    return !directory.isRevoked(ruling.receipt().node().id()) && store.putRuling(subject, proof);
  }

  private boolean isGood(MemberSignature signature) {
    try {
      SignedHead head = signature.toSignedHead(store.certificates());
      return head.endorsement().covers(head.statement(), trust);
    } catch (MalformedException e) {
      return false;
    }
  }

  private Receipt checkedReceipt(Report report) {
    Receipt receipt = Receipt.decode(report.getReceipt().toByteArray());
    if (!receipt.statement().digest().equals(Protos.hash(report.getDigest()))
        || !isCredible(receipt, Protos.conversation(report.getConversation()))) {
      throw new MalformedException("its receipt is not a relay node's word for that head");
    }
    return receipt;
  }

  /** In order. The id binds a founding record's body, so that one needs no signature. */
  private List<Holdings.ProvenChange> checkedRoster(Report report, Receipt receipt) {
    SortedMap<Long, Holdings.ProvenChange> changes = new TreeMap<>();
    for (ProvenEntry entry : report.getRosterList()) {
      RosterProof.Builder proof = RosterProof.newBuilder().setEntry(entry);
      if (entry.getIndex() > 0) {
        proof.setReceipt(Protos.bytes(receipt.encode()));
      }
      RosterChange change = RosterChange.provedBy(proof.build(), receipt.conversation());
      if (change.index() > 0 && !change.entry().isAuthentic(change.head(), trust)) {
        throw new MalformedException("its sender did not sign a change of members");
      }
      changes.put(change.index(), new Holdings.ProvenChange(change, proof.build()));
    }
    return List.copyOf(changes.values());
  }

  private Optional<ConversationId> onEvidence(UserId user, Evidence evidence) {
    Optional<String> flaw = evidence.flaw(trust, directory::isRevoked);
    if (flaw.isPresent()) {
      throw new MalformedException(flaw.get());
    }
    HeldConversation held = holdings.load(evidence.conversation());
    boolean wasForked = held.isForked();
    boolean seated = holdings.seat(held, user, false);
    if (!held.keep(evidence) && !seated) {
      return Optional.empty();
    }
    holdings.save(held, wasForked);
    return Optional.of(held.conversation());
  }

  private void announce(HeldConversation held, boolean atOnce) {
    Seating seating = held.seating();
    if (!standing.ownership().isPaired() || subscribers.served().covers(held.conversation())) {
      subscribers.tell(held.conversation(), seating.audience(), held.notice(), atOnce, true);
    }
    LongFunction<Optional<Hash>> removals = removalsIn(held);
    for (UserId user : held.takeFormerToTell()) {
      long[] former = {Subscribers.keyOf(user)};
      Notice notice = held.partingNotice(user, -1, removals);
      subscribers.tell(held.conversation(), former, notice, atOnce, false);
    }
  }

  /** It reads each once, since one entry may remove thousands. */
  private LongFunction<Optional<Hash>> removalsIn(HeldConversation held) {
    ConversationId id = held.conversation();
    Map<Long, Optional<Hash>> read = new HashMap<>();
    return index ->
        read.computeIfAbsent(
            index,
            at -> store.rosterProof(id, at).map(it -> RosterChange.provedBy(it, id).head().hash()));
  }

  private void solicitFor(UserId asker, HeldConversation held) {
    Notice notice = held.notice();
    if (notice.getSignatureWanted() && Set.of("", asker.name()).contains(notice.getSigner())) {
      long[] some = subscribers.someOnline(held.seating().audience(), SOLICITED);
      subscribers.tell(
          held.conversation(), some, notice.toBuilder().setSolicited(true).build(), false, false);
    }
  }

  /**
   * A device that stays behind may be on another branch. Whoever is ahead can prove its head, and
   * need not wait for a turn to hear of it.
   */
  private void urgeProofOf(HeldConversation held, UserId behind) {
    List<HeldConversation.Held> heads = held.posted();
    if (heads.stream().skip(1).anyMatch(it -> it.poster().equals(behind))
        && !held.seating().isRemoved(heads.getFirst().poster())) {
      long[] ahead = {Subscribers.keyOf(heads.getFirst().poster())};
      subscribers.tell(held.conversation(), ahead, held.notice(), true, false);
    }
  }

  private void indexIfCrowded() {
    if (subscribers.links().stream().mapToInt(SubscriberLink::listingsOwed).sum() > CROWD) {
      crowdedAtNanos = nanoTime.getAsLong();
      store.recent().indexSome();
    } else if (nanoTime.getAsLong() - crowdedAtNanos > STRAGGLING.toNanos()) {
      store.recent().dropIndex();
    }
  }

  private void listSome() {
    List<SubscriberLink> owed =
        subscribers.links().stream().filter(it -> it.owesListing() && it.hasRoom()).toList();
    for (SubscriberLink link : owed) {
      for (int left = Math.ceilDiv(LISTED_AT_A_TIME, owed.size());
          left > 0 && link.owesListing(); ) {
        left -= 1 + list(link, link.takeUnlisted());
      }
    }
  }

  /** Lists one user's conversations to some of their devices, and returns how many there were. */
  private int list(SubscriberLink link, SubscriberLink.Listing listing) {
    UserId user = listing.user();
    Set<Integer> to = listing.times().keySet();
    long since = Collections.min(listing.times().values());
    boolean resumes = since != SubscriberLink.UNTOLD;
    // A notice of one that has passed to another witness would keep devices from refilling that.
    List<ConversationId> known =
        resumes
            ? store.changedFor(user, since, LISTED, link::covers)
            : store.conversationsOf(user, LISTED, link::covers);
    for (ConversationId conversation : known) {
      HeldConversation held = holdings.load(conversation);
      // A former member must not learn of its pace by coming back.
      if (!resumes
          || held.isForked()
          || !held.seating().isRemoved(user)
          || store.wasRemovedSince(since, conversation, user)) {
        noticeFor(user, held, -1).ifPresent(notice -> link.send(to, notice));
      }
    }
    link.endListing(to, resumes);
    return known.size();
  }

  private void tell(Subscribers.Subscriber to, HeldConversation held, long shown) {
    noticeFor(to.user(), held, shown).ifPresent(to::send);
  }

  private Optional<Dispatch.Builder> noticeFor(UserId user, HeldConversation held, long shown) {
    return Optional.ofNullable(held.seating().seats().get(user))
        .map(
            seat ->
                seat.removed() ? held.partingNotice(user, shown, removalsIn(held)) : held.notice())
        .map(notice -> Dispatch.newBuilder().setNotice(notice.toByteString()));
  }

  private void seatByReceipt(HeldConversation held, UserId user, ByteString shown) {
    if (!shown.isEmpty()
        && !held.seating().seats().containsKey(user)
        && MalformedException.orEmpty(() -> Optional.of(Receipt.decode(shown.toByteArray())))
            .filter(receipt -> isCredible(receipt, held.conversation()))
            .isPresent()) {
      holdings.seat(held, user, false);
      holdings.save(held, held.isForked());
    }
  }

  private boolean isCredible(Receipt receipt, ConversationId conversation) {
    return receipt.conversation().equals(conversation)
        && !directory.isRevoked(receipt.node().id())
        && receipt.isAuthentic(trust);
  }

  private void answer(Subscribers.Subscriber to, ConversationId conversation, Errand ask) {
    storeChanged(); // Announced later, a change would replace the notice that solicits.
    HeldConversation held = holdings.load(conversation);
    fixSizeIfRestored(held);
    seatByReceipt(held, to.user(), ask.getReceipt());
    Seating.Seat seat = held.seating().seats().get(to.user());
    // A forked one is continued without waiting, and should have what is known.
    boolean awaited =
        ask.getLosses() && !held.isForked() && standing.awaitsHandoverOf(conversation);
    Dossier.Builder dossier =
        Dossier.newBuilder()
            .setConversation(Protos.bytes(conversation))
            .setMayLack(!standing.isCurrent(conversation) || awaited);
    if (seat != null
        && seat.index() >= 0
        && (seat.removed() || seat.index() >= ask.getVerified())) {
      store.rosterProof(conversation, seat.index()).ifPresent(dossier::setSeat);
    }
    for (ByteString device : seat == null ? List.<ByteString>of() : ask.getRevokedList()) {
      long readable = seat != null && seat.removed() ? Math.max(0, seat.index()) : Long.MAX_VALUE;
      dossier.addDatings(datings.of(conversation, Protos.hash(device), readable));
    }
    // Nobody waits for what a former owner confirms after its handover.
    boolean mayConfirm = !ask.getPressing() || standing.ownership().owns(conversation.shard());
    if (seat != null && ask.getLosses() && mayConfirm) {
      store.addRemovalsTo(dossier, conversation, ask.getRemovalsAbove(), ask.getRemovalsFrom());
      dossier.addAllRulings(store.rulingsOn(conversation)).setSizeAtRestore(sizes.of(conversation));
      Optional<RestoreNotice> restore = directory.decrees().restoreNotice(conversation.shard());
      dossier.setLevelSinceRestore(restore.filter(standing::isLevelSince).isPresent());
    }
    if (seat != null && !seat.removed() && ask.getLag()) {
      held.addReceiptsTo(dossier); // Slow devices come in crowds, and signatures are dear.
      urgeProofOf(held, to.user());
    } else if (seat != null && !seat.removed()) {
      if (held.dropBadSignatures(this::isGood)) {
        store.put(held);
      }
      held.addHeadsTo(dossier, store.certificates());
      if (held.notice().getIndex() >= Limits.CHECKPOINT_INTERVAL
          && held.seating().newestIndex() > 0) {
        store
            .rosterProof(conversation, held.seating().newestIndex())
            .ifPresent(dossier::setNewestChange);
      }
      solicitFor(to.user(), held);
    }
    tell(to, held, -1);
    to.send(Dispatch.newBuilder().setDossier(dossier.build().toByteString()).setUrgent(true));
  }
}

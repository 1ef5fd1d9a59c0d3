package org.chainmail.witness;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner of one partition's conversations: it checks what devices post, stores it, and tells
 * those who follow. Nothing leaves before the commit, so no device hears of what a crash could take
 * back. For one thread.
 */
final class PartitionOwner {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionOwner.class);

  /** The conversations of one user that are listed to a device when it connects. */
  private static final int LISTED = 20_000;

  /** About this many are listed on each link before new heads get their turn again. */
  private static final int LISTED_AT_A_TIME = 512;

  /**
   * The conversations of so many still lie in the processor's cache when they are stored and
   * announced.
   */
  private static final int ERRANDS_AT_A_TIME = 32;

  /** The commit may block on the disk, and any thread may run it. The announcements must follow. */
  record Batch(Runnable commit, List<Runnable> announcements) {}

  private final WitnessConfig config;
  private final ConversationStore store;
  private final Trust trust;
  private final DirectoryState directory;
  final Datings datings;
  private final Subscribers subscribers = new Subscribers();
  private final Counter refused;
  private final Counter forks;

  /** The conversations whose followers are owed a notice, and those of them that cannot wait. */
  private final Map<ConversationId, HeldConversation> changed = new HashMap<>();

  private final Set<ConversationId> urgent = new HashSet<>();

  PartitionOwner(
      WitnessConfig config,
      ConversationStore store,
      Trust trust,
      DirectoryState directory,
      Datings datings,
      MeterRegistry meters) {
    this.config = config;
    this.store = store;
    this.trust = trust;
    this.directory = directory;
    this.datings = datings;
    this.refused = meters.counter("chainmail.witness.refused");
    this.forks = meters.counter("chainmail.witness.forks");
  }

  void handle(SubscriberLink link, List<Errand> errands) {
    var _ = datings.review();
    for (List<Errand> some : Lists.partition(errands, ERRANDS_AT_A_TIME)) {
      store.prefetch(reportedIn(some));
      some.forEach(errand -> handle(link, errand));
      storeChanged();
    }
  }

  private static List<ByteString> reportedIn(List<Errand> errands) {
    return Lists.transform(errands, errand -> errand.getReport().getConversation());
  }

  private void handle(SubscriberLink link, Errand errand) {
    try {
      UserId user = new UserId(errand.getUser());
      handle(new Subscribers.Subscriber(link, errand.getSession(), user), errand);
    } catch (MalformedException e) {
      refused.increment();
      LOG.debug("Refused a post by {}: {}", errand.getUser(), e.getMessage());
    }
  }

  private void handle(Subscribers.Subscriber from, Errand errand) {
    switch (errand.getKindCase()) {
      case SUBSCRIBE -> {
        subscribers.add(from);
        from.link().oweListing(from, errand.getSubscribe());
      }
      case UNSUBSCRIBE -> subscribers.remove(from);
      case REPORT -> onReport(from, errand);
      case EVIDENCE -> onEvidence(from, Evidence.decode(errand.getEvidence().toByteArray()));
      case ASK -> answer(from, Protos.conversation(errand.getAsk()), errand);
      case PLEDGE ->
          datings.onPledge(from.user(), Protos.hash(errand.getDevice()), errand.getPledge());
      case KIND_NOT_SET -> {}
    }
  }

  void onOpen(SubscriberLink link) {
    subscribers.open(link);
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
    subscribers.links().forEach(this::listSome);
    Runnable commit = store.cut();
    long bookmark = store.bookmarks().current();
    return new Batch(commit, subscribers.links().stream().map(link -> link.cut(bookmark)).toList());
  }

  private void storeChanged() {
    changed.forEach(
        (conversation, held) -> {
          store.put(held);
          announce(held, held.notice(), urgent.contains(conversation));
        });
    changed.clear();
    urgent.clear();
  }

  private void onReport(Subscribers.Subscriber from, Errand errand) {
    if (!errand.getCertificate().isEmpty()) {
      store.certificates().keep(Certificate.decode(errand.getCertificate().toByteArray()));
    }
    Hash device = Protos.hash(errand.getDevice());
    Report report = errand.getReport();
    HeldConversation held = load(Protos.conversation(report.getConversation()));
    Optional<Receipt> known = held.receiptFor(Protos.hash(report.getDigest()));
    if (known.isEmpty() && report.getReceipt().isEmpty()) {
      return; // A signature for a head that has just been overtaken.
    }
    Receipt receipt = known.orElseGet(() -> checkedReceipt(report));
    List<PrefixProof> proofs = new ArrayList<>(report.getProofsCount());
    report.getProofsList().forEach(proof -> proofs.add(PrefixProof.decode(proof.toByteArray())));
    List<ProvenChange> roster = checkedRoster(report, receipt);

    report.getRulingsList().forEach(proof -> keepRuling(held.conversation(), proof));
    boolean wasForked = held.isForked();
    boolean news = seat(held, from.user());
    news |= addRoster(held, roster);
    news |= held.add(receipt, proofs, from.user());
    if (!news
        && errand.getBusy()
        && !report.getReceipt().isEmpty()
        && held.isSettledAbout(receipt)) {
      return; // It crossed another member's post. Its signature is solicited if anyone wants it.
    }
    news |=
        held.endorse(
            new MemberSignature(
                receipt, from.user(), device, errand.getEndorsement().toByteArray()),
            this::isGood);
    if (news) {
      save(held, wasForked);
    } else if (!report.getReceipt().isEmpty()) {
      tell(from, held); // The device was out of date.
    }
  }

  /** One under a revoked key is passed over, since the head that came with it may be good. */
  private void keepRuling(ConversationId subject, RosterProof proof) {
    Ruling ruling = Ruling.provedBy(proof, subject);
    if (!ruling.isAuthentic(trust)) {
      throw new MalformedException("a ruling is not signed by its sender and a relay node");
    }
    if (!directory.isRevoked(ruling.receipt().node().id())) {
      store.putRuling(subject, proof);
    }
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
    if (!receipt.conversation().equals(Protos.conversation(report.getConversation()))
        || !receipt.statement().digest().equals(Protos.hash(report.getDigest()))
        || directory.isRevoked(receipt.node().id())
        || !receipt.isAuthentic(trust)) {
      throw new MalformedException("its receipt is not a relay node's word for that head");
    }
    return receipt;
  }

  private record ProvenChange(RosterChange change, RosterProof proof) {}

  /** In order. The id binds a founding record's body, so that one needs no signature. */
  private List<ProvenChange> checkedRoster(Report report, Receipt receipt) {
    SortedMap<Long, ProvenChange> changes = new TreeMap<>();
    for (ProvenEntry entry : report.getRosterList()) {
      RosterProof.Builder proof = RosterProof.newBuilder().setEntry(entry);
      if (entry.getIndex() > 0) {
        proof.setReceipt(Protos.bytes(receipt.encode()));
      }
      RosterChange change = RosterChange.provedBy(proof.build(), receipt.conversation());
      if (change.index() > 0 && !change.entry().isAuthentic(change.head(), trust)) {
        throw new MalformedException("its sender did not sign a change of members");
      }
      changes.put(change.index(), new ProvenChange(change, proof.build()));
    }
    return List.copyOf(changes.values());
  }

  private void onEvidence(Subscribers.Subscriber from, Evidence evidence) {
    Optional<String> flaw = evidence.flaw(trust, directory::isRevoked);
    if (flaw.isPresent()) {
      throw new MalformedException(flaw.get());
    }
    HeldConversation held = load(evidence.conversation());
    boolean wasForked = held.isForked();
    boolean seated = seat(held, from.user());
    if (held.keep(evidence) || seated) {
      save(held, wasForked);
    }
  }

  private boolean seat(HeldConversation held, UserId user) {
    boolean known = held.seating().seats().containsKey(user);
    held.seating().seat(user, Seating.Seat.UNPROVED, follow(held));
    return !known;
  }

  private boolean addRoster(HeldConversation held, List<ProvenChange> roster) {
    ConversationId id = held.conversation();
    List<RosterChange> news = new ArrayList<>(0);
    for (ProvenChange each : roster) {
      if (held.seating().lacks(each.change.index())) {
        store.putRosterProof(id, each.change.index(), each.proof);
        news.add(each.change);
      }
    }
    LongFunction<Optional<RosterChange>> stored =
        index -> store.rosterProof(id, index).map(proof -> RosterChange.provedBy(proof, id));
    if (!news.isEmpty()) {
      held.seating().add(news, stored, follow(held));
    }
    for (ProvenChange each : roster) {
      if (!each.change.removed().isEmpty() || !each.change.demoted().isEmpty()) {
        store.putRemoval(id, each.proof, held.seating().mayHaveAllowed(each.change, stored));
      }
    }
    return !news.isEmpty();
  }

  private Consumer<UserId> follow(HeldConversation held) {
    return user -> store.putFollower(user, held.conversation());
  }

  private void save(HeldConversation held, boolean wasForked) {
    changed.put(held.conversation(), held);
    if (held.isForked() && !wasForked) {
      urgent.add(held.conversation());
      forks.increment();
      LOG.warn("Holding evidence of a fork in conversation {}", held.conversation());
    }
  }

  private HeldConversation load(ConversationId conversation) {
    HeldConversation held = changed.get(conversation);
    held = held != null ? held : store.get(conversation);
    held.dropDiscredited(directory::isRevoked).ifPresent(store::setAside);
    if (directory.decrees().successorOf(conversation.shard()).isPresent()) {
      store.setAsideOf(conversation).ifPresent(held::showLost);
    }
    return held;
  }

  private void announce(HeldConversation held, Notice notice, boolean atOnce) {
    Seating seating = held.seating();
    subscribers.tell(seating.audience(), notice, atOnce, true);
    Set<UserId> justRemoved = seating.takeUntold();

    for (UserId user : held.isForked() ? seating.seats().keySet() : justRemoved) {
      Seating.Seat seat = seating.seats().get(user);
      if (seat != null && seat.removed()) {
        long[] former = {Subscribers.keyOf(user)};
        subscribers.tell(former, held.partingNotice(seat), atOnce, false);
      }
    }
  }

  private void solicitFor(UserId asker, HeldConversation held) {
    Notice notice = held.notice();
    if (notice.getSignatureWanted() && Set.of("", asker.name()).contains(notice.getSigner())) {
      announce(held, notice.toBuilder().setSolicited(true).build(), false);
    }
  }

  private void listSome(SubscriberLink link) {
    for (int listed = 0; listed < LISTED_AT_A_TIME && link.owesListing() && link.hasRoom(); ) {
      listed += 1 + list(link, link.takeUnlisted());
    }
  }

  /** Lists one user's conversations to some of their devices, and returns how many there were. */
  private int list(SubscriberLink link, SubscriberLink.Listing listing) {
    UserId user = listing.user();
    Set<Integer> to = listing.bookmarks().keySet();
    long since =
        listing.bookmarks().values().stream()
            .mapToLong(bookmark -> store.bookmarks().timeOf(bookmark).orElse(-1))
            .min()
            .orElse(-1);
    boolean resumes = since >= 0;
    // A notice of one that has passed to another witness would keep devices from refilling that.
    List<ConversationId> known =
        store.conversationsOf(
            user, LISTED, id -> config.owns(id) && (!resumes || store.hasChangedSince(since, id)));
    for (ConversationId conversation : known) {
      HeldConversation held = load(conversation);
      // A former member must not learn of its pace by coming back.
      if (!resumes
          || held.isForked()
          || !held.seating().isRemoved(user)
          || store.wasRemovedSince(since, conversation, user)) {
        noticeFor(user, held).ifPresent(notice -> link.send(to, notice));
      }
    }
    link.send(
        to,
        resumes ? Dispatch.newBuilder().setResumed(true) : Dispatch.newBuilder().setListed(true));
    return known.size();
  }

  private static void tell(Subscribers.Subscriber to, HeldConversation held) {
    noticeFor(to.user(), held).ifPresent(to::send);
  }

  private static Optional<Dispatch.Builder> noticeFor(UserId user, HeldConversation held) {
    return Optional.ofNullable(held.seating().seats().get(user))
        .map(seat -> seat.removed() ? held.partingNotice(seat) : held.notice())
        .map(notice -> Dispatch.newBuilder().setNotice(notice.toByteString()));
  }

  private void answer(Subscribers.Subscriber to, ConversationId conversation, Errand ask) {
    storeChanged(); // Announced later, a change would replace the notice that solicits.
    HeldConversation held = load(conversation);
    Seating.Seat seat = held.seating().seats().get(to.user());
    Dossier.Builder dossier = Dossier.newBuilder().setConversation(Protos.bytes(conversation));
    if (seat != null && seat.index() >= 0) {
      store.rosterProof(conversation, seat.index()).ifPresent(dossier::setSeat);
    }
    for (ByteString device : seat == null ? List.<ByteString>of() : ask.getRevokedList()) {
      long readable = seat != null && seat.removed() ? Math.max(0, seat.index()) : Long.MAX_VALUE;
      dossier.addDatings(datings.of(conversation, Protos.hash(device), readable));
    }
    if (seat != null && ask.getLosses()) {
      store.addRemovalsTo(dossier, conversation, ask.getRemovalsFrom());
      dossier.addAllRulings(store.rulingsOn(conversation));
    }
    if (seat != null && !seat.removed() && ask.getLag()) {
      held.addReceiptsTo(dossier); // Slow devices come in crowds, and signatures are dear.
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
    tell(to, held);
    to.send(Dispatch.newBuilder().setDossier(dossier.build().toByteString()).setUrgent(true));
  }
}

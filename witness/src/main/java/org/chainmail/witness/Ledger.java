package org.chainmail.witness;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Endorsement;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.Protos;
import org.chainmail.wire.directory.Roster;
import org.chainmail.wire.heads.RosterChange;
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
 * The owner of one partition's conversations: it checks what devices post, stores it, and then
 * tells those who follow. For one thread.
 */
final class Ledger {
  private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);

  /** The conversations of one user that are listed to a device when it connects. */
  private static final int LISTED = 20_000;

  /** About this many are listed on each link before new heads get their turn again. */
  private static final int LISTED_AT_A_TIME = 256;

  private final DocketStore store;
  private final Trust trust;
  private final Roster directory;
  private final Subscribers subscribers = new Subscribers();
  private final Counter refused;
  private final Counter forks;

  /** The dockets whose followers are owed a notice, and those of them that cannot wait. */
  private final Map<ConversationId, Docket> changed = new HashMap<>();

  private final Set<ConversationId> urgent = new HashSet<>();

  /** Answers wait for the commit too, so no device hears of what a crash could take back. */
  private final List<Runnable> answers = new ArrayList<>();

  Ledger(DocketStore store, Trust trust, Roster directory, MeterRegistry meters) {
    this.store = store;
    this.trust = trust;
    this.directory = directory;
    this.refused = meters.counter("chainmail.witness.refused");
    this.forks = meters.counter("chainmail.witness.forks");
  }

  void handle(Downlink link, Errand errand) {
    Subscribers.Subscriber from = subscribers.get(link, errand.getSession());
    try {
      if (errand.hasSubscribe()) {
        from = subscribers.add(link, errand.getSession(), new UserId(errand.getSubscribe()));
      }
      if (from != null) {
        handle(from, errand);
      }
    } catch (MalformedException e) {
      refused.increment();
      LOG.debug("Refused a post by {}: {}", from == null ? "nobody" : from.user(), e.getMessage());
    }
  }

  private void handle(Subscribers.Subscriber from, Errand errand) {
    switch (errand.getKindCase()) {
      case SUBSCRIBE -> from.link().oweListing(from);
      case UNSUBSCRIBE -> subscribers.remove(from);
      case REPORT -> onReport(from, errand);
      case EVIDENCE -> onEvidence(from, Evidence.decode(errand.getEvidence().toByteArray()));
      case ASK -> {
        ConversationId conversation = Protos.conversation(errand.getAsk());
        answers.add(() -> answer(from, conversation, errand));
      }
      case KIND_NOT_SET -> {}
    }
  }

  void onClose(Downlink link) {
    subscribers.removeAll(link);
  }

  /** Whether some device waits for its listing on a link that passes the test. */
  boolean owesListing(Predicate<Downlink> on) {
    return subscribers.links().stream().filter(Downlink::owesListing).anyMatch(on);
  }

  /** Stores all that was handled, and only then tells devices of it. */
  void publish() {
    store.commit();
    changed.forEach(
        (conversation, docket) -> announce(docket, docket.notice(), urgent.contains(conversation)));
    answers.forEach(Runnable::run);
    changed.clear();
    urgent.clear();
    answers.clear();
    for (Downlink link : subscribers.links()) {
      listSome(link);
      link.flush();
    }
  }

  private void onReport(Subscribers.Subscriber from, Errand errand) {
    Report report = errand.getReport();
    Docket docket = docket(Protos.conversation(report.getConversation()));
    Optional<Receipt> known = docket.receiptFor(Protos.hash(report.getDigest()));
    if (known.isEmpty() && report.getReceipt().isEmpty()) {
      return; // A signature for a head that has just been overtaken.
    }
    Receipt receipt = known.orElseGet(() -> checkedReceipt(report));
    List<PrefixProof> proofs =
        report.getProofsList().stream().map(p -> PrefixProof.decode(p.toByteArray())).toList();
    Endorsement endorsement =
        Decoder.whole(errand.getEndorsement().toByteArray(), "endorsement", Endorsement::read);
    Map<RosterChange, RosterProof> roster = checkedRoster(report, receipt);

    boolean wasForked = docket.isForked();
    boolean news = seat(docket, from.user());
    for (Map.Entry<RosterChange, RosterProof> entry : roster.entrySet()) {
      news |= apply(docket, entry.getKey(), entry.getValue());
      if (!entry.getKey().removed().isEmpty()) {
        store.putRemoval(docket.conversation(), entry.getValue());
      }
    }
    news |= docket.add(receipt, proofs, from.user());
    if (!news
        && errand.getBusy()
        && !report.getReceipt().isEmpty()
        && docket.isSettledAbout(receipt)) {
      return; // It crossed another member's post. Its signature is solicited if anyone wants it.
    }
    news |= docket.endorse(new SignedHead(receipt, endorsement), this::isGood);
    if (news) {
      save(docket, wasForked);
    } else if (!report.getReceipt().isEmpty()) {
      answers.add(
          () -> tell(List.of(from), docket(docket.conversation()))); // The device was out of date.
    }
  }

  private boolean isGood(SignedHead head) {
    return head.endorsement().covers(head.statement(), trust);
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

  private static Map<RosterChange, RosterProof> checkedRoster(Report report, Receipt receipt) {
    Map<RosterChange, RosterProof> changes = new HashMap<>();
    for (ProvenEntry entry : report.getRosterList()) {
      RosterProof.Builder builder = RosterProof.newBuilder().setEntry(entry);
      if (entry.getIndex() > 0) {
        builder.setReceipt(Protos.bytes(receipt.encode()));
      }
      RosterProof proof = builder.build();
      changes.put(RosterChange.provedBy(proof, receipt.conversation()), proof);
    }
    return changes;
  }

  private void onEvidence(Subscribers.Subscriber from, Evidence evidence) {
    Optional<String> flaw = evidence.flaw(trust, directory::isRevoked);
    if (flaw.isPresent()) {
      throw new MalformedException(flaw.get());
    }
    Docket docket = docket(evidence.conversation());
    boolean wasForked = docket.isForked();
    boolean seated = seat(docket, from.user());
    if (docket.keep(evidence) || seated) {
      save(docket, wasForked);
    }
  }

  private boolean seat(Docket docket, UserId user) {
    boolean known = docket.seating().seats().containsKey(user);
    docket.seating().seat(user, Seating.Seat.UNPROVED, follow(docket));
    return !known;
  }

  private boolean apply(Docket docket, RosterChange change, RosterProof proof) {
    boolean news = docket.seating().apply(change, follow(docket));
    if (news) {
      store.putRosterProof(docket.conversation(), change.index(), proof);
    }
    return news;
  }

  private Consumer<UserId> follow(Docket docket) {
    return user -> store.putFollower(user, docket.conversation());
  }

  private void save(Docket docket, boolean wasForked) {
    store.put(docket);
    changed.put(docket.conversation(), docket);
    if (docket.isForked() && !wasForked) {
      urgent.add(docket.conversation());
      forks.increment();
      LOG.warn("Holding evidence of a fork in conversation {}", docket.conversation());
    }
  }

  private Docket docket(ConversationId conversation) {
    Docket docket = store.get(conversation);
    docket.dropDiscredited(directory::isRevoked);
    return docket;
  }

  private void announce(Docket docket, Notice notice, boolean atOnce) {
    Seating seating = docket.seating();
    Downlink.sendNotice(subscribers.of(seating.audience()), notice, atOnce);
    Set<UserId> justRemoved = seating.takeUntold();
    for (UserId user : docket.isForked() ? seating.seats().keySet() : justRemoved) {
      Seating.Seat seat = seating.seats().get(user);
      if (seat != null && seat.removed()) {
        Downlink.sendNotice(
            subscribers.of(Subscribers.keyOf(user)), docket.partingNotice(seat), atOnce);
      }
    }
  }

  private void solicitFor(UserId asker, Docket docket) {
    Notice notice = docket.notice();
    if (notice.getSignatureWanted() && Set.of("", asker.name()).contains(notice.getSigner())) {
      announce(docket, notice.toBuilder().setSolicited(true).build(), false);
    }
  }

  private void listSome(Downlink link) {
    for (int listed = 0; listed < LISTED_AT_A_TIME && link.owesListing() && link.hasRoom(); ) {
      listed += 1 + list(link, link.takeUnlisted());
    }
  }

  /** Lists one user's conversations to some of their devices, and returns how many there were. */
  private int list(Downlink link, List<Subscribers.Subscriber> to) {
    List<ConversationId> known = store.conversationsOf(to.getFirst().user(), LISTED);
    known.forEach(conversation -> tell(to, docket(conversation)));
    Dispatch.Builder end = Dispatch.newBuilder().setListed(true);
    to.forEach(device -> end.addSessions(device.session()));
    link.send(end.build());
    return known.size();
  }

  private static void tell(List<Subscribers.Subscriber> devices, Docket docket) {
    Seating.Seat seat = docket.seating().seats().get(devices.getFirst().user());
    if (seat != null) {
      Notice notice = seat.removed() ? docket.partingNotice(seat) : docket.notice();
      Downlink.sendNotice(devices, notice, false);
    }
  }

  private void answer(Subscribers.Subscriber to, ConversationId conversation, Errand ask) {
    Docket docket = docket(conversation);
    Seating.Seat seat = docket.seating().seats().get(to.user());
    Dossier.Builder dossier = Dossier.newBuilder().setConversation(Protos.bytes(conversation));
    if (seat != null && seat.index() >= 0) {
      store.rosterProof(conversation, seat.index()).ifPresent(dossier::setSeat);
    }
    if (seat != null && ask.getSuccession()) {
      dossier.addAllRemovals(store.removals(conversation));
    }
    if (seat != null && !seat.removed() && ask.getLag()) {
      docket.addReceiptsTo(dossier); // Slow devices come in crowds, and signatures are dear.
    } else if (seat != null && !seat.removed()) {
      if (docket.dropBadSignatures(this::isGood)) {
        store.put(docket);
      }
      docket.addHeadsTo(dossier);
      solicitFor(to.user(), docket);
    }
    tell(List.of(to), docket);
    to.link()
        .send(
            Dispatch.newBuilder()
                .addSessions(to.session())
                .setConversation(dossier.getConversation())
                .setDossier(dossier.build().toByteString())
                .setUrgent(true)
                .build());
  }
}

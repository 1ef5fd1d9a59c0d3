package org.chainmail.device.restoring;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ChangeSeen;
import org.chainmail.device.chain.Continuations;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EarlierCutoffs;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.chain.SuccessorSeats;
import org.chainmail.device.chain.WardParts;
import org.chainmail.device.chain.WitnessedLosses;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.Founder;
import org.chainmail.device.conversation.Readiness;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.heads.Kept;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.keys.EarlierKeys;
import org.chainmail.device.keys.Epochs;
import org.chainmail.device.keys.Titles;
import org.chainmail.device.sending.Founding;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;
import org.chainmail.wire.relay.Directory;

/**
 * Carries conversations on after a restore that the authority has announced. The first member who
 * has something to send founds the successor, so a conversation that nobody writes in needs none.
 */
public final class Restoration implements ActiveConversation.Restorer {

  private static final long RETRY_MILLIS = 1000;
  private static final long LONGEST_RETRY_MILLIS = 60_000;

  private final ActiveConversations conversations;
  private final Steps steps;
  private final DeviceStore store;
  private final KnownDecrees decrees;
  private final Revocations revocations;
  private final HeadChecks heads;
  private final OldChainExaminer examiner;
  private final Readiness readiness;
  private final Founder founder;

  private final WardParts wardParts;
  private final Set<ConversationId> preparing = new HashSet<>(0);
  private final Map<ConversationId, Backoff> keyless = new HashMap<>(0);
  private final Impasses impasses;

  public Restoration(
      ActiveConversations conversations,
      Steps steps,
      DeviceStore store,
      KnownDecrees decrees,
      Revocations revocations,
      HeadChecks heads,
      Readiness readiness,
      Founder founder) {
    this.conversations = conversations;
    this.steps = steps;
    this.store = store;
    this.decrees = decrees;
    this.revocations = revocations;
    examiner = new OldChainExaminer(conversations, steps, store, heads);
    this.heads = heads;
    this.readiness = readiness;
    this.founder = founder;
    impasses = new Impasses(conversations, readiness);
    wardParts = new WardParts(decrees, store);
  }

  /** The device has met a founding with a notice, which may have come before the notice itself. */
  @Override
  public void onSuccessorMet(Control.Predecessor cited) {
    decrees.learn(
        Directory.newBuilder()
            .addRestoreNotices(Protos.bytes(cited.notice().orElseThrow().encode()))
            .build());
    ActiveConversation old = conversations.get(cited.conversation());
    if (old.state.view().head().index() < cited.lastAgreed().index()) {
      old.gap.refresh();
    }
    review(old);
  }

  /** Whenever a restored conversation has taken something in. */
  @Override
  public void review(ActiveConversation old) {
    ConversationId id = old.state.id();
    KnownSuccessor before = KnownSuccessor.of(id, store);
    if (!before.claims().isEmpty()
        && !old.state.view().chain().isEmpty()
        && old.state.view().roster().isVerified()) {
      judgeClaims(old, before);
    }
    if ((old.state.view().standing().owed() != null || mayVouchForLostChange(old.state))
        && !WitnessedLosses.of(id, store).complete()) {
      examiner.examine(id, id); // What is missing may be an order to erase.
    }
    KnownSuccessor known = KnownSuccessor.of(id, store);
    known
        .founding()
        .filter(
            own ->
                known.refuted() || known.successor().filter(next -> !next.equals(own)).isPresent())
        .filter(own -> conversations.headIndex(own) < 0)
        .ifPresent(own -> conversations.get(own).outbox().abandonFounding());
    if (EarlierCutoffs.collect(old.state)) {
      old.review(); // A new doubt is first put to the witness.
    }
    new UndatedOrders(store, examiner).check(old.state);
    UserId user = old.state.user();
    // A successor reads the old view from the store.
    known.sound().forEach(next -> steps.task(() -> passOn(next, user)).inNextStep());
  }

  /** If its author has been dismissed, that takes the witness's word too. */
  private boolean mayVouchForLostChange(ConversationState old) {
    return KnownSuccessor.of(old.id(), store)
        .successor()
        .map(conversations::view)
        .filter(next -> next.access().isAdmin(old.user()))
        .flatMap(next -> next.access().charter().restored())
        .filter(cited -> ChangeSeen.shows(old.id(), cited.lastAgreed() + 1, Long.MAX_VALUE, store))
        .isPresent();
  }

  /**
   * Leaves a successor at rest if the user is out of it, since each time that it is taken up it
   * asks for the keys that it lacks. The user may be a member again in a later one.
   */
  private void passOn(ConversationId successor, UserId user) {
    View view = conversations.view(successor);
    if (view == null || view.access().isMember(user) || conversations.isActive(successor)) {
      conversations.review(successor).inspect();
    } else {
      KnownSuccessor.of(successor, store).sound().forEach(next -> passOn(next, user));
    }
  }

  private void judgeClaims(ActiveConversation old, KnownSuccessor known) {
    long head = old.state.view().head().index();
    List<KnownSuccessor.Claim> ready =
        known.claims().stream().filter(claim -> claim.lastAgreed().index() <= head).toList();
    if (ready.isEmpty()) {
      return;
    }
    // By the chains alone, so that it does not matter which of two a device met first.
    List<ConversationId> sound =
        Stream.concat(
                known.sound().stream(),
                ready.stream()
                    .filter(
                        claim ->
                            citationIn(claim.id())
                                .filter(cited -> SuccessorSeats.bearOut(claim, cited, old.state))
                                .isPresent())
                    .map(KnownSuccessor.Claim::id))
            .distinct()
            .sorted(
                Comparator.comparingLong(this::announcedAtMillis)
                    .thenComparing(next -> termsOf(next) == Control.Predecessor.Terms.REPLACING)
                    .thenComparing(ConversationId::toString))
            .toList();
    known
        .judged(sound, known.claims().stream().filter(claim -> !ready.contains(claim)).toList())
        .save(old.state.id(), store);
    // Other processes on this store notice a view that is written, and not a note.
    old.state.put(old.state.view());
    old.waiters.wake();
    old.outboxInUse().ifPresent(Outbox::wake);
    for (ConversationId next : sound) {
      conversations.get(next).state.markChanged();
      conversations.get(next).tellSiblings();
    }
  }

  private Optional<Control.Predecessor> citationIn(ConversationId successor) {
    return conversations.get(successor).state.view().origin().predecessor();
  }

  private Control.Predecessor.Terms termsOf(ConversationId successor) {
    return citationIn(successor)
        .map(Control.Predecessor::terms)
        .orElse(Control.Predecessor.Terms.NONE);
  }

  private long announcedAtMillis(ConversationId successor) {
    return citationIn(successor)
        .flatMap(Control.Predecessor::notice)
        .map(RestoreNotice::atMillis)
        .orElse(Long.MAX_VALUE);
  }

  @Override
  public void examine(ConversationId old, ConversationId waiter) {
    examiner.examine(old, waiter);
  }

  /** For a restored conversation in which sends wait: they move on, or a successor is founded. */
  @Override
  public void carryOn(ActiveConversation old) {
    ConversationId id = old.state.id();
    if (!old.state.examinations().mayLeave(id)) {
      examiner.examine(id, id);
      return;
    }
    if (!OldChainExaminer.hasAllItCanGet(old) || old.outbox().diversion().endThoseThatStay()) {
      return;
    }
    KnownSuccessor known = KnownSuccessor.of(id, store);
    if (known.successor().isPresent()) {
      old.outbox()
          .diversion()
          .moveTo(conversations.review(known.successor().get()).outbox().diversion());
    } else if (lacksSuccessor(known) && !preparing.contains(id) && takeTurnToFound(old)) {
      preparing.add(id);
      // The relay may list one that was founded after an earlier restore.
      readiness.whenCaughtUp(
          () -> heads.kept(id, Long.MAX_VALUE, kept -> onWitnessAsked(id, kept)));
    } else if (impasses.hasLasted(old, known) && preparing.add(id)) {
      // The push of the user's seat may be late.
      old.onceSeatsAreListed(
          () ->
              heads.kept(
                  id,
                  Long.MAX_VALUE,
                  kept -> steps.task(() -> endImpasse(conversations.get(id), kept)).in(0)));
    }
  }

  /** A device that has no key cannot found, and then asks only for a successor that was lost. */
  private boolean takeTurnToFound(ActiveConversation old) {
    ConversationId id = old.state.id();
    if (Titles.toPassOn(old.state.view(), store).isPresent()) {
      keyless.remove(id);
      return true;
    }
    Backoff turns =
        keyless.computeIfAbsent(
            id,
            _ ->
                new Backoff(
                    steps.task(() -> conversations.review(id)),
                    RETRY_MILLIS,
                    LONGEST_RETRY_MILLIS));
    boolean due = turns.isReady();
    if (due) {
      turns.fail();
    }
    return due;
  }

  /** An admin founds another in the place of a false successor. Whoever is left out is told so. */
  private void endImpasse(ActiveConversation old, Optional<Kept> answer) {
    ConversationId id = old.state.id();
    preparing.remove(id);
    KnownSuccessor known = KnownSuccessor.of(id, store);
    if (known.successor().isPresent() || !impasses.hasLasted(old, known)) {
      return;
    }
    impasses.end(id);
    Optional<Kept> kept = heads.hasWitness() ? answer : Optional.of(Kept.NOTHING);
    if (kept.filter(it -> !it.mayLackLosses() && Impasses.mayReplace(old.state, it)).isPresent()) {
      known.founding().ifPresent(own -> conversations.get(own).outbox().abandonFounding());
      tryToFound(old, !byHand(old, kept.get()).isEmpty(), Control.Predecessor.Terms.REPLACING);
    } else if (Impasses.isShutOut(old) && !old.outbox().diversion().endThoseThatStay()) {
      old.outbox().diversion().refuseAll(Refusal.NOT_A_MEMBER);
    } else {
      old.outbox().diversion().dropEmptySends();
    }
  }

  private List<Ruling> byHand(ActiveConversation old, Kept kept) {
    return kept.byHand().stream()
        .filter(founding -> Continuations.isFromAdmin(founding.entry(), old.state.view(), store))
        .toList();
  }

  private boolean lacksSuccessor(KnownSuccessor known) {
    return known.isOpen()
        && known.founding().filter(own -> conversations.get(own).state.exists()).isEmpty();
  }

  /** Only the witness may know of a successor that a later restore has lost. */
  private void onWitnessAsked(ConversationId id, Optional<Kept> answer) {
    steps.task(() -> preparing.remove(id)).in(RETRY_MILLIS);
    int shard = decrees.notice(id).map(RestoreNotice::successorShard).orElse(-1);
    List<Ruling> earlier =
        answer.orElse(Kept.NOTHING).of(Kind.FOUND).stream()
            .filter(founding -> founding.receipt().conversation().shard() != shard)
            .toList();
    List<Ruling> byHand = byHand(conversations.get(id), answer.orElse(Kept.NOTHING));
    if (!earlier.isEmpty()) {
      steps.task(() -> revive(conversations.get(id), earlier)).in(0);
    } else if (answer.filter(kept -> !kept.mayLackLosses()).isPresent() || !heads.hasWitness()) {
      byHand.forEach(founding -> handBack(founding, conversations.get(id)));
      steps
          .task(
              () ->
                  tryToFound(
                      conversations.get(id), !byHand.isEmpty(), Control.Predecessor.Terms.NONE))
          .in(0);
    }
  }

  /** The ward goes on from there, so that its messages stay in one history when they come back. */
  private void revive(ActiveConversation old, List<Ruling> foundings) {
    boolean seated = false;
    for (Ruling founding : foundings) {
      seated |= Seats.usersAddedBy(Control.of(founding.entry())).contains(old.state.user());
      handBack(founding, old);
    }
    KnownSuccessor known = KnownSuccessor.of(old.state.id(), store);
    if (!seated && lacksSuccessor(known)) {
      known.judged(List.of(), List.of()).save(old.state.id(), store);
      old.state.markChanged();
    }
  }

  private void handBack(Ruling founding, ActiveConversation old) {
    ConversationId next = founding.receipt().conversation();
    old.state
        .requests()
        .ask(
            next.shard(),
            LostEntries.showing(founding),
            _ -> conversations.get(next).gap.refresh());
  }

  /** {@code continued} says that the witness knows of a successor that an admin founded by hand. */
  private void tryToFound(
      ActiveConversation old, boolean continued, Control.Predecessor.Terms terms) {
    ConversationState state = old.state;
    if (old.gap.isRolledBack()) {
      // By a node's word, which may be out of date or false.
      old.offerLostEntries();
      old.gap.refresh();
      return;
    }
    View view = state.view();
    KnownSuccessor known = KnownSuccessor.of(state.id(), store);
    List<Warrant.LostRemoval> lost =
        WitnessedLosses.of(state.id(), store).removalsAfter(view.head().index());
    List<Control.Seat> seats =
        new ArrayList<>(
            SuccessorSeats.bySeniority(SuccessorSeats.of(state), view.head().index(), view));
    // A hold must not have to wait until somebody else writes.
    boolean asGuest = view.access().charter().guest().equals(Optional.of(state.user()));
    if (asGuest) {
      seats.addFirst(new Control.Seat(state.user(), false));
    }
    RestoreNotice notice = wardParts.noticeFor(view).orElse(null);
    String title = Titles.toPassOn(view, store).orElse(null);
    boolean removed = lost.stream().anyMatch(removal -> removal.removed().contains(state.user()));
    boolean wanted = terms == Control.Predecessor.Terms.REPLACING || lacksSuccessor(known);
    if (wanted
        && (removed
            || continued
            || Continuations.of(view, store).isPresent()
            || Continuations.givesWay(state))) {
      if (OldChainExaminer.hasAllItCanGet(old) && !old.outbox().diversion().endThoseThatStay()) {
        old.outbox().diversion().refuseAll(removed ? Refusal.NOT_A_MEMBER : Refusal.CONTINUED);
      }
      return;
    }
    if (notice == null
        || !wanted
        || awaitsTitle(old)
        || !OldChainExaminer.hasAllItCanGet(old)
        || !view.isTrusted()
        || state.roster().awaitsRevocationList()
        || !revocations.hasAllOf(Lists.transform(seats, Control.Seat::user))
        || title == null
        || !state.isMember()
        || seats.stream().noneMatch(seat -> seat.user().equals(state.user()))) {
      return;
    }
    Control.Predecessor cited =
        new Control.Predecessor(
            state.id(),
            view.head(),
            Hash.ZERO,
            Optional.of(notice),
            asGuest ? Control.Predecessor.Terms.KEEPER_FIRST : terms,
            /* bySeniority= */ true);
    List<EpochKey> earlier = EarlierKeys.of(view).stream().limit(Epochs.MOST_EARLIER_KEYS).toList();
    Founding founding =
        Founding.of(
            new NewConversation(title, seats, Optional.of(cited)),
            earlier,
            state.self(),
            steps.secrets());
    // A departure that the old chain had not acted on must still drop its leaver.
    List<Revocation> carried =
        revocations.ofNewcomers(seats, Access.NONE).stream()
            .filter(
                each -> !each.isDeparture() || view.access().revoked().contains(each.certificate()))
            .filter(each -> !SuccessorSeats.vouchesFor(each.certificate(), state))
            .toList();
    ConversationId own =
        founder.queue(
            founding,
            carried,
            notice.successorShard(),
            SendId.random(steps.secrets()),
            SendWatcher.NONE);
    known.withFounding(own).save(state.id(), store);
  }

  /** Only briefly, since its key may be lost for good. */
  private static boolean awaitsTitle(ActiveConversation old) {
    return Titles.isLocked(old.state) && (old.keys.isAsking() || old.keys.isWorthAwaiting());
  }
}

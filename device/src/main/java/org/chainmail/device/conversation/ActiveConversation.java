package org.chainmail.device.conversation;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Arrival;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ChangeSeen;
import org.chainmail.device.chain.Continuations;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.device.chain.RulingProofs;
import org.chainmail.device.chain.Waiters;
import org.chainmail.device.chain.WantedRoster;
import org.chainmail.device.content.Timeline;
import org.chainmail.device.history.Backfill;
import org.chainmail.device.host.Callback;
import org.chainmail.device.joining.Join;
import org.chainmail.device.joining.RosterCheck;
import org.chainmail.device.keys.Grants;
import org.chainmail.device.keys.KeyFinder;
import org.chainmail.device.keys.PushedWraps;
import org.chainmail.device.keys.Safekeeping;
import org.chainmail.device.receiving.Announcer;
import org.chainmail.device.receiving.Intake;
import org.chainmail.device.receiving.JoinBacklog;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.sending.RosterUpkeep;
import org.chainmail.device.sending.SendingServices;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Task;
import org.chainmail.device.syncing.ErasureScout;
import org.chainmail.device.syncing.Fetcher;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.KeysWanted;
import org.jspecify.annotations.Nullable;

/**
 * The work under way in one conversation. It makes the parts, and passes on what one finds to those
 * that it concerns. All that must last is in the store, so it is dropped as soon as it is idle.
 */
public final class ActiveConversation
    implements Outbox.Events, Intake.Events, Announcer.Events, KeyFinder.Events, Fetcher.Detours {
  /** What only some conversations have to do with. */
  public interface Features extends Safekeeping.Keepers {
    void onMessageToRole(Message message);

    void onTold(Item item);

    void onUrgent(Message message, Access access);

    /** For this device's own change, of which it is not told while it has no key. */
    void onSeated(View view, long index, List<Control.Seat> seats);

    Restorer restorer();

    /** Whether the device has taken in all that the relay lists. */
    boolean isCaughtUp();

    /** Runs once the relay has been asked for its list again, and that has been taken in. */
    void relist(Runnable then);

    /** Hands back whatever the relay lacks of a restored conversation. */
    void offerLostEntries(ConversationId restored);

    /** Whether a closed part's shard is being given the orders to erase that it may have lost. */
    boolean awaitsLostOrders(ConversationId closed);

    /** Whether a successor holds these chunks. If not, it is reviewed as they are copied there. */
    boolean hasFilesIn(ConversationId successor, List<Hash> chunks);

    /** Whether that search found one of them in no part of the ward. */
    boolean isAnyFileGone(ConversationId successor, List<Hash> chunks);

    /** Runs once the shards of a held successor's earlier parts have been told of the hold. */
    void holdEarlierParts(ConversationId holder, Runnable then);

    /** This device's order to erase an earlier part has been saved. */
    void onErasureOrdered(StoredEntry order, ConversationId part);
  }

  /** Carries conversations on after a restore. */
  public interface Restorer {
    void onSuccessorMet(Control.Predecessor cited);

    void review(ActiveConversation restored);

    void carryOn(ActiveConversation restored);

    /** Learns what can be known of a restored conversation, and then reviews the waiter. */
    void examine(ConversationId restored, ConversationId waiter);
  }

  public final ConversationState state;
  public final Gap gap;
  public final Waiters waiters;
  public final KeyFinder keys;
  public final Safekeeping safekeeping;
  final Intake intake;
  private final ActiveConversations all;
  private final DeviceServices device;
  private final Task catchUp;
  private final Announcer announcer;
  private @Nullable Outbox outbox;
  private @Nullable Fetcher fetcher;
  private @Nullable Backfill backfill;
  private @Nullable RosterCheck rosterCheck;
  private @Nullable RevocationDating dating;
  private @Nullable Grants grants;
  private @Nullable EarlierParts earlierParts;
  private @Nullable Task nextPage;
  private @Nullable Backoff looksAtEarlierParts;
  private boolean restsOnOneOwner = true; // Until it has been looked at.
  private boolean receiving;
  private boolean catchingUp;
  private boolean farBehind;
  private boolean foundingWitnessed;

  /** Whether a push is being taken in by a member who had been shown all that came before it. */
  private boolean takingNews;

  ActiveConversation(ConversationId id, ActiveConversations all, DeviceServices device) {
    this.all = all;
    this.device = device;

    state = new ConversationState(id, device.shared(), () -> all.onUse(this));
    catchUp = state.task(this::catchUp);
    gap = new Gap(state, catchUp, device.sync());
    waiters = new Waiters(state, catchUp, all.sending());
    keys =
        new KeyFinder(
            state, catchUp, gap, waiters, device.wrappingKey(), device.verifier().trust(), this);
    safekeeping =
        new Safekeeping(
            state,
            catchUp,
            gap,
            device.features(),
            device.sending().warrants(),
            this::inspect,
            device.sending().directory(),
            this::grants);
    intake = new Intake(state, catchUp, gap, device.verifier(), device.verified(), this);
    announcer = new Announcer(state, intake, keys, this);
  }

  public void onPush(Delivery delivery) {
    takingNews =
        state.isMember() && gap.isLevel() && state.view().shown() == state.view().head().index();
    intake.onPush(delivery);
    if (gap.isLevel()) {
      catchUp();
    } else {
      catchUp.soon(); // What it lacks may be among this step's other frames.
    }
    takingNews = false;
  }

  /** Something outside the conversation has changed that its parts may be waiting for. */
  public void review() {
    catchUp.soon();
  }

  public void reviewIn(long millis) {
    catchUp.in(millis);
  }

  /** Takes in what has arrived and asks for what has not. Each stage needs those before it. */
  private void catchUp() {
    receiving = fetch();
    // Who first meets a conversation after its restore is a newcomer to its successor too.
    if (gap.isLevel() && !state.view().chain().isEmpty() && !state.isRestored()) {
      state.put(state.view().roster().following());
    }
    considerUpkeep();
    receiving |= state.roster().awaitsRevocationList();
    receiving |= dateRevocations();
    takeKeysFromSuccessor();
    announcer.recallLocked();
    receiving |= keys.seek();
    receiving |= openEarlierParts();
    boolean awaitsDating = state.view().awaitsDating();
    receiving |= verifyRoster();
    boolean awaitsRoster =
        rosterCheck != null && RosterCheck.mayDisown(state) && !rosterCheck.hasRunOutOfLinks();
    if (!awaitsDating && !awaitsRoster) {
      announcer.announce();
    }
    if (!awaitsDating && state.view().awaitsDating()) {
      catchUp.soon();
    }
    receiving |= safekeeping.advance();
    if (keys.owesMending()) {
      outbox().startUpkeep();
    }
    if (state.isRestored() && !awaitsDating) {
      device.features().restorer().review(this);
      if (!owesListeners()) {
        new PartOrder(state, all).passOn();
      }
    }
    catchingUp =
        gap.isClosing()
            || awaitsDating
            || awaitsRoster
            || (dating != null && dating.isAsking())
            || keys.isWorthAwaiting()
            || keys.isAsking()
            || isOpeningEarlierParts()
            || announcer.isPaused();
    if (farBehind != gap.isWide()) {
      farBehind = !farBehind;
      state.markChanged();
    }
    restsOnOneOwner = restsOnOneOwner && state.examinations().restsOnOneOwner(state.view());
    if (outbox != null
        || grants != null
        || restsOnOneOwner
        || state.view().keyring().roots().owed()) {
      examineEarlierParts();
    }
    if (outbox != null) {
      outbox.wake();
    }
    if (grants != null) {
      grants.wake();
    }
    waiters.wake();
  }

  /** Takes in the entries that have arrived, and asks for more. False if none is wanted. */
  private boolean fetch() {
    if (gap.isClosed()
        && (gap.isOpen() || backfill != null)
        && device.features().awaitsLostOrders(state.id())) {
      return true;
    }
    if (waiters.isAwaited() || (intake.hasEarlyPushes() && gap.awaitsReplay())) {
      gap.hurrySync();
    }
    boolean loading = backfill != null && backfill.load();
    if (fetcher == null && (gap.isOpen() || !gap.isLevel() || intake.hasEarlyPushes())) {
      fetcher = new Fetcher(state, catchUp, gap, waiters, intake, device.foreground(), this);
    }
    if (fetcher != null) {
      fetcher.closeGap();
    }
    return loading || gap.isOpen();
  }

  private void takeKeysFromSuccessor() {
    if (state.isRestored()) {
      state.parts().likeliestAfter(state.view()).map(all::view).ifPresent(keys::takeFrom);
    }
  }

  /** False while there is nothing to do. */
  private boolean openEarlierParts() {
    if (state.view().access().charter().restored().isEmpty()) {
      return false;
    }
    if (earlierParts == null) {
      earlierParts =
          new EarlierParts(this, all, catchUp, device.summaries().decrees()::noticesVersion);
    }
    return earlierParts.advance();
  }

  /** False while there is nothing to ask. */
  private boolean dateRevocations() {
    return (dating != null || !state.roster().undated(state.view().chain()).isEmpty())
        && dating().advance();
  }

  private RevocationDating dating() {
    if (dating == null) {
      dating = new RevocationDating(state, catchUp, gap, device.findings().heads());
    }
    return dating;
  }

  /** False while there is nothing to do. */
  private boolean verifyRoster() {
    if (rosterCheck == null && RosterCheck.isNeeded(state)) {
      rosterCheck = new RosterCheck(state, catchUp, device.verifier(), this::considerUpkeep);
    }
    return rosterCheck != null && rosterCheck.verify();
  }

  @Override
  public boolean isOwnEcho(Delivery delivery, Head previous) {
    return outbox != null && outbox.isEchoedBy(delivery, previous);
  }

  @Override
  public void onVerified(List<StoredEntry> entries, Receipt receipt, long previousIndex) {
    for (StoredEntry stored : entries) {
      if (stored.entry().header().kind() == Kind.ERASE) {
        BodyEraser.onOrder(stored, state.store());
      }
      if (stored.entry().header().kind() == Kind.ERASE
          || stored.entry().header().kind() == Kind.HOLD) {
        RulingProofs.onVerified(stored, state);
      }
      if ((stored.entry().header().kind() == Kind.MEMBERS
              || stored.entry().header().kind() == Kind.RENAME)
          && !gap.isClosed()
          && !state.isRestored()) {
        new ChangeSeen(stored.index(), device.now().get().atMillis())
            .save(state.id(), state.store());
      }
      if (stored.entry().sender().equals(state.self())) {
        outbox().onOwnEntry(stored, receipt);
        if (stored.entry().header().kind() == Kind.ERASE
            && Control.of(stored.entry()) instanceof Control.EraseEarlier order) {
          device.features().onErasureOrdered(stored, order.part());
        } else if (stored.entry().header().kind() == Kind.MEMBERS
            && Control.of(stored.entry()) instanceof Control.Members change
            && change.warrant().isEmpty()) {
          device.features().onSeated(state.view(), stored.index(), change.added());
        }
      }
    }
    if (previousIndex < 0 && entries.getFirst().index() == 0) {
      state
          .view()
          .origin()
          .predecessor()
          .filter(cited -> cited.notice().isEmpty())
          .ifPresent(cited -> ManualSuccessor.review(this, cited, all));
    }
    if (previousIndex < 0) {
      state
          .view()
          .origin()
          .predecessor()
          .filter(cited -> cited.notice().isPresent())
          .ifPresent(cited -> device.features().restorer().onSuccessorMet(cited));
    }
    announcer.onVerified(entries);
    device.findings().onAdvanced(state, previousIndex);
    if (entries.stream().anyMatch(stored -> stored.entry().header().kind() == Kind.MEMBERS)) {
      safekeeping.onMembersChanged();
    }
    if (previousIndex < 0 || entries.stream().anyMatch(StoredEntry::changesRoster)) {
      tellSiblings();
    }
    if (entries.stream().anyMatch(StoredEntry::changesRoster)) {
      inspect();
    }
  }

  /** If the ward has split, each half hears what has become of this one. */
  public void tellSiblings() {
    for (View sibling : Continuations.possibleSiblingsOf(state)) {
      Runnable tell =
          () -> {
            all.get(sibling.id()).state.markChanged();
            all.get(sibling.id()).inspect();
            all.get(state.id()).inspect();
          };
      state.steps().task(tell).inNextStep(); // Each reads the other's view from the store.
    }
  }

  @Override
  public void onReceiptRenewed() {
    device.findings().announce(state.id());
  }

  /**
   * Whether the one successor that the relay allows has the wrong members or admins. If it leaves
   * this user out, all that the device sees is that its own founding is turned away.
   */
  boolean hasFalseSuccessor() {
    KnownSuccessor known = KnownSuccessor.of(state.id(), state.store());

    return known
        .successor()
        .map(all::view)
        .map(next -> WantedRoster.in(next, state.store()).isBeyondRepair())
        .orElseGet(() -> known.refuted() || isTurnedAway());
  }

  /** Whether the relay says that it has a successor, and has shown this user none. */
  public boolean isTurnedAway() {
    KnownSuccessor known = KnownSuccessor.of(state.id(), state.store());
    return known.claims().isEmpty()
        && known
            .founding()
            .flatMap(own -> all.get(own).outboxInUse())
            .filter(Outbox::isFrozen)
            .isPresent();
  }

  /** Has whatever the authority's word calls for posted, without waiting for a send. */
  public void inspect() {
    safekeeping.heedPolicy();
    device.sending().warrants().tellIfKeeperIsShutOut(state);
    device.sending().warrants().tellConflicts(state);
    if (device.sending().warrants().areDue(state)) {
      outbox().inspect();
    } else if (device.sending().warrants().needSuccessor(state) && !state.hasPendingSends()) {
      // It has the successor founded as any send does, and is then dropped.
      outbox().enqueueOwn(new Control.Voided());
    }
  }

  @Override
  public void onTold(Item item) {
    device.features().onTold(item);
  }

  @Override
  public boolean awaitsEarlierPart(boolean begun) {
    if (!new PartOrder(state, all).mustWait(begun)) {
      looksAtEarlierParts = null;
      return false;
    }
    if (looksAtEarlierParts == null) {
      looksAtEarlierParts = new Backoff(catchUp, 100, 2000);
    }
    while (looksAtEarlierParts.isReady()) { // Nothing tells of a part that will never come.
      looksAtEarlierParts.fail();
    }
    return true;
  }

  boolean owesListeners() {
    return announcer.isBusy();
  }

  boolean isAboutToTell() {
    return announcer.isAboutToTell();
  }

  /** Whether the relay may yet supply more of its entries or its roster. */
  boolean isFetching() {
    return !gap.isSynced()
        || gap.mayYetClose()
        || (RosterCheck.isNeeded(state)
            && (rosterCheck == null || !rosterCheck.hasRunOutOfLinks()));
  }

  boolean isOpeningEarlierParts() {
    return earlierParts != null && earlierParts.areOnTheirWay();
  }

  @Override
  public void onMessage(Message message) {
    if (state.view().access().role().isPresent()) {
      device.features().onMessageToRole(message);
    }
    if (message.payload().filter(Content::isUrgent).isPresent()) {
      device.features().onUrgent(message, state.view().access());
    }
    if (message.payload().flatMap(Content::citationIn).isPresent()) {
      state
          .view()
          .access()
          .charter()
          .restored()
          .ifPresent(restored -> all.get(restored.predecessor()).state.markChanged());
    }
  }

  private void considerUpkeep() {
    if (RosterUpkeep.isUrgent(state)) {
      outbox().startUpkeep();
    }
  }

  @Override
  public void onAdded(Set<UserId> users) {
    grants().welcome(users);
  }

  @Override
  public void carryOn() {
    device.features().restorer().carryOn(this);
  }

  @Override
  public boolean mayBeSeatedLater() {
    return (gap.isClosed() || state.isRestored())
        && !state.readsAll()
        && (!device.features().isCaughtUp()
            || state.parts().mayBeSeatedAfter(state.id(), state.user()));
  }

  @Override
  public boolean mayALaterPartLackASeat() {
    if (!state.isRestored()) {
      return false;
    }
    int own = state.id().shard();
    long now = state.steps().wallMillis();
    List<RestoreNotice> notices = state.parts().decrees().noticesFrom(own);
    return notices.stream()
            .map(RestoreNotice::successorShard)
            .filter(gap::isClosed)
            .anyMatch(shard -> notices.stream().noneMatch(it -> it.shard() == shard))
        || notices.stream()
            .filter(it -> it.shard() > own)
            .anyMatch(it -> Math.abs(now - it.atMillis()) < Intake.OVERDUE_MILLIS);
  }

  @Override
  public void onceSeatsAreListed(Runnable then) {
    device.features().relist(then);
  }

  @Override
  public boolean hasFiles(List<Hash> chunks) {
    return state.view().access().charter().restored().isEmpty()
        || device.features().hasFilesIn(state.id(), chunks);
  }

  @Override
  public boolean isAnyFileGone(List<Hash> chunks) {
    return device.features().isAnyFileGone(state.id(), chunks);
  }

  @Override
  public void onceKeysAreSought(Runnable then) {
    whenCaughtUp(Callback.of(_ -> then.run(), _ -> then.run()));
  }

  @Override
  public void onceWitnessed(long index, Runnable then) {
    boolean isLateHold =
        state.view().access().charter().restored().isPresent()
            && state.lastOf(Kind.HOLD, index, index).isPresent();
    Runnable next = isLateHold ? () -> device.features().holdEarlierParts(state.id(), then) : then;
    device.findings().witnessing.onceKept(state.id(), index, next);
  }

  /** Otherwise a second restore could lose it, and its messages would be left out of the next. */
  @Override
  public boolean isFoundingWitnessed() {
    if (state.view().head().index() != 0 || state.view().access().charter().restored().isEmpty()) {
      return true;
    }
    if (!foundingWitnessed && !awaitsWitness()) {
      onceWitnessed(0, () -> all.get(state.id()).foundingWitnessed = true);
    }
    return foundingWitnessed;
  }

  boolean awaitsWitness() {
    return device.findings().witnessing.isAwaitedIn(state.id());
  }

  @Override
  public void onWanted(KeysWanted wish) {
    grants().onWanted(wish);
  }

  @Override
  public void onGrantersHead(byte[] signedHead) {
    device.findings().onGrantersHead(this, signedHead);
  }

  @Override
  public void onNewKey() {
    safekeeping.renew();
    // They read this part's view from the store.
    for (ConversationId old : state.parts().before(state.id())) {
      if (all.isActive(old)) {
        all.get(old).catchUp.inNextStep();
      }
    }
  }

  @Override
  public PushedWraps pushedWraps() {
    return all.pushedWraps;
  }

  @Override
  public int busyConversations() {
    return all.size();
  }

  @Override
  public Arrival now() {
    Arrival now = device.now().get();
    return new Arrival(now.atMillis(), now.awaited() && takingNews);
  }

  @Override
  public void onPaused() {
    if (nextPage == null) {
      nextPage =
          state.task(
              () -> {
                announcer.resume();
                catchUp();
              });
    }
    nextPage.in(0);
  }

  public Summary summary() {
    return device.summaries().of(this);
  }

  public void summarize(Callback<Summary> result) {
    if (state.exists()) {
      result.accept(summary());
    } else {
      result.fail("this user is not a member of a conversation " + state.id());
    }
  }

  /** Once it has all that the relay has, and has asked for any key that it lacks. */
  public void whenCaughtUp(Callback<Summary> result) {
    long ticket = gap.refresh();
    if (!state.roster().disownedByDating(state.view().chain()).isEmpty()) {
      dating().askAgain();
    }
    if (state.view().chain().isEmpty()) {
      device.foreground().enter(state.id());
    }
    waiters.until(
        () -> {
          boolean heard = gap.isAnswered(ticket) || state.view().standing().isForked();
          if (!heard || isCatchingUp()) {
            return false;
          }
          device.foreground().leave(state.id());
          inspect();
          summarize(result);
          return true;
        });
  }

  /** The status then shows a fork or a withheld entry that a witness knows. */
  public void askWitness(Runnable then) {
    device.findings().heads().checkWithAny(state.id(), then);
  }

  /** As of the last time that it took something in. */
  boolean isCatchingUp() {
    return catchingUp;
  }

  /** Whether closing the device now would leave other members' keys undone. */
  boolean isServingOthers() {
    return (outbox != null && outbox.hasChores())
        || safekeeping.isUnderWay()
        || (grants != null && !grants.isIdle());
  }

  public boolean isIdle() {
    return !receiving
        && !announcer.isBusy()
        && !waiters.hasAny()
        && (outbox == null || !outbox.isBusy())
        && (grants == null || grants.isIdle());
  }

  /** Empty unless this process has had a send in hand. */
  public Optional<Outbox> outboxInUse() {
    return Optional.ofNullable(outbox);
  }

  private void examineEarlierParts() {
    state
        .unexaminedPart()
        .or(() -> state.examinations().incompleteBefore(state.view()))
        .ifPresent(old -> device.features().restorer().examine(old, state.id()));
  }

  public Outbox outbox() {
    if (outbox == null) {
      examineEarlierParts();
      outbox = new Outbox(state, gap, waiters, keys, this, device.sending());
    }
    return outbox;
  }

  public Timeline timeline() {
    return new Timeline(state, waiters, backfill(), announcer, keys);
  }

  public Grants grants() {
    if (grants == null) {
      examineEarlierParts();
      SendingServices sending = device.sending();
      grants = new Grants(state, gap, sending.signer(), sending.directory(), sending.wrapper());
    }
    return grants;
  }

  @Override
  public Backfill backfill() {
    if (backfill == null) {
      backfill = new Backfill(state, catchUp, gap, waiters, device.verifier());
    }
    return backfill;
  }

  @Override
  public ErasureScout newScout() {
    return new ErasureScout(state, catchUp, gap, device.verifier(), intake, backfill());
  }

  @Override
  public Join newJoin() {
    return new Join(
        state, catchUp, gap, device.verifier(), intake, keys, () -> outbox().hasInherited());
  }

  @Override
  public void offerLostEntries() {
    device.features().offerLostEntries(state.id());
  }

  @Override
  public JoinBacklog newBacklog(long untold, long checkpoint) {
    return new JoinBacklog(
        state, catchUp, waiters, backfill(), device.foreground(), untold, checkpoint);
  }
}

package org.chainmail.device.sending;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Condition;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.chain.Waiters;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.keys.KeyFinder;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.Offer;
import org.chainmail.wire.relay.Rejected;
import org.jspecify.annotations.Nullable;

/** Moves one conversation's sends along, in order, with one run in flight. */
public final class Outbox {
  /** The rest of the conversation. */
  public interface Events {
    /** This device has added these users, or opened an epoch without knowing their devices. */
    void onAdded(Set<UserId> users);

    /** Sends wait in a restored conversation. */
    void carryOn();

    /** Runs once a restore can no longer undo the entry, if it is of a kind that needs that. */
    void onceWitnessed(long index, Runnable then);

    /** Runs once the device has caught up, and has asked for any key that it lacks. */
    void onceKeysAreSought(Runnable then);

    /** False while a new successor waits for the witness to know of it. It is then reviewed. */
    boolean isFoundingWitnessed();

    /** Whether the user may have a seat in a later part, which the device has yet to learn of. */
    boolean mayBeSeatedLater();

    /** A further restore may have lost it, and members hand back only after that one's notice. */
    boolean mayALaterPartLackASeat();

    /** Runs once the device has asked the relay anew for its user's seats, and taken them in. */
    void onceSeatsAreListed(Runnable then);

    /** Whether a message may cite these chunks here. If not, the outbox is woken later. */
    boolean hasFiles(List<Hash> chunks);

    /** Whether one has then proved to be nowhere. Only in a successor can the relay not tell. */
    boolean isAnyFileGone(List<Hash> chunks);
  }

  /** A send that waits for another part of the ward looks again, so that no part need wake it. */
  static final long OTHER_PARTS_MILLIS = 500;

  private final ConversationState state;
  private final Gap gap;
  private final Waiters waiters;
  private final KeyFinder keys;
  private final Events events;
  private final SendingServices services;

  private final Steps steps;
  private final DeviceStore store;
  private final RunWindow window;
  private final Task task;
  private final SendOutcomes outcomes;
  private final PendingFounding founding;
  private final ConditionCheck conditions;
  private final OutsiderCheck outsider;
  private final Lapses lapses;
  private final NextSends next;
  private final NewReaders newReaders;
  private @Nullable Sealer sealer;
  private @Nullable Flight flight;

  private boolean adopted;
  private @Nullable SendId firstAtLastPoll;
  private boolean mustReview;
  private long launchedSeq;
  private boolean busy;

  public Outbox(
      ConversationState state,
      Gap gap,
      Waiters waiters,
      KeyFinder keys,
      Events events,
      SendingServices services) {
    this.state = state;
    this.gap = gap;
    this.waiters = waiters;
    this.keys = keys;
    this.events = events;
    this.services = services;
    steps = state.steps();
    store = state.store();
    window = services.window();
    task = state.task(this::flush);
    outcomes = new SendOutcomes(state, task, events, services);
    founding = new PendingFounding(state, task, outcomes, this::endFlight);
    conditions =
        new ConditionCheck(state, gap, task, outcomes, services.judges(), this::reviewSoon);
    outsider = new OutsiderCheck(state, gap, task, outcomes, events);
    lapses = new Lapses(state, task, outcomes);
    next = new NextSends(state, gap, conditions, events, services);
    newReaders = new NewReaders(state, keys, events);
  }

  private Sealer sealer() {
    if (sealer == null) {
      Rekeyer rekeyer = new Rekeyer(state, task, keys, services);
      sealer = new Sealer(state, task, services, outcomes, rekeyer);
    }
    return sealer;
  }

  /** The view or the connection has changed. */
  public void wake() {
    task.soon();
  }

  public boolean isBusy() {
    return busy;
  }

  /** Others need a roster entry from this device, even if it has nothing to send. */
  public void startUpkeep() {
    var _ = sealer();
    task.soon();
  }

  /** The authority's word calls for an entry, which need not wait for a send. */
  public void inspect() {
    sealer().rekeyer.inspect();
    task.soon();
  }

  public boolean isFrozen() {
    return flight != null && flight.isFrozen();
  }

  public boolean lacksDiskSpace() {
    return flight != null && flight.lacksDiskSpace();
  }

  public boolean isEchoedBy(Delivery delivery, Head previous) {
    return flight != null && flight.isEchoedBy(delivery, previous);
  }

  public boolean hasChores() {
    return sealer != null && sealer.rekeyer.hasChores();
  }

  public void hurryChores() {
    if (sealer != null) {
      sealer.rekeyer.hurry();
    }
  }

  public boolean lacksRevocations() {
    return sealer != null && sealer.rekeyer.lacksRevocations();
  }

  /** Whether the chain may hold sends of this device that its store does not know to have left. */
  public boolean hasInherited() {
    return pending().stream().anyMatch(outcomes::isInherited) || CopiedStore.isBehind(store);
  }

  /** Takes on the sends that an earlier process left. */
  public void adopt() {
    adopted = true;
    task.soon();
  }

  /** The store is a copy, and cannot know which of its sends the original went on to cancel. */
  public void stopInherited() {
    lapses.stopInherited();
  }

  /** A process leaves another's sends to it, for as long as they move. */
  public void adoptIfStuck() {
    SendId first = pending().stream().findFirst().map(Outgoing::id).orElse(null);
    adopted |= first != null && first.equals(firstAtLastPoll);
    firstAtLastPoll = first;
    task.soon();
    mustReview = true;
  }

  /** It leaves when this step's events are all in, so that sends that came together share a run. */
  public void enqueue(SendId id, Outgoing.Intent intent, Duration expiry, SendWatcher watcher) {
    enqueue(id, intent, List.of(), expiry, watcher);
  }

  public void enqueue(
      SendId id,
      Outgoing.Intent intent,
      List<Condition> required,
      Duration expiry,
      SendWatcher watcher) {
    outcomes.enqueue(id, intent, required, expiry, watcher);
    task.soon();
    lapses.expectIn(expiry);
    outsider.onQueued(id);
  }

  /** For a send that ended before its turn. */
  public void refuse(Outgoing send, Refusal why, SendWatcher watcher) {
    store.put(send);
    outcomes.enqueue(send.id(), send.intent(), List.of(), Duration.ZERO, watcher);
    outcomes.refuse(send, why);
  }

  /** Queues a change that the device makes by itself, and that nobody waits for. */
  public void enqueueOwn(Control control) {
    outcomes.queue(control);
    adopt();
  }

  public void cancel(SendId id) {
    Outgoing send = store.outgoing(id);
    if (send != null && send.conversation().equals(state.id())) {
      outcomes.cancel(send);
      adopt();
      mustReview = true;
    }
  }

  /** For when its author has dealt with a send of unknown fate. */
  public void endWarningIfAllAreKnown() {
    outcomes.endWarningIfAllAreKnown();
  }

  public void repeat() {
    if (flight != null) {
      conditions.onReconnected();
      flight.repeat();
      task.soon();
    }
  }

  public void onOffer(Offer offer) {
    if (flight != null && !flight.isHeld() && isStillWanted(flight.run)) {
      flight.onOffer(offer);
    }
    task.soon();
  }

  public void onRejected(Rejected rejected) {
    if (flight != null) {
      flight.onRejected(rejected);
      task.soon();
      if (flight.cameSecond()) {
        founding.giveUp(Refusal.STARTED_TWICE);
      } else if (lapses.stopRejected(flight)) {
        mustReview = true;
      }
    }
  }

  public void onOwnEntry(StoredEntry stored, Receipt receipt) {
    if (flight == null || !flight.run.isChore(stored.entry())) {
      outcomes.onOwnEntry(stored, receipt, state.isRestored());
    }
    newReaders.onOwnEntry(stored);
  }

  /** Settles the run that has landed, seals the next, and sends whichever is due. */
  private void flush() {
    if (store.isShared() || state.view().access().charter().restored().isPresent()) {
      outcomes.collect();
    }
    if (flight != null && state.view().chain().lastSeq(state.device()) >= flight.run.firstSeq()) {
      conclude(flight);
    }
    if (flight != null
        && flight.isHeld()
        && (!state.relay().isOnline()
            || gap.isClosed()
            || state.isRestored()
            || !carriesOnlyLiveSends(flight.run))) {
      flight = null;
    }
    if (founding.isShardMissing()) {
      busy = true;
      return;
    }
    if (isFrozen() && (founding.isOutdated() || founding.hasLostToRival())) {
      return;
    }
    if (flight == null || mustReview || !isStillWanted(flight.run)) {
      List<Outgoing> sends = pending();
      if (sends.isEmpty() && !hasChores()) {
        rest();
        return;
      }
      if (state.isRestored()) {
        reviewRestored(sends);
        return;
      }
      if (state.view().standing().isForked()) {
        // One that has left, from here or from a copy, may be on a branch. So it stays pending.
        outcomes.refuseAll(
            Refusal.FORKED, send -> !send.exposed() && !outcomes.mayHaveLeftUnnoted(send));
        rest();
        return;
      }
      if (state.view().chain().nextSeq(state.self()).isEmpty()) {
        outcomes.refuseAll(Refusal.SIGNED_IN_ELSEWHERE, _ -> true);
        rest();
        return;
      }
      review(sends);
    }
    if (flight != null) {
      flight.transmitIfDue();
      if (flight.isGivenUp()) {
        if (flight.run.onlyRotates) {
          sealer().rekeyer.putOffRotating();
        }
        flight = null;
        task.soon();
      }
    }
    stayBusy();
  }

  /** Nothing more can land here, so sends only wait, or expire, until they can move on. */
  private void reviewRestored(List<Outgoing> sends) {
    endFlight();
    sealer = null;
    if (lapses.stopAny(sends) || sends.isEmpty()) {
      task.soon();
    } else if (SendOutcomes.isFounding(sends.getFirst())) {
      founding.abandon();
    } else if (!state.readsAll() && !state.view().chain().isEmpty()) {
      refuseOutsider();
    } else if (drives(sends.getFirst())) {
      diversion().inTurn(events::carryOn);
    }
    stayBusy();
  }

  private void stayBusy() {
    lapses.wakeAtNextExpiry();
    busy = true;
  }

  /** For a founding that can never land, since its shard is closed or has taken a rival's. */
  public void abandonFounding() {
    founding.abandon();
  }

  /** What becomes of the sends once the conversation has been restored. */
  public Diversion diversion() {
    return new Diversion(state, task, outcomes, this);
  }

  /** Takes on sends that have moved here from an earlier part. */
  void onMovedIn() {
    mustReview = true;
    adopt();
  }

  /** Whether this process is the one to move the send along. */
  private boolean drives(Outgoing first) {
    return adopted || outcomes.hasTicket(first.id());
  }

  private void endFlight() {
    flight = null;
    window.onEnded(state.id(), steps.nowMillis());
  }

  private void rest() {
    flight = null;
    sealer = null;
    adopted = false;
    waiters.setSending(false);
    conditions.forget();
    outsider.reset();
    lapses.reset();
    busy = outcomes.hasTickets() || newReaders.awaitsOwnEpoch();
  }

  private boolean isStillWanted(Run run) {
    View view = state.view();
    return !lapses.isExpiryDue()
        && !view.standing().isForked()
        && !state.isRestored()
        && run.fits(view.chain());
  }

  private List<Outgoing> pending() {
    return store.pending(state.id(), Limits.RUN_ENTRIES);
  }

  /** Some run of this device has taken the seq that this one wanted. */
  private void conclude(Flight ended) {
    flight = null;
    conditions.forget();
    ended.onLanded();
    window.onEnded(state.id(), steps.nowMillis());
    Run run = ended.run;
    if (!run.victims.isEmpty() && voidLandedAfter(run.baseIndex())) {
      outcomes.onVoided(run.victims);
    }
    if (!run.sends.isEmpty()) {
      sealer().rekeyer.considerRotating();
    }
  }

  private boolean voidLandedAfter(long index) {
    long through = Math.min(state.view().head().index(), index + Limits.BASE_REACH);
    return state.entries(index + 1, through).stream()
        .map(stored -> stored.entry().header())
        .anyMatch(header -> header.kind() == Kind.VOID && header.device().equals(state.device()));
  }

  private void review(List<Outgoing> sends) {
    mustReview = false;
    boolean founds = !sends.isEmpty() && SendOutcomes.isFounding(sends.getFirst());
    boolean drives = sends.isEmpty() || drives(sends.getFirst());
    waiters.setSending(drives && state.view().isTrusted());
    if (lapses.stopAny(sends)) {
      mustReview = true;
      task.soon();
      flight = flight != null && carriesOnlyLiveSends(flight.run) ? flight : null;
      return;
    }
    if (flight != null
        && !(carriesOnlyLiveSends(flight.run) && flight.run.fits(state.view().chain()))) {
      flight = null;
    }
    if (!founds && !state.isMember()) {
      refuseOutsider();
    } else if (flight == null && drives && next.mayBeSealed(sends, diversion())) {
      outsider.reset();
      List<Outgoing> ready = next.readyAmong(sends);
      if (sends.isEmpty() || !ready.isEmpty()) {
        launch(sealer().seal(ready));
      }
    }
  }

  private void reviewSoon() {
    mustReview = true;
    task.soon();
  }

  private boolean carriesOnlyLiveSends(Run run) {
    return run.sends.stream()
        .map(send -> store.outgoing(send.id()))
        .allMatch(
            send ->
                send != null
                    && send.conversation().equals(state.id())
                    && send.isPending()
                    && send.stopReason() == null);
  }

  private void refuseOutsider() {
    sealer = null;
    outsider.refuseOnceSure(diversion());
  }

  private void launch(@Nullable Run run) {
    if (run != null) {
      run.firstForItsSeq =
          run.firstSeq() > launchedSeq && run.sends.stream().noneMatch(Outgoing::exposed);
      launchedSeq = run.firstSeq();
      newReaders.onLaunched(run);
      flight = new Flight(run, state, task, gap, outcomes, window, conditions);
    }
  }
}

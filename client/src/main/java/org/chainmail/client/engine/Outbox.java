package org.chainmail.client.engine;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.Offer;
import org.chainmail.wire.relay.Rejected;
import org.jspecify.annotations.Nullable;

/** Moves one conversation's sends along, in order, with one run in flight. */
final class Outbox {
  private final Room room;
  private @Nullable Ledger ledger;
  private @Nullable Sealer sealer;
  private @Nullable Flight flight;
  private boolean adopted;
  private @Nullable SendId firstAtLastPoll;
  private boolean mustReview;
  private long nextExpiryMillis = Long.MAX_VALUE;
  private long membershipCheck;
  private boolean awaitsRelay;

  Outbox(Room room) {
    this.room = room;
  }

  private Ledger ledger() {
    ledger = ledger == null ? new Ledger(room) : ledger;
    return ledger;
  }

  private Sealer sealer() {
    sealer = sealer == null ? new Sealer(room, ledger()) : sealer;
    return sealer;
  }

  boolean awaitsRelay() {
    return awaitsRelay;
  }

  /** Whether this process has had any send in hand since the room was made. */
  boolean isInUse() {
    return ledger != null;
  }

  boolean isFrozen() {
    return flight != null && flight.isFrozen();
  }

  boolean lacksDiskSpace() {
    return flight != null && flight.lacksDiskSpace();
  }

  boolean isEchoedBy(Delivery delivery, Head previous) {
    return flight != null && flight.isEchoedBy(delivery, previous);
  }

  boolean hasChores() {
    return sealer != null && sealer.rekeyer.hasChores();
  }

  /** The view has changed, and may call for a roster entry from this device. */
  void considerUpkeep() {
    if (RosterUpkeep.isUrgent(room)) {
      var _ = sealer();
    }
  }

  boolean hasPending() {
    return !room.engine.store.pending(room.id, 1).isEmpty();
  }

  boolean lacksRevocations() {
    return sealer != null && sealer.rekeyer.lacksRevocations();
  }

  boolean hasInherited() {
    return pending().stream().anyMatch(ledger()::isInherited);
  }

  /** Takes on the sends that an earlier process left. */
  void adopt() {
    adopted = true;
  }

  /** The store is a copy, and cannot know which of its sends the original went on to cancel. */
  void stopInherited() {
    for (Outgoing send : room.engine.store.pending(room.id, Integer.MAX_VALUE)) {
      ledger().stop(send, Refusal.SUPERSEDED);
    }
  }

  /** A process leaves another's sends to it, for as long as they move. */
  void adoptIfStuck() {
    SendId first = pending().stream().findFirst().map(Outgoing::id).orElse(null);
    adopted |= first != null && first.equals(firstAtLastPoll);
    firstAtLastPoll = first;
    mustReview = true;
  }

  void enqueue(Ticket ticket, Outgoing.Intent intent, Duration expiry) {
    ledger().enqueue(ticket, intent, expiry);
    nextExpiryMillis = Math.min(nextExpiryMillis, room.engine.wallMillis() + expiry.toMillis());
  }

  /** Queues a change that the device makes by itself, and that nobody waits for. */
  void enqueueOwn(Control control) {
    ledger().queue(control);
    adopt();
    room.touch();
  }

  void cancel(SendId id) {
    Outgoing send = room.engine.store.outgoing(id);
    if (send != null && send.conversation().equals(room.id)) {
      ledger().cancel(send);
      adopt();
      mustReview = true;
    }
  }

  void repeat() {
    if (flight != null) {
      flight.repeat();
    }
  }

  void onOffer(Offer offer) {
    if (flight != null && isStillWanted(flight.run)) {
      flight.onOffer(offer);
    }
  }

  void onRejected(Rejected rejected) {
    if (flight != null) {
      flight.onRejected(rejected);
      if (flight.isOverBudget()
          && !flight.run.sends.isEmpty()
          && isPost(flight.run.sends.getFirst())) {
        stopPosts();
      }
    }
  }

  /** The relay's word refuses nothing that has left the device: a void on the chain does. */
  private void stopPosts() {
    for (Outgoing send : room.engine.store.pending(room.id, Integer.MAX_VALUE)) {
      if (isPost(send)) {
        ledger().stop(send, Refusal.OVER_BUDGET);
      }
    }
    mustReview = true;
  }

  private static boolean isPost(Outgoing send) {
    return send.intent() instanceof Outgoing.Post;
  }

  void onOwnEntry(StoredEntry stored, Receipt receipt) {
    ledger().onOwnEntry(stored, receipt);
    Kind kind = stored.entry().header().kind();
    if (kind == Kind.MEMBERS && stored.index() > room.view().head().index() - Limits.BASE_REACH) {
      room.grants().welcome(Seats.usersAddedBy(Control.of(stored.entry())));
    }
    EpochKey key = flight == null ? null : flight.run.opens;
    if (key != null && room.view().keyring().unopened().containsKey(key.commitment())) {
      room.keys.add(key);
    }
  }

  boolean advance() {
    if (ledger != null && room.engine.store.isShared()) {
      ledger.collect();
    }
    if (flight != null
        && room.view().chain().lastSeq(room.engine.device()) >= flight.run.firstSeq()) {
      conclude(flight);
    }
    if (flight == null || mustReview || !isStillWanted(flight.run)) {
      List<Outgoing> sends = pending();
      if (sends.isEmpty() && !hasChores()) {
        return rest();
      }
      if (room.view().standing().isForked()) {
        // A send that has left may be on the other branch, so it stays pending.
        ledger().refuseAll(Refusal.FORKED, send -> !send.exposed());
        return rest();
      }
      review(sends);
    }
    if (flight != null) {
      flight.advance();
    }
    if (nextExpiryMillis != Long.MAX_VALUE) {
      room.wakeup().in(nextExpiryMillis - room.engine.wallMillis());
    }
    return true;
  }

  private boolean rest() {
    flight = null;
    sealer = null;
    adopted = false;
    awaitsRelay = false;
    membershipCheck = 0;
    nextExpiryMillis = Long.MAX_VALUE;
    return ledger != null && ledger.hasTickets();
  }

  private boolean isStillWanted(Run run) {
    View view = room.view();
    return room.engine.wallMillis() < nextExpiryMillis
        && !view.standing().isForked()
        && run.fits(view.chain());
  }

  private List<Outgoing> pending() {
    return room.engine.store.pending(room.id, Limits.RUN_ENTRIES);
  }

  /** Some run of this device has taken the seq that this one wanted. */
  private void conclude(Flight ended) {
    flight = null;
    ended.onAnswer();
    room.engine.pacer.onEnded(room.id, Steps.nowMillis());
    Run run = ended.run;
    if (!run.victims.isEmpty() && voidLandedAfter(run.baseIndex())) {
      ledger().onVoided(run.victims);
    }
    if (!run.sends.isEmpty()) {
      sealer().rekeyer.considerRotating();
    }
  }

  private boolean voidLandedAfter(long index) {
    long through = Math.min(room.view().head().index(), index + Limits.BASE_REACH);
    return room.engine.store.entries(room.id, index + 1, through).stream()
        .map(stored -> stored.entry().header())
        .anyMatch(
            header -> header.kind() == Kind.VOID && header.device().equals(room.engine.device()));
  }

  private void review(List<Outgoing> sends) {
    mustReview = false;
    boolean founding = !sends.isEmpty() && Ledger.isFounding(sends.getFirst());
    boolean drives = adopted || sends.isEmpty() || ledger().hasTicket(sends.getFirst().id());
    awaitsRelay = drives && room.view().isTrusted();
    if (stopAny(sends)) {
      mustReview = true;
      room.touch();
      flight = flight != null && carriesOnlyLiveSends(flight.run) ? flight : null;
      return;
    }
    if (flight != null
        && !(carriesOnlyLiveSends(flight.run) && flight.run.fits(room.view().chain()))) {
      flight = null;
    }
    if (!founding && !room.isMember()) {
      refuseOutsider();
    } else if (flight == null
        && drives
        && room.maySeal()
        && isListFreshFor(sends)
        && room.engine.pacer.admits(room.id, Steps.nowMillis())) {
      membershipCheck = 0;
      launch(sealer().seal(sends));
    }
  }

  /** A removal or a cancellation must not wait for the list, since neither seals anything. */
  private boolean isListFreshFor(List<Outgoing> sends) {
    return sends.isEmpty()
        || sends.getFirst().doom() != null
        || !(sends.getFirst().intent() instanceof Outgoing.Post)
        || room.engine.revocationWatch.allowsSealing();
  }

  /** Applies expiry and strictness. True if that changed anything. */
  private boolean stopAny(List<Outgoing> sends) {
    long now = room.engine.wallMillis();
    boolean changed = false;
    nextExpiryMillis = Long.MAX_VALUE;
    for (Outgoing send : sends) {
      if (send.intent() instanceof Outgoing.Post post
          && post.strict()
          && (room.view().head().index() > post.seen() || !post.skipped().isEmpty())) {
        ledger().refuse(send, Objects.requireNonNullElse(send.doom(), Refusal.POSITION_TAKEN));
        changed = true;
      } else if (send.doom() == null && now < send.expiresAtMillis()) {
        nextExpiryMillis = Math.min(nextExpiryMillis, send.expiresAtMillis());
      } else if (send.doom() == null && ledger().stop(send, Refusal.EXPIRED)) {
        changed = true;
        if (Ledger.isFounding(send)) {
          break; // The rest went with it.
        }
      }
    }
    return changed;
  }

  private boolean carriesOnlyLiveSends(Run run) {
    return run.sends.stream()
        .map(send -> room.engine.store.outgoing(send.id()))
        .allMatch(send -> send != null && send.isPending() && send.doom() == null);
  }

  /** What was signed before a removal can never land. But the user may have been added since. */
  private void refuseOutsider() {
    sealer = null;
    if (membershipCheck == 0) {
      membershipCheck = room.fetcher.refresh();
    } else if (room.fetcher.isAnswered(membershipCheck) && room.fetcher.isLevel()) {
      boolean revoked = room.view().access().revoked().contains(room.engine.device());
      ledger().refuseAll(revoked ? Refusal.DEVICE_REVOKED : Refusal.NOT_A_MEMBER, _ -> true);
    }
  }

  private void launch(@Nullable Run run) {
    if (run != null) {
      for (Outgoing send : run.sends) {
        if (!send.exposed()) {
          room.engine.store.put(send.asExposed());
        }
      }
      flight = new Flight(room, ledger(), run);
    }
  }
}

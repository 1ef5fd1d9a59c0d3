package org.chainmail.device.sending;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Letter;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.text.Legible;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.receiving.Crossings;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Decides what has become of each send in one conversation. A send is saved when the verified chain
 * holds it, and refused only if it never left the device or that chain shows that it cannot land.
 */
final class SendOutcomes {
  private static final String LAST_VOID = "last-void/";
  private static final int MOST_WAITING = 100_000;
  private static final Duration OWN_EXPIRY = Duration.ofDays(365);

  /** A smaller error of a clock counts as none. */
  private static final long UNMEASURED_MILLIS = 60_000;

  /** Among a message's bodies, it says that another copy of the device may have sent it. */
  private static final Hash UNKNOWN_BODY = Hash.ZERO;

  /**
   * @param original whether this process queued the send, and so knows all that has happened to it
   * @param clock as it stood when the ticket was made
   */
  private record Ticket(SendWatcher watcher, boolean original, AuthorityClock.Reading clock) {}

  private final ConversationState state;
  private final Task task;
  private final Outbox.Events events;
  private final DeviceStore store;
  private final Wakes.Duties duties;
  private final AuthorityClock clock;
  final SendAges ages;
  private final SignedPlaces places;
  private final ListMultimap<SendId, Ticket> tickets = LinkedListMultimap.create();

  SendOutcomes(ConversationState state, Task task, Outbox.Events events, SendingServices services) {
    duties = services.onPosted();
    clock = services.clock();
    this.state = state;
    this.task = task;
    this.events = events;
    store = state.store();
    ages = new SendAges(state.steps(), store, clock);
    places = new SignedPlaces(state);
  }

  Arming armingOf(Run run) {
    return new Arming(state, task, duties, run.sends);
  }

  boolean hasTickets() {
    return !tickets.isEmpty();
  }

  boolean hasTicket(SendId send) {
    return tickets.containsKey(send);
  }

  /**
   * Whether another process queued it. If the folder was restored from a copy, such a send may have
   * left the device, or even landed, without the store knowing.
   */
  boolean isInherited(Outgoing send) {
    return !tickets.containsKey(send.id()) || !tickets.get(send.id()).getFirst().original;
  }

  /** Whether another copy of the device may have sent it. */
  boolean mayHaveLeftUnnoted(Outgoing send) {
    return isInherited(send)
        || (send.intent() instanceof Outgoing.Post && CopiedStore.isBehind(store));
  }

  /** How far the device's clock is known to have been set back since it was written. */
  long clockSetBackMillis(Outgoing send) {
    return isInherited(send)
        ? ages.setBackMillis(send)
        : tickets.get(send.id()).getFirst().clock.settingMillis() - clock.read().settingMillis();
  }

  byte[] seal(Outgoing send, Outgoing.Post post, EpochKey key, boolean dateUnchecked) {
    Letter letter =
        new Letter(
            send.id(),
            dateOf(send),
            post.seen(),
            post.skipped(),
            post.missedBeforeRestore(),
            dateUnchecked,
            post.payload());
    Outgoing.Stamp stamp = send.stamp();
    return stamp == null
        ? MessageBody.seal(key, state.id(), state.device(), letter, state.steps().secrets())
        : MessageBody.seal(key, state.id(), state.device(), letter, stamp.secret());
  }

  /** When it was written, by the authority's clock. */
  private long dateOf(Outgoing send) {
    long setBack = clockSetBackMillis(send);
    if (setBack <= UNMEASURED_MILLIS && !isInherited(send)) {
      return send.writtenAtMillis() - clock.errorAt(tickets.get(send.id()).getFirst().clock);
    }
    long inferred = clock.now().errorMillis() + (setBack > UNMEASURED_MILLIS ? setBack : 0);
    return send.writtenAtMillis() - ClockErrors.at(send.id(), store).orElse(inferred);
  }

  void onSigned(Run run, Head previous) {
    places.onSigned(run, previous);
    run.sends.forEach(send -> tickets.get(send.id()).forEach(it -> it.watcher.onSigned()));
  }

  void enqueue(
      SendId id,
      Outgoing.Intent intent,
      List<Condition> conditions,
      Duration expiry,
      SendWatcher watcher) {
    Outgoing send = store.outgoing(id);
    if (send != null && !send.conversation().equals(state.id())) {
      String why = "send " + id + " belongs to another conversation";
      state.steps().afterCommit(() -> watcher.onFailed(new ChainmailException(why)));
      return;
    }
    state.steps().afterCommit(() -> watcher.onQueued(state.id()));
    AuthorityClock.Reading reading = clock.read();
    tickets.put(id, new Ticket(watcher, send == null, reading));
    if (send != null) {
      report(send);
      return;
    }
    long now = state.steps().wallMillis();
    ClockErrors.onWriting(reading.errorMillis().stream().boxed().findAny(), store);
    send =
        new Outgoing(
            id,
            state.id(),
            intent,
            now,
            now + expiry.toMillis(),
            false,
            null,
            Outcome.PENDING,
            conditions,
            ages.newStamp());
    store.put(send);

    state.markChanged();
    if (tickets.size() > MOST_WAITING) {
      refuse(send, Refusal.OUTBOX_FULL);
    }
  }

  /**
   * Stops trying. The send is refused now if that is safe, and after a void otherwise. False if it
   * had stopped already, or cannot stop.
   */
  boolean stop(Outgoing send, Refusal why) {
    if (send.stopReason() != null || !send.isPending()) {
      return false;
    }
    if (!send.exposed() && !mayHaveLeftUnnoted(send)) {
      refuse(send, why);
      return true;
    }
    if (isFounding(send)) {
      return false; // There is no chain yet on which to void it.
    }
    stopByVoid(send, why);
    return true;
  }

  void stopByVoid(Outgoing send, Refusal why) {
    if (send.stopReason() == null) {
      store.put(send.stoppedFor(why));
      state.markChanged();
      task.soon();
    }
  }

  /** In the step in which the run first leaves. A crash before then leaves no doubt of its fate. */
  void expose(Run run) {
    if (run.entries.getFirst().header().kind() == Kind.VOID) {
      store.putNote(LAST_VOID + state.id(), new Encoder().u64(run.firstSeq()).toBytes());
    }
    if (run.sends.stream().anyMatch(this::isInherited)) {
      places.onTakenOver(run);
    }
    Iterator<Header> messages =
        run.entries.stream().map(Entry::header).filter(it -> it.kind() == Kind.MESSAGE).iterator();
    for (Outgoing sealed : run.sends) {
      Outgoing send = Objects.requireNonNull(store.outgoing(sealed.id()));
      if (send.intent() instanceof Outgoing.Post) {
        store.put(send.asExposedIn(messages.next().bodyHash()));
      } else if (!send.exposed()) {
        store.put(send.asExposed());
      }
    }
  }

  /**
   * Even a send that never left is refused only after a void. A rollback of the disk could bring it
   * back, and only the chain can then tell the device not to send it.
   */
  void cancel(Outgoing send) {
    if (warnsReaders(send)) {
      return;
    }
    if (isFounding(send)) {
      stop(send, Refusal.CANCELLED);
    } else if (send.outcome() instanceof Outcome.Saved
        || (send.isPending() && send.stopReason() == null)) {
      store.put(
          send.stoppedFor(Refusal.CANCELLED)); // If it is too late, its author must hear that.
      state.markChanged();
    }
  }

  /** For a change that the device makes by itself. */
  void queue(Control control) {
    long now = state.steps().wallMillis();
    store.put(
        new Outgoing(
            SendId.random(state.steps().secrets()),
            state.id(),
            new Outgoing.Change(control),
            now,
            now + OWN_EXPIRY.toMillis(),
            false,
            null,
            Outcome.PENDING));
  }

  /** A remark that a message went against its author's will. Nobody would send it again. */
  private static boolean warnsReaders(Outgoing send) {
    return send.intent() instanceof Outgoing.Post post
        && Content.citationIn(post.payload())
            .map(Citation::kind)
            .filter(kind -> kind == Citation.Kind.CANCELLED || kind == Citation.Kind.EXPIRED)
            .isPresent();
  }

  static boolean isFounding(Outgoing send) {
    return send.intent() instanceof Outgoing.Change(Control.Found _);
  }

  void refuse(Outgoing send, Refusal why) {
    settle(send, new Outcome.Refused(why));
    if (isFounding(send)) {
      refuseAll(why, _ -> true);
      state.forget();
    }
  }

  void refuseAll(Refusal why, Predicate<Outgoing> which) {
    for (Outgoing send : allPending()) {
      if (which.test(send)) {
        settle(send, new Outcome.Refused(Objects.requireNonNullElse(send.stopReason(), why)));
      }
    }
  }

  /** The verified chain holds an entry of this device. */
  void onOwnEntry(StoredEntry stored, Receipt receipt, boolean handedBack) {
    Entry entry = stored.entry();
    Kind kind = entry.header().kind();
    if (kind == Kind.EPOCH
        || kind == Kind.REVOKE
        || (kind == Kind.MEMBERS && ((Control.Members) Control.of(entry)).warrant().isPresent())) {
      return;
    }
    Outgoing unknown =
        handedBack
            ? store.unusualSetbacks(state.id()).stream()
                .filter(send -> send.isUnknown() && isCarriedBy(send, entry))
                .findFirst()
                .orElse(null)
            : null;
    if (unknown != null) {
      onSaved(unknown, stored, receipt);
      endWarningIfAllAreKnown();
      return;
    }
    Outgoing first = store.pending(state.id(), 1).stream().findFirst().orElse(null);
    if (first != null && kind == Kind.VOID && first.stopReason() != null) {
      return;
    }
    Outgoing landed = first;
    if (first != null && !isCarriedBy(first, entry)) {
      landed =
          isAlreadySaved(stored) || mayBeChore(entry) || isVoidFromThisStore(entry)
              ? null
              : supersedeUpTo(stored);
    }
    if (landed != null) {
      onSaved(landed, stored, receipt);
    } else if (kind == Kind.FOUND) {
      recall(
          Founding.labelOf((Control.Found) Control.of(entry)), Control.of(entry), stored, receipt);
    } else {
      ForgottenEntries.add(state, stored.index());
      new UnclaimedChanges(state).add(stored);
      recallId(stored, receipt);
    }
  }

  /** A store that was put back from a copy learns from the chain which ids have been used. */
  private void recallId(StoredEntry stored, Receipt receipt) {
    SendId id = MessageBody.sendId(stored.entry());
    if (id == null) {
      return;
    }
    Outgoing known = store.outgoing(id);
    boolean waitsInLaterPart =
        known != null
            && known.isPending()
            && !known.exposed()
            && state.isRestored()
            && state.parts().mayFollow(known.conversation(), state.id());
    if (known != null && waitsInLaterPart && saysOtherwise(stored, known)) {
      store.put(known.settled(new Outcome.Refused(Refusal.ID_USED)));
    } else if (known == null || waitsInLaterPart) {
      recall(id, new Control.Voided(), stored, receipt);
    }
  }

  private void recall(SendId id, Control what, StoredEntry stored, Receipt receipt) {
    long now = state.steps().wallMillis();
    Outcome saved = new Outcome.Saved(stored.index(), stored.hash(), receipt);
    store.forget(id);
    store.put(new Outgoing(id, state.id(), new Outgoing.Change(what), now, now, true, null, saved));
  }

  /** Whether the entry has the send's id, but another copy of the device gave it other words. */
  private boolean saysOtherwise(StoredEntry stored, Outgoing send) {
    return send.intent() instanceof Outgoing.Post post
        && !post.bodies().contains(stored.entry().header().bodyHash())
        && state
            .open(stored.entry())
            .filter(it -> !new Repeats(store).isSame(it.payload(), post.payload()))
            .isPresent();
  }

  /** Whether the entry may have other words than this process was given under the same id. */
  private boolean cannotCompare(StoredEntry stored, Outgoing send) {
    return send.intent() instanceof Outgoing.Post post
        && !post.bodies().contains(stored.entry().header().bodyHash())
        && !isInherited(send)
        && !Content.isRemark(post.payload())
        && (stored.entry().isErased()
            || !state.view().keyring().has(stored.entry().header().epoch()));
  }

  /** Its fate is unknown meanwhile, and stays so if no key comes or the entry is erased. */
  private void compareLater(Outgoing send, StoredEntry stored, Receipt receipt) {
    store.put(send.settled(Outcome.UNKNOWN));
    List<Ticket> held = tickets.removeAll(send.id());
    events.onceKeysAreSought(
        () -> {
          tickets.putAll(send.id(), held);
          if (cannotCompare(stored, send)) {
            abandon(send);
          } else {
            onSaved(send, stored, receipt);
          }
        });
  }

  private void onSaved(Outgoing send, StoredEntry stored, Receipt receipt) {
    if (cannotCompare(stored, send)) {
      compareLater(send, stored, receipt);
      return;
    }
    if (saysOtherwise(stored, send)) {
      refuse(send, Refusal.ID_USED);
      return;
    }
    settle(send, new Outcome.Saved(stored.index(), stored.hash(), receipt));
    if (send.intent() instanceof Outgoing.Post post
        && !(post.payload().type().equals(Payload.TEXT) && post.chunks().isEmpty())) {
      duties.onPosted(state.view(), stored, send.id(), post);
    }
  }

  /** Two processes may each void one send, and the second void then finds it refused already. */
  private boolean isVoidFromThisStore(Entry entry) {
    return entry.header().kind() == Kind.VOID
        && store
            .note(LAST_VOID + state.id(), Decoder::u64)
            .equals(Optional.of(entry.header().seq()));
  }

  /** A device adds a rota's people and repeats what a restore lost, and may then have crashed. */
  private boolean mayBeChore(Entry entry) {
    Kind kind = entry.header().kind();
    boolean isSuccessor = state.view().access().charter().restored().isPresent();
    return (kind == Kind.MEMBERS || kind == Kind.HOLD || (kind == Kind.RENAME && isSuccessor))
        && allPending().stream().noneMatch(send -> isCarriedBy(send, entry));
  }

  /** Release 0.2.0 could store a send's receipt before it had read the entries up to it. */
  private boolean isAlreadySaved(StoredEntry stored) {
    Entry entry = stored.entry();
    return entry.header().kind() == Kind.MESSAGE
        && Optional.ofNullable(MessageBody.sendId(entry))
            .map(store::outgoing)
            .filter(
                send ->
                    !send.isEmpty()
                        && send.outcome() instanceof Outcome.Saved saved
                        && saved.hash().equals(stored.hash()))
            .isPresent();
  }

  /**
   * Sends land in order, so another copy of this device wrote this entry. What it had queued
   * earlier must not now land after it. Gives the send that the entry carries, if it is here.
   */
  private @Nullable Outgoing supersedeUpTo(StoredEntry stored) {
    Entry entry = stored.entry();
    for (Outgoing send : allPending()) {
      if (isCarriedBy(send, entry)) {
        return send;
      }
      if (isInherited(send) && mayBeErasedAs(send, stored)) {
        Refusal why = Objects.requireNonNullElse(send.stopReason(), Refusal.SUPERSEDED);
        store.put(send.asExposedIn(UNKNOWN_BODY).stoppedFor(why));
        task.soon();
      } else if (isInherited(send)) {
        stop(send, Refusal.SUPERSEDED);
      }
    }
    return null;
  }

  /** The other copy chose the body, and nothing but the body names its send. */
  private static boolean mayBeErasedAs(Outgoing send, StoredEntry stored) {
    return stored.entry().isErased()
        && send.intent() instanceof Outgoing.Post post
        && post.seen() < stored.index()
        && !hasUnknownBody(send);
  }

  private static boolean hasUnknownBody(Outgoing send) {
    return send.intent() instanceof Outgoing.Post post && post.bodies().contains(UNKNOWN_BODY);
  }

  private boolean isCarriedBy(Outgoing send, Entry entry) {
    return switch (send.intent()) {
      case Outgoing.Retitle(String title) ->
          (send.exposed() || isInherited(send))
              && entry.header().kind() == Kind.RENAME
              // Only a copy of the folder can lack the key that this device sealed it under.
              && Sealing.openTitle(
                      state.view().keyring().keys(), (Control.Rename) Control.of(entry))
                  .map(title::equals)
                  .orElse(true);
      case Outgoing.Post post ->
          send.id().equals(MessageBody.sendId(entry))
              || post.bodies().contains(entry.header().bodyHash())
              || isErasedBodyOf(send, post, entry);
      case Outgoing.Change(Control control) ->
          (send.exposed() || isInherited(send))
              && control.kind() == entry.header().kind()
              && Arrays.equals(control.encode(), asQueued(Control.of(entry)).encode());
    };
  }

  /** Another copy of the device, which had the send's secret too, sealed it as this one would. */
  private boolean isErasedBodyOf(Outgoing send, Outgoing.Post post, Entry entry) {
    EpochKey key = state.view().keyring().keys().get(entry.header().epoch());
    return entry.isErased()
        && key != null
        && isInherited(send)
        && Stream.of(false, true)
            .map(dateUnchecked -> Hash.digest(seal(send, post, key, dateUnchecked)))
            .anyMatch(entry.header().bodyHash()::equals);
  }

  private static Control asQueued(Control sealed) {
    return sealed instanceof Control.Members change ? change.with(List.of()) : sealed;
  }

  /**
   * For a restored conversation. A send that may have reached it must never move, or it could be on
   * two chains. False if none ended.
   */
  boolean endThoseThatStay() {
    List<Outgoing> staying =
        allPending().stream()
            .filter(send -> mayYetTurnUp(send) || (send.stopReason() != null && !needsVoid(send)))
            .toList();
    for (Outgoing send : staying) {
      if (mayYetTurnUp(send)) {
        abandon(send);
      } else {
        refuse(send, Objects.requireNonNull(send.stopReason()));
      }
    }
    if (staying.isEmpty()) {
      return false;
    }
    WardsQueue rest = WardsQueue.from(state);
    for (Outgoing send : staying) {
      // A removal does no harm twice, and what waits behind it was not written for those people.
      if (send.stopReason() == null
          && send.intent() instanceof Outgoing.Change(Control.Members change)
          && !change.removed().isEmpty()) {
        queue(new Control.Members(change.removed(), List.of()));
        rest.putLast();
      }
    }
    return true;
  }

  private boolean mayYetTurnUp(Outgoing send) {
    return mayHaveLeft(send) && (mayHaveLeftUnnoted(send) || !places.areAllTaken(send));
  }

  /**
   * A stopped send goes on to the successor to be voided there, if a rollback of the disk could
   * revive it, or may have hidden that it landed there.
   */
  private boolean needsVoid(Outgoing send) {
    boolean inTime = state.steps().wallMillis() < send.expiresAtMillis();
    return (send.stopReason() == Refusal.CANCELLED && inTime)
        || (isInherited(send) && KnownSuccessor.of(state.id(), store).successor().isPresent());
  }

  /** Moves sends that never left to the successor, among those that were queued there. */
  void moveAllTo(SendOutcomes next) {
    WardsQueue waiting = WardsQueue.from(state);
    Supplier<ForgottenEntries> there = Suppliers.memoize(() -> ForgottenEntries.in(next.state));
    for (Outgoing send : allPending()) {
      if (isInherited(send)
          || there.get().stored().stream().anyMatch(it -> next.isCarriedBy(send, it.entry()))) {
        moveInherited(next, send, there.get());
      } else {
        moveTo(next, send);
      }
    }
    ForgottenEntries.clear(next.state);
    waiting.putLast();
    state.markChanged();
    next.state.markChanged();
  }

  private List<Outgoing> allPending() {
    return store.pending(state.id(), Integer.MAX_VALUE);
  }

  /** The disk may have been rolled back since it first moved, and the successor then shows that. */
  private void moveInherited(SendOutcomes next, Outgoing send, ForgottenEntries there) {
    Optional<StoredEntry> carrier =
        there.stored().stream().filter(it -> next.isCarriedBy(send, it.entry())).findFirst();
    if (carrier.isPresent() && send.intent() instanceof Outgoing.Post) {
      Receipt receipt = Objects.requireNonNull(next.state.view().receipt());
      next.onSaved(handOver(next, send, send.intent()), carrier.get(), receipt);
    } else if (carrier.isPresent()
        || !there.whole()
        || there.stored().stream().anyMatch(it -> it.entry().isErased())) {
      abandon(send);
    } else {
      boolean overtaken = there.stored().stream().anyMatch(this::isUnaccountedFor);
      moveTo(
          next,
          overtaken && send.stopReason() == null ? send.stoppedFor(Refusal.SUPERSEDED) : send);
    }
  }

  private boolean isUnaccountedFor(StoredEntry own) {
    Kind kind = own.entry().header().kind();
    return kind == Kind.VOID || (kind == Kind.MESSAGE && !isAlreadySaved(own));
  }

  /** Indexes mean nothing in the successor, so what rests on one is refused. */
  private void moveTo(SendOutcomes next, Outgoing send) {
    if (send.isEmpty() || send.intent() instanceof Outgoing.Change(Control.Erase _)) {
      refuse(send, Objects.requireNonNullElse(send.stopReason(), Refusal.RESTORED));
      return;
    }
    Outgoing.Intent intent = send.intent();
    if (intent instanceof Outgoing.Post post) {
      boolean missed =
          state.view().standing().owed() != null
              || Crossings.hasNewsFor(state.user(), post.seen(), state);
      if (post.strict() && (missed || state.view().head().index() > post.seen())) {
        refuse(send, Objects.requireNonNullElse(send.stopReason(), Refusal.POSITION_TAKEN));
        return;
      }
      intent = post.inSuccessor(missed);
    }
    handOver(next, send, intent);
  }

  private Outgoing handOver(SendOutcomes next, Outgoing send, Outgoing.Intent intent) {
    Outgoing moved = send.movedTo(next.state.id(), intent);
    store.forget(send.id());
    store.put(moved);
    places.forget(send.id());
    for (Ticket ticket : tickets.removeAll(send.id())) {
      next.tickets.put(send.id(), ticket);
      state.steps().afterCommit(() -> ticket.watcher.onQueued(next.state.id()));
    }
    return moved;
  }

  /** Every run that held these sends competed for the seq that a void has now taken. */
  void onVoided(Set<SendId> victims) {
    for (SendId id : victims) {
      Outgoing send = store.outgoing(id);
      if (send != null && send.isPending() && (send.stopReason() != null || !warnsReaders(send))) {
        refuse(send, Objects.requireNonNullElse(send.stopReason(), Refusal.EARLIER_SEND_VOIDED));
      }
    }
  }

  /** Reports what another process on the same store has settled, or an earlier part. */
  void collect() {
    while (!tickets.isEmpty()) {
      Outgoing send = store.outgoing(tickets.entries().iterator().next().getKey());
      if (send == null || !report(send)) {
        return;
      }
    }
  }

  /** No relay can take these sends. But only its word says that none took those that have left. */
  void onFoundingLost(Refusal why) {
    for (Outgoing send : allPending()) {
      if (why == Refusal.STARTED_TWICE && isFounding(send)) {
        // No setback, since its author gets the one that came first.
        settle(send, new Outcome.Refused(why));
        store.put(send.settled(new Outcome.Refused(why)).dismissed());
      } else if (mayHaveLeft(send) && !isSuccessorsFounding(send)) {
        abandon(send);
      } else {
        settle(send, new Outcome.Refused(why));
      }
    }
    state.forget();
  }

  /** From this device, or from another copy of it. */
  private static boolean mayHaveLeft(Outgoing send) {
    return send.exposed() || send.stopReason() == Refusal.SUPERSEDED;
  }

  /** Nobody asked for it, and it carries nothing of the user's. */
  private static boolean isSuccessorsFounding(Outgoing send) {
    return send.intent() instanceof Outgoing.Change(Control.Found found)
        && found.notice().isPresent();
  }

  /** It will not be tried again, and nothing can show whether it landed. So its author is told. */
  private void abandon(Outgoing send) {
    String what =
        send.intent() instanceof Outgoing.Post post
            ? "this message, or any that waited behind it: "
                + Content.in(post.payload())
                    .map(Content::describe)
                    .orElse(post.payload().toString())
            : isFounding(send)
                ? "its founding, or any message that waited behind that."
                : "your last change to it.";
    String text =
        "This device cannot tell what was saved in %s. Look there before you repeat %s"
            .formatted(Changes.nameOf(state), what);
    state
        .listeners()
        .notice(
            new Notice(
                unknownNotice(),
                Notice.Kind.UNSENT,
                Legible.line(text),
                state.steps().wallMillis()));
    store.put(send.settled(Outcome.UNKNOWN));
    report(send.settled(Outcome.UNKNOWN));
  }

  void endWarningIfAllAreKnown() {
    if (store.unusualSetbacks(state.id()).stream().noneMatch(Outgoing::isUnknown)) {
      Notices.dismiss(store, unknownNotice());
    }
  }

  private String unknownNotice() {
    return "abandoned-" + state.id();
  }

  private void settle(Outgoing send, Outcome outcome) {
    if (outcome instanceof Outcome.Refused(Refusal why)
        && why != Refusal.ID_USED
        && hasUnknownBody(send)) {
      // The key may have come only after the erased entry.
      Spans since =
          Spans.of(
              Math.max(state.view().origin().oldest(), ((Outgoing.Post) send.intent()).seen()),
              state.view().head().index());
      ForgottenEntries.own(state, since).stream()
          .filter(it -> isCarriedBy(send, it.entry()))
          .findFirst()
          .ifPresentOrElse(
              it ->
                  settle(
                      send,
                      new Outcome.Saved(
                          it.index(), it.hash(), Objects.requireNonNull(state.view().receipt()))),
              () -> abandon(send));
      return;
    }
    if (outcome instanceof Outcome.Refused
        && (Wakes.isUrgent(send) || Wakes.mayKeepUrgency(send))) {
      duties.onRefused(send);
    }
    Outgoing settled = send.settled(outcome);
    store.put(settled);
    if (send.isEmpty()) {
      store.forget(send.id()); // It is no news to listeners.
      answerTickets(settled);
    } else {
      Changes.onSettled(settled, hasTicket(send.id()), state);
      report(settled);
    }
  }

  private boolean report(Outgoing send) {
    if (send.isPending()) {
      return false;
    }
    state.listeners().tell(listener -> listener.onSettled(state.id(), send.id(), send.outcome()));
    state.markChanged();
    answerTickets(send);
    return true;
  }

  private void answerTickets(Outgoing send) {
    places.forget(send.id());
    List<Ticket> waiting = tickets.removeAll(send.id());
    Runnable answer =
        () ->
            waiting.forEach(
                ticket ->
                    state.steps().afterCommit(() -> ticket.watcher.onSettled(send.outcome())));
    if (send.intent() instanceof Outgoing.Change && send.outcome() instanceof Outcome.Saved saved) {
      events.onceWitnessed(saved.index(), answer);
    } else {
      answer.run();
    }
    task.soon();
  }
}

package org.chainmail.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.chainmail.client.Alarm;
import org.chainmail.client.roster.RevocationNews;
import org.chainmail.client.roster.RosterLog;
import org.chainmail.client.store.Standing;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.ShowReceipt;
import org.jspecify.annotations.Nullable;

/**
 * The work under way in one conversation. Events only record what happened; {@link #advance} then
 * has each part look at the store and do whatever is due. All that must last is in the store, so a
 * room is dropped as soon as it is idle.
 */
final class Room {
  private static final int MOST_ALARMS = 32;

  final Engine engine;
  final ConversationId id;
  final Intake intake = new Intake(this);
  final Fetcher fetcher = new Fetcher(this);
  final KeyFinder keys = new KeyFinder(this);
  final Outbox outbox = new Outbox(this);
  final Announcer announcer = new Announcer(this);
  private @Nullable Grants grants;
  private @Nullable Backfill backfill;
  private @Nullable RosterCheck rosterCheck;
  private @Nullable Wakeup wakeup;

  /** Each is tried at every advance, until it returns true. */
  private final List<BooleanSupplier> chores = new ArrayList<>(0);

  private @Nullable View view;
  private boolean viewChanged;
  private boolean changed;
  private boolean touched;
  private boolean again;
  private boolean awaitingRelay;
  private boolean catchingUp;

  Room(Engine engine, ConversationId id) {
    this.engine = engine;
    this.id = id;
  }

  /** Good for this step only. */
  View view() {
    if (view == null) {
      View stored = engine.store.view(id);
      view = stored == null ? View.empty(id) : stored;
    }
    return view;
  }

  void put(View next) {
    view = next;
    viewChanged = true;
    changed = true;
  }

  /** The view's roster log, brought up to date with the revocation list. */
  RosterLog roster() {
    put(view().roster().reviewed(revocationNews()));
    return view().roster();
  }

  @SuppressWarnings("ReferenceEquality") // A log is the same object until it changes.
  void put(RosterLog next) {
    if (next != view().roster()) {
      put(view().with(next));
    }
  }

  RevocationNews revocationNews() {
    return engine.revocations.news(engine.time.nowMillis());
  }

  void forget() {
    engine.store.forget(id);
    view = View.empty(id);
    viewChanged = false;
    changed = true;
  }

  void markChanged() {
    changed = true;
  }

  Grants grants() {
    grants = grants == null ? new Grants(this) : grants;
    return grants;
  }

  Backfill backfill() {
    backfill = backfill == null ? new Backfill(this) : backfill;
    return backfill;
  }

  Wakeup wakeup() {
    wakeup = wakeup == null ? new Wakeup(engine.steps, this::touch) : wakeup;
    return wakeup;
  }

  void until(BooleanSupplier done) {
    chores.add(done);
    touch();
  }

  void touch() {
    engine.room(id);
  }

  /** True if it was not waiting to be advanced already. */
  boolean markTouched() {
    boolean first = !touched;
    touched = true;
    again = true;
    return first;
  }

  /** The part that asks must stay busy until the reply, so that the room is kept. */
  Requests.Request ask(DeviceFrame.Builder frame, Consumer<RelayFrame> onReply) {
    return engine.requests.ask(id.slot(), frame, touching(onReply));
  }

  <T> Consumer<T> touching(Consumer<T> work) {
    return value -> {
      touch();
      work.accept(value);
    };
  }

  boolean isMember() {
    Access access = view().access();
    return access.isMember(engine.user()) && !access.revoked().contains(engine.device());
  }

  /** Whether the device has verified all that it has reason to think the relay has. */
  boolean isCurrent() {
    return engine.sync.isSynced(id.slot()) && fetcher.isLevel() && !view().standing().isForked();
  }

  /** Whether the device may send and wrap keys on the strength of its view. */
  boolean mayAct() {
    return isCurrent() && view().isTrusted();
  }

  /** As {@link #mayAct}, but a device that has only changed nodes need not wait for its sync. */
  boolean maySeal() {
    Standing standing = view().standing();
    return engine.sync.isInStep(id.slot())
        && fetcher.isLevel()
        && !standing.isForked()
        && view().isTrusted();
  }

  /** As of the last advance. */
  boolean isCatchingUp() {
    return catchingUp;
  }

  /** Whether there is anything to show: a chain, a founding on its way, or word of a chain. */
  boolean exists() {
    View known = view();
    return !known.chain().isEmpty()
        || !known.keyring().keys().isEmpty()
        || !known.standing().equals(Standing.CLEAN);
  }

  /** Whether closing the device now would leave other members' keys undone. */
  boolean isServingOthers() {
    return outbox.hasChores() || (grants != null && !grants.isIdle());
  }

  @Nullable Hash hashAt(long index) {
    if (index == view().head().index()) {
      return view().head().hash();
    }
    Link link = engine.store.link(id, index);
    return link == null ? null : link.hash();
  }

  /** The relay seems to lack what it signed for. If it really does, it must stop taking appends. */
  void showReceipt() {
    Receipt receipt = view().receipt();
    if (receipt != null) {
      ShowReceipt.Builder show =
          ShowReceipt.newBuilder().setReceipt(Protos.bytes(receipt.encode()));
      engine.requests.tell(DeviceFrame.newBuilder().setShowReceipt(show));
    }
  }

  void brokenLink(Broken broken) {
    String node = engine.uplink.node();
    Standing standing = view().standing();
    boolean known =
        standing.alarms().stream()
            .anyMatch(
                a ->
                    a instanceof Alarm.BrokenLink b
                        && b.index() == broken.index()
                        && b.node().equals(node));
    if (!known
        && !standing.isForked()
        && standing.alarms().size() - standing.acknowledged() < MOST_ALARMS) {
      raise(new Alarm.BrokenLink(broken.index(), broken.reason(), node, engine.wallMillis()));
      engine.uplink.tryAnotherNode();
    }
  }

  /** The evidence must have been checked. */
  void freeze(Evidence evidence) {
    if (!view().standing().isForked()) {
      long agreedAtMost = Math.min(evidence.index() - 1, view().head().index());
      raise(new Alarm.Fork(agreedAtMost, evidence, engine.wallMillis()));
    }
  }

  private void raise(Alarm alarm) {
    put(view().with(view().standing().with(alarm)));
    engine.listeners.tellAlarms(id, view().standing().alarms(), true);
  }

  void onChangedElsewhere() {
    engine.listeners.tellAlarms(id, view().standing().alarms(), false);
    changed = true;
  }

  /** Ends this step's work. False if there is no more. */
  boolean advance() {
    boolean busy;
    do {
      again = false;
      busy = fetcher.advance();
      busy |= backfill != null && backfill.advance();
      busy |= advanceRoster();
      busy |= keys.advance();
      busy |= announcer.advance();
      busy |= outbox.advance();
      busy |= grants != null && grants.advance();
      catchingUp =
          fetcher.isProgressing()
              || keys.isWorthAwaiting()
              || keys.isAsking()
              || announcer.hasBacklog();
      busy |= doChores();
      if (awaitingRelay != outbox.awaitsRelay()) {
        awaitingRelay = !awaitingRelay;
        engine.countAwaitingRelay(awaitingRelay ? 1 : -1);
        fetcher.hurryIfAwaited();
      }
    } while (again);
    touched = false;

    if (viewChanged) {
      engine.store.put(view());
    }
    if (changed) {
      engine.listeners.tell(listener -> listener.onChanged(id));
    }
    if (!busy && wakeup != null) {
      wakeup.cancel();
    }
    view = null;
    viewChanged = false;
    changed = false;
    return busy;
  }

  private boolean advanceRoster() {
    if (fetcher.isLevel() && !view().chain().isEmpty()) {
      put(view().roster().following());
    }
    if (rosterCheck == null && RosterCheck.isNeeded(this)) {
      rosterCheck = new RosterCheck(this);
    }
    return rosterCheck != null && rosterCheck.advance();
  }

  private boolean doChores() {
    for (int i = 0; i < chores.size(); i++) {
      if (chores.get(i).getAsBoolean()) {
        chores.remove(i--);
      }
    }
    return !chores.isEmpty();
  }

  boolean hasChores() {
    return !chores.isEmpty();
  }
}

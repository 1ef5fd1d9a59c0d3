package org.chainmail.device.chain;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.chainmail.client.Alarm;
import org.chainmail.client.Letter;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Standing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.directory.LevelWatch;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.link.Requests;
import org.chainmail.device.roster.RevocationNews;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.device.step.Listeners;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.ShowReceipt;
import org.jspecify.annotations.Nullable;

/**
 * One conversation as all who work on it share it: its view, its stored entries and its alarms. The
 * view is read once in a step, and written at the end.
 */
public final class ConversationState {
  private static final int STRETCH_BYTES = 2 << 20;
  private static final int SLICE_ENTRIES = 32;

  private static final int MOST_ALARMS = 32;

  /** What all of a device's conversations have in common. */
  public record Shared(
      Certificate self,
      Steps steps,
      DeviceStore store,
      RecentAuthors authors,
      RecentDates dates,
      RelayConnection relay,
      Requests requests,
      Listeners listeners,
      LevelWatch levels,
      Supplier<RevocationNews> revocationNews,
      WardParts parts,
      Pledger pledger) {}

  /** Tells the witness what this device has signed. */
  public interface Pledger {
    void add(ConversationId conversation, Head verified, Head signed, boolean removes);
  }

  private final ConversationId id;
  private final Shared shared;
  private final Runnable onUse;
  private final List<Task> tasks = new ArrayList<>(2);
  private @Nullable View view;
  private long shownBefore;
  private boolean viewChanged;
  private boolean changed;

  /** {@code onUse} runs once in each step that will need {@link #save}. */
  public ConversationState(ConversationId id, Shared shared, Runnable onUse) {
    this.id = id;
    this.shared = shared;
    this.onUse = onUse;
  }

  public ConversationId id() {
    return id;
  }

  /** This device. */
  public Certificate self() {
    return shared.self;
  }

  public UserId user() {
    return shared.self.subject();
  }

  public Hash device() {
    return shared.self.id();
  }

  /** A task that ends with the work on this conversation. */
  public Task task(Runnable work) {
    tasks.add(
        shared.steps.task(
            () -> {
              var _ = view();
              work.run();
            }));
    return tasks.getLast();
  }

  public void retireTasks() {
    tasks.forEach(Task::retire);
  }

  public boolean isInUse() {
    return view != null;
  }

  /** Good for this step only. */
  public View view() {
    if (view == null) {
      View stored = shared.store.view(id);
      view = stored == null ? View.empty(id) : stored;
      shownBefore = view.shown();
      onUse.run();
    }
    return view;
  }

  /** The last index that anybody can have read: what this step shows is not committed yet. */
  public long shownBeforeStep() {
    return Math.min(view().shown(), shownBefore);
  }

  public void put(View next) {
    markChanged();
    view = next;
    viewChanged = true;
  }

  @SuppressWarnings("ReferenceEquality") // A log is the same object until it changes.
  public void put(RosterLog next) {
    if (next != view().roster()) {
      put(view().with(next));
    }
  }

  /** The view's roster log, brought up to date with the revocation list. */
  public RosterLog roster() {
    if (view().roster().awaitsRevocationList()) {
      put(view().roster().reviewed(revocationNews()));
    }
    return view().roster();
  }

  /** For a run that is leaving, with the head that it gives if it lands. */
  public void pledge(Head signed, boolean removes) {
    shared.pledger.add(id, view().head(), signed, removes);
  }

  /** See {@link RosterLog#presumedSeats}. Without this device's own user. */
  public Set<UserId> presumedSeats() {
    Set<UserId> all = view().roster().presumedSeats(view().chain());
    return all.isEmpty() ? all : Sets.difference(all, Set.of(user()));
  }

  public RevocationNews revocationNews() {
    return shared.revocationNews.get();
  }

  /** Listeners will be told. */
  public void markChanged() {
    var _ = view();
    changed = true;
  }

  public void forget() {
    put(View.empty(id));
    viewChanged = false;
    shared.store.forget(id);
  }

  /** Ends this step's work. */
  public void save() {
    if (viewChanged) {
      shared.store.put(view());
    }
    if (changed) {
      shared.listeners.tell(listener -> listener.onChanged(id));
    }
    view = null;
    viewChanged = false;
    changed = false;
  }

  public List<StoredEntry> entries(long from, long through) {
    return shared.store.entries(id, from, through);
  }

  /** The entries up to some index. */
  public record Stretch(List<StoredEntry> entries, long through) {}

  /** As {@link #entries}, but it ends early after a few megabytes, so that any heap holds it. */
  public Stretch stretch(long from, long through) {
    List<StoredEntry> found = new ArrayList<>();
    long end = from - 1;
    for (long bytes = 0; end < through && bytes < STRETCH_BYTES; ) {
      long first = end + 1;
      end = Math.min(through, end + SLICE_ENTRIES);
      for (StoredEntry stored : entries(first, end)) {
        found.add(stored);
        bytes += stored.entry().bodyBytes();
      }
    }
    return new Stretch(found, end);
  }

  /** Empty unless the device holds the message's key, and that opens it. */
  public Optional<Letter> open(Entry message) {
    EpochKey key = view().keyring().keys().get(message.header().epoch());
    return key == null ? Optional.empty() : MessageBody.open(key, message);
  }

  public RecentAuthors authors() {
    return shared.authors;
  }

  public RecentDates dates() {
    return shared.dates;
  }

  /** The last entry of a kind in a range. It reads back a page at a time. */
  public Optional<StoredEntry> lastOf(Kind kind, long from, long through) {
    for (long end = through; end >= from; end -= Limits.RUN_ENTRIES) {
      for (StoredEntry stored :
          entries(Math.max(from, end - Limits.RUN_ENTRIES + 1), end).reversed()) {
        if (stored.entry().header().kind() == kind) {
          return Optional.of(stored);
        }
      }
    }
    return Optional.empty();
  }

  public void store(List<StoredEntry> entries) {
    shared.store.put(id, entries);
  }

  public List<Long> rosterIndexes() {
    return shared.store.rosterIndexes(id);
  }

  public StoredChain chain(Receipt receipt) {
    return new StoredChain(shared.store, view(), receipt);
  }

  public @Nullable Hash hashAt(long index) {
    if (index == view().head().index()) {
      return view().head().hash();
    }
    Link link = shared.store.link(id, index);
    return link == null ? null : link.hash();
  }

  public boolean hasPendingSends() {
    return !shared.store.pending(id, 1).isEmpty();
  }

  /** For the founding record, however it was verified. */
  public void onFounded(Control.Found found) {
    KnownSuccessor.onFounded(id, found, shared.store);
  }

  /** For what lies in the conversation that this one continues, or that continues it. */
  public DeviceStore store() {
    return shared.store;
  }

  /** Whether the authority has said that it goes on in a successor. A proved fork never does. */
  public boolean isRestored() {
    return shared.parts.isRestored(id) && !view().standing().isForked();
  }

  /** An earlier part of which the device must learn more before it seals or grants anything. */
  public Optional<ConversationId> unexaminedPart() {
    return examinations().awaitedBefore(view());
  }

  public WardParts parts() {
    return shared.parts;
  }

  public Examinations examinations() {
    return new Examinations(user(), shared.store);
  }

  /** The index before which a verified order erases bodies, on this chain or in a successor. */
  public long erasedBefore() {
    return Math.max(view().access().erasedBefore(), LateErasures.before(id, shared.store));
  }

  public boolean isMember() {
    Access access = view().access();
    return access.isMember(user()) && !access.revoked().contains(device());
  }

  /** Whether the relay owes it every entry: as a member, or as one seated after a restore. */
  public boolean readsAll() {
    return isMember() || wasJoinedLater();
  }

  public boolean wasJoinedLater() {
    return isRestored() && shared.parts.wasJoinedLater(view(), user());
  }

  /** Whether there is anything to show: a chain, a founding on its way, or word of a chain. */
  public boolean exists() {
    View known = view();
    return !known.chain().isEmpty()
        || !known.keyring().keys().isEmpty()
        || !known.standing().equals(Standing.CLEAN);
  }

  /** Asks this conversation's shard. {@code then} follows the reply. */
  public void ask(Task then, DeviceFrame.Builder frame, Consumer<RelayFrame> onReply) {
    shared.requests.ask(id.shard(), frame, then.after(onReply));
  }

  public Requests.Request askInBackground(
      Task then, DeviceFrame.Builder frame, Consumer<RelayFrame> onReply) {
    return shared.requests.askInBackground(id.shard(), frame, then.after(onReply));
  }

  /** Sends once, and ignores the reply. */
  public void tell(DeviceFrame.Builder frame) {
    shared.requests.tell(frame);
  }

  /** The relay seems to lack what it signed for. If it really does, it must stop taking appends. */
  public void showReceipt() {
    Receipt receipt = view().receipt();
    if (receipt != null) {
      tell(
          DeviceFrame.newBuilder()
              .setShowReceipt(ShowReceipt.newBuilder().setReceipt(Protos.bytes(receipt.encode()))));
    }
  }

  public void brokenLink(BrokenChain broken) {
    brokenLink(broken, node());
  }

  /** The address of the node that the device is with. */
  public String node() {
    return shared.relay.connector().address();
  }

  /** In what this node sent. */
  public void brokenLink(BrokenChain broken, String node) {
    if (shared.levels.excuses(broken.getCause())) {
      return;
    }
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
      raise(new Alarm.BrokenLink(broken.index(), broken.reason(), node, shared.steps.wallMillis()));
      if (node.equals(node())) {
        shared.relay.tryAnotherNode();
      }
    }
  }

  /** The evidence must have been checked. */
  public void freeze(Evidence evidence) {
    if (!view().standing().isForked()) {
      long agreedAtMost = Math.min(evidence.index() - 1, view().head().index());
      raise(new Alarm.Fork(agreedAtMost, evidence, shared.steps.wallMillis()));
    }
  }

  private void raise(Alarm alarm) {
    put(view().with(view().standing().with(alarm)));
    shared.listeners.tellAlarms(id, view().standing().alarms(), true);
  }

  public void onChangedElsewhere() {
    shared.listeners.tellAlarms(id, view().standing().alarms(), false);
    markChanged();
  }

  public Steps steps() {
    return shared.steps;
  }

  public RelayConnection relay() {
    return shared.relay;
  }

  public Listeners listeners() {
    return shared.listeners;
  }

  public Requests requests() {
    return shared.requests;
  }
}

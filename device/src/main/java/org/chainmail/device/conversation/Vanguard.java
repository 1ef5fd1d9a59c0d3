package org.chainmail.device.conversation;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Alarm;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.keys.KeyFinder;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.KeysWanted;

/**
 * A second view of a conversation in which the device is far behind, so that a send need not wait.
 * It joins at a checkpoint, lives in memory, and is shown to nobody. The device's own view goes on
 * verifying and announcing every entry, and this one ends when that has reached it.
 *
 * <p>A new device must have its checkpoint confirmed by a member. This one is tied to what the
 * device has verified instead: its chain must extend that head, and its roster that roster. Whoever
 * could still mislead it could as well have withheld the backlog.
 */
final class Vanguard implements Follower.Owner {
  /** A join checks an eighth of this. */
  private static final long LONG_BACKLOG = 8L * Limits.CHECKPOINT_INTERVAL;

  /** The last seq whose send a vanguard has settled. */
  private static final String NOTE = "sent-ahead/";

  private enum Stage {
    JOINING,
    PROVING,
    TIED,
    LEADING,
    FAILED
  }

  private final ActiveConversation behind;
  private final DeviceServices device;
  private final ConversationState state;
  private final Task catchUp;
  private final Follower ahead;

  /** What the device had verified when this began. */
  private final View origin;

  private Stage stage = Stage.JOINING;

  Vanguard(ActiveConversation behind, Set<ConversationId> sending, DeviceServices device) {
    this.behind = behind;
    this.device = device;
    origin = behind.state.view();
    state = new ConversationState(origin.id(), device.shared().apart(), () -> {});
    state.put(state.view().with(provedKeysOf(origin.keyring())));
    catchUp = state.task(this::catchUp);
    ahead = new Follower(state, catchUp, sending, device, this);
    review();
  }

  /** Not in a successor, whose members are judged by a predecessor that only the store holds. */
  static boolean isWorthStarting(ActiveConversation conversation) {
    View view = conversation.state.view();
    return conversation.gap.hinted() - view.head().index() > LONG_BACKLOG
        && view.receipt() != null
        && view.isTrusted()
        && view.origin().predecessor().isEmpty()
        && conversation.state.hasPendingSends();
  }

  /** Whether the send in an entry of this device was settled before its own view came to it. */
  static boolean hasSettled(ConversationState own, StoredEntry stored) {
    return stored.entry().header().seq() <= lastSettledSeq(own);
  }

  private static long lastSettledSeq(ConversationState own) {
    return own.store().note(NOTE + own.id(), Decoder::u64).orElse(0L);
  }

  private static Keyring provedKeysOf(Keyring keyring) {
    Keyring proved = Keyring.EMPTY;
    for (EpochKey key : keyring.keys().minusAll(keyring.unproved().keySet()).values()) {
      proved = proved.with(key);
    }
    return proved;
  }

  void onPush(Delivery delivery) {
    if (stage != Stage.FAILED) {
      ahead.intake.onPush(delivery);
      catchUp.soon();
    }
  }

  void review() {
    ahead.gap.hint(behind.gap.hinted());
    catchUp.soon();
  }

  /** Whether the device's own view has reached it, or it has grown large with nothing to send. */
  boolean isSpent() {
    View view = state.view();
    boolean joined = !view.chain().isEmpty();
    return !behind.gap.isOpen()
        || (joined && behind.state.view().head().index() >= view.head().index())
        || (stage != Stage.FAILED
            && view.head().index() - view.origin().oldest() > LONG_BACKLOG
            && !behind.state.hasPendingSends());
  }

  /** Sends then wait for the device's own view. */
  void end() {
    stage = Stage.FAILED;
    state.retireTasks();
  }

  /** Empty unless sends may be sealed on it. */
  Optional<Outbox.Footing> footing() {
    boolean ready = stage == Stage.TIED && state.view().roster().isVerified();
    if (ready && extendsOwnRoster() && state.view().chain().lastSeq(state.device()) == knownSeq()) {
      stage = Stage.LEADING;
      state.put(state.view().with(state.view().standing().withProvisional(false)));
    } else if (ready) {
      end(); // If the backlog holds a send of this device, only reading it can tell which.
    }
    if (stage == Stage.LEADING && !mayLead()) {
      end();
    }
    return stage == Stage.LEADING ? Optional.of(ahead.footing()) : Optional.empty();
  }

  private boolean extendsOwnRoster() {
    return state
        .view()
        .roster()
        .hashAt(origin.head().index())
        .equals(Optional.of(origin.access().rosterHash()));
  }

  private long knownSeq() {
    return Math.max(
        behind.state.view().chain().lastSeq(state.device()), lastSettledSeq(behind.state));
  }

  private boolean mayLead() {
    return state.isMember()
        && !behind.state.isRestored()
        && !hasRevocationToJudge(behind.state)
        && !hasRevocationToJudge(state);
  }

  /** What a revoked device did is judged by the entries that a view has seen, so by all of them. */
  private boolean hasRevocationToJudge(ConversationState of) {
    RosterLog roster = of.roster();
    Access access = of.view().access();
    return roster.isUnsettled()
        || !roster.unrecorded(access).isEmpty()
        || !device.sending().revocations().unrecordedIn(access, 1).isEmpty();
  }

  private void catchUp() {
    if (!state.view().standing().alarms().isEmpty()) {
      passOnAlarms();
      end();
    } else if (state.view().chain().isEmpty() && !ahead.gap.shouldJoin()) {
      end();
    } else {
      var _ = ahead.fetch();
      var _ = ahead.keys.seek();
      var _ = ahead.verifyRoster();
      tie();
    }
    behind.outbox().wake();
  }

  private void passOnAlarms() {
    for (Alarm alarm : state.view().standing().alarms()) {
      if (alarm instanceof Alarm.BrokenLink link) {
        behind.state.brokenLink(new BrokenChain(link.index(), link.reason()));
      }
    }
  }

  private void tie() {
    Receipt joined = state.view().receipt();
    if (stage == Stage.JOINING && joined != null) {
      stage = Stage.PROVING;
      device
          .verifier()
          .compare(
              Objects.requireNonNull(origin.receipt()), joined, catchUp.after(this::onCompared));
    }
  }

  private void onCompared(Comparison comparison) {
    if (comparison instanceof Comparison.Agreed) {
      stage = Stage.TIED;
    } else {
      end();
    }
  }

  @Override
  public void onVerified(List<StoredEntry> entries, Receipt receipt, long previousIndex) {
    for (StoredEntry stored : entries) {
      long seq = stored.entry().header().seq();
      if (stage == Stage.LEADING
          && stored.entry().sender().equals(state.self())
          && seq > knownSeq()) {
        behind.outbox().onOwnEntry(stored, receipt, state.view().access());
        behind.state.store().putNote(NOTE + state.id(), new Encoder().u64(seq).toBytes());
        behind.intake.holdTo(receipt);
      }
    }
  }

  @Override
  public boolean isOwnEcho(Delivery delivery, Head previous) {
    return behind.isOwnEcho(delivery, previous);
  }

  /** {@link #footing} asks for more: that no send at all lies in the backlog unknown. */
  @Override
  public boolean hasInheritedSends() {
    return false;
  }

  @Override
  public void onRosterVerified() {}

  @Override
  public void onWanted(KeysWanted wish) {
    behind.onWanted(wish);
  }

  @Override
  public void onGrantersHead(byte[] signedHead) {}

  @Override
  public int busyConversations() {
    return behind.busyConversations();
  }

  @Override
  public Optional<KeyFinder.Borrowed> spareKey() {
    return behind.spareKey();
  }
}

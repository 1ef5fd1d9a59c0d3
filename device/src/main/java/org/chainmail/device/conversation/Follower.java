package org.chainmail.device.conversation;

import java.util.Set;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.chain.Waiters;
import org.chainmail.device.history.Backfill;
import org.chainmail.device.joining.Join;
import org.chainmail.device.joining.RosterCheck;
import org.chainmail.device.keys.KeyFinder;
import org.chainmail.device.receiving.Intake;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.step.Task;
import org.chainmail.device.syncing.ErasureScout;
import org.chainmail.device.syncing.Fetcher;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/**
 * The parts that keep one view of a conversation up with the relay. The rarer are made on demand.
 */
final class Follower implements Fetcher.Detours {
  /** Whose view it is. */
  interface Owner extends Intake.Events, KeyFinder.Events {
    /** Whether a send is pending that may lie before a checkpoint without the store knowing. */
    boolean hasInheritedSends();

    void onRosterVerified();
  }

  final ConversationState state;
  final Gap gap;
  final Waiters waiters;
  final KeyFinder keys;
  final Intake intake;
  private final Task catchUp;
  private final DeviceServices device;
  private final Owner owner;
  private @Nullable Fetcher fetcher;
  private @Nullable Backfill backfill;
  private @Nullable RosterCheck rosterCheck;

  /** {@code catchUp} is asked for whenever a part has news for the others. */
  Follower(
      ConversationState state,
      Task catchUp,
      Set<ConversationId> sending,
      DeviceServices device,
      Owner owner) {
    this.state = state;
    this.catchUp = catchUp;
    this.device = device;
    this.owner = owner;
    gap = new Gap(state, catchUp, device.sync());
    waiters = new Waiters(state, catchUp, sending);
    keys =
        new KeyFinder(
            state, catchUp, gap, waiters, device.wrappingKey(), device.verifier().trust(), owner);
    intake = new Intake(state, catchUp, gap, device.verifier(), device.verified(), owner);
  }

  /** Takes in the entries that have arrived, and asks for more. False if none is wanted. */
  boolean fetch() {
    boolean loading = backfill != null && backfill.load();
    if (fetcher == null && (gap.isOpen() || intake.hasEarlyPushes())) {
      fetcher = new Fetcher(state, catchUp, gap, waiters, intake, device.foreground(), this);
    }
    if (fetcher != null) {
      fetcher.closeGap();
    }
    return loading || gap.isOpen();
  }

  /** False while there is nothing to do. */
  boolean verifyRoster() {
    if (rosterCheck == null && RosterCheck.isNeeded(state)) {
      rosterCheck = new RosterCheck(state, catchUp, device.verifier(), owner::onRosterVerified);
    }
    return rosterCheck != null && rosterCheck.verify();
  }

  Outbox.Footing footing() {
    return new Outbox.Footing(state, gap, keys);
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
    return new Join(state, catchUp, gap, device.verifier(), intake, keys, owner::hasInheritedSends);
  }
}

package org.chainmail.device.joining;

import com.google.common.collect.ImmutableSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.Origin;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EntryPage;
import org.chainmail.device.chain.EntryProof;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.device.chain.Seam;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.history.RangeFetch;
import org.chainmail.device.host.Host;
import org.chainmail.device.keys.Epochs;
import org.chainmail.device.keys.KeyFinder;
import org.chainmail.device.receiving.Intake;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.FetchCheckpoint;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/**
 * Enters a long conversation at a recent checkpoint: fetches its state, verifies from there to the
 * head, and accepts the state only if someone who was admitted to the conversation signed it. That
 * is enough to read by; {@link RosterCheck} does the rest.
 */
public final class Join {
  /** Fetched along with the rest, because the first entries' bases lie before the checkpoint. */
  private static final int LEAD_IN = 32;

  /** The newest entries come too, wherever the checkpoint is, since they are read next. */
  private static final int FIRST_SCREEN = 128;

  /** A checkpoint closer to the head than this may not have been signed yet. */
  private static final int MARGIN = 8;

  private static final int MOST_FAILURES = 6;

  private final ConversationState state;
  private final Task task;
  private final Gap gap;
  private final Verifier verifier;
  private final Intake intake;
  private final KeyFinder keys;
  private final BooleanSupplier hasInheritedSends;
  private final long head;
  private long checkpoint;
  private long from;
  private int pending;
  private int failures;
  private boolean failed;
  private boolean relayLacksHead;
  private @Nullable ChainState snapshot;
  private RangeFetch.@Nullable Whole range;
  private @Nullable Checked checked;
  private @Nullable List<EntryProof> lineage;

  private record Checked(
      List<StoredEntry> older, EntryPage.Verified newer, Set<UserId> signers, UserId traced) {}

  public Join(
      ConversationState state,
      Task task,
      Gap gap,
      Verifier verifier,
      Intake intake,
      KeyFinder keys,
      BooleanSupplier hasInheritedSends) {
    this.state = state;
    this.task = task;
    this.gap = gap;
    this.verifier = verifier;
    this.intake = intake;
    this.keys = keys;
    this.hasInheritedSends = hasInheritedSends;
    head = gap.hinted();
    aimAt(ChainState.checkpointIndex(head - MARGIN));
    state.ask(task, RangeFetch.read(state.id(), head, 1), this::wishForItsKey);
  }

  /** A grant takes several round trips, which can pass while the entries travel and are checked. */
  private void wishForItsKey(RelayFrame newest) {
    relayLacksHead = newest.hasDelivery() && newest.getDelivery().getHead() < head;
    try {
      for (Entry entry : EntryPage.of(state.id(), newest.getDelivery()).through(head).entries()) {
        Epochs.of(entry).ifPresent(keys::anticipate);
      }
    } catch (BrokenChain _) {
      // It was only a hint. The same entry is judged with the rest.
    }
  }

  private void aimAt(long index) {
    checkpoint = index;
    from = Math.min(index - LEAD_IN, head - FIRST_SCREEN);
    snapshot = null;
    range = null;
    checked = null;
    lineage = null;
  }

  public void advance() {
    if (pending > 0) {
      return;
    }
    try {
      if (failed) {
        failed = false;
        startOver();
      } else if (snapshot == null || range == null) {
        fetch();
      } else if (checked == null) {
        check(snapshot, range);
      } else if (lineage != null) {
        finish(snapshot, checked, lineage, range.receipt());
      }
    } catch (BrokenChain broken) {
      state.brokenLink(broken);
      startOver();
    }
  }

  private void startOver() {
    gap.onJoinFailed();
    aimAt(checkpoint);
    if (++failures == MOST_FAILURES || isHeadLost()) {
      gap.abandonJoin();
    }
    task.soon();
  }

  /** The ward has gone on without it, and the witness could confirm no checkpoint short of it. */
  private boolean isHeadLost() {
    return relayLacksHead
        && state.isRestored()
        && !KnownSuccessor.of(state.id(), state.store()).isOpen();
  }

  private void fetch() {
    if (snapshot == null) {
      pending++;
      FetchCheckpoint.Builder fetch =
          FetchCheckpoint.newBuilder()
              .setConversation(Protos.bytes(state.id()))
              .setIndex(checkpoint);
      state.ask(task, DeviceFrame.newBuilder().setFetchCheckpoint(fetch), this::onCheckpoint);
    }
    pending++;
    RangeFetch.fetch(
        state,
        task,
        verifier,
        from,
        head,
        Host.BULK,
        whole -> {
          pending--;
          range = whole.orElse(null);
          failed |= whole.isEmpty();
        });
  }

  private void onCheckpoint(RelayFrame reply) {
    pending--;
    try {
      snapshot =
          reply.hasCheckpoint()
              ? ChainState.fromSnapshot(reply.getCheckpoint().getSnapshot().toByteArray())
              : null;
    } catch (MalformedException e) {
      state.brokenLink(new BrokenChain(checkpoint, "its checkpoint does not parse", e));
    }
    failed |= snapshot == null || snapshot.head().index() != checkpoint;
  }

  private void check(ChainState start, RangeFetch.Whole whole) throws BrokenChain {
    EntryPage after = whole.page().after(start.head());
    if (after.oldestBase() < from) {
      from = Math.max(0, after.oldestBase());
      range = null;
      fetch();
      return;
    }
    List<StoredEntry> older = whole.entries().subList(0, (int) (checkpoint - from + 1));
    if (!start.conversation().equals(state.id()) || !older.getLast().head().equals(start.head())) {
      throw new BrokenChain(checkpoint, "its checkpoint is for another history");
    }
    EntryPage.Verified newer =
        after.extendSigned(start, index -> older.get((int) (index - from)).hash(), Long.MAX_VALUE);
    if (!whole.receipt().statement().equals(newer.state().statement())) {
      throw BrokenChain.receiptAt(head);
    }
    Access access = newer.state().access();
    long erased = whole.page().lastErased();
    if (erased >= access.erasedBefore()
        && (access.isMember(state.user()) || state.wasJoinedLater())) {
      // The order may have come after this join began, and a read from the start will tell.
      gap.abandonJoin();
      return;
    }
    Set<UserId> signers = signers(start, newer.entries());
    if (start.lastSeq(state.device()) > 0 && mayHaveSentWhatIsPending()) {
      gap.abandonJoin(); // Only a read from the start finds the device's own earlier entries.
    } else if (!signers.isEmpty()) {
      checked = new Checked(older, newer, signers, earliestAdmitted(signers, start.access()));
      fetchLineage(checked.traced());
    } else if (head - checkpoint < Limits.BASE_REACH && checkpoint >= Limits.CHECKPOINT_INTERVAL) {
      aimAt(checkpoint - Limits.CHECKPOINT_INTERVAL);
    } else {
      gap.abandonJoin();
    }
    task.soon();
  }

  /** Counted by person. */
  private Set<UserId> signers(ChainState start, List<StoredEntry> newer) {
    Set<UserId> signers = new TreeSet<>();
    for (StoredEntry stored : newer) {
      Header header = stored.entry().header();
      if (header.checkpoint().equals(start.checkpoint()) && !verifier.isRevoked(header.device())) {
        signers.add(stored.entry().sender().subject());
      }
    }
    return signers;
  }

  /** Likely to have the shortest lineage. */
  private static UserId earliestAdmitted(Set<UserId> signers, Access access) {
    return Collections.min(
        signers,
        Comparator.comparingLong(
            user ->
                Optional.ofNullable(access.members().get(user))
                    .map(Access.Member::admittedAt)
                    .orElse(Long.MAX_VALUE)));
  }

  private void fetchLineage(UserId signer) {
    pending++;
    state.ask(
        task,
        Lineage.request(state.id(), signer, head),
        reply -> {
          pending--;
          lineage = EntryProof.all(state.id(), reply);
          failed |= lineage.isEmpty();
        });
  }

  private void finish(ChainState start, Checked result, List<EntryProof> proofs, Receipt receipt)
      throws BrokenChain {
    Optional<Control.Found> founding =
        Lineage.trace(result.traced(), proofs, receipt.statement(), verifier.trust());
    if (founding.isEmpty()) {
      throw new BrokenChain(
          checkpoint, "its checkpoint's signer cannot be traced to the founding record");
    }
    if (Seam.wasFollowed(founding.get(), state.store())) {
      gap.abandonJoin(); // A checkpoint would hide what a revoked device did before it.
      return;
    }
    state.onFounded(founding.get());
    View view = state.view();
    Origin origin =
        new Origin(
            start.frontier(),
            from,
            ImmutableSet.copyOf(result.signers()),
            founding.get().predecessor());
    state.store(result.older());
    Keyring keyring =
        Epochs.afterJoining(
            view.keyring(), start.access(), founding.get(), state.steps().wallMillis());
    state.put(
        view.with(origin)
            .with(RosterLog.joinedAt(start, founding.get(), state.revocationNews()))
            .with(view.standing().withProvisional(true))
            .with(Epochs.afterOlder(keyring, result.older())));
    intake.accept(start.access(), result.newer(), receipt);
    task.soon();
  }

  /** Sends leave in order, so the first has left if any has. */
  private boolean mayHaveSentWhatIsPending() {
    return hasInheritedSends.getAsBoolean()
        || state.store().pending(state.id(), 1).stream().anyMatch(Outgoing::exposed);
  }
}

package org.chainmail.client.engine;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.chainmail.client.roster.RosterLog;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.Origin;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.FetchCheckpoint;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/**
 * Enters a long conversation at a recent checkpoint: fetches its state, verifies from there to the
 * head, and accepts the state only if someone who was admitted to the conversation signed it. That
 * is enough to read by; {@link RosterCheck} does the rest.
 */
final class Join {
  /** Fetched along with the rest, because the first entries' bases lie before the checkpoint. */
  private static final int LEAD_IN = 32;

  /** The newest entries come too, wherever the checkpoint is, since they are read next. */
  private static final int FIRST_SCREEN = 128;

  /** A checkpoint closer to the head than this may not have been signed yet. */
  private static final int MARGIN = 8;

  private static final int MOST_FAILURES = 6;

  private final Room room;
  private final long head;
  private long checkpoint;
  private long from;
  private int pending;
  private int failures;
  private boolean failed;
  private @Nullable ChainState state;
  private SignedRange.@Nullable Whole range;
  private @Nullable Checked checked;
  private @Nullable List<Proven> lineage;

  private record Checked(
      List<StoredEntry> older, Page.Verified newer, Set<UserId> signers, UserId traced) {}

  Join(Room room, long head) {
    this.room = room;
    this.head = head;
    aimAt(ChainState.checkpointIndex(head - MARGIN));
    room.engine.requests.ask(room.id.slot(), Range.read(room.id, head, 1), this::wishForItsKey);
  }

  /** A grant takes several round trips, which can pass while the entries travel and are checked. */
  private void wishForItsKey(RelayFrame newest) {
    try {
      for (Entry entry : Page.of(room.id, newest.getDelivery()).through(head).entries()) {
        Epochs.of(entry).ifPresent(room.keys::anticipate);
      }
    } catch (Broken _) {
      // It was only a hint. The same entry is judged with the rest.
    }
  }

  static boolean isWorthwhile(long head) {
    return head > 2 * Limits.CHECKPOINT_INTERVAL;
  }

  private void aimAt(long index) {
    checkpoint = index;
    from = Math.min(index - LEAD_IN, head - FIRST_SCREEN);
    state = null;
    range = null;
    checked = null;
    lineage = null;
  }

  void advance() {
    if (pending > 0) {
      return;
    }
    try {
      if (failed) {
        failed = false;
        startOver();
      } else if (state == null || range == null) {
        fetch();
      } else if (checked == null) {
        check(state, range);
      } else if (lineage != null) {
        finish(state, checked, lineage, range.receipt());
      }
    } catch (Broken broken) {
      room.brokenLink(broken);
      startOver();
    }
  }

  private void startOver() {
    room.fetcher.fail();
    aimAt(checkpoint);
    if (++failures == MOST_FAILURES) {
      room.fetcher.onJoinEnded(true);
    }
    room.touch();
  }

  private void fetch() {
    if (state == null) {
      pending++;
      FetchCheckpoint.Builder fetch =
          FetchCheckpoint.newBuilder().setConversation(Protos.bytes(room.id)).setIndex(checkpoint);
      room.ask(DeviceFrame.newBuilder().setFetchCheckpoint(fetch), this::onCheckpoint);
    }
    pending++;
    SignedRange.fetch(
        room,
        from,
        head,
        whole -> {
          pending--;
          range = whole.orElse(null);
          failed |= whole.isEmpty();
        });
  }

  private void onCheckpoint(RelayFrame reply) {
    pending--;
    try {
      state =
          reply.hasCheckpoint()
              ? ChainState.fromSnapshot(reply.getCheckpoint().getSnapshot().toByteArray())
              : null;
    } catch (MalformedException e) {
      room.brokenLink(new Broken(checkpoint, "its checkpoint does not parse"));
    }
    failed |= state == null || state.head().index() != checkpoint;
  }

  private void check(ChainState start, SignedRange.Whole whole) throws Broken {
    Page after = whole.page().after(start.head());
    if (after.oldestBase() < from) {
      from = Math.max(0, after.oldestBase());
      range = null;
      fetch();
      return;
    }
    List<StoredEntry> older = whole.entries().subList(0, (int) (checkpoint - from + 1));
    if (!start.conversation().equals(room.id) || !older.getLast().head().equals(start.head())) {
      throw new Broken(checkpoint, "its checkpoint is for another history");
    }
    Page.Verified newer =
        after.extendSigned(start, index -> older.get((int) (index - from)).hash(), Long.MAX_VALUE);
    if (!whole.receipt().statement().equals(newer.state().statement())) {
      throw Broken.receiptAt(head);
    }
    Access access = newer.state().access();
    long erased = whole.page().lastErased();
    if (erased >= access.erasedBefore() && access.isMember(room.engine.user())) {
      // The order may have come after this join began, and a read from the start will tell.
      room.fetcher.onJoinEnded(true);
      return;
    }
    Set<UserId> signers = signers(start, newer.entries());
    if (start.lastSeq(room.engine.device()) > 0 && room.outbox.hasInherited()) {
      room.fetcher.onJoinEnded(true); // A restored device must look for its own earlier sends.
    } else if (!signers.isEmpty()) {
      checked = new Checked(older, newer, signers, earliestAdmitted(signers, start.access()));
      fetchLineage(checked.traced());
    } else if (head - checkpoint < Limits.BASE_REACH && checkpoint >= Limits.CHECKPOINT_INTERVAL) {
      aimAt(checkpoint - Limits.CHECKPOINT_INTERVAL);
    } else {
      room.fetcher.onJoinEnded(true);
    }
    room.touch();
  }

  /** Counted by person. */
  private Set<UserId> signers(ChainState start, List<StoredEntry> newer) {
    Set<UserId> signers = new TreeSet<>();
    for (StoredEntry stored : newer) {
      Header header = stored.entry().header();
      if (header.checkpoint().equals(start.checkpoint())
          && !room.engine.revocations.isRevoked(header.device())) {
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
    room.ask(
        Lineage.request(room.id, signer, head),
        reply -> {
          pending--;
          lineage = Proven.all(room.id, reply);
          failed |= lineage.isEmpty();
        });
  }

  private void finish(ChainState start, Checked result, List<Proven> proofs, Receipt receipt)
      throws Broken {
    Optional<Control.Found> founding =
        Lineage.trace(result.traced(), proofs, receipt.statement(), room.engine.trust);
    if (founding.isEmpty()) {
      throw new Broken(
          checkpoint, "its checkpoint's signer cannot be traced to the founding record");
    }
    View view = room.view();
    Origin origin =
        new Origin(
            start.frontier(), from, Set.copyOf(result.signers()), founding.get().predecessor());
    room.engine.store.put(room.id, result.older());
    Keyring keyring =
        Epochs.afterJoining(
            view.keyring(), start.access(), founding.get(), room.engine.wallMillis());
    room.put(
        view.with(origin)
            .with(RosterLog.joinedAt(start, founding.get(), room.revocationNews()))
            .with(view.standing().withProvisional(true))
            .with(Epochs.afterOlder(keyring, result.older())));
    room.intake.accept(start.access(), result.newer(), receipt);
    room.fetcher.onJoinEnded(false);
  }
}

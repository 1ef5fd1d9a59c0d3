package org.chainmail.device.syncing;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EntryPage;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.chain.LateErasures;
import org.chainmail.device.chain.Lookahead;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.history.Backfill;
import org.chainmail.device.history.RangeFetch;
import org.chainmail.device.receiving.Intake;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Fault;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.RelayFrame;

/**
 * An order to erase comes later in the chain than what it erases. So on meeting a missing body, the
 * device verifies ahead until it finds that order or the head. It keeps the first pages in memory,
 * and the rest in the store.
 */
public final class ErasureScout {

  /** All that is kept is then taken in at once. */
  private static final long MOST_KEPT_BYTES = 4 << 20;

  private static final String VOID_ORDER =
      "its body was erased on an order that does not hold. The restore may be the cause, if a hold or a loss of rights came back only afterwards";

  private final ConversationState state;
  private final Task task;
  private final Gap gap;
  private final Verifier verifier;
  private final Intake intake;
  private final Backfill backfill;
  private final long erased;
  private final long headAtFirst;
  private final Lookahead ahead;
  private final List<Intake.EarlyPush> kept = new ArrayList<>();
  private final ScoutedPages stored;
  private int storedPagesGiven;
  private long bytesRead;
  private boolean found;
  private boolean reading;
  private boolean ended;

  public ErasureScout(
      ConversationState state,
      Task task,
      Gap gap,
      Verifier verifier,
      Intake intake,
      Backfill backfill) {
    this.state = state;
    this.task = task;
    this.gap = gap;
    this.verifier = verifier;
    this.intake = intake;
    this.backfill = backfill;
    erased = intake.unexplainedErasure();
    headAtFirst = gap.hinted();
    ahead = new Lookahead(state.view().chain(), state::hashAt);
    stored = new ScoutedPages(state.id(), state.store());
    stored.clear();
  }

  void advance() {
    intake
        .takeHeldUp()
        .filter(page -> follows(page.delivery()))
        .ifPresent(
            page ->
                onRead(RelayFrame.newBuilder().setDelivery(page.delivery()).build(), page.node()));
    if (!reading && !ended) {
      reading = true;
      state.ask(
          task,
          RangeFetch.read(state.id(), ahead.state().head().index() + 1, Gap.PAGE_ENTRIES),
          reply -> onRead(reply, state.node()));
    }
  }

  private boolean follows(Delivery page) {
    return page.getIndex() == ahead.state().head().index() + 1;
  }

  private void onRead(RelayFrame reply, String node) {
    reading = false;
    try {
      if (reply.hasDelivery() && reply.getDelivery().getEntriesCount() == 0) {
        intake.learnLateErasure(reply.getDelivery(), ahead.state());
        onHeadReached(LateErasures.claimedBefore(reply.getDelivery()));
      } else if (reply.hasDelivery() && follows(reply.getDelivery())) {
        verify(new Intake.EarlyPush(reply.getDelivery(), node));
      } else {
        gap.fail();
      }
    } catch (BrokenChain broken) {
      state.brokenLink(broken, node);
      end();
      gap.fail();
    }
  }

  private void verify(Intake.EarlyPush read) throws BrokenChain {
    EntryPage page = EntryPage.of(state.id(), read.delivery()).after(ahead.state().head());
    long base = page.oldestBase();
    if (base >= 0 && ahead.hashAt(base) == null) {
      backfill.want(base);
      gap.fail();
      return;
    }
    var _ = ahead.extend(page, verifier);
    bytesRead += read.delivery().getSerializedSize();
    if (bytesRead <= MOST_KEPT_BYTES) {
      kept.add(read);
    } else {
      stored.add(read);
    }
    if (ahead.state().access().erasedBefore() > erased) {
      intake.allowErasure(ahead.state().access().erasedBefore(), true);
      intake.retake(kept);
      kept.clear();
      found = true;
      end();
    }
  }

  private void onHeadReached(long claimedBefore) throws BrokenChain {
    if (state.erasedBefore() > erased) {
      intake.allowErasure(state.erasedBefore(), true);
      end();
      return;
    }
    if (claimedBefore > erased && state.isRestored() && readsAll()) {
      // No node may have those bodies, and a device that stopped here could never write again.
      state.brokenLink(new BrokenChain(erased, VOID_ORDER));
      intake.allowErasure(claimedBefore, false);
      end();
      return;
    }
    if (readsAll() || ahead.state().head().index() < erased) {
      // A chain that has shrunk may be the first sign of a restore.
      if (!gap.isClosed() && !state.isRestored() && ahead.state().head().index() >= headAtFirst) {
        throw new BrokenChain(erased, Fault.MISSING_BODY);
      }
      reading = true;
      state.ask(task, RangeFetch.read(state.id(), erased, 1), this::onReadAgain);
      return;
    }
    // The order may lie past this user's removal. The messages will show as unreadable.
    intake.allowErasure(ahead.state().head().index() + 1, false);
    end();
  }

  private boolean readsAll() {
    return ahead.state().access().isMember(state.user())
        || (state.wasJoinedLater() && !endsShortOfSuccessor());
  }

  /** Until a former member has shown the shard her new seat, it serves nothing past her removal. */
  private boolean endsShortOfSuccessor() {
    return state
        .parts()
        .likeliestAfter(state.view())
        .map(state.store()::view)
        .flatMap(next -> next.access().charter().restored())
        .filter(restored -> restored.lastAgreed() > ahead.state().head().index())
        .isPresent();
  }

  /** A restore may have taken the order since, and with it the erasure or the entry itself. */
  private void onReadAgain(RelayFrame reply) {
    reading = false;
    try {
      if (reply.hasDelivery()
          && reply.getDelivery().getEntriesCount() > 0
          && EntryPage.of(state.id(), reply.getDelivery()).lastErased() == erased) {
        throw new BrokenChain(erased, Fault.MISSING_BODY);
      }
    } catch (BrokenChain broken) {
      state.brokenLink(broken);
    }
    end();
    gap.fail();
  }

  /** Once the order is found, gives the intake one more stored page. False if none is left. */
  boolean giveStoredPage() {
    if (found && storedPagesGiven >= stored.count()) {
      found = false;
      stored.clear();
    }
    if (found) {
      intake.retake(stored.get(storedPagesGiven++).stream().toList());
    }
    return found;
  }

  boolean hasEnded() {
    return ended;
  }

  private void end() {
    ended = true;
    if (!found) {
      stored.clear();
    }
    intake.endSearchForOrder();
  }
}

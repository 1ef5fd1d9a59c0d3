package org.chainmail.device.syncing;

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
import org.chainmail.wire.relay.RelayFrame;

/**
 * An order to erase comes later in the chain than what it erases. So on meeting a missing body, the
 * device verifies ahead, keeping nothing but hashes, until it finds that order or the head.
 */
public final class ErasureScout {

  private final ConversationState state;
  private final Task task;
  private final Gap gap;
  private final Verifier verifier;
  private final Intake intake;
  private final Backfill backfill;
  private final long erased;
  private final long headAtFirst;
  private final Lookahead ahead;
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
  }

  void advance() {
    if (!reading) {
      reading = true;
      state.ask(
          task,
          RangeFetch.read(state.id(), ahead.state().head().index() + 1, Gap.PAGE_ENTRIES),
          this::onRead);
    }
  }

  private void onRead(RelayFrame reply) {
    reading = false;
    try {
      if (reply.hasDelivery() && reply.getDelivery().getEntriesCount() == 0) {
        LateErasures.learn(reply.getDelivery(), ahead.state(), verifier, state.store());
        onHeadReached(LateErasures.claimedBefore(reply.getDelivery()));
      } else if (reply.getDelivery().getIndex() == ahead.state().head().index() + 1
          && reply.hasDelivery()) {
        verify(EntryPage.of(state.id(), reply.getDelivery()).after(ahead.state().head()));
      } else {
        gap.fail();
      }
    } catch (BrokenChain broken) {
      state.brokenLink(broken);
      end();
      gap.fail();
    }
  }

  private void verify(EntryPage page) throws BrokenChain {
    long base = page.oldestBase();
    if (base >= 0 && ahead.hashAt(base) == null) {
      backfill.want(base);
      gap.fail();
      return;
    }
    var _ = ahead.extend(page, verifier);
    if (ahead.state().access().erasedBefore() > erased) {
      intake.allowErasure(ahead.state().access().erasedBefore(), true);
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
      state.brokenLink(new BrokenChain(erased, Fault.MISSING_BODY));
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

  boolean hasEnded() {
    return ended;
  }

  private void end() {
    ended = true;
    intake.endSearchForOrder();
  }
}

package org.chainmail.device.joining;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EntryPage;
import org.chainmail.device.chain.EntryProof;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.chain.Lookahead;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.history.RangeFetch;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.FetchRoster;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the roster of a device that joined at a checkpoint, by replaying its linked entries.
 *
 * <p>They start from the roster as the first of them found it. In a chain from version 1 that need
 * not be the founding one, and nothing links the changes before it. It then takes an admin's
 * signature on a link, or failing that, a read of the whole chain.
 */
public final class RosterCheck {
  private static final int ADMINS_TRIED = 3;

  /** With so many removals, a roster's entries come to over 100 KB. */
  private static final long MANY_CLOSINGS = 256;

  /**
   * A joiner's first screen then gets the link to itself for this long, unless a send is waiting.
   */
  private static final long FIRST_SCREEN_MILLIS = 500;

  private final ConversationState state;
  private final Task task;
  private final long startAtMillis;
  private final Verifier verifier;
  private final Runnable onVerified;
  private final Backoff failures;

  /** The view's state when the check began. What it has verified since builds on this. */
  private ChainState target;

  private @Nullable RosterReplay links;
  private boolean linksWhole;
  private final Deque<UserId> admins = new ArrayDeque<>(0);
  private @Nullable Lookahead wholeChain;
  private RosterReplay wholeRoster = new RosterReplay(Access.NONE);
  private boolean asking;

  private interface Reply {
    void take(RelayFrame reply) throws BrokenChain;
  }

  public RosterCheck(ConversationState state, Task task, Verifier verifier, Runnable onVerified) {
    this.state = state;
    this.task = task;
    boolean justJoined = state.shownBeforeStep() < state.view().origin().joined().size();
    startAtMillis =
        state.steps().nowMillis()
            + (justJoined && state.view().access().closings() > MANY_CLOSINGS && !mayDisown(state)
                ? FIRST_SCREEN_MILLIS
                : 0);
    this.verifier = verifier;
    this.onVerified = onVerified;
    failures = new Backoff(task, 200, 30_000);
    target = state.view().chain();
  }

  /** For a former member too, since the roster says which old messages are disowned. */
  public static boolean isNeeded(ConversationState state) {
    return !state.view().roster().isVerified() && !state.view().standing().isForked();
  }

  /** Whether messages would be shown as good that the roster may yet disown. */
  public static boolean mayDisown(ConversationState state) {
    return state.view().roster().proof() == RosterLog.Proof.NONE
        && isNeeded(state)
        && !state.view().access().revoked().isEmpty();
  }

  /** Whether only an admin's signature or the whole chain can now prove the roster. */
  public boolean hasRunOutOfLinks() {
    return linksWhole && admins.isEmpty() && (!asking || wholeChain != null);
  }

  /** False while there is nothing to do. */
  public boolean verify() {
    if (asking || !isNeeded(state)) {
      return asking;
    }
    if (state.steps().nowMillis() < startAtMillis && !state.hasPendingSends()) {
      task.at(startAtMillis);
      return true;
    }
    if (!failures.isReady()) {
      return true;
    }
    if (linksWhole && admins.isEmpty() && hasAdminSignedSince()) {
      startOver();
    }
    if (!linksWhole) {
      fetchLinks();
    } else if (!admins.isEmpty()) {
      traceAdmin(admins.removeFirst());
    } else if (state.hasPendingSends() || state.view().access().isAdmin(state.user())) {
      readWholeChain(); // Too much to ask of every member, until it holds up a send.
    }
    return true;
  }

  private boolean hasAdminSignedSince() {
    RosterLog roster = state.view().roster();
    return !roster.lacksDoubtedSteps() && roster.hasAdminStepAfter(target.head().index());
  }

  private void fetchLinks() {
    if (!target.access().isLinked()) {
      onLinksWhole(new RosterReplay(target.access()));
      task.soon();
      return;
    }
    FetchRoster.Builder fetch =
        FetchRoster.newBuilder()
            .setConversation(Protos.bytes(state.id()))
            .setFrom(links == null ? 0 : links.nextIndex())
            .setThrough(target.head().index());
    ask(DeviceFrame.newBuilder().setFetchRoster(fetch), this::onLinks);
  }

  private void onLinks(RelayFrame reply) throws BrokenChain {
    List<EntryProof> page = EntryProof.all(state.id(), reply);
    if (page.isEmpty()) {
      fail();
      return;
    }
    RosterReplay replay =
        links == null
            ? new RosterReplay(Access.decodeRoster(reply.getProofs().getRoster().toByteArray()))
            : links;
    links = replay;
    replay.addLinks(page, verifier);
    if (replay.nextIndex() <= target.access().rosterHashes().lastKey()) {
      return;
    }
    if (!replay.access().hasRosterOf(target.access())) {
      throw falseCheckpoint();
    }
    onLinksWhole(replay);
  }

  private void onLinksWhole(RosterReplay replay) {
    links = replay;
    linksWhole = true;
    Hash first = replay.first().rosterHash();
    if (state.view().roster().isFoundedAs(first)) {
      accept(replay, 0, RosterLog.Proof.WHOLE);
      return;
    }
    replay.steps().reversed().stream()
        .filter(RosterStep::needsAdmin)
        // A thief could cite any roster, and disowning that step would not undo its seats.
        .filter(step -> !verifier.isRevoked(step.device()))
        .map(RosterStep::sender)
        .distinct()
        .limit(ADMINS_TRIED)
        .forEach(admins::add);
  }

  /** Someone who was ever an admin could have forked the roster anyway, and nobody else can. */
  private void traceAdmin(UserId admin) {
    RosterReplay replay = links;
    ask(
        Lineage.request(state.id(), admin, target.head().index()),
        reply -> {
          List<EntryProof> lineage = EntryProof.all(state.id(), reply);
          if (replay != null
              && Lineage.traceAdmin(admin, lineage, target.statement(), verifier.trust())
              && lineage.stream().noneMatch(this::mayBeAThiefsAppointment)) {
            accept(replay, replay.steps().getFirst().index() - 1, RosterLog.Proof.WHOLE);
          }
        });
  }

  /** A thief could as well appoint an accomplice. The conversation's id fixes the founding. */
  private boolean mayBeAThiefsAppointment(EntryProof step) {
    return step.index() > 0 && verifier.isRevoked(step.entry().sender().id());
  }

  private void readWholeChain() {
    Lookahead chain =
        wholeChain == null ? new Lookahead(ChainState.empty(state.id()), _ -> null) : wholeChain;
    wholeChain = chain;
    Head reached = chain.state().head();
    long left = target.head().index() - reached.index();
    ask(
        RangeFetch.read(state.id(), reached.index() + 1, (int) Math.min(left, Gap.PAGE_ENTRIES)),
        reply -> {
          if (reply.getDelivery().getEntriesCount() == 0
              || reply.getDelivery().getIndex() != reached.index() + 1) {
            failures.fail();
            return;
          }
          EntryPage page = EntryPage.of(state.id(), reply.getDelivery()).after(reached);
          onVerified(chain.extend(page.through(target.head().index()), verifier));
        });
  }

  private void onVerified(EntryPage.Verified verified) throws BrokenChain {
    failures.reset();
    verified.entries().forEach(stored -> wholeRoster.addVerified(stored.entry(), stored.head()));
    if (verified.state().head().index() < target.head().index()) {
      return;
    }
    if (!verified.state().statement().equals(target.statement())) {
      throw falseCheckpoint();
    }
    accept(wholeRoster, 0, RosterLog.Proof.LOCAL);
  }

  private void accept(RosterReplay replay, long firstHeldAt, RosterLog.Proof proof) {
    Head first = new Head(firstHeldAt, replay.first().rosterHash());
    RosterLog verified =
        state.view().roster().verifiedFrom(first, replay.steps(), target.head().index(), proof);
    state.put(state.view().with(verified));
    failures.reset();
    onVerified.run();
  }

  private BrokenChain falseCheckpoint() {
    return falseCheckpoint(null);
  }

  private BrokenChain falseCheckpoint(@Nullable MalformedException cause) {
    return new BrokenChain(
        state.view().origin().joined().size() - 1,
        "its checkpoint does not agree with the entries that changed the members",
        cause);
  }

  private void ask(DeviceFrame.Builder request, Reply onReply) {
    asking = true;
    state.ask(
        task,
        request,
        reply -> {
          asking = false;
          try {
            if (isNeeded(state)) {
              onReply.take(reply);
            }
          } catch (BrokenChain broken) {
            state.brokenLink(broken);
            fail();
          } catch (MalformedException e) {
            state.brokenLink(falseCheckpoint(e));
            fail();
          }
        });
  }

  private void fail() {
    failures.fail();
    startOver();
  }

  private void startOver() {
    target = state.view().chain();
    links = null;
    linksWhole = false;
    admins.clear();
    wholeChain = null;
    wholeRoster = new RosterReplay(Access.NONE);
  }
}

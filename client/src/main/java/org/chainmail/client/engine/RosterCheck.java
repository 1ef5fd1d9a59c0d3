package org.chainmail.client.engine;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.chainmail.client.roster.RosterLog;
import org.chainmail.client.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Protos;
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
final class RosterCheck {
  private static final int ADMINS_TRIED = 3;

  private final Room room;
  private final Backoff failures = new Backoff(200, 30_000);

  /** The view's state when the check began. What it has verified since builds on this. */
  private ChainState target;

  private @Nullable RosterReplay links;
  private boolean linksWhole;
  private final Deque<UserId> admins = new ArrayDeque<>(0);
  private @Nullable Lookahead wholeChain;
  private RosterReplay wholeRoster = new RosterReplay(Access.NONE);
  private boolean asking;

  private interface Reply {
    void take(RelayFrame reply) throws Broken;
  }

  RosterCheck(Room room) {
    this.room = room;
    this.target = room.view().chain();
  }

  static boolean isNeeded(Room room) {
    return !room.view().roster().isVerified()
        && room.isMember()
        && !room.view().standing().isForked();
  }

  /** False while there is nothing to do. */
  boolean advance() {
    if (asking || !isNeeded(room)) {
      return asking;
    }
    if (failures.failures() > 0 && !failures.isReady(room.wakeup())) {
      return true;
    }
    if (linksWhole && admins.isEmpty() && hasAdminSignedSince()) {
      startOver();
    }
    if (!linksWhole) {
      fetchLinks();
    } else if (!admins.isEmpty()) {
      traceAdmin(admins.removeFirst());
    } else if (room.outbox.hasPending() || room.view().access().isAdmin(room.engine.user())) {
      readWholeChain(); // Too much to ask of every member, until it holds up a send.
    }
    return true;
  }

  private boolean hasAdminSignedSince() {
    RosterLog roster = room.view().roster();
    return !roster.lacksDoubtedSteps() && roster.hasAdminStepAfter(target.head().index());
  }

  private void fetchLinks() {
    if (!target.access().isLinked()) {
      onLinksWhole(new RosterReplay(target.access()));
      room.touch();
      return;
    }
    FetchRoster.Builder fetch =
        FetchRoster.newBuilder()
            .setConversation(Protos.bytes(room.id))
            .setFrom(links == null ? 0 : links.nextIndex())
            .setThrough(target.head().index());
    ask(DeviceFrame.newBuilder().setFetchRoster(fetch), this::onLinks);
  }

  private void onLinks(RelayFrame reply) throws Broken {
    List<Proven> page = Proven.all(room.id, reply);
    if (page.isEmpty()) {
      fail();
      return;
    }
    RosterReplay replay =
        links == null
            ? new RosterReplay(Access.decodeRoster(reply.getProofs().getRoster().toByteArray()))
            : links;
    links = replay;
    replay.addLinks(page, room.engine.trust);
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
    if (room.view().roster().isFoundedAs(first)) {
      accept(replay, 0, RosterLog.Proof.WHOLE);
      return;
    }
    replay.steps().reversed().stream()
        .filter(RosterStep::needsAdmin)
        .map(RosterStep::sender)
        .distinct()
        .limit(ADMINS_TRIED)
        .forEach(admins::add);
  }

  /** Someone who was ever an admin could have forked the roster anyway, and nobody else can. */
  private void traceAdmin(UserId admin) {
    RosterReplay replay = links;
    ask(
        Lineage.request(room.id, admin, target.head().index()),
        reply -> {
          List<Proven> lineage = Proven.all(room.id, reply);
          if (replay != null
              && Lineage.traceAdmin(admin, lineage, target.statement(), room.engine.trust)) {
            accept(replay, replay.steps().getFirst().index() - 1, RosterLog.Proof.WHOLE);
          }
        });
  }

  private void readWholeChain() {
    Lookahead chain =
        wholeChain == null ? new Lookahead(ChainState.empty(room.id), _ -> null) : wholeChain;
    wholeChain = chain;
    Head reached = chain.state().head();
    long left = target.head().index() - reached.index();
    ask(
        Range.read(room.id, reached.index() + 1, (int) Math.min(left, Lookahead.PAGE_ENTRIES)),
        reply -> {
          if (reply.getDelivery().getEntriesCount() == 0
              || reply.getDelivery().getIndex() != reached.index() + 1) {
            failures.fail();
            return;
          }
          Page page = Page.of(room.id, reply.getDelivery()).after(reached);
          onVerified(chain.extend(page.through(target.head().index()), room.engine.trust));
        });
  }

  private void onVerified(Page.Verified verified) throws Broken {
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
        room.view().roster().verifiedFrom(first, replay.steps(), target.head().index(), proof);
    room.put(room.view().with(verified));
    failures.reset();
    room.outbox.considerUpkeep();
  }

  private Broken falseCheckpoint() {
    return new Broken(
        room.view().origin().joined().size() - 1,
        "its checkpoint does not agree with the entries that changed the members");
  }

  private void ask(DeviceFrame.Builder request, Reply onReply) {
    asking = true;
    room.ask(
        request,
        reply -> {
          asking = false;
          try {
            if (isNeeded(room)) {
              onReply.take(reply);
            }
          } catch (Broken broken) {
            room.brokenLink(broken);
            fail();
          } catch (MalformedException e) {
            room.brokenLink(falseCheckpoint());
            fail();
          }
        });
  }

  private void fail() {
    failures.fail();
    startOver();
  }

  private void startOver() {
    target = room.view().chain();
    links = null;
    linksWhole = false;
    admins.clear();
    wholeChain = null;
    wholeRoster = new RosterReplay(Access.NONE);
  }
}

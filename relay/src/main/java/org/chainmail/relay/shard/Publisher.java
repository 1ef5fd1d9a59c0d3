package org.chainmail.relay.shard;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.Follow;
import org.chainmail.relay.peer.NotLeading;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Presence;
import org.chainmail.relay.peer.Reply;
import org.chainmail.relay.shard.Replays.Change;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.Landed;
import org.chainmail.relay.store.StoredEntries;
import org.chainmail.relay.store.Transaction;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Wrap;

/**
 * Pushes a shard's committed entries to the gateways that follow it. Every replica remembers what
 * it applied lately, so that as a new leader it can replay what died with the old one. Thread-safe.
 */
final class Publisher {
  /** Five seconds of a shard in a surge. A gateway that is further behind has its devices sync. */
  private static final int REMEMBERED_CHANGES = 65_536;

  /** How stale the cursor of a gateway may get when nothing is meant for it. */
  private static final long CURSOR_NANOS = 200_000_000;

  /** How long a push may be on its way to a sound gateway, and through it. */
  private static final long PASSAGE_NANOS = 50_000_000;

  /** Longer than it takes to replace a leader that has failed. */
  private static final long LEGACY_NANOS = 20_000_000_000L;

  private final int shard;
  private final ShardServices services;
  private final Outlet outlet;
  private final Whereabouts whereabouts;
  private final Audiences audiences;
  private final WrapPushes wrapPushes;
  private final RecentPushes trails;
  private final Replays replays;
  private final Set<String> followers = new HashSet<>();
  private final Deque<Change> recent = new ArrayDeque<>();
  private long forgottenThrough;
  private long changesForgotten;
  private long position;
  private long cursorsSentNanos;

  Publisher(
      int shard,
      ShardServices services,
      Outlet outlet,
      Whereabouts whereabouts,
      PushMemory memory) {
    this.outlet = outlet;
    trails = new RecentPushes(memory, whereabouts, services.scheduler()::nanoTime);
    replays = new Replays(shard, services, outlet, whereabouts);
    this.whereabouts = whereabouts;
    audiences = new Audiences(whereabouts);
    wrapPushes = new WrapPushes(whereabouts, services.directory());
    cursorsSentNanos = services.scheduler().nanoTime();
    this.shard = shard;
    this.services = services;
  }

  /** The replica's state is now that of a position, and it knows nothing of how it got there. */
  synchronized void restartAt(long position) {
    changesForgotten += recent.size();
    recent.clear();
    trails.forgetAll();
    forgottenThrough = position;
    this.position = position;
  }

  RecentPushes trails() {
    return trails;
  }

  synchronized void publish(long position, Transaction.Outcome outcome) {
    List<Landed> landed = outcome.landed();
    long before = this.position;
    long now = services.scheduler().nanoTime();
    this.position = position;
    for (Transaction.Copied each : outcome.copied()) {
      recent.add(new Change(position, each.conversation(), each.index(), List.of(), now));
    }
    if (!outcome.copied().isEmpty()) {
      dismissFollowers(); // A leader forgets its verdicts as it is deposed. Its successor replays.
    }
    for (Landed each : landed) {
      ChainState state = each.state();
      recent.add(
          new Change(position, state.conversation(), state.head().index(), each.removed(), now));
    }
    while (recent.size() > REMEMBERED_CHANGES) {
      forgottenThrough = recent.remove().position();
      changesForgotten++;
    }
    if (followers.isEmpty()) {
      trails.forgetAll();
      return;
    }
    if (!landed.isEmpty()) {
      push(landed, before);
      whereabouts.waking.onLanded(landed);
    }
    trails.forget(outcome.unsettled());
  }

  /** The last entry of each run that was applied from shortly before a time. Reads the disk. */
  void readLegacy(ChainStore store, long tookOverNanos, ObjLongConsumer<Landed> taker) {
    for (Change each : changesBetween(tookOverNanos - LEGACY_NANOS, tookOverNanos)) {
      ChainState state = store.chain(each.conversation()).state();
      StoredEntries entries = store.entries(each.conversation());
      Head previous = new Head(each.index() - 1, entries.hashBefore(each.index()));
      List<ByteString> last = List.of(entries.served(state, each.index()));
      taker.accept(new Landed(previous, last, state, List.of(), List.of()), each.atNanos());
    }
  }

  private synchronized List<Change> changesBetween(long fromNanos, long toNanos) {
    return recent.reversed().stream()
        .dropWhile(it -> it.atNanos() - toNanos > 0)
        .takeWhile(it -> it.atNanos() - fromNanos > 0)
        .toList();
  }

  private void push(List<Landed> landed, long afterPosition) {
    List<Receipt> receipts =
        Receipts.sign(Lists.transform(landed, Landed::state), services.signer());
    Dispatch dispatch = new Dispatch(whereabouts);
    List<Runnable> notes = new ArrayList<>(landed.size());
    for (int i = 0; i < landed.size(); i++) {
      Landed each = landed.get(i);
      Receipt receipt = receipts.get(i);
      ByteString frame =
          Reads.delivery(each.previous(), each.entries(), receipt, receipt.head().index())
              .toByteString();
      List<Whereabouts.User> recipients = audiences.of(each.state(), each.removed());
      if (!each.wraps().isEmpty()) {
        wrapPushes.addTo(dispatch, each.wraps(), each.state().access().members().keySet());
      }
      dispatch.add(frame, recipients);
      notes.add(() -> trails.add(each, frame, recipients, afterPosition));
    }
    long now = services.scheduler().nanoTime();
    boolean toAll = now - cursorsSentNanos > CURSOR_NANOS;
    if (toAll) {
      cursorsSentNanos = now;
    }
    Runnable witnessed = services.trace().onApplied(Landed.traceKeys(landed));
    services.cluster().writeAfter(() -> sendToFollowers(dispatch, toAll, witnessed));
    notes.forEach(Runnable::run); // A ward's takes as long as the rest, and nobody waits for it.
  }

  private void sendToFollowers(Dispatch dispatch, boolean toAll, Runnable witnessed) {
    for (String gateway : followers) {
      if (toAll || dispatch.concerns(gateway)) {
        outlet.send(gateway, dispatch.messageFor(gateway, shard, position), witnessed);
      }
    }
  }

  /** Pushes something that is not on a chain, and that its recipient will ask for if it is lost. */
  void notify(RelayFrame frame, Collection<UserId> users) {
    Dispatch dispatch = new Dispatch(whereabouts);
    dispatch.add(frame.toByteString(), whereabouts.find(users));
    send(dispatch);
  }

  /** As {@link #notify}, for wraps that no run carries. */
  void pushWraps(List<Wrap> wraps, Set<UserId> members) {
    Dispatch dispatch = new Dispatch(whereabouts);
    wrapPushes.addTo(dispatch, wraps, members);
    send(dispatch);
  }

  private void send(Dispatch dispatch) {
    for (String gateway : whereabouts.gateways()) {
      if (dispatch.concerns(gateway)) {
        outlet.send(gateway, dispatch.messageFor(gateway, shard, 0));
      }
    }
  }

  /** Starts pushing to a gateway. Gives the replay that it is owed, which reads the disk. */
  synchronized Consumer<ChainStore> follow(String gateway, Follow request) {
    followers.add(gateway);
    // A closed shard may have gone over to a late backup, in which positions mean something else.
    if (!request.hasAfter()
        || request.getAfter() < forgottenThrough
        || services.cluster().mayHaveLostData(shard)
        || !whereabouts.hasHadUsers(gateway)) { // As after a cut. Those who come will sync.
      replays.decline(gateway, position);
    } else {
      List<Change> missed =
          recent.reversed().stream().takeWhile(it -> it.position() > request.getAfter()).toList();
      long first = changesForgotten + recent.size() - missed.size();
      long nowNanos = services.scheduler().nanoTime();
      replays.owe(new Replays.Missed(gateway, first, missed.reversed(), position, nowNanos));
    }
    return replays::pay;
  }

  /**
   * Sends connections that a gateway has taken over what may have died with the one before. A lost
   * site's would hold up the caller, which carries all of this node's links, and so silence it.
   */
  void replayTo(String gateway, Presence taken) {
    long sinceNanos =
        services.scheduler().nanoTime()
            - services.cluster().lagNanos(taken.getTakenFrom())
            - PASSAGE_NANOS;
    services.scheduler().spawn(() -> replaySince(sinceNanos, gateway, taken));
  }

  /** Waits for a push that is under way, which may have missed a newcomer, to reach the trails. */
  private synchronized boolean isFollowed() {
    return !followers.isEmpty();
  }

  private void replaySince(long sinceNanos, String gateway, Presence taken) {
    if (!isFollowed()) {
      return;
    }
    for (Presence.Connection each : taken.getArrivedList()) {
      List<ByteString> frames = trails.since(sinceNanos, new UserId(each.getUser()));
      if (!frames.isEmpty()) {
        Reply.Builder reply = Reply.newBuilder().setSession(each.getSession()).addAllFrames(frames);
        outlet.send(gateway, PeerMessage.newBuilder().setReply(reply).build());
      }
    }
  }

  synchronized void unfollow(String gateway) {
    followers.remove(gateway);
    replays.cancel(gateway);
  }

  /** This replica no longer leads. */
  synchronized void dismissFollowers() {
    replays.cancelAll();
    followers.forEach(
        g ->
            outlet.sendAtOnce(
                g, encode(PeerMessage.newBuilder().setNotLeading(NotLeading.newBuilder()))));
    followers.clear();
  }

  private PeerMessage encode(PeerMessage.Builder message) {
    return message.setShard(shard).build();
  }
}

package org.chainmail.relay.shard;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.Follow;
import org.chainmail.relay.peer.Following;
import org.chainmail.relay.peer.NotLeading;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.shard.Followers.Follower;
import org.chainmail.relay.shard.Followers.Stretch;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.Landed;
import org.chainmail.relay.store.Transaction;
import org.chainmail.relay.timing.Timings;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Wrap;

/**
 * Sends each gateway a shard's stream, in order and from its own position. One that has had all the
 * rest is sent each command as it is applied. One that is behind, after a change of leader or on a
 * full link, is served by another thread until it has caught up. Thread-safe.
 */
final class Publisher {
  /** How stale the position of a gateway may get when nothing is meant for it. */
  private static final long POSITION_NANOS = 200_000_000;

  /** Half of what makes a link refuse reads. */
  private static final long MOST_UNSENT_BYTES = 4 << 20;

  private static final long STRETCH_BYTES = 512 << 10;
  private static final long FULL_LINK_NANOS = 10_000_000;

  private final int shard;
  private final ShardServices services;
  private final Outlet outlet;
  private final Whereabouts whereabouts;
  private final Recent recent;
  private final Scheduler.Worker catcher;
  private final Consumer<Consumer<ChainStore>> withStore;
  private final WrapPushes wrapPushes;
  private final Followers followers = new Followers();
  private final Timer waits;
  private long position;
  private long positionsSentNanos;
  private boolean catchingUp;

  Publisher(
      int shard,
      ShardServices services,
      Outlet outlet,
      Whereabouts whereabouts,
      Recent recent,
      Scheduler.Worker catcher,
      Consumer<Consumer<ChainStore>> withStore) {
    this.shard = shard;
    this.services = services;
    this.outlet = outlet;
    this.whereabouts = whereabouts;
    this.recent = recent;
    this.catcher = catcher;
    this.withStore = withStore;
    wrapPushes = new WrapPushes(whereabouts, services.directory());
    waits = Timings.queueWait(services.meters(), "replays");
    positionsSentNanos = services.scheduler().nanoTime();
  }

  synchronized void restartAt(long position) {
    recent.restartAt(position);
    this.position = position;
  }

  synchronized void publish(long position, Transaction.Outcome outcome, ChainStore store) {
    this.position = position;
    List<Landed> landed = outcome.landed();
    List<int[]> recipients = recent.recipientsOf(landed);
    boolean leads = !followers.all().isEmpty();
    // A leader forgets its verdicts as it is deposed, and then has only the store to push from.
    List<ByteString> frames =
        leads && !landed.isEmpty() && outcome.copied().isEmpty()
            ? push(landed, recipients)
            : List.of();
    recent.add(position, outcome, recipients, frames, store);
    if (leads) {
      whereabouts.waking.onLanded(landed);
      catchUpSoon();
    }
  }

  /** Gives the frames. */
  private List<ByteString> push(List<Landed> landed, List<int[]> recipients) {
    List<Receipt> receipts =
        Receipts.sign(Lists.transform(landed, Landed::state), services.signer());
    Dispatch dispatch = new Dispatch(whereabouts);
    List<ByteString> frames = new ArrayList<>(landed.size());
    for (int i = 0; i < landed.size(); i++) {
      Landed each = landed.get(i);
      Receipt receipt = receipts.get(i);
      frames.add(
          Reads.delivery(each.previous(), each.entries(), receipt, receipt.head().index())
              .toByteString());
      if (!each.wraps().isEmpty()) {
        wrapPushes.addTo(dispatch, each.wraps(), each.state().access().members().keySet());
      }
      dispatch.add(frames.getLast(), recipients.get(i));
    }
    Runnable witnessed = services.trace().onApplied(Landed.traceKeys(landed));
    services.cluster().writeAfter(() -> sendLive(dispatch, landed.size(), witnessed));
    return frames;
  }

  private void sendLive(Dispatch dispatch, int changes, Runnable witnessed) {
    long now = services.scheduler().nanoTime();
    boolean toAll = now - positionsSentNanos > POSITION_NANOS;
    positionsSentNanos = toAll ? now : positionsSentNanos;
    long first = recent.stream().end();
    List<Follower> level = new ArrayList<>(followers.all());
    level.removeIf(it -> it.next != first);
    level.forEach(it -> it.behindSinceNanos = now);
    level.removeIf(it -> !hasRoom(it.gateway, followers.all().size()));
    for (Follower follower : level) {
      follower.next += changes;
      if (toAll || dispatch.concerns(follower.gateway)) {
        outlet.send(
            follower.gateway, dispatch.messageFor(follower.gateway, shard, position), witnessed);
      }
    }
  }

  /** What waits for the witnesses is for all who are being served, so each is charged a share. */
  private boolean hasRoom(String gateway, long served) {
    return services.cluster().unsentBytes(gateway) + outlet.replica().heldBytes() / served
        <= MOST_UNSENT_BYTES;
  }

  /** Answers at once, so that the gateway's sends wait for no push. */
  synchronized void follow(String gateway, Follow request) {
    // A closed shard may have gone over to a late backup, in which positions mean something else.
    boolean canGoOn =
        request.hasAfter()
            && request.getAfter() <= position
            && !services.cluster().mayHaveLostData(shard)
            && whereabouts.hasHadUsers(
                gateway); // If not, as after a cut, those who come will sync.
    OptionalLong next =
        canGoOn ? recent.stream().firstAfter(request.getAfter()) : OptionalLong.empty();
    if (next.isEmpty()) {
      skipToTheEnd(gateway);
      return;
    }
    followers.put(gateway, next.getAsLong(), services.scheduler().nanoTime());
    sendFollowing(gateway, request.getAfter(), true);
    catchUpSoon();
  }

  /** The gateway's devices must sync. */
  private void skipToTheEnd(String gateway) {
    followers.put(gateway, recent.stream().end(), services.scheduler().nanoTime());
    sendFollowing(gateway, position, false);
  }

  private void sendFollowing(String gateway, long from, boolean complete) {
    Following.Builder following = Following.newBuilder().setPosition(from).setComplete(complete);
    outlet.send(gateway, PeerMessage.newBuilder().setShard(shard).setFollowing(following).build());
  }

  private void catchUpSoon() {
    if (!catchingUp && followers.countBefore(recent.stream().end()) > 0) {
      catchingUp = true;
      catcher.schedule(this::catchUp, 0);
    }
  }

  private void catchUp() {
    Optional<Stretch> stretch = nextStretch();
    stretch.ifPresent(this::serve);
    synchronized (this) {
      // A busy shard applies more during every stretch, so it must wait for the last one.
      nextStretch().filter(it -> it.to() == recent.stream().end()).ifPresent(this::serve);
      catchingUp = followers.countBefore(recent.stream().end()) > 0;
      if (catchingUp) {
        catcher.schedule(this::catchUp, stretch.isPresent() ? 0 : FULL_LINK_NANOS);
      }
    }
  }

  private synchronized Optional<Stretch> nextStretch() {
    for (Follower follower : List.copyOf(followers.all())) {
      if (follower.next < recent.stream().start()) {
        skipToTheEnd(follower.gateway);
      }
    }
    long end = recent.stream().end();
    long behind = followers.countBefore(end);
    return followers.nextStretch(end, gateway -> hasRoom(gateway, behind));
  }

  private void serve(Stretch stretch) {
    withStore.accept(store -> serve(stretch, store));
  }

  private void serve(Stretch stretch, ChainStore store) {
    int[] gateways =
        stretch.due().stream().mapToInt(it -> whereabouts.numberOf(it.gateway)).toArray();
    List<Change> wanted = new ArrayList<>();
    List<int[]> recipients = new ArrayList<>();
    long next = stretch.from();
    long bytes = 0;
    List<Change> changes = recent.stream().slice(stretch.from(), stretch.to());
    // Not the changes' own lists, which lack those who first came online after them.
    Iterator<int[]> owed = recent.recipientsNow(changes, store).iterator();
    for (Change change : changes) {
      if (change.number != next || bytes >= STRETCH_BYTES) {
        break;
      }
      next++;
      int[] users = owed.next();
      if (Arrays.stream(users).anyMatch(user -> whereabouts.isOnAny(user, gateways))) {
        wanted.add(change);
        recipients.add(users);
        bytes += change.pushBytes();
      }
    }
    Dispatch dispatch = new Dispatch(whereabouts);
    List<ByteString> frames = recent.frames().of(wanted, store);
    for (int i = 0; i < frames.size(); i++) {
      dispatch.add(frames.get(i), recipients.get(i));
    }
    finish(stretch, next, dispatch);
  }

  private synchronized void finish(Stretch stretch, long next, Dispatch dispatch) {
    boolean isAll = next == recent.stream().end();
    Change unsent = isAll ? null : recent.stream().get(next);
    long through = isAll ? position : unsent == null ? 0 : unsent.position - 1;
    for (Follower follower : Iterables.filter(stretch.due(), followers::stillHas)) {
      follower.next = next;
      if (isAll || dispatch.concerns(follower.gateway)) {
        outlet.send(follower.gateway, dispatch.messageFor(follower.gateway, shard, through));
      }
      if (isAll) {
        long tookNanos = services.scheduler().nanoTime() - follower.behindSinceNanos;
        waits.record(tookNanos, TimeUnit.NANOSECONDS);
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

  synchronized void unfollow(String gateway) {
    followers.remove(gateway);
  }

  /** This replica no longer leads. */
  synchronized void dismissFollowers() {
    PeerMessage.Builder word = PeerMessage.newBuilder().setShard(shard);
    PeerMessage notLeading = word.setNotLeading(NotLeading.newBuilder()).build();
    followers.all().forEach(follower -> outlet.sendAtOnce(follower.gateway, notLeading));
    followers.all().clear();
  }
}

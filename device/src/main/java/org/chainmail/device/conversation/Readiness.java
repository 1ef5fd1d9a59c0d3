package org.chainmail.device.conversation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.chainmail.client.DeviceListener;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.link.RelayNodes;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.step.Listeners;
import org.chainmail.device.step.Steps;
import org.chainmail.device.syncing.ShardSync;

/** Holds those who wait for the device as a whole to reach some state. */
public final class Readiness {
  /** A connected device takes a step every few seconds, so after this long it has been asleep. */
  private static final long ASLEEP_MILLIS = 60_000;

  /** Long enough to take in what waited on its connection while it slept. */
  private static final long WAKING_MILLIS = 15_000;

  /** A node that has nothing to push speaks twice in this time. */
  private static final long LONGEST_SILENCE_MILLIS = 10_000;

  /** A shard that has not listed its conversations so long after connecting is taken to be down. */
  private static final long LISTING_MILLIS = 5000;

  private final Steps steps;
  private final Listeners listeners;
  private final RelayConnection relay;
  private final RelayNodes nodes;
  private final ShardSync sync;
  private final FirstFetch firstFetch;
  private final ActiveConversations conversations;
  private final List<Runnable> awaitingCluster = new ArrayList<>(0);
  private final List<Runnable> awaitingDial = new ArrayList<>(0);
  private final List<Runnable> awaitingCatchUp = new ArrayList<>(0);
  private final List<Runnable> awaitingOthersServed = new ArrayList<>(0);
  private final List<Runnable> awaitingLiveShards = new ArrayList<>(0);
  private long connectedAtMillis;

  /** How many shards there were when all were last asked for their lists. */
  private int shardsAsked;

  /** The same, for the last lists that have been taken in. */
  private int shardsListed;

  private boolean catchingUp;
  private boolean hasCaughtUp;
  private boolean owesListeners;
  private long steppedAtWallMillis;
  private long awakeAtMillis = Long.MIN_VALUE;

  public Readiness(
      Steps steps,
      Listeners listeners,
      RelayConnection relay,
      RelayNodes nodes,
      ShardSync sync,
      FirstFetch firstFetch,
      ActiveConversations conversations) {
    this.steps = steps;
    this.listeners = listeners;
    this.relay = relay;
    this.nodes = nodes;
    this.sync = sync;
    this.firstFetch = firstFetch;
    this.conversations = conversations;
  }

  public void whenClusterKnown(Runnable work) {
    // Shards may have been added since an offline device heard that all are closed.
    if (nodes.shards() > 0 && (relay.isOnline() || nodes.hasOpenShard())) {
      work.run();
    } else {
      awaitingCluster.add(work);
    }
  }

  /** Once the relay has greeted the device, or has been tried in vain. */
  public void whenDialled(Runnable then) {
    if (hasDialled()) {
      then.run();
    } else {
      awaitingDial.add(then);
    }
  }

  private boolean hasDialled() {
    return hasCaughtUp || relay.isOnline() || relay.isUnreachable();
  }

  public void whenCaughtUp(Runnable then) {
    conversations.stream().forEach(each -> each.gap.tryAfresh());
    awaitingCatchUp.add(then);
  }

  /** Once it has caught up by lists from after the newest shard was added. Gives their number. */
  void whenListedSinceGrowth(IntConsumer then) {
    if (hasCaughtUp && shardsListed == nodes.shards()) {
      then.accept(shardsListed);
      return;
    }
    if (shardsAsked != nodes.shards() && relay.isOnline()) {
      shardsAsked = nodes.shards();
      sync.onResync(List.of());
    }
    whenCaughtUp(() -> whenListedSinceGrowth(then));
  }

  /** For what must not wait for a shard that is down. */
  public void whenLiveShardsAreCaughtUp(Runnable then) {
    conversations.stream().forEach(each -> each.gap.tryAfresh());
    awaitingLiveShards.add(then);
    steps.task(() -> {}).in(LISTING_MILLIS); // It is checked at the end of a step.
  }

  boolean seemsDown(int shard) {
    return hasHadTimeToList() && !sync.isSynced(shard);
  }

  private boolean hasHadTimeToList() {
    return relay.isOnline() && steps.nowMillis() - connectedAtMillis >= LISTING_MILLIS;
  }

  private boolean areLiveShardsCaughtUp() {
    return hasHadTimeToList()
        && firstFetch.waiting() == 0
        && conversations.stream()
            .noneMatch(it -> it.isCatchingUp() && sync.isSynced(it.state.id().shard()));
  }

  public void whenOthersAreServed(Runnable then) {
    awaitingOthersServed.add(then);
  }

  /** Then new chores would keep a device from closing. */
  public boolean awaitsOthersServed() {
    return !awaitingOthersServed.isEmpty();
  }

  /** Whether it has done so at any time since the device was opened. */
  public boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  /** Whether it is connected, and has taken in all that the relay listed. */
  public boolean isCaughtUp() {
    return relay.isOnline() && hasCaughtUp && !catchingUp;
  }

  /** Whether it is caught up, by a connection that has not died unnoticed, as in its sleep. */
  public boolean isUpToDate() {
    return isCaughtUp() && isListening() && relay.silentMillis() < LONGEST_SILENCE_MILLIS;
  }

  /** Whether what the relay pushes now was saved just now, and not while the device was away. */
  public boolean isListening() {
    return !catchingUp && !hasSlept() && steps.nowMillis() >= awakeAtMillis;
  }

  /** By the wall clock, because the monotonic one stops while some devices sleep. */
  private boolean hasSlept() {
    return steps.wallMillis() - steppedAtWallMillis > ASLEEP_MILLIS;
  }

  public boolean isWaiting() {
    return !awaitingCatchUp.isEmpty()
        || !awaitingLiveShards.isEmpty()
        || !awaitingCluster.isEmpty()
        || (catchingUp && relay.isOnline());
  }

  public void onConnected() {
    catchingUp = true;
    owesListeners = true;
    connectedAtMillis = steps.nowMillis();
    shardsAsked = nodes.shards();
    release(awaitingCluster);
  }

  /** At the end of every step. */
  public void check() {
    if (!awaitingDial.isEmpty() && hasDialled()) {
      release(awaitingDial);
    }
    if (!catchingUp && relay.isOnline() && hasSlept()) {
      awakeAtMillis = steps.nowMillis() + WAKING_MILLIS;
    }
    steppedAtWallMillis = steps.wallMillis();
    if ((owesListeners || !awaitingCatchUp.isEmpty())
        && sync.isComplete()
        && firstFetch.waiting() == 0
        && conversations.stream().noneMatch(ActiveConversation::isCatchingUp)) {
      // Readers fetch what they lack, so only listeners wait for what a join has skipped.
      if (owesListeners && conversations.stream().noneMatch(ActiveConversation::isAboutToTell)) {
        owesListeners = false;
        listeners.tell(DeviceListener::onCaughtUp);
      }
      catchingUp = false;
      hasCaughtUp = true;
      shardsListed = shardsAsked;
      release(awaitingCatchUp);
    }
    if (!awaitingLiveShards.isEmpty() && (hasCaughtUp || areLiveShardsCaughtUp())) {
      release(awaitingLiveShards);
    }
    if (!awaitingOthersServed.isEmpty()) {
      conversations.stream().forEach(each -> each.outboxInUse().ifPresent(Outbox::hurryChores));
    }
    if (!awaitingOthersServed.isEmpty()
        && (!relay.isOnline()
            || conversations.stream().noneMatch(ActiveConversation::isServingOthers))) {
      release(awaitingOthersServed);
    }
  }

  private static void release(List<Runnable> waiting) {
    List<Runnable> ready = List.copyOf(waiting);
    waiting.clear();
    ready.forEach(Runnable::run);
  }
}

package org.chainmail.device.conversation;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.DeviceListener;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.link.RelayNodes;
import org.chainmail.device.step.Listeners;
import org.chainmail.device.syncing.ShardSync;

/** Holds those who wait for the device as a whole to reach some state. */
public final class Readiness {
  private final Listeners listeners;
  private final RelayConnection relay;
  private final RelayNodes nodes;
  private final ShardSync sync;
  private final FirstFetch firstFetch;
  private final ActiveConversations conversations;
  private final List<Runnable> awaitingCluster = new ArrayList<>(0);
  private final List<Runnable> awaitingCatchUp = new ArrayList<>(0);
  private final List<Runnable> awaitingOthersServed = new ArrayList<>(0);
  private boolean catchingUp;
  private boolean hasCaughtUp;

  public Readiness(
      Listeners listeners,
      RelayConnection relay,
      RelayNodes nodes,
      ShardSync sync,
      FirstFetch firstFetch,
      ActiveConversations conversations) {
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

  public void whenCaughtUp(Runnable then) {
    awaitingCatchUp.add(then);
  }

  public void whenOthersAreServed(Runnable then) {
    awaitingOthersServed.add(then);
  }

  /** Whether it has done so at any time since the device was opened. */
  public boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  public boolean isWaiting() {
    return !awaitingCatchUp.isEmpty()
        || !awaitingCluster.isEmpty()
        || (catchingUp && relay.isOnline());
  }

  public void onConnected() {
    catchingUp = true;
    release(awaitingCluster);
  }

  /** At the end of every step. */
  public void check() {
    if ((catchingUp || !awaitingCatchUp.isEmpty())
        && sync.isComplete()
        && firstFetch.waiting() == 0
        && conversations.stream().noneMatch(ActiveConversation::isCatchingUp)) {
      if (catchingUp) {
        listeners.tell(DeviceListener::onCaughtUp);
      }
      catchingUp = false;
      hasCaughtUp = true;
      release(awaitingCatchUp);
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

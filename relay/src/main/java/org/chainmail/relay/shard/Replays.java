package org.chainmail.relay.shard;

import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.Following;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.timing.Timings;
import org.chainmail.wire.relay.RelayFrame;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends gateways the pushes that they missed. One thread reads and signs each change once for all
 * who wait for it, so a crowd takes at most one core from the live traffic. Thread-safe.
 */
final class Replays {
  private static final Logger LOG = LoggerFactory.getLogger(Replays.class);

  private static final long BATCH_BYTES = 64 << 10;
  private static final int BATCH_CHANGES = 1024;
  private static final long MOST_UNSENT_BYTES = 32 << 20;
  private static final long WORTH_A_LINE_NANOS = 200_000_000;

  /** Pushing the last entry is enough: a device that lacks earlier ones reads them. */
  record Change(
      long position, ConversationId conversation, long index, List<UserId> removed, long atNanos) {}

  /**
   * What one gateway missed, up to the position from which it is pushed to again.
   *
   * @param first how many changes this replica had applied before these
   */
  record Missed(String gateway, long first, List<Change> changes, long position, long sinceNanos) {
    private long end() {
      return first + changes.size();
    }
  }

  private final int shard;
  private final ShardServices services;
  private final Outlet outlet;
  private final Whereabouts whereabouts;
  private final Timer waits;
  private final Map<String, Missed> owed = new LinkedHashMap<>();
  private boolean working;

  Replays(int shard, ShardServices services, Outlet outlet, Whereabouts whereabouts) {
    this.shard = shard;
    this.services = services;
    this.outlet = outlet;
    this.whereabouts = whereabouts;
    waits = Timings.queueWait(services.meters(), "replays");
  }

  /** A gateway that asks again has only grown impatient, and keeps its progress. */
  synchronized void owe(Missed missed) {
    if (owed.putIfAbsent(missed.gateway, missed) == null && missed.changes.isEmpty()) {
      finish(missed, true);
    }
  }

  /** The gateway's devices must sync instead. */
  synchronized void decline(String gateway, long position) {
    owed.remove(gateway);
    sendFollowing(gateway, position, false);
  }

  synchronized void cancel(String gateway) {
    owed.remove(gateway);
  }

  /** What is read from now on may be of commits that no witness has heard of. */
  synchronized void cancelAll() {
    owed.clear();
  }

  /** Reads the disk until nothing is owed, unless another thread is doing so. */
  void pay(ChainStore store) {
    for (List<Missed> waiting = beginPass(); !waiting.isEmpty(); waiting = beginPass()) {
      try {
        pass(waiting, store);
      } catch (RuntimeException e) {
        waiting.forEach(missed -> finish(missed, false));
        throw e;
      } finally {
        endPass();
      }
    }
  }

  private synchronized List<Missed> beginPass() {
    List<Missed> waiting = working ? List.of() : new ArrayList<>(owed.values());
    working |= !waiting.isEmpty();
    return waiting;
  }

  private synchronized void endPass() {
    working = false;
  }

  private void pass(List<Missed> waiting, ChainStore store) {
    Audiences audiences = new Audiences(whereabouts);
    Reads reads = new Reads(store, services.signer());
    for (long next = 0; dropSettled(waiting, next); ) {
      long start = Math.max(next, waiting.stream().mapToLong(Missed::first).min().orElseThrow());
      List<Missed> due = waiting.stream().filter(missed -> missed.first <= start).toList();
      int[] gateways = due.stream().mapToInt(it -> whereabouts.numberOf(it.gateway)).toArray();
      // A batch ends wherever some gateway's share begins or ends.
      long end = start + BATCH_CHANGES;
      for (Missed missed : waiting) {
        end = Math.min(end, missed.first > start ? missed.first : missed.end());
      }
      Dispatch dispatch = new Dispatch(whereabouts);
      next = start;
      for (long bytes = 0; bytes < BATCH_BYTES && next < end; next++) {
        Change change = due.getFirst().changes.get((int) (next - due.getFirst().first));
        ChainState state = store.chain(change.conversation).state();
        List<Whereabouts.User> recipients = audiences.of(state, change.removed);
        if (isAnyOn(recipients, gateways)) {
          RelayFrame delivery = reads.delivery(state, change.index, 1, change.index);
          dispatch.add(delivery.toByteString(), recipients);
          bytes += delivery.getSerializedSize();
        }
      }
      for (Missed missed : due) {
        if (dispatch.concerns(missed.gateway) && isOwed(missed)) {
          outlet.send(missed.gateway, dispatch.messageFor(missed.gateway, shard, 0));
        }
      }
    }
  }

  private static boolean isAnyOn(List<Whereabouts.User> users, int[] gateways) {
    for (Whereabouts.User user : users) {
      for (int gateway : gateways) {
        if (user.isOn(gateway)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Gives whether any are left. */
  private boolean dropSettled(List<Missed> waiting, long sentBefore) {
    for (Missed missed : waiting) {
      if (missed.end() <= sentBefore) {
        finish(missed, true);
      } else if (outlet.unsentBytes(missed.gateway) > MOST_UNSENT_BYTES) {
        finish(missed, false); // Overflowing the link would only start the replay again.
      }
    }
    waiting.removeIf(missed -> !isOwed(missed));
    return !waiting.isEmpty();
  }

  @SuppressWarnings("ReferenceEquality") // An equal one came over a later link.
  private synchronized boolean isOwed(Missed missed) {
    return owed.get(missed.gateway) == missed;
  }

  private synchronized void finish(Missed missed, boolean complete) {
    if (!isOwed(missed)) {
      return;
    }
    owed.remove(missed.gateway);
    sendFollowing(missed.gateway, missed.position, complete);
    long tookNanos = services.scheduler().nanoTime() - missed.sinceNanos;
    waits.record(tookNanos, TimeUnit.NANOSECONDS);
    if (tookNanos > WORTH_A_LINE_NANOS) {
      LOG.info(
          "Devices of {} in shard {} waited {} ms for a replay of {} changes",
          missed.gateway,
          shard,
          TimeUnit.NANOSECONDS.toMillis(tookNanos),
          missed.changes.size());
    }
  }

  private void sendFollowing(String gateway, long position, boolean complete) {
    PeerMessage.Builder message = PeerMessage.newBuilder().setShard(shard);
    message.setFollowing(Following.newBuilder().setPosition(position).setComplete(complete));
    outlet.send(gateway, message.build());
  }
}

package org.chainmail.relay.lodging;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.netty.channel.EventLoop;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.chainmail.consensus.keeping.Keepers.Needs;
import org.chainmail.consensus.peer.Panel;
import org.jspecify.annotations.Nullable;

/**
 * Sends each errand to as few witnesses as will do, the quickest first, and to the rest if those
 * are late. For one event loop.
 */
final class Errands {
  private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long ASK_ALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final WitnessLinks links;

  /** With {@link #waitedNanos} as it was when each began. */
  private final Map<Errand, Long> open = new LinkedHashMap<>();

  private final Table<Needs, Panel, Quorum> quorums = HashBasedTable.create();
  private @Nullable Reach surveyed;
  private @Nullable Future<?> timer;
  private long waitedNanos;

  Errands(EventLoop loop, WitnessLinks links) {
    this.loop = loop;
    this.links = links;
  }

  void start(List<Errand> errands) {
    errands.forEach(errand -> open.put(errand, waitedNanos));
    errands.forEach(this::sendToQuickest);
    settle(errands);
  }

  void close() {
    List.copyOf(open.keySet()).forEach(errand -> finish(errand, false));
  }

  void settleAll() {
    settle(open.keySet());
  }

  void settle(Collection<? extends Errand> some) {
    for (Errand errand : List.copyOf(some)) {
      if (open.containsKey(errand)) {
        settle(errand);
      }
    }
    watchTheOldest();
  }

  /** Tries others in place of one that has refused. */
  void onRefused(Collection<? extends Errand> some) {
    List.copyOf(some).forEach(this::sendToQuickest);
    settle(some);
  }

  private void settle(Errand errand) {
    Quorum quorum = quorumOf(errand);
    BitSet keepers = new BitSet();
    BitSet hoped = new BitSet();
    for (int at = 0; at < quorum.links().size(); at++) {
      WitnessLink link = quorum.links().get(at);
      keepers.set(at, errand.isKeptBy(link));
      hoped.set(at, keepers.get(at) || mayYetKeep(link, errand));
    }
    if (quorum.areEnough(keepers)) {
      finish(errand, true);
    } else if (!quorum.areEnough(hoped)) {
      finish(errand, false);
    }
  }

  private static boolean mayYetKeep(WitnessLink link, Errand errand) {
    return link.isLive() && !errand.isRefusedBy(link);
  }

  @SuppressWarnings("ReferenceEquality") // Each change of the links makes a new one.
  private Quorum quorumOf(Errand errand) {
    if (surveyed != links.reach()) {
      surveyed = links.reach();
      quorums.clear();
    }
    Quorum known = quorums.get(errand.needs(), errand.panel());
    if (known == null) {
      known = new Quorum(links.reach(errand.panel()), errand.panel(), errand.needs(), links.all());
      quorums.put(errand.needs(), errand.panel(), known);
    }
    return known;
  }

  private void finish(Errand errand, boolean kept) {
    open.remove(errand);
    errand.finish(kept);
  }

  private void sendToQuickest(Errand errand) {
    Quorum quorum = quorumOf(errand);
    List<WitnessLink> counted = quorum.links();
    long nowNanos = System.nanoTime();
    BitSet chosen = new BitSet();
    while (!quorum.areEnough(chosen)) {
      int quickest = -1;
      long quickestNanos = Long.MAX_VALUE;
      for (int at = 0; at < counted.size(); at++) {
        long nanos = counted.get(at).expectedNanos(nowNanos);
        if (nanos < quickestNanos && !chosen.get(at) && mayYetKeep(counted.get(at), errand)) {
          quickest = at;
          quickestNanos = nanos;
        }
      }
      if (quickest < 0) {
        return;
      }
      chosen.set(quickest);
      errand.sendTo(counted.get(quickest));
    }
  }

  private void watchTheOldest() {
    if (open.isEmpty() && timer != null) {
      timer.cancel(false);
      timer = null;
    } else if (!open.isEmpty() && timer == null) {
      timer = loop.schedule(this::onStillWaiting, REVIEW_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void onStillWaiting() {
    timer = null;
    waitedNanos += REVIEW_NANOS;
    open.forEach(
        (errand, sinceNanos) -> {
          if (waitedNanos - sinceNanos >= ASK_ALL_NANOS) {
            quorumOf(errand).links().forEach(errand::sendTo);
          } else {
            sendToQuickest(errand); // One that is late has fallen behind the next in that order.
          }
        });
    settleAll();
  }
}

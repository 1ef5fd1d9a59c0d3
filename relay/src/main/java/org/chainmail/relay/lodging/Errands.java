package org.chainmail.relay.lodging;

import com.google.common.collect.Sets;
import io.netty.channel.EventLoop;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.chainmail.consensus.keeping.Keepers.Needs;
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
    Reach reach = links.reach(errand.panel());
    Set<String> keepers = new HashSet<>();
    Set<String> hoped = new HashSet<>();
    for (WitnessLink link : links.all()) {
      // Until it is heard, its address may lead to another witness.
      if (link.isHeard() && counts(link, errand, reach)) {
        if (errand.isKeptBy(link)) {
          keepers.add(link.address());
        } else if (reach.live().contains(link.address()) && !errand.isRefusedBy(link)) {
          hoped.add(link.address());
        }
      }
    }
    if (areEnough(keepers, errand, reach)) {
      finish(errand, true);
    } else if (!areEnough(Sets.union(keepers, hoped), errand, reach)) {
      finish(errand, false);
    }
  }

  private void finish(Errand errand, boolean kept) {
    open.remove(errand);
    errand.finish(kept);
  }

  private static boolean counts(WitnessLink link, Errand errand, Reach reach) {
    return errand.needs() == Needs.ALL || reach.isAmong(link.address(), errand.panel());
  }

  private static boolean areEnough(Set<String> keepers, Errand errand, Reach reach) {
    return errand.needs() == Needs.ALL
        ? reach.areEnoughForRestart(keepers, errand.panel())
        : reach.areEnoughForReceipt(keepers, errand.panel());
  }

  private void sendToQuickest(Errand errand) {
    Reach reach = links.reach(errand.panel());
    long nowNanos = System.nanoTime();
    List<WitnessLink> sorted =
        links.all().stream()
            .filter(
                link -> link.isLive() && counts(link, errand, reach) && !errand.isRefusedBy(link))
            .sorted(Comparator.comparingLong(link -> link.expectedNanos(nowNanos)))
            .toList();
    Set<String> chosen = new HashSet<>();
    for (WitnessLink link : sorted) {
      if (areEnough(chosen, errand, reach)) {
        return;
      }
      chosen.add(link.address());
      errand.sendTo(link);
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
            Reach reach = links.reach(errand.panel());
            links.all().stream()
                .filter(link -> counts(link, errand, reach))
                .forEach(errand::sendTo);
          } else {
            sendToQuickest(errand); // One that is late has fallen behind the next in that order.
          }
        });
    settleAll();
  }
}

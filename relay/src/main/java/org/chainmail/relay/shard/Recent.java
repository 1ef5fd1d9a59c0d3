package org.chainmail.relay.shard;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Head;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.Landed;
import org.chainmail.relay.store.Saved;
import org.chainmail.relay.store.StoredEntries;
import org.chainmail.relay.store.Transaction;

/** What a replica remembers of the commands that it has lately applied, whether or not it leads. */
final class Recent {
  /** Longer than it takes to replace a leader that has failed. */
  private static final long LEGACY_NANOS = 20_000_000_000L;

  private static final int MOST_LEGACY_CHANGES = 65_536;

  private record Addressed(Saved saved, int[] recipients) {}

  private final Scheduler scheduler;
  private final Whereabouts whereabouts;
  private final Audiences audiences;
  private final Audiences presentAudiences;
  private final ShardStream stream;
  private final Trails trails;
  private final PushFrames frames;
  private final RecentChanges changes;

  /** The stream and the frames may each take so many bytes. */
  Recent(ShardServices services, Whereabouts whereabouts, LongSupplier mostBytes) {
    scheduler = services.scheduler();
    this.whereabouts = whereabouts;
    audiences = new Audiences(whereabouts);
    presentAudiences = new Audiences(whereabouts);
    stream = new ShardStream(mostBytes);
    trails = new Trails(stream, whereabouts);
    frames = new PushFrames(services.signer(), mostBytes);
    changes = new RecentChanges(scheduler::nanoTime);
  }

  ShardStream stream() {
    return stream;
  }

  Trails trails() {
    return trails;
  }

  PushFrames frames() {
    return frames;
  }

  RecentChanges changes() {
    return changes;
  }

  void restartAt(long position) {
    changes.restart();
    trails.restartAt(position);
    frames.forgetBefore(stream.end());
  }

  /** For the thread that applies. */
  List<int[]> recipientsOf(List<Landed> landed) {
    return audiences.ofLanded(landed);
  }

  /**
   * For the thread that serves gateways which are behind. A member who has been removed since is
   * left out, and is owed the removal.
   */
  List<int[]> recipientsNow(List<Change> changes, ChainStore store) {
    List<int[]> owed =
        presentAudiences.ofStored(Lists.transform(changes, it -> it.conversation), store);
    for (int i = 0; i < changes.size(); i++) {
      if (!changes.get(i).removed.isEmpty()) {
        int[] all = Ints.concat(owed.get(i), whereabouts.find(changes.get(i).removed));
        owed.set(i, Arrays.stream(all).distinct().toArray());
      }
    }
    return owed;
  }

  /**
   * For the thread that applies, before the next command.
   *
   * @param recipients of the outcome's landed runs
   * @param pushed their frames, or none if they were not pushed
   */
  void add(
      long position,
      Transaction.Outcome outcome,
      List<int[]> recipients,
      List<ByteString> pushed,
      ChainStore store) {
    List<Addressed> all = new ArrayList<>(recipients.size() + outcome.copied().size());
    for (int i = 0; i < recipients.size(); i++) {
      all.add(new Addressed(outcome.landed().get(i).saved(), recipients.get(i)));
    }
    // Whoever joined or left later in the same command is among the unsettled.
    List<int[]> members =
        audiences.ofStored(Lists.transform(outcome.copied(), Saved::conversation), store);
    for (int i = 0; i < members.size(); i++) {
      all.add(new Addressed(outcome.copied().get(i), members.get(i)));
    }
    if (!recipients.isEmpty() && !outcome.copied().isEmpty()) {
      all.sort(Comparator.comparingLong(each -> each.saved.first()));
    }
    long number = stream.end();
    long now = scheduler.nanoTime();
    List<Change> changes = new ArrayList<>(all.size());
    for (Addressed each : all) {
      changes.add(new Change(number++, position, now, each.saved, each.recipients.length));
    }
    if (!outcome.erased().isEmpty()) {
      frames.forgetBefore(number);
    }
    for (int i = 0; i < pushed.size(); i++) {
      frames.keep(changes.get(i), pushed.get(i));
    }
    trails.onApplied(
        changes, all.stream().map(Addressed::recipients).toList(), outcome.unsettled());
  }

  /** The last entry of each run that was applied from shortly before a time. Reads the disk. */
  void readLegacy(ChainStore store, long tookOverNanos, ObjLongConsumer<Landed> taker) {
    long end = stream.end();
    for (Change each : stream.slice(end - MOST_LEGACY_CHANGES, end).reversed()) {
      long ageNanos = tookOverNanos - each.atNanos;
      if (ageNanos >= 0 && ageNanos < LEGACY_NANOS) {
        ChainState state = store.chain(each.conversation).state();
        StoredEntries entries = store.entries(each.conversation);
        Head previous = new Head(each.last - 1, entries.hashBefore(each.last));
        List<ByteString> last = List.of(entries.served(state, each.last));
        taker.accept(new Landed(previous, last, state, List.of(), List.of()), each.atNanos);
      }
    }
  }
}

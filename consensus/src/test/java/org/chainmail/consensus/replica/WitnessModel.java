package org.chainmail.consensus.replica;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;

/**
 * Every execution of a shard and its witnesses in which the shard goes back in time once. {@link
 * RaftModel} shows that the replicas act as one committed log until a majority go back, so here
 * they are one. Witnesses are numbers. Any link may break, and any answer may be lost.
 */
final class WitnessModel {
  private static final int MOST_ENTRIES = 3;
  private static final int MOST_TERMS = 2;

  enum Rollback {
    DISKS,
    DISKS_AND_ONE_WITNESS,
    MEMORY
  }

  /**
   * What is put to the test.
   *
   * @param enoughForReceipt given the witnesses that keep the position
   * @param enoughForRestart given those that have been heard
   */
  record Rules(
      int witnesses,
      Predicate<Set<Integer>> enoughForReceipt,
      Predicate<Set<Integer>> enoughForRestart,
      boolean checksums) {}

  /** An entry is its own checksum: 0 if it was made before the rollback, and 1 if after. */
  private record Shard(
      List<Integer> log, int term, boolean serving, Set<Integer> linked, Set<Position> told) {
    Position end() {
      return Positions.of(term, log.size());
    }

    Shard restarted() {
      return new Shard(log, term, false, Set.of(), Set.of());
    }

    Shard unlinked() {
      return new Shard(log, term, serving, Set.of(), told);
    }

    boolean isRefuted() {
      return told.stream().anyMatch(word -> !Positions.holds(end(), word) || isRivalOf(word));
    }

    private boolean isRivalOf(Position word) {
      return word.getIndex() > 0
          && WitnessRule.isRival(end(), OptionalInt.of(log.get((int) word.getIndex() - 1)), word);
    }
  }

  private record World(
      Shard shard,
      List<Position> words,
      List<Integer> receipted,
      Optional<Shard> snapshot,
      boolean wentBack) {
    World with(Shard changed) {
      return new World(changed, words, receipted, snapshot, wentBack);
    }
  }

  private final Rules rules;
  private final Rollback rollback;
  private final Set<World> reached = new HashSet<>();
  private final Queue<World> frontier = new ArrayDeque<>();
  private Optional<String> violation = Optional.empty();

  WitnessModel(Rules rules, Rollback rollback) {
    this.rules = rules;
    this.rollback = rollback;
  }

  RaftModel.Result explore() {
    Shard empty = new Shard(List.of(), 1, true, Set.of(), Set.of());
    List<Position> words = Collections.nCopies(rules.witnesses, Positions.START);
    reach(new World(empty, words, List.of(), Optional.empty(), false));
    while (violation.isEmpty() && !frontier.isEmpty()) {
      step(frontier.remove());
    }
    return new RaftModel.Result(reached.size(), violation);
  }

  private void step(World world) {
    Shard shard = world.shard;
    if (shard.isRefuted() && !world.wentBack) {
      violation = Optional.of("an honest shard was closed in " + world);
    }
    reach(world.with(shard.restarted()));
    reach(world.with(shard.unlinked()));
    for (int witness = 0; witness < rules.witnesses; witness++) {
      hear(world, witness);
    }
    if (!world.wentBack) {
      snapshotOrGoBack(world);
    }
    if (shard.serving) {
      grow(world);
      Sets.powerSet(shard.linked).forEach(keepers -> lodge(world, keepers));
    } else if (rules.enoughForRestart.test(shard.linked) && !shard.isRefuted()) {
      reach(world.with(new Shard(shard.log, shard.term, true, shard.linked, shard.told)));
    }
  }

  private void hear(World world, int witness) {
    Shard shard = world.shard;
    Position word = world.words.get(witness);
    // A word that the log holds can never refute it, and would only multiply the states.
    boolean matters = new Shard(shard.log, shard.term, true, Set.of(), Set.of(word)).isRefuted();
    Set<Position> told = matters ? plus(shard.told, word) : shard.told;
    reach(
        world.with(
            new Shard(shard.log, shard.term, shard.serving, plus(shard.linked, witness), told)));
  }

  /** Raft goes on whether or not any witness hears of it. */
  private void grow(World world) {
    Shard shard = world.shard;
    if (shard.log.size() < MOST_ENTRIES) {
      var longer = ImmutableList.<Integer>builder().addAll(shard.log).add(world.wentBack ? 1 : 0);
      reach(world.with(new Shard(longer.build(), shard.term, true, shard.linked, shard.told)));
    }
    if (shard.term < MOST_TERMS) {
      reach(world.with(new Shard(shard.log, shard.term + 1, true, shard.linked, shard.told)));
    }
  }

  /** A push, a read, a replay and a repeat are alike: each may show all that has been applied. */
  private void lodge(World world, Set<Integer> keepers) {
    Shard shard = world.shard;
    if (shard.log.isEmpty() || shard.isRefuted()) {
      return;
    }
    Position word =
        rules.checksums
            ? shard.end().toBuilder().setChecksum(shard.log.getLast()).build()
            : shard.end();
    List<Position> words = new ArrayList<>(world.words);
    keepers.forEach(witness -> words.set(witness, word));
    reach(new World(shard, words, world.receipted, world.snapshot, world.wentBack));
    if (rules.enoughForReceipt.test(keepers)) {
      int shared = Math.min(shard.log.size(), world.receipted.size());
      if (!shard.log.subList(0, shared).equals(world.receipted.subList(0, shared))) {
        violation = Optional.of("an index was given out twice in " + world);
      }
      List<Integer> receipted = shared < shard.log.size() ? shard.log : world.receipted;
      reach(new World(shard, words, receipted, world.snapshot, world.wentBack));
    }
  }

  private void snapshotOrGoBack(World world) {
    if (world.snapshot.isEmpty()) {
      Shard image = rollback == Rollback.MEMORY ? world.shard.unlinked() : world.shard.restarted();
      reach(new World(world.shard, world.words, world.receipted, Optional.of(image), false));
      return;
    }
    List<Position> words = new ArrayList<>(world.words);
    if (rollback == Rollback.DISKS_AND_ONE_WITNESS) {
      words.set(0, Positions.START);
    }
    reach(new World(world.snapshot.get(), words, world.receipted, Optional.empty(), true));
  }

  private void reach(World world) {
    if (reached.add(world)) {
      frontier.add(world);
    }
  }

  private static <T> Set<T> plus(Set<T> set, T item) {
    return ImmutableSet.<T>builder().addAll(set).add(item).build();
  }
}

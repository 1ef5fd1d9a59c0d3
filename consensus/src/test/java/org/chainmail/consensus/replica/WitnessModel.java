package org.chainmail.consensus.replica;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;

/**
 * Every execution of a shard and its witnesses in which the shard goes back in time once. {@link
 * RaftModel} shows that the replicas act as one committed log until a majority go back, so here
 * they are one. Witnesses are numbers. Any link may break, and any answer may be lost. If there are
 * two lists of witnesses, the shard goes by either at any moment, as its nodes learn at their own
 * pace.
 */
final class WitnessModel {
  private static final int MOST_ENTRIES = 3;
  private static final int MOST_TERMS = 2;
  private static final int CHANGE = 2;
  private static final Word NOTHING = new Word(Positions.START, Positions.START);

  enum Rollback {
    DISKS,
    DISKS_AND_ONE_WITNESS,
    MEMORY,
    MEMORY_AND_ONE_WITNESS;

    boolean resumes() {
      return this == MEMORY || this == MEMORY_AND_ONE_WITNESS;
    }

    boolean emptiesAWitness() {
      return this == DISKS_AND_ONE_WITNESS || this == MEMORY_AND_ONE_WITNESS;
    }
  }

  interface Enough {
    boolean test(Set<String> witnesses, Panel panel, List<String> listed);
  }

  /** What the product does not do. */
  enum Flaw {
    NO_CHECKSUMS,
    LODGES_BEFORE_THE_COMMIT,
    CHANGES_WITHOUT_THE_FORMER_PANEL,
    LODGES_NO_CHANGE,
    IGNORES_LOST_LINKS,
    HEARS_ANY_TWO_AFTER_LOST_LINKS,
    HEARS_ONE_THAT_RAN_ON,
    TAKES_ITS_LIST_FOR_THE_LATEST
  }

  /**
   * What is put to the test.
   *
   * @param panels the first holds at the start, and the leader may change to the next
   * @param enoughForReceipt given the witnesses that keep the position
   * @param enoughForRestart given those that have been heard
   */
  record Rules(
      List<List<String>> lists,
      List<List<String>> panels,
      Enough enoughForReceipt,
      Enough enoughForRestart,
      Set<Flaw> flaws) {}

  private record Word(Position position, Position change) {}

  /**
   * An entry is its own checksum: 0 if it was made before the rollback, 1 if after, and 2 or 3 for
   * the change of panel.
   *
   * @param applied the panel as the replica has stored it
   * @param change the furthest that it has been told of
   */
  private record Shard(
      List<Integer> log,
      int term,
      boolean serving,
      Set<String> linked,
      Set<Position> told,
      Panel applied,
      Position change) {
    Shard with(List<Integer> newLog, int newTerm, Panel panel) {
      return new Shard(newLog, newTerm, true, linked, told, panel, Positions.START);
    }

    /** 0 if there is none. */
    int indexOfChange() {
      return Iterables.indexOf(log, entry -> entry >= CHANGE) + 1;
    }

    Position end() {
      return Positions.of(term, log.size());
    }

    Shard restarted() {
      return new Shard(log, term, false, Set.of(), Set.of(), applied, Positions.START);
    }

    Shard unlinked() {
      return new Shard(log, term, serving, Set.of(), told, applied, change);
    }

    boolean isRefuted() {
      return told.stream().anyMatch(this::isRefutedBy);
    }

    boolean isRefutedBy(Position word) {
      return WitnessRule.lacks(end(), word) || isRivalOf(word);
    }

    private boolean isRivalOf(Position word) {
      return word.getIndex() > 0
          && WitnessRule.isRival(end(), OptionalInt.of(log.get((int) word.getIndex() - 1)), word);
    }
  }

  private record World(
      Shard shard,
      List<Word> words,
      List<Integer> receipted,
      Optional<Shard> snapshot,
      boolean wentBack) {
    World with(Shard changed) {
      return new World(changed, words, receipted, snapshot, wentBack);
    }
  }

  private final Rules rules;
  private final Set<String> witnesses;
  private final Rollback rollback;
  private final Set<World> reached = new HashSet<>();
  private final Queue<World> frontier = new ArrayDeque<>();
  private Optional<String> violation = Optional.empty();

  WitnessModel(Rules rules, Rollback rollback) {
    this.rules = rules;
    this.witnesses = ImmutableSet.copyOf(Iterables.concat(rules.lists));
    this.rollback = rollback;
  }

  RaftModel.Result explore() {
    Panel first = Panel.newBuilder().addAllMembers(rules.panels.getFirst()).build();
    Shard empty = new Shard(List.of(), 1, true, Set.of(), Set.of(), first, Positions.START);
    List<Word> words = Collections.nCopies(witnesses.size(), NOTHING);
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
    witnesses.forEach(witness -> hear(world, witness));
    if (!world.wentBack) {
      snapshotOrGoBack(world);
    }
    if (!shard.serving) {
      Panel panel = WitnessRule.unlessReplaced(shard.applied, List.of(shard.change));
      if (isEnough(rules.enoughForRestart, shard.linked, panel) && !shard.isRefuted()) {
        reach(world.with(shard.with(shard.log, shard.term, shard.applied)));
      }
    } else if (shard.indexOfChange() > shard.applied.getIndex()) {
      applyChange(world);
    } else {
      grow(world);
      Sets.powerSet(shard.linked).forEach(keepers -> lodge(world, keepers));
    }
  }

  private boolean isEnough(Enough rule, Set<String> some, Panel panel) {
    return IntStream.range(0, rules.lists.size())
        .boxed()
        .flatMap(edition -> counted(edition, panel).stream())
        .anyMatch(listed -> rule.test(Sets.filter(some, listed::contains), panel, listed));
  }

  /** Empty if a node with that edition of the list must wait for the authority's. */
  private Optional<List<String>> counted(int edition, Panel panel) {
    List<String> listed = rules.lists.get(edition);
    if (edition == rules.lists.size() - 1
        || rules.flaws.contains(Flaw.TAKES_ITS_LIST_FOR_THE_LATEST)) {
      return Optional.of(listed);
    }
    Iterable<String> seen = Iterables.concat(rules.lists.subList(0, edition + 1));
    Stream<String> strangers =
        panel.getMembersList().stream().filter(member -> !Iterables.contains(seen, member));
    return Optional.of(Stream.concat(listed.stream(), strangers).toList())
        .filter(_ -> !panel.equals(WitnessRule.UNKNOWN));
  }

  private void applyChange(World world) {
    Shard shard = world.shard;
    Panel.Builder next =
        Panel.newBuilder().addAllMembers(rules.panels.getLast()).setIndex(shard.indexOfChange());
    if (!rules.flaws.contains(Flaw.CHANGES_WITHOUT_THE_FORMER_PANEL)) {
      next.addAllFormer(shard.applied.getMembersList());
    }
    reach(world.with(shard.with(shard.log, shard.term, next.build())));
  }

  private void hear(World world, String witness) {
    Shard shard = world.shard;
    Word word = world.words.get(Integer.parseInt(witness));
    // A word that the log holds can never refute it, and would only multiply the states.
    Set<Position> told =
        shard.isRefutedBy(word.position) ? plus(shard.told, word.position) : shard.told;
    Position change = shard.serving ? Positions.START : Positions.max(shard.change, word.change);
    reach(
        world.with(
            new Shard(
                shard.log,
                shard.term,
                shard.serving,
                plus(shard.linked, witness),
                told,
                shard.applied,
                change)));
  }

  /** Raft goes on whether or not any witness hears of it. */
  private void grow(World world) {
    Shard shard = world.shard;
    int entry = world.wentBack ? 1 : 0;
    append(world, entry);
    if (rules.panels.size() > 1) {
      if (shard.indexOfChange() == 0) {
        append(world, CHANGE + entry);
      }
    } else if (shard.term < MOST_TERMS) { // Both at once would take too long.
      reach(world.with(shard.with(shard.log, shard.term + 1, shard.applied)));
    }
  }

  private void append(World world, int entry) {
    Shard shard = world.shard;
    if (shard.log.size() < MOST_ENTRIES) {
      var longer = ImmutableList.<Integer>builder().addAll(shard.log).add(entry);
      reach(world.with(shard.with(longer.build(), shard.term, shard.applied)));
    }
  }

  /** A push, a read, a replay and a repeat are alike: each may show all that has been applied. */
  private void lodge(World world, Set<String> keepers) {
    Shard shard = world.shard;
    if (shard.log.isEmpty() || shard.isRefuted()) {
      return;
    }
    boolean changing =
        shard.applied.getFormerCount() > 0 && !rules.flaws.contains(Flaw.LODGES_NO_CHANGE);
    Position change = changing ? Positions.of(0, shard.applied.getIndex()) : Positions.START;
    Position position =
        rules.flaws.contains(Flaw.NO_CHECKSUMS)
            ? shard.end()
            : shard.end().toBuilder().setChecksum(shard.log.getLast()).build();
    List<Word> words = new ArrayList<>(world.words);
    keepers.stream()
        .map(Integer::parseInt)
        .forEach(
            at -> words.set(at, new Word(position, Positions.max(change, words.get(at).change))));
    reach(new World(shard, words, world.receipted, world.snapshot, world.wentBack));
    if (rules.flaws.contains(Flaw.LODGES_BEFORE_THE_COMMIT)
        && shard.log.size() > world.receipted.size()) {
      Shard crashed =
          shard.with(shard.log.subList(0, shard.log.size() - 1), shard.term, shard.applied);
      reach(new World(crashed.restarted(), words, world.receipted, world.snapshot, world.wentBack));
    }
    if (isEnough(rules.enoughForReceipt, keepers, shard.applied)
        && hasHeardEnoughSinceItsLinksBroke(world)) {
      int shared = Math.min(shard.log.size(), world.receipted.size());
      if (!shard.log.subList(0, shared).equals(world.receipted.subList(0, shared))) {
        violation = Optional.of("an index was given out twice in " + world);
      }
      List<Integer> receipted = shared < shard.log.size() ? shard.log : world.receipted;
      Shard settled =
          shard.with(shard.log, shard.term, shard.applied.toBuilder().clearFormer().build());
      reach(new World(settled, words, receipted, world.snapshot, world.wentBack));
    }
  }

  /** A new process has lost no link, so old disks must be safe without this. */
  private boolean hasHeardEnoughSinceItsLinksBroke(World world) {
    Shard shard = world.shard;
    // Any witness may be found to have run on, but for one that was emptied.
    Set<String> unbroken =
        Sets.filter(
            shard.linked, it -> !(world.wentBack && rollback.emptiesAWitness() && it.equals("0")));
    return !rollback.resumes()
        || WitnessRule.exposeAnyRollbackUnbroken(unbroken, shard.applied)
        || (rules.flaws.contains(Flaw.HEARS_ONE_THAT_RAN_ON) && !unbroken.isEmpty())
        || (rules.flaws.contains(Flaw.HEARS_ANY_TWO_AFTER_LOST_LINKS) && shard.linked.size() >= 2)
        || rules.flaws.contains(Flaw.IGNORES_LOST_LINKS)
        || isEnough(WitnessRule::exposeAnyRollback, shard.linked, shard.applied);
  }

  private void snapshotOrGoBack(World world) {
    if (world.snapshot.isEmpty()) {
      Shard image = rollback.resumes() ? world.shard.unlinked() : world.shard.restarted();
      reach(new World(world.shard, world.words, world.receipted, Optional.of(image), false));
      return;
    }
    List<Word> words = new ArrayList<>(world.words);
    if (rollback.emptiesAWitness()) {
      words.set(0, NOTHING);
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

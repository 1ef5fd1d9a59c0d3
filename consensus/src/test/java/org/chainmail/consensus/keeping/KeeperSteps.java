package org.chainmail.consensus.keeping;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.consensus.keeping.KeeperWorld.Replica;
import org.chainmail.consensus.keeping.KeeperWorld.Role;
import org.chainmail.consensus.keeping.ModelLog.Kind;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Entry;

/**
 * What replicas and keepers do in {@link KeeperModel}, by the product's {@link Quorums}, {@link
 * Kept} and {@link OpeningRule}. A step gives a new state, or nothing if it cannot be taken.
 */
final class KeeperSteps {
  /** What the design does not do. */
  enum Flaw {
    LODGES_POSITIONS_ALONE,
    ADOPTS_NOTHING,
    ADOPTS_TWICE,
    DOES_NOT_FENCE,
    JUMPS_OVER_WHAT_A_KEEPER_HOLDS,
    IGNORES_RIVALS_OF_ONE_BALLOT,
    TRUSTS_RESTARTED_KEEPERS,
    DOES_NOT_LEAP,
    WRITES_NOTHING_BACK,
    STANDS_IN_WHATEVER_ITS_LOG,
    SETS_NOTHING_ASIDE,
    WAITS_FOR_EVERY_REPLICA
  }

  static final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    Violation(String what) {
      super(what);
    }
  }

  static final int FIRST_OPENING = 2;

  /** More elections than any budget has. */
  private static final int TERMS_APART = 10;

  final List<String> names;
  final ModelLog empty = new ModelLog();
  private final Quorums quorums;
  private final Set<Flaw> flaws;
  private final Map<Optional<List<String>>, List<Boolean>> enough = new HashMap<>();
  private final Map<Set<String>, Boolean> enoughForARestart = new HashMap<>();

  KeeperSteps(Quorums quorums, Set<Flaw> flaws) {
    this.quorums = quorums;
    this.flaws = flaws;
    names = quorums.zones().stream().flatMap(List::stream).toList();
  }

  KeeperWorld firstTerm(KeeperModel.Budget budget) {
    ModelLog log = empty.plus(1, Kind.ELECTION, "").plus(1, Kind.OPENING, "");
    Replica follower = restarted(log).as(Role.FOLLOWER, 1);
    Replica[] replicas = {new Replica(Role.LEADER, 1, log, log, empty), follower, follower};
    Kept[] keepers = new Kept[names.size()];
    Arrays.fill(keepers, new Kept(1, log.word(log.size())));
    return new KeeperWorld(replicas, keepers, budget);
  }

  Replica restarted(ModelLog log) {
    return new Replica(Role.UNCONFIRMED, log.end.term(), log, empty, empty);
  }

  Optional<KeeperWorld> elect(KeeperWorld world, int node, int by, long knownTerm) {
    Replica candidate = world.replicas[node];
    Replica voter = world.replicas[by];
    if (node == by
        || voter.role() == Role.UNCONFIRMED
        || !candidate.log().reaches(voter.log())
        || !candidate.log().reaches(voter.floor())) {
      return Optional.empty();
    }
    long term = Math.max(knownTerm, Math.max(candidate.term(), voter.term())) + 1;
    if (!world.majorityWentBack
        && Stream.of(world.replicas).anyMatch(it -> it.log().end.term() == term)) {
      throw new Violation("term " + term + " has two leaders");
    }
    KeeperWorld next = world.copy();
    next.set(by, voter.as(Role.FOLLOWER, term));
    next.set(node, candidate.as(Role.LEADER, term));
    return Optional.of(append(next, node, Kind.ELECTION, ""));
  }

  private static KeeperWorld append(KeeperWorld world, int node, Kind kind, String commands) {
    Replica leader = world.replicas[node];
    ModelLog longer = leader.log().plus(leader.term(), kind, commands);
    world.set(node, leader.with(longer, leader.applied()));
    if (!world.past.isEmpty()) {
      world.past =
          Stream.concat(world.past.stream().filter(it -> !longer.startsWith(it)), Stream.of(longer))
              .toList();
    }
    return world;
  }

  Optional<KeeperWorld> replicate(KeeperWorld world, int node, int to) {
    Replica leader = world.replicas[node];
    Replica follower = world.replicas[to];
    if (node == to || follower.role() == Role.UNCONFIRMED || follower.term() > leader.term()) {
      return Optional.empty();
    }
    ModelLog applied = follower.applied();
    if (!leader.log().startsWith(applied)) {
      boolean setsAside =
          leader.term() - applied.end.term() >= TERMS_APART
              && !flaws.contains(Flaw.SETS_NOTHING_ASIDE);
      if (!world.majorityWentBack && !(setsAside && world.anyWentBack)) {
        throw new Violation(node + " overwrites what " + to + " has applied");
      }
      applied = empty;
    }
    KeeperWorld next = world.copy();
    next.set(to, follower.as(Role.FOLLOWER, leader.term()).with(leader.log(), applied));
    return Optional.of(next);
  }

  /** Just after {@link #replicate}, if the answer arrives. */
  KeeperWorld commit(KeeperWorld world, int node) {
    KeeperWorld next = world.copy();
    Replica leader = world.replicas[node];
    next.set(node, leader.with(leader.log(), leader.log()));
    return giveReceipts(next, node);
  }

  Optional<KeeperWorld> replicateAndCommit(KeeperWorld world, int node, int to) {
    return replicate(world, node, to).map(next -> commit(next, node));
  }

  Optional<KeeperWorld> open(KeeperWorld world, int node, Set<String> heard) {
    Replica leader = world.replicas[node];
    if (!leader.hasCommittedInItsTerm()
        || leader.log().lastOpened() == leader.term()
        || !areEnough(heard, world.suspects)) {
      return Optional.empty();
    }
    return fence(world, heard, leader.term())
        .map(
            next ->
                toAdopt(leader.log(), wordsOf(world, heard))
                    .map(commands -> append(next, node, Kind.OPENING, commands))
                    .orElse(next));
  }

  private Optional<KeeperWorld> fence(KeeperWorld world, Set<String> heard, long ballot) {
    KeeperWorld next = world.copy();
    for (String name : flaws.contains(Flaw.DOES_NOT_FENCE) ? Set.<String>of() : heard) {
      int keeper = names.indexOf(name);
      Optional<Kept> fenced = world.keepers[keeper].fence(ballot);
      if (fenced.isEmpty()) {
        return Optional.empty();
      }
      next.keepers[keeper] = fenced.get();
    }
    return Optional.of(next);
  }

  List<Word> wordsOf(KeeperWorld world, Set<String> heard) {
    return names.stream()
        .filter(heard::contains)
        .map(name -> world.keepers[names.indexOf(name)].word())
        .toList();
  }

  Optional<String> toAdopt(ModelLog log, List<Word> heard) {
    Word latest = OpeningRule.latest(heard);
    return OpeningRule.toAdopt(
            log, flaws.contains(Flaw.IGNORES_RIVALS_OF_ONE_BALLOT) ? List.of(latest) : heard)
        .map(tail -> flaws.contains(Flaw.ADOPTS_NOTHING) ? List.<Entry>of() : tail)
        .map(tail -> flaws.contains(Flaw.ADOPTS_TWICE) ? beyond(log, latest) : tail)
        .map(tail -> tail.stream().map(it -> it.command().toStringUtf8()).collect(joining()));
  }

  private static List<Entry> beyond(ModelLog log, Word word) {
    return word.tail().stream().filter(it -> !log.holds(it.mark())).toList();
  }

  KeeperWorld propose(KeeperWorld world, int node, String command) {
    return append(world.copy(), node, Kind.COMMAND, command);
  }

  KeeperWorld lodge(KeeperWorld world, int node, Set<String> some, boolean early) {
    Replica leader = world.replicas[node];
    ModelLog lodged = early ? leader.log() : leader.applied();
    Word word =
        lodged.word(
            flaws.contains(Flaw.LODGES_POSITIONS_ALONE) ? lodged.size() : leader.applied().size());
    KeeperWorld next = world.copy();
    for (String name : some) {
      int keeper = names.indexOf(name);
      Kept kept = world.keepers[keeper];
      if (OpeningRule.mayReplace(kept.word(), word, leader.log())
          || (flaws.contains(Flaw.JUMPS_OVER_WHAT_A_KEEPER_HOLDS)
              && kept.word().end().index() < lodged.size())) {
        kept.accept(word, kept.word().end())
            .ifPresent(
                accepted -> {
                  next.keepers[keeper] = accepted;
                  next.acknowledged[node * names.size() + keeper] = lodged.size();
                });
      }
    }
    return giveReceipts(next, node);
  }

  private KeeperWorld giveReceipts(KeeperWorld world, int node) {
    Replica leader = world.replicas[node];
    for (int index = leader.applied().size(); index >= FIRST_OPENING; index--) {
      int keepers = 0;
      for (int keeper = 0; keeper < names.size(); keeper++) {
        if (world.acknowledged[node * names.size() + keeper] >= index) {
          keepers |= 1 << keeper;
        }
      }
      if (enough.computeIfAbsent(world.suspects, this::tabulate).get(keepers)) {
        String shown = leader.log().upTo(index).history;
        if (!shown.equals(world.receipted) && shown.chars().distinct().count() < shown.length()) {
          throw new Violation("a command was applied twice in " + leader.log());
        }
        if (shown.startsWith(world.receipted)) {
          world.receipted = shown;
        } else if (!world.receipted.startsWith(shown)) {
          throw new Violation(
              "an index was given out twice, in " + world.receipted + " and " + shown);
        }
        world.suspects = Optional.empty();
        break;
      }
    }
    return world;
  }

  /** For each set of keepers, in the order of its bits. */
  private List<Boolean> tabulate(Optional<List<String>> suspects) {
    return Sets.powerSet(Sets.newLinkedHashSet(names)).stream()
        .map(some -> areEnough(some, suspects))
        .toList();
  }

  private boolean areEnough(Set<String> keepers, Optional<List<String>> suspects) {
    return quorums.allowAReceipt(keepers)
        && suspects.map(some -> expose(keepers, Set.copyOf(some))).orElse(true);
  }

  boolean areEnoughForARestart(Set<String> heard) {
    return enoughForARestart.computeIfAbsent(heard, _ -> expose(heard, quorums.all()));
  }

  private boolean expose(Set<String> heard, Set<String> suspects) {
    return quorums.exposeEveryReceipt(
        heard, flaws.contains(Flaw.TRUSTS_RESTARTED_KEEPERS) ? Set.of() : suspects);
  }

  /** A leader that has not synced loses what it has not committed. */
  KeeperWorld crash(KeeperWorld world, Set<Integer> crashed, boolean synced) {
    KeeperWorld next = world.copy();
    for (int node : crashed) {
      Replica it = world.replicas[node];
      ModelLog log = !synced && it.hasCommittedInItsTerm() ? it.applied() : it.log();
      next.set(node, new Replica(Role.UNCONFIRMED, it.term(), log, it.applied(), empty));
    }
    return next;
  }

  ModelLog bestLog(KeeperWorld world, Set<Integer> nodes) {
    return nodes.stream()
        .sorted()
        .map(node -> world.replicas[node].log())
        .reduce((a, b) -> a.reaches(b) ? a : b)
        .orElseThrow();
  }

  /** Both of the others answer, and serve. */
  Optional<KeeperWorld> readmit(KeeperWorld world, int node) {
    Set<Integer> all = Set.of(0, 1, 2);
    return needKeepers(world, all)
        ? Optional.empty()
        : Optional.of(confirm(world.copy(), all, termOf(world, all)));
  }

  boolean needKeepers(KeeperWorld world, Set<Integer> answering) {
    List<Replica> replicas = answering.stream().map(node -> world.replicas[node]).toList();
    return replicas.stream().anyMatch(it -> it.role() == Role.UNCONFIRMED)
        && (answering.size() == 2 || replicas.stream().filter(it -> !it.serves()).count() >= 2);
  }

  /**
   * The replicas that answer settle with the keepers how far receipts may have gone.
   *
   * @param written those that get the word back. If that is not all, the replica has given up
   */
  Optional<KeeperWorld> settle(
      KeeperWorld world, Set<Integer> answering, Set<String> heard, Set<String> written) {
    boolean standsIn = answering.size() < world.replicas.length;
    List<Word> words = wordsOf(world, heard);
    if (!areEnoughForARestart(heard)
        || (standsIn && flaws.contains(Flaw.WAITS_FOR_EVERY_REPLICA))
        || (toAdopt(bestLog(world, answering), words).isEmpty()
            && !flaws.contains(Flaw.STANDS_IN_WHATEVER_ITS_LOG))) {
      return Optional.empty();
    }
    long promised =
        Collections.max(
            heard.stream().map(name -> world.keepers[names.indexOf(name)].promised()).toList());
    long ballot =
        Math.max(promised, termOf(world, answering))
            + (standsIn && !flaws.contains(Flaw.DOES_NOT_LEAP) ? 2 * TERMS_APART : 1);
    KeeperWorld next = fence(world, heard, ballot).orElseThrow();
    Word latest = OpeningRule.latest(words).under(ballot);
    for (String name : flaws.contains(Flaw.WRITES_NOTHING_BACK) ? Set.<String>of() : written) {
      int keeper = names.indexOf(name);
      Kept kept = next.keepers[keeper];
      next.keepers[keeper] = kept.accept(latest, kept.word().end()).orElseThrow();
    }
    return Optional.of(written.equals(heard) ? confirm(next, answering, ballot) : next);
  }

  private static long termOf(KeeperWorld world, Set<Integer> nodes) {
    return nodes.stream().mapToLong(node -> world.replicas[node].term()).max().orElseThrow();
  }

  private KeeperWorld confirm(KeeperWorld world, Set<Integer> answering, long term) {
    ModelLog floor = bestLog(world, answering);
    for (int node : answering) {
      Replica it = world.replicas[node];
      if (!it.serves()) {
        world.set(
            node,
            new Replica(Role.FOLLOWER, term, it.log(), it.applied(), floor)
                .with(it.log(), it.applied()));
      }
    }
    return world;
  }
}

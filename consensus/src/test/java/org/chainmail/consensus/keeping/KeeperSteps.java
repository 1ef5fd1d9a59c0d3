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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.consensus.keeping.KeeperWorld.Doubt;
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
    WAITS_FOR_EVERY_REPLICA,
    STARTS_WITHOUT_DOUBT,
    ANOTHER_SHARD_ENDS_DOUBT,
    SHARES_BALLOTS,
    VOTES_TELL_OF_NO_TAIL,
    CAMPAIGNS_PAST_THE_BOUND,
    OPENS_WITH_HALF_OF_A_JOINT_PANEL,
    ENDS_A_CHANGE_OF_PANEL_BEFORE_ITS_RECEIPT
  }

  static final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    Violation(String what) {
      super(what);
    }
  }

  static final int FIRST_OPENING = 2;

  /** Short, so that small budgets reach the bound. */
  static final Terms TERMS = new Terms(4);

  /** The commands that begin and end the change of panel. */
  static final String JOINT = "J";

  static final String PLAIN = "P";

  private record Need(List<Quorums> panel, Optional<List<String>> suspects) {}

  final List<String> names;
  final ModelLog empty = new ModelLog();
  private final List<Quorums> panels;
  private final Set<Flaw> flaws;
  private final Map<Need, List<Boolean>> enough = new HashMap<>();
  private final Map<List<Quorums>, List<Set<String>>> forReceipts = new HashMap<>();
  private final Map<List<Quorums>, List<Set<String>>> forRestarts = new HashMap<>();

  /**
   * @param panels the first, and the one that it can change to, if any
   */
  KeeperSteps(List<Quorums> panels, Set<Flaw> flaws) {
    this.panels = panels;
    this.flaws = flaws;
    names = membersOf(panels);
  }

  private static List<String> membersOf(List<Quorums> panel) {
    return panel.stream()
        .flatMap(it -> it.zones().stream())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Both, during the change. */
  private List<Quorums> panelOf(ModelLog log) {
    return log.history.contains(PLAIN)
        ? panels.subList(1, 2)
        : panels.subList(0, log.history.contains(JOINT) ? 2 : 1);
  }

  List<Set<String>> forReceipts(ModelLog log) {
    return forReceipts.computeIfAbsent(
        panelOf(log), panel -> setsOf(panel, some -> areEnough(some, panel, Optional.empty())));
  }

  List<Set<String>> forRestarts(ModelLog log) {
    return forRestarts.computeIfAbsent(
        panelOf(log), panel -> setsOf(panel, some -> expose(some, panel, names)));
  }

  List<Set<String>> forOpenings(ModelLog log) {
    return forReceipts(
        flaws.contains(Flaw.OPENS_WITH_HALF_OF_A_JOINT_PANEL) ? beforeJoint(log) : log);
  }

  private ModelLog beforeJoint(ModelLog log) {
    return panelOf(log).size() > 1 ? empty : log;
  }

  private static List<Set<String>> setsOf(List<Quorums> panel, Predicate<Set<String>> enough) {
    return Sets.powerSet(Sets.newLinkedHashSet(membersOf(panel))).stream()
        .filter(enough)
        .<Set<String>>map(Set::copyOf)
        .toList();
  }

  /** The next step in the change of panel, if that leader may propose it. */
  Optional<String> panelChange(KeeperWorld world, int node) {
    String logged = world.replicas[node].log().history;
    if (panels.size() == 1 || logged.contains(PLAIN)) {
      return Optional.empty();
    }
    return logged.contains(JOINT)
        ? Optional.of(PLAIN)
            .filter(
                _ ->
                    flaws.contains(Flaw.ENDS_A_CHANGE_OF_PANEL_BEFORE_ITS_RECEIPT)
                        || shownBy(world, node).history.contains(JOINT))
        : Optional.of(JOINT);
  }

  KeeperWorld firstTerm(KeeperModel.Budget budget) {
    ModelLog log = empty.plus(1, Kind.ELECTION, "").plus(1, Kind.OPENING, "");
    Replica follower = restarted(log).as(Role.FOLLOWER, 1);
    Replica[] replicas = {new Replica(Role.LEADER, 1, log, log, empty), follower, follower};
    Kept[] keepers = new Kept[names.size()];
    Arrays.fill(keepers, Kept.NOTHING);
    Arrays.fill(keepers, 0, panels.getFirst().all().size(), new Kept(1, log.word(log.size())));
    return new KeeperWorld(replicas, keepers, budget);
  }

  Replica restarted(ModelLog log) {
    return new Replica(Role.UNCONFIRMED, log.end.term(), log, empty, empty);
  }

  /**
   * @param fenced those that the candidate has first fenced, at the term before the new one
   */
  Optional<KeeperWorld> elect(
      KeeperWorld world, int node, int by, long knownTerm, Set<String> fenced) {
    Replica candidate = world.replicas[node];
    Replica voter = world.replicas[by];
    if (node == by
        || voter.role() == Role.UNCONFIRMED
        || !candidate.log().reaches(voter.log())
        || !candidate.log().reaches(voter.floor())) {
      return Optional.empty();
    }
    long term = Math.max(knownTerm, Math.max(candidate.term(), voter.term())) + 1;
    boolean needsAFence =
        (TERMS.beginsABlock(term) || knownTerm > Math.max(candidate.term(), voter.term()))
            && !flaws.contains(Flaw.CAMPAIGNS_PAST_THE_BOUND);
    if (needsAFence && fenced.isEmpty()) {
      return Optional.empty();
    }
    KeeperWorld next = fence(world, needsAFence ? fenced : Set.of(), term - 1).orElse(null);
    if (next == null) {
      return Optional.empty();
    }
    if (!world.majorityWentBack
        && Stream.of(world.replicas).anyMatch(it -> it.log().end.term() == term)) {
      throw new Violation("term " + term + " has two leaders");
    }
    if (world.doubts[by] == Doubt.HEARD_OF_A_TAIL && !flaws.contains(Flaw.VOTES_TELL_OF_NO_TAIL)) {
      next.doubts[node] = Doubt.HEARD_OF_A_TAIL;
    }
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
          TERMS.mayHaveLeapt(applied.end.term(), leader.term())
              && !flaws.contains(Flaw.SETS_NOTHING_ASIDE);
      if (!world.majorityWentBack && !(setsAside && world.anyWentBack)) {
        throw new Violation(node + " overwrites what " + to + " has applied");
      }
      applied = empty;
    }
    KeeperWorld next = world.copy();
    next.set(to, follower.as(Role.FOLLOWER, leader.term()).with(leader.log(), applied));
    if (world.doubts[node] == Doubt.NONE && leader.hasOpened()) {
      next.doubts[to] = Doubt.NONE;
    }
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
        || !suspectsOf(world, node)
            .map(suspects -> expose(heard, panelOf(leader.log()), suspects))
            .orElse(true)) {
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
    ModelLog log = shownBy(world, node);
    String shown = log.history;
    if (!shown.equals(world.receipted) && shown.chars().distinct().count() < shown.length()) {
      throw new Violation("a command was applied twice in " + log);
    }
    if (shown.startsWith(world.receipted)) {
      world.receipted = shown;
    } else if (!world.receipted.startsWith(shown)) {
      throw new Violation("an index was given out twice, in " + world.receipted + " and " + shown);
    }
    if (log.size() > 0) {
      world.doubts[node] = Doubt.NONE;
    }
    return world;
  }

  /** As much of its log as that leader may give receipts for. */
  private ModelLog shownBy(KeeperWorld world, int node) {
    Replica leader = world.replicas[node];
    Need need = new Need(panelOf(leader.applied()), suspectsOf(world, node));
    for (int index = leader.applied().size(); index >= FIRST_OPENING; index--) {
      int keepers = 0;
      for (int keeper = 0; keeper < names.size(); keeper++) {
        if (world.acknowledged[node * names.size() + keeper] >= index) {
          keepers |= 1 << keeper;
        }
      }
      if (enough.computeIfAbsent(need, this::tabulate).get(keepers)) {
        return leader.log().upTo(index);
      }
    }
    return empty;
  }

  private Optional<List<String>> suspectsOf(KeeperWorld world, int node) {
    return switch (world.doubts[node]) {
      case NONE -> Optional.empty();
      case RESUMED -> Optional.of(world.restarted);
      case STARTED, HEARD_OF_A_TAIL -> Optional.of(names);
    };
  }

  /** For each set of keepers, in the order of its bits. */
  private List<Boolean> tabulate(Need need) {
    return Sets.powerSet(Sets.newLinkedHashSet(names)).stream()
        .map(some -> areEnough(some, need.panel, need.suspects))
        .toList();
  }

  private boolean areEnough(
      Set<String> keepers, List<Quorums> panel, Optional<List<String>> suspects) {
    return panel.stream().allMatch(it -> it.allowAReceipt(keepers))
        && suspects.map(some -> expose(keepers, panel, some)).orElse(true);
  }

  private boolean expose(Set<String> heard, List<Quorums> panel, List<String> suspects) {
    Set<String> counted =
        flaws.contains(Flaw.TRUSTS_RESTARTED_KEEPERS) ? Set.of() : Set.copyOf(suspects);
    return panel.stream().allMatch(it -> it.exposeEveryReceipt(heard, counted));
  }

  /** A leader that has not synced loses what it has not committed. */
  KeeperWorld crash(KeeperWorld world, Set<Integer> crashed, boolean synced) {
    KeeperWorld next = world.copy();
    for (int node : crashed) {
      Replica it = world.replicas[node];
      ModelLog log = !synced && it.hasCommittedInItsTerm() ? it.applied() : it.log();
      next.set(node, new Replica(Role.UNCONFIRMED, it.term(), log, it.applied(), empty));
      next.doubts[node] = Doubt.STARTED;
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
    if (needKeepers(world, all)) {
      return Optional.empty();
    }
    KeeperWorld next = confirm(world.copy(), all, termOf(world, all), world.doubts[node]);
    if (List.of(world.doubts).contains(Doubt.HEARD_OF_A_TAIL)) {
      next.doubts[node] = Doubt.HEARD_OF_A_TAIL;
    } else if (flaws.contains(Flaw.STARTS_WITHOUT_DOUBT)
        || all.stream()
            .anyMatch(it -> world.replicas[it].serves() && world.doubts[it] == Doubt.NONE)) {
      next.doubts[node] = Doubt.NONE;
    }
    return Optional.of(next);
  }

  /** Every keeper accepts a word of a shard that has had no message since the snapshot. */
  Optional<KeeperWorld> lodgeForAnotherShard(KeeperWorld world, int node) {
    if (!flaws.contains(Flaw.ANOTHER_SHARD_ENDS_DOUBT)) {
      return Optional.empty();
    }
    KeeperWorld next = world.copy();
    next.doubts[node] = Doubt.NONE;
    return Optional.of(next);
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
    return settle(world, answering, heard, written, ballotFor(world, answering, heard, 0));
  }

  long ballotFor(KeeperWorld world, Set<Integer> answering, Set<String> heard, int node) {
    long promised =
        Collections.max(
            heard.stream().map(name -> world.keepers[names.indexOf(name)].promised()).toList());
    long highest = Math.max(promised, termOf(world, answering));
    int voters = world.replicas.length;
    return answering.size() < voters && !flaws.contains(Flaw.DOES_NOT_LEAP)
        ? TERMS.leap(highest, flaws.contains(Flaw.SHARES_BALLOTS) ? 0 : node, voters)
        : highest + 1;
  }

  /** At a ballot that was chosen from an earlier reading. */
  Optional<KeeperWorld> settle(
      KeeperWorld world,
      Set<Integer> answering,
      Set<String> heard,
      Set<String> written,
      long ballot) {
    boolean standsIn = answering.size() < world.replicas.length;
    List<Word> words = wordsOf(world, heard);
    if (!forRestarts(bestLog(world, answering)).contains(heard)
        || (standsIn && flaws.contains(Flaw.WAITS_FOR_EVERY_REPLICA))
        || (toAdopt(bestLog(world, answering), words).isEmpty()
            && !flaws.contains(Flaw.STANDS_IN_WHATEVER_ITS_LOG))) {
      return Optional.empty();
    }
    if (!standsIn && panels.getFirst().all().size() <= 3) {
      return Optional.of(confirmByReading(world, answering, words))
          .filter(_ -> written.equals(heard));
    }
    KeeperWorld next = fence(world, heard, ballot).orElse(null);
    if (next == null) {
      return Optional.empty();
    }
    if (standsIn && !world.majorityWentBack && !flaws.contains(Flaw.DOES_NOT_LEAP)) {
      checkThatItLeaps(world, ballot);
    }
    Word latest = OpeningRule.latest(words).under(ballot);
    for (String name : flaws.contains(Flaw.WRITES_NOTHING_BACK) ? Set.<String>of() : written) {
      int keeper = names.indexOf(name);
      Kept kept = next.keepers[keeper];
      next.keepers[keeper] = kept.accept(latest, kept.word().end()).orElseThrow();
    }
    return Optional.of(written.equals(heard) ? confirm(next, answering, ballot, Doubt.NONE) : next);
  }

  /** With every replica and every keeper heard, nothing need be fenced or written back. */
  private KeeperWorld confirmByReading(KeeperWorld world, Set<Integer> all, List<Word> words) {
    boolean lacksATail = !toAdopt(bestLog(world, all), words).orElse("").isEmpty();
    return confirm(
        world.copy(), all, termOf(world, all), lacksATail ? Doubt.HEARD_OF_A_TAIL : Doubt.NONE);
  }

  /** Or a replica could not tell that it may have been overruled. */
  private static void checkThatItLeaps(KeeperWorld world, long ballot) {
    for (Replica replica : world.replicas) {
      if (!TERMS.mayHaveLeapt(replica.log().end.term(), ballot)) {
        throw new Violation("ballot " + ballot + " is too near to " + replica.log());
      }
    }
  }

  private static long termOf(KeeperWorld world, Set<Integer> nodes) {
    return nodes.stream().mapToLong(node -> world.replicas[node].term()).max().orElseThrow();
  }

  private KeeperWorld confirm(KeeperWorld world, Set<Integer> answering, long term, Doubt doubt) {
    ModelLog floor = bestLog(world, answering);
    for (int node : answering) {
      Replica it = world.replicas[node];
      if (!it.serves()) {
        world.doubts[node] = doubt;
        world.set(
            node,
            new Replica(Role.FOLLOWER, term, it.log(), it.applied(), floor)
                .with(it.log(), it.applied()));
      }
    }
    return world;
  }
}

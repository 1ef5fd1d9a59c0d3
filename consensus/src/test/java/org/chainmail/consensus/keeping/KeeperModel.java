package org.chainmail.consensus.keeping;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.consensus.keeping.KeeperSteps.Flaw;
import org.chainmail.consensus.keeping.KeeperSteps.Violation;
import org.chainmail.consensus.keeping.KeeperWorld.Doubt;
import org.chainmail.consensus.keeping.KeeperWorld.Replica;
import org.chainmail.consensus.keeping.KeeperWorld.Role;
import org.chainmail.frames.keeping.Kept;
import org.jspecify.annotations.Nullable;

/**
 * Every execution of three replicas and their keepers within a budget, by {@link KeeperSteps}. It
 * checks that no index is given out twice, that a shard closes only if most replicas went back, and
 * that after honest crashes it serves again without any one server.
 */
final class KeeperModel {
  enum Fault {
    NONE,
    /** At any time, and the first zone's keepers lose their disks at any other. */
    ONE_DISK,
    /** Each to a time of its own, with or without the first zone's keepers. */
    ALL_DISKS,
    /** The same, but one replica has only lagged. */
    MOST_DISKS,
    /** As with all disks, but the replicas run on, and any that led may lead again. */
    ALL_MEMORIES,
    /** Each replica in either of those ways. */
    ALL_MIXED
  }

  /**
   * How often each can still happen.
   *
   * @param strays words that reach one keeper alone, where others reach a quorum at once
   * @param crashes of any set of replicas
   */
  record Budget(int commands, int elections, int strays, int crashes, int faults, int amnesias) {
    Budget less(int command, int election, int stray, int crash, int fault, int amnesia) {
      return new Budget(
          commands - command,
          elections - election,
          strays - stray,
          crashes - crash,
          faults - fault,
          amnesias - amnesia);
    }

    long number() {
      return IntStream.of(commands, elections, strays, crashes, faults, amnesias)
          .asLongStream()
          .reduce(0, (all, next) -> all * 256 + next);
    }
  }

  /** As many strays as there can be. */
  static final int ANY = 255;

  record Result(long states, Optional<String> violation) {}

  private interface Reach {
    void accept(Supplier<String> step, KeeperWorld next);
  }

  private record Trace(String step, @Nullable Trace before) {
    @Override
    public String toString() {
      return before == null ? step : before + "; " + step;
    }
  }

  private record Reached(KeeperWorld world, Trace trace) {}

  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final List<Set<Integer>> GROUPS =
      Sets.powerSet(Set.copyOf(NODES)).stream().filter(it -> !it.isEmpty()).toList();

  private final Quorums quorums;
  private final Fault fault;
  private final Budget budget;
  private final KeeperSteps steps;
  private final int keepersToldApart;
  private final Set<Long> open = new HashSet<>();
  private final Set<Long> recovered = new HashSet<>();

  KeeperModel(Quorums quorums, Fault fault, Budget budget, Flaw... flaws) {
    this(List.of(quorums), fault, budget, flaws);
  }

  /** With a change from the first panel to the second. */
  KeeperModel(List<Quorums> panels, Fault fault, Budget budget, Flaw... flaws) {
    this.quorums = panels.getFirst();
    this.fault = fault;
    this.budget = budget;
    steps = new KeeperSteps(panels, Set.of(flaws));
    keepersToldApart = (panels.size() > 1 ? steps.names : quorums.zones().getFirst()).size();
  }

  Result explore() {
    Set<Long> seen = new HashSet<>();
    Queue<Reached> frontier = new ArrayDeque<>(List.of(start()));
    while (!frontier.isEmpty()) {
      Reached from = frontier.remove();
      try {
        stepFrom(
            from.world,
            (step, next) -> {
              if (seen.add(fingerprintOf(next))) {
                frontier.add(new Reached(next, new Trace(step.get(), from.trace)));
              }
            });
      } catch (Violation found) {
        return new Result(seen.size(), Optional.of(from.trace + "; " + found.getMessage()));
      }
    }
    return new Result(seen.size(), Optional.empty());
  }

  /** For budgets that are too large to explore. Each kind of step is as likely as any other. */
  Result wander(long seed, int walks, int length) {
    Random random = new Random(seed);
    long states = 0;
    for (int walk = 0; walk < walks; walk++) {
      Reached at = start();
      for (int i = 0; i < length; i++, states++) {
        List<Reached> choices = new ArrayList<>();
        Reached from = at;
        long here = fingerprintOf(from.world);
        try {
          stepFrom(
              from.world,
              (step, next) -> choices.add(new Reached(next, new Trace(step.get(), from.trace))));
        } catch (Violation found) {
          return new Result(states, Optional.of(from.trace + "; " + found.getMessage()));
        }
        choices.removeIf(it -> fingerprintOf(it.world) == here);
        if (choices.isEmpty()) {
          break;
        }
        List<String> kinds = choices.stream().map(KeeperModel::kindOf).distinct().toList();
        String kind = kinds.get(random.nextInt(kinds.size()));
        choices.removeIf(it -> !kindOf(it).equals(kind));
        at = choices.get(random.nextInt(choices.size()));
      }
    }
    return new Result(states, Optional.empty());
  }

  private static String kindOf(Reached reached) {
    return reached.trace.step.substring(0, reached.trace.step.indexOf(' '));
  }

  private long fingerprintOf(KeeperWorld world) {
    return world.fingerprint(keepersToldApart);
  }

  private Reached start() {
    KeeperWorld world = steps.firstTerm(budget);
    if (fault != Fault.NONE && fault != Fault.ONE_DISK) {
      world.past = List.of(world.replicas[0].log());
    }
    return new Reached(world, new Trace("0 leads", null));
  }

  private void stepFrom(KeeperWorld world, Reach reach) {
    if (world.goingBack > 0) {
      putOneBack(world, reach);
      return;
    }
    if (!world.majorityWentBack) {
      checkThatItStaysOpen(world);
    }
    if (fault == Fault.NONE) {
      checkThatItRecovers(world);
    }
    for (int node : NODES) {
      Replica replica = world.replicas[node];
      if (replica.role() == Role.LEADER) {
        lead(world, node, reach);
      }
      if (replica.serves() && world.left.elections() > 0) {
        campaign(world, node, reach);
      }
      if (replica.role() == Role.UNCONFIRMED) {
        steps.readmit(world, node).ifPresent(next -> reach.accept(() -> "readmit " + node, next));
      }
      steps
          .lodgeForAnotherShard(world, node)
          .ifPresent(next -> reach.accept(() -> "another-shard " + node, next));
    }
    restart(world, reach);
    fail(world, reach);
  }

  private void campaign(KeeperWorld world, int node, Reach reach) {
    long promised = Arrays.stream(world.keepers).mapToLong(Kept::promised).max().orElseThrow();
    for (int voter : NODES) {
      // Keepers that refuse a leader tell it of their term.
      for (long known : new long[] {0, promised}) {
        steps
            .elect(world, node, voter, known, Set.of())
            .map(Stream::of)
            .orElseGet(
                () ->
                    steps.forReceipts(world.replicas[node].log()).stream()
                        .flatMap(fenced -> steps.elect(world, node, voter, known, fenced).stream()))
            .forEach(
                next -> {
                  next.left = next.left.less(0, 1, 0, 0, 0, 0);
                  reach.accept(
                      () -> "elect " + node + " by " + voter + " in " + next.replicas[node].term(),
                      next);
                });
      }
    }
  }

  private void lead(KeeperWorld world, int node, Reach reach) {
    for (int follower : NODES) {
      steps
          .replicate(world, node, follower)
          .ifPresent(
              next -> {
                reach.accept(() -> "replicate " + node + " to " + follower, next);
                reach.accept(
                    () -> "commit " + node + " with " + follower, steps.commit(next, node));
              });
    }
    for (Set<String> heard : steps.forOpenings(world.replicas[node].log())) {
      steps
          .open(world, node, heard)
          .ifPresent(next -> reach.accept(() -> "open " + node + " at " + heard, next));
    }
    if (!world.replicas[node].hasOpened()) {
      return;
    }
    if (world.left.commands() > 0) {
      KeeperWorld next =
          steps.propose(
              world, node, String.valueOf((char) ('a' + budget.commands - world.left.commands)));
      next.left = next.left.less(1, 0, 0, 0, 0, 0);
      reach.accept(() -> "propose " + next.replicas[node].log(), next);
    }
    steps
        .panelChange(world, node)
        .ifPresent(it -> reach.accept(() -> "panel " + it, steps.propose(world, node, it)));
    List<Set<String>> forReceipts = steps.forReceipts(world.replicas[node].applied());
    for (boolean early : new boolean[] {true, false}) {
      String how = (early ? "lodge-early " : "lodge-late ") + node + " at ";
      for (Set<String> some : budget.strays == ANY ? List.<Set<String>>of() : forReceipts) {
        reach.accept(() -> how + some, steps.lodge(world, node, some, early));
      }
      for (String keeper : world.left.strays() > 0 ? steps.names : List.<String>of()) {
        KeeperWorld next = steps.lodge(world, node, Set.of(keeper), early);
        next.left = next.left.less(0, 0, budget.strays == ANY ? 0 : 1, 0, 0, 0);
        reach.accept(() -> how + keeper, next);
      }
    }
  }

  private void restart(KeeperWorld world, Reach reach) {
    for (Set<Integer> answering : GROUPS) {
      if (!steps.needKeepers(world, answering)) {
        continue;
      }
      for (Set<String> heard : steps.forRestarts(steps.bestLog(world, answering))) {
        steps
            .settle(world, answering, heard, heard)
            .ifPresent(next -> reach.accept(() -> "settle " + answering + " at " + heard, next));
        if (world.left.strays() > 0 && world.left.crashes() > 0) {
          for (Set<String> written : Sets.powerSet(heard)) {
            if (written.size() <= 1) {
              steps
                  .settle(world, answering, heard, written)
                  .ifPresent(
                      next -> {
                        next.left = next.left.less(0, 0, 0, 1, 0, 0);
                        reach.accept(
                            () ->
                                "half-settle " + answering + " at " + heard + " writing " + written,
                            next);
                      });
            }
          }
        }
      }
    }
  }

  private void fail(KeeperWorld world, Reach reach) {
    for (Set<Integer> crashed : world.left.crashes() > 0 ? GROUPS : List.<Set<Integer>>of()) {
      for (boolean synced : new boolean[] {true, false}) {
        KeeperWorld next = steps.crash(world, crashed, synced);
        next.left = next.left.less(0, 0, 0, 1, 0, 0);
        reach.accept(() -> "crash " + crashed + (synced ? "" : " before a sync"), next);
      }
    }
    if (fault == Fault.ONE_DISK && world.left.amnesias() > 0) {
      reach.accept(() -> "forget " + quorums.zones().getFirst(), forget(world));
    }
    if (world.left.faults() == 0 || fault == Fault.NONE) {
      return;
    }
    KeeperWorld spent = world.copy();
    spent.left = spent.left.less(0, 0, 0, 0, 1, 0);
    spent.anyWentBack = true;
    if (fault == Fault.ONE_DISK) {
      for (int node : NODES) {
        ModelLog log = world.replicas[node].log();
        for (int size = KeeperSteps.FIRST_OPENING; size <= log.size(); size++) {
          KeeperWorld next = spent.copy();
          next.set(node, steps.restarted(log.upTo(size)));
          next.doubts[node] = Doubt.STARTED;
          reach.accept(() -> "old-disk " + node + " " + next.replicas[node].log(), next);
        }
      }
      return;
    }
    NODES.forEach(node -> spent.set(node, steps.restarted(steps.empty)));
    spent.majorityWentBack = true;
    spent.goingBack = NODES.size();
    Arrays.fill(spent.doubts, Doubt.STARTED);
    reach.accept(() -> "all-go-back alone", spent);
    if (world.left.amnesias() > 0) {
      KeeperWorld next = forget(spent);
      next.restarted = quorums.zones().getFirst();
      reach.accept(() -> "all-go-back with " + quorums.zones().getFirst(), next);
    }
  }

  private KeeperWorld forget(KeeperWorld world) {
    KeeperWorld next = world.copy();
    next.left = next.left.less(0, 0, 0, 0, 0, 1);
    for (int keeper = 0; keeper < quorums.zones().getFirst().size(); keeper++) {
      next.keepers[keeper] = Kept.NOTHING;
      for (int node : NODES) {
        next.acknowledged[node * next.keepers.length + keeper] = 0;
      }
    }
    return next;
  }

  /** To any log that there has been, which covers copies from any time, and needs none stored. */
  private void putOneBack(KeeperWorld world, Reach reach) {
    int node = world.goingBack - 1;
    for (ModelLog furthest : world.past) {
      for (int size = KeeperSteps.FIRST_OPENING; size <= furthest.size(); size++) {
        ModelLog log = furthest.upTo(size);
        long term = log.end.term();
        boolean lagged = fault == Fault.MOST_DISKS && node == 0;
        boolean resumed = fault == Fault.ALL_MEMORIES || fault == Fault.ALL_MIXED;
        List<Replica> images = new ArrayList<>();
        if (fault != Fault.ALL_MEMORIES && !lagged) {
          images.add(steps.restarted(log));
        }
        if (resumed || lagged) {
          images.add(steps.restarted(log).as(Role.FOLLOWER, term));
        }
        if (resumed && node == 0) {
          images.add(new Replica(Role.LEADER, term, log, log, steps.empty));
        }
        for (Replica image : images) {
          KeeperWorld next = world.copy();
          next.set(node, image);
          next.doubts[node] =
              lagged
                  ? Doubt.NONE
                  : image.role() == Role.UNCONFIRMED ? Doubt.STARTED : Doubt.RESUMED;
          next.past = --next.goingBack == 0 ? List.of() : next.past;
          reach.accept(() -> "back " + node + " as " + image.role() + " with " + log, next);
        }
      }
    }
  }

  private void checkThatItStaysOpen(KeeperWorld world) {
    ModelLog best = steps.bestLog(world, Set.copyOf(NODES));
    if (!open.add(world.fingerprintOfWordsAnd(best))) {
      return;
    }
    for (Set<String> heard : steps.forReceipts(best)) {
      if (steps.toAdopt(best, steps.wordsOf(world, heard)).isEmpty()) {
        throw new Violation("an honest shard was closed, by " + heard + " against " + best);
      }
    }
  }

  private void checkThatItRecovers(KeeperWorld world) {
    for (Set<Integer> crashed : GROUPS) {
      KeeperWorld down = steps.crash(world, crashed, false);
      down.left = budget;
      if (crashed.size() == 1 || !recovered.add(fingerprintOf(down))) {
        continue;
      }
      for (int missing : crashed) {
        recover(down, Sets.difference(Set.copyOf(NODES), Set.of(missing)), Set.copyOf(steps.names));
      }
      for (String missing : quorums.all().size() > 3 ? steps.names : List.<String>of()) {
        Set<String> rest = Sets.difference(quorums.all(), Set.of(missing));
        recover(down, Set.copyOf(NODES), rest);
        for (int node : crashed) {
          recover(down, Sets.difference(Set.copyOf(NODES), Set.of(node)), rest);
        }
      }
    }
  }

  private void recover(KeeperWorld down, Set<Integer> nodes, Set<String> running) {
    Set<String> keepers =
        Set.copyOf(
            Sets.intersection(running, steps.forRestarts(steps.bestLog(down, nodes)).getLast()));
    boolean saves =
        steps
            .settle(down, nodes, keepers, keepers)
            .flatMap(
                world -> {
                  ModelLog best = steps.bestLog(world, nodes);
                  int leader =
                      nodes.stream()
                          .filter(it -> world.replicas[it].log().equals(best))
                          .findFirst()
                          .orElseThrow();
                  int other = Collections.min(Sets.difference(nodes, Set.of(leader)));
                  return steps
                      .elect(world, leader, other, 0, keepers)
                      .flatMap(it -> steps.replicateAndCommit(it, leader, other))
                      .flatMap(it -> steps.open(it, leader, keepers))
                      .flatMap(it -> steps.replicateAndCommit(it, leader, other))
                      .map(it -> steps.lodge(steps.propose(it, leader, "z"), leader, running, true))
                      .flatMap(it -> steps.replicateAndCommit(it, leader, other));
                })
            .filter(world -> world.receipted.endsWith("z"))
            .isPresent();
    if (!saves) {
      throw new Violation("after a power cut nothing is saved by " + nodes + " and " + keepers);
    }
  }
}

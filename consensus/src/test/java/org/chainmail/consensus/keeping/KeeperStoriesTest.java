package org.chainmail.consensus.keeping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.consensus.keeping.KeeperSteps.FIRST_OPENING;
import static org.chainmail.consensus.keeping.OpeningRuleTest.CHANGE;
import static org.chainmail.consensus.keeping.QuorumsTest.SIX;
import static org.chainmail.consensus.keeping.QuorumsTest.THREE;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.chainmail.consensus.keeping.KeeperModel.Budget;
import org.chainmail.consensus.keeping.KeeperSteps.Flaw;
import org.chainmail.consensus.keeping.KeeperWorld.Doubt;
import org.chainmail.consensus.keeping.KeeperWorld.Replica;
import org.chainmail.consensus.keeping.KeeperWorld.Role;
import org.chainmail.frames.keeping.Kept;
import org.junit.jupiter.api.Test;

/** Executions that take a search too long to find, each with and without the rule that it needs. */
class KeeperStoriesTest {
  private static final Set<String> OLD = Set.of("w2", "w3");
  private static final Set<String> NEW = Set.of("w4", "w5");
  private static final Set<String> BOTH = Set.of("w2", "w3", "w4", "w5");

  private KeeperSteps steps;
  private KeeperWorld world;

  @Test
  void aRestartAmongResumedReplicasDoesNotEndTheDoubt() {
    needs(
        Flaw.STARTS_WITHOUT_DOUBT,
        List.of(THREE),
        () -> {
          save(0, "a", Set.of("w1", "w2"));
          resumeAll(FIRST_OPENING);
          world.keepers[0] = Kept.NOTHING;
          world.restarted = List.of("w1");
          world = steps.readmit(steps.crash(world, Set.of(1), true), 1).orElseThrow();
          return leadAndSave(Set.of("w1", "w3"), Set.of("w1", "w3"));
        });
  }

  @Test
  void anOpeningHearsBothHalvesOfAJointPanel() {
    needs(
        Flaw.OPENS_WITH_HALF_OF_A_JOINT_PANEL,
        CHANGE,
        () -> {
          save(0, KeeperSteps.JOINT, BOTH);
          save(0, KeeperSteps.PLAIN, NEW);
          save(0, "a", NEW);
          resumeAll(FIRST_OPENING + 1);
          world.doubts[1] = Doubt.NONE; // It has only lagged.
          return steps.forOpenings(world.replicas[1].log()).contains(OLD) && leadAndSave(OLD, BOTH);
        });
  }

  @Test
  void aChangeOfPanelEndsOnlyOnceTheOldOneHasHeardOfIt() {
    needs(
        Flaw.ENDS_A_CHANGE_OF_PANEL_BEFORE_ITS_RECEIPT,
        CHANGE,
        () -> {
          save(0, KeeperSteps.JOINT, NEW);
          steps.panelChange(world, 0).ifPresent(plain -> save(0, plain, NEW));
          save(0, "a", NEW);
          boolean saved = !world.receipted.isEmpty();
          resumeAll(FIRST_OPENING);
          return leadAndSave(OLD, OLD) && saved;
        });
  }

  @Test
  void twoRestartsThatReadAtOnceLeaveNoRivalsUnlessTheyShareABallot() {
    assertThat(staysOpenAfterTwoRestartsAtOnce(Set.of())).isTrue();
    assertThat(staysOpenAfterTwoRestartsAtOnce(Set.of(Flaw.SHARES_BALLOTS))).isFalse();
  }

  private boolean staysOpenAfterTwoRestartsAtOnce(Set<Flaw> flaws) {
    begin(List.of(SIX), flaws);
    world = steps.lodge(steps.propose(world, 0, "a"), 0, Set.of("w1"), true);
    world = opened(Set.of("a1", "w2", "a2", "w3")).orElseThrow();
    Set<Integer> two = Set.of(1, 2);
    world = steps.crash(steps.lodge(world, 1, Set.of("a3"), false), two, true);
    Set<String> some = Set.of("w1", "a1", "w2", "a2", "w3");
    Set<String> others = Set.of("a1", "w2", "a2", "w3", "a3");
    long first = steps.ballotFor(world, two, some, 1);
    long second = steps.ballotFor(world, two, others, 2);

    world = steps.settle(world, two, some, Set.of("w1"), first).orElseThrow();
    world = steps.settle(world, two, others, others, second).orElseThrow();

    return steps.toAdopt(steps.bestLog(world, two), steps.wordsOf(world, some)).isPresent();
  }

  /** The story gives whether both of its rival messages had receipts. */
  private void needs(Flaw flaw, List<Quorums> panels, Supplier<Boolean> story) {
    begin(panels, Set.of());
    assertThat(story.get()).isFalse();
    begin(panels, Set.of(flaw));
    assertThatThrownBy(story::get).hasMessageContaining("given out twice");
  }

  private void begin(List<Quorums> panels, Set<Flaw> flaws) {
    steps = new KeeperSteps(panels, flaws);
    world = steps.firstTerm(new Budget(0, 0, 0, 0, 0, 0));
  }

  private void save(int leader, String command, Set<String> keepers) {
    world =
        steps.replicateAndCommit(steps.propose(world, leader, command), leader, 2).orElseThrow();
    world = steps.lodge(world, leader, keepers, false);
  }

  private void resumeAll(int size) {
    ModelLog log = world.replicas[0].log().upTo(size);
    for (int node = 0; node < world.replicas.length; node++) {
      world.set(node, new Replica(Role.FOLLOWER, 1, log, log, steps.empty));
      world.doubts[node] = Doubt.RESUMED;
    }
    world.majorityWentBack = true;
  }

  private Optional<KeeperWorld> opened(Set<String> heard) {
    return steps
        .elect(world, 1, 2, 0, Set.of())
        .flatMap(it -> steps.replicateAndCommit(it, 1, 2))
        .flatMap(it -> steps.open(it, 1, heard))
        .flatMap(it -> steps.replicateAndCommit(it, 1, 2))
        .filter(it -> it.replicas[1].hasOpened());
  }

  private boolean leadAndSave(Set<String> heard, Set<String> keepers) {
    opened(heard)
        .ifPresent(
            next -> {
              world = next;
              save(1, "b", keepers);
            });
    return world.receipted.endsWith("b");
  }
}

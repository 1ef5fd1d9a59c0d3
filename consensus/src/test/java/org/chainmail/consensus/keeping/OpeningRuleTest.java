package org.chainmail.consensus.keeping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.keeping.KeeperModel.ANY;
import static org.chainmail.consensus.keeping.KeeperModel.Fault.ALL_DISKS;
import static org.chainmail.consensus.keeping.KeeperModel.Fault.ALL_MEMORIES;
import static org.chainmail.consensus.keeping.KeeperModel.Fault.ALL_MIXED;
import static org.chainmail.consensus.keeping.KeeperModel.Fault.MOST_DISKS;
import static org.chainmail.consensus.keeping.KeeperModel.Fault.NONE;
import static org.chainmail.consensus.keeping.KeeperModel.Fault.ONE_DISK;
import static org.chainmail.consensus.keeping.QuorumsTest.ONE;
import static org.chainmail.consensus.keeping.QuorumsTest.SIX;
import static org.chainmail.consensus.keeping.QuorumsTest.THREE;
import static org.chainmail.consensus.keeping.QuorumsTest.TWO;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.stream.Stream;
import org.chainmail.consensus.keeping.KeeperModel.Budget;
import org.chainmail.consensus.keeping.KeeperModel.Fault;
import org.chainmail.consensus.keeping.KeeperSteps.Flaw;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A budget is of commands, elections, strays, crashes, faults and amnesias. */
class OpeningRuleTest {
  private static final String REUSE = "given out twice";
  private static final String CLOSED = "an honest shard was closed";
  private static final String STUCK = "nothing is saved";
  static final List<Quorums> CHANGE =
      List.of(THREE, new Quorums(List.of(List.of("w1"), List.of("w4"), List.of("w5"))));

  static Stream<Arguments> small() {
    return Stream.of(
        arguments(THREE, NONE, new Budget(1, 1, ANY, 1, 0, 0)),
        arguments(THREE, ONE_DISK, new Budget(1, 1, ANY, 0, 1, 1)),
        arguments(THREE, ALL_DISKS, new Budget(2, 1, ANY, 0, 1, 1)),
        arguments(THREE, ALL_MEMORIES, new Budget(2, 1, ANY, 0, 1, 1)),
        arguments(THREE, MOST_DISKS, new Budget(2, 1, 0, 0, 1, 1)),
        arguments(SIX, NONE, new Budget(1, 0, 2, 0, 0, 0)),
        arguments(SIX, ONE_DISK, new Budget(1, 0, 1, 0, 1, 1)),
        arguments(SIX, ALL_MEMORIES, new Budget(2, 0, 1, 0, 1, 1)),
        arguments(TWO, ALL_DISKS, new Budget(2, 1, ANY, 0, 1, 0)),
        arguments(TWO, ALL_MEMORIES, new Budget(2, 0, ANY, 1, 1, 0)),
        arguments(ONE, ALL_DISKS, new Budget(2, 1, ANY, 0, 1, 0)),
        arguments(ONE, ALL_MEMORIES, new Budget(2, 1, ANY, 0, 1, 0)));
  }

  @ParameterizedTest
  @MethodSource("small")
  void noIndexIsReusedAndNoHonestShardClosesOrWaits(Quorums quorums, Fault fault, Budget budget) {
    assertIsSafe(new KeeperModel(quorums, fault, budget).explore());
  }

  static Stream<Arguments> large() {
    return Stream.of(
        arguments(THREE, NONE, new Budget(2, 1, ANY, 1, 0, 0)),
        arguments(THREE, ONE_DISK, new Budget(2, 1, ANY, 0, 1, 1)),
        arguments(THREE, ONE_DISK, new Budget(0, 3, 0, 0, 1, 0)),
        arguments(THREE, ALL_MIXED, new Budget(2, 1, 0, 0, 1, 1)),
        arguments(SIX, NONE, new Budget(1, 1, 0, 0, 0, 0)));
  }

  @ParameterizedTest
  @MethodSource("large")
  @EnabledIfSystemProperty(
      named = "model.large",
      matches = "true",
      disabledReason = "Takes minutes")
  void norWithLargerBudgets(Quorums quorums, Fault fault, Budget budget) {
    assertIsSafe(new KeeperModel(quorums, fault, budget).explore());
  }

  @ParameterizedTest
  @EnumSource
  void norInLongRandomRuns(Fault fault) {
    for (Quorums quorums : List.of(THREE, SIX)) {
      assertIsSafe(
          new KeeperModel(quorums, fault, new Budget(4, 4, ANY, 3, 1, 1)).wander(1, 500, 80));
    }
  }

  @ParameterizedTest
  @EnumSource
  void norWhileThePanelChanges(Fault fault) {
    assertIsSafe(new KeeperModel(CHANGE, fault, new Budget(3, 3, 3, 2, 1, 1)).wander(1, 300, 80));
  }

  static Stream<Arguments> flaws() {
    Budget calm = new Budget(1, 2, ANY, 0, 0, 0);
    Budget once = new Budget(1, 1, 1, 0, 1, 0);
    Budget twice = new Budget(2, 1, 0, 0, 1, 0);
    return Stream.of(
        arguments(Flaw.LODGES_POSITIONS_ALONE, THREE, NONE, calm, STUCK),
        arguments(Flaw.WAITS_FOR_EVERY_REPLICA, THREE, NONE, calm, STUCK),
        arguments(Flaw.ADOPTS_TWICE, THREE, NONE, calm, "applied twice"),
        arguments(Flaw.ADOPTS_NOTHING, THREE, ALL_DISKS, twice, REUSE),
        arguments(Flaw.DOES_NOT_FENCE, THREE, ALL_MEMORIES, twice, REUSE),
        arguments(
            Flaw.IGNORES_RIVALS_OF_ONE_BALLOT,
            THREE,
            ALL_MEMORIES,
            new Budget(2, 1, 1, 0, 1, 0),
            REUSE),
        arguments(
            Flaw.JUMPS_OVER_WHAT_A_KEEPER_HOLDS,
            THREE,
            ALL_MEMORIES,
            new Budget(3, 0, ANY, 0, 1, 0),
            REUSE),
        arguments(
            Flaw.TRUSTS_RESTARTED_KEEPERS, THREE, ALL_DISKS, new Budget(2, 1, 0, 0, 1, 1), REUSE),
        arguments(
            Flaw.TRUSTS_RESTARTED_KEEPERS, SIX, ALL_MEMORIES, new Budget(2, 0, 0, 0, 1, 1), REUSE),
        arguments(
            Flaw.DOES_NOT_LEAP, THREE, ONE_DISK, new Budget(0, 3, ANY, 0, 1, 0), "two leaders"),
        arguments(
            Flaw.ANOTHER_SHARD_ENDS_DOUBT,
            THREE,
            ALL_MEMORIES,
            new Budget(2, 0, 0, 0, 1, 1),
            REUSE),
        arguments(
            Flaw.CAMPAIGNS_PAST_THE_BOUND,
            THREE,
            ONE_DISK,
            new Budget(0, 6, 0, 0, 1, 0),
            "too near"),
        arguments(
            Flaw.VOTES_TELL_OF_NO_TAIL, THREE, MOST_DISKS, new Budget(2, 1, 0, 0, 1, 1), REUSE),
        arguments(Flaw.WRITES_NOTHING_BACK, THREE, ONE_DISK, new Budget(1, 1, 1, 0, 1, 1), CLOSED),
        arguments(Flaw.WRITES_NOTHING_BACK, SIX, ONE_DISK, once, CLOSED),
        arguments(Flaw.STANDS_IN_WHATEVER_ITS_LOG, THREE, ONE_DISK, once, CLOSED),
        arguments(Flaw.SETS_NOTHING_ASIDE, THREE, ONE_DISK, once, "overwrites"));
  }

  @ParameterizedTest
  @MethodSource("flaws")
  void modelFailsWithout(Flaw flaw, Quorums quorums, Fault fault, Budget budget, String how) {
    assertThat(new KeeperModel(quorums, fault, budget, flaw).explore().violation().orElse(""))
        .contains(how);
  }

  /** In the model a leader always knows what a keeper holds, so only this shows the comparison. */
  @Test
  void aKeeperRefusesAWordThatReplacesAnotherThanItHolds() {
    ModelLog opened = new ModelLog().plus(1, ModelLog.Kind.OPENING, "");
    ModelLog saved = opened.plus(1, ModelLog.Kind.COMMAND, "a");
    Word rival = opened.plus(1, ModelLog.Kind.COMMAND, "b").word(1);
    Kept kept = new Kept(1, saved.word(1));

    assertThat(kept.accept(rival, opened.end)).isEmpty();
    assertThat(kept.accept(saved.word(2), saved.end)).isPresent();
  }

  private static void assertIsSafe(KeeperModel.Result result) {
    assertThat(result.violation()).isEmpty();
    assertThat(result.states()).isGreaterThan(1_000);
  }
}

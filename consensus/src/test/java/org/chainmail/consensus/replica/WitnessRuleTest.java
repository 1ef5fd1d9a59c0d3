package org.chainmail.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.chainmail.consensus.replica.WitnessModel.Rollback;
import org.chainmail.consensus.replica.WitnessModel.Rules;
import org.junit.jupiter.api.Test;

class WitnessRuleTest {
  private static final List<Integer> TWO = List.of(0, 1);
  private static final List<Integer> THREE = List.of(0, 1, 2);

  @Test
  void noRollbackOfTheDisksReusesAnIndex() {
    assertIsSafe(new Rules(2, anyOf(TWO), allOf(TWO), false), Rollback.DISKS);
    assertIsSafe(new Rules(3, anyOf(THREE), allOf(THREE), true), Rollback.DISKS);
  }

  @Test
  void aRestartNeedHearOnlyThoseWhoseAnswerCounts() {
    assertIsSafe(new Rules(3, anyOf(TWO), allOf(TWO), true), Rollback.DISKS);
  }

  @Test
  void modelFailsIfARestartLeavesOneOfThemOut() {
    assertReusesAnIndex(new Rules(3, anyOf(THREE), allOf(TWO), true), Rollback.DISKS);
  }

  @Test
  void modelFailsIfAReceiptMayGoWithoutAWitness() {
    assertReusesAnIndex(new Rules(1, anyOf(List.of(0)), allOf(List.of(0)), true), Rollback.DISKS);
  }

  @Test
  void modelFailsIfTheOnlyWitnessThatKnewGoesBackToo() {
    assertReusesAnIndex(new Rules(2, anyOf(TWO), allOf(TWO), true), Rollback.DISKS_AND_ONE_WITNESS);
    assertIsSafe(new Rules(2, allOf(TWO), allOf(TWO), true), Rollback.DISKS_AND_ONE_WITNESS);
  }

  @Test
  void resumedMemoryReusesNoIndexUnlessTheWitnessThatItReachesMissedThePosition() {
    assertIsSafe(new Rules(2, allOf(TWO), allOf(TWO), true), Rollback.MEMORY);
    assertReusesAnIndex(new Rules(2, anyOf(TWO), allOf(TWO), true), Rollback.MEMORY);
  }

  @Test
  void modelFailsForResumedMemoryWithoutChecksums() {
    assertReusesAnIndex(new Rules(2, allOf(TWO), allOf(TWO), false), Rollback.MEMORY);
  }

  private static Predicate<Set<Integer>> anyOf(List<Integer> listed) {
    return keepers -> !Collections.disjoint(keepers, listed) || WitnessRule.mayGoWithout(listed);
  }

  private static Predicate<Set<Integer>> allOf(List<Integer> listed) {
    return heard -> WitnessRule.stillToHear(listed, heard).isEmpty();
  }

  private static void assertIsSafe(Rules rules, Rollback rollback) {
    RaftModel.Result result = new WitnessModel(rules, rollback).explore();
    assertThat(result.violation()).isEmpty();
    assertThat(result.states()).isGreaterThan(1_000);
  }

  private static void assertReusesAnIndex(Rules rules, Rollback rollback) {
    assertThat(new WitnessModel(rules, rollback).explore().violation().orElse(""))
        .contains("given out twice");
  }
}

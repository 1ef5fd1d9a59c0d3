package org.chainmail.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.chainmail.consensus.replica.WitnessModel.Enough;
import org.chainmail.consensus.replica.WitnessModel.Flaw;
import org.chainmail.consensus.replica.WitnessModel.Rollback;
import org.chainmail.consensus.replica.WitnessModel.Rules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WitnessRuleTest {
  private static final List<String> NONE = List.of();
  private static final List<String> ONE = List.of("0");
  private static final List<String> TWO = List.of("0", "1");
  private static final List<String> THREE = List.of("0", "1", "2");
  private static final List<String> ONE_REPLACED = List.of("0", "1", "3");
  private static final List<String> FOUR = List.of("0", "1", "2", "3");
  private static final Enough RECEIPT = WitnessRule::standBehind;
  private static final Enough RESTART = WitnessRule::exposeAnyRollback;
  private static final Enough BOTH = (witnesses, _, _) -> witnesses.containsAll(TWO);

  @Test
  void noRollbackOfTheDisksReusesAnIndex() {
    assertIsSafe(rules(TWO, NONE, RECEIPT, RESTART, Flaw.NO_CHECKSUMS), Rollback.DISKS);
    assertIsSafe(rules(THREE, NONE, RECEIPT, RESTART), Rollback.DISKS);
  }

  @Test
  void aRestartNeedHearOnlyItsPanel() {
    assertIsSafe(rules(THREE, TWO, RECEIPT, RESTART), Rollback.DISKS);
  }

  @Test
  void oneOfAPanelOfThreeMayGoBackWithTheDisks() {
    assertIsSafe(rules(THREE, THREE, RECEIPT, RESTART), Rollback.DISKS_AND_ONE_WITNESS);
  }

  @Test
  void modelFailsThenIfARestartLeavesOneOut() {
    Enough anyTwo = (heard, _, _) -> heard.size() >= 2;

    assertReusesAnIndex(rules(THREE, THREE, RECEIPT, anyTwo), Rollback.DISKS_AND_ONE_WITNESS);
  }

  @ParameterizedTest
  @EnumSource(names = {"DISKS", "MEMORY"})
  void aLoneWitnessExposesEveryRollbackButItsOwn(Rollback rollback) {
    assertIsSafe(rules(ONE, ONE, RECEIPT, RESTART), rollback);
  }

  @Test
  void disksThatKnowOnlyALoneWitnessNeedItToHaveBeenTheirPanel() {
    assertIsSafe(growingFromOne(ONE), Rollback.DISKS);
    assertReusesAnIndex(growingFromOne(NONE), Rollback.DISKS);
  }

  @Test
  void modelFailsIfOldDisksTakeTheirListForTheLatest() {
    assertReusesAnIndex(growingFromOne(ONE, Flaw.TAKES_ITS_LIST_FOR_THE_LATEST), Rollback.DISKS);
  }

  private static Rules growingFromOne(List<String> first, Flaw... flaws) {
    return changing(List.of(ONE, THREE), first, THREE, flaws);
  }

  @Test
  void theFirstPanelHidesNoReceiptFromBeforeIt() {
    assertIsSafe(changing(List.of(THREE), NONE, THREE), Rollback.DISKS);
  }

  @Test
  void norDoesAddingOrDroppingAWitness() {
    assertIsSafe(changing(List.of(TWO, THREE), TWO, THREE), Rollback.DISKS);
    assertIsSafe(changing(List.of(THREE, TWO), THREE, TWO), Rollback.DISKS);
  }

  @Test
  @EnabledIfSystemProperty(
      named = "model.large",
      matches = "true",
      disabledReason = "Takes minutes")
  void norDoesReplacingOneOfThree() {
    assertIsSafe(changing(List.of(THREE, FOUR, ONE_REPLACED), THREE, ONE_REPLACED), Rollback.DISKS);
  }

  @ParameterizedTest
  @EnumSource(names = {"CHANGES_WITHOUT_THE_FORMER_PANEL", "LODGES_NO_CHANGE"})
  void modelFailsUnlessTheFormerPanelHearsOfTheChange(Flaw flaw) {
    assertReusesAnIndex(changing(List.of(THREE), TWO, List.of("1", "2"), flaw), Rollback.DISKS);
  }

  @Test
  void modelFailsIfARestartLeavesOneOutWhileOneAnswerLetsAReceiptGo() {
    assertReusesAnIndex(rules(THREE, NONE, RECEIPT, BOTH), Rollback.DISKS);
  }

  @Test
  void modelFailsIfAReceiptMayGoWithoutAWitness() {
    Enough excused = (_, _, _) -> true;
    assertReusesAnIndex(rules(ONE, NONE, excused, RESTART), Rollback.DISKS);
  }

  @Test
  void modelClosesAnHonestShardIfALeaderLodgesWhatItHasOnlyProposed() {
    Rules hasty = rules(TWO, TWO, RECEIPT, RESTART, Flaw.LODGES_BEFORE_THE_COMMIT);
    assertThat(new WitnessModel(hasty, Rollback.DISKS).explore().violation().orElse(""))
        .contains("an honest shard was closed");
  }

  @Test
  void modelFailsIfTheOnlyWitnessThatKnewGoesBackToo() {
    assertReusesAnIndex(rules(TWO, NONE, RECEIPT, RESTART), Rollback.DISKS_AND_ONE_WITNESS);
    assertIsSafe(rules(TWO, NONE, BOTH, RESTART), Rollback.DISKS_AND_ONE_WITNESS);
  }

  @Test
  void resumedMemoryReusesNoIndexIfItHearsBothOfTwoAfterLosingItsLinks() {
    assertIsSafe(rules(TWO, NONE, RECEIPT, RESTART), Rollback.MEMORY);
    assertIsSafe(rules(TWO, TWO, RECEIPT, RESTART), Rollback.MEMORY);
    assertReusesAnIndex(
        rules(TWO, TWO, RECEIPT, RESTART, Flaw.IGNORES_LOST_LINKS), Rollback.MEMORY);
  }

  @Test
  void resumedMemoryMustHearAllOfThreeOrTwoThatRanOnSinceOneMayHaveLostItsDisk() {
    assertIsSafe(rules(THREE, THREE, RECEIPT, RESTART), Rollback.MEMORY_AND_ONE_WITNESS);
    assertReusesAnIndex(
        rules(THREE, THREE, RECEIPT, RESTART, Flaw.HEARS_ANY_TWO_AFTER_LOST_LINKS),
        Rollback.MEMORY_AND_ONE_WITNESS);
  }

  @Test
  void modelFailsIfOneThatRanOnIsEnough() {
    assertReusesAnIndex(
        rules(THREE, THREE, RECEIPT, RESTART, Flaw.HEARS_ONE_THAT_RAN_ON),
        Rollback.MEMORY_AND_ONE_WITNESS);
  }

  @Test
  void resumedMemoryEscapesNoWitnessThatRanOnAsAPanelOfThreeChanges() {
    assertIsSafe(
        changing(List.of(THREE), THREE, List.of("1", "2")), Rollback.MEMORY_AND_ONE_WITNESS);
  }

  @Test
  void resumedMemoryEscapesNoWitnessByAChangeOfPanelOrAnOldList() {
    assertIsSafe(changing(List.of(THREE), TWO, List.of("1", "2")), Rollback.MEMORY);
    assertIsSafe(changing(List.of(ONE, TWO), ONE, TWO), Rollback.MEMORY);
  }

  @Test
  void modelFailsForResumedMemoryWithoutChecksums() {
    assertReusesAnIndex(rules(TWO, NONE, BOTH, RESTART, Flaw.NO_CHECKSUMS), Rollback.MEMORY);
  }

  private static Rules rules(
      List<String> listed, List<String> panel, Enough receipt, Enough restart, Flaw... flaws) {
    return new Rules(List.of(listed), List.of(panel), receipt, restart, Set.of(flaws));
  }

  private static Rules changing(
      List<List<String>> lists, List<String> from, List<String> to, Flaw... flaws) {
    return new Rules(lists, List.of(from, to), RECEIPT, RESTART, Set.of(flaws));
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

package org.chainmail.relay.lodging;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.replica.WitnessRule;
import org.chainmail.relay.lodging.Continuity.Doubt;
import org.junit.jupiter.api.Test;

class ReachTest {
  private static final Panel NO_PANEL = Panel.getDefaultInstance();
  private static final List<String> THREE = List.of("a", "b", "c");
  private static final Panel PANEL = Panel.newBuilder().addAllMembers(THREE).build();
  private static final Set<String> TWO_NEAR = Set.of("a", "b");

  @Test
  void aNodeThatHadLostEveryLinkHearsItsWholePanelHoweverLongThatTakes() {
    assertThat(afterABreak(Set.of("c")).canLodge(PANEL)).isFalse();
    assertThat(afterABreak(Set.of()).canLodge(PANEL)).isTrue();
  }

  @Test
  void unlessTwoOfThePanelHaveRunOn() {
    assertThat(afterABreak(Set.of("c"), "a").canLodge(PANEL)).isFalse();
    assertThat(afterABreak(Set.of("c"), "a", "b").canLodge(PANEL)).isTrue();
    assertThat(afterABreak(Set.of("c"), "a", "b").canLodge(Panel.getDefaultInstance())).isFalse();
  }

  @Test
  void aRestartHearsItsWholePanelHoweverLongThatTakes() {
    assertThat(reach(THREE, TWO_NEAR).hasHeardEnough(PANEL)).isFalse();
    assertThat(reach(List.of("a", "b", "c", "d"), Set.of("a", "b", "c")).hasHeardEnough(PANEL))
        .isTrue();
  }

  @Test
  void aPanelThatWasReplacedNeedsAListFromTheAuthorityItself() {
    Reach stored =
        new Reach(true, false, THREE, TWO_NEAR, Set.copyOf(THREE), Map.of(), Set.of(), NO_PANEL);

    assertThat(stored.hasHeardEnough(PANEL)).isTrue();
    assertThat(stored.hasHeardEnough(WitnessRule.UNKNOWN)).isFalse();
    assertThat(afterABreak(Set.of()).hasHeardEnough(WitnessRule.UNKNOWN)).isTrue();
  }

  @Test
  void aShardWithNoPanelGoesByTheOnlyOneThatTheListAllows() {
    Map<String, Doubt> doubts = Map.of("a", new Doubt(Set.of("c"), TWO_NEAR));
    Reach reach = new Reach(true, true, THREE, TWO_NEAR, TWO_NEAR, doubts, Set.of(), PANEL);
    Map<String, Doubt> none = Map.of("a", new Doubt(Set.of(), Set.of()));
    Reach calm = new Reach(true, true, THREE, TWO_NEAR, TWO_NEAR, none, Set.of(), PANEL);

    assertThat(reach.canLodge(NO_PANEL)).isTrue();
    assertThat(afterABreak(Set.of("c"), "a", "b").canLodge(NO_PANEL)).isFalse();
    assertThat(calm.areEnoughForReceipt(Set.of("a"), NO_PANEL)).isFalse();
  }

  @Test
  void aClosedShardNeedsNoThirdWitnessAfterABreak() {
    assertThat(afterABreak(Set.of("c")).canLodge(Panel.getDefaultInstance())).isFalse();
    assertThat(afterABreak(Set.of("c")).canLodge(WitnessRule.OF_A_CLOSED_SHARD)).isTrue();
  }

  @Test
  void aWitnessThatHasLeftTheListIsNeitherCountedNorAwaited() {
    assertThat(reach(List.of("a", "c", "d"), TWO_NEAR).canLodge(PANEL)).isFalse();
    assertThat(reach(List.of("a", "d", "e"), Set.of("a")).canLodge(PANEL)).isTrue();
  }

  private static Reach reach(List<String> listed, Set<String> live) {
    Map<String, Doubt> none = Map.of("a", new Doubt(Set.of(), Set.of()));
    return new Reach(true, true, listed, live, live, none, Set.of(), NO_PANEL);
  }

  private static Reach afterABreak(Set<String> unheard, String... unbroken) {
    Map<String, Doubt> doubts = Map.of("a", new Doubt(unheard, Set.of(unbroken)));
    return new Reach(true, true, THREE, TWO_NEAR, Set.copyOf(THREE), doubts, Set.of(), NO_PANEL);
  }
}

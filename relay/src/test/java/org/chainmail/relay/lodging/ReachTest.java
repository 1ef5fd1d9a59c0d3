package org.chainmail.relay.lodging;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.replica.WitnessRule;
import org.junit.jupiter.api.Test;

class ReachTest {
  private static final List<String> THREE = List.of("a", "b", "c");
  private static final Panel PANEL = Panel.newBuilder().addAllMembers(THREE).build();
  private static final Map<String, Long> TWO_NEAR = Map.of("a", 1L, "b", 1L);

  @Test
  void aNodeThatHadLostEveryLinkGivesTheRestTimeToAnswer() {
    assertThat(reach(THREE, TWO_NEAR, false).canLodge(PANEL)).isFalse();

    assertThat(reach(THREE, TWO_NEAR, true).canLodge(PANEL)).isTrue();
  }

  @Test
  void aRestartHearsItsWholePanelHoweverLongThatTakes() {
    assertThat(reach(THREE, TWO_NEAR, true).hasHeardEnough(PANEL)).isFalse();
    assertThat(
            reach(List.of("a", "b", "c", "d"), Map.of("a", 1L, "b", 1L, "c", 1L), false)
                .hasHeardEnough(PANEL))
        .isTrue();
  }

  @Test
  void aClosedShardNeedsNoThirdWitnessAfterABreak() {
    assertThat(reach(THREE, TWO_NEAR, true).canLodge(Panel.getDefaultInstance())).isFalse();
    assertThat(reach(THREE, TWO_NEAR, true).canLodge(WitnessRule.OF_A_CLOSED_SHARD)).isTrue();
  }

  @Test
  void aWitnessThatHasLeftTheListIsNeitherCountedNorAwaited() {
    assertThat(reach(List.of("a", "c", "d"), TWO_NEAR, true).canLodge(PANEL)).isFalse();
    assertThat(reach(List.of("a", "d", "e"), Map.of("a", 1L), true).canLodge(PANEL)).isTrue();
  }

  @Test
  void followersHelpOnlyIfTheSecondWitnessIsInAnotherSite() {
    long site = 12_000_000;
    assertThat(reach(THREE, Map.of("a", 1L, "b", 1L, "c", site), true).isFarFrom(PANEL)).isFalse();
    assertThat(reach(THREE, Map.of("a", 1L, "b", site, "c", site), true).isFarFrom(PANEL)).isTrue();
  }

  private static Reach reach(List<String> listed, Map<String, Long> live, boolean regrouped) {
    return new Reach(true, listed, live, live.keySet(), Map.of(), Set.of(), regrouped);
  }
}

package org.chainmail.consensus.keeping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.replica.WitnessRule;
import org.junit.jupiter.api.Test;

class QuorumsTest {
  static final Quorums ONE = new Quorums(List.of(List.of("w1")));
  static final Quorums TWO = new Quorums(List.of(List.of("w1"), List.of("w2")));
  static final Quorums THREE = new Quorums(List.of(List.of("w1"), List.of("w2"), List.of("w3")));
  static final Quorums SIX =
      new Quorums(List.of(List.of("w1", "a1"), List.of("w2", "a2"), List.of("w3", "a3")));

  @Test
  void upToThreeKeepersNeedWhatAPanelOfWitnessesDoes() {
    for (Quorums quorums : List.of(ONE, TWO, THREE)) {
      Set<String> all = quorums.all();
      Panel panel = Panel.newBuilder().addAllMembers(all).build();
      for (Set<String> some : Sets.powerSet(all)) {
        assertThat(quorums.allowAReceipt(some))
            .isEqualTo(WitnessRule.standBehind(some, panel, all));
        assertThat(quorums.exposeEveryReceipt(some, all))
            .isEqualTo(WitnessRule.exposeAnyRollback(some, panel, all));
        assertThat(quorums.exposeEveryReceipt(some, Set.of()))
            .isEqualTo(WitnessRule.exposeAnyRollbackUnbroken(some, panel));
      }
    }
  }

  @Test
  void sixGoOnWithoutAZoneOrWithoutTheAuthoritysHostsAndRestartWithAnyFive() {
    Set<String> all = SIX.all();
    for (List<String> lost :
        Sets.union(Set.copyOf(SIX.zones()), Set.of(List.of("a1", "a2", "a3")))) {
      Set<String> rest = Sets.difference(all, Set.copyOf(lost));
      assertThat(SIX.allowAReceipt(rest)).isTrue();
      assertThat(SIX.exposeEveryReceipt(rest, Set.of())).isTrue();
    }
    for (Set<String> five : Sets.combinations(all, 5)) {
      assertThat(SIX.exposeEveryReceipt(five, all)).isTrue();
    }
    assertThat(SIX.exposeEveryReceipt(Set.of("w1", "a1", "w2", "a2"), all)).isFalse();
  }

  @Test
  void whoeverExposesEveryReceiptMeetsEachOutsideAnyOneZonesSuspects() {
    for (Quorums quorums : List.of(THREE, SIX)) {
      Set<Set<String>> sets = Sets.powerSet(quorums.all());
      for (Set<String> receipt : Sets.filter(sets, quorums::allowAReceipt)) {
        for (Set<String> suspects : sets) {
          for (Set<String> heard :
              Sets.filter(sets, it -> quorums.exposeEveryReceipt(it, suspects))) {
            for (List<String> zone : quorums.zones()) {
              assertThat(Sets.intersection(heard, receipt))
                  .anyMatch(it -> !(zone.contains(it) && suspects.contains(it)));
            }
          }
        }
      }
    }
  }

  @Test
  void aSecondKeeperInOnlySomeZonesIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Quorums(List.of(List.of("w1", "a1"), List.of("w2"), List.of("w3"))));
  }
}

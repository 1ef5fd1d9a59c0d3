package org.chainmail.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.NodeReport;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.ReplicaReport;
import org.chainmail.consensus.placement.NodeReports;
import org.chainmail.consensus.placement.StolenDelay;
import org.junit.jupiter.api.Test;

class HandoverRuleTest {
  private static final List<String> GATEWAYS = List.of("g1", "g2", "g3", "g4", "g5", "g6");
  private static final int SHARD = 0;
  private static final long LAST_INDEX = 100;
  private static final long BUSY = 2 << 20;
  private static final int FAST = 1;
  private static final int SLOW = 100;
  private static final int GROSSLY_SLOW = 300;

  private final NodeReports reports = new NodeReports();
  private final Restlessness restlessness = new Restlessness();
  private HandoverRule handover =
      new HandoverRule(
          "a",
          SHARD,
          reports,
          () -> Set.copyOf(GATEWAYS),
          restlessness,
          -TimeUnit.HOURS.toNanos(1),
          0);
  private final Placement.Builder placement =
      Placement.newBuilder().addAllVoters(List.of("a", "b", "c")).setLeader("a");
  private long bytesASecond;
  private long nowNanos;

  @Test
  void slowNodeLosesTheLeadAfterASecondToOneThatIsFast() {
    delays(SLOW, FAST, FAST);
    report("b", FAST, LAST_INDEX - 1);
    assertThat(after(Duration.ofMillis(900))).isEmpty();
    assertThat(after(Duration.ofMillis(100))).contains("c");
  }

  @Test
  void grosslySlowNodeLosesItSooner() {
    delays(GROSSLY_SLOW, FAST, FAST);
    assertThat(after(Duration.ofMillis(100))).isEmpty();
    assertThat(after(Duration.ofMillis(100))).contains("b");
  }

  @Test
  void aSecondSlowNodeDoesNotKeepTheLeadFromAFastOne() {
    delays(SLOW, SLOW, FAST);
    assertThat(after(Duration.ofSeconds(1))).contains("c");
  }

  @Test
  void slownessThatMovesWithTheLeadSoonMovesItSeldom() {
    delays(GROSSLY_SLOW, FAST, FAST);
    List<Long> movedAtSeconds = new ArrayList<>();
    for (long term = 1; nowNanos < TimeUnit.MINUTES.toNanos(10); term++) {
      restlessness.onTick(term, nowNanos);
      handover = new HandoverRule("a", SHARD, reports, Set::of, restlessness, 0, nowNanos);
      assertThat(after(Duration.ofMinutes(2))).isPresent();
      movedAtSeconds.add(TimeUnit.NANOSECONDS.toSeconds(nowNanos));
    }

    assertThat(movedAtSeconds.stream().filter(at -> at < 60)).hasSizeLessThan(8);
    assertThat(movedAtSeconds.stream().filter(at -> at >= 300)).hasSizeLessThan(20);
  }

  @Test
  void aNodeThatIsOnlyWarmingUpKeepsTheLead() {
    delays(GROSSLY_SLOW, FAST, FAST);
    amend("a", report -> report.setWarmingUp(true));
    assertThat(after(Duration.ofMinutes(1))).isEmpty();
  }

  @Test
  void leaderThatIsBeingMovedPassesOverASlowNode() {
    delays(FAST, SLOW, FAST);
    placement.addAllTarget(List.of("b", "c", "d"));
    assertThat(after(Duration.ofMillis(100))).contains("c");
  }

  @Test
  void theLeadIsNotHandedBackToASlowNode() {
    placement.setLeader("b");
    delays(FAST, SLOW, SLOW);
    assertThat(after(Duration.ofMinutes(1))).isEmpty();
    delays(FAST, FAST, SLOW);
    assertThat(after(Duration.ofSeconds(4))).contains("b");
  }

  @Test
  void norToOneThatLooksWellButWasLatelySlow() {
    placement.setLeader("b");
    delays(FAST, FAST, FAST);
    amend("b", report -> report.setLastingDelayMillis(SLOW));
    assertThat(after(Duration.ofMinutes(1))).isEmpty();
    assertThat(handover.heir(placement.build())).contains("c");
  }

  @Test
  void aSlowLeaderPrefersAReplicaThatWasNotLatelySlowButTakesAny() {
    delays(GROSSLY_SLOW, FAST, FAST);
    amend("b", report -> report.setLastingDelayMillis(SLOW));
    assertThat(after(Duration.ofSeconds(1))).contains("c");
    reports.remove("c");
    assertThat(after(Duration.ofSeconds(1))).contains("b");
  }

  @Test
  void aReplicaThatIsSlowOrLatelyWasCampaignsAfterASoundOne() {
    List<String> rivals = List.of("b", "c");
    delays(FAST, SLOW, FAST);
    assertThat(HandoverRule.forElection(rivals, SHARD, "b", reports)).containsExactly("c", "b");
    delays(FAST, FAST, FAST);
    assertThat(HandoverRule.forElection(rivals, SHARD, "b", reports)).containsExactly("b", "c");
    amend("b", report -> report.setLastingDelayMillis(SLOW));
    assertThat(HandoverRule.forElection(rivals, SHARD, "b", reports)).containsExactly("c", "b");
    reports.remove("c");
    assertThat(HandoverRule.forElection(rivals, SHARD, "b", reports)).containsExactly("b", "c");
  }

  @Test
  void aLeaderWhoseHostTakesHalfOfItsTimeGivesWayThoughItsProbesAreQuick() {
    delays(10, 5, 5);
    steal(0.53, 0.53, 0.53);
    assertThat(after(Duration.ofMinutes(1))).isEmpty();
    steal(0.15, 0, Double.NaN);
    assertThat(after(Duration.ofMinutes(1))).isEmpty();
    steal(0.53, 0.5, 0.22);
    assertThat(after(Duration.ofSeconds(1))).contains("c");
  }

  @Test
  void whatEveryHostTakesHidesNoSlowLeader() {
    delays(SLOW, FAST, FAST);
    steal(0.5, 0.5, 0.5);
    assertThat(after(Duration.ofSeconds(1))).contains("b");
  }

  private void steal(double a, double b, double c) {
    Map.of("a", a, "b", b, "c", c)
        .forEach(
            (node, share) -> {
              StolenDelay delay = new StolenDelay();
              delay.onReading(100, 0);
              delay.onReading(100 + share, TimeUnit.SECONDS.toNanos(1));
              amend(node, report -> report.setStolenDelayMillis(delay.millis()));
            });
  }

  @Test
  void hiccupOrEquallySlowNodesChangeNothing() {
    delays(SLOW, FAST, FAST);
    assertThat(after(Duration.ofMillis(800))).isEmpty();
    delays(SLOW, SLOW / 2, SLOW / 2);
    assertThat(after(Duration.ofMinutes(1))).isEmpty();
  }

  @Test
  void preferredLeaderMustKeepUpForAWhileAndNotBeSlow() {
    placement.setLeader("b");
    delays(FAST, SLOW, FAST);
    assertThat(after(Duration.ofMinutes(1))).isEmpty();
    report("b", FAST, LAST_INDEX - 1);
    assertThat(after(Duration.ofMinutes(1))).isEmpty();
    assertThat(handover.heir(placement.build())).contains("c");

    report("b", FAST, LAST_INDEX);
    assertThat(after(Duration.ofSeconds(2))).isEmpty();
    assertThat(after(Duration.ofSeconds(2))).contains("b");
  }

  @Test
  void leaderThatHasJustStartedGivesWayAtOnceToAPreferredOneThatKeepsUp() {
    handover =
        new HandoverRule("a", SHARD, reports, () -> Set.copyOf(GATEWAYS), restlessness, 0, 0);
    returnToBusyShard();
    report("b", FAST, LAST_INDEX - 1);
    assertThat(after(Duration.ofSeconds(1))).isEmpty();
    report("b", FAST, LAST_INDEX);
    assertThat(after(Duration.ofMillis(100))).contains("b");
  }

  @Test
  void busyShardThatBurdensNobodyWaitsForALull() {
    returnToBusyShard();
    leads("a", 1);
    assertThat(after(Duration.ofMinutes(5))).isEmpty();
    bytesASecond = 0;
    assertThat(after(Duration.ofMillis(100))).contains("b");
  }

  @Test
  void shardThatIsNeverQuietGoesBackInTheEnd() {
    returnToBusyShard();
    assertThat(after(Duration.ofMinutes(11))).contains("b");
  }

  @Test
  void burdenedLeaderWaitsForTheReturnedNodeToWarmUpAndToSettleInWithItsLastShard() {
    returnToBusyShard();
    leads("a", 3);
    leads("c", 2);
    assertThat(after(Duration.ofSeconds(29))).isEmpty();
    leads("b", 1);
    assertThat(after(Duration.ofSeconds(2))).isEmpty();
    assertThat(after(Duration.ofSeconds(2))).contains("b");
  }

  @Test
  void standInThatAFailoverBurdensWaitsForCalmAndThenGivesWayToWhoeverLeadsLeast() {
    returnToBusyShard();
    leads("a", 1);
    leads("b", 1);
    assertThat(after(Duration.ofMinutes(1))).isEmpty();
    leads("a", 2);
    assertThat(after(Duration.ofSeconds(2))).isEmpty();
    assertThat(after(Duration.ofSeconds(2))).contains("c");

    placement.setLeader("a");
    assertThat(after(Duration.ofMinutes(1))).as("the planner meant it to lead these").isEmpty();
  }

  @Test
  void leaderThatIsBeingMovedGivesWayAtOnceToOneThatStays() {
    delays(FAST, FAST, FAST);
    placement.addAllTarget(List.of("c", "d", "e"));
    assertThat(after(Duration.ofMillis(100))).contains("c");
  }

  @Test
  void oneGatewayThatOnlyTheLeaderHasGivenUpMovesNothing() {
    delays(FAST, FAST, FAST);
    amend("a", report -> report.addUnreachable("g1"));

    assertThat(after(Duration.ofMinutes(1))).isEmpty();
  }

  @Test
  void norDoesALostSiteWhoseLinksTheOthersHaveYetToGiveUp() {
    List<String> site = GATEWAYS.subList(0, 2);
    delays(FAST, FAST, FAST);
    amend("a", report -> report.addAllUnreachable(site));
    amend("b", report -> report.addAllSuspected(site));
    amend("c", report -> report.addSuspected("g1"));

    assertThat(after(Duration.ofMinutes(1))).isEmpty();
  }

  @Test
  void aLeaderThatAloneHasLostAThirdOfTheGatewaysGivesWayToOneThatHearsThem() {
    delays(FAST, FAST, FAST);
    amend("a", report -> report.addUnreachable("g1").addUnreachable("g2"));
    amend("b", report -> report.addUnreachable("g1"));

    assertThat(after(Duration.ofSeconds(2))).contains("c");
  }

  private void amend(String node, Consumer<NodeReport.Builder> change) {
    NodeReport.Builder report = reports.of(node).toBuilder();
    change.accept(report);
    reports.put(node, report.build());
  }

  /** The first successor named in that time. */
  private Optional<String> after(Duration time) {
    Optional<String> named = Optional.empty();
    for (long tick = 0; tick < time.toMillis() / Replicas.TICK_MILLIS && named.isEmpty(); tick++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(Replicas.TICK_MILLIS);
      named = handover.review(placement.build(), LAST_INDEX, bytesASecond, nowNanos);
    }
    return named;
  }

  private void returnToBusyShard() {
    placement.setLeader("b");
    delays(FAST, FAST, FAST);
    bytesASecond = BUSY;
  }

  private void leads(String node, int shards) {
    NodeReport.Builder report = reports.of(node).toBuilder();
    ReplicaStatus.Builder leader = ReplicaStatus.newBuilder().setState(ReplicaStatus.State.LEADER);
    for (int other = SHARD + 1; other <= shards; other++) {
      report.putReplicas(other, ReplicaReport.newBuilder().setStatus(leader).build());
    }
    reports.put(node, report.build());
  }

  private void delays(int a, int b, int c) {
    Map.of("a", a, "b", b, "c", c).forEach((node, millis) -> report(node, millis, LAST_INDEX));
  }

  private void report(String node, int delayMillis, long applied) {
    ReplicaStatus.Builder status =
        ReplicaStatus.newBuilder()
            .setState(ReplicaStatus.State.FOLLOWER)
            .setAppliedPosition(applied);
    reports.put(
        node,
        NodeReport.newBuilder()
            .putReplicas(SHARD, ReplicaReport.newBuilder().setStatus(status).build())
            .setDelayMillis(delayMillis)
            .build());
  }
}

package org.chainmail.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.chainmail.consensus.peer.Pledge;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.replica.RaftModel.Bounds;
import org.chainmail.consensus.replica.RaftModel.Shunning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each part of the rule is needed: without it, the model loses an entry or has two leaders. */
class PledgeRuleTest {
  private static final int ALL = -1;
  private static final int LEADER = 0b001;
  private static final int FOLLOWER = 0b010;
  private static final int FOLLOWERS = 0b110;

  @Test
  void noExecutionOfThreeLosesAnEntryWhoeverShunsWhomAndWhicheverDisksFallBack() {
    assertSafe(new Bounds(3, false, 2, 1, 0, new Shunning(1, ALL, ALL, ALL, ALL, true)));
    assertSafe(
        new Bounds(3, false, 2, 2, 0, new Shunning(1, FOLLOWER, LEADER, FOLLOWERS, ALL, true)));
  }

  /** Sets of nodes are masks, and node 0 leads. Of five, node 2 stands for any that campaigns. */
  @EnabledIfSystemProperty(
      named = "model.large",
      matches = "true",
      disabledReason = "Takes minutes")
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          voters, moves, terms, restarts, times, by, of, losers, candidates, takesBack
          3,      false, 2,     1,        1,     2,  1,  7,      7,          true
          3,      false, 2,     1,        1,     1,  4,  7,      7,          true
          3,      false, 2,     0,        2,     6,  1,  7,      7,          true
          3,      false, 2,     0,        2,     2,  5,  7,      7,          true
          3,      false, 3,     0,        1,     3,  7,  3,      7,          true
          3,      true,  2,     0,        1,     2,  5,  2,      15,         true
          5,      false, 2,     0,        1,     2,  1,  2,      4,          true
          5,      false, 2,     0,        1,     1,  16, 1,      4,          false
          """)
  void norDoesAnyExecutionWithinLargerBounds(
      int voters,
      boolean moves,
      int terms,
      int restarts,
      int times,
      int by,
      int of,
      int losers,
      int candidates,
      boolean takesBack) {
    Shunning shunning = new Shunning(times, by, of, losers, candidates, takesBack);
    assertSafe(new Bounds(voters, moves, terms, 1, restarts, shunning));
  }

  @Test
  void aHolderMustFirstHaveAllThatThePledgerTold() {
    assertUnsafe(
        1,
        new PledgeRule() {
          @Override
          public Set<String> hold(
              Collection<String> held, Pledge pledge, long term, Position synced) {
            return Set.copyOf(pledge.getShunnedList());
          }
        });
  }

  @Test
  void aPledgeCannotBeTakenBackWithoutItsHolder() {
    assertUnsafe(
        1,
        new PledgeRule() {
          @Override
          public boolean mayTakeBack(List<String> voters, String shunned, Set<String> untold) {
            return true;
          }
        });
  }

  @Test
  void aHoldersOwnDiskCannotBeBelieved() {
    assertUnsafe(
        2,
        new PledgeRule() {
          @Override
          public Set<String> heldAfterStart(
              Collection<String> held, Collection<String> stillPledged) {
            return Set.copyOf(held);
          }
        });
  }

  @Test
  void aPledgersOwnDiskCannotBeBelieved() {
    assertUnsafe(
        2,
        new PledgeRule() {
          @Override
          public Set<String> shunnedAfterStart(
              Collection<String> own, Collection<String> heldByOthers) {
            return Set.copyOf(own);
          }
        });
  }

  @Test
  void norDoesDroppingAnOldPledgeForOneThatIsHeldNow() {
    assertSafe(
        new Bounds(3, false, 2, 1, 0, new Shunning(2, FOLLOWER, 0b101, FOLLOWER, ALL, true)));
  }

  private static void assertSafe(Bounds bounds) {
    RaftModel.Result result = new RaftModel(bounds, ReturnRule::floor).explore();
    assertThat(result.violation()).isEmpty();
    assertThat(result.states()).isGreaterThan(100_000);
  }

  private static void assertUnsafe(int losses, PledgeRule rule) {
    Bounds bounds =
        new Bounds(3, false, 2, losses, 0, new Shunning(1, FOLLOWER, LEADER, FOLLOWERS, ALL, true));
    assertThat(new RaftModel(bounds, ReturnRule::floor, rule).explore().violation()).isPresent();
  }
}

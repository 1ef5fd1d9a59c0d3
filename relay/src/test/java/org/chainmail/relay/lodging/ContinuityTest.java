package org.chainmail.relay.lodging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ContinuityTest {
  private static final List<String> LISTED = List.of("a", "b", "c");

  @Test
  void linksThatOverlapOweNothingThoughEachIsReplaced() {
    Continuity continuity = new Continuity();
    continuity.onLinked("a", LISTED);
    continuity.onLinked("b", LISTED);
    continuity.onAnswer("a");
    continuity.onUnlinked("a");
    continuity.onLinked("a", LISTED);
    continuity.onAnswer("b");

    assertThat(continuity.doubts().values()).hasSize(2).allMatch(it -> it.unheard().isEmpty());
  }

  @Test
  void aSilenceThatIsExcusedLeavesOnlyTheDoubtFromBefore() {
    Continuity continuity = new Continuity();
    continuity.onLinked("a", LISTED);
    continuity.onLinked("b", LISTED);
    continuity.onInterrupted("a", LISTED);
    continuity.onExcused("a");
    continuity.onAnswer("a");
    assertThat(continuity.doubts().values()).hasSize(2).allMatch(it -> it.unheard().isEmpty());

    continuity.onUnlinked("b");
    continuity.onInterrupted("a", LISTED);
    continuity.onInterrupted("a", LISTED);
    continuity.onExcused("a");
    continuity.onExcused("a");
    assertThat(continuity.doubts().get("a").unheard()).containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void noWitnessCountsAsHeardThatWasLastHeardBeforeTheNodeWasResumed() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      Continuity continuity = new Continuity();
      Set<String> working = new HashSet<>(LISTED);
      Set<String> heard = new HashSet<>(LISTED);
      LISTED.forEach(witness -> continuity.onLinked(witness, LISTED));
      for (int step = 0; step < 60; step++) {
        String witness = LISTED.get(random.nextInt(LISTED.size()));
        if (random.nextInt(12) == 0) { // Its links still look open.
          working.clear();
          heard.clear();
        } else if (!continuity.doubts().containsKey(witness)) {
          continuity.onLinked(witness, LISTED);
          working.add(witness);
          heard.add(witness);
        } else if (random.nextInt(3) == 0) {
          continuity.onUnlinked(witness);
          working.remove(witness);
        } else if (working.contains(witness)) {
          continuity.onAnswer(witness);
        }
        for (String keeper : working) {
          assertThat(Sets.union(continuity.doubts().get(keeper).unheard(), heard))
              .as("seed %d", seed)
              .containsAll(LISTED);
        }
      }
    }
  }

  @Test
  void noWitnessCountsAsUnbrokenThatRestartedAfterASnapshotWhichIsStillInDoubt() {
    int counted = 0;
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      Continuity continuity = new Continuity();
      LISTED.forEach(witness -> continuity.onLinked(witness, LISTED));
      LISTED.forEach(continuity::onAnswer);
      Set<String> working = new HashSet<>(LISTED);
      Set<String> heard = new HashSet<>(LISTED);
      Set<String> restarted = new HashSet<>();
      Set<String> sameProcess = new HashSet<>(LISTED);
      Set<String> formerLinks = new HashSet<>();
      int resumedAt = random.nextInt(20);
      for (int step = 0; step < 60; step++) {
        String witness = LISTED.get(random.nextInt(LISTED.size()));
        if (step == resumedAt) {
          working.clear();
          heard.clear();
          restarted.clear();
        } else if (random.nextInt(10) == 0) {
          if (!heard.contains(witness)) { // Later, it has already told all that it knew.
            restarted.add(witness);
          }
          List.of(working, sameProcess, formerLinks).forEach(it -> it.remove(witness));
        } else if (!continuity.doubts().containsKey(witness)) {
          continuity.onLinked(witness, LISTED);
          List.of(working, sameProcess, heard).forEach(it -> it.add(witness));
        } else if (random.nextInt(3) == 0) {
          if (continuity.isUnbroken(witness) && sameProcess.contains(witness)) {
            formerLinks.add(witness);
          }
          continuity.onUnlinked(witness);
          working.remove(witness);
        } else if (formerLinks.remove(witness)) {
          continuity.onSameProcess(witness);
        } else if (working.contains(witness)) {
          continuity.onAnswer(witness);
        }
        if (step >= resumedAt && !heard.containsAll(LISTED)) {
          for (String keeper : working) {
            Set<String> unbroken = continuity.doubts().get(keeper).unbroken();
            assertThat(Sets.difference(heard, restarted)).as("seed %d", seed).containsAll(unbroken);
            counted += unbroken.size();
          }
        }
      }
    }
    assertThat(counted).isPositive();
  }
}

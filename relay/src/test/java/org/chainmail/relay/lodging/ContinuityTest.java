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

    assertThat(continuity.unheard().values()).hasSize(2).allMatch(Set::isEmpty);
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
        } else if (!continuity.unheard().containsKey(witness)) {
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
          assertThat(Sets.union(continuity.unheard().get(keeper), heard))
              .as("seed %d", seed)
              .containsAll(LISTED);
        }
      }
    }
  }
}

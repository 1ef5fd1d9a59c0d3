package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

class TwoProcessesTest {
  @Test
  void neitherTakesTheOtherForACopyOfTheDevice() {
    for (long seed = 0; seed < 40; seed++) {
      assertThat(outcomesOfSendsAndCancellations(seed))
          .as("seed %d", seed)
          .doesNotContain(new Outcome.Refused(Refusal.SUPERSEDED), Outcome.PENDING);
    }
  }

  private static List<Outcome> outcomesOfSendsAndCancellations(long seed) {
    TestWard ward = new TestWard(seed);
    TestDevice first = ward.enrol("bot");
    ConversationId id = ward.found(first);
    List<TestDevice> processes = List.of(first, ward.alsoOpen(first));
    ward.settle();
    Random random = new Random(seed);
    List<SendId> sends = new ArrayList<>(List.of(first.send(id, "result")));
    for (int i = 0; i < 100; i++) {
      TestDevice one = processes.get(random.nextInt(2));
      switch (random.nextInt(12)) {
        case 0, 1 -> first.step(() -> first.core.conversation(id).cancel(sends.getLast()));
        case 2 -> processes.getLast().open();
        case 3 -> ward.pass(Duration.ofMillis(random.nextInt(2000)));
        case 4, 5 -> sends.add(one.send(id, "result"));
        default -> ward.serve(one);
      }
    }
    ward.pass(Duration.ofSeconds(10));
    first.open();
    ward.pass(Duration.ofSeconds(30));
    return sends.stream().map(send -> first.call(it -> it.outcome(send).orElseThrow())).toList();
  }
}

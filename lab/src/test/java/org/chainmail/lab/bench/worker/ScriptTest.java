package org.chainmail.lab.bench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.workload.Event;
import org.junit.jupiter.api.Test;

class ScriptTest {
  @Test
  void aMessageThatMayLandAfterALaterAdditionIsFollowedToTheNewcomer() {
    RunPlan run = RunPlan.of(OfflineWorker.assignment("late-changes").build());
    Script script = Script.of(run);
    DeliveryBook book = script.ledger();
    int conversation = book.conversation(0);
    Set<Integer> followed =
        IntStream.range(book.firstSlot(0), book.firstSlot(1))
            .mapToObj(slot -> script.attendance().owner(book.device(slot)))
            .collect(Collectors.toSet());
    int sender = run.population().owner(script.own(Event.Send.class).getFirst().device());

    assertThat(script.changes())
        .filteredOn(change -> change.conversation() == conversation && change.added() != sender)
        .anyMatch(change -> change.atMicros() > book.atMicros(0))
        .allMatch(change -> followed.contains(change.added()));
  }
}

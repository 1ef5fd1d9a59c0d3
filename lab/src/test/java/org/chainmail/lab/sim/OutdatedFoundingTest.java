package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Summary;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;

/** An outbox from below level 3 may hold a successor's founding in a form that no shard takes. */
class OutdatedFoundingTest extends DisasterWard {
  @Test
  void itsFounderGivesItUpAndMakesAnotherAndHerSendIsSaved() {
    restore(relay.backUp());
    suspend(sister, nurse);
    Summary old = summaryOn(doctor, ward);
    List<Control.Seat> seats =
        Stream.of(doctor, nurse, sister)
            .map(it -> new Control.Seat(it.user(), it.equals(doctor)))
            .toList();
    Control.Predecessor cited =
        new Control.Predecessor(
            ward,
            old.head(),
            Hash.ZERO,
            old.restore(),
            Control.Predecessor.Terms.NONE,
            /* bySeniority= */ false);
    NewConversation outdated = new NewConversation("Ward 7", seats, Optional.of(cited));

    doctor.run(it -> it.found(outdated, it.newSendId(), noted()));
    world.runFor(Duration.ofMinutes(1));
    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.RESTORED));

    send(doctor, "stop dose");
    world.runFor(Duration.ofMinutes(2));

    assertThat(outcomes).hasSize(2).last().isInstanceOf(Outcome.Saved.class);
    wake(sister);
    assertThat(wordsOn(sister)).containsExactly("stop dose");
    assertThat(summaryOn(sister, newestOn(sister)).predecessor().orElseThrow().bySeniority())
        .isTrue();
  }
}

package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;

/** The relay comes back from a backup that lacks the newest entries. */
class RollbackTest extends Story {
  @Test
  void aSuccessorLeavesOutWhoeverWasRemovedInTheLostEntries() throws IOException {
    Device carol = loseBobsRemoval();
    carol.resume();
    awaitState(Status.State.BEHIND, carol);

    Send founding = get(in(carol).continueInSuccessor());

    saved(founding);
    assertThat(get(founding.conversation().summary()).members())
        .containsOnlyKeys(alice.user(), carol.user());
  }

  @Test
  void withoutTheWitnessNobodyCanTellWhoThatWas() throws IOException {
    Device carol = loseBobsRemoval();
    carol.resume();
    awaitState(Status.State.BEHIND, carol);
    hospital.stopWitness(0);

    assertThatThrownBy(() -> get(in(carol).continueInSuccessor()))
        .hasMessageContaining("no witness answered");
  }

  @Test
  void whoeverHoldsTheLostEntriesIsToldAndCanGoOnInASuccessor() {
    Branch backup = relay.trunk(ward);
    awaitConfirmed(alice, say(alice, "stop dose").index());
    relay.show(backup);

    Summary old = get(in(alice).catchUp());
    assertThat(old.status().state()).isEqualTo(Status.State.UNCONFIRMED);
    assertThat(old.status().waitingFor()).contains(Status.Wait.SUCCESSOR);

    Send founding = get(in(alice).continueInSuccessor());
    saved(founding);
    Summary successor = get(bob.conversation(founding.conversation().id()).catchUp());
    assertThat(successor.title()).isEqualTo("Ward 7");
    assertThat(successor.members()).containsOnlyKeys(alice.user(), bob.user());
    assertThat(successor.predecessor())
        .contains(
            new Control.Predecessor(
                ward, old.head(), Hash.ZERO, Optional.empty(), Control.Predecessor.Terms.SOLE));
  }

  /** Gives an admin who was offline from the backup on. Nobody else is online. */
  private Device loseBobsRemoval() throws IOException {
    Device carol = hospital.device("carol");
    saved(in(alice).changeMembers(List.of(), List.of(new Control.Seat(carol.user(), true))));
    say(alice, "before the backup");
    awaitTexts(carol, "before the backup");
    carol.suspend();
    Branch backup = relay.trunk(ward);
    saved(in(alice).remove(bob.user()));
    eventually().until(() -> !get(alice.heads().removals(ward)).orElse(List.of()).isEmpty());
    alice.suspend();
    bob.suspend();
    relay.show(backup);
    return carol;
  }
}

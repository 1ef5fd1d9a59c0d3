package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.chainmail.client.Device;
import org.chainmail.client.Status;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.evidence.HeadExchange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Members pass codes with no witness, while the relay or one of them is dishonest. */
class DoubtfulComparisonTest extends Story {
  @BeforeEach
  void stopTheWitness() {
    hospital.stopWitness(0);
  }

  @Test
  void aForkFromBeforeAJoinersCheckpointIsNotPassedOverForWantOfAProof() throws IOException {
    relay.fork(ward, bob.user());
    say(bob, "stop dose");
    bob.suspend();
    fillPastTwoCheckpoints(alice);
    say(alice, "give dose");
    Device joiner = hospital.device("alice");
    awaitTexts(joiner, "give dose");
    assertThat(summary(joiner).oldest()).isGreaterThan(summary(bob).head().index());
    relay.tamper(alice.user(), Lies.noProofs());

    compare(joiner, bob);

    assertThat(status(joiner).state()).as("the state of the joiner").isEqualTo(Status.State.BEHIND);

    relay.tamper(alice.user(), UnaryOperator.identity());
    awaitState(Status.State.FORKED, joiner);
  }

  @Test
  void aMemberWhoLiesAboutTheRosterCannotHaveTheRelayAccused() {
    HeadExchange exchange =
        new HeadExchange(
            summary(bob).receipt().orElseThrow(),
            _ -> Optional.empty(),
            hospital.node().trust(),
            _ -> false);
    HeadExchange.Author liar =
        new HeadExchange.Author(hospital.signerOf(bob), System.currentTimeMillis(), Access.NONE);

    assertThatThrownBy(() -> get(alice.heads().paste(exchange.open(liar, Optional.empty()).text())))
        .hasMessageContaining("device of bob is faulty or modified");

    assertThat(status(alice).alarms()).as("accusations of an honest relay").isEmpty();
  }
}

package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** The relay has committed an entry that the rules refuse, as a member could make 0.2.0 do. */
class HaltedConversationTest extends Story {
  @Test
  void anAdminContinuesItInASuccessor() {
    Forger member = new Forger(hospital.credentialsOf(bob));
    relay.extend(ward, trunk -> member.post(trunk, new Control.Erase(1)));
    awaitState(Status.State.BROKEN_LINK, alice, bob);

    eventually().until(() -> status(alice).missing().isPresent() || status(alice).isStopped());
    Send founding = get(in(alice).continueInSuccessor());
    saved(founding);

    assertThat(texts(bob)).containsExactly("good morning");
    ward = founding.conversation().id();
    say(alice, "we go on");
    awaitTexts(bob, "we go on");
  }
}

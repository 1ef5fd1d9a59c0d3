package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.client.Send;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bob takes away Eve's admin rights, while Alice removes her altogether. */
class StaleSeatTest extends Story {
  private static final UserId EVE = new UserId("eve");

  @BeforeEach
  void seatTwoMoreAdmins() throws IOException {
    hospital.enrol("eve", "eve");
    List<Control.Seat> admins =
        List.of(new Control.Seat(bob.user(), true), new Control.Seat(EVE, true));
    saved(in(alice).changeMembers(List.of(), admins));
    eventually().until(() -> summary(bob).isAdmin(EVE));
  }

  @Test
  void aDemotionThatWaitedOfflineDoesNotAdmitHerAgain() {
    bob.suspend();
    Send demotion = demoteEve();
    get(demotion.queued());
    saved(in(alice).remove(EVE));

    bob.resume();
    get(demotion.settled());

    assertThat(relay.trunk(ward).state().access().isMember(EVE)).isFalse();
  }

  @Test
  void aDemotionThatLosesTheRaceDoesNotAdmitHerAgain() {
    relay.hold(attempt -> attempt.user().equals(bob.user()));
    Send demotion = demoteEve();
    Attempt signed = awaitAttempt(bob, _ -> true);
    saved(in(alice).remove(EVE));

    relay.hold(_ -> false);
    relay.land(signed);
    get(demotion.settled());

    assertThat(relay.trunk(ward).state().access().isMember(EVE)).isFalse();
  }

  private Send demoteEve() {
    return in(bob).changeMembers(List.of(), List.of(new Control.Seat(EVE, false)));
  }
}

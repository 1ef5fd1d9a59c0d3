package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Summary;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The doctor is the only admin, and stays the one who decides, or her heir does. */
class RulingAfterRestoreTest extends DisasterWard {
  @BeforeEach
  void demoteTheOthers() {
    List<Control.Seat> plain =
        List.of(new Control.Seat(sister.user(), false), new Control.Seat(nurse.user(), false));
    change(doctor, new Control.Members(List.of(), plain));
  }

  @Test
  void anHeirErasesTheOldPart() {
    send(doctor, "past its time");
    long index = held(doctor, "past its time").index();
    restore(relay.backUp());
    send(sister, "we go on");
    doctor.machine().kill();
    doctor.revoke();
    site.authority().recordDeparture(doctor.user());
    world.runFor(Duration.ofMinutes(2));
    Summary next = summaryOn(sister, newestOn(sister));
    SimulatedDevice heir = next.isAdmin(sister.user()) ? sister : nurse;
    assertThat(next.isAdmin(heir.user())).isTrue();

    assertThat(outcomeOf(heir, new Control.Erase(index + 1))).isInstanceOf(Outcome.Saved.class);

    SimulatedDevice tablet = enrol("nurse");
    settle();
    assertThat(messagesOn(tablet))
        .map(Message::legibility)
        .as("what a new device is served")
        .containsExactly(Message.Legibility.ERASED);
  }

  @Test
  @KnownIssue(failsAt = "the admin's send")
  void aMemberCannotSpoilTheSuccessorByFoundingItForHerselfAlone() {
    restore(relay.backUp());
    Summary old = summaryOn(nurse, ward);
    NewConversation hers =
        new NewConversation(
            "Ward 7",
            List.of(new Control.Seat(nurse.user(), true)),
            Optional.of(new Control.Predecessor(ward, old.head(), Hash.ZERO, old.restore())));
    nurse.run(it -> it.found(hers, it.newSendId(), SendWatcher.NONE));
    settle();

    send(doctor, "stop dose");
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).as("the admin's send").singleElement().isInstanceOf(Outcome.Saved.class);
  }
}

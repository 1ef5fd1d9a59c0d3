package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.client.Outcome;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Signer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the next message in a large ward waits for, once many of its members' phones are revoked.
 */
class ManyLeaversTest extends SimulatedWard {
  ManyLeaversTest() {
    super(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 200})
  void onlyALeaversPhoneThatWroteHereAndTheLostOneOfAMemberAreRecorded(int count) {
    List<Certificate> leavers = new ArrayList<>(seatPorters(count));
    Certificate lost = leavers.removeLast();
    send(nurse, "obs");
    leavers.add(nurse.certificate());
    switchOff(nurse, doctor);
    Runnable plugIn = sister.machine().unplug();
    site.authority().revoke(lost);
    for (Certificate phone : leavers) {
      site.authority().recordDeparture(phone.subject());
      site.authority().revoke(phone);
    }
    settle();
    plugIn.run();
    world.runFor(Duration.ofMinutes(1));

    send(sister, "stop dose");

    assertThat(outcomes).hasSize(2).allMatch(Outcome.Saved.class::isInstance);
    assertThat(recorded()).containsExactlyInAnyOrder(nurse.certificate().id(), lost.id());
    assertThat(sister.view(ward).orElseThrow().access().members())
        .containsOnlyKeys(sister.user(), doctor.user(), lost.subject());
  }

  @Test
  void whoeverBeginsALongListOfRevocationsDoesNotWaitForItsTurnAgain() {
    List<Certificate> phones = seatPorters(8 * Limits.RUN_ENTRIES);
    switchOff(nurse, doctor);
    phones.forEach(site.authority()::revoke);
    settle();
    beginSending(sister, "stop dose");
    for (int waits = 0; recorded().isEmpty() && waits < 6000; waits++) {
      world.runFor(Duration.ofMillis(10));
    }

    // One turn among so many takes about a third of a simulated second.
    world.runFor(Duration.ofMillis(600));

    assertThat(recorded().size()).isEqualTo(phones.size());
  }

  private List<Certificate> seatPorters(int count) {
    List<Certificate> phones =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    site.authority()
                        .enrol("porter" + i, doctor.certificate().claims().encryptionKey()))
            .map(Signer::certificate)
            .toList();
    settle();
    change(
        sister,
        new Control.Members(
            List.of(), phones.stream().map(it -> new Control.Seat(it.subject(), false)).toList()));
    return phones;
  }

  private List<Hash> recorded() {
    return sister.view(ward).orElseThrow().roster().steps().stream()
        .map(RosterStep::control)
        .filter(Control.Revoke.class::isInstance)
        .map(control -> ((Control.Revoke) control).revocation().certificate())
        .toList();
  }
}

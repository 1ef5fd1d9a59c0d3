package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.junit.jupiter.api.Test;

/** What a device says and does as its clock runs on, and no news comes. */
class PassingTimeTest extends Story {
  private final AtomicLong aheadMillis = new AtomicLong();

  @Test
  void aListThatIsNotRenewedIsShownAfterAnHourAndStopsMessagesAfterADay() throws IOException {
    Device carol = carolInAWardWithBob(options -> options);
    hospital.stopWitness(0);
    assertThat(status(carol).staleRevocationsAsOfMillis()).isEmpty();

    pass(carol, Duration.ofHours(2));
    assertThat(status(carol).staleRevocationsAsOfMillis())
        .hasValue(hospital.authority().directory().head().orElseThrow().issuedAtMillis());
    long last = say(carol, "after two hours").index();

    pass(carol, Duration.ofHours(23));
    Send held = in(carol).send("after a day");
    assertThat(status(carol).waitingFor()).contains(Status.Wait.REVOCATION_LIST);
    in(carol).cancel(held.id());
    assertThat(get(held.settled())).isEqualTo(new Outcome.Refused(Refusal.CANCELLED));
    assertThat(inForce(carol, in(carol).remove(bob.user())).index()).isGreaterThan(last);
    assertThat(texts(carol)).endsWith("after two hours");
  }

  @Test
  void heldMessagesGoByThemselvesOnceTheListIsFreshEnough() throws IOException {
    Device carol = carolInAWardWithBob(options -> options.maxRevocationAge(Duration.ofHours(3)));
    hospital.stopWitness(0);
    pass(carol, Duration.ofHours(4));
    Send held = in(carol).send("stop dose");
    assertThat(status(carol).waitingFor()).contains(Status.Wait.REVOCATION_LIST);

    aheadMillis.set(0);

    saved(held);
    assertThat(status(carol).staleRevocationsAsOfMillis()).isEmpty();
  }

  @Test
  void aConfirmationKeepsTheTimeAtWhichTheColleagueSigned() throws IOException {
    Device carol = carolInAWardWithBob(options -> options);
    long head = say(bob, "going home").index();
    awaitConfirmed(carol, head);
    bob.suspend();
    long stoppedMillis = System.currentTimeMillis();

    pass(carol, Duration.ofMinutes(5));
    awaitConfirmed(carol, head);

    assertThat(status(carol).confirmation().orElseThrow().signedAtMillis().orElseThrow())
        .isBetween(stoppedMillis - CompromisedHospital.PATIENCE.toMillis(), stoppedMillis);
  }

  @Test
  void entriesThatKeepComingAreNotOverdue() throws IOException {
    Device carol = carolInAWardWithBob(options -> options);
    hospital.stopWitness(0);
    relay.fork(ward, carol.user());
    saved(IntStream.range(0, 300).mapToObj(_ -> in(bob).send("routine")).toList().getLast());
    compare(carol, bob);
    awaitState(Status.State.BEHIND, carol);
    pass(carol, Duration.ofSeconds(20));
    assertThat(status(carol).missing().orElseThrow().overdue()).isTrue();

    relay.show(relay.trunk(ward).through(250), carol.user());

    eventually().until(() -> summary(carol).head().index() == 250);
    assertThat(status(carol).missing().orElseThrow().overdue()).isFalse();
    pass(carol, Duration.ofSeconds(20));
    assertThat(status(carol).missing().orElseThrow().overdue()).isTrue();
  }

  private Device carolInAWardWithBob(UnaryOperator<DeviceBuilder> options) throws IOException {
    Device carol =
        hospital.device(
            hospital.enrol("carol", "carol"),
            it -> options.apply(it.clock(() -> Instant.now().plusMillis(aheadMillis.get()))));
    ward = create(carol, bob);
    say(carol, "good morning");
    awaitTexts(bob, "good morning");
    return carol;
  }

  private void pass(Device device, Duration time) {
    aheadMillis.addAndGet(time.toMillis());
    // A step that is under way keeps the time at which it began, so let it end.
    var _ = status(device);
  }
}

package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.chainmail.client.Alarm;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Trouble;
import org.chainmail.client.content.Content;
import org.chainmail.device.DeviceCore;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.LaterForm;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Revocation;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A device that is too old says so on the authority's word, and on nobody else's. */
class LaterFormsTest extends RestorableWard {
  private static final Level NEXT = new Level(Level.NEWEST.number() + 1);

  enum FalseWord {
    SIGNED_BY_THE_SENDER,
    OF_THE_PRESENT_LEVEL,
    WITH_ITS_NUMBER_RAISED
  }

  LaterFormsTest() {
    super(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"ENTRY", "RECEIPT"})
  void anHonestOneHaltsTheDeviceWithNoAlarmUntilItIsUpdated(LaterForm form) {
    nurse.outgrow(form);
    send(doctor, "give dose");
    post(nurse, Content.of("which bed?"));
    restart(nurse);

    assertThat(troubleOf(nurse)).contains(Trouble.OUTDATED);
    assertThat(held(nurse)).isEmpty();
    assertThat(held(sister)).map(RestorableWard::words).containsExactly("give dose");

    update(nurse);

    assertThat(troubleOf(nurse)).isEmpty();
    assertThat(alarmsOn(nurse)).isEmpty();
    assertThat(held(nurse)).map(RestorableWard::words).containsExactly("give dose", "which bed?");
  }

  @Test
  void soDoesACheckpointThatANewDeviceJoinsAt() {
    fill();
    SimulatedDevice tablet = enrol("nurse");
    tablet.outgrow(LaterForm.CHECKPOINT);
    send(doctor, "give dose");
    assertThat(troubleOf(tablet)).contains(Trouble.OUTDATED);

    update(tablet);

    assertThat(alarmsOn(tablet)).isEmpty();
    assertThat(held(tablet)).map(RestorableWard::words).containsExactly("give dose");
  }

  @ParameterizedTest
  @EnumSource
  void onAnyOtherWordItIsTamperingAndHaltsNobody(FalseWord kind) {
    Revocation word = forge(kind);
    tamper(nurse, frame -> LaterForm.ENTRY.in(frame, word));
    send(doctor, "give dose");
    assertThat(alarmsOn(nurse)).isNotEmpty();

    pushWithEachFrame(nurse, word);
    send(nurse, "given");

    assertThat(troubleOf(nurse)).isEmpty();
    assertThat(held(nurse)).map(RestorableWard::words).containsExactly("give dose", "given");
  }

  @Test
  void aRelayThatHidesBehindATrueLevelIsCaughtOnceTheDeviceIsUpdated() {
    tamper(nurse, frame -> LaterForm.ENTRY.in(frame, site.authority().sign(NEXT)));
    send(doctor, "give dose");
    assertThat(troubleOf(nurse)).contains(Trouble.OUTDATED);

    update(nurse);

    assertThat(alarmsOn(nurse)).isNotEmpty();
  }

  @Test
  void aMessageThatOutwaitsItsExpiryIsKeptAndDoesNotGoLate() {
    pushWithEachFrame(nurse, site.authority().sign(NEXT));
    settle();
    send(nurse, "give dose");
    world.runFor(Duration.ofMinutes(3));

    update(nurse);

    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.EXPIRED));
    assertThat(now(nurse, it -> it.conversation(ward).unsent()).getFirst().payload().text())
        .contains("give dose");
    assertThat(troubleOf(nurse)).isEmpty();
    assertThat(held(doctor)).isEmpty();
  }

  private Revocation forge(FalseWord kind) {
    Revocation present = site.authority().sign(Level.NEWEST);
    Revocation own = NEXT.signedBy(doctor.signer().key());
    return switch (kind) {
      case SIGNED_BY_THE_SENDER -> own;
      case OF_THE_PRESENT_LEVEL -> present;
      case WITH_ITS_NUMBER_RAISED ->
          new Revocation(own.certificate(), own.subject(), present.signature());
    };
  }

  private static void tamper(SimulatedDevice device, UnaryOperator<RelayFrame> edit) {
    device.setLie(ServerRole.RELAY, frame -> List.of(edit.apply(Lie.parse(frame)).toByteArray()));
  }

  private static void pushWithEachFrame(SimulatedDevice device, Revocation word) {
    Directory.Builder news = Directory.newBuilder().addRevocations(Protos.bytes(word.encode()));
    byte[] push = RelayFrame.newBuilder().setDirectory(news).build().toByteArray();
    device.setLie(ServerRole.RELAY, frame -> List.of(frame, push));
  }

  private void update(SimulatedDevice device) {
    device.update();
    restart(device);
  }

  private void restart(SimulatedDevice device) {
    device.machine().kill();
    device.start();
    settle();
  }

  private Optional<Trouble> troubleOf(SimulatedDevice device) {
    return now(device, DeviceCore::trouble);
  }

  private List<Alarm> alarmsOn(SimulatedDevice device) {
    return device.view(ward).orElseThrow().standing().alarms();
  }
}

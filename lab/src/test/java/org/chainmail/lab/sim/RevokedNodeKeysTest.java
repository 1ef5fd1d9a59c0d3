package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Outcome;
import org.chainmail.client.content.Content;
import org.chainmail.client.heads.Confirmation;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.NodeKeys;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** Revoking a node's key takes nothing away from what it had signed for. */
class RevokedNodeKeysTest extends DisasterWard {
  @Test
  void messagesAreHandedBackUnderItsReceipts() {
    send(doctor, "give dose");
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    send(doctor, "stop dose");
    restoreWithNewKeys(backup);
    wake(sister, nurse);

    send(doctor, "did you see that?");

    assertThat(wordsOn(nurse)).containsExactly("give dose", "stop dose", "did you see that?");
  }

  @Test
  void soTheyAreIfItIsRevokedOnlyAfterTheLossAndNoReceiptWasRenewed() {
    send(doctor, "give dose");
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    send(doctor, "stop dose");
    suspend(doctor);
    restoreWithNewKeys(backup);

    wake(doctor, sister, nurse);

    assertThat(wordsOn(nurse)).containsExactly("give dose", "stop dose");
  }

  @Test
  void aRemovalThatOnlyTheWitnessHoldsStillApplies() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    doctor.machine().kill();
    restoreWithNewKeys(backup);
    wake(sister, nurse);

    post(sister, Content.of("not for the nurse"));
    world.runFor(Duration.ofMinutes(1));

    assertThat(wordsOn(sister)).containsExactly("not for the nurse");
    assertThat(summaryOn(sister, newestOn(sister)).members()).doesNotContainKey(nurse.user());
  }

  @Test
  void aReaderIsStillToldWhatTheRestoreLost() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    send(doctor, "stop dose");
    doctor.machine().kill();
    restoreWithNewKeys(backup);

    wake(nurse);

    assertThat(summaryOn(nurse, ward).status().missing()).isPresent();
  }

  @Test
  void aNewDeviceWritesInALongWardThatHasBeenQuietSince() {
    fill();
    replaceKeys().forEach(site.authority()::revoke);
    settle();
    SimulatedDevice phone = enrol("nurse");
    settle();

    post(phone, Content.of("bed 9 needs you"));
    world.runFor(Duration.ofSeconds(30));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aQuietWardGetsAReceiptFromAKeyInGoodStanding() {
    send(doctor, "give dose");
    List<Certificate> old = replaceKeys();
    old.forEach(site.authority()::revoke);
    settle();

    assertThat(summaryOn(nurse, ward).receipt().orElseThrow().node()).isNotIn(old);
  }

  @Test
  void aQuietWardIsConfirmedAgainByAColleagueWhoHasSinceGoneOffline() {
    send(doctor, "give dose");
    replaceKeys().forEach(site.authority()::revoke);
    world.runFor(Duration.ofSeconds(30));
    suspend(doctor, sister);

    Optional<Confirmation> confirmed = await(nurse, (it, done) -> it.heads().check(ward, done));

    assertThat(confirmed).isPresent();
  }

  private void restoreWithNewKeys(List<Long> backup) {
    replaceKeys().forEach(site.authority()::revoke);
    settle();
    restore(backup);
  }

  private List<Certificate> replaceKeys() {
    relay.nodes().forEach(node -> node.machine().kill());
    List<Certificate> old = NodeKeys.replace(relay);
    relay.nodes().forEach(SimulatedNode::start);
    return old;
  }
}

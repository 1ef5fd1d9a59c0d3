package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Send;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Zed's phone was revoked, and everybody knew, before he had anything to do with the ward. */
class OldRevocationTest extends Story {
  private Forger thief;
  private Forger mallory;

  @BeforeEach
  void revokeThePhone() throws IOException {
    thief = new Forger(hospital.enrol("zed", "zed"));
    mallory = new Forger(hospital.enrol("mallory", "mallory"));
    hospital.authority().revoke(thief.user(), thief.device().id());
    awaitRevocation(alice);
    awaitRevocation(bob);
  }

  @Test
  void itOpensNoWardOfWhichHeIsLaterMadeAnAdmin() throws IOException {
    Device laptop = hospital.device(hospital.enrol("zed", "zed"), it -> it.suspended());
    long secret = say(alice, "after the revocation").index();
    List<Control.Seat> seat = List.of(new Control.Seat(thief.user(), true));
    long added = saved(in(alice).changeMembers(List.of(), seat)).index();

    assertMalloryCannotRead(secret, added, laptop);
  }

  @Test
  void itOpensNoWardThatHeLaterFounds() throws IOException {
    Device laptop = hospital.device("zed");
    awaitRevocation(laptop);
    get(laptop.catchUp()); // The witness may have told it, and only the relay names the shards.
    bob.suspend();
    laptop.suspend();
    Send founding = get(laptop.found(NewConversation.of("Ward 8", List.of(bob.user()))));
    ward = founding.conversation().id();
    Send first = in(laptop).send("after the revocation");
    get(first.queued());
    laptop.resume();
    long secret = saved(first).index();

    assertMalloryCannotRead(secret, 0, bob);
  }

  /** The thief seats her on a branch, which a device that is new to the ward is then shown. */
  private void assertMalloryCannotRead(long secret, long forkAfter, Device newcomer)
      throws IOException {
    hospital.stopWitness(0);
    Branch trunk = relay.trunk(ward);
    Branch forged = thief.post(trunk.through(forkAfter), Forger.seating(mallory.user(), false));
    relay.show(forged, newcomer.user());
    newcomer.resume();
    eventually()
        .until(() -> summary(newcomer).head().index() >= forged.head() || isAlarmed(newcomer));
    if (!isAlarmed(newcomer)) {
      Hash epoch = trunk.entryAt(secret).header().epoch();
      long own = say(newcomer, "hello").index();
      Hash ownEpoch = relay.branchOf(ward, newcomer.user()).entryAt(own).header().epoch();
      Forger colleague = new Forger(hospital.enrol(newcomer.user().name(), "colleague"));
      relay.send(newcomer.user(), mallory.wishFor(ward, List.of(epoch)));
      relay.send(newcomer.user(), colleague.wishFor(ward, List.of(ownEpoch)));
      eventually().until(() -> colleague.keyOf(relay, ward, ownEpoch).isPresent());
    }

    Entry message = trunk.entryAt(secret);
    assertThat(Loot.of(relay, ward, List.of(thief, mallory), List.of()).opens(message)).isFalse();
  }

  private boolean isAlarmed(Device device) {
    return status(device).state().accuses();
  }

  private void awaitRevocation(Device device) {
    eventually().until(() -> get(device.audit()).revoked().test(thief.device().id()));
  }
}

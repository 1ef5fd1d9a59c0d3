package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.protocol.Entry;
import org.junit.jupiter.api.Test;

/** Alice's phone is revoked while the witness is down and Bob's is off. The relay lies. */
class UndatedRevocationTest extends Story {
  @Test
  void aNewDeviceGivesNoKeyToSomeoneWhomTheThiefAdded() throws IOException {
    Forger thief = new Forger(hospital.credentialsOf(alice));
    Forger mallory = new Forger(hospital.enrol("mallory", "mallory"));
    alice.close();
    bob.close();
    hospital.stopWitness(0);
    hospital.authority().revoke(thief.user(), thief.device().id());
    Branch seated = thief.post(relay.trunk(ward), Forger.seating(mallory.user(), false));
    relay.show(seated);
    Device tablet = hospital.device("bob");
    eventually().until(() -> summary(tablet).head().index() >= seated.head());
    eventually().until(() -> get(tablet.audit()).revoked().test(thief.device().id()));

    long index = say(tablet, "the patient's name is").index();

    Entry message = relay.trunk(ward).entryAt(index);
    assertThat(Loot.of(relay, ward, List.of(mallory), List.of()).opens(message))
        .as("whether the thief's accomplice can read it")
        .isFalse();
  }
}

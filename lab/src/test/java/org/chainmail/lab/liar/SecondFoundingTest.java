package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Eve puts a second founding record before a joiner's checkpoint, which is a broken link. */
class SecondFoundingTest extends Story {
  private Forger eve;
  private Credentials carolsKeys;
  private Forger carolsName;

  @BeforeEach
  void seatEveAndCarol() throws IOException {
    hospital.stopWitness(0);
    eve = new Forger(hospital.enrol("eve", "eve"));
    carolsKeys = hospital.enrol("carol", "carol");
    carolsName = new Forger(carolsKeys);
    saved(in(alice).add(eve.user()));
    saved(in(alice).add(carolsName.user()));
  }

  @Test
  void itProvesNoKey() throws IOException {
    Branch before = relay.trunk(ward);
    inForce(alice, in(alice).remove(eve.user()));
    long index = say(alice, "after the removal").index();
    Control.Epoch secret = (Control.Epoch) Control.of(relay.trunk(ward).entryAt(index - 1));

    Device carol = carolShown(before, secret.commitment(), secret.sealed());

    assertThat(get(in(carol).keys()))
        .extracting(EpochKey::commitment)
        .doesNotContain(secret.commitment());
  }

  @Test
  void itGivesNoTitle() {
    inForce(
        alice, in(alice).remove(bob.user())); // So that no joiner fetches entry 0 to seal under it.
    EpochKey key = EpochKey.generate(Entropy.SOURCE);
    relay.store(ward, Forger.wrap(ward, key, carolsName.device()));
    Sealing.EpochSecrets secrets =
        new Sealing.EpochSecrets(Optional.empty(), "Ward 9", get(in(alice).keys()));

    Device carol =
        carolShown(
            relay.trunk(ward), key.commitment(), Sealing.sealEpoch(key, secrets, Entropy.SOURCE));

    assertThat(summary(carol).title()).isIn("", "Ward 7");
  }

  private Device carolShown(Branch start, Hash epoch, byte[] sealed) {
    Branch branch = start;
    while (branch.head() < 2040) {
      branch = eve.post(branch, new Control.Voided());
    }
    branch = eve.post(branch, new Control.Found(List.of(), epoch, sealed, Optional.empty()));
    relay.show(eve.padPastTwoCheckpoints(branch), carolsName.user(), eve.user());
    Device carol = hospital.device(carolsKeys, it -> it);
    eventually().until(() -> status(carol).state().accuses());
    return carol;
  }
}

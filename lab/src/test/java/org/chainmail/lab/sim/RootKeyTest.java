package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RootKey;
import org.junit.jupiter.api.Test;

class RootKeyTest extends SimulatedWard {
  RootKeyTest() {
    super(1);
  }

  @Test
  void devicesInUsePinARootUnaskedAndChatGoesOn() {
    RootKey root = new RootKey(new Hash(1, 2, 3, 4));
    send(doctor, "before");

    site.authority().nameRoot(root);

    world.runUntil(() -> sister.pinnedRoot().isPresent(), Duration.ofMinutes(2));
    assertThat(sister.pinnedRoot()).contains(root);
    send(doctor, "after");
    assertThat(messagesOn(sister)).hasSize(2);
  }
}

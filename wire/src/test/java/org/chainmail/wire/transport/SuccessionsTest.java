package org.chainmail.wire.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.chainmail.protocol.AuthorityKeys;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Legacy;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.SigningKey;
import org.junit.jupiter.api.Test;

class SuccessionsTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @Test
  void aLinkIsClosedAtTheNextSuccession() {
    SigningKey first = SigningKey.generate(Ed25519.fastest());
    SigningKey root = SigningKey.generate(Ed25519.fastest());
    SigningKey next = SigningKey.generate(Ed25519.fastest());
    AuthorityKeys keys = new AuthorityKeys(first.publicKey());
    Successions.closeAtNext(channel, keys);
    assertThat(channel.isOpen()).isTrue();

    keys.adopt(
        new Legacy.Draft(keys, next.publicKey())
            .sign(new byte[1], Head.ZERO, 1, RootKey.of(root).signedBy(first), root));

    assertThat(channel.isOpen()).isFalse();
  }
}

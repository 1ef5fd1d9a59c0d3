package org.chainmail.wire.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.chainmail.frames.channel.Admission;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final Issuer issuer = Issuer.generate();
  private final Trust trust = issuer.anchor().newTrust(Ed25519.portable());
  private final Signer client = issuer.newIdentity(Role.OPERATOR, "olga").signer();
  private final ServerName server = issuer.newIdentity(Role.RELAY, "n1").tls().name();
  private final byte[] challenge = Admission.newChallenge(new SecureRandom());

  @Test
  void aProofIsGoodForOneChallengeAtOneServer() throws Disconnect {
    byte[] proof = Admission.prove(challenge, server, client);
    assertThat(Admission.check(proof, challenge, server, trust)).contains(client.certificate());
    assertThatThrownBy(
            () -> Admission.check(proof, Admission.newChallenge(new SecureRandom()), server, trust))
        .hasMessageContaining("bad signature");
    ServerName other = issuer.newIdentity(Role.RELAY, "n2").tls().name();
    assertThatThrownBy(() -> Admission.check(proof, challenge, other, trust))
        .hasMessageContaining("bad signature");
  }

  @Test
  void anUnknownVersionIsRefusedByNameAtEitherEnd() throws Disconnect {
    byte[] proof = Admission.prove(challenge, server, client);
    proof[0] = 2;
    assertThatThrownBy(() -> Admission.check(proof, challenge, server, trust))
        .hasMessage(
            "the client speaks protocol version 2, and its peer speaks 3: upgrade the older one");
    challenge[0] = 4;
    assertThatThrownBy(() -> Admission.prove(challenge, server, client))
        .hasMessage(
            "the server speaks protocol version 4, and its peer speaks 3: upgrade the older one");
  }

  @Test
  void noChangedByteOrCutOfAProofAdmitsAnyone() throws Disconnect {
    byte[] proof = Admission.prove(challenge, server, client);
    for (int at = 0; at < proof.length; at++) {
      byte[] changed = proof.clone();
      changed[at] ^= 1;
      for (byte[] bad : List.of(changed, Arrays.copyOf(proof, at))) {
        assertThatThrownBy(() -> Admission.check(bad, challenge, server, trust))
            .isInstanceOfAny(Disconnect.class, MalformedException.class);
      }
    }
  }
}

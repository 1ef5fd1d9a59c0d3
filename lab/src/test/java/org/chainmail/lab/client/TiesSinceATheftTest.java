package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.lab.client.Hospital.eventually;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.authority.Authority;
import org.chainmail.authority.KeyReplacement;
import org.chainmail.cluster.Server;
import org.chainmail.frames.Protos;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A thief of the authority's key can untie a login, and so have it tied to another account. */
class TiesSinceATheftTest {
  @RegisterExtension final Hospital hospital = new Hospital(TiesSinceATheftTest.class);

  @Test
  @KnownIssue(failsAt = "whom the operator is told to check")
  void aLoginThatWasTiedSinceTheTheftIsPointedOut() throws Exception {
    UserId ada = hospital.enrol("ada").signer().certificate().subject();
    SigningKey root = SigningKey.generate(Ed25519.fastest());
    Revoke.Builder naming = Revoke.newBuilder().setUnlisted(Protos.bytes(RootKey.of(root).key()));
    hospital.order(authority -> authority.revoke(RootKey.SUBJECT, naming));
    try (TrustingProvider provider = new TrustingProvider(hospital.cluster())) {
      Server authority = hospital.cluster().authorityServer();
      authority.kill();
      Instant theft = Instant.now();
      hospital.cluster().start(List.of(authority));
      eventually(() -> authority.whyNotReady().isEmpty());
      provider.signIn(ada, "the thief's");
      assertThatThrownBy(() -> provider.signIn(ada, "her own"))
          .hasMessageContaining("another account");

      Path folder = hospital.cluster().authorityFolder();
      KeyReplacement plan =
          new KeyReplacement(
              folder.resolve(DirectoryLog.FILE_NAME),
              Issuer.load(folder.resolve(Authority.KEY_FILE), KeyCover.NONE),
              new KeyReplacement.Orders(root, Optional.of(theft), Set.of(), false));

      assertThat(plan.relisted()).as("whom the operator is told to check").contains(ada);
    }
  }
}

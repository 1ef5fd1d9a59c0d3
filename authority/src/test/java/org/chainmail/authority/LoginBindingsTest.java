package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Bindings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoginBindingsTest {
  @Test
  void aTieThatWasUndoneStaysUndoneWhicheverDeviceHandsBackFirst(@TempDir Path folder)
      throws Exception {
    try (Hospital hospital = new Hospital(folder)) {
      hospital.patience = Duration.ofMillis(100);
      hospital.restart();
      Signer phone = hospital.device("ada");
      UserId ada = phone.certificate().subject();
      Path directory = hospital.folder().resolve("directory");
      byte[] backup = Files.readAllBytes(directory);
      var _ =
          hospital
              .authority
              .certifier()
              .inviteSignedIn("ada", Hospital.account(Hash.ZERO), List.of(hospital.address));
      Bindings tied = trade(hospital, phone, Bindings.getDefaultInstance());
      hospital.authority.cancelInvitations(ada);
      Bindings untied = trade(hospital, phone, tied);
      assertThat(hospital.authority.directory().boundAt(ada))
          .as("what has a device ask again")
          .isGreaterThan(tied.getSerial());

      for (List<Bindings> order : List.of(List.of(tied, untied), List.of(untied, tied))) {
        hospital.stop();
        Files.write(directory, backup);
        hospital.start(hospital.folder());
        for (Bindings kept : order) {
          trade(hospital, phone, kept);
        }

        assertThat(hospital.authority.ledger().invitations.accountOf("ada")).isEmpty();
      }
    }
  }

  private static Bindings trade(Hospital hospital, Signer device, Bindings kept)
      throws IOException {
    return hospital.ask(device, AuthorityRequest.newBuilder().setOwnBindings(kept)).getBindings();
  }
}

package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.authority.Authority;
import org.chainmail.client.Credentials;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.lab.liar.LyingRelay;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The relay here tells no lie. Unlike a real one of this release, it serves at any level. */
@Tag("release")
class OutdatedIT {
  private static final String TOO_OLD = "too old for the hospital";

  private static final String BRIEFLY = "--wait=5";

  @Test
  void everyCommandSaysToUpdateAndKeepsWhatIsWritten(@TempDir Path folder) throws IOException {
    try (Authority authority = Authority.create(folder.resolve("authority"));
        LyingRelay relay =
            new LyingRelay(authority.newIdentity(Role.RELAY, "n1"), authority.directory(), 1);
        Ward ward = new Ward(folder)) {
      int port = relay.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      DeviceFolder.create(ward.home("ada"), enrol("ada", authority, port, List.of()));
      enrol("ben", authority, port, List.of());
      authority.signHead();
      String chat = ward.create("ada", "Bed 4", "ben");
      ward.as("ada", "send", chat, "give 10 mg").succeeds();

      authority.raiseLevel(new Level(Level.NEWEST.number() + 1));
      authority.signHead();

      Typed pipe = ward.as("ada", "pipe");
      await().atMost(Typed.PATIENCE).until(() -> pipe.out().contains(TOO_OLD));
      assertThat(pipe.exitsWith(Exit.ERROR).line().get("event").asText()).isEqualTo("error");
      Typed send = ward.as("ada", "send", chat, "give 2 mg", BRIEFLY).exitsWith(Exit.PENDING);
      assertThat(send.err()).contains(TOO_OLD);
      Typed read = ward.as("ada", "read", chat, BRIEFLY).exitsWith(Exit.PENDING);
      assertThat(read.err()).contains(TOO_OLD);
      assertThat(read.out()).contains("give 10 mg");
      assertThat(ward.as("ada", "outbox", chat, BRIEFLY).exitsWith(Exit.PENDING).out())
          .contains("give 2 mg");
    }
  }

  static Credentials enrol(
      String user, Authority authority, int relayPort, List<HostAndPort> witnesses)
      throws IOException {
    byte[] secret = Hash.digest(user.getBytes(StandardCharsets.UTF_8)).bytes();
    SigningKey key = new SigningKey(Ed25519.portable(), secret);
    WrappingKey wrapping = new WrappingKey(secret);
    Certificate.Claims claims =
        new Certificate.Claims(
            Role.DEVICE, new UserId(user), user, key.publicKey(), wrapping.publicKey());
    return new Credentials(
        new Signer(authority.certify(List.of(claims)).getFirst(), key),
        wrapping,
        authority.anchor(),
        List.of(HostAndPort.fromParts("127.0.0.1", relayPort)),
        witnesses);
  }
}

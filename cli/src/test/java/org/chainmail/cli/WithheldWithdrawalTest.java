package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.authority.Authority;
import org.chainmail.client.DeviceFolder;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.lab.liar.LyingRelay;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Ports;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.transport.Transport;
import org.chainmail.witness.Witness;
import org.chainmail.witness.WitnessConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WithheldWithdrawalTest {
  @TempDir Path folder;

  @Test
  void saveWritesNothingWhileTheWitnessKnowsOfMoreThanTheRelayGives() throws IOException {
    HostAndPort address = HostAndPort.fromParts("127.0.0.1", Ports.free());
    try (Authority authority = Authority.create(folder.resolve("authority"));
        LyingRelay relay =
            new LyingRelay(authority.newIdentity(Role.RELAY, "n1"), authority.directory(), 1);
        Witness witness = witnessAt(address, authority)) {
      int port = relay.listen(Transport.address("127.0.0.1", 0));
      for (String user : List.of("ada", "ben")) {
        DeviceFolder.create(
            folder.resolve(user), OutdatedIT.enrol(user, authority, port, List.of(address)));
      }
      authority.signHead();
      await().atMost(Typed.PATIENCE).until(() -> witness.whyNotReady().isEmpty());
      String ward = as("ada", Exit.DONE, "new", "Ward 7", "--with", "ben").strip();
      Path chart = Files.writeString(folder.resolve("chart.txt"), "heparin 5000 units");
      as("ada", Exit.DONE, "send", ward, "drug chart", "--file", chart.toString());
      as("ben", Exit.DONE, "save", ward, "1", folder.resolve("before").toString());
      assertThat(folder.resolve("before")).hasSameTextualContentAs(chart);

      relay.withhold(ConversationId.parse(ward), new UserId("ben"));
      as("ada", Exit.DONE, "withdraw", ward, "1");
      as("ada", Exit.DONE, "read", ward);

      String after = folder.resolve("after").toString();
      assertThat(as("ben", Exit.PENDING, "save", ward, "1", after, "--wait=5"))
          .contains("may have been withdrawn");
      relay.reunite(ConversationId.parse(ward));
      assertThat(as("ben", Exit.ERROR, "save", ward, "1", after)).contains("was withdrawn");
      assertThat(Path.of(after)).doesNotExist();
    }
  }

  private Witness witnessAt(HostAndPort address, Authority authority) throws IOException {
    return new Witness(
        new WitnessConfig(
            folder.resolve("witness"),
            Transport.address(address.getHost(), address.getPort()),
            Optional.empty(),
            List.of(),
            0,
            Duration.ofSeconds(5),
            WitnessConfig.DEFAULT_MAX_DEVICES,
            1 << 20),
        authority.newIdentity(Role.WITNESS, "w1"),
        authority.directory(),
        () -> Optional.of(List.of(new ListedWitness("w1", address, ""))),
        new SimpleMeterRegistry(),
        InstantSource.system());
  }

  /** Gives what went to standard output, or to standard error if the command is to fail. */
  private String as(String user, int status, String... words) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String[] all =
        Stream.concat(Stream.of(words), Stream.of("--home", folder.resolve(user).toString()))
            .toArray(String[]::new);
    assertThat(Main.run(new PrintWriter(out), new PrintWriter(err), all))
        .as(err.toString())
        .isEqualTo(status);
    return (status == Exit.DONE ? out : err).toString();
  }
}

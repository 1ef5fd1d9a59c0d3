package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whatever collects the log of a command that runs for long has stopped reading it. */
@Tag("release")
class UnreadLogIT extends SharedWard {
  /** Its arguments are the streams that lead to a full pipe, a command, and what a bot is given. */
  private static final String WITH_A_FULL_PIPE =
      """
      import fcntl, os, sys
      unread, full = os.pipe()
      os.set_inheritable(unread, True)
      os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
      for stream in sys.argv[1]:
          os.dup2(full, int(stream))
      os.execv(sys.argv[-4], [sys.argv[-4], *sys.argv[2:-4], *sys.argv[-3:]])
      """;

  private static String chat;

  @BeforeAll
  static void enroll() {
    ward.enroll("alice", "lab");
    chat = ward.create("alice", "Ward 7", "lab");
  }

  @AfterEach
  void stop() {
    ward.killCommands();
  }

  @Test
  void resultsAreStillAnswered() {
    int port = Ports.free();
    start("lab", "12", "hl7", "--port=" + port, "--to=" + chat);
    await()
        .atMost(Typed.PATIENCE)
        .ignoreExceptions()
        .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());

    String result =
        "MSH|^~\\&|LIS||||||ORU^R01|1|P|2.5\rPID|1||H123\rOBR|1||A1|UE\rOBX|1|NM|K||6.9\r";

    assertThat(Hl7Listener.send(result, port, folder)).contains("MSA|AA|1");
  }

  @Test
  void aFollowerStillGetsMessagesAfterANotice() {
    ward.as("alice", "read", chat).succeeds();
    ward.onCluster("enroll", "alice", "--home", ward.home("phone").toString()).succeeds();
    await()
        .atMost(Typed.PATIENCE)
        .until(() -> ward.as("alice", "read", chat).succeeds().err().contains("NOTICE"));
    Typed follower = start("alice", "2", "read", chat, "--follow");

    ward.as("lab", "send", chat, "Sample received", "--feed").succeeds();

    await().atMost(Typed.PATIENCE).until(() -> follower.out().contains("Sample received"));
  }

  private static Typed start(String device, String unread, String... command) {
    List<String> python = List.of("/usr/bin/python3", "-c", WITH_A_FULL_PIPE, unread);
    return ward.bot(
        device, Stream.concat(python.stream(), Stream.of(command)).toArray(String[]::new));
  }
}

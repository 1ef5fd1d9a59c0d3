package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.install.ClusterFile;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.relay.NodeConfig;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Mistakes that need no cluster. Each gets its exit status, its cause, and no stack trace. */
class MainTest {
  @TempDir Path folder;
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          enrol                                  | 2 | Did you mean: chainmail enroll
          cluster                                | 2 | Missing required subcommand
          send Ward                              | 2 | Missing required parameter: 'TEXT'
          send Ward hi --wait soon               | 2 | 'soon' is not a number of seconds
          new Ward --with bøb                    | 2 | a user name is 1 to 64 of a-z
          cluster backup n1 s3://b/x --dir HERE  | 2 | 's3://b/x' is not a path: it is an address
          cluster backup n1 nas:/x --dir HERE    | 2 | 'nas:/x' is not a path: it is an address
          export Ward gs://b/x --home HERE       | 2 | 'gs://b/x' is not a path: it is an address
          read Ward --home HERE                  | 1 | make one with 'chainmail enroll'
          enroll bob --dir HERE --home HERE      | 1 | There is no cluster in
          enroll --invitation hello --home HERE  | 1 | that is not an invitation
          up --dir HERE --nodes 0                | 1 | 1 to 1000 nodes, not 0
          up --dir HERE --nodes 3 --replicas 5   | 1 | no more replicas than its 3 nodes
          up --dir HERE --nodes 4 --stores 2 --replicas 3 | 1 | than its 2 nodes that store
          up --dir HERE --shards 65              | 1 | can carry at most 64 shards
          cluster create --dir HERE --shards 65  | 1 | can carry at most 64 shards
          up --dir HERE --port 65530             | 1 | would pass 65535
          node HERE/none.toml                    | 1 | there is no file at
          cluster resume --at a:1,b:2 --dir HERE | 1 | There is no cluster in
          cluster status --dir HERE              | 1 | set CHAINMAIL_CLUSTER
          """)
  void aMistakeIsNamed(String words, int status, String message) {
    assertThat(run(words)).isEqualTo(status);
    assertThat(err.toString()).contains(message).doesNotContain("Exception");
    assertThat(out.toString()).isEmpty();
    assertThat(folder.resolve("cluster.json")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"authority", "node", "witness"})
  void aUnitKeepsItsDataFromOtherUsers(String server) throws IOException {
    assertThat(Files.readAllLines(Path.of("../deploy/chainmail-" + server + ".service")))
        .contains("StateDirectoryMode=0700", "UMask=0077");
  }

  @Test
  void aTakenPortLeavesNoClusterThatIsStuckWithIt() throws IOException {
    try (ServerSocket other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(run("up --dir HERE --port " + other.getLocalPort())).isEqualTo(Exit.ERROR);
    }
    assertThat(err.toString()).contains("another program has one of them");
    assertThat(folder).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--key HERE/key --root HERE/notes", "--key HERE/notes --root HERE/key"})
  void aFileThatIsNoKeyIsCalledTheWrongFile(String keys) throws IOException {
    Files.write(folder.resolve("key"), Issuer.generate().encode());
    Path notes = Files.writeString(folder.resolve("notes"), "Root key: in the safe");

    assertThat(run("authority replace-key HERE --not-stolen " + keys)).isEqualTo(Exit.ERROR);
    assertThat(err.toString()).contains(notes + " is the wrong file");
  }

  @Test
  void aFolderFromALaterVersionIsRefusedByName() throws IOException {
    Files.writeString(folder.resolve("cluster.json"), "{\"version\": 2}");

    assertThat(run("cluster status --dir HERE")).isEqualTo(Exit.ERROR);
    assertThat(err.toString()).contains("has format version '2'");
  }

  @Test
  void anOperatorsFileMayComeFromWindowsAndItsMistakesHaveLines() throws IOException {
    String example = Files.readString(Path.of("../deploy/cluster.toml"));
    Path file = folder.resolve("cluster.toml");
    Files.writeString(file, "\ufeff" + example.replace("\n", "\r\n"));
    assertThat(ClusterFile.load(file).addresses(Server.Kind.NODE))
        .hasSize(3)
        .contains(HostAndPort.fromString("relay2.example.org:7400"));

    Files.writeString(file, "identity = \"operator\"\n[nodes.n1]\nhots = \"a\"\n");
    assertThat(run("cluster status --config HERE/cluster.toml")).isEqualTo(Exit.ERROR);
    assertThat(err.toString()).contains("line 3: 'hots' is not a setting");
  }

  @Test
  void theExampleNodeSettingsShowTheRealDefaults() throws IOException {
    String example = Files.readString(Path.of("../deploy/node.toml"));
    Path spelledOut = folder.resolve("spelled-out.toml");
    Files.writeString(spelledOut, example.replaceAll("(?m)^# (\\w+ = |\\[peers])", "$1"));

    assertThat(NodeConfig.load(spelledOut))
        .usingRecursiveComparison()
        .ignoringFields("peers", "maxConnections", "gatewayThreads")
        .isEqualTo(NodeConfig.load(Path.of("../deploy/node.toml")));
  }

  private int run(String words) {
    String[] arguments =
        Stream.of(words.split(" ", -1))
            .map(w -> w.replace("HERE", folder.toString()))
            .toArray(String[]::new);
    return Main.run(new PrintWriter(out), new PrintWriter(err), arguments);
  }

  @Test
  void aCommandWhoseOutputIsLostDoesNotSucceed() {
    PrintWriter closed = new PrintWriter(new BufferedWriter(out));
    closed.close();

    assertThat(Main.run(closed, new PrintWriter(err), "--version")).isEqualTo(Exit.ERROR);
    assertThat(err.toString()).contains("output was closed or is full");
  }
}

package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.cluster.install.ClusterFile;
import org.chainmail.cluster.install.GeneratedFiles;
import org.chainmail.cluster.install.Risks;
import org.chainmail.relay.NodeConfig;
import org.chainmail.wire.directory.ListedWitness;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
  private static final String NINE =
      """
      [authorities]
      a1 = { host = "a1.test", zone = "a" }
      a2 = { host = "a2.test", zone = "b" }
      a3 = { host = "a3.test", zone = "c" }
      [witnesses]
      w9 = { host = "w1.test", zone = "a" }
      w2 = { host = "w2.test", zone = "b" }
      w3 = { host = "w3.test", zone = "c" }
      [nodes]
      n1 = { host = "n1.test", zone = "a" }
      n2 = { host = "n2.test", zone = "b" }
      n3 = { host = "n3.test", zone = "c" }
      """;

  private static final String KUBERNETES = "[kubernetes]\nimage = \"chainmail:1\"\n";

  @TempDir Path folder;

  @Test
  void theExampleIsSafeAndGivesTheExampleOfNginx() throws IOException {
    ClusterFile example = ClusterFile.load(Path.of("../deploy/cluster.toml"));

    assertThat(Risks.of(example)).isEmpty();
    assertThat(GeneratedFiles.of(example).get("nginx/nginx.conf"))
        .isEqualTo(Files.readString(Path.of("../deploy/nginx.conf")));
  }

  @Test
  void theExamplesCommentedLinesAreSound() throws IOException {
    String example = Files.readString(Path.of("../deploy/cluster.toml"));

    assertThat(generate(example.replaceAll("(?m)^# (\\w+ = |\\[)", "$1")))
        .hasEntrySatisfying("hosts/n2/node.toml", it -> assertThat(it).contains("s3://hospital"));
  }

  @Test
  void eachServerReadsWhatItsLineMeans() throws IOException {
    GeneratedFiles.write(
        load(
            NINE.replace("n2.test\"", "n2.test\", settings = { max_connections = 7 }")
                + """
                n4 = { host = "fd00::4", zone = "a", job = "store", device_port = 17400 }
                [settings.nodes]
                max_connections = 9
                peers = { "n.1" = "proxy.test:1" }
                [settings.authorities.provider]
                issuer = "https://login.test/"
                client_id = "say \\"ü\\" \\\\ \\n $1"
                """));

    NodeConfig second = NodeConfig.load(generated("hosts/n2/node.toml"));
    assertThat(second.maxConnections()).isEqualTo(7);
    assertThat(second.authority()).hasSize(3).startsWith(HostAndPort.fromString("a2.test:7420"));
    assertThat(second.peers()).containsOnlyKeys("n.1");
    NodeConfig fourth = NodeConfig.load(generated("hosts/n4/node.toml"));
    assertThat(fourth.maxConnections()).isEqualTo(9);
    assertThat(fourth.devicePort()).isEqualTo(17400);
    AuthorityConfig authority =
        AuthorityConfig.of(AuthorityConfig.settings(generated("hosts/a3/authority.toml")));
    assertThat(authority.witnesses()).map(ListedWitness::name).containsExactly("w9", "w2", "w3");
    assertThat(authority.relays()).hasSize(3);
    assertThat(authority.browsers().provider().orElseThrow().clientId())
        .isEqualTo("say \"ü\" \\ \n $1");
    assertThat(generated("prometheus/prometheus.yml")).content().contains("\"[fd00::4]:7402\"");
  }

  @Test
  void theChartIsGivenEachServerAndItsSettings() throws IOException {
    assertThat(generate(NINE)).doesNotContainKey("helm/values.yaml");

    String gateway = "7 = { host = \"g.test\", zone = \"no\", job = \"gateway\", peer_port = 9 }\n";
    assertThat(generate(NINE + gateway + KUBERNETES).get("helm/values.yaml"))
        .contains("image: \"chainmail:1\"\nservers:\n  - name: \"a1\"\n    kind: authority\n")
        .contains("      key = \"/data/authority-key\"\n")
        .contains(
            """
              - name: "7"
                kind: node
                job: gateway
                zone: "no"
                host: "g.test"
                port: 7400
                peerPort: 9
                metricsPort: 7402
                settings: |
            """)
        .doesNotContain("/var/lib");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"n_4", "n.4", "n-", "node", "n234567890123456789012345678901234567890123"})
  void aNameThatKubernetesWouldRefuseIsRefusedBeforeItIsCertified(String name) {
    assertThatThrownBy(() -> generate(NINE + "'" + name + "' = { host = 'x' }\n" + KUBERNETES))
        .hasMessageContaining("Kubernetes cannot name a server '" + name + "'");
  }

  @Test
  void aNewNodeChangesNoOtherServer() throws IOException {
    assertThat(GeneratedFiles.write(load(NINE))).isEmpty();

    assertThat(GeneratedFiles.write(load(NINE + "n4 = { host = \"n4.test\", zone = \"a\" }")))
        .containsExactly(generated("prometheus/prometheus.yml"));
  }

  @Test
  void filesOnTheHostsAreNotLookedForHere() throws IOException {
    assertThat(
            generate(
                NINE
                    + """
                    [settings.authorities]
                    browser_certificate = "/etc/chainmail/absent.pem"
                    browser_key = "/etc/chainmail/absent.key"
                    provider = { issuer = "https://a.test", client_id = "c", client_secret_file = "absent" }
                    paging = { url = "https://b.test", secret_file = "absent" }
                    """))
        .hasEntrySatisfying(
            "hosts/a1/authority.toml",
            it -> assertThat(it).contains("absent.pem", "client_secret_file"));
  }

  @Test
  void aFileOfNodesAloneStillManagesThem() throws IOException {
    ClusterFile old =
        load(
            """
            identity = "/home/operator"
            [nodes.n2]
            host = "one.test"
            device_port = 7402
            peer_port = 7403
            [nodes.n1]
            host = "one.test"
            """);

    assertThat(old.init().getNodesList()).map(it -> it.getName()).containsExactly("n1", "n2");
    assertThatThrownBy(() -> GeneratedFiles.of(old)).hasMessageContaining("no [authorities]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          n4 = { hots = "x" }                          | line 13: 'hots' is not a setting
          n4 = { zone = "x" }                          | line 13: 'n4' needs a host
          n4 = "x"                                     | line 13: 'n4' must be a [table]
          n4 = { host = "x:7400" }                     | line 13: 'host' must be a name or an address
          n4 = { host = "x;y" }                        | line 13: 'host' must be a name or an address
          n4 = { host = "10.0.0.320" }                 | line 13: 'host' is not a valid IP address
          n4 = { host = "10.0.32" }                    | line 13: 'host' is not a valid IP address
          n4 = { host = "x", job = "witness" }         | line 13: 'job' must be both, gateway or store
          n4 = { host = "x", peer_port = 7400 }        | line 13: 'n4' uses one port twice
          n4 = { host = "N1.test" }                    | line 13: 'n4' has the same host and port as n1
          w2 = { host = "x" }                          | line 13: 'w2' is also a name in [witnesses]
          n1 = { host = "x" }                          | line 13: n1 previously defined
          "../n4" = { host = "x" }                     | line 13: '../n4' is no name for a server
          n4 = { host = "x", settings = { data = "" } } | line 13: 'data' follows from the rest
          [proxy]                                      | line 13: 'proxy' needs the host
          [kubernetes]                                 | line 13: 'kubernetes' needs an image
          [kubernetes]~image = "a b"                   | line 13: 'kubernetes' needs an image
          [settings.node]                              | line 13: 'node' is not a setting
          [settings.nodes]~bakup = "s3://abc"          | line 14: 'bakup' is not a setting
          [settings.witnesses]~round_ms = 1            | line 14: 'round_ms' must be a whole number
          [settings.authorities.push]~~servces = []    | line 15: 'servces' is not a setting
          [authorities.a4]~host = "x"                  | line 1: 'authorities' must list three hosts
          """)
  void aMistakeHasItsLineAndCause(String added, String message) {
    assertThatThrownBy(() -> generate(NINE + added.replace('~', '\n')))
        .hasMessageContaining("cluster.toml, " + message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n2.test", zone = "b | n2.test", zone = "a | replicas (n1, n2) are in zone a
          w2.test", zone = "b | w2.test", zone = "c | witnesses (w9, w2, w3) are in fewer than three zones
          a2.test", zone = "b | a2.test", zone = "a | hosts (a1, a2, a3) are in fewer than three zones
          (?m)^w.*$           | ''                  | no witnesses
          (?m)^a[23].*$       | ''                  | hosts (a1) are in fewer
          (?m)^n[23].*$       | ''                  | one replica
          w1.test             | n1.test             | w9, n1 run on n1.test. Whoever controls
          w1.test             | a2.test             | though their zones differ
          (n[23].test")       | $1, job = "store"   | takes devices is in zone a
          """)
  void anUnsafeLayoutIsNamed(String pattern, String replacement, String risk) throws IOException {
    assertThat(Risks.of(load(NINE.replaceAll(pattern, replacement))))
        .anySatisfy(it -> assertThat(it).contains(risk));
  }

  private ClusterFile load(String text) throws IOException {
    return ClusterFile.load(Files.writeString(folder.resolve("cluster.toml"), text));
  }

  private Map<String, String> generate(String text) throws IOException {
    return GeneratedFiles.of(load(text));
  }

  private Path generated(String name) {
    return folder.resolve(GeneratedFiles.FOLDER).resolve(name);
  }
}

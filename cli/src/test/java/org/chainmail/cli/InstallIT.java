package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.cluster.install.ClusterFile;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An installation as docs/install.md has it, with a folder for each host. */
@Tag("release")
class InstallIT {
  private static final String SMALL = "-Xmx512m -XX:TieredStopAtLevel=1";

  @TempDir Path folder;
  private Ward ward;
  private Path file;
  private int port = Ports.freeBlock(18);
  private final Map<String, Typed> servers = new HashMap<>();

  @BeforeEach
  void describeTheCluster() throws IOException {
    ward = new Ward(folder);
    file = folder.resolve("cluster.toml");
    ward.export(Map.of("CHAINMAIL_CLUSTER", file.toString(), "CHAINMAIL_JAVA_OPTS", SMALL));
    Files.writeString(
        file,
        "[authorities]\n%s%s%s[witnesses]\n%s[nodes]\n%s"
            .formatted(line("a1"), line("a2"), line("a3"), line("w1"), line("n1")));
  }

  @AfterEach
  void stop() throws IOException {
    ward.close();
  }

  @Test
  void aClusterIsInstalledGrownAndRepairedFromItsFile() throws IOException {
    install();
    ward.type("cluster", "level", "--config", "cluster.toml").succeeds();
    String invitation = ward.type("authority", "invite", "ben").succeeds().out();
    ward.type("enroll", "--invitation", "-", "--home", "ben")
        .input(invitation.getBytes(UTF_8))
        .succeeds();
    ward.as("ben", "new", "Ward 7").succeeds();
    ward.as("ben", "send", "Ward 7", "stop dose").succeeds();

    addANode();
    replaceAWitnessesKeys();
    replaceAHostOfTheAuthority();

    ward.as("ben", "send", "Ward 7", "give dose").succeeds();
    assertThat(Ward.texts(ward.read("ben", "Ward 7"))).containsExactly("stop dose", "give dose");
  }

  private void install() throws IOException {
    assertThat(ward.type("cluster", "generate", "--config", "cluster.toml").succeeds().err())
        .contains("Unsafe: Each shard has one replica");
    assertThat(apply().exitsWith(Exit.ERROR).err()).contains("give --new");
    assertThat(apply("--new").exitsWith(Exit.ERROR).err()).contains("--accept-risks");
    assertThat(folder.resolve("operator")).doesNotExist();

    Typed offline = apply("--new", "--accept-risks", "--wait", "0").exitsWith(Exit.PENDING);
    assertThat(offline.lines()).hasSize(5);
    Typed applying = apply();
    List<String> names = List.of("n1", "w1", "a3", "a2", "a1");
    Map<String, Typed> joins = new HashMap<>();
    names.forEach(name -> joins.put(name, join(name, offline)));
    for (String name : names.reversed()) {
      joins.get(name).succeeds();
      start(name);
    }
    assertThat(applying.succeeds().err()).contains("Move the keys in");
    Files.move(folder.resolve("safe"), folder.resolve("vault"));
    assertThat(servers.get("n1").err()).doesNotContain("MeterRegistry");
    int portOfA2 = ClusterFile.load(file).named("a2").port();
    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(servers.get("a2").err())
                    .containsPattern("Serving authority .*" + portOfA2));

    join("n1", offline).succeeds();
    assertThat(apply().succeeds().lines()).as("no token, the second time").hasSize(1);
    assertThat(ward.type("node", "n1/node.toml", "--check").succeeds().out())
        .contains("It is n1", "are not free");
    ward.type("witness", "w1/witness.toml", "--check").succeeds();
    ward.type("authority", "run", "a1/authority.toml", "--check").succeeds();
  }

  private void addANode() throws IOException {
    Files.writeString(file, line("n2"), StandardOpenOption.APPEND);
    Typed applying = apply();
    join("n2", applying).succeeds();
    start("n2");
    assertThat(applying.succeeds().err())
        .contains("prometheus.yml")
        .doesNotContain("authority.toml");
    assertThat(
            ward.type("cluster", "status", "--settled=150", "--json")
                .succeeds()
                .line()
                .get("nodes"))
        .hasSize(2)
        .allMatch(node -> node.get("up").asBoolean());
  }

  private void replaceAWitnessesKeys() {
    JsonNode old = ward.type("authority", "list", "w1", "--json").succeeds().line();
    servers.get("w1").kill();
    Typed applying = apply("--rejoin", "w1");
    join("w1", applying, "--no-start").succeeds();
    start("w1");
    applying.succeeds();

    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(ward.type("authority", "list", "--servers", "--json").succeeds().lines())
                    .hasSize(4)
                    .allMatch(it -> it.get("certified").isTextual())
                    .filteredOn(it -> !it.get("in_use").asBoolean())
                    .map(it -> it.get("certificate"))
                    .containsExactly(old.get("certificate")));
  }

  private void replaceAHostOfTheAuthority() throws IOException {
    servers.get("a2").kill();
    MoreFiles.deleteRecursively(folder.resolve("a2"));
    assertThat(apply("--rejoin", "a2").exitsWith(Exit.ERROR).err()).contains("from the safe");

    Typed applying = apply("--rejoin", "a2", "--safe", "vault");
    join("a2", applying).succeeds();
    start("a2");
    applying.succeeds();
    ward.type("cluster", "status", "--settled=150").succeeds();
  }

  private String line(String name) {
    port += 3;
    return "%s = { host = '127.0.0.1', zone = 'z', metrics_port = %d, %s = %d%s }\n"
        .formatted(
            name,
            port - 3,
            name.startsWith("n") ? "device_port" : "port",
            port - 2,
            name.startsWith("w") ? "" : ", peer_port = " + (port - 1));
  }

  private Typed apply(String... options) {
    return ward.type(Ward.with(new String[] {"cluster", "apply", "--json"}, options));
  }

  private Typed join(String name, Typed applying, String... options) {
    JsonNode token =
        await()
            .atMost(Typed.PATIENCE)
            .until(
                () ->
                    applying.lines().stream()
                        .filter(it -> it.path("name").asText().equals(name))
                        .findAny(),
                Optional::isPresent)
            .orElseThrow()
            .get("token");
    return ward.type(Ward.with(new String[] {"join", token.asText(), "--dir", name}, options));
  }

  private void start(String name) {
    servers.put(
        name,
        switch (name.charAt(0)) {
          case 'a' -> ward.type("authority", "run", name + "/authority.toml");
          case 'w' -> ward.type("witness", name + "/witness.toml");
          default -> ward.type("node", name + "/node.toml");
        });
  }
}

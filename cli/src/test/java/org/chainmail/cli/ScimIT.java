package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A joiner, a mover, a suspension and a leaver, driven only by SCIM, through curl with TLS 1.2. An
 * operator only invites, in place of a sign-in.
 */
@Tag("release")
class ScimIT {
  @TempDir Path folder;

  private Ward ward;
  private String url;

  @AfterEach
  void end() throws IOException {
    ward.close();
  }

  @Test
  void theIdentitySystemIsInChargeThroughTheLossOfAnAuthorityHost() throws IOException {
    ward = new Ward(folder);
    ward.up("--nodes=1", "--authorities=3");
    Typed seating = startServices();
    join("ann", "Ann Abel", 1);
    join("bob", "Bob Ray", 2);
    group("Ward 1 admins", "ann");
    String first = group("Ward 1", "ann", "bob");
    String second = group("Ward 2", "ann");
    group("All staff", "ann", "bob");
    until(seating, "Ward 1: added bob", "Ward 1: made admin ann", "Ward 2: added ann");
    String east = idOf("Ward 2", seating);
    ward.enroll("ann", "bob");
    ward.as("ann", "send", idOf("Ward 1", seating), "welcome").succeeds();
    assertThat(Ward.texts(ward.read("bob", idOf("Ward 1", seating)))).containsExactly("welcome");

    LocalCluster.open(ward.dir()).leadingAuthority().orElseThrow().kill();
    patch("Users/bob", "'op':'replace','value':{'userName':'bstone','displayName':'Bob Stone'}");
    patch(first, "'op':'Remove','path':'members','value':[{'value':'bob'}]");
    patch(second, "'op':'Add','path':'members','value':[{'value':'bob'}]");
    patch(second, "'op':'Replace','path':'displayName','value':'Ward 2 East'");
    until(seating, "Ward 1: removed bob", "Ward 2 East: renamed");

    patch("Users/bob", "'op':'Replace','path':'active','value':'False'");
    assertThat(ward.as("ann", "send", east, "meanwhile").succeeds().err())
        .contains("Bob Stone has been suspended");
    assertThat(bobIsTold("Your account is suspended", east).out()).doesNotContain("meanwhile");
    patch("Users/bob", "'op':'Replace','path':'active','value':'True'");
    assertThat(Ward.texts(ward.read("bob", east))).containsExactly("meanwhile");

    scim("DELETE", "Users/bob", "");
    bobIsTold("This device has been revoked", east);
    assertThat(ward.as("ann", "status").succeeds().out()).doesNotContain("All staff");
    assertThat(ward.onCluster("authority", "log").succeeds().out())
        .contains(
            "entra",
            "bob, joins",
            "login bstone",
            "Ward 1 loses bob",
            "bob, deleted, suspended, leaver");
  }

  private Typed startServices() throws IOException {
    String at = "--at=" + Joiner.on(',').join(LocalCluster.open(ward.dir()).authorityAddresses());
    List<Typed> certified =
        List.of(
            ward.onCluster(
                "authority", "certify", "operator", "entra", "--scope=provisioning", "--out=entra"),
            ward.onCluster(
                "authority", "certify", "operator", "reader", "--scope=audit", "--out=reader"),
            run(
                "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key -out pem"));
    ward.enroll("wards");
    ward.onCluster("authority", "service", "wards").succeeds();
    certified.forEach(Typed::succeeds);
    Typed server =
        ward.type(
            "scim",
            "--port=0",
            "--tokens=tokens",
            "--tls-certificate=pem",
            "--tls-key=key",
            "--operator=entra",
            at,
            "--json");
    Typed seating =
        ward.type(
            "seat",
            "--groups=Ward *",
            "--state=wards.json",
            "--home=" + ward.home("wards"),
            "--operator=reader",
            at,
            Ward.WAIT);
    until(server, "}\n");
    url = server.line().get("url").asText();
    return seating;
  }

  private Typed bobIsTold(String words, String conversation) {
    return await()
        .atMost(Typed.PATIENCE)
        .until(
            () -> ward.as("bob", "read", conversation, "--wait=2"),
            it -> it.exitStatus() != Exit.DONE && it.err().contains(words));
  }

  private static String idOf(String title, Typed seating) {
    String founded = title + ": founded as ";
    return seating
        .out()
        .lines()
        .filter(it -> it.startsWith(founded))
        .findAny()
        .orElseThrow()
        .substring(founded.length());
  }

  private static void until(Typed command, String... words) {
    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(() -> assertThat(command.out() + command.err()).contains(words));
  }

  private void join(String login, String name, int number) throws IOException {
    scim(
        "POST",
        "Users",
        "{'userName':'%s','displayName':'%s','externalId':'%d'}".formatted(login, name, number));
  }

  private String group(String name, String... users) throws IOException {
    String members =
        Stream.of(users).map("{'value':'%s'}"::formatted).collect(Collectors.joining(","));
    return "Groups/"
        + scim("POST", "Groups", "{'displayName':'%s','members':[%s]}".formatted(name, members))
            .line()
            .get("id")
            .asText();
  }

  private void patch(String path, String operation) throws IOException {
    scim("PATCH", path, "{'Operations':[{%s}]}".formatted(operation));
  }

  /** As a provider does, it repeats a request that gets 503. */
  private Typed scim(String method, String path, String body) throws IOException {
    Files.writeString(folder.resolve("body"), body.replace('\'', '"'));
    return run("curl -sSf --retry 20 --tls-max 1.2 --cacert pem --noproxy * -w \\n -d @body -X %s --oauth2-bearer %s %s/%s"
            .formatted(method, Files.readString(folder.resolve("tokens")).strip(), url, path))
        .succeeds();
  }

  private Typed run(String line) {
    return new Typed(
        new ProcessBuilder(Splitter.on(' ').splitToList(line)).directory(folder.toFile()), folder);
  }
}

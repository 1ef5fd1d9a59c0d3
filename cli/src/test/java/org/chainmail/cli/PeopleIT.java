package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.client.DeviceFolder;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the commands say about people and devices. */
@Tag("release")
class PeopleIT {
  private static Ward ward;

  @BeforeAll
  static void start(@TempDir Path folder) {
    ward = new Ward(folder);
    ward.up();
  }

  @AfterAll
  static void stop() throws IOException {
    ward.close();
  }

  @Test
  void usersAreToldOfNewDevicesLeaversAndTheirOwnRevocation() {
    ward.enroll("alice", "bob");
    String chat = ward.create("alice", "Ward 7", "Bob");
    assertThat(ward.as("alice", "new", "ward 7").succeeds().err()).contains("already in");
    ward.as("alice", "leave", chat).exitsWith(Exit.REFUSED);

    Typed bot = ward.as("alice", "pipe");
    ward.onCluster("enroll", "alice", "--home", "tablet", "--label", "Tablet").succeeds();
    await().atMost(Typed.PATIENCE).until(() -> bot.out().contains("\"kind\":\"new_device\""));
    Typed devices = ward.as("alice", "devices").succeeds();
    assertThat(devices.out()).contains("\"Tablet\"");
    assertThat(devices.err()).contains("A new device");
    ward.as("alice", "devices", "--dismiss").succeeds();

    ward.as("alice", "send", chat, "hello").succeeds();
    Typed follower = ward.as("bob", "read", chat, "--follow");
    await().atMost(Typed.PATIENCE).until(() -> follower.out().contains("hello"));
    ward.onCluster("authority", "revoke", "bob", "--leaver").succeeds();
    assertThat(follower.exitsWith(Exit.ERROR).err()).contains("This device has been revoked");
    assertThat(ward.as("alice", "send", chat, "anyone?").succeeds().err())
        .contains("Nobody else can receive", "bob has left")
        .doesNotContain("NOTICE");
    bot.input(List.of("{\"op\":\"send\",\"conversation\":\"" + chat + "\",\"text\":\"result\"}"));
    assertThat(bot.succeeds().lines().getLast().get("cautions")).isNotEmpty();
  }

  @Test
  void upSaysWhyALockedUserHasNoLinkAndLeavesOutALeaver() {
    Path home = ward.dir().resolve("demo/ada");
    ward.onCluster("enroll", "ada", "--home", home.toString()).succeeds();
    DeviceFolder.setPassphrase(home, null, "correct horse");
    ward.onCluster("authority", "invite", "cleo").succeeds();
    ward.onCluster("authority", "revoke", "cleo", "--leaver").succeeds();

    assertThat(ward.onCluster("up", "--detach").succeeds().out())
        .contains("ada   has a passphrase", "app --home " + home, "ben   http://")
        .doesNotContain("cleo  ");
  }

  @Test
  void aDeviceRevokesALaterOneOnlyWithItsUsersOwnInvitation() {
    ward.enroll("erin");
    String later =
        ward.onCluster("enroll", "erin", "--home", "erins-tablet", "--json")
            .succeeds()
            .line()
            .get("device")
            .asText();
    String own =
        ward.onCluster("authority", "invite", "erin", "--same-person").succeeds().out().strip();
    String others = ward.onCluster("authority", "invite", "fred").succeeds().out().strip();

    assertThat(ward.as("erin", "devices", "--revoke", later).exitsWith(Exit.ERROR).err())
        .contains("needs a sign-in or an invitation");
    assertThat(
            ward.as("erin", "devices", "--revoke", later, "--invitation", others)
                .exitsWith(Exit.ERROR)
                .err())
        .contains("someone else's");
    assertThat(ward.as("erin", "devices", "--json").succeeds().lines()).hasSize(2);
    ward.as("erin", "devices", "--revoke", later, "--invitation", own).succeeds();

    assertThat(ward.as("erin", "devices", "--json").succeeds().lines()).hasSize(1);
  }
}

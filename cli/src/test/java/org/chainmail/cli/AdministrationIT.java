package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A hospital's day on the command line, as docs/wards.md, on-call.md and records.md have it. */
@Tag("release")
class AdministrationIT {
  @Test
  void rolesRecordsAndHeirs(@TempDir Path folder) throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      ward.enroll("alice", "bob", "cy", "records");
      Files.writeString(folder.resolve("rota.csv"), "Role;Login\nCardiology on call;bob\n;cy\n");
      ward.onCluster("authority", "role", "--csv", "rota.csv", "--patience=1").succeeds();
      ward.onCluster("authority", "keeper", "records").succeeds();

      ward.as("bob", "oncall", "cardiology", "--take", "--backup=cy").succeeds();
      assertThat(
              ward.as("bob", "oncall", "cardiology", "--take", "--json")
                  .succeeds()
                  .line()
                  .get("backup")
                  .asText())
          .isEqualTo("cy");
      assertThat(ward.as("bob", "read", "Cardiology on call").exitsWith(Exit.ERROR).err())
          .contains("no conversation with the role");
      assertThat(
              ward.as("alice", "send", "Cardiology on call", "chest pain", "--urgent")
                  .succeeds()
                  .err())
          .contains("bob holds Cardiology on call");
      assertThat(ward.as("bob", "read", "Cardiology on call").succeeds().out())
          .contains("chest pain");
      assertThat(ward.as("alice", "oncall", "cardiology", "--record").succeeds().out())
          .contains("bob, backup cy, signed by bob");

      String chat = ward.create("alice", "Ward 7", "bob,cy");
      Files.writeString(folder.resolve("scan.txt"), "clear");
      ward.as("alice", "send", chat, "the scan", "--file=scan.txt").succeeds();
      ward.as("alice", "rename", chat, "Ward 8").succeeds();
      assertThat(
              ward.as("records", "records", "find", "ward", "--person=cy", "--json")
                  .succeeds()
                  .line()
                  .get("title")
                  .asText())
          .isEqualTo("Ward 8");
      ward.as("records", "records", "hold", "Ward 8").succeeds();
      assertThat(ward.as("alice", "erase", chat, "--before=2").exitsWith(Exit.REFUSED).out())
          .contains("legal hold");
      ward.as("records", "records", "extract", chat, "none.cmex", "--to=2020-01-01")
          .exitsWith(Exit.ERROR);
      ward.as("records", "records", "extract", chat, "ward.cmex", "--from=2020-01-01").succeeds();
      assertThat(
              ward.onCluster("audit", "ward.cmex", "--messages", "--files=files").succeeds().out())
          .containsSubsequence(
              "Members at the start: alice, bob, cy, records",
              "alice: [file scan.txt, 5 bytes] the scan",
              "SOUND");
      assertThat(folder.resolve("files").resolve("2.txt")).hasContent("clear");

      String old = ward.create("alice", "Old", "bob");
      ward.as("alice", "send", old, "-").input(List.of("one", "two", "three")).succeeds();
      long kept = ward.read("alice", old).getLast().get("index").asLong();
      ward.as("alice", "erase", old, "--before=" + kept).succeeds();
      ward.as("records", "records", "extract", old, "old.cmex", "--from=2020-01-01").succeeds();
      assertThat(ward.onCluster("audit", "old.cmex", "--messages").succeeds().out())
          .containsSubsequence(
              "[no body]", "[no body]", "three", "3 messages, of which 2 cannot be read");
      assertThat(ward.type("audit", "old.cmex").exitsWith(Exit.ERROR).err()).contains("--anchor");

      ward.onCluster("authority", "revoke", "alice", "--leaver").succeeds();
      ward.as("bob", "remove", chat, "cy").succeeds();
      assertThat(ward.as("bob", "read", chat).succeeds().out())
          .containsSubsequence(
              "records keeper is records",
              "from the hospital of alice",
              "bob is now one",
              "removed cy");
    }
  }
}

package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backup and restore, as docs/operations.md has them. */
@Tag("release")
class RestoreIT {
  @Test
  void afterARestoreMembersKeepWhatTheyHadAndGoOnInASuccessor(@TempDir Path folder)
      throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      ward.enroll("alice", "bob");
      String chat = ward.create("alice", "Ward 7", "bob");
      ward.as("alice", "send", chat, "before the backup").succeeds();
      List<String> nodes = List.of("n1", "n2", "n3");
      nodes.forEach(node -> ward.onCluster("cluster", "backup", node, node + "-backup").succeeds());
      ward.as("alice", "send", chat, "after the backup").succeeds();

      ward.onCluster("down").succeeds();
      for (String node : nodes) {
        Path data = ward.dir().resolve(node).resolve("data");
        Files.move(data, folder.resolve(node + "-lost"));
        Files.move(folder.resolve(node + "-backup"), data);
      }
      ward.up();

      assertThat(ward.onCluster("cluster", "status").succeeds().out()).startsWith("DATA LOST");
      ward.as("bob", "send", chat, "would reuse an index", "--wait=3").exitsWith(Exit.PENDING);
      assertThat(ward.as("alice", "read", chat).exitsWith(Exit.PENDING).out())
          .containsSubsequence("before the backup", "after the backup");
      ward.as("alice", "status").exitsWith(Exit.PENDING);
      ward.onCluster("cluster", "grow", "--shards=4").succeeds();
      String successor = ward.as("alice", "continue", "--all").succeeds().out().strip();
      assertThat(ward.as("alice", "continue", "--all").succeeds().out()).isEmpty();
      ward.as("bob", "send", successor, "we go on").succeeds();
      ward.as("alice", "status").succeeds();
      assertThat(Ward.texts(ward.read("alice", "Ward 7"))).containsExactly("we go on");
    }
  }
}

package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A device that lacks a key, or the news, does not pass off what it has as the whole. */
@Tag("release")
class PartialKnowledgeIT extends SharedWard {

  @BeforeAll
  static void enroll() {
    ward.enroll("ada", "ben", "cleo", "records");
    ward.onCluster("authority", "keeper", "records").succeeds();
  }

  @Test
  void aPhoneWithOnlyTheOlderKeyTrustsNeitherTheOldTitleNorTheOldDose() {
    String chat = ward.create("ben", "Bed 4", "ada");
    ward.as("ben", "send", chat, "give 10 mg").succeeds();
    String index = ward.read("ada", chat).getLast().get("index").asText();
    String phrase = ward.as("ada", "spare-key").succeeds().out();
    String lost =
        ward.as("ada", "devices", "--json").succeeds().lines().stream()
            .filter(it -> it.get("current").asBoolean())
            .map(it -> it.get("device").asText())
            .findAny()
            .orElseThrow();
    ward.onCluster("authority", "revoke", "ada", "--certificate", lost).succeeds();
    ward.as("ben", "send", chat, "give 2 mg", "--correct", index).succeeds();
    ward.as("ben", "rename", chat, "Moved to ICU").succeeds();
    String home = ward.home("phone").toString();
    ward.onCluster("enroll", "ada", "--home", home).succeeds();
    ward.withPhrase(phrase, "recover", "--home", home).succeeds();
    assertThat(ward.as("phone", "read", chat).exitsWith(Exit.PENDING).out()).contains("give 10 mg");

    assertThat(ward.as("phone", "send", "Bed 4", "insulin").exitsWith(Exit.ERROR).err())
        .contains("no conversation 'Bed 4'");
    ward.as("phone", "export", chat, "record", "--keys").exitsWith(Exit.PENDING);
    assertThat(ward.onCluster("audit", "record", "--messages").succeeds().out())
        .containsSubsequence("MAY HAVE BEEN CORRECTED", "give 10 mg");
  }

  @Test
  void aTranscriptWithoutTheKeySaysSo() {
    String chat = ward.create("ben", "Bed 5", "cleo");
    ward.as("ben", "send", chat, "give 10 mg").succeeds();
    ward.onCluster("enroll", "cleo", "--home", ward.home("tablet").toString()).succeeds();

    ward.as("tablet", "export", chat, "bed.txt", "--transcript").exitsWith(Exit.PENDING);

    assertThat(folder.resolve("bed.txt")).content().containsAnyOf("INCOMPLETE", "has no key");
  }

  @Test
  void aHoldIsNotLiftedByATitleThatHasGone() {
    String old = ward.create("ben", "Bed 6", "cleo");
    ward.as("ben", "send", old, "he fell").succeeds();
    ward.as("records", "records", "hold", "Bed 6").succeeds();
    ward.as("ben", "rename", old, "Under inquiry").succeeds();
    List<String> nodes = List.of("n1", "n2", "n3");
    nodes.forEach(node -> ward.onCluster("cluster", "stop", node).succeeds());
    try {
      ward.as("records", "records", "release", "Bed 6", "--wait=1").exitsWith(Exit.PENDING);
    } finally {
      nodes.stream()
          .map(node -> ward.onCluster("cluster", "start", node))
          .toList()
          .forEach(Typed::succeeds);
      ward.onCluster("cluster", "status", "--settled=120").succeeds();
    }

    ward.as("records", "outbox", old).exitsWith(Exit.REFUSED);
    assertThat(ward.as("records", "records", "find", "inquiry").succeeds().out()).contains("held");
  }
}

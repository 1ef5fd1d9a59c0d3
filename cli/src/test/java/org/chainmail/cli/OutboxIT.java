package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What was typed goes where it was meant to, and only while it is meant to. */
@Tag("release")
class OutboxIT extends SharedWard {
  private static final SendOptions PATIENT = SendOptions.DEFAULT.withExpiry(Duration.ofHours(1));

  @BeforeAll
  static void enroll() {
    ward.enroll("alice", "bob", "carol");
  }

  @Test
  void cancellingByTitleSendsNothingFirst() {
    String chat = ward.create("alice", "Heparin", "bob");
    ward.as("alice", "send", chat, "How much?").succeeds();
    ward.read("bob", chat);
    queueOffline("bob", chat, it -> it.send("50000 units", PATIENT));

    assertThat(ward.as("bob", "outbox", "Heparin", "--cancel").exitsWith(Exit.REFUSED).out())
        .contains("cancelled: 50000 units");
    assertThat(Ward.texts(ward.read("alice", chat))).containsExactly("How much?");
  }

  @Test
  void aPendingChangeOfMembersIsListedAndCanBeCancelled() {
    String chat = ward.create("alice", "Mistake", "bob");
    queueOffline("alice", chat, it -> it.add(new UserId("carol")));

    assertThat(ward.as("alice", "outbox", chat, "--cancel").exitsWith(Exit.REFUSED).out())
        .contains("refused, because", "[change] add carol");
    assertThat(ward.as("alice", "status", chat).succeeds().out()).doesNotContain("carol");
  }

  @Test
  void aPipesStatusWaitsForChangesThatAnEarlierRunLeft() {
    String chat = ward.create("alice", "Left over", "bob");
    queueOffline("alice", chat, it -> it.remove(new UserId("bob")));
    queueOffline("alice", chat, it -> it.add(new UserId("carol")));

    String status = "{\"op\":\"status\",\"conversation\":\"%s\"}".formatted(chat);
    assertThat(ward.as("alice", "pipe").input(List.of(status)).succeeds().lines())
        .filteredOn(line -> line.get("event").asText().equals("status"))
        .extracting(line -> line.get("members").toString())
        .containsExactly("[\"alice\",\"carol\"]");
  }

  @Test
  void aReturnerIsAddedBesideARemovalThoughTheWardHadYetToDropHim() {
    ward.enroll("dave");
    String chat = ward.create("alice", "Swap", "bob,carol,dave");
    ward.onCluster("authority", "revoke", "dave", "--leaver").succeeds();
    ward.onCluster("authority", "invite", "dave", "--returning").succeeds();

    String swap =
        "{'op':'members','conversation':'%s','add':['dave'],'remove':['carol']}".formatted(chat);
    ward.as("alice", "pipe").input(List.of(swap.replace('\'', '"'))).succeeds();
    ward.as("alice", "send", chat, "stop heparin").succeeds();

    assertThat(
            ward.as("alice", "status", chat, "--json").succeeds().line().get("members").toString())
        .contains("dave")
        .doesNotContain("carol");
  }

  @Test
  void aRefusedIdStaysRefusedOnceItIsCleared() {
    String chat = ward.create("alice", "Cleared", "bob");
    ward.as("alice", "send", chat, "stop dose").succeeds();
    String[] order = {"send", chat, "give dose", "--strict", "--id=" + "ab".repeat(16)};
    ward.as("bob", order).exitsWith(Exit.REFUSED);
    ward.read("bob", chat);
    ward.as("bob", "outbox", chat, "--clear").exitsWith(Exit.REFUSED);

    ward.as("bob", order).exitsWith(Exit.REFUSED);
    ward.as("bob", "outbox", chat).succeeds();
  }

  @Test
  void aSharedPcKeepsNoOutboxAndSaysSo() {
    assertThat(
            ward.type("outbox", "Ward 7", "--shared=https://localhost:1/")
                .exitsWith(Exit.USAGE)
                .err())
        .contains("keeps no outbox");
  }

  @Test
  void savingOrAcknowledgingAWithdrawnVersionSaysSo() throws IOException {
    String chat = ward.create("alice", "Charts", "bob");
    Files.writeString(folder.resolve("chart.txt"), "another patient's");
    ward.as("alice", "send", chat, "bed 4", "--urgent", "--file=chart.txt").succeeds();
    ward.read("bob", chat);
    ward.as("alice", "send", chat, "wrong chart", "--correct=1").succeeds();

    assertThat(ward.as("bob", "save", chat, "1", "saved.txt").succeeds().err())
        .contains("CORRECTED: #2");
    assertThat(ward.as("bob", "acknowledge", chat, "1").succeeds().err()).contains("CORRECTED: #2");
  }

  @Test
  void aTitleDoesNotLeadIntoAConversationThatHasLostIt() {
    String old = ward.create("alice", "Bed 4", "bob");
    ward.as("bob", "send", old, "going home").succeeds();
    ward.as("alice", "rename", old, "Discharged").succeeds();
    String next = ward.create("alice", "Bed 4", "bob");

    assertThat(ward.as("bob", "send", "Bed 4", "insulin").exitsWith(Exit.ERROR).err())
        .contains(next);
    assertThat(Ward.texts(ward.read("alice", old))).containsExactly("going home");
  }

  @Test
  void aRemovalThatNoWitnessKeepsIsNotCalledDoneByALaterCommand() throws IOException {
    String chat = ward.create("alice", "Unwitnessed", "bob,carol");
    try (var _ = new WitnessForNodes(ward)) {
      ward.as("alice", "remove", chat, "carol", "--wait=2").exitsWith(Exit.PENDING);
      ward.as("alice", "outbox", chat, "--wait=2").exitsWith(Exit.PENDING);
    }

    ward.as("alice", "outbox", chat).succeeds();
  }

  @Test
  void nothingIsErasedByThisComputersClockAlone() {
    String chat = ward.create("alice", "Retention", "bob");
    ward.as("alice", "send", chat, "stop dose").succeeds();
    assertThat(ward.as("alice", "erase", chat, "--keep-days=30").succeeds().err())
        .contains("No message is that old");

    ward.onCluster("cluster", "stop", "authority").succeeds();
    try {
      assertThat(ward.as("alice", "erase", chat, "--keep-days=30").exitsWith(Exit.ERROR).err())
          .contains("authority did not give the date");
    } finally {
      ward.onCluster("cluster", "start", "authority").succeeds();
    }
  }

  @Test
  void aNewDeviceNeitherListsWhatItsUserLeftNorDatesWhatItCannotRead() {
    String left = ward.create("alice", "Left", "carol");
    ward.as("carol", "leave", left).succeeds();
    String kept = ward.create("carol", "Kept", "alice");
    ward.as("carol", "send", kept, "of unknown age").succeeds();
    ward.onCluster("enroll", "carol", "--home", ward.home("new").toString()).succeeds();

    assertThat(ward.as("new", "status", "--json").succeeds().out())
        .contains(kept)
        .doesNotContain(left);
    assertThat(ward.as("new", "erase", kept, "--before=1").exitsWith(Exit.PENDING).err())
        .contains("ordered nothing");
    assertThat(ward.as("new", "erase", kept, "--keep-days=1").exitsWith(Exit.PENDING).err())
        .contains("lacks a key")
        .doesNotContain("No message is that old");
    assertThat(ward.as("carol", "status", "--json").succeeds().out()).contains(left);
  }

  private static void queueOffline(String user, String chat, Function<Conversation, Send> send) {
    try (Device device = Device.at(ward.home(user)).suspended().open()) {
      send.apply(device.conversation(ConversationId.parse(chat))).queued().join();
    }
  }
}

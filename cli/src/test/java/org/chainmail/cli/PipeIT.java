package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is sent in a program's name is what it meant, and it is told truly how that ended. */
@Tag("release")
class PipeIT extends SharedWard {
  private static final String LAB_BOT =
      Path.of("../examples/lab_bot.py").toAbsolutePath().toString();

  private String chat;

  @BeforeAll
  static void enroll() {
    ward.enroll("alice", "lab", "feed", "clerk");
  }

  @AfterEach
  void takeEveryoneOffline() {
    ward.killCommands();
  }

  @Test
  void aListIsNotCaughtUpWhileTheRelayIsSilent() throws Exception {
    List<String> list = List.of("{\"op\":\"list\"}");
    Typed pipe = ward.as("lab", "pipe", "--wait=5");
    Callable<Boolean> isCaughtUp =
        () -> {
          int before = pipe.lines().size();
          pipe.input(list);
          await()
              .atMost(Typed.PATIENCE)
              .until(() -> pipe.out().endsWith("\n") && pipe.out().lines().count() > before);
          return pipe.lines().getLast().get("caught_up").asBoolean();
        };
    await().atMost(Typed.PATIENCE).until(isCaughtUp);
    List<Server> nodes = LocalCluster.open(ward.dir()).nodes();

    nodes.forEach(Server::pause);
    try {
      assertThat(isCaughtUp.call()).isFalse();
    } finally {
      nodes.forEach(Server::resume);
    }

    await().atMost(Typed.PATIENCE).until(isCaughtUp);
  }

  @Test
  void anExpiryRunsWhileAFileIsSavedAndWhileARequestWaitsItsTurn(@TempDir Path folder)
      throws Exception {
    chat = ward.create("lab", "Stale", "alice");
    Path trace = Files.writeString(folder.resolve("ecg.txt"), "a trace");
    Typed pipe = ward.as("lab", "pipe");
    ask(pipe, "'text':'ready'");
    List<Server> nodes = LocalCluster.open(ward.dir()).nodes();

    nodes.forEach(Server::pause);
    try {
      pipe.input(
          List.of(
              request("send", "file", "'text':'ECG','expiry':2,'file':'%s'".formatted(trace)),
              request("send", "text", "'text':'give','expiry':1")));
      assertThat(answerTo(pipe, "text").path("reason").asText()).isEqualTo("expired");
      // An upload that loses its connection is an error instead.
      assertThat(answerTo(pipe, "file").path("outcome").asText()).isNotEqualTo("saved");
    } finally {
      nodes.forEach(Server::resume);
    }

    ask(pipe, "'text':'after'");
    assertThat(Ward.texts(ward.read("alice", chat))).containsExactly("ready", "after");
  }

  @Test
  void aLineThatWasOnlyWrittenToTheProgramIsNotSeen() {
    chat = ward.create("alice", "Seen", "lab");
    ward.as("alice", "send", chat, "-").input(List.of("May I?", "STOP")).succeeds();
    ward.as("alice", "rename", chat, "Seen to").succeeds();
    Typed pipe = ward.as("lab", "pipe").input(List.of(request("follow", "f", "'from':0")));
    await().atMost(Typed.PATIENCE).until(() -> pipe.out().contains("STOP"));

    String give = "'text':'give','strict':true";
    assertThat(Stream.of(give, give + ",'reply':1", give + ",'seen':1"))
        .allSatisfy(
            it -> assertThat(ask(pipe, it).path("reason").asText()).isEqualTo("position_taken"));
    assertThat(ask(pipe, give + ",'seen':9").get("event").asText()).isEqualTo("error");
    assertThat(ask(pipe, "'text':'stopped','strict':true,'seen':2").get("index").asLong())
        .isEqualTo(4);
    assertThat(ask(pipe, give + ",'seen':1").path("reason").asText()).isEqualTo("position_taken");
  }

  @Test
  void textIsPostedAsGivenOrNotAtAllAndABadLineStopsNothing() {
    chat = ward.create("lab", "Lines", "alice");
    List<String> texts =
        List.of("0.0005", "'5 \\ud835g'", "'125 µg'", "'" + "x".repeat(1_100_000) + "'", "'2.50'");
    Typed pipe = ward.as("lab", "pipe");
    for (int i = 0; i < texts.size(); i++) {
      pipe.input((request("send", "r" + i, "'text':" + texts.get(i)) + "\n").getBytes(ISO_8859_1));
    }

    assertThat(pipe.succeeds().lines())
        .extracting(it -> it.get("ref").asText() + " " + it.get("event").asText())
        .containsExactly("r0 error", "r1 error", "r2 error", "r3 error", "r4 outcome");
    assertThat(Ward.texts(ward.read("alice", chat))).containsExactly("2.50");
  }

  @Test
  void aProgramWritesToALoginListsItsConversationsAndFollowsThemAll() {
    ward.enroll("porter");
    chat = ward.create("alice", "Beds", "porter");
    ward.as("alice", "send", chat, "-").input(List.of("bed 1", "bed 2")).succeeds();
    String toAlice =
        "{'op':'send','ref':'s','user':'alice','text':'here','id':'%s'}".formatted("ab".repeat(16));
    Typed pipe =
        ward.as("porter", "pipe")
            .input(
                json(
                    "{'op':'follow','all':true,'positions':{'%s':2}}".formatted(chat),
                    toAlice,
                    toAlice,
                    "{'op':'send','ref':'typo','user':'alcie','text':'here'}"));
    await().atMost(Typed.PATIENCE).until(() -> pipe.out().contains("typo"));
    ward.as("clerk", "send", ward.create("clerk", "Linen", "porter"), "sheets").succeeds();
    await().atMost(Typed.PATIENCE).until(() -> events(pipe, "message").size() >= 3);
    pipe.input(json("{'op':'list'}")).succeeds();

    assertThat(Ward.texts(events(pipe, "message")))
        .containsExactlyInAnyOrder("bed 2", "here", "sheets");
    assertThat(events(pipe, "error")).map(it -> it.get("ref").asText()).containsExactly("typo");
    assertThat(events(pipe, "list").getFirst().findValuesAsText("title"))
        .containsExactlyInAnyOrder("Beds", "", "Linen");

    ward.kill("n1", "n2", "n3");
    try {
      JsonNode again = ward.as("porter", "pipe", "--wait=5").input(json(toAlice)).succeeds().line();
      assertThat(again.get("hash"))
          .as("%s", again)
          .isEqualTo(events(pipe, "outcome").getFirst().get("hash"));
    } finally {
      ward.up();
    }
  }

  private static List<String> json(String... requests) {
    return Stream.of(requests).map(it -> it.replace('\'', '"')).toList();
  }

  private static List<JsonNode> events(Typed pipe, String kind) {
    return pipe.lines().stream().filter(it -> it.get("event").asText().equals(kind)).toList();
  }

  @Test
  void anOutageEndsNoFollowAndFailsNoSend() {
    chat = ward.create("alice", "Long", "clerk");
    List<String> history = Ward.numbered("line", 0, 5000);
    ward.as("alice", "send", chat, "-").input(history).succeeds();
    ward.as("alice", "add", chat, "lab").succeeds();
    ward.as("lab", "read", chat, "--last=1").succeeds();
    ward.kill("n1", "n2", "n3");
    Typed reader = ward.as("lab", "read", chat, "--follow", "--json", "--wait=1");
    try {
      await().atMost(Typed.PATIENCE).until(() -> reader.err().contains("lacks entry"));
      String result = request("send", "late", "'text':'K 6.4','feed':true,'expiry':3600");
      Typed pipe = ward.as("alice", "pipe", "--wait=1").input(List.of(result));
      assertThat(pipe.exitsWith(Exit.PENDING).line().path("outcome").asText()).isEqualTo("pending");
    } finally {
      ward.up();
    }
    ward.as("alice", "outbox", chat).succeeds();

    await().atMost(Typed.PATIENCE).until(() -> reader.out().contains("K 6.4"));
    assertThat(Ward.texts(reader.lines())).hasSize(history.size() + 1).containsSequence(history);
  }

  @Test
  void aRepeatInAnOutageGetsNoErrorThoughItNamesARoleAndItsFileHasGone() throws IOException {
    ward.onCluster("authority", "role", "Porter", "--people=alice").succeeds();
    Path file = Files.writeString(folder.resolve("chart"), "chart");
    String call =
        "{'op':'send','role':'Porter','text':'bed 4','file':'chart','id':'%s'}"
            .formatted("cd".repeat(16))
            .replace('\'', '"');
    JsonNode first = ward.as("clerk", "pipe").input(List.of(call)).succeeds().line();
    Files.delete(file);
    ward.kill("n1", "n2", "n3");
    try {
      JsonNode again = ward.as("clerk", "pipe", "--wait=5").input(List.of(call)).succeeds().line();
      assertThat(again.get("hash")).as("%s", again).isNotNull().isEqualTo(first.get("hash"));
    } finally {
      ward.up();
    }
  }

  @Test
  void aRemovalThatWaitsForTheWitnessHoldsUpNoLaterRequest() throws IOException {
    chat = ward.create("alice", "Unwitnessed", "lab,clerk");
    Typed pipe = ward.as("alice", "pipe");
    ask(pipe, "'text':'hello'");
    try (var _ = new WitnessForNodes(ward)) {
      pipe.input(
          List.of(
              request("members", "a", "'remove':['lab']"),
              request("members", "b", "'remove':['clerk']"),
              request("status", "s", "'from':0")));
      assertThat(answerTo(pipe, "s").path("members").toString()).isEqualTo("[\"alice\"]");
    }
  }

  @Test
  void aRevokedPipeSaysSoAndEnds() {
    chat = ward.create("feed", "Revoked", "alice");
    Typed pipe = ward.as("feed", "pipe");
    ask(pipe, "'text':'first','feed':true");

    ward.onCluster("authority", "revoke", "feed", "--leaver").succeeds();

    await().atMost(Typed.PATIENCE).until(() -> pipe.out().contains("has been revoked"));
    pipe.exitsWith(Exit.ERROR);
  }

  @Test
  void thePythonBotNeverPostsAResultAfterItsAmendment() throws IOException {
    chat = ward.create("alice", "Amended", "lab");
    String high = "A1|Bed 9|K 6.4|critical\n";
    String normal = "A1|Bed 9|K 4.1|\n";
    Path results = Files.writeString(folder.resolve("results"), high + normal);
    String[] bot = {"python3", LAB_BOT, chat, results.toString(), "position"};
    Typed reader = ward.as("alice", "read", chat, "--follow", "--json");
    Typed running = ward.bot("lab", bot);
    await().atMost(Typed.PATIENCE).until(() -> reader.lines().size() == 2);

    Files.writeString(results, high + "B1|Bed 2|Na 140|\n");
    await().atMost(Typed.PATIENCE).until(() -> reader.out().contains("Na 140"));
    Files.writeString(results, normal, StandardOpenOption.APPEND);
    ward.as("alice", "remove", chat, "lab").succeeds();
    Files.writeString(results, "A1|Bed 9|K 4.0|\n", StandardOpenOption.APPEND);
    await().atMost(Typed.PATIENCE).until(() -> running.err().contains("not_a_member"));
    running.kill();
    ward.as("alice", "add", chat, "lab").succeeds();
    ward.bot("lab", bot);
    await().atMost(Typed.PATIENCE).until(() -> reader.out().contains("K 4.0"));

    assertThat(Ward.texts(reader.lines()))
        .containsExactly(
            "[urgent] A1 Bed 9: K 6.4", "A1 Bed 9: K 4.1", "B1 Bed 2: Na 140", "A1 Bed 9: K 4.0");
  }

  @Test
  void thePythonBotWaitsForAWriterThatStallsBeforeAnAmendment() throws IOException {
    chat = ward.create("alice", "Stalled", "lab");
    String high = "A1|Bed 9|K 6.4|critical\n";
    String normal = "A1|Bed 9|K 4.1|\n";
    Path results = Files.writeString(folder.resolve("stalled"), high + normal);
    Typed reader = ward.as("alice", "read", chat, "--follow", "--json");
    Typed bot = ward.bot("lab", "python3", LAB_BOT, chat, results.toString(), "stalled-position");
    await().atMost(Typed.PATIENCE).until(() -> reader.lines().size() == 2);

    Path anew = folder.resolve("stalled.new");
    try (OutputStream writer = Files.newOutputStream(anew)) {
      writer.write(high.getBytes(ISO_8859_1));
      Files.setLastModifiedTime(anew, FileTime.from(Instant.now().minusSeconds(3600)));
      Files.move(anew, results, StandardCopyOption.ATOMIC_MOVE);
      await()
          .atMost(Typed.PATIENCE)
          .until(() -> bot.err().contains("open for writing") || reader.lines().size() > 2);
      writer.write("A1|Bed 9|K 4.0|\n".getBytes(ISO_8859_1));
    }
    await().atMost(Typed.PATIENCE).until(() -> reader.out().contains("K 4.0"));

    assertThat(Ward.texts(reader.lines()))
        .containsExactly("[urgent] A1 Bed 9: K 6.4", "A1 Bed 9: K 4.1", "A1 Bed 9: K 4.0");
  }

  @Test
  void aRemovalIsSavedWhetherOrNotARivalFirstRemovesWhomItAdds() {
    chat =
        ward.as("alice", "new", "Rivals", "--with=lab,feed,clerk", "--all-admins")
            .succeeds()
            .out()
            .strip();
    Typed rival = ward.as("alice", "pipe");
    Typed pipe = ward.as("lab", "pipe");
    for (int round = 0; round < 10; round++) {
      pipe.input(List.of(request("members", "a" + round, "'add':['feed','clerk'],'admin':true")));
      answerTo(pipe, "a" + round);
      rival.input(List.of(request("members", "b" + round, "'remove':['feed']")));
      pipe.input(List.of(request("members", "c" + round, "'remove':['clerk'],'add':['feed']")));

      assertThat(answerTo(pipe, "c" + round).path("outcome").asText()).isEqualTo("saved");
      answerTo(rival, "b" + round);
    }
  }

  private JsonNode ask(Typed pipe, String fields) {
    String ref = "r" + pipe.lines().size();
    pipe.input(List.of(request("send", ref, fields)));
    return answerTo(pipe, ref);
  }

  private static JsonNode answerTo(Typed pipe, String ref) {
    return await()
        .atMost(Typed.PATIENCE)
        .until(
            () -> pipe.lines().stream().filter(it -> it.path("ref").asText().equals(ref)).toList(),
            answers -> !answers.isEmpty())
        .getFirst();
  }

  private String request(String op, String ref, String fields) {
    return "{'op':'%s','ref':'%s','conversation':'%s',%s}"
        .formatted(op, ref, chat, fields)
        .replace('\'', '"');
  }
}

package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A program that has only HTTP can do all that a pipe can, and is told truly how it ended. */
@Tag("release")
class ServeIT extends SharedWard {
  @BeforeAll
  static void enroll() {
    ward.enroll("alice", "bob", "lab", "desk", "feed", "temp");
  }

  @AfterEach
  void takeEveryoneOffline() {
    ward.killCommands();
  }

  @Test
  void everyOperationInTheDocumentAnswersAsItSays() throws IOException {
    ward.onCluster("authority", "role", "Porter", "--people=alice").succeeds();
    Files.writeString(folder.resolve("staff.csv"), "login,department\nalice,ICU\n");
    ward.as("lab", "notice", "seat", "ICU", "staff.csv", "--department=icu", "--apply").succeeds();
    Served lab = new Served(ward, "lab");
    Served alice = new Served(ward, "alice");
    String in = where(lab.done("found", "'title':'Bed 4','add':['alice']"));
    lab.done("members", in + ",'add':['bob']");
    assertThat(lab.done("status", in).get("members")).hasSize(3);
    assertThat(lab.done("list", "").findValuesAsText("title")).contains("Bed 4");
    assertThat(lab.get("health").text("user")).isEqualTo("lab");

    lab.done("tag", in + ",'patient':'Ann','patient_number':'H1'");
    passAFile(lab, alice, in);
    assertThat(alice.done("mute", in).get("muted").asBoolean()).isTrue();
    takeAlerts(lab, alice, in);
    assertThat(alice.done("unmute", in).get("muted").asBoolean()).isFalse();
    callRoles(lab, alice);
    alice.done(
        "off_duty",
        "'until':'%s','cover':'bob'"
            .formatted(Instant.now().plusSeconds(9000).truncatedTo(ChronoUnit.MINUTES)));
    await()
        .atMost(Typed.PATIENCE)
        .until(() -> lab.done("duty", "'user':'alice'").get("cover").asText().equals("bob"));
    assertThat(alice.done("on_duty", "").get("off_until").isNull()).isTrue();
    assertThat(lab.done("post_notice", "'audience':'ICU','text':'Drill'").get("saved").asInt())
        .isOne();
    alice.done(
        "acknowledge",
        at(alice.eventsUntil("start", it -> says(it, "Drill")).getLast().get("message")));
    assertThat(lab.done("count_notice", "'audience':'ICU'").get("acknowledged").asInt()).isOne();

    lab.pathsDone.addAll(alice.pathsDone);
    assertThat(lab.pathsDone).containsAll(lab.document.get("paths")::fieldNames);
  }

  private static void passAFile(Served lab, Served alice, String in) {
    byte[] trace = new byte[3 << 20];
    new Random(1).nextBytes(trace);
    String data = Base64.getEncoder().encodeToString(trace);
    String send = in + ",'text':'ECG µ','mention':['alice'],'file_name':'a.pdf','file_data':'%s'";
    Served.Answer sent = lab.settle("send", "ecg", send.formatted(data));
    assertThat(lab.settle("send", "ecg", send.formatted(data))).isEqualTo(sent);
    assertThat(lab.settle("send", "ecg", send.formatted("AAAA")).brief())
        .isEqualTo("422 key_reused");

    JsonNode message = alice.eventsUntil("start", it -> says(it, "ECG µ")).getLast().get("message");
    assertThat(message.get("patient_number").asText()).isEqualTo("H1");
    assertThat(alice.done("save", at(message)).get("file_data").asText().equals(data)).isTrue();
    lab.done("withdraw", at(message));
    assertThat(alice.settle("save", "", at(message)).text("text")).contains("withdrawn");
  }

  private static void takeAlerts(Served lab, Served alice, String in) {
    String first = at(lab.done("send", in + ",'text':'K 6.4','alert':true,'then':'Porter'"));
    assertThat(lab.done("reached", first).findValuesAsText("user")).contains("alice", "bob");
    assertThat(alice.done("take", first).get("mine").asBoolean()).isTrue();
    lab.eventsUntil("start", it -> it.at("/alert/taken_by").asText().equals("alice"));
    assertThat(alice.done("give_back", first).get("given_back_by").asText()).isEqualTo("alice");
    assertThat(alice.settle("call_off", "", first).brief()).isEqualTo("422 not_done");
    assertThat(lab.done("call_off", first).get("stage").asText()).isEqualTo("called_off");
    assertThat(alice.done("alert", first).get("stage").asText()).isEqualTo("called_off");
  }

  private static void callRoles(Served lab, Served alice) {
    lab.done("send", "'role':'Porter','text':'a bed, please'");
    String call = "'roles':['Porter'],'text':'arrest'";
    lab.settle("team_call", "arrest", call);
    alice.done(
        "acknowledge",
        at(alice.eventsUntil("start", it -> says(it, "arrest")).getLast().get("message")));
    await()
        .atMost(Typed.PATIENCE)
        .until(
            () -> lab.post("team_call", "arrest", call).body().at("/roles/0/coming").size() == 1);
    assertThat(lab.settle("team_call", "arrest", call.replace("arrest", "fire")).status())
        .isEqualTo(422);
  }

  @Test
  void aKeyNamesOneRequestThroughARestart() throws IOException {
    String chat = ward.create("desk", "Keys", "alice");
    String in = "'conversation':'" + chat + "'";
    String other = "'conversation':'" + ward.create("desk", "Other", "alice") + "'";
    Served desk = new Served(ward, "desk");
    Served.Answer first = desk.settle("send", "order 1", in + ",'text':'5 mg'");
    desk.process.kill();
    desk.start();

    assertThat(desk.settle("send", "order 1", "'text':'5 mg','reply':null," + in)).isEqualTo(first);
    assertThat(
            Stream.of(
                desk.settle("send", "order 1", in + ",'text':'50 mg'"),
                desk.settle("send", "order 1", other + ",'text':'5 mg'"),
                desk.settle("send", "order 1", in + ",'text':'5 mg','expiry':9"),
                desk.settle("found", "order 1", "'title':'5 mg'")))
        .map(Served.Answer::brief)
        .containsOnly("422 key_reused");
    assertThat(Ward.texts(ward.read("alice", chat))).containsExactly("5 mg");
  }

  @Test
  void aMessageIsRefusedUnderAPatientWhomTheProgramWasNotToldOf() throws IOException {
    String bed = ward.create("alice", "Bed 9", "desk");
    String in = "'conversation':'" + bed + "'";
    ward.as("alice", "tag", bed, "--patient=Ann", "--patient-number=H1").succeeds();
    ward.as("alice", "send", bed, "May I give it?").succeeds();
    Served desk = new Served(ward, "desk");
    JsonNode asked = desk.eventsUntil("start", it -> says(it, "May I give it?")).getLast();
    String seen = ",'seen':" + asked.at("/message/index");
    desk.done("send", in + ",'text':'yes','strict':true,'reply':" + asked.at("/message/index"));
    ward.as("alice", "tag", bed, "--patient=Bob", "--patient-number=H2").succeeds();
    desk.done("status", in);

    assertThat(desk.settle("send", "more", in + ",'text':'and more'" + seen).brief())
        .isEqualTo("409 patient_changed");
  }

  @Test
  void whatIsWrongIsNamedAndNothingIsSent() throws IOException {
    String chat = ward.create("desk", "Slips", "alice");
    String in = "'conversation':'" + chat + "',";
    Served desk = new Served(ward, "desk");
    String reader = "r".repeat(32);
    Files.writeString(desk.tokens, "# Audit\r\n" + reader + " read\r\n", StandardOpenOption.APPEND);
    HttpRequest.Builder asReader =
        desk.request("send", "k", in + "'text':'a'").setHeader("Authorization", "Bearer " + reader);
    await()
        .atMost(Typed.PATIENCE)
        .until(() -> desk.send(asReader).brief().equals("403 lacks_scope"));
    Map<String, String> slips =
        Map.of(
            "'text':2.50",
            "wrong type",
            "'text':'a','file':'%s'".formatted(desk.tokens),
            "no field \"file\"",
            "'text':'a','text':'b'",
            "each field once",
            "'urgent':true",
            "lacks \"text\"",
            "'text':'a','file_name':'a','file_data':'*'",
            "not base64",
            "'text':'a','file_name':'a'",
            "go together",
            "'text':'a','expiry':0",
            "1 second");

    slips.forEach(
        (fields, cause) -> {
          Served.Answer answer = desk.post("send", fields, in + fields);
          assertThat(answer.brief()).as(fields).isEqualTo("400 bad_request");
          assertThat(answer.text("text")).contains(cause);
        });
    String wordy = in + "'text':'" + "x".repeat(140_000) + "'";
    String huge = in + "'text':'a','file_name':'a','file_data':'" + "A".repeat(35_000_000) + "'";
    byte[] latin = ("{" + in + "'text':'µg'}").replace('\'', '"').getBytes(ISO_8859_1);
    assertThat(
            Stream.of(
                desk.send(desk.request("health").setHeader("Authorization", "Bearer no")),
                desk.post("send", "", in + "'text':'a'"),
                desk.post("send", "long", wordy),
                desk.post("send", "huge", huge),
                desk.send(
                    desk.request("send", "l", "")
                        .POST(HttpRequest.BodyPublishers.ofByteArray(latin))),
                desk.post("save", "", in + "'index':1,'file':'copy'"),
                desk.post("follow", "", ""),
                desk.get("send"),
                desk.get("events"),
                desk.get("events?after=start&limit=0"),
                desk.get("events?after=" + "01".repeat(20))))
        .map(Served.Answer::brief)
        .containsExactly(
            "401 bad_token",
            "400 bad_request",
            "400 bad_request",
            "413 too_large",
            "400 bad_request",
            "400 bad_request",
            "404 no_such_path",
            "405 wrong_method",
            "400 bad_request",
            "400 bad_request",
            "410 unknown_position");
    assertThat(answerToAHead(desk, "Content-Length: 40000000")).contains("413");
    assertThat(ward.read("alice", chat)).isEmpty();
  }

  /** No body follows. */
  private static String answerToAHead(Served served, String header) throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), URI.create(served.url).getPort())) {
      socket.setSoTimeout((int) Typed.PATIENCE.toMillis());
      String head = "POST /v1/send HTTP/1.1\r\nAuthorization: Bearer " + Served.TOKEN + "\r\n";
      socket.getOutputStream().write((head + header + "\r\n\r\n").getBytes(ISO_8859_1));
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1))
          .readLine();
    }
  }

  @Test
  void withACertificateItServesHttpsToTheTokenThatItMade() throws IOException {
    run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key -out pem");
    Typed serve =
        ward.as(
            "desk",
            "serve",
            "--port=0",
            "--tokens=made",
            "--tls-certificate=pem",
            "--tls-key=key",
            "--json");
    await().atMost(Typed.PATIENCE).until(() -> !serve.lines().isEmpty());
    List<String> line =
        Splitter.on(' ').splitToList(Files.readString(folder.resolve("made")).strip());

    assertThat(line).endsWith("read", "send", "manage");
    assertThat(
            run(
                "curl -sSf --cacert pem --noproxy * --oauth2-bearer %s %s/v1/health"
                    .formatted(line.getFirst(), serve.line().get("url").asText())))
        .contains("\"desk\"");
  }

  private static String run(String line) {
    ProcessBuilder command = new ProcessBuilder(Splitter.on(' ').splitToList(line));
    return new Typed(command.directory(folder.toFile()), folder).succeeds().out();
  }

  @Test
  void anOutageFailsNothing() throws IOException {
    String chat = ward.create("feed", "Outage", "alice");
    String in = "'conversation':'" + chat + "'";
    String result = in + ",'text':'K 6.4','expiry':3600";
    Served feed = new Served(ward, "feed", "--wait=2");
    feed.done("send", in + ",'text':'before'");
    ward.onCluster("cluster", "stop", "authority").succeeds();
    ward.kill("n1", "n2", "n3");
    try {
      assertThat(feed.post("send", "result", result).brief()).isEqualTo("202");
      assertThat(feed.post("send", "result", result).brief()).isEqualTo("202");
      assertThat(feed.post("send", "result", in + ",'text':'K 4.1','expiry':3600").brief())
          .isEqualTo("422 key_reused");
      assertThat(
              Stream.of(
                  feed.post("status", "", in),
                  feed.post("mute", "", in),
                  feed.post("team_call", "call", "'roles':['Nobody'],'text':'help'")))
          .map(Served.Answer::brief)
          .containsOnly("503 no_answer");
      assertThat(feed.eventsUntil("start", it -> says(it, "before"))).isNotEmpty();
      feed.process.kill();
      feed.start();
      assertThat(feed.get("health").text("online")).isEqualTo("false");
    } finally {
      ward.up();
    }

    assertThat(feed.settle("send", "result", result).text("index")).isEqualTo("2");
    assertThat(Ward.texts(ward.read("alice", chat))).containsExactly("before", "K 6.4");
  }

  @Test
  void aRemovedBotIsToldAndALeaverStopsServing() throws IOException {
    String chat = ward.create("alice", "Agency", "temp");
    Served temp = new Served(ward, "temp");
    temp.done("send", "'conversation':'" + chat + "','text':'here'");
    ward.as("alice", "remove", chat, "temp").succeeds();

    temp.eventsUntil("start", it -> it.path("kind").asText().equals("not_a_member"));
    assertThat(temp.settle("send", "late", "'conversation':'" + chat + "','text':'still'").brief())
        .isEqualTo("409 not_a_member");
    ward.onCluster("authority", "revoke", "temp", "--leaver").succeeds();
    assertThat(temp.process.exitsWith(Exit.ERROR).err()).contains("has been revoked");
  }

  @Test
  void aPipeGivesBackAndCallsOffAlertsAndResumesFromAPositionOfHttp() throws IOException {
    String chat = ward.create("feed", "Bells", "bob");
    String alert = "'conversation':'" + chat + "','index':1";
    Served feed = new Served(ward, "feed");
    feed.done("send", "'conversation':'" + chat + "','text':'Bed 2','alert':true");
    String position =
        feed.eventsUntil("start", it -> says(it, "Bed 2")).getLast().get("position").asText();
    feed.process.kill();

    assertThat(piped("bob", "give_back", alert).path("text").asText()).contains("do not have");
    assertThat(piped("bob", "take", alert).path("mine").asBoolean()).isTrue();
    assertThat(piped("feed", "call_off", alert).path("stage").asText()).isEqualTo("taken");
    assertThat(piped("bob", "give_back", alert).path("stage").asText()).isEqualTo("calling");
    assertThat(piped("bob", "give_back", alert).path("given_back_by").asText()).isEqualTo("bob");
    assertThat(piped("bob", "call_off", alert).path("text").asText()).contains("only its sender");
    assertThat(piped("feed", "call_off", alert).path("stage").asText()).isEqualTo("called_off");
    assertThat(piped("bob", "take", alert).path("mine").asBoolean(true)).isFalse();

    Typed pipe =
        ward.as("feed", "pipe").input(line("follow", "'all':true,'position':'" + position + "'"));
    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(pipe.lines())
                    .filteredOn(
                        it -> it.has("position") && it.get("conversation").asText().equals(chat))
                    .map(it -> it.path("kind").asText())
                    .containsExactly("taken", "given_back", "acknowledgement"));
  }

  private static JsonNode piped(String device, String op, String fields) {
    return ward.as(device, "pipe").input(line(op, fields)).succeeds().lines().stream()
        .filter(it -> it.hasNonNull("ref"))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> line(String op, String fields) {
    return List.of("{'op':'%s','ref':'r',%s}".formatted(op, fields).replace('\'', '"'));
  }

  private static boolean says(JsonNode event, String words) {
    return event.at("/message/body").asText().equals(words);
  }

  private static String where(JsonNode answer) {
    return "'conversation':" + answer.get("conversation");
  }

  private static String at(JsonNode message) {
    return where(message) + ",'index':" + message.get("index");
  }
}

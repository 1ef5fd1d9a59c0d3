package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Results from python-hl7's client, and over TLS from OpenSSL's, reach a ward. */
@Tag("release")
class Hl7IT extends SharedWard {
  private static final String POTASSIUM = "OBX|1|NM|K^Potassium||6.4|mmol/L||HH|||F";
  private static final String SODIUM = "OBX|2|NM|NA^Sodium||139|mmol/L|||||F";
  private static final String CORRECTION = "OBX|1|NM|K^Potassium||4.1|mmol/L|||||C";

  private String title;
  private String chat;
  private Hl7Listener listener;

  @BeforeAll
  static void enroll() {
    ward.enroll("alice", "lab");
  }

  @BeforeEach
  void found(TestInfo test) {
    title = test.getTestMethod().orElseThrow().getName();
    chat = ward.create("alice", title, "lab");
  }

  @AfterEach
  void stopListening() {
    ward.killCommands();
  }

  @Test
  void aCriticalResultCallsOnceThroughACrashAndItsCorrectionMarksItInEveryReader() {
    listen("--to", chat);
    String first = result("1", "7N", POTASSIUM, SODIUM);
    assertThat(send(first)).contains("MSA|AA|1");
    listener.close();
    listen("--to", chat);
    assertThat(send(first)).contains("MSA|AA|1");
    assertThat(send(result("1", "7N", SODIUM))).contains("MSA|AE|1|its control id was used");
    assertThat(send(result("2", "7N", CORRECTION))).contains("MSA|AA|2");
    assertThat(send(first)).contains("MSA|AA|1");

    List<JsonNode> read = ward.read("alice", chat);
    assertThat(read).hasSize(2);
    assertThat(read)
        .allMatch(it -> it.get("urgent").asBoolean() && it.get("corrected_by").isNull());
    assertThat(read.getFirst().get("body").asText()).contains("Potassium: 6.4", "Sodium: 139");
    assertThat(read.getLast().get("body").asText())
        .containsSubsequence("CORRECTED", "Potassium: 4.1");
    assertThat(read).map(Hl7IT::marksOn).containsExactly("corrected #2", "final #1");
    String mark = "The laboratory sent a CORRECTED report at 2027-01-08 09:15: see #2";
    assertThat(ward.as("alice", "read", chat).succeeds().out()).containsSubsequence(mark, "6.4");
    Typed pipe =
        ward.as("alice", "pipe")
            .input(List.of("{\"op\":\"follow\",\"conversation\":\"" + chat + "\",\"from\":0}"));
    await().atMost(Typed.PATIENCE).until(() -> pipe.out().contains("4.1"));
    assertThat(pipe.lines())
        .filteredOn(it -> it.has("body") && it.get("conversation").asText().equals(chat))
        .map(Hl7IT::marksOn)
        .containsExactly("corrected #2", "final #1");
    assertThat(listener.command.out() + listener.command.err())
        .doesNotContain("Okafor", "Potassium");
  }

  @Test
  void aCriticalResultIsTakenThroughAPipeAndItsTakerMustAnswerItsCorrection() {
    listen("--to", chat);
    send(result("1", "7N", POTASSIUM));
    String take = "{\"op\":\"take\",\"conversation\":\"%s\",\"index\":1}".formatted(chat);

    Typed pipe = ward.as("alice", "pipe").input(List.of(take));
    assertThat(pipe.succeeds().line().get("mine").asBoolean()).isTrue();
    Typed asking = ward.as("alice", "pipe").input(List.of(take.replace("take", "alert")));
    assertThat(asking.succeeds().line().get("taken_by").asText()).isEqualTo("alice");

    await()
        .atMost(Typed.PATIENCE)
        .until(() -> listener.command.out().contains("\"taken_by\":\"alice\""));
    send(result("2", "7N", CORRECTION));
    assertThat(ward.as("alice", "read", chat).succeeds().out())
        .containsSubsequence(
            "taken by alice", "NOT TAKEN yet; not acknowledged by alice, who took it before");
    listener.close();
    listen("--to", chat, "--everyone");
    send(result("3", "7N", POTASSIUM));
    JsonNode last = ward.read("alice", chat).getLast();
    assertThat(last.get("urgent").asBoolean()).isTrue();
    assertThat(last.has("alert")).isFalse();
  }

  @Test
  void eachReportOfAnOrderIsMarkedWithAllTheOthers() {
    listen("--to", chat);
    send(result("1", "7N", SODIUM.replace("|F", "|P")));
    send(result("2", "7N", SODIUM, POTASSIUM));
    send(result("3", "7N", SODIUM));

    List<JsonNode> read = ward.read("alice", chat);
    assertThat(read)
        .map(it -> it.get("urgent") + " " + marksOn(it))
        .containsExactly(
            "false final #3, final #2",
            "true final #3, preliminary #1",
            "true final #2, preliminary #1");
  }

  @Test
  void resultsGoByWardAndACorrectionReachesBothWardsOfAPatientWhoMoved() throws IOException {
    ward.onCluster("authority", "role", "ICU registrar", "--people=alice").succeeds();
    Path routes = Files.writeString(folder.resolve("routes"), "[wards]\n7N = '" + chat + "'\n");
    listen("--routes", routes.toString());
    assertThat(send(result("1", "7n", POTASSIUM))).contains("MSA|AA|1");
    String moved = result("2", "ICU", CORRECTION);
    assertThat(send(moved)).contains("MSA|AE|2|there is no route for the ward ICU");

    Files.writeString(routes, "ICU = 'ICU registrar'\n", StandardOpenOption.APPEND);
    assertThat(send(moved)).contains("MSA|AA|2");

    assertThat(ward.read("alice", chat))
        .map(Hl7IT::marksOn)
        .containsExactly("corrected #2", "final #1");
    assertThat(ward.read("alice", "ICU registrar"))
        .map(Hl7IT::marksOn)
        .containsExactly("final #null");
    assertThat(Ward.texts(ward.read("alice", "ICU registrar")))
        .singleElement()
        .asString()
        .contains("Potassium: 4.1");
  }

  @Test
  void nothingIsAcceptedWithoutAReceiptNorPostedTwiceAfterTheOutage() {
    ward.as("lab", "read", chat).succeeds();
    ward.kill("n1", "n2", "n3");
    List<String> both = List.of(result("1", "7N", POTASSIUM), result("2", "7N", CORRECTION));
    try {
      listen("--to", chat, "--wait=2");
      assertThat(send(both.getFirst())).contains("MSA|AR|1");
      assertThat(send(both.getLast())).contains("MSA|AR|2");
    } finally {
      ward.up();
    }

    both.forEach(it -> await().atMost(Typed.PATIENCE).until(() -> send(it).contains("MSA|AA")));
    assertThat(ward.read("alice", chat))
        .map(Hl7IT::marksOn)
        .containsExactly("corrected #2", "final #1");
  }

  @Test
  void resultsFollowATitleToAnotherWardAndAWithdrawnOneStaysOut() {
    ward.as("alice", "send", chat, "Welcome").succeeds();
    ward.as("lab", "read", chat).succeeds();
    listen("--to", title);
    assertThat(send(result("1", "7N", SODIUM.replace("|F", "|P")))).contains("MSA|AA|1");
    ward.as("lab", "withdraw", chat, "2").succeeds();
    ward.as("alice", "rename", chat, "Closed").succeeds();
    String present = ward.create("lab", title, "alice");
    ward.as("lab", "read", chat).succeeds();

    assertThat(send(result("2", "7N", POTASSIUM))).contains("MSA|AA|2");

    assertThat(Ward.texts(ward.read("alice", chat))).noneMatch(it -> it.contains("Okafor"));
    assertThat(Ward.texts(ward.read("alice", present))).singleElement().asString().contains("6.4");
  }

  @Test
  void aWardThatIsTaggedWithAPatientGetsEachResultUnderItsOwn() {
    ward.as("alice", "send", chat, "Welcome").succeeds();
    ward.as("lab", "read", chat).succeeds();
    listen("--to", title);
    assertThat(send(result("1", "7N", POTASSIUM))).contains("MSA|AA|1");
    ward.as("alice", "tag", chat, "--patient=Jane Doe", "--patient-number=4711").succeeds();
    ward.as("lab", "read", chat).succeeds();

    assertThat(send(result("2", "7N", CORRECTION))).contains("MSA|AA|2");
    listener.close();
    listen("--to", title);
    assertThat(send(result("3", "7N", SODIUM).replace("H123", "H9"))).contains("MSA|AA|3");

    assertThat(ward.read("alice", chat).stream().skip(2))
        .map(it -> it.path("patient").asText() + " " + it.path("patient_number").asText())
        .containsExactly("Okafor, Ada H123", "Okafor, Ada H9");
  }

  @Test
  void aCorrectionMarksWhatWasPostedSinceTheFolderWasCopied() {
    ward.as("lab", "read", chat).succeeds();
    String home = ward.home("lab").toString();
    run("cp", "-a", home, home + ".copy");
    listen("--to", chat);
    assertThat(send(result("1", "7N", POTASSIUM).replace("A1002", "B7"))).contains("MSA|AA|1");
    listener.close();
    run("rm", "-r", home);
    run("mv", home + ".copy", home);
    listen("--to", chat);

    assertThat(send(result("2", "7N", CORRECTION).replace("A1002", "B7"))).contains("MSA|AA|2");

    assertThat(ward.read("alice", chat))
        .map(Hl7IT::marksOn)
        .containsExactly("corrected #2", "final #1");
  }

  @Test
  void aResultForARoleThatHasEndedIsAnError() {
    ward.onCluster("authority", "role", "Renal registrar", "--people=alice").succeeds();
    listen("--to", "Renal registrar");
    assertThat(send(result("1", "7N", SODIUM))).contains("MSA|AA|1");
    String call = ward.read("alice", "Renal registrar").getFirst().get("conversation").asText();
    ward.onCluster("authority", "role", "Renal registrar", "--end").succeeds();
    await()
        .atMost(Typed.PATIENCE)
        .pollInSameThread()
        .until(
            () ->
                !ward.as("lab", "status", call, "--json")
                    .succeeds()
                    .line()
                    .get("members")
                    .toString()
                    .contains("alice"));

    assertThat(send(result("2", "7N", POTASSIUM))).contains("MSA|AE|2");
  }

  @Test
  void overTlsOnlyAListedSenderIsHeard() {
    listenOverTls();

    var _ = sendOverTls("stranger", result("1", "7N", POTASSIUM)).exitStatus();
    Typed sender = sendOverTls("sender", result("2", "7N", SODIUM));

    await().atMost(Typed.PATIENCE).until(() -> sender.out().contains("MSA|AA|2"));
    assertThat(Ward.texts(ward.read("alice", chat))).singleElement().asString().contains("Sodium");
  }

  @Test
  void renewedCertificatesAreUsedWithNoRestart() {
    listenOverTls();

    List.of("server", "sender").forEach(Hl7IT::certify);
    Typed sender = sendOverTls("sender", result("1", "7N", SODIUM));

    await()
        .atMost(Typed.PATIENCE)
        .until(() -> sender.out().contains("MSA") || sender.err().contains("error"));
    assertThat(sender.out()).as(sender.err()).contains("MSA|AA|1");
  }

  /** Each other report's status and index. */
  static String marksOn(JsonNode message) {
    return message
        .path("other_reports")
        .valueStream()
        .map(it -> it.get("status").asText() + " #" + it.get("index"))
        .collect(Collectors.joining(", "));
  }

  private void listenOverTls() {
    List.of("server", "sender", "stranger").forEach(Hl7IT::certify);
    listen(
        "--to=" + chat,
        "--tls-certificate=server.pem",
        "--tls-key=server.key",
        "--tls-senders=sender.pem");
  }

  private static void certify(String name) {
    openssl(
            "req -x509 -newkey rsa:2048 -nodes -subj /CN=%1$s -keyout %1$s.key -out %1$s.pem"
                .formatted(name))
        .succeeds();
  }

  private void listen(String... options) {
    listener = new Hl7Listener(ward, folder, options);
  }

  private String result(String controlId, String wardCode, String... observations) {
    return """
        MSH|^~\\&|%s|LARK|CHAT|LARK|202701080915||ORU^R01|%s|P|2.5.1
        PID|1||H123||Okafor^Ada
        PV1|1|I|%s^12
        OBR|1||A1002|UE^Electrolytes
        %s
        """
        .formatted(title, controlId, wardCode, String.join("\n", observations))
        .replace('\n', '\r');
  }

  private String send(String message) {
    return listener.send(message);
  }

  private Typed sendOverTls(String as, String message) {
    return openssl(
            "s_client -quiet -tls1_2 -CAfile server.pem -verify_return_error -connect 127.0.0.1:%d -cert %s.pem -key %s.key"
                .formatted(listener.port, as, as))
        .input(("\u000b" + message + "\u001c\r").getBytes(UTF_8));
  }

  private static void run(String... command) {
    new Typed(new ProcessBuilder(command), folder).succeeds();
  }

  private static Typed openssl(String words) {
    List<String> command = Splitter.on(' ').splitToList("openssl " + words);
    return new Typed(new ProcessBuilder(command).directory(folder.toFile()), folder);
  }
}

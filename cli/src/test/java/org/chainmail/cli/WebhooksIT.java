package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.wire.http.WebhookSecret;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each message is saved once, and each event is received, whatever stops meanwhile. */
@Tag("release")
class WebhooksIT {
  private static final Path JARS =
      Path.of(System.getProperty("release"), "../../../client-generator").normalize();
  private static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");
  private static final int KILLS = 3;

  /** Until the file "stop" appears, it sends one numbered line after another. */
  private static final String CURL =
      """
      n=0
      until [ -e stop ]; do
        until [ "$(curl -s --noproxy '*' -o answer -w '%{http_code}' --oauth2-bearer "$2" "$1/v1/send" \\
          -H "Idempotency-Key: curl $n" -d '{"conversation":"'$3'","text":"curl '$n'"}')" = 200 ]; do sleep 0.1; done
        echo "curl $n"
        n=$((n + 1))
      done
      """;

  /** The same from eight threads. At the end it reads every event, and one file. */
  private static final String CLIENT =
      """
      import org.openapitools.client.*;
      import org.openapitools.client.api.ChainmailApi;
      import org.openapitools.client.model.*;

      void main(String[] args) throws Exception {
        ApiClient client = new ApiClient();
        client.updateBaseUri(args[0]);
        client.setRequestInterceptor(it -> it.header("Authorization", "Bearer " + args[1]));
        ChainmailApi api = new ChainmailApi(client);
        try (var threads = Executors.newFixedThreadPool(8)) {
          for (int t = 0; t < 8; t++) {
            String name = "client" + t;
            threads.submit(() -> {
              for (int n = 0; !Files.exists(Path.of("stop")); n++) {
                SendRequest request = new SendRequest().conversation(args[2]).text(name + " " + n);
                if (n % 20 == 3) request.fileName("a.bin").fileData(new byte[] {1, 2, 3});
                while (!isSaved(api, request)) Thread.sleep(100);
                IO.println(request.getText());
                Thread.sleep(50);
              }
              return null;
            });
          }
        }
        List<Message> all = new ArrayList<>();
        for (Events page = api.events("start", 100, 0); !page.getEvents().isEmpty();
            page = api.events(page.getPosition(), 100, 0)) {
          page.getEvents().stream().map(Event::getMessage).filter(Objects::nonNull).forEach(all::add);
        }
        Message last = all.stream().filter(it -> it.getFile() != null).toList().getLast();
        byte[] file = api.save(new SaveRequest().conversation(args[2]).index(last.getIndex())).getFileData();
        long own = all.stream().filter(it -> it.getBody().startsWith("client")).count();
        System.err.println(own + " events, and " + Arrays.toString(file));
      }

      boolean isSaved(ChainmailApi api, SendRequest request) {
        try {
          return api.send(request.getText(), request).getOutcome().equals("saved");
        } catch (ApiException e) {
          if (e.getCode() > 0 && e.getCode() < 500) {
            e.printStackTrace();
            System.exit(1);
          }
          return false;
        }
      }
      """;

  @TempDir Path folder;
  private Ward ward;
  private WebhookReceiver receiver;
  private Served bot;
  private final List<Typed> tools = new ArrayList<>();

  @BeforeEach
  void begin() throws IOException {
    ward = new Ward(folder);
    ward.up("--nodes=1");
    ward.enroll("ada", "bot");
    receiver = new WebhookReceiver(folder.resolve("secret"));
    bot = new Served(ward, "bot", receiver.options());
  }

  @AfterEach
  void end() throws IOException {
    tools.forEach(Typed::kill);
    receiver.close();
    ward.close();
  }

  @Test
  void aGeneratedClientAndCurlSendThroughKills() throws IOException {
    String first = ward.create("bot", "Generated", "ada");
    String second = ward.create("bot", "Curl", "ada");
    Typed client = startGeneratedClient(first);
    Typed curl = run("sh", "-c", CURL, "sh", bot.url, Served.TOKEN, second);
    for (int kill = 0; kill <= KILLS; kill++) {
      long byClient = client.out().lines().count();
      long byCurl = curl.out().lines().count();
      await()
          .atMost(Typed.PATIENCE)
          .untilAsserted(
              () -> {
                assertThat(client.out().lines().count())
                    .as(client.err())
                    .isGreaterThan(byClient + 40);
                assertThat(curl.out().lines().count()).isGreaterThan(byCurl + 3);
              });
      if (kill < KILLS) {
        bot.process.kill();
        bot.start();
      }
      if (kill == 0) {
        receiver.close();
      } else if (kill == 2) {
        receiver.open();
      }
    }
    Files.createFile(folder.resolve("stop"));

    List<String> fromClient = client.succeeds().out().lines().toList();
    List<String> fromCurl = curl.succeeds().out().lines().toList();
    assertThat(client.err()).contains(fromClient.size() + " events, and [1, 2, 3]");
    assertThat(bodies(first)).containsExactlyInAnyOrderElementsOf(fromClient);
    assertThat(bodies(second)).isEqualTo(fromCurl);
    receiver.awaitBodies(fromClient);
    receiver.awaitBodies(fromCurl);
    assertThat(receiver.bodies())
        .filteredOn(it -> it.startsWith("client"))
        .isEqualTo(bodies(first));
    assertThat(receiver.bodies()).filteredOn(it -> it.startsWith("curl")).isEqualTo(fromCurl);
    receiver.events().forEach(it -> bot.assertFits(it, "Event"));
  }

  private Typed startGeneratedClient(String conversation) throws IOException {
    Files.writeString(folder.resolve("api.json"), bot.document.toString());
    run(
            JAVA.toString(),
            "-XX:TieredStopAtLevel=1",
            "-jar",
            JARS.resolve("openapi-generator-cli.jar").toString(),
            "generate",
            "--input-spec=api.json",
            "--generator-name=java",
            "--library=native",
            "--output=generated",
            "--additional-properties=openApiNullable=false,useJakartaEe=true")
        .succeeds();
    Path source = Files.writeString(folder.resolve("generated/src/main/java/Client.java"), CLIENT);
    return run(
        JAVA.toString(),
        "-XX:TieredStopAtLevel=1",
        "-cp",
        JARS + "/*",
        source.toString(),
        bot.url,
        Served.TOKEN,
        conversation);
  }

  private Typed run(String... words) {
    tools.add(new Typed(new ProcessBuilder(words).directory(folder.toFile()), folder));
    return tools.getLast();
  }

  private List<String> bodies(String conversation) {
    return ward.read("ada", conversation).stream().map(it -> it.get("body").asText()).toList();
  }

  @Test
  void anEventThatIsRefusedIsKeptAndARestoreKeepsTheOrder() throws IOException {
    String chat = ward.create("ada", "Ward 7", "bot");
    ward.as("ada", "send", chat, "first").succeeds();
    receiver.awaitBodies(List.of("first"));
    receiver.status = it -> it.at("/message/body").asText().equals("second") ? 500 : 204;
    ward.as("ada", "send", chat, "-").input(List.of("second", "third")).succeeds();
    awaitProblem("it answered 500");
    ward.onCluster("cluster", "backup", "n1", "backup").succeeds();
    Served.Answer lost = bot.settle("send", "lost", "'conversation':'" + chat + "','text':'lost'");
    ward.onCluster("down").succeeds();
    Path data = ward.dir().resolve("n1/data");
    Files.move(data, folder.resolve("n1-lost"));
    Files.move(folder.resolve("backup"), data);
    ward.up("--nodes=1");
    ward.onCluster("cluster", "resume").succeeds();
    JsonNode after = bot.done("send", "'conversation':'" + chat + "','text':'after','expiry':900");
    assertThat(receiver.bodies()).containsExactly("first");
    bot.process.kill();
    Files.writeString(
        folder.resolve("secret"), WebhookSecret.generate(), StandardOpenOption.APPEND);
    receiver.status = _ -> 204;

    bot.start();

    receiver.awaitBodies(List.of("after"));
    assertThat(receiver.bodies()).containsExactly("first", "second", "third", "lost", "after");
    assertThat(receiver.events())
        .anyMatch(it -> after.get("conversation").equals(it.get("successor")))
        .allSatisfy(it -> bot.assertFits(it, "Event"));
    assertThat(receiver.all()).filteredOn(it -> it.toString().contains("\"first\"")).hasSize(1);
    assertThat(
            bot.settle("send", "lost", "'conversation':'" + chat + "','text':'lost'").text("hash"))
        .isEqualTo(lost.text("hash"));
    receiver.status = _ -> 410;
    ward.as("ada", "send", "Ward 7", "unwanted").succeeds();
    awaitProblem("it answered 410");
  }

  private void awaitProblem(String words) {
    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(() -> assertThat(bot.get("health").text("webhook_problem")).contains(words));
  }
}

package org.chainmail.lab.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.chainmail.app.AppServer;
import org.chainmail.client.Device;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The page's calls about people and about the device, without a browser. */
class DeviceCallsTest extends HospitalTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient http = HttpClient.newHttpClient();

  @AfterEach
  void closeClient() {
    http.shutdownNow();
  }

  @Test
  void conversationsAreNotDoubledAndPickersLeaveOutMembers() throws Exception {
    Clinician me = enrol("calls.me", "Una Pickering");
    enrol("calls.a", "Hélène O’Pickering");
    enrol("calls.b", "Helene O'Pickering");
    URI app = me.link();
    String ward = "{'title':'Ward 7','members':['calls.a']}";
    String id = json(post(app, "conversations", ward)).asText();

    assertThat(post(app, "conversations", ward).statusCode()).isEqualTo(428);
    assertThat(json(post(app, "conversations", ward.replace("}", ",'again':true}"))).asText())
        .isNotEqualTo(id);
    String chat = "{'title':'','members':['calls.b']}";
    assertThat(json(post(app, "conversations", chat)))
        .isEqualTo(json(post(app, "conversations", chat)));
    assertThat(post(app, "conversations", "{'title':'','members':['calls.me']}").statusCode())
        .isEqualTo(400);
    assertThat(json(get(app, "people?text=pickering&outside=" + id)).findValuesAsText("name"))
        .containsExactly("Helene O'Pickering (calls.b)");
  }

  @Test
  void aDeviceThatStoppedSaysSoAndComesBackUnderTheSameLink() throws Exception {
    Path home = dir.resolve("device");
    provision(home, "calls.stopped", "Stig Stopford");
    try (AppServer server = AppServer.start(Device.at(home), home, 0)) {
      URI app = server.link();
      json(post(app, "passphrase", "{'current':'','next':'set while it runs'}"));

      execute(
          home,
          "CREATE TRIGGER jam BEFORE INSERT ON notes BEGIN SELECT raise(FAIL, 'jammed'); END");
      assertThat(post(app, "dismiss", "{'id':'any'}").statusCode()).isEqualTo(409);
      await()
          .atMost(Chromium.PATIENCE)
          .until(() -> update(app).path("whyOffline").asText().contains("jammed"));
      assertThat(update(app).path("trouble").asText()).isEqualTo("stopped");
      assertThat(json(get(app, "devices")).path("locked").asBoolean()).isTrue();
      execute(home, "DROP TRIGGER jam");

      await().atMost(Chromium.PATIENCE).until(() -> update(app).path("online").asBoolean());
      json(post(app, "conversations", "{'title':'Notes','members':[]}"));
    }
  }

  private static void execute(Path home, String sql) throws SQLException {
    try (var db =
            DriverManager.getConnection(
                "jdbc:sqlite:" + home.resolve("device.db") + "?busy_timeout=60000");
        var statement = db.createStatement()) {
      statement.execute(sql);
    }
  }

  private JsonNode update(URI app) throws Exception {
    try (Stream<String> lines =
        http.send(request(app, "updates").build(), HttpResponse.BodyHandlers.ofLines()).body()) {
      return JSON.readTree(lines.findFirst().orElse("{}"));
    }
  }

  private HttpResponse<String> get(URI app, String call) throws Exception {
    return http.send(request(app, call).build(), HttpResponse.BodyHandlers.ofString());
  }

  private HttpResponse<String> post(URI app, String call, String body) throws Exception {
    return http.send(
        request(app, call)
            .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static HttpRequest.Builder request(URI app, String call) {
    return HttpRequest.newBuilder(app.resolve("/api/" + call))
        .header("Authorization", "Bearer " + app.getFragment().substring("token=".length()));
  }

  private static JsonNode json(HttpResponse<String> answer) throws IOException {
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return JSON.readTree(answer.body());
  }
}

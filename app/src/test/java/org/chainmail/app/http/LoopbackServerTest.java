package org.chainmail.app.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.chainmail.client.primitives.Aead;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoopbackServerTest {

  private static final byte[] RENEWAL_KEY = new byte[Aead.KEY_BYTES];

  private final HttpClient http = HttpClient.newHttpClient();
  private LoopbackServer server;
  private String bearer;

  @BeforeEach
  void start() throws IOException {
    server = new LoopbackServer(0, RENEWAL_KEY);
    server.route("GET secret", (_, reply) -> reply.answer("stop dose"));
    server.route(
        "POST notes/{id}/echo",
        (request, reply) -> reply.answer(request.id() + request.json().text("text")));
    server.start((_, reply) -> reply.part(new byte[10], reply::abort));
    bearer = "Bearer " + server.link().getFragment().substring("token=".length());
  }

  @AfterEach
  void stop() {
    server.close();
    http.close();
  }

  @Test
  void onlyTheLinksTokenOpensACall() throws Exception {
    assertThat(send(to("/api/secret").header("Authorization", bearer)).body())
        .contains("stop dose");
    assertThat(send(to("/api/secret")).statusCode()).isEqualTo(401);
    assertThat(send(to("/api/secret").header("Authorization", bearer + "x")).statusCode())
        .isEqualTo(401);
  }

  @Test
  void theTokenIsRenewedOnlyForAHolderOfTheKeyAndForItsOwnChallenge() throws Exception {
    byte[] box =
        http.send(to("/token-renewal?challenge=a").build(), HttpResponse.BodyHandlers.ofByteArray())
            .body();

    assertThat(Aead.open(RENEWAL_KEY, new byte[] {'a'}, box))
        .map(token -> "Bearer " + new String(token, StandardCharsets.UTF_8))
        .contains(bearer);
    assertThat(Aead.open(RENEWAL_KEY, new byte[] {'b'}, box)).isEmpty();
    assertThat(send(to("/api/renewal-key")).statusCode()).isEqualTo(401);
  }

  @Test
  void anotherOriginIsRefusedEvenWithTheToken() throws Exception {
    HttpResponse<String> answer =
        send(
            to("/api/secret")
                .header("Authorization", bearer)
                .header("Origin", "http://127.0.0.1:1"));
    assertThat(answer.statusCode()).isEqualTo(403);
    assertThat(answer.headers().firstValue("Access-Control-Allow-Origin")).isEmpty();
  }

  @Test
  void anotherHostNameIsRefused() throws IOException {
    assertThat(statusLine("/", "localhost")).contains("200");
    assertThat(statusLine("/", "rebound.invalid")).contains("403");
  }

  @Test
  void nothingButThePageIsServed() throws IOException {
    assertThat(statusLine("/lib/lit-html.js", "localhost")).contains("200");
    assertThat(statusLine("/views/../main.js", "localhost")).contains("404");
    assertThat(statusLine("/../AppServer.class", "localhost")).contains("404");
  }

  @Test
  void thePageMayRunOnlyItsOwnScriptsAndIsNeverCached() throws Exception {
    HttpResponse<String> page = send(to("/"));
    assertThat(page.headers().firstValue("Content-Security-Policy").orElseThrow())
        .contains("default-src 'none'", "script-src 'self';", "frame-ancestors 'none'")
        .doesNotContain("unsafe");
    assertThat(page.headers().firstValue("Cache-Control")).contains("no-store");
  }

  @Test
  void badInputIsNamedButNotQuoted() throws Exception {
    assertThat(post("{\"text\": \"b\"}").body()).isEqualTo("\"ab\"");
    HttpResponse<String> answer = post("{\"text\": patient}");
    assertThat(answer.statusCode()).isEqualTo(400);
    assertThat(answer.body()).isEqualTo("The request is not a JSON object.");
  }

  @Test
  void halfAnExportDoesNotPassForAWholeOne() {
    assertThatThrownBy(() -> send(to("/api/export").header("Authorization", bearer)))
        .isInstanceOf(IOException.class);
  }

  private HttpRequest.Builder to(String path) {
    return HttpRequest.newBuilder(server.link().resolve(path)).timeout(Duration.ofSeconds(60));
  }

  private HttpResponse<String> post(String json) throws Exception {
    return send(
        to("/api/notes/a/echo")
            .header("Authorization", bearer)
            .POST(HttpRequest.BodyPublishers.ofString(json)));
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /** By hand, since the HTTP client sets the host and tidies the path. */
  private String statusLine(String path, String host) throws IOException {
    URI link = server.link();
    try (Socket socket = new Socket(link.getHost(), link.getPort())) {
      String request =
          "GET %s HTTP/1.1\r\nHost: %s:%d\r\n\r\n".formatted(path, host, link.getPort());
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8);
    }
  }
}

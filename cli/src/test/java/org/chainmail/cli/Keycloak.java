package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.chainmail.cluster.Processes;
import org.chainmail.wire.Ports;

/** A real Keycloak, started as the manual says, and a user's browser at its login form. */
final class Keycloak implements AutoCloseable {
  private static final Pattern FORM = Pattern.compile("<form[^>]* action=\"([^\"]+)\"");

  private static final String ADMIN = "admin";

  private final int port = Ports.free();
  private final Process process;

  /** Its cookies are marked secure, which a browser honours on loopback and the JDK does not. */
  static final class Browser {
    private final HttpClient http = HttpClient.newHttpClient();
    private final Map<String, String> cookies = new LinkedHashMap<>();
    private String lastAddress = "";

    String lastAddress() {
      return lastAddress;
    }

    /** Gives the address that the provider sends the browser back to. */
    URI signIn(String address, String user) throws Exception {
      HttpResponse<String> page = open(HttpRequest.newBuilder(URI.create(address)));
      Matcher form = FORM.matcher(page.body());
      if (form.find()) {
        page =
            open(
                HttpRequest.newBuilder(URI.create(form.group(1).replace("&amp;", "&")))
                    .header("Content-Type", "application/x-www-form-urlencoded")
                    .POST(
                        HttpRequest.BodyPublishers.ofString(
                            "username=" + user + "&password=" + user)));
      }
      return URI.create(page.headers().firstValue("Location").orElseThrow());
    }

    HttpResponse<String> open(HttpRequest.Builder request) throws Exception {
      if (!cookies.isEmpty()) {
        request.header("Cookie", String.join("; ", cookies.values()));
      }
      HttpResponse<String> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      for (String cookie : response.headers().allValues("Set-Cookie")) {
        cookies.put(cookie.replaceFirst("=.*", ""), cookie.replaceFirst(";.*", ""));
      }
      lastAddress = response.uri().toString();
      return response;
    }
  }

  Keycloak(Path log) throws IOException {
    ProcessBuilder command = new ProcessBuilder("../deploy/keycloak/run", String.valueOf(port));
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    command.environment().put("KC_BOOTSTRAP_ADMIN_USERNAME", ADMIN);
    command.environment().put("KC_BOOTSTRAP_ADMIN_PASSWORD", ADMIN);
    process = command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
  }

  String issuer() {
    return "http://127.0.0.1:" + port + "/realms/hospital";
  }

  /** As its administrator. An account that is there already is made afresh, with a new id. */
  void put(String realmPart) throws Exception {
    String base = "http://127.0.0.1:" + port;
    String token =
        new Browser()
            .open(
                HttpRequest.newBuilder(
                        URI.create(base + "/realms/master/protocol/openid-connect/token"))
                    .header("Content-Type", "application/x-www-form-urlencoded")
                    .POST(
                        HttpRequest.BodyPublishers.ofString(
                            "grant_type=password&client_id=admin-cli&username=%1$s&password=%1$s"
                                .formatted(ADMIN))))
            .body()
            .replaceFirst(".*\"access_token\":\"([^\"]+).*", "$1");
    HttpResponse<String> answer =
        new Browser()
            .open(
                HttpRequest.newBuilder(URI.create(base + "/admin/realms/hospital/partialImport"))
                    .header("Authorization", "Bearer " + token)
                    .header("Content-Type", "application/json")
                    .POST(
                        HttpRequest.BodyPublishers.ofString(
                            "{ \"ifResourceExists\": \"OVERWRITE\", " + realmPart + " }")));
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }

  void putUser(String name, boolean emailVerified) throws Exception {
    put(
        """
        "users": [{ "username": "%1$s", "enabled": true, "firstName": "A", "lastName": "B",
          "email": "%1$s@example.org", "emailVerified": %2$s,
          "credentials": [{ "type": "password", "value": "%1$s" }] }]
        """
            .formatted(name, emailVerified));
  }

  void awaitReady() {
    await()
        .atMost(Duration.ofMinutes(5))
        .ignoreException(IOException.class)
        .ignoreException(ConnectException.class)
        .failFast(() -> !process.isAlive())
        .until(
            () ->
                new Browser().open(HttpRequest.newBuilder(URI.create(issuer()))).statusCode()
                    == 200);
  }

  @Override
  public void close() {
    Processes.killWithDescendants(process);
  }
}

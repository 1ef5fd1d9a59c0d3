package org.chainmail.scim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.unboundid.scim2.common.utils.JsonUtils;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.chainmail.authority.Authority;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.authority.AuthorityServer;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An authority and a SCIM server in this process, and the provider's end of the line. */
abstract class ProviderTest {
  static final String ENTERPRISE = Users.ENTERPRISE;

  @TempDir Path root;
  Authority authority;
  AuthorityServer server;
  String token;
  HttpResponse<String> last;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private AuthorityClient client;
  private ScimServer scim;

  @BeforeEach
  void start() throws IOException {
    authority = Authority.create(root.resolve("authority"));
    server =
        AuthorityServer.start(
            authority,
            AuthorityConfig.local(
                List.of(HostAndPort.fromParts("relay.example", 7400)), List.of()));
    client =
        AuthorityClient.connect(
            authority.newIdentity(Role.OPERATOR, "idp"), List.of(server.address()));
    scim = new ScimServer(client, root.resolve("tokens"), 0, Optional.empty(), _ -> {});
    token = Files.readString(root.resolve("tokens")).strip();
  }

  @AfterEach
  void stop() throws IOException {
    http.close();
    scim.close();
    client.close();
    server.close();
    authority.close();
  }

  /** Single quotes stand for double ones. */
  JsonNode ask(int status, String method, String path, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(scim.url() + path))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/scim+json; charset=utf-8")
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .build();
    HttpResponse<String> response =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    last = response;
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/scim+json");
    return JsonUtils.getObjectReader().readTree(response.body());
  }

  JsonNode get(String path) {
    return ask(200, "GET", path, "");
  }

  /** The ids that a filter finds. */
  List<String> find(String resources, String filter) {
    JsonNode list =
        get(resources + "?filter=" + URLEncoder.encode(filter.replace('\'', '"'), UTF_8));
    assertThat(list.path("totalResults").intValue()).isEqualTo(list.path("Resources").size());
    return list.path("Resources").valueStream().map(it -> it.path("id").asString()).toList();
  }

  JsonNode patch(int status, String path, String... operations) {
    return ask(
        status,
        "PATCH",
        path,
        "{'schemas':['urn:ietf:params:scim:api:messages:2.0:PatchOp'],'Operations':[%s]}"
            .formatted(String.join(",", operations)));
  }

  String join(String login) {
    return ask(201, "POST", "/Users", "{'userName':'%s'}".formatted(login)).path("id").asString();
  }

  List<String> members(String group) {
    return get(group).path("members").valueStream().map(it -> it.path("value").asString()).toList();
  }

  PersonRecord person(String user) throws IOException {
    return client.person(new UserId(user)).orElseThrow();
  }

  List<String> log() throws IOException {
    return client.acts().getActsList().stream()
        .filter(it -> it.getOperator().equals("idp"))
        .map(it -> it.getAction() + " " + it.getDetail())
        .toList();
  }
}

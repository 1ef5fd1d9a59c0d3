package org.chainmail.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.chainmail.authority.provider.Provider;
import org.chainmail.authority.provider.ProviderConfig;
import org.chainmail.client.Device;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.frames.directory.ProviderSignIns;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.ProviderSignIn;
import org.chainmail.wire.directory.AuthorityCall;
import org.chainmail.wire.transport.Transport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Signing in at a real Keycloak, and all that follows from it, with no operator. */
@Tag("release")
class SignInIT {
  private static final Pattern ADDRESS = Pattern.compile("http://\\S+openid-connect\\S+\\n");
  private static final BlockingQueue<String> PUSHED = new LinkedBlockingQueue<>();

  private static Keycloak keycloak;
  private static HttpServer pushService;
  private static Ward ward;
  private static LocalCluster cluster;
  private static String page;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    keycloak = new Keycloak(folder.resolve("keycloak.log"));
    pushService = HttpServer.create(Transport.address("127.0.0.1", 0), 0);
    pushService.createContext(
        "/",
        exchange -> {
          PUSHED.add(
              exchange.getRequestURI() + " " + exchange.getRequestBody().readAllBytes().length);
          exchange.sendResponseHeaders(201, -1);
          exchange.close();
        });
    pushService.start();
    ward = new Ward(folder);
    cluster = LocalCluster.create(ward.dir(), ClusterPlan.ofNodes(3));
    Path settings = cluster.authorityFolder().resolveSibling("authority.toml");
    Files.writeString(
        settings,
        Files.readString(settings).replace("shared_pcs = \"key\"", "")
            + """
            [provider]
            issuer = "%s"
            client_id = "chainmail"
            [push]
            services = ["%s"]
            """
                .formatted(keycloak.issuer(), pushOrigin()));
    ward.onCluster("up", "--detach", "--no-demo").succeeds();
    page = "http://localhost:" + (cluster.authorityServer().port() + 1);
    ward.onCluster("authority", "invite", "ada", "--name", "Ada Demo").succeeds();
    ward.enroll("ben");
    keycloak.awaitReady();
  }

  @AfterAll
  static void stop() throws IOException {
    keycloak.close();
    pushService.stop(0);
    ward.close();
  }

  @Test
  void aClinicianJoinsLosesHerPhoneWorksAtAWardPcAndIsWoken() throws Exception {
    signIn("ada", ward.type("enroll", "--sign-in", page, "--home", "phone")).succeeds();
    String chat = ward.create("ben", "Ward 7", "ada");
    ward.as("ben", "send", chat, "stop dose").succeeds();
    String phrase = ward.as("phone", "spare-key").succeeds().out();

    signIn("ada", ward.type("enroll", "--sign-in", page, "--home", "new-phone")).succeeds();
    assertThat(ward.as("new-phone", "read", chat).exitsWith(Exit.PENDING).out())
        .doesNotContain("stop dose");
    ward.withPhrase(phrase, "recover", "--home", "new-phone").succeeds();
    assertThat(Ward.texts(ward.read("new-phone", chat))).containsExactly("stop dose");

    Path tablet = ward.home("tablet");
    cluster.enroll("ben", tablet);
    try (Device bens = Device.open(tablet)) {
      bens.wakeThrough(pushOrigin() + "/ben").join();
    }
    Keycloak.Browser wardPc = new Keycloak.Browser();
    signIn(
            "ada",
            ward.withPhrase(phrase, "send", chat, "call me", "--urgent", "--shared", page),
            wardPc)
        .succeeds();
    assertThat(wardPc.open(HttpRequest.newBuilder(URI.create(start(newAttempt())))).body())
        .contains("id=\"username\"")
        .doesNotContain("kc-attempted-username");
    assertThat(PUSHED.poll(60, SECONDS)).isEqualTo("/ben 0");
    assertThat(Ward.texts(ward.read("ben", chat))).containsExactly("stop dose", "[urgent] call me");
    assertThat(
            signIn("ben", ward.withPhrase(phrase, "read", chat, "--shared", page))
                .exitsWith(Exit.ERROR)
                .err())
        .contains("is not ben's");

    keycloak.putUser("visitor", false);
    signIn("visitor", ward.withPhrase(phrase, "read", chat, "--shared", page), wardPc)
        .exitsWith(Exit.ERROR);
    assertThat(wardPc.lastAddress()).contains("/logout");
  }

  @Test
  void theProvidersWordIsNotEnoughForSomeoneWhoIsNotOnTheStaffListOrHasLeft() throws Exception {
    assertThatThrownBy(() -> finish(attemptBy("cleo")))
        .hasMessageContaining("not on Chainmail's staff list");
    ward.enroll("cleo");
    assertThat(Invitation.parse(finish(attemptBy("cleo"))).user().name()).isEqualTo("cleo");
    ward.onCluster("authority", "revoke", "cleo", "--leaver").succeeds();
    assertThatThrownBy(() -> finish(attemptBy("cleo")))
        .hasMessageContaining("not on Chainmail's staff list");
  }

  @Test
  void aCodeWorksOnceAndOnlyForTheDeviceThatAskedForIt() throws Exception {
    ProviderSignIn.Builder own = attemptBy("ben");
    ProviderSignIn.Builder other = attemptBy("ben");

    assertThatThrownBy(() -> finish(own.clone().setVerifier(other.getVerifier())))
        .hasMessageContaining("not started on this device");
    assertThatThrownBy(() -> finish(other.clone().setCode(attemptBy("ada").getCode())))
        .hasMessageContaining("provider refused");
    assertThat(finish(own)).isNotEmpty();
    assertThatThrownBy(() -> finish(own)).hasMessageContaining("provider refused");
    assertThatThrownBy(
            () -> start(ProviderSignIns.begin("https://other.example/", new SecureRandom())))
        .isInstanceOf(AuthorityRefusal.class);
  }

  @Test
  void whoeverSitsDownNextCannotUseTheSessionThatTheProviderRemembers() throws Exception {
    Keycloak.Browser wardPc = new Keycloak.Browser();
    wardPc.signIn(start(newAttempt()), "ben");
    Instant signedIn = Instant.now();
    await().until(() -> Instant.now().isAfter(signedIn.plusSeconds(6))); // The clocks' slack.

    ProviderSignIn.Builder attempt = newAttempt();
    String edited = start(attempt).replaceAll("(prompt|max_age)=\\w+&?", "");
    URI back = wardPc.signIn(edited, "nobody");

    assertThatThrownBy(() -> finish(withAnswer(attempt, back)))
        .hasMessageContaining("did not ask who you are");
  }

  @Test
  void aNewAccountUnderAnOldLoginInheritsNothingUntilAnOperatorAgrees() throws Exception {
    cluster.invite("dara");
    keycloak.putUser("dara", false);
    assertThat(finish(attemptBy("dara"))).isNotEmpty();

    keycloak.putUser("dara", false);

    assertThatThrownBy(() -> finish(attemptBy("dara"))).hasMessageContaining("another account");
    ward.onCluster("authority", "revoke", "dara", "--invitations").succeeds();
    assertThat(finish(attemptBy("dara"))).isNotEmpty();
  }

  @Test
  void aClientsSecretIsSentAndAnAddressIsALoginOnlyOnceVerified() throws Exception {
    keycloak.put(
        """
        "clients": [{ "clientId": "confidential", "secret": "a+b:c", "redirectUris": ["http://localhost/*"] }]
        """);
    keycloak.putUser("emil", true);

    assertThat(emailOf("emil", "a+b:c")).isEqualTo("emil@example.org");
    assertThatThrownBy(() -> emailOf("emil", "wrong")).hasMessageContaining("provider refused");
    assertThatThrownBy(() -> emailOf("ben", "a+b:c")).hasMessageContaining("has not verified");
  }

  private static String emailOf(String user, String secret) throws Exception {
    Provider provider =
        new Provider(
            new ProviderConfig(
                URI.create(keycloak.issuer()),
                "confidential",
                Optional.of(secret),
                "email",
                List.of(),
                List.of()),
            SSLContext.getDefault());
    ProviderSignIn.Builder attempt = newAttempt();
    URI redirect = URI.create(attempt.getRedirect());
    Instant started = Instant.now();
    URI address = provider.start(redirect, attempt.getVerifier(), "state", "nonce");
    withAnswer(attempt, new Keycloak.Browser().signIn(address.toString(), user));
    return provider
        .finish(redirect, attempt.getVerifier(), "nonce", attempt.getCode(), started)
        .login();
  }

  private static Typed signIn(String user, Typed command) throws Exception {
    return signIn(user, command, new Keycloak.Browser());
  }

  private static Typed signIn(String user, Typed command, Keycloak.Browser browser)
      throws Exception {
    await().atMost(Typed.PATIENCE).until(() -> ADDRESS.matcher(command.err()).find());
    String address = ADDRESS.matcher(command.err()).results().findFirst().orElseThrow().group();
    Optional<String> next =
        browser
            .open(HttpRequest.newBuilder(browser.signIn(address.strip(), user)))
            .headers()
            .firstValue("Location");
    if (next.isPresent()) {
      browser.open(HttpRequest.newBuilder(URI.create(next.get())));
    }
    return command;
  }

  private static ProviderSignIn.Builder newAttempt() {
    return ProviderSignIns.begin(page + "/", new SecureRandom());
  }

  private static ProviderSignIn.Builder attemptBy(String user) throws Exception {
    ProviderSignIn.Builder attempt = newAttempt();
    return withAnswer(attempt, new Keycloak.Browser().signIn(start(attempt), user));
  }

  private static ProviderSignIn.Builder withAnswer(ProviderSignIn.Builder attempt, URI back) {
    Map<String, List<String>> answer = new QueryStringDecoder(back).parameters();
    return attempt.setCode(answer.get("code").getFirst()).setState(answer.get("state").getFirst());
  }

  private static String start(ProviderSignIn.Builder attempt) throws IOException {
    return ask(AuthorityRequest.newBuilder().setStartSignIn(attempt)).getSignInAddress();
  }

  private static String finish(ProviderSignIn.Builder attempt) throws IOException {
    return ask(AuthorityRequest.newBuilder().setFinishSignIn(attempt)).getVouched().getInvitation();
  }

  private static AuthorityReply ask(AuthorityRequest.Builder request) throws IOException {
    Server authority = cluster.authorityServer();
    return AuthorityCall.ask(
        cluster.trustAnchor(),
        List.of(HostAndPort.fromParts(authority.host(), authority.port())),
        null,
        request);
  }

  private static String pushOrigin() {
    return "http://127.0.0.1:" + pushService.getAddress().getPort();
  }
}

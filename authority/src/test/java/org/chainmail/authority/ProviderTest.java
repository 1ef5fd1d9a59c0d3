package org.chainmail.authority;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.frames.directory.ProviderSignIns;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.ProviderSignIn;
import org.chainmail.wire.authority.ProviderSignOut;
import org.chainmail.wire.authority.Vouched;
import org.chainmail.wire.transport.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A real authority, and a provider on this machine whose tokens are as Entra's or Okta's. */
class ProviderTest {
  private static final String ADA = "ada@example.org";
  private static final String BACK = "http://localhost:7429/";

  /** What the next ID token says, beside what every one must. */
  private final Map<String, Object> claims = new HashMap<>(Map.of("sub", "one", "email", ADA));

  private volatile Map<String, Object> userInfo = Map.of("sub", "one", "email", ADA);
  private volatile String token;
  private RSAKey key;
  private HttpServer provider;
  private String issuer;
  private Hospital hospital;

  @BeforeEach
  void start(@TempDir Path root) throws Exception {
    key = new RSAKeyGenerator(2048).generate();
    provider = HttpServer.create(Transport.address("127.0.0.1", 0), 0);
    serveAt("/tenant/v2.0");
    provider.start();
    hospital = new Hospital(root, settings(""));
    hospital.invite(ADA);
    claims.put("auth_time", Instant.now().plusSeconds(600).getEpochSecond());
  }

  private String settings(String more) {
    return "[provider]\nissuer = '%s'\nclient_id = 'c'\nlogin_claim = 'email'\n%s"
        .formatted(issuer, more);
  }

  private void serveAt(String path) {
    issuer = "http://127.0.0.1:" + provider.getAddress().getPort() + path;
    serve(
        "/.well-known/openid-configuration",
        () ->
            Map.of(
                "issuer", issuer,
                "subject_types_supported", List.of("pairwise"),
                "jwks_uri", issuer + "/keys",
                "authorization_endpoint", issuer + "/authorize",
                "token_endpoint", issuer + "/token",
                "userinfo_endpoint", issuer + "/userinfo",
                "end_session_endpoint", issuer + "/logout"));
    serve("/keys", new JWKSet(key)::toJSONObject);
    serve("/token", () -> Map.of("token_type", "Bearer", "access_token", "a", "id_token", token));
    serve("/userinfo", () -> userInfo);
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
    provider.stop(0);
  }

  @Test
  void entraVouchesForAnAddressWithAClaimOfItsOwn() throws Exception {
    assertThatThrownBy(this::signIn).hasMessageContainingAll("has not verified", "xms_edov");
    claims.put("xms_edov", false);
    assertThatThrownBy(this::signIn).hasMessageContaining("has not verified");

    claims.put("xms_edov", true);
    assertThat(signIn().getUser()).isEqualTo(ADA);

    claims.remove("auth_time");
    assertThatThrownBy(this::signIn).hasMessageContaining("no 'auth_time'");
  }

  @ParameterizedTest
  @CsvSource({
    "/token, 401, invalid_client, Tell IT, invalid_client: It ran out",
    "/token, 400, invalid_grant, Try again, invalid_grant: It ran out",
    "/token, 503, , does not answer, 503",
    "/keys, 503, , does not answer, 503",
    "/userinfo, 503, , does not answer, 503"
  })
  void aFailureAtTheProviderIsLoggedAndTheUserIsToldWhatHelps(
      String path, int status, String error, String advice, String logged) {
    provider.removeContext(URI.create(issuer).getPath() + path);
    serve(
        path,
        status,
        () -> error == null ? Map.of() : Map.of("error", error, "error_description", "It ran out"));

    try (CapturedLog log = new CapturedLog()) {
      assertThatThrownBy(this::signIn).hasMessageContaining(advice).hasMessageNotContaining("null");
      assertThat(log.text()).contains(logged);
    }
  }

  @Test
  void whatAThinTokenLeavesOutIsAskedForButOnlyOfTheSamePerson() throws Exception {
    userInfo = Map.of("sub", "other", "email", ADA, "email_verified", true);
    assertThatThrownBy(this::signIn).hasMessageContaining("has not verified");

    userInfo = Map.of("sub", "one", "email", ADA, "email_verified", true);
    assertThat(signIn().getUser()).isEqualTo(ADA);
  }

  @Test
  void aLoginFollowsItsEntraAccountWhenTheApplicationIsRegisteredAgain() throws Exception {
    claims.put("xms_edov", true);
    signIn(); // Tied to the subject, as release 0.2.0 did.
    claims.putAll(Map.of("tid", "tenant", "oid", "ada's"));
    signIn();

    claims.put("sub", "two");
    assertThat(signIn().getUser()).isEqualTo(ADA);

    claims.put("oid", "a namesake's");
    assertThatThrownBy(this::signIn).hasMessageContaining("another account");
  }

  @Test
  void anotherProvidersClaimOfThatNameTiesNothing() throws Exception {
    claims.putAll(Map.of("email_verified", true, "tid", "team", "oid", "everyone's"));
    signIn();

    claims.put("sub", "two");

    assertThatThrownBy(this::signIn).hasMessageContaining("another account");
  }

  @Test
  void signingOutNamesTheSessionWhichTheDeviceCannotRead() throws Exception {
    claims.put("email_verified", true);
    String session = signIn().getSession();

    assertThat(session)
        .doesNotContain(SignedJWT.parse(token).getPayload().toBase64URL().toString());
    assertThat(new QueryStringDecoder(signOut(BACK, session)).parameters())
        .containsEntry("id_token_hint", List.of(token))
        .containsEntry("post_logout_redirect_uri", List.of(BACK));
    assertThatThrownBy(() -> signOut(BACK, token)).hasMessageContaining("not a session");
    assertThatThrownBy(() -> signOut("https://other.example/", session))
        .hasMessageContaining("not the 'page'");
  }

  @Test
  void someoneInManyGroupsSignsOutAtAnAddressThatAnyServerTakes() throws Exception {
    claims.putAll(Map.of("email_verified", true, "groups", "g".repeat(10_000)));

    String address = signOut(BACK, signIn().getSession());

    assertThat(new QueryStringDecoder(address).parameters())
        .isEqualTo(Map.of("client_id", List.of("c"), "post_logout_redirect_uri", List.of(BACK)));
  }

  @Test
  void aProviderThatMovesIsNoticedAndOneSettingKeepsEveryTie() throws Exception {
    String old = signInAndMove();
    restartWith("");
    assertThat(warnings()).singleElement().asString().contains(old, "moved_from");
    assertThatThrownBy(this::signIn).hasMessageContaining("another account");

    restartWith("moved_from = ['%s']".formatted(old));
    assertThat(warnings()).isEmpty();
    claims.put("sub", "a namesake");
    assertThatThrownBy(this::signIn).hasMessageContaining("another account");
    claims.put("sub", "one");
    signIn();

    restartWith("");
    assertThat(signIn().getUser()).isEqualTo(ADA);
  }

  @Test
  void aProviderThatReplacesAnotherTiesEachLoginAnewButOnce() throws Exception {
    restartWith("replaces = ['%s']".formatted(signInAndMove()));

    claims.put("sub", "her new account");
    signIn();

    claims.put("sub", "a namesake");
    assertThatThrownBy(this::signIn).hasMessageContaining("another account");
    assertThatThrownBy(() -> restartWith("replaces = ['%s']".formatted(issuer)))
        .hasMessageContaining("must not list the issuer");
  }

  @Test
  void aFirstSignInCancelsTheInvitationsThatWereNotNeeded() throws Exception {
    Invitation unused = hospital.invite(ADA);
    claims.put("email_verified", true);

    hospital.redeem(Invitation.parse(signIn().getInvitation()), Hospital.Keys.fresh());
    hospital.restart();

    assertThatThrownBy(() -> hospital.redeem(unused, Hospital.Keys.fresh()))
        .hasMessageContaining("cancelled");
    Invitation askedForSince = hospital.invite(ADA);
    signIn();
    assertThat(hospital.redeem(askedForSince, Hospital.Keys.fresh()).certificate().subject().name())
        .isEqualTo(ADA);
  }

  private String signInAndMove() throws Exception {
    claims.put("email_verified", true);
    signIn();
    String old = issuer;
    serveAt("/moved");
    return old;
  }

  private void restartWith(String more) throws IOException {
    hospital.configure(settings(more));
    hospital.restart();
  }

  private List<String> warnings() {
    return new AccountTies(hospital.authority.ledger())
        .warnings(hospital.browsers().provider().orElseThrow());
  }

  private String signOut(String redirect, String session) throws IOException {
    ProviderSignOut.Builder asked =
        ProviderSignOut.newBuilder().setRedirect(redirect).setSession(session);
    return hospital
        .ask(null, AuthorityRequest.newBuilder().setStartSignOut(asked))
        .getSignInAddress();
  }

  private Vouched signIn() throws Exception {
    ProviderSignIn.Builder attempt = ProviderSignIns.begin(BACK, new SecureRandom());
    String address =
        hospital
            .ask(null, AuthorityRequest.newBuilder().setStartSignIn(attempt))
            .getSignInAddress();
    Map<String, List<String>> asked = new QueryStringDecoder(address).parameters();
    long now = Instant.now().getEpochSecond();
    claims.putAll(
        Map.of(
            "iss",
            issuer,
            "aud",
            "c",
            "iat",
            now,
            "exp",
            now + 3600,
            "nonce",
            asked.get("nonce").getFirst()));
    SignedJWT signed = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), JWTClaimsSet.parse(claims));
    signed.sign(new RSASSASigner(key));
    token = signed.serialize();
    Map<String, String> answer = Map.of("code", "a", "state", asked.get("state").getFirst());
    return hospital.ask(null, ProviderSignIns.finish(attempt, answer)).getVouched();
  }

  private void serve(String path, Supplier<Map<String, Object>> json) {
    serve(path, 200, json);
  }

  private void serve(String path, int status, Supplier<Map<String, Object>> json) {
    provider.createContext(
        URI.create(issuer).getPath() + path,
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(status, 0);
            exchange
                .getResponseBody()
                .write(JSONObjectUtils.toJSONString(json.get()).getBytes(UTF_8));
          }
        });
  }
}

package org.chainmail.lab.client;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.frames.directory.ProviderSignIns;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.ProviderSignIn;
import org.chainmail.wire.directory.AuthorityCall;
import org.chainmail.wire.transport.Transport;

/** A provider that vouches for anyone. The authority uses it if it starts while this is open. */
final class TrustingProvider implements AutoCloseable {
  private final RSAKey key = new RSAKeyGenerator(2048).generate();
  private final HttpServer server = HttpServer.create(Transport.address("127.0.0.1", 0), 0);
  private final String issuer = "http://127.0.0.1:" + server.getAddress().getPort();
  private final LocalCluster cluster;
  private final Path settings;
  private final String settingsBefore;
  private volatile String token = "";

  TrustingProvider(LocalCluster cluster) throws IOException, JOSEException {
    this.cluster = cluster;
    settings = cluster.authorityServer().config();
    settingsBefore = Files.readString(settings);
    Files.writeString(
        settings,
        settingsBefore + "provider = { issuer = '%s', client_id = 'c' }\n".formatted(issuer));
    server.createContext("/", this::answer);
    server.start();
  }

  /** Throws if the authority refuses. */
  void signIn(UserId login, String account) throws IOException, JOSEException {
    ProviderSignIn.Builder attempt =
        ProviderSignIns.begin("http://localhost:7429/", new SecureRandom());
    String address = ask(AuthorityRequest.newBuilder().setStartSignIn(attempt)).getSignInAddress();
    Map<String, List<String>> asked = new QueryStringDecoder(address).parameters();
    Instant now = Instant.now();
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .issuer(issuer)
            .audience("c")
            .subject(account)
            .issueTime(Date.from(now))
            .expirationTime(Date.from(now.plusSeconds(3600)))
            .claim("auth_time", now.getEpochSecond() + 1)
            .claim("nonce", asked.get("nonce").getFirst())
            .claim("preferred_username", login.name())
            .build();
    SignedJWT signed = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), claims);
    signed.sign(new RSASSASigner(key));
    token = signed.serialize();
    ask(ProviderSignIns.finish(attempt, Map.of("code", "a", "state", asked.get("state").get(0))));
  }

  private AuthorityReply ask(AuthorityRequest.Builder request) throws IOException {
    return AuthorityCall.ask(
        cluster.trustAnchor(), List.of(cluster.authorityServer().address()), null, request);
  }

  private void answer(HttpExchange exchange) throws IOException {
    Map<String, Object> json =
        switch (exchange.getRequestURI().getPath()) {
          case "/keys" -> new JWKSet(key).toJSONObject();
          case "/token" -> Map.of("token_type", "Bearer", "access_token", "a", "id_token", token);
          default ->
              Map.of(
                  "issuer", issuer,
                  "subject_types_supported", List.of("public"),
                  "jwks_uri", issuer + "/keys",
                  "authorization_endpoint", issuer + "/authorize",
                  "token_endpoint", issuer + "/token");
        };
    try (exchange) {
      byte[] body = JSONObjectUtils.toJSONString(json).getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() throws IOException {
    server.stop(0);
    Files.writeString(settings, settingsBefore);
  }
}

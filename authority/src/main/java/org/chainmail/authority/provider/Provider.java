package org.chainmail.authority.provider;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.Prompt;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.directory.AuthorityRefusal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The authority as a client of the hospital's OpenID Connect provider: the code flow with PKCE. It
 * remembers no attempt, since each device holds its own verifier. Its calls block. Thread-safe.
 */
public final class Provider {
  /**
   * Whom the provider vouches for.
   *
   * @param account its own lasting name for them, which a change of login does not move
   */
  public record Vouched(String login, Hash account) {}

  private record Discovered(OIDCProviderMetadata metadata, IDTokenValidator validator) {}

  private static final Logger LOG = LoggerFactory.getLogger(Provider.class);
  private static final int PATIENCE_MILLIS = 8000;
  private static final int KEY_SET_BYTES = 256 << 10;
  private static final Duration CLOCK_SLACK = Duration.ofSeconds(5);

  private final ProviderConfig config;
  private final ClientID client;
  private volatile @Nullable Discovered discovered;

  public Provider(ProviderConfig config) {
    this.config = config;
    this.client = new ClientID(config.clientId());
  }

  /** Where to send the user, who must prove who they are even if the provider remembers them. */
  public URI start(URI redirect, String verifier, String state, String nonce)
      throws AuthorityRefusal {
    return new AuthenticationRequest.Builder(
            ResponseType.CODE, new Scope("openid", "profile", "email"), client, redirect)
        .endpointURI(discover().metadata.getAuthorizationEndpointURI())
        .codeChallenge(new CodeVerifier(verifier), CodeChallengeMethod.S256)
        .state(new State(state))
        .nonce(new Nonce(nonce))
        .prompt(new Prompt(Prompt.Type.LOGIN))
        .maxAge(0)
        .build()
        .toURI();
  }

  /** Whoever holds the browser can edit the address, so the time of the login is checked here. */
  public Vouched finish(URI redirect, String verifier, String nonce, String code, Instant started)
      throws AuthorityRefusal {
    IDTokenClaimsSet claims;
    try {
      JWT token =
          exchange(
              new AuthorizationCodeGrant(
                  new AuthorizationCode(code), redirect, new CodeVerifier(verifier)));
      claims = discover().validator.validate(token, new Nonce(nonce));
    } catch (BadJOSEException | JOSEException e) {
      throw new AuthorityRefusal("the provider's token is not valid: " + e.getMessage());
    }
    if (claims.getAuthenticationTime() == null
        || claims.getAuthenticationTime().toInstant().isBefore(started.minus(CLOCK_SLACK))) {
      throw new AuthorityRefusal("the provider did not ask who you are just now. Sign in again");
    }
    String login = claims.getStringClaim(config.loginClaim());
    if (login == null) {
      throw new AuthorityRefusal("the provider's token has no '" + config.loginClaim() + "'");
    }
    if (config.loginClaim().equals("email")
        && !Objects.equals(claims.getBooleanClaim("email_verified"), true)) {
      throw new AuthorityRefusal("the provider has not verified that address");
    }
    Encoder account = new Encoder().blob(claims.getIssuer().getValue().getBytes(UTF_8));
    return new Vouched(
        login, Hash.digest(account.raw(claims.getSubject().getValue().getBytes(UTF_8)).toBytes()));
  }

  private JWT exchange(AuthorizationCodeGrant grant) throws AuthorityRefusal {
    URI endpoint = discover().metadata.getTokenEndpointURI();
    HTTPRequest request =
        config
            .clientSecret()
            .map(
                secret ->
                    new TokenRequest.Builder(
                        endpoint, new ClientSecretBasic(client, new Secret(secret)), grant))
            .orElseGet(() -> new TokenRequest.Builder(endpoint, client, grant))
            .build()
            .toHTTPRequest();
    request.setConnectTimeout(PATIENCE_MILLIS);
    request.setReadTimeout(PATIENCE_MILLIS);
    request.setFollowRedirects(false);
    TokenResponse response;
    try {
      response = OIDCTokenResponseParser.parse(request.send());
    } catch (IOException | GeneralException e) {
      throw unreachable(e);
    }
    if (!response.indicatesSuccess()) {
      throw new AuthorityRefusal(
          "the provider refused the sign-in ("
              + response.toErrorResponse().getErrorObject().getCode()
              + "). Try again");
    }
    JWT token =
        response instanceof OIDCTokenResponse oidc ? oidc.getOIDCTokens().getIDToken() : null;
    if (token == null) {
      throw new AuthorityRefusal("the provider gave no ID token");
    }
    return token;
  }

  /** On first use, so that the authority starts while the provider is down. */
  private Discovered discover() throws AuthorityRefusal {
    Discovered known = discovered;
    if (known != null) {
      return known;
    }
    Issuer issuer = new Issuer(config.issuer());
    try {
      OIDCProviderMetadata metadata =
          OIDCProviderMetadata.resolve(issuer, PATIENCE_MILLIS, PATIENCE_MILLIS);
      JWSVerificationKeySelector<SecurityContext> keys =
          new JWSVerificationKeySelector<>(
              JWSAlgorithm.Family.SIGNATURE,
              JWKSourceBuilder.create(
                      metadata.getJWKSetURI().toURL(),
                      new DefaultResourceRetriever(PATIENCE_MILLIS, PATIENCE_MILLIS, KEY_SET_BYTES))
                  .refreshAheadCache(false)
                  .build());
      known = new Discovered(metadata, new IDTokenValidator(issuer, client, keys, null));
    } catch (IOException | GeneralException e) {
      throw unreachable(e);
    }
    discovered = known;
    return known;
  }

  private AuthorityRefusal unreachable(Exception cause) {
    LOG.warn("Cannot use {}: {}", config, cause.toString());
    return new AuthorityRefusal(
        "the hospital's sign-in service does not answer. Try again shortly");
  }
}

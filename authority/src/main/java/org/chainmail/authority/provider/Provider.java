package org.chainmail.authority.provider;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTParser;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.OAuth2Error;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPRequestConfigurator;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.LogoutRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.Prompt;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.UserInfoResponse;
import com.nimbusds.openid.connect.sdk.UserInfoSuccessResponse;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.chainmail.authority.web.WebTrust;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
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
   * @param sessionHint for {@link #signOut}. Absent if the provider offers no way to end a session.
   */
  public record Vouched(String login, ProviderAccount account, Optional<String> sessionHint) {}

  private record Discovered(OIDCProviderMetadata metadata, IDTokenValidator validator) {}

  private static final Logger LOG = LoggerFactory.getLogger(Provider.class);
  private static final String TELL_IT = "Tell IT, who can see more in the authority's log";
  private static final int PATIENCE_MILLIS = 8000;

  /** Entra never gives the first. It gives the second as an optional claim. */
  private static final List<String> VERIFIED = List.of("email_verified", "xms_edov");

  private static final Set<String> YES = Set.of("true", "1");
  private static final int KEY_SET_BYTES = 256 << 10;
  private static final Duration CLOCK_SLACK = Duration.ofSeconds(5);

  /** A longer token, such as one that lists many groups, fits neither a guest's frame nor a URL. */
  private static final int HINT_CHARS = 3500;

  private final ProviderConfig config;
  private final ClientID client;
  private final SSLSocketFactory tls;
  private volatile @Nullable Discovered discovered;

  public Provider(ProviderConfig config, SSLContext trust) {
    this.tls = trust.getSocketFactory();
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
    OIDCTokens tokens =
        exchange(
            new AuthorizationCodeGrant(
                new AuthorizationCode(code), redirect, new CodeVerifier(verifier)));
    IDTokenClaimsSet claims;
    try {
      claims = discover().validator.validate(tokens.getIDToken(), new Nonce(nonce));
    } catch (KeySourceException e) {
      throw unreachable(e);
    } catch (BadJOSEException | JOSEException e) {
      throw misconfigured("the provider's token is not valid: " + WebTrust.explain(e));
    }
    if (claims.getAuthenticationTime() == null) {
      throw misconfigured("the provider's token has no 'auth_time', which must be added there");
    }
    if (claims.getAuthenticationTime().toInstant().isBefore(started.minus(CLOCK_SLACK))) {
      throw new AuthorityRefusal("the provider did not ask who you are just now. Sign in again");
    }
    Optional<String> login = loginIn(claims);
    String token = tokens.getIDTokenString();
    return new Vouched(
        login.isPresent() ? login.get() : askForLogin(tokens, claims),
        accountIn(claims),
        Optional.ofNullable(discover().metadata.getEndSessionEndpointURI())
            .map(_ -> token.length() <= HINT_CHARS ? token : ""));
  }

  /**
   * Where to send the browser so that the provider forgets the user. With no hint, it asks first.
   */
  public URI signOut(@Nullable URI redirect, String hint) throws AuthorityRefusal {
    URI endpoint = discover().metadata.getEndSessionEndpointURI();
    if (endpoint == null) {
      throw new AuthorityRefusal("the hospital's sign-in service offers no way to sign out");
    }
    try {
      JWT token = hint.isEmpty() ? null : JWTParser.parse(hint);
      return new LogoutRequest(endpoint, token, null, client, redirect, null, null).toURI();
    } catch (ParseException e) {
      throw new IllegalArgumentException("that is not a token from finish", e);
    }
  }

  /** Release 0.2.0 recorded the subject even where there is an object id. */
  private ProviderAccount accountIn(IDTokenClaimsSet claims) {
    String issuer = claims.getIssuer().getValue();
    String subject = claims.getSubject().getValue();
    String name = objectIdIn(claims).orElse(subject);
    Set<Hash> aliases =
        Stream.concat(Stream.of(issuer), config.movedFrom().stream())
            .flatMap(at -> Stream.of(digest(at, name), digest(at, subject)))
            .collect(Collectors.toSet());
    return new ProviderAccount(issuer, digest(issuer, name), aliases, config.replaces());
  }

  private Optional<String> loginIn(ClaimsSet claims) {
    boolean isSound =
        !config.loginClaim().equals("email")
            || VERIFIED.stream()
                .anyMatch(name -> YES.contains(String.valueOf(claims.getClaim(name))));
    return Optional.ofNullable(claims.getStringClaim(config.loginClaim())).filter(_ -> isSound);
  }

  /** A provider may leave a scope's claims out of the token (OpenID Connect Core, 5.4). */
  private String askForLogin(OIDCTokens tokens, IDTokenClaimsSet claims) throws AuthorityRefusal {
    ClaimsSet known = claims;
    URI endpoint = discover().metadata.getUserInfoEndpointURI();
    if (endpoint != null) {
      try {
        HTTPRequest request =
            new UserInfoRequest(endpoint, tokens.getAccessToken()).toHTTPRequest();
        if (UserInfoResponse.parse(send(request)) instanceof UserInfoSuccessResponse answer
            && answer.getUserInfo() != null
            && answer.getUserInfo().getSubject().equals(claims.getSubject())) {
          known = answer.getUserInfo();
        }
      } catch (IOException | GeneralException e) {
        throw unreachable(e);
      }
    }
    String name = config.loginClaim();
    boolean unverified = claims.getStringClaim(name) != null || known.getStringClaim(name) != null;
    return loginIn(known)
        .orElseThrow(
            () ->
                misconfigured(
                    unverified
                        ? "the provider has not verified that address: it says so in neither of "
                            + VERIFIED
                        : "the provider's token has no '" + name + "'"));
  }

  /** Entra's subject changes if the application is registered again, and its object id does not. */
  private static Optional<String> objectIdIn(IDTokenClaimsSet claims) {
    return Optional.ofNullable(claims.getStringClaim("tid"))
        .filter(tenant -> claims.getIssuer().getValue().contains("/" + tenant + "/"))
        .map(_ -> claims.getStringClaim("oid"));
  }

  private static Hash digest(String issuer, String name) {
    Encoder account = new Encoder().blob(issuer.getBytes(UTF_8));
    return Hash.digest(account.raw(name.getBytes(UTF_8)).toBytes());
  }

  private void configure(HTTPRequest request) {
    request.setConnectTimeout(PATIENCE_MILLIS);
    request.setReadTimeout(PATIENCE_MILLIS);
    request.setSSLSocketFactory(tls);
  }

  private OIDCTokens exchange(AuthorizationCodeGrant grant) throws AuthorityRefusal {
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
    TokenResponse response;
    try {
      response = OIDCTokenResponseParser.parse(send(request));
    } catch (IOException | GeneralException e) {
      throw unreachable(e);
    }
    if (!response.indicatesSuccess()) {
      ErrorObject error = response.toErrorResponse().getErrorObject();
      String code =
          Objects.requireNonNullElse(error.getCode(), "status " + error.getHTTPStatusCode());
      log(error.getDescription() == null ? code : code + ": " + error.getDescription());
      throw new AuthorityRefusal(
          "the provider refused the sign-in (%s). %s"
              .formatted(code, error.equals(OAuth2Error.INVALID_GRANT) ? "Try again" : TELL_IT));
    }
    if (response instanceof OIDCTokenResponse oidc && oidc.getOIDCTokens().getIDToken() != null) {
      return oidc.getOIDCTokens();
    }
    throw misconfigured("the provider gave no ID token");
  }

  private HTTPResponse send(HTTPRequest request) throws IOException {
    configure(request);
    request.setFollowRedirects(false);
    HTTPResponse response = request.send();
    if (response.getStatusCode() >= 500 || response.getStatusCode() == 429) {
      throw new IOException(request.getURI() + " answered " + response.getStatusCode());
    }
    return response;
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
          OIDCProviderMetadata.resolve(issuer, (HTTPRequestConfigurator) this::configure);
      JWSVerificationKeySelector<SecurityContext> keys =
          new JWSVerificationKeySelector<>(
              JWSAlgorithm.Family.SIGNATURE,
              JWKSourceBuilder.create(
                      metadata.getJWKSetURI().toURL(),
                      new DefaultResourceRetriever(
                          PATIENCE_MILLIS, PATIENCE_MILLIS, KEY_SET_BYTES, true, tls))
                  .refreshAheadCache(false)
                  .build());
      known = new Discovered(metadata, new IDTokenValidator(issuer, client, keys, null));
    } catch (IOException | GeneralException e) {
      throw unreachable(e);
    }
    discovered = known;
    return known;
  }

  private AuthorityRefusal misconfigured(String problem) {
    log(problem);
    return new AuthorityRefusal(problem + ". " + TELL_IT);
  }

  private void log(String problem) {
    LOG.warn("A sign-in failed at {}: {}", config, problem);
  }

  private AuthorityRefusal unreachable(Exception cause) {
    LOG.warn("Cannot use {}: {}", config, WebTrust.explain(cause));
    return new AuthorityRefusal(
        "the hospital's sign-in service does not answer. Try again shortly");
  }
}

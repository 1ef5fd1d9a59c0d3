package org.chainmail.authority;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.chainmail.authority.provider.Provider;
import org.chainmail.authority.provider.SessionSeal;
import org.chainmail.authority.web.WebTrust;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.Urls;
import org.chainmail.wire.authority.ProviderSignIn;
import org.chainmail.wire.authority.ProviderSignOut;
import org.chainmail.wire.authority.Vouched;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a sign-in with the hospital's provider into an invitation that lasts some minutes. */
final class ProviderDesk {
  private static final Duration TIME_TO_SIGN_IN = Duration.ofMinutes(15);
  private static final Pattern VERIFIER = Pattern.compile("[\\w.~-]{43,128}");
  private static final Pattern STATE = Pattern.compile("\\d{1,15}\\.[0-9a-f]{64}");
  private static final Logger LOG = LoggerFactory.getLogger(ProviderDesk.class);

  private final Authority authority;
  private final Optional<Provider> provider;
  private final Optional<URI> page;
  private final Supplier<List<HostAndPort>> advertised;
  private final HashFunction mac;
  private final SessionSeal sessions;

  ProviderDesk(Authority authority, BrowserConfig config, Supplier<List<HostAndPort>> advertised)
      throws IOException {
    SSLContext trust = WebTrust.ofThisMachine();
    this.authority = authority;
    this.provider = config.provider().map(it -> new Provider(it, trust));
    this.page = config.page();
    this.advertised = advertised;
    this.mac = Hashing.hmacSha256(authority.issuer().secretFor("sign-in"));
    this.sessions = new SessionSeal(authority.issuer().secretFor("sign-out"));
    config
        .provider()
        .ifPresent(it -> new AccountTies(authority.ledger()).warnings(it).forEach(LOG::warn));
  }

  /** The address at which the user signs in. */
  String start(ProviderSignIn asked) throws AuthorityRefusal {
    URI redirect = redirect(asked);
    String state = state(authority.nowMillis(), asked.getVerifier());
    return provider().start(redirect, asked.getVerifier(), state, state).toString();
  }

  Vouched finish(ProviderSignIn asked) throws IOException {
    URI redirect = redirect(asked);
    String state = asked.getState();
    long started =
        STATE.matcher(state).matches() ? Long.parseLong(state, 0, state.indexOf('.'), 10) : 0;
    if (!MessageDigest.isEqual(
            state.getBytes(UTF_8), state(started, asked.getVerifier()).getBytes(UTF_8))
        || asked.getCode().isBlank()) {
      throw new AuthorityRefusal("that sign-in was not started on this device. Sign in again");
    }
    if (authority.nowMillis() - started > TIME_TO_SIGN_IN.toMillis()) {
      throw new AuthorityRefusal(
          "that sign-in took over " + TIME_TO_SIGN_IN.toMinutes() + " minutes. Sign in again");
    }
    Provider.Vouched vouched =
        provider()
            .finish(
                redirect,
                asked.getVerifier(),
                state,
                asked.getCode(),
                Instant.ofEpochMilli(started));
    String login = Ascii.toLowerCase(vouched.login());
    Invitation invitation =
        authority.certifier().inviteSignedIn(login, vouched.account(), advertised.get());
    LOG.info("The provider vouched for {}", invitation.user());
    return Vouched.newBuilder()
        .setUser(invitation.user().name())
        .setInvitation(invitation.toText())
        .setSession(vouched.sessionHint().map(sessions::seal).orElse(""))
        .build();
  }

  /** The address at which the provider forgets a user. */
  String signOut(ProviderSignOut asked) throws AuthorityRefusal {
    return provider()
        .signOut(
            asked.getRedirect().isEmpty() ? null : redirect(asked.getRedirect()),
            asked.getSession().isEmpty() ? "" : sessions.open(asked.getSession()))
        .toString();
  }

  /** Ties the provider's answer to the device that asked, and dates it, with nothing stored. */
  private String state(long startedMillis, String verifier) {
    return startedMillis + "." + mac.hashString(startedMillis + " " + verifier, UTF_8);
  }

  private URI redirect(ProviderSignIn asked) throws AuthorityRefusal {
    if (!VERIFIER.matcher(asked.getVerifier()).matches()) {
      throw new MalformedException("a verifier is 43 to 128 letters and digits");
    }
    return redirect(asked.getRedirect());
  }

  /** The code may go only to the hospital's page, or to a program on the user's own machine. */
  private URI redirect(String asked) throws AuthorityRefusal {
    try {
      URI redirect = new URI(asked);
      if (page.filter(redirect::equals).isPresent()
          || (Urls.isLoopback(redirect) && redirect.getFragment() == null)) {
        return redirect;
      }
    } catch (URISyntaxException e) {
      throw new MalformedException("the address to return to is not one");
    }
    throw new AuthorityRefusal("this page's address is not the 'page' in the authority's settings");
  }

  private Provider provider() throws AuthorityRefusal {
    return provider.orElseThrow(
        () ->
            new AuthorityRefusal(
                "this hospital has no sign-in service set up. Ask for an invitation"));
  }
}

package org.chainmail.client;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.device.spare.SigningIn;
import org.chainmail.device.spare.Stay;
import org.chainmail.frames.directory.ProviderSignIns;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.SigningKey;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.ProviderSignIn;
import org.chainmail.wire.authority.ProviderSignOut;
import org.chainmail.wire.authority.Vouched;
import org.chainmail.wire.directory.AuthorityCall;

/**
 * A hospital's authority, for someone who has no device here yet. These calls block, and throw
 * {@link ChainmailException} with a message for the user.
 */
public record FrontDoor(TrustAnchor anchor, List<HostAndPort> authority) {
  private static final Duration TIME_TO_SIGN_IN = Duration.ofMinutes(10);

  /**
   * Signs in with the hospital's provider, and gives an invitation that lasts ten minutes.
   *
   * @param show is given the address that the user must open in a browser on this machine
   */
  public String signIn(Consumer<URI> show) {
    return signIn(show, false);
  }

  /** The same, but the provider then forgets the user, whose name it would offer to the next. */
  public String signInAtSharedPc(Consumer<URI> show) {
    return signIn(show, true);
  }

  private String signIn(Consumer<URI> show, boolean shared) {
    try (ReturnAddress back = new ReturnAddress()) {
      ProviderSignIn.Builder attempt =
          ProviderSignIns.begin(back.address().toString(), new SecureRandom());
      show.accept(
          URI.create(
              ask(AuthorityRequest.newBuilder().setStartSignIn(attempt)).getSignInAddress()));
      Map<String, String> answer = back.await(TIME_TO_SIGN_IN);
      Vouched vouched;
      try {
        vouched = ask(ProviderSignIns.finish(attempt, answer)).getVouched();
      } catch (IOException refusal) {
        // The provider has let them in, even though Chainmail does not.
        if (shared && answer.containsKey("code")) {
          signOutAfter(refusal, back);
        }
        throw refusal;
      }
      if (shared && !vouched.getSession().isEmpty()) {
        signOut(vouched.getSession(), back);
      }
      return vouched.getInvitation();
    } catch (IOException | MalformedException e) {
      throw new ChainmailException("you are not signed in: " + e.getMessage(), e);
    }
  }

  /** Without a session, the provider asks the user first. */
  private void signOut(String session, ReturnAddress back) throws IOException {
    ProviderSignOut.Builder signOut = ProviderSignOut.newBuilder().setSession(session);
    back.sendOnTo(ask(AuthorityRequest.newBuilder().setStartSignOut(signOut)).getSignInAddress());
  }

  private void signOutAfter(IOException refusal, ReturnAddress back) throws IOException {
    try {
      signOut("", back);
    } catch (IOException e) {
      throw new IOException(
          refusal.getMessage()
              + "\nYour hospital account is still open in the browser: sign out there.",
          e);
    }
  }

  /**
   * A device for one stay at a shared PC. It writes nothing to disk, and closing it signs out.
   *
   * @param invitation from {@link #signInAtSharedPc}. Empty if the hospital asks for the key alone.
   */
  public DeviceBuilder atSharedPc(SpareKey key, String invitation) {
    SigningIn signingIn = new SigningIn(key, SigningKey.generate(Ed25519.portable()));
    try {
      Stay stay =
          signingIn.accept(
              ask(signingIn.request(invitation)).getSignedIn(),
              anchor.newTrust(Ed25519.portable()));
      Credentials credentials =
          new Credentials(
              stay.signer(), stay.wrappingKey(), anchor, stay.relays(), stay.witnesses());
      return Device.with(credentials, new MemoryStore()).startingFrom(stay.heads());
    } catch (IOException e) {
      throw new ChainmailException("you are not signed in: " + e.getMessage(), e);
    }
  }

  private AuthorityReply ask(AuthorityRequest.Builder request) throws IOException {
    return AuthorityCall.ask(anchor, authority, null, request);
  }
}

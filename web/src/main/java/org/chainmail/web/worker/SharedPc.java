package org.chainmail.web.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.spare.SigningIn;
import org.chainmail.device.spare.Stay;
import org.chainmail.frames.directory.Enrolling;
import org.chainmail.page.Call;
import org.chainmail.page.Fields;
import org.chainmail.page.Json;
import org.chainmail.page.Leftovers;
import org.chainmail.page.PageService;
import org.chainmail.page.SpareKeyRoutes;
import org.chainmail.page.StayStore;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.SignIn;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.web.js.Browser;

/** One user's stay at a shared PC, which lasts as long as this worker. */
final class SharedPc {
  /**
   * What a tab may store.
   *
   * @param name no user's: it differs for each sign-in
   * @param expiresAt until when the spare key alone unlocks it
   * @param unsent how many messages it holds
   */
  record Sealed(String name, long expiresAt, long keptUntil, int unsent, String sealed) {}

  /** Text outlasts its sign-in, since its author may not be back at this PC within the shift. */
  private static final Duration TEXT_KEPT = Duration.ofDays(30);

  private static final Duration POLL = Duration.ofMillis(100);

  /** For sends, read marks and heads to leave. The screen is already blank. */
  private static final int FAREWELL_MILLIS = 3000;

  private final Stay stay;
  private final Account account;
  private final StayStore store = new StayStore();
  private final List<Stay.Unlocked> earlier;
  private boolean signedOut;
  private boolean ended;

  private SharedPc(Site site, Stay stay, List<Stay.Unlocked> earlier) {
    this.stay = stay;
    this.earlier = earlier;
    account = new Account(site, stay.signer(), stay.wrappingKey(), stay.relays(), stay.witnesses());
  }

  /** Unlocks the user's newest stay here, if there is one and no invitation. */
  static Consumer<Site> signIn(Fields asked, StrandedStays stranded, Callback<SharedPc> result) {
    SpareKey key = SpareKeyRoutes.keyIn(asked);
    String invitation = asked.text("invitation");
    List<Stay.Unlocked> earlier =
        asked.texts("locked").stream()
            .flatMap(box -> Stay.unlock(Base64.getDecoder().decode(box), key).stream())
            .sorted(
                Comparator.comparing(
                    it -> it.signer().certificate().signIn().map(SignIn::number).orElse(0L)))
            .toList();
    Signer asker =
        earlier.isEmpty() || !invitation.isEmpty() || hasExpired(earlier.getLast())
            ? null
            : earlier.getLast().signer();
    byte[] seed = new byte[Ed25519.KEY_BYTES];
    new SecureRandom().nextBytes(seed);
    SigningIn signingIn = new SigningIn(key, new SigningKey(Ed25519.portable(), seed));
    Callback<SharedPc> explained =
        Callback.of(result::accept, why -> result.fail(stranded.onRefused(earlier, why)));
    Consumer<Site> ask =
        site ->
            GuestCall.askAs(
                asker,
                site,
                signingIn.request(invitation),
                explained.from(
                    reply -> {
                      Stay stay = signingIn.accept(reply.getSignedIn(), site.trust());
                      return new SharedPc(
                          site,
                          stay,
                          stranded.before(earlier, stay.signer().certificate().subject()));
                    }));
    if (!asked.flag("isNew")) {
      return ask;
    }
    Enrolling enrolling = new Enrolling(Certificate.noSigningKey(), key.publicKey(), "Passkey");
    return site ->
        GuestCall.ask(site, enrolling.redeem(invitation), result.after(_ -> ask.accept(site)));
  }

  private static boolean hasExpired(Stay.Unlocked stay) {
    SignIn signIn = stay.signer().certificate().signIn().orElseThrow();
    return signIn.expiresAtMillis() <= System.currentTimeMillis();
  }

  Account account() {
    return account;
  }

  DeviceStore store() {
    return store;
  }

  /** Once the device has been opened on {@link #store}. */
  void start(Browser browser, BrowserHost host, PageService page, Runnable then) {
    page.routes().add("POST end-stay", call -> end(browser, host, page, call));
    host.tell(
        () -> {
          host.device().startFrom(stay.heads());
          page.carryOver(
              store, earlier.stream().map(Stay.Unlocked::kept).toList(), it -> seal(it, browser));
          host.device()
              .afterCommit(
                  () -> {
                    earlier.forEach(it -> browser.forgetStay(nameOf(it.signer())));
                    then.run();
                  });
        });
  }

  private void seal(Leftovers leftovers, Browser browser) {
    if (!signedOut) {
      Sealed sealed =
          new Sealed(
              nameOf(stay.signer()),
              stay.expiresAtMillis(),
              stay.expiresAtMillis() + (leftovers.worthKeeping() ? TEXT_KEPT.toMillis() : 0),
              leftovers.unsent(),
              Base64.getEncoder().encodeToString(stay.lock(leftovers.bytes())));
      browser.keepStay(new String(Json.write(sealed), UTF_8));
    }
  }

  private static String nameOf(Signer signIn) {
    return signIn.certificate().digest().toString();
  }

  private void end(Browser browser, BrowserHost host, PageService page, Call call) {
    if (call.request().json().flag("signOut")) {
      signedOut = true;
      page.cancelUnsent(store);
      browser.forgetStay(nameOf(stay.signer()));
    }
    Runnable answer =
        () -> {
          if (!ended) {
            ended = true;
            call.done();
            host.after(POLL, () -> browser.restart("", 0));
          }
        };
    host.after(Duration.ofMillis(FAREWELL_MILLIS), answer);
    Runnable close =
        () ->
            host.device()
                .whenReadyToClose(Callback.of(_ -> host.step(answer), _ -> host.step(answer)));
    page.shareReadMarks(() -> onceSent(host, page, close));
  }

  private void onceSent(BrowserHost host, PageService page, Runnable then) {
    page.explainOverruled(store);
    if (store.withPendingSends().isEmpty()) {
      then.run();
    } else {
      host.after(POLL, () -> onceSent(host, page, then));
    }
  }
}

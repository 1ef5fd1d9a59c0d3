package org.chainmail.web.worker;

import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.host.Callback;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Enrolling;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.page.Call;
import org.chainmail.page.Fields;
import org.chainmail.page.PageService;
import org.chainmail.page.Problem;
import org.chainmail.page.Reply;
import org.chainmail.page.Request;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.SignIn;
import org.chainmail.web.js.Browser;
import org.chainmail.web.js.Promises;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.PushSubscription;
import org.jspecify.annotations.Nullable;

/**
 * Takes every call from the tabs. It answers those about whose device this browser is, and passes
 * the rest to that device's {@link PageService}.
 */
final class Entrance {
  /** Null until the browser has joined. Only a stay at a shared PC expires. */
  record Status(@Nullable String user, @Nullable String device, @Nullable Long expiresAt) {}

  private final Browser browser;
  private final Map<String, BiConsumer<Request, Reply>> routes = new HashMap<>();
  private @Nullable DeviceStore store;
  private @Nullable BrowserHost host;
  private @Nullable PageService page;
  private boolean joining;
  private final StrandedStays stranded = new StrandedStays();
  private boolean askingIfRevoked;

  /** {@code kept} is null if this browser has no storage yet. */
  Entrance(Browser browser, @Nullable DeviceStore kept) {
    this.browser = browser;
    store = kept;
    routes.put("GET account", (_, reply) -> reply.answer(status()));
    routes.put("POST join", this::join);
    routes.put("POST sign-in", this::signIn);
    ProviderRoutes provider = new ProviderRoutes(browser);
    routes.put("POST start-sign-in", provider::start);
    routes.put("POST finish-sign-in", provider::finish);
    routes.put("POST start-sign-out", provider::signOut);
    routes.put("POST read-qr", this::readQr);
    if (kept != null) {
      Account.in(kept).ifPresent(account -> reopen(account, kept));
    }
  }

  void handle(Request request, Reply reply) {
    BiConsumer<Request, Reply> own = routes.get(request.route());
    if (own != null) {
      attempt(reply, () -> own.accept(request, reply));
    } else if (page != null) {
      page.handle(request, reply);
    } else {
      reply.refuse(new Problem(401, "This browser has not joined."));
    }
  }

  /** Starts a device. A store in memory leaves nothing behind when the worker ends. */
  BrowserHost open(Account account, DeviceStore state) {
    BrowserHost opened = new BrowserHost(browser, account, state, () -> wipeIfRevoked(account));
    host = opened;
    page = new PageService(opened.device(), opened);
    if (account.signer().certificate().signIn().isEmpty()) {
      page.routes().add("POST join-again", call -> joinAgain(opened.account(), call));
      page.routes().add("POST leave", call -> leave(opened, call));
      page.routes().add("POST wake-through", call -> wakeThrough(opened, call));
    }
    return opened;
  }

  private static void wakeThrough(BrowserHost opened, Call call) {
    Callback<Boolean> isTaken = call.then(call::answer);
    Consumer<ChainmailException> onFailure =
        why -> {
          if (AuthorityRefusal.SUBSCRIPTION_ENDED.equals(why.getMessage())) {
            isTaken.accept(false);
          } else {
            isTaken.fail(why);
          }
        };
    opened
        .device()
        .wakeThrough(
            subscription(call.request().json()), Callback.of(_ -> isTaken.accept(true), onFailure));
  }

  private static PushSubscription subscription(Fields given) {
    Base64.Decoder base64 = Base64.getUrlDecoder();
    return PushSubscription.newBuilder()
        .setEndpoint(given.text("endpoint"))
        .setEveryMessage(given.optionalText("auth").isPresent())
        .setP256Dh(Protos.bytes(base64.decode(given.optionalText("p256dh").orElse(""))))
        .setAuth(Protos.bytes(base64.decode(given.optionalText("auth").orElse(""))))
        .build();
  }

  /** The servers may have moved behind another proxy since it joined. */
  private void reopen(Account account, DeviceStore kept) {
    BrowserHost opened = open(account, kept);
    Consumer<Site> adopt =
        site -> {
          if (site.isOfSameHospitalAs(account.site())
              && !site.json().equals(account.site().json())) {
            opened.use(account.at(site));
            opened.tell(() -> opened.account().saveIn(kept));
          }
        };
    Site.fetch(browser, Callback.of(adopt, _ -> {}));
  }

  private Status status() {
    Certificate own = host == null ? null : host.account().signer().certificate();
    return own == null
        ? new Status(null, null, null)
        : new Status(
            own.subject().name(),
            own.digest().toString(),
            own.signIn().map(SignIn::expiresAtMillis).orElse(null));
  }

  /** The authority cannot tell a link that is cut off from any other text. */
  private static void requireWhole(String invitation) {
    if (Invitation.isMiscopiedCode(invitation)) {
      throw new Problem(
          400, "That invitation is cut off or mistyped. Open or copy all of it again.");
    }
  }

  private void join(Request request, Reply reply) {
    Fields asked = request.json();
    String invitation = asked.text("invitation");
    String label = asked.text("label");
    requireWhole(invitation);
    beginJoining();
    Callback<Account> outcome =
        Callback.of(
            account -> {
              open(account, Objects.requireNonNull(store));
              reply.answer(status());
            },
            why -> {
              joining = false;
              refuse(reply, why);
            });
    Site.fetch(
        browser,
        outcome.after(
            site ->
                withStore(
                    outcome.after(
                        state -> Joining.redeem(site, invitation, label, state, outcome)))));
  }

  private void signIn(Request request, Reply reply) {
    Callback<SharedPc> outcome =
        Callback.of(
            pc -> {
              BrowserHost opened = open(pc.account(), pc.store());
              pc.start(browser, opened, Objects.requireNonNull(page), () -> reply.answer(true));
            },
            why -> {
              joining = false;
              refuse(reply, why);
            });
    Consumer<Site> signIn = SharedPc.signIn(request.json(), stranded, outcome);
    beginJoining();
    Site.fetch(browser, outcome.after(signIn));
  }

  private void beginJoining() {
    if (host != null || joining) {
      throw new Problem(409, "This browser has already joined, or is joining in another tab.");
    }
    joining = true;
  }

  private void withStore(Callback<DeviceStore> result) {
    if (store != null) {
      result.accept(store);
    } else {
      Promises.await(
          browser.openNew(),
          Callback.of(
              table -> {
                store = new BrowserStore(table);
                result.accept(store);
              },
              result::fail));
    }
  }

  private void readQr(Request request, Reply reply) {
    BrowserHost.readQr(
        browser,
        request.bytes(Request.MOST_BYTES),
        Callback.of(reply::answer, why -> refuse(reply, why)));
  }

  private static void joinAgain(Account account, Call call) {
    Fields asked = call.request().json();
    GuestCall.ask(
        account.site(),
        Enrolling.again(
            account.signer().certificate(), asked.text("invitation"), asked.text("label")),
        call.then(_ -> call.done()));
  }

  /** Revoked first, so that no colleague goes on granting keys to a device that is gone. */
  private void leave(BrowserHost opened, Call call) {
    Hash own = opened.account().signer().certificate().id();
    opened.device().revoke(own, "", call.then(_ -> wipe()));
  }

  /** Only the authority's signature may destroy a device's history and outbox. */
  private void wipeIfRevoked(Account account) {
    if (askingIfRevoked) {
      return;
    }
    askingIfRevoked = true;
    Hash own = account.signer().certificate().id();
    GuestCall.ask(
        account.site(),
        AuthorityRequest.newBuilder().setRevocationOf(Protos.bytes(own)),
        Callback.of(
            reply -> {
              askingIfRevoked = false;
              if (!reply.getRevocation().isEmpty()) {
                Revocation word = Revocation.decode(reply.getRevocation().toByteArray());
                if (word.certificate().equals(own) && word.isAuthentic(account.site().trust())) {
                  account.signer().certificate().signIn().ifPresent(_ -> browser.onSignInRevoked());
                  wipe();
                }
              }
            },
            _ -> askingIfRevoked = false));
  }

  private void wipe() {
    if (host != null) {
      host.halt();
    }
    Runnable restart = () -> browser.restart("", 0);
    Promises.await(browser.wipe(), Callback.of(_ -> restart.run(), _ -> restart.run()));
  }

  private void attempt(Reply reply, Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      refuse(reply, e);
    }
  }

  static void refuse(Reply reply, RuntimeException why) {
    reply.refuse(Problem.of(why, (what, cause) -> System.err.println(what + ": " + cause)));
  }
}

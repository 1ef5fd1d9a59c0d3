package org.chainmail.web.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.client.Notice;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Legible;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.spare.SigningIn;
import org.chainmail.device.spare.Stay;
import org.chainmail.page.Call;
import org.chainmail.page.Fields;
import org.chainmail.page.PageService;
import org.chainmail.page.Routes;
import org.chainmail.page.SpareKeyRoutes;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.SignIn;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.wire.directory.Enrolling;

/** One user's stay at a shared PC, which lasts as long as this worker. */
final class SharedPc {
  /** What a tab may store. The name is no user's: it differs for each sign-in. */
  record Sealed(String name, long expiresAt, String sealed) {}

  record Begun(Sealed locked, List<String> replaced) {}

  private static final Duration POLL = Duration.ofMillis(100);

  /** For sends and heads to leave. The screen is already blank. */
  private static final int FAREWELL_MILLIS = 3000;

  private final Stay stay;
  private final Account account;
  private final MemoryStore store = new MemoryStore();
  private final List<Stay.Unlocked> earlier;
  private boolean ended;

  private SharedPc(Site site, Stay stay, List<Stay.Unlocked> earlier) {
    this.stay = stay;
    this.earlier = earlier;
    account = new Account(site, stay.signer(), stay.wrappingKey(), stay.relays(), stay.witnesses());
  }

  /** Unlocks the user's newest stay here, if there is one and no invitation. */
  static Consumer<Site> signIn(Fields asked, Callback<SharedPc> result) {
    SpareKey key = SpareKeyRoutes.keyIn(asked);
    String invitation = asked.text("invitation");
    List<Stay.Unlocked> earlier =
        asked.texts("locked").stream()
            .flatMap(box -> Stay.unlock(Base64.getDecoder().decode(box), key).stream())
            .sorted(
                Comparator.comparing(
                    it -> it.signer().certificate().signIn().map(SignIn::number).orElse(0L)))
            .toList();
    Signer asker = earlier.isEmpty() || !invitation.isEmpty() ? null : earlier.getLast().signer();
    byte[] seed = new byte[Ed25519.KEY_BYTES];
    new SecureRandom().nextBytes(seed);
    SigningIn signingIn = new SigningIn(key, new SigningKey(Ed25519.portable(), seed));
    Consumer<Site> ask =
        site ->
            GuestCall.askAs(
                asker,
                site,
                signingIn.request(invitation),
                result.from(
                    reply ->
                        new SharedPc(
                            site, signingIn.accept(reply.getSignedIn(), site.trust()), earlier)));
    if (!asked.flag("isNew")) {
      return ask;
    }
    Enrolling enrolling = new Enrolling(Certificate.noSigningKey(), key.publicKey(), "Passkey");
    return site ->
        GuestCall.ask(site, enrolling.redeem(invitation), result.after(_ -> ask.accept(site)));
  }

  Account account() {
    return account;
  }

  DeviceStore store() {
    return store;
  }

  /** Once the device has been opened on {@link #store}. */
  void start(BrowserHost host, Routes routes, Runnable forget, Consumer<Begun> then) {
    DeviceCore device = host.device();
    routes.add("GET sealed-stay", call -> call.answer(sealed(device)));
    routes.add("POST end-stay", call -> end(host, call, forget));
    host.tell(
        () -> {
          device.startFrom(stay.heads());
          earlier.forEach(unlocked -> restore(device, unlocked.kept()));
          then.accept(
              new Begun(
                  sealed(device),
                  earlier.stream().map(it -> nameOf(it.signer().certificate())).toList()));
        });
  }

  static String nameOf(Certificate signIn) {
    return signIn.digest().toString();
  }

  private void end(BrowserHost host, Call call, Runnable forget) {
    Runnable answer =
        () -> {
          if (!ended) {
            ended = true;
            call.answer(sealed(host.device()));
            host.after(POLL, forget);
          }
        };
    host.after(Duration.ofMillis(FAREWELL_MILLIS), answer);
    onceSent(
        host,
        () ->
            host.device()
                .whenReadyToClose(Callback.of(_ -> host.step(answer), _ -> host.step(answer))));
  }

  private void onceSent(BrowserHost host, Runnable then) {
    if (store.withPendingSends().isEmpty()) {
      then.run();
    } else {
      host.after(POLL, () -> onceSent(host, then));
    }
  }

  /** The outbox cannot pass to the next sign-in, so its author is told what was in it. */
  private Sealed sealed(DeviceCore device) {
    List<String> unsent = new ArrayList<>();
    device.notices().stream()
        .filter(it -> it.kind() == Notice.Kind.UNSENT)
        .forEach(it -> unsent.add(it.text()));
    for (ConversationId id : store.withPendingSends()) {
      for (Outgoing send : store.pending(id, Integer.MAX_VALUE)) {
        if (send.intent() instanceof Outgoing.Post post) {
          Content.in(post.payload()).ifPresent(content -> unsent.add(wording(id, content)));
        }
      }
    }
    byte[] kept =
        new Encoder()
            .blob(device.note(PageService.DRAFTS_NOTE).orElse(new byte[0]))
            .list(unsent, (text, out) -> out.blob(text.getBytes(UTF_8)))
            .toBytes();
    return new Sealed(
        nameOf(stay.signer().certificate()),
        stay.expiresAtMillis(),
        Base64.getEncoder().encodeToString(stay.lock(kept)));
  }

  private String wording(ConversationId id, Content content) {
    String title =
        Optional.ofNullable(store.view(id)).map(view -> view.keyring().title()).orElse("");
    return "When this computer locked, a message of yours%s had not been saved. Look for it before you send it again: %s"
        .formatted(
            title.isEmpty() ? "" : " to " + Legible.line(title), Legible.line(content.describe()));
  }

  private void restore(DeviceCore device, byte[] kept) {
    Decoder.whole(
        kept,
        "locked stay",
        in -> {
          byte[] drafts = in.blob();
          if (drafts.length > 0) {
            device.putNote(PageService.DRAFTS_NOTE, drafts);
          }
          for (byte[] text : in.list(Decoder::blob)) {
            Notices.add(
                store,
                new Notice(
                    Hash.digest(text).toString(),
                    Notice.Kind.UNSENT,
                    new String(text, UTF_8),
                    System.currentTimeMillis()));
          }
          return kept;
        });
  }
}

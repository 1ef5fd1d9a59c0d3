package org.chainmail.page;

import java.util.HexFormat;
import java.util.List;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.device.spare.SpareKeys;

/** The page's calls that add a spare key, or read history through one. */
public final class SpareKeyRoutes {
  private final Session session;

  SpareKeyRoutes(Session session) {
    this.session = session;
  }

  void addTo(Routes routes) {
    routes.add("POST spare-key", this::add);
    routes.add("POST recover", this::recover);
  }

  /** From a passkey's {@code secret} in hexadecimal, or else a {@code phrase}. */
  public static SpareKey keyIn(Fields asked) {
    return asked
        .optionalText("secret")
        .map(secret -> new SpareKey(HexFormat.of().parseHex(secret)))
        .orElseGet(() -> RecoveryPhrase.parse(asked.text("phrase")).key());
  }

  /** Without a passkey's secret, it makes a phrase. */
  private void add(Call call) {
    session.requireOnline();
    Fields asked = call.request().json();
    SpareKeys spareKeys = session.device().spareKeys();
    RecoveryPhrase phrase = asked.optionalText("secret").isPresent() ? null : spareKeys.newPhrase();
    spareKeys.add(
        phrase == null ? keyIn(asked) : phrase.key(),
        phrase == null ? "Passkey" : "Recovery phrase",
        asked.text("invitation"),
        call.patiently(
            added ->
                call.answer(
                    new Shown.SpareKey(
                        phrase == null ? List.of() : phrase.words(),
                        added.waiting(),
                        added.replaced()))));
  }

  private void recover(Call call) {
    session.requireOnline();
    session
        .device()
        .spareKeys()
        .recover(keyIn(call.request().json()), call.patiently(_ -> call.done()));
  }
}

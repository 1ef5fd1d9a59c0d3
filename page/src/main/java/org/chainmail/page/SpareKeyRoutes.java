package org.chainmail.page;

import java.util.HexFormat;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.protocol.ConversationId;

/** The page's calls that add a spare key, or read history through one. */
public final class SpareKeyRoutes {
  private final Session session;

  SpareKeyRoutes(Session session) {
    this.session = session;
  }

  void addTo(Routes routes) {
    routes.add(
        "POST new-phrase", call -> call.answer(session.device().spareKeys().newPhrase().words()));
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

  /** A phrase comes back from the page, so no key is made whose words nobody has seen. */
  private void add(Call call) {
    session.requireOnline();
    Fields asked = call.request().json();
    session
        .device()
        .spareKeys()
        .add(
            keyIn(asked),
            asked.optionalText("secret").isPresent() ? "Passkey" : "Recovery phrase",
            asked.text("invitation"),
            call.patiently(
                added ->
                    call.answer(
                        new Shown.SpareKey(added.waiting(), added.replaced(), added.kept()))));
  }

  private void recover(Call call) {
    session.requireOnline();
    Set<ConversationId> before = locked();
    session
        .device()
        .spareKeys()
        .recover(
            keyIn(call.request().json()),
            call.patiently(
                _ -> {
                  Set<ConversationId> still = locked();
                  int opened = (int) before.stream().filter(id -> !still.contains(id)).count();
                  call.answer(new Shown.Recovery(opened, still.size()));
                }));
  }

  private Set<ConversationId> locked() {
    return session.device().conversations().stream()
        .filter(summary -> summary.status().waitingFor().contains(Status.Wait.KEY))
        .map(Summary::id)
        .collect(Collectors.toSet());
  }
}

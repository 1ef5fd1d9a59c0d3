package org.chainmail.app;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.chainmail.app.http.Call;
import org.chainmail.app.http.LoopbackServer;
import org.chainmail.app.http.Problem;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Send;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Legible;
import org.chainmail.client.people.Chats;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.Refusal;

/** The page's calls that concern no one conversation. */
final class DeviceRoutes {
  private static final int PEOPLE_FOUND = 30;

  record Founding(String title, List<String> members, boolean again) {
    Founding {
      Objects.requireNonNull(title);
      members = List.copyOf(members);
    }
  }

  record Named(String id) {
    Named {
      Objects.requireNonNull(id);
    }
  }

  record PassphraseChange(String current, String next) {
    PassphraseChange {
      Objects.requireNonNull(current);
      Objects.requireNonNull(next);
    }
  }

  private final Device device;
  private final Path home;
  private final Runnable onChanged;
  private final Consumer<String> onPassphrase;

  DeviceRoutes(Device device, Path home, Runnable onChanged, Consumer<String> onPassphrase) {
    this.onPassphrase = onPassphrase;
    this.onChanged = onChanged;
    this.device = device;
    this.home = home;
  }

  void addTo(LoopbackServer server) {
    server.route("GET people", this::people);
    server.route("GET devices", this::devices);
    server.route("POST revoke", this::revoke);
    server.route("POST dismiss", this::dismiss);
    server.route("POST passphrase", this::setPassphrase);
    server.route("POST conversations", this::create);
  }

  private void people(Call call) throws IOException {
    Await.requireOnline(device);
    Set<UserId> members =
        call.optionalText("outside")
            .map(id -> Await.result(device.conversation(ConversationId.parse(id)).summary()))
            .map(summary -> summary.members().keySet())
            .orElse(Set.of());
    call.answer(
        Await.result(device.colleagues().search(call.text("text"), PEOPLE_FOUND, members)).stream()
            .map(People::view)
            .toList());
  }

  /** Whether the folder is locked is known offline too. */
  private void devices(Call call) throws IOException {
    boolean locked = DeviceFolder.isLocked(home);
    try {
      Await.requireOnline(device);
      List<OwnDevice> own = fromAuthority(device.ownDevices());
      call.answer(new View.OwnDevices(own.stream().map(this::view).toList(), locked, null));
    } catch (Problem problem) {
      call.answer(new View.OwnDevices(List.of(), locked, problem.getMessage()));
    }
  }

  private View.OwnDevice view(OwnDevice own) {
    return new View.OwnDevice(
        own.id().toString(),
        OwnDevice.fingerprint(own.id()),
        own.id().equals(device.certificate().id()),
        own.label(),
        own.enrolledAtMillis(),
        own.lastUsedAtMillis());
  }

  private void revoke(Call call) throws IOException {
    String id = call.json(Named.class).id;
    Await.requireOnline(device);
    OwnDevice chosen =
        fromAuthority(device.ownDevices()).stream()
            .filter(own -> own.id().toString().equals(id))
            .findAny()
            .orElseThrow(() -> Problem.notFound("You have no such device."));
    fromAuthority(device.revoke(chosen.id()));
    call.done();
  }

  private static <T> T fromAuthority(CompletableFuture<T> answer) {
    try {
      return Await.result(answer);
    } catch (CompletionException e) {
      throw e.getCause() instanceof Refusal refusal
          ? Problem.badRequest("The hospital's authority refused: " + refusal.getMessage() + ".")
          : Problem.unavailable("The hospital's authority did not answer. Try again shortly.");
    }
  }

  private void dismiss(Call call) throws IOException {
    Await.result(device.dismissNotice(call.json(Named.class).id));
    onChanged.run();
    call.done();
  }

  private void setPassphrase(Call call) throws IOException {
    PassphraseChange change = call.json(PassphraseChange.class);
    DeviceFolder.setPassphrase(home, change.current.isEmpty() ? null : change.current, change.next);
    onPassphrase.accept(change.next);
    call.done();
  }

  /** One at a time, so that a double click finds the first's conversation. */
  private synchronized void create(Call call) throws IOException, InterruptedException {
    Founding founding = call.json(Founding.class);
    List<UserId> others =
        founding.members.stream()
            .map(UserId::typed)
            .filter(user -> !user.equals(device.user()))
            .distinct()
            .toList();
    Conversation conversation =
        founding.title.isBlank() && others.size() <= 1 ? chat(others) : group(founding, others);
    call.answer(conversation.id().toString());
  }

  private Conversation chat(List<UserId> others) {
    if (others.isEmpty()) {
      throw Problem.badRequest("Choose a colleague, or give the conversation a title.");
    }
    UserId partner = others.getFirst();
    if (Chats.current(device.user(), partner, Await.result(device.conversations()))
        .filter(chat -> chat.members().containsKey(partner))
        .isEmpty()) {
      Await.requireOnline(device);
    }
    return Await.result(device.chatWith(partner));
  }

  private Conversation group(Founding founding, List<UserId> others) throws InterruptedException {
    Await.requireOnline(device);
    List<Summary> known = Await.result(device.conversations());
    if (!founding.again && !Chats.titledLike(device.user(), founding.title, known).isEmpty()) {
      throw Problem.needsConfirming(
          "You are already in a conversation called \"%s\". Messages could go to the wrong one."
              .formatted(Legible.line(founding.title)));
    }
    Send send = Await.result(device.found(NewConversation.of(founding.title, others)));
    Await.saved(send);
    return send.conversation();
  }
}

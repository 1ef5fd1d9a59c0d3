package org.chainmail.page;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.NewConversation;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.client.text.Legible;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** The page's calls that concern no one conversation. */
final class DeviceRoutes {
  private static final int PEOPLE_FOUND = 30;
  private static final Duration FOUNDING_POLL = Duration.ofMillis(50);

  private final Session session;
  private final DeviceCore device;
  private final Runnable onChanged;
  private @Nullable Call founding;

  DeviceRoutes(Session session, Runnable onChanged) {
    this.session = session;
    this.device = session.device();
    this.onChanged = onChanged;
  }

  void addTo(Routes routes) {
    routes.add("GET people", this::people);
    routes.addEvenIfEnded("GET devices", this::devices);
    routes.add("POST revoke", this::revoke);
    routes.add("POST dismiss", this::dismiss);
    routes.add("POST conversations", this::create);
  }

  private void people(Call call) {
    session.requireOnline();
    Set<UserId> members =
        call.request()
            .optionalText("outside")
            .map(id -> Routes.summaryOf(device.conversation(ConversationId.parse(id))))
            .map(summary -> summary.members().keySet())
            .orElse(Set.of());
    device
        .colleagues()
        .search(
            call.request().text("text"),
            PEOPLE_FOUND,
            members,
            call.then(found -> call.answer(found.stream().map(People::view).toList())));
  }

  /** Whether the device is locked is known offline too. */
  private void devices(Call call) {
    boolean locked = session.host().isLocked();
    Consumer<RuntimeException> without =
        why -> call.answer(new Shown.OwnDevices(List.of(), locked, why.getMessage()));
    Callback<Shown.OwnDevices> answer = call.then(call::answer);
    Session.attempt(
        () -> {
          session.requireOnline();
          device.ownDevices(
              Callback.of(
                  own -> answer.accept(new Shown.OwnDevices(views(own), locked, null)),
                  why -> call.later(() -> without.accept(fromAuthority(why)))));
        },
        without);
  }

  private List<Shown.OwnDevice> views(List<OwnDevice> devices) {
    return devices.stream()
        .map(
            own ->
                new Shown.OwnDevice(
                    own.id().toString(),
                    OwnDevice.fingerprint(own.id()),
                    !own.spareKey() && own.id().equals(device.signer().certificate().id()),
                    own.label(),
                    own.enrolledAtMillis(),
                    own.lastUsedAtMillis(),
                    own.spareKey(),
                    own.exposed()))
        .toList();
  }

  private void revoke(Call call) {
    Fields asked = call.request().json();
    String id = asked.text("id");
    String invitation = asked.optionalText("invitation").orElse("");
    session.requireOnline();
    device.ownDevices(
        call.then(
            devices -> {
              OwnDevice chosen =
                  devices.stream()
                      .filter(own -> own.id().toString().equals(id))
                      .findAny()
                      .orElseThrow(() -> Problem.notFound("You have no such device."));
              device.revoke(chosen.id(), invitation, call.then(_ -> call.done()));
            }));
  }

  private static Problem fromAuthority(ChainmailException why) {
    return Problem.unavailable(
        "The hospital's authority did not list them: " + Legible.line("" + why.getMessage()) + ".");
  }

  private void dismiss(Call call) {
    device.dismissNotice(call.request().json().text("id"));
    onChanged.run();
    call.done();
  }

  /** One at a time, so that a double click finds the first's conversation. */
  private void create(Call call) {
    if (founding != null && !founding.isOver()) {
      call.after(FOUNDING_POLL, () -> create(call));
      return;
    }
    founding = call;
    Fields asked = call.request().json();
    String title = asked.text("title");
    List<UserId> others =
        asked.texts("members").stream()
            .map(UserId::typed)
            .filter(user -> !user.equals(session.user()))
            .distinct()
            .toList();
    if (title.isBlank() && others.size() <= 1) {
      chat(others, call);
    } else {
      group(title, others, asked.flag("again"), call);
    }
  }

  private void chat(List<UserId> others, Call call) {
    if (others.isEmpty()) {
      throw Problem.badRequest("Choose a colleague, or give the conversation a title.");
    }
    UserId partner = others.getFirst();
    if (device.chat(partner).filter(chat -> chat.members().containsKey(partner)).isEmpty()) {
      session.requireOnline();
    }
    device.chatWith(partner, call.whenSaved(id -> call.answer(id.toString())));
  }

  private void group(String title, List<UserId> others, boolean again, Call call) {
    session.requireOnline();
    if (!again && !device.conversationsTitledLike(title).isEmpty()) {
      throw Titles.inUse(title);
    }
    device.found(
        NewConversation.of(title, others),
        device.newSendId(),
        call.untilSaved(id -> call.answer(id.toString())));
  }
}

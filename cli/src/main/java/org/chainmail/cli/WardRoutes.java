package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Patient;
import org.chainmail.connectors.hl7.Chat;
import org.chainmail.connectors.hl7.Rejection;
import org.chainmail.connectors.hl7.ResultPoster;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.Settings;

/** Finds where a ward's results go. The file is read each time, so it can change. Thread-safe. */
final class WardRoutes implements ResultPoster.Routes {
  /** It has a title if that is how it was found. */
  private record Route(Conversation to, Optional<String> title) {}

  private final DeviceAction action;
  private final Device device;
  private final DeviceChat chat;
  private final Optional<Path> file;
  private final Optional<String> otherwise;
  private final Map<String, Route> found = new ConcurrentHashMap<>();

  WardRoutes(
      DeviceAction action, DeviceChat chat, Optional<Path> file, Optional<String> otherwise) {
    this.action = action;
    this.chat = chat;
    device = chat.device();
    this.file = file;
    this.otherwise = otherwise;
  }

  /** So that a mistake shows at the start, and not with a ward's first critical result. */
  void check() throws IOException, InterruptedException, ExecutionException {
    for (String name : Stream.concat(otherwise.stream(), wards().values().stream()).toList()) {
      action.tellCautions(named(name));
    }
  }

  @Override
  public Chat.Ward to(String ward) throws Rejection, InterruptedException {
    try {
      Optional<String> name = Optional.ofNullable(wards().get(ward)).or(() -> otherwise);
      if (name.isEmpty()) {
        throw Rejection.error(
            ward.isEmpty() ? "PV1-3 names no ward" : "there is no route for the ward " + ward);
      }
      return chat.wardOf(named(name.get()));
    } catch (IOException | ExecutionException | CommandFailure e) {
      throw Rejection.refusal("it cannot be routed: " + FailureReporter.explain(e));
    }
  }

  private Map<String, String> wards() throws IOException {
    Map<String, String> wards = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    if (file.isPresent()) {
      Settings table = Settings.load(file.get(), "wards").table("wards");
      for (String ward : table.keys()) {
        if (wards.put(ward, table.string(ward)) != null) {
          throw table.mistake(ward, "is listed twice");
        }
      }
    }
    return wards;
  }

  /**
   * A title can pass to another conversation, so it is checked here, and again as a result leaves.
   */
  private Conversation named(String name) throws InterruptedException, ExecutionException {
    Route route = found.get(name);
    if (route == null || isOutdated(route, name)) {
      route = find(name);
      found.put(name, route);
    }
    return route.title.map(Condition.Titled::new).map(route.to::requiring).orElse(route.to);
  }

  private Route find(String name) throws InterruptedException, ExecutionException {
    Optional<Route> tagged = taggedSince(name);
    if (tagged.isPresent() && !hasPassedOn(name)) {
      return tagged.get();
    }
    ConversationId id;
    try {
      id = new ConversationFinder(action, device).toSendAfreshTo(name, true).id();
    } catch (CommandFailure e) {
      return taggedSince(name).orElseThrow(() -> e); // The device may only now have heard of it.
    }
    Conversation to = device.conversation(id);
    if (DeviceAction.stored(to).isEmpty()) {
      action.await(to.catchUp());
    }
    if (newest(to).filter(it -> it.title().equals(name) && it.duty().isEmpty()).isEmpty()) {
      return new Route(to, Optional.empty());
    }
    device.putNote(noteOf(name), id.toString().getBytes(UTF_8)).join();
    return new Route(to, Optional.of(name));
  }

  /**
   * A tag adds a patient to a title. Only the conversation that a title last led to is followed
   * through that, since one patient's own chat may well be named after the ward.
   */
  private Optional<Route> taggedSince(String name) {
    return device
        .note(noteOf(name))
        .join()
        .map(id -> device.conversation(ConversationId.parse(new String(id, UTF_8))))
        .flatMap(
            last ->
                newest(last)
                    .filter(it -> !Successors.isStopped(it) && !it.title().equals(name))
                    .filter(it -> Patient.titleWithout(it.title()).equals(name))
                    .map(it -> new Route(last, Optional.of(it.title()))));
  }

  private boolean hasPassedOn(String name) {
    return device.conversationsNamed(name).join().stream()
        .anyMatch(it -> it.title().equals(name) && it.successor().isEmpty());
  }

  private static String noteOf(String name) {
    return "hl7.route." + Hash.digest(name.getBytes(UTF_8));
  }

  /** One that has been tagged is found afresh each time. */
  private boolean isOutdated(Route route, String name) {
    return newest(route.to)
        .filter(
            it ->
                Successors.isStopped(it)
                    || route.title.stream()
                        .anyMatch(title -> !title.equals(name) || !title.equals(it.title())))
        .isPresent();
  }

  private Optional<Summary> newest(Conversation anyPart) {
    return DeviceAction.stored(Successors.onFrom(device, anyPart).getLast());
  }
}

package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.chainmail.cli.hl7.Chat;
import org.chainmail.cli.hl7.Rejection;
import org.chainmail.cli.hl7.ResultPoster;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.Settings;

/** Finds where a ward's results go. The file is read each time, so it can change. Thread-safe. */
final class WardRoutes implements ResultPoster.Routes {
  private record Route(Conversation to, boolean isByTitle) {}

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
      ConversationId id = new ConversationFinder(action, device).toSendAfreshTo(name, true).id();
      Conversation to = device.conversation(id);
      if (DeviceAction.stored(to).isEmpty()) {
        action.await(to.catchUp());
      }
      route =
          new Route(
              to,
              newest(to).filter(it -> it.title().equals(name) && it.duty().isEmpty()).isPresent());
      found.put(name, route);
    }
    return route.isByTitle ? route.to.requiring(new Condition.Titled(name)) : route.to;
  }

  private boolean isOutdated(Route route, String name) {
    return newest(route.to)
        .filter(it -> Successors.isStopped(it) || (route.isByTitle && !it.title().equals(name)))
        .isPresent();
  }

  private Optional<Summary> newest(Conversation anyPart) {
    return DeviceAction.stored(Successors.onFrom(device, anyPart).getLast());
  }
}

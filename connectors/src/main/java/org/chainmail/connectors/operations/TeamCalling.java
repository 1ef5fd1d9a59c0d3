package org.chainmail.connectors.operations;

import com.google.common.base.Joiner;
import com.google.common.base.Strings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.client.people.TeamCall;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** Starts a team call by the names of its roles, and watches it. */
public final class TeamCalling {
  private TeamCalling() {}

  private static final Duration LOOK_AGAIN = Duration.ofMillis(200);

  /** For {@link #start}, so that nothing gets ahead while the roles are looked up. */
  public static List<SendId> keepPlaces(Device device, List<String> names) {
    return names.stream().map(it -> device.requests().keepPlace(Strings.nullToEmpty(it))).toList();
  }

  public static SendId start(
      Caller action,
      Device device,
      @Nullable String id,
      List<String> names,
      Content words,
      List<SendId> places)
      throws InterruptedException, ExecutionException {
    try {
      SendId call = Messages.idOf(id);
      // A repeat must not fail for want of the relay, since the first may land.
      if (!device.onCall().repeatTeamCall(call, names, words).get()) {
        action.awaitConnectionOr(device, "NOBODY was called.");
        List<Duty> roles = new ArrayList<>();
        Map<UserId, SendId> byRole = new HashMap<>();
        for (int i = 0; i < names.size(); i++) {
          roles.add(roleNamed(action, device, Strings.nullToEmpty(names.get(i))));
          byRole.putIfAbsent(roles.getLast().role(), places.get(i));
        }
        device.onCall().callTeam(call, roles, words, byRole).get();
      }
      return call;
    } finally {
      places.forEach(device.requests()::release);
    }
  }

  private static Duty roleNamed(Caller action, Device device, String name)
      throws InterruptedException, ExecutionException {
    return action
        .await(device.onCall().named(name))
        .orElseThrow(
            () ->
                new CommandFailure(
                    "There is no on-call role '%s', so NOBODY was called.".formatted(name)));
  }

  /** Gives each role's part whenever it changes, until none is awaited or the time is up. */
  public static TeamCall watch(
      Device device, SendId id, Duration limit, Consumer<TeamCall.Leg> onChange)
      throws InterruptedException, ExecutionException {
    Map<UserId, String> told = new HashMap<>();
    long endNanos = System.nanoTime() + limit.toNanos();
    while (true) {
      TeamCall call =
          device
              .onCall()
              .teamCall(id)
              .get()
              .orElseThrow(
                  () ->
                      new CommandFailure(
                          "This team call can no longer be watched. Read each role's conversation."));
      for (TeamCall.Leg leg : call.legs()) {
        if (!describe(leg).equals(told.put(leg.role(), describe(leg)))) {
          onChange.accept(leg);
        }
      }
      if (call.isSettled() || System.nanoTime() - endNanos > 0) {
        return call;
      }
      Thread.sleep(LOOK_AGAIN);
    }
  }

  public static String describe(TeamCall.Leg leg) {
    String called = Joiner.on(", ").join(leg.called());
    String toPhone =
        leg.unwoken().isEmpty()
            ? ""
            : ". PHONE those who could not be woken: " + Joiner.on(", ").join(leg.unwoken());
    String waiting =
        called.isEmpty() ? "" : ", and waiting for " + called + " to acknowledge" + toPhone;
    if (leg.isWithdrawn()) {
      return "withdrawn" + waiting;
    }
    if (leg.call().isEmpty() || leg.failure().isPresent()) {
      return leg.failure().map(why -> "NOT CALLED: " + why).orElse("not sent yet");
    }
    if (leg.isCalledOff()) {
      return "you have reached them";
    }
    return leg.coming().isEmpty()
        ? "calling " + called + toPhone
        : "coming: " + Joiner.on(", ").join(leg.coming()) + waiting;
  }

  public static JsonObject json(TeamCall.Leg leg) {
    return new JsonObject()
        .put("role", leg.name())
        .put("conversation", leg.call().map(Message::conversation).orElse(null))
        .put("index", leg.call().map(Message::index).orElse(null))
        .put("called", leg.called())
        .put("not_woken", leg.unwoken())
        .put("coming", leg.coming())
        .put("failure", leg.failure().orElse(null));
  }
}

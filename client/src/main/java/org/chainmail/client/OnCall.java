package org.chainmail.client;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.host.CoreThread;
import org.chainmail.client.people.TeamCall;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.UserId;

/**
 * The hospital's on-call roles. A role is named by {@link Duty#role}. Thread-safe, and no call
 * blocks.
 */
public final class OnCall {
  private final Device device;
  private final CoreThread thread;

  OnCall(Device device) {
    this.device = device;
    thread = device.thread();
  }

  /** The roles whose names hold every word, and who holds each. */
  public CompletableFuture<List<Duty>> search(String text, int limit) {
    return thread.ask((core, result) -> core.roles().search(text, limit, result));
  }

  public CompletableFuture<Optional<Duty>> named(String name) {
    return thread.ask((core, result) -> core.roles().named(name, result));
  }

  /**
   * Those whose rotas list this user. {@code DeviceListener.onRolesChanged} says when to ask again.
   */
  public CompletableFuture<List<Duty>> own() {
    return thread.call(core -> core.roles().own());
  }

  /**
   * The user's one conversation with a role, which is started if there is none. All on its rota can
   * read it, and its messages call whoever holds the role. A message through this handle is refused
   * once the role has been ended.
   */
  public CompletableFuture<Conversation> writeTo(UserId role) {
    Condition listed = new Condition.OnCall(role);
    return thread.ask(
        (core, result) ->
            core.roles()
                .writeTo(role, result.from(id -> device.conversation(id).requiring(listed))));
  }

  /** That conversation, if this device holds it. Nothing is started. */
  public CompletableFuture<Optional<Conversation>> ownWith(UserId role) {
    return thread.call(core -> core.roles().ownWith(role).map(device::conversation));
  }

  /**
   * Anyone on the rota may. It needs the authority, and fails if someone else has handed the role
   * to a third person or to themselves within the last minute.
   */
  public CompletableFuture<Duty> handOver(UserId role, UserId holder, Optional<UserId> backup) {
    return thread.ask(
        (core, result) ->
            core.roles().handOver(role, OptionalLong.empty(), holder, backup, result));
  }

  /** For a user who has been shown the role. It fails if someone else has handed it over since. */
  public CompletableFuture<Duty> handOver(Duty seen, UserId holder, Optional<UserId> backup) {
    OptionalLong serial = OptionalLong.of(seen.handoverSerial());
    return thread.ask(
        (core, result) -> core.roles().handOver(seen.role(), serial, holder, backup, result));
  }

  /**
   * Up to 1,000 handovers before a number, newest first. Their signatures and links are checked.
   */
  public CompletableFuture<List<Handover>> record(UserId role, long before) {
    return thread.ask((core, result) -> core.roles().record(role, before, result));
  }

  /** Sends one urgent message to each role. A repeat under the same id calls nobody twice. */
  public CompletableFuture<Void> callTeam(SendId id, List<Duty> roles, Content words) {
    return callTeam(id, roles, words, Map.of());
  }

  /** The same, in the {@linkplain Requests#keepPlace places} that were kept for the roles. */
  public CompletableFuture<Void> callTeam(
      SendId id, List<Duty> roles, Content words, Map<UserId, SendId> places) {
    Map<UserId, String> called = new LinkedHashMap<>();
    roles.forEach(it -> called.put(it.role(), it.name()));
    return thread.perform(core -> core.teamCalls().start(id, called, words, places));
  }

  /**
   * The same without the relay. False unless the device remembers this call, to roles of these
   * names.
   */
  public CompletableFuture<Boolean> repeatTeamCall(SendId id, List<String> names, Content words) {
    Set<String> named = new HashSet<>(names);
    return thread.call(
        core -> {
          Map<UserId, String> called = new LinkedHashMap<>();
          core.teamCalls()
              .find(id)
              .ifPresent(call -> call.legs().forEach(it -> called.put(it.role(), it.name())));
          boolean isRepeat = !called.isEmpty() && named.equals(new HashSet<>(called.values()));
          if (isRepeat) {
            core.teamCalls().start(id, called, words);
          }
          return isRepeat;
        });
  }

  /** Who is coming, for one of the last ten team calls that this device made. */
  public CompletableFuture<Optional<TeamCall>> teamCall(SendId id) {
    return thread.call(core -> core.teamCalls().find(id));
  }
}

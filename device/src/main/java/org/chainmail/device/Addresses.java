package org.chainmail.device;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.client.store.View;
import org.chainmail.device.host.Done;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Attempt;
import org.chainmail.device.wards.OnCallRoles;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;

/** Finds the conversation that an {@link Address} means, under the rules of {@link DeviceCore}. */
public final class Addresses {
  /**
   * @param citable the parts in which an index may count, the oldest first
   */
  record Found(List<ConversationId> citable, List<Condition> conditions) {}

  private final DeviceCore device;
  private final DeviceParts parts;

  /** The colleagues whose chats this process has brought up to date. */
  private final Set<UserId> checked = new HashSet<>(0);

  Addresses(DeviceCore device, DeviceParts parts) {
    this.device = device;
    this.parts = parts;
  }

  /** The parts in which an index may count, as far as the device holds them. It asks nobody. */
  public List<ConversationId> held(Address address) {
    Optional<ConversationId> any =
        switch (address) {
          case Address.Part(ConversationId id) ->
              device.conversation(id).summary().map(Summary::id);
          case Address.Role role -> knownRole(role).flatMap(device.roles()::ownWith);
          case Address.Colleague(UserId user) -> device.chat(user).map(Summary::id);
          case Address.Typed _ -> Optional.empty();
        };
    return any.map(id -> address instanceof Address.Part ? List.of(id) : wardOf(id))
        .orElse(List.of());
  }

  /** Whether two addresses may lead to one conversation, for all that the device knows. */
  public boolean mayMeet(Address one, Address other) {
    if (one.equals(other)) {
      return true;
    }
    if (one instanceof Address.Part(ConversationId id)) {
      return mayMean(other, wardOf(id));
    }
    if (other instanceof Address.Part(ConversationId id)) {
      return mayMean(one, wardOf(id));
    }
    Optional<String> key = nameIn(one).map(Names::roleKey);
    return key.isPresent() && key.equals(nameIn(other).map(Names::roleKey));
  }

  private boolean mayMean(Address address, List<ConversationId> ward) {
    return switch (address) {
      case Address.Part(ConversationId id) -> ward.contains(id);
      case Address.Role role ->
          mayBeWithRole(role.name(), ward.getLast()) || held(role).equals(ward);
      case Address.Colleague(UserId user) ->
          device
              .conversation(ward.getLast())
              .summary()
              .flatMap(Summary::partner)
              .equals(Optional.of(user));
      case Address.Typed(String name) ->
          ward.stream().anyMatch(id -> isCalled(id, name)) || mayBeWithRole(name, ward.getLast());
    };
  }

  private boolean isCalled(ConversationId id, String name) {
    View view = parts.conversations.view(id);
    return id.toString().startsWith(name) || (view != null && view.title().equals(name));
  }

  /** A role's name comes only with its rota. */
  private boolean mayBeWithRole(String name, ConversationId id) {
    return Optional.ofNullable(parts.conversations.view(id))
        .flatMap(view -> view.access().role())
        .filter(role -> parts.decrees.duty(role).stream().allMatch(it -> isCalled(it, name)))
        .isPresent();
  }

  private static boolean isCalled(Duty duty, String name) {
    return Names.sameRole(duty.name(), name);
  }

  private static Optional<String> nameIn(Address address) {
    return switch (address) {
      case Address.Role(String name, var _) -> Optional.of(name);
      case Address.Typed(String name) -> Optional.of(name);
      default -> Optional.empty();
    };
  }

  /**
   * At a request's turn.
   *
   * @param starts whether the request starts a conversation if there is none
   */
  Found await(Attempt attempt, boolean starts, boolean isRepeat) {
    Address address = attempt.request().to();
    if (address instanceof Address.Part(ConversationId id)) {
      return new Found(List.of(id), List.of());
    }
    // A repeat must not fail for want of the relay, since the first may land.
    if (isRepeat && !held(address).isEmpty()) {
      return new Found(held(address), List.of());
    }
    return switch (address) {
      case Address.Role role -> withRole(awaitRole(role, attempt), attempt, starts);
      case Address.Colleague(UserId user) -> withColleague(user, attempt);
      default -> throw new Attempt.NotYet();
    };
  }

  private Found withRole(UserId role, Attempt attempt, boolean starts) {
    if (starts) {
      ConversationId id = attempt.await("thread", found -> device.roles().writeTo(role, found));
      return new Found(wardOf(id), List.of(new Condition.OnCall(role)));
    }
    if (device.roles().ownWith(role).isEmpty()) {
      attempt.<Done>await("all", device::catchUp); // Another of the user's devices may have it.
    }
    return new Found(
        wardOf(
            device.roles().ownWith(role).orElseThrow(() -> OnCallRoles.notWrittenTo(parts.user()))),
        List.of());
  }

  /** The chat that the device holds may have become a group, where the send would be refused. */
  private Found withColleague(UserId user, Attempt attempt) {
    if (!checked.contains(user)) {
      for (Summary chat : device.chat(user).stream().toList()) {
        var _ = attempt.<Summary>awaitBriefly("held", device.conversation(chat.id())::catchUp);
      }
      checked.add(user);
    }
    ConversationId id = attempt.await("chat", found -> device.chatWith(user, found));
    return new Found(wardOf(id), List.of(new Condition.ChatWith(user)));
  }

  /** A role's id follows from its name, so one that the device has written to needs no look-up. */
  private UserId awaitRole(Address.Role role, Attempt attempt) {
    if (role.id().isPresent() || !held(role).isEmpty()) {
      return knownRole(role).orElseThrow();
    }
    if (!parts.relay.isOnline()) {
      throw new Attempt.NotYet();
    }
    Optional<Duty> duty = attempt.await("role", found -> device.roles().named(role.name(), found));
    return duty.orElseThrow(OnCallRoles::noSuchName).role();
  }

  private Optional<UserId> knownRole(Address.Role role) {
    return role.id()
        .or(
            () ->
                parts.decrees.duties().stream()
                    .filter(it -> isCalled(it, role.name()))
                    .findAny()
                    .map(Duty::role));
  }

  private List<ConversationId> wardOf(ConversationId id) {
    return new ConversationHistory(id, parts).parts();
  }
}

package org.chainmail.cli;

import static org.chainmail.cli.PipeRequest.required;

import com.google.common.base.Joiner;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;

/**
 * Finds what a pipe's request names. An id names one part, and a role all the parts into which
 * restores have divided the user's conversation with it, the oldest first.
 */
final class PipeAddresses {
  private static final Duration LOOK_AGAIN = Duration.ofMillis(500);
  private static final Duration BRIEFLY = Duration.ofSeconds(3);

  private final DeviceAction action;
  private final Device device;
  private final Map<String, UserId> roles = new ConcurrentHashMap<>();
  private final Set<ConversationId> checkedChats = new HashSet<>();

  PipeAddresses(DeviceAction action, Device device) {
    this.action = action;
    this.device = device;
  }

  /** Only a message that cites no other starts a conversation with a role. */
  List<Conversation> toSend(PipeRequest request) throws InterruptedException, ExecutionException {
    if (request.user() != null && request.reply() == null && request.correct() == null) {
      if (request.conversation() != null || request.role() != null) {
        throw new CommandFailure(
            "A request names just one of \"user\", \"conversation\" and \"role\".");
      }
      return Successors.partsOf(device, chatWith(UserId.typed(request.user()), request));
    }
    Optional<UserId> role = roleIn(request);
    return role.isPresent() && request.reply() == null && request.correct() == null
        ? Successors.partsOf(device, action.await(device.onCall().writeTo(role.get())))
        : existing(request);
  }

  /** The chat that the device holds may have become a group, where the send would be refused. */
  private Conversation chatWith(UserId user, PipeRequest request)
      throws InterruptedException, ExecutionException {
    Conversation held = action.await(device.chatWith(user));
    if (isRepeat(device, request) || !checkedChats.add(held.id())) {
      return held;
    }
    boolean _ = DeviceAction.finishes(held.catchUp(), Comparators.min(action.patience, BRIEFLY));
    return action.await(device.chatWith(user));
  }

  List<Conversation> existing(PipeRequest request) throws InterruptedException, ExecutionException {
    if (request.user() != null) {
      throw new CommandFailure(
          "Only a new message can name a \"user\". Its outcome gives the \"conversation\" to name otherwise.");
    }
    UserId role = roleIn(request).orElse(null);
    if (role == null) {
      return List.of(
          device.conversation(
              ConversationId.parse(required(request.conversation(), "conversation"))));
    }
    if (device.onCall().ownWith(role).get().isEmpty()) {
      action.await(device.catchUp()); // Another of the user's devices may have written to it.
    }
    return Successors.partsOf(
        device,
        device
            .onCall()
            .ownWith(role)
            .get()
            .orElseThrow(
                () ->
                    new CommandFailure(
                        "%s has not written to that role yet. Name someone else's call by its \"conversation\"."
                            .formatted(device.user()))));
  }

  /** As far as the device holds it. It starts nothing and waits for nobody. For any thread. */
  List<Conversation> held(PipeRequest request) throws InterruptedException, ExecutionException {
    if (request.conversation() != null) {
      Conversation named = device.conversation(ConversationId.parse(request.conversation()));
      return request.role() == null
              && request.user() == null
              && DeviceAction.stored(named).isPresent()
          ? List.of(named)
          : List.of();
    }
    Optional<Conversation> held = Optional.empty();
    if (request.user() != null) {
      UserId user = UserId.typed(request.user());
      Optional<Summary> chat = device.thread().call(core -> core.chat(user)).get();
      held = chat.map(it -> device.conversation(it.id()));
    } else if (request.role() != null) {
      UserId known = roles.get(request.role());
      Optional<UserId> role =
          known != null ? Optional.of(known) : heldRole(request.role()).map(Duty::role);
      held = role.flatMap(it -> device.onCall().ownWith(it).join());
    }
    return held.map(it -> Successors.partsOf(device, it)).orElse(List.of());
  }

  /** Waits until the user has written to the role. For any thread. */
  List<Conversation> onceWrittenTo(UserId role) throws InterruptedException, ExecutionException {
    Optional<Conversation> own = device.onCall().ownWith(role).get();
    while (own.isEmpty()) {
      Thread.sleep(LOOK_AGAIN);
      own = device.onCall().ownWith(role).get();
    }
    return Successors.partsOf(device, own.get());
  }

  Optional<UserId> roleIn(PipeRequest request) throws InterruptedException, ExecutionException {
    if (request.role() == null) {
      return Optional.empty();
    }
    if (request.conversation() != null) {
      throw new CommandFailure("A request names a \"conversation\" or a \"role\", not both.");
    }
    if (!roles.containsKey(request.role())) {
      // A repeat must not fail for want of the relay, since the first may land.
      Optional<Duty> known =
          isRepeat(device, request) ? heldRole(request.role()) : Optional.empty();
      if (known.isPresent()) {
        return known.map(Duty::role);
      }
      action.awaitConnectionOr(device, "Nothing was done.");
      Duty duty =
          new ConversationFinder(action, device)
              .roleNamed(request.role())
              .orElseThrow(() -> new CommandFailure("There is no on-call role of that name."));
      roles.put(request.role(), duty.role());
    }
    return Optional.of(roles.get(request.role()));
  }

  static boolean isRepeat(Device device, PipeRequest request) {
    return request.id() != null && device.outcome(SendId.parse(request.id())).join().isPresent();
  }

  private Optional<Duty> heldRole(String name) throws InterruptedException, ExecutionException {
    return device.conversations().get().stream()
        .flatMap(summary -> summary.duty().stream())
        .filter(duty -> Names.sameRole(duty.name(), name))
        .findFirst();
  }

  static CommandFailure ambiguous(String field, List<Conversation> parts) {
    return new CommandFailure(
        "Numbers start again after a restore, so \"%s\" could count in any of these, the oldest first. Nothing was done. Name one as the \"conversation\".\n%s"
            .formatted(field, Joiner.on('\n').join(Lists.transform(parts, Conversation::id))));
  }
}

package org.chainmail.connectors.pipe;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.UnsentChange;
import org.chainmail.connectors.operations.Caller;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.device.queue.Address;
import org.chainmail.device.wards.OnCallRoles;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * Finds what a request names that goes in no queue. An id names one part, and a role all the parts
 * into which restores have divided the user's conversation with it, the oldest first.
 */
final class PipeAddresses {
  private static final Duration LOOK_AGAIN = Duration.ofMillis(500);

  private final Caller action;
  private final Device device;
  private final Map<String, UserId> roles = new ConcurrentHashMap<>();

  PipeAddresses(Caller action, Device device) {
    this.action = action;
    this.device = device;
  }

  List<Conversation> existing(PipeRequest request) throws InterruptedException, ExecutionException {
    Address address = request.address(false);
    if (address instanceof Address.Part(ConversationId id)) {
      return List.of(device.conversation(id));
    }
    UserId role = roleIn(request).orElseThrow();
    if (device.onCall().ownWith(role).get().isEmpty()) {
      // An earlier request, or another of the user's devices, may have written to it.
      boolean _ =
          action.waitsUntil(
              () -> !device.thread().call(core -> core.requests().holdsUp(address)).join());
      action.await(device.catchUp());
    }
    return Successors.partsOf(
        device,
        device
            .onCall()
            .ownWith(role)
            .get()
            .orElseThrow(() -> OnCallRoles.notWrittenTo(device.user())));
  }

  /** As of now, and of any of the device's processes. */
  CompletableFuture<List<SendId>> pendingChanges(PipeRequest request) {
    Address address = request.address(false);
    return device
        .thread()
        .call(
            core ->
                (address instanceof Address.Part(ConversationId id)
                        ? Stream.of(id)
                        : core.requests().addresses().held(address).stream().limit(1))
                    .flatMap(part -> core.conversation(part).unsentChanges().stream())
                    .filter(it -> it.outcome().equals(Outcome.PENDING))
                    .map(UnsentChange::id)
                    .toList());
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
    if (!(request.address(false) instanceof Address.Role(String name, var _))) {
      return Optional.empty();
    }
    if (!roles.containsKey(name)) {
      action.awaitConnectionOr(device, "Nothing was done.");
      roles.put(
          name,
          action.await(device.onCall().named(name)).orElseThrow(OnCallRoles::noSuchName).role());
    }
    return Optional.of(roles.get(name));
  }
}

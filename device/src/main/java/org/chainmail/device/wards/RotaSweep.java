package org.chainmail.device.wards;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Labels;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.Sweep;
import org.chainmail.device.sending.Warrants;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;

/**
 * Brings conversations with a role into line with its new rota, though nobody opens them. It does
 * not pause, since a newcomer may hold the role already and have a call to answer.
 */
public record RotaSweep(Warrants warrants, ActiveConversations conversations, Steps steps)
    implements Sweep.Job {
  public static final int AT_ONCE = 32;
  private static final long LOOK_AGAIN_MILLIS = 1000;

  /** Only those on a rota are told of the next. Its callers learn that the last is revoked. */
  @Override
  public long version() {
    return warrants.decrees().duties().stream()
        .mapToLong(duty -> duty.rota().serial() + warrants.revocations().countOf(duty.role()))
        .sum();
  }

  @Override
  public List<ConversationId> conversationsIn(DeviceStore store) {
    Set<ConversationId> withRoles =
        warrants.decrees().duties().stream()
            .map(Duty::role)
            .flatMap(role -> store.labelled(Labels.with(role)).stream())
            .collect(Collectors.toSet());
    return store.lastChangedFirst().stream().filter(withRoles::contains).toList();
  }

  /** It goes on only once the change has landed, so that a crash does not lose it. */
  @Override
  public void visit(ConversationId id, Runnable then) {
    ActiveConversation conversation = conversations.get(id);
    UserId role = conversation.state.view().access().role().orElse(null);
    if (role == null || !conversation.state.isMember()) {
      then.run();
    } else if (!warrants.revocations().isCurrent(warrants.clock().nowMillis())
        || warrants.decrees().awaitsRota(role)
        || warrants.areDue(conversation.state)) {
      conversation.inspect();
      steps.task(() -> visit(id, then)).in(LOOK_AGAIN_MILLIS);
    } else {
      then.run();
    }
  }
}

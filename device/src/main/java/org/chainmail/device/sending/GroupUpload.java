package org.chainmail.device.sending;

import org.chainmail.client.SendId;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.keys.GroupKeys;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Grant;

/** Puts groups' keys on the relay for one removal, while the ward goes on under its old key. */
final class GroupUpload {
  enum Stage {
    UNDER_WAY,
    STORED,
    REFUSED
  }

  /** A device that has enrolled since is in no group, and has to ask for the key. */
  private static final long FRESH_MILLIS = 30_000;

  final GroupKeys groups;
  private final SendId removal;
  private final ConversationState state;
  private Stage stage = Stage.UNDER_WAY;
  private long staleAtMillis = Long.MAX_VALUE;

  /** {@code task} runs when the relay has answered. */
  GroupUpload(SendId removal, GroupKeys groups, ConversationState state, Task task) {
    this.removal = removal;
    this.groups = groups;
    this.state = state;
    Grant.Builder grant =
        Grant.newBuilder()
            .setConversation(Protos.bytes(state.id()))
            .addAllWraps(groups.wrapsToUpload())
            .setPushWraps(true);
    state.ask(
        task,
        DeviceFrame.newBuilder().setGrant(grant),
        reply -> {
          stage = reply.hasDone() ? Stage.STORED : Stage.REFUSED;
          staleAtMillis = state.steps().nowMillis() + FRESH_MILLIS;
        });
  }

  Stage stage() {
    return stage;
  }

  boolean isUsable() {
    return stage == Stage.STORED && state.steps().nowMillis() < staleAtMillis;
  }

  boolean serves(SendId send) {
    return send.equals(removal) && state.steps().nowMillis() < staleAtMillis;
  }
}

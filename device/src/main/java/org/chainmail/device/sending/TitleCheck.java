package org.chainmail.device.sending;

import java.util.Optional;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Encoder;

/**
 * For sends whose author chose the conversation by its title while the device could not catch up.
 * Another conversation may have taken that title, as when a bed gets a new patient.
 */
final class TitleCheck {
  private static final String NOTE = "title-check/";

  private TitleCheck() {}

  static void require(ConversationState state) {
    if (!isDue(state)) {
      keep(state, Optional.of(lastRename(state)));
    }
  }

  static boolean isDue(ConversationState state) {
    return expected(state).isPresent();
  }

  /** Ends the check, on a view that is current. True if there has been no new title since. */
  static boolean passes(ConversationState state) {
    boolean same = expected(state).equals(Optional.of(lastRename(state)));
    keep(state, Optional.empty());
    return same;
  }

  private static long lastRename(ConversationState state) {
    return state.view().roster().lastRename().map(RosterStep::index).orElse(0L);
  }

  private static Optional<Long> expected(ConversationState state) {
    return state
        .store()
        .note(NOTE + state.id(), in -> in.optional(it -> it.u64()))
        .flatMap(it -> it);
  }

  private static void keep(ConversationState state, Optional<Long> rename) {
    Encoder out = new Encoder().optional(rename, (index, to) -> to.u64(index));
    state.store().putNote(NOTE + state.id(), out.toBytes());
  }
}

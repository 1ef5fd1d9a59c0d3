package org.chainmail.device.sending;

import com.google.common.collect.Sets;
import java.util.Optional;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.keys.Titles;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Warrant;

/** Whether a records policy covers a conversation, and so which change of members it calls for. */
final class Coverage {
  static final int CHAT_MEMBERS = 2;

  private Coverage() {}

  static Optional<Control.Members> changeUnder(RecordsPolicy policy, ConversationState state) {
    View view = state.view();
    boolean hasKeeper = view.access().charter().keeper().isPresent();
    if (policy.keeper().isEmpty()) {
      // A keeper who is the last member holds the only keys, and stays to hand them to the next.
      return Optional.of(policy.change(view.access()))
          .filter(_ -> hasKeeper && !view.chosenMembers().isEmpty());
    }
    if (covers(policy, state)) {
      return Optional.of(policy.change(view.access()));
    }
    return Optional.of(new Warrant.Exemption(policy).change(view.access()))
        .filter(_ -> hasKeeper && new ConversationPast(view, state.store()).isKnown());
  }

  static boolean covers(RecordsPolicy policy, ConversationState state) {
    return policy.coversChats()
        || !isChat(state)
        || new ConversationPast(state.view(), state.store()).staysCovered();
  }

  /** A revoked device cannot open a chat to the keeper by adding a third member. */
  private static boolean isChat(ConversationState state) {
    return Sets.difference(state.view().chosenMembers(), state.roster().cutoffs().unconfirmed())
                .size()
            <= CHAT_MEMBERS
        && !Titles.hasOne(state);
  }
}

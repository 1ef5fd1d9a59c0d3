package org.chainmail.device.sending;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.keys.Titles;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/** Whether a records policy covers a conversation, and so which change of members it calls for. */
final class Coverage {
  private static final int CHAT_MEMBERS = 2;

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
        .filter(_ -> hasKeeper && !Titles.isInDoubt(state));
  }

  static boolean covers(RecordsPolicy policy, ConversationState state) {
    return policy.coversChats() || !isChat(state) || staysCovered(state.view());
  }

  /** A revoked device cannot open a chat to the keeper by adding a third member. */
  private static boolean isChat(ConversationState state) {
    return Sets.difference(state.view().chosenMembers(), state.roster().cutoffs().unconfirmed())
                .size()
            <= CHAT_MEMBERS
        && !Titles.hasOne(state);
  }

  /** A ward that has had a keeper gets the next, whatever it has shrunk to. So does a held chat. */
  private static boolean staysCovered(View view) {
    Charter charter = view.access().charter();
    return (charter.policy() > 0 || charter.keeper().isPresent())
        && (charter.held() || view.chosenMembers().isEmpty() || wasWard(view));
  }

  private static boolean wasWard(View view) {
    Set<UserId> everChosen = new HashSet<>(view.chosenMembers());
    for (RosterStep step : view.roster().steps()) {
      Warrant warrant = step.warrant().orElse(null);
      if (step.control() instanceof Control.Members change
          && !(warrant instanceof RecordsPolicy || warrant instanceof Warrant.Exemption)) {
        everChosen.addAll(change.removed());
      }
    }
    return everChosen.size() > CHAT_MEMBERS
        || view.rename().isPresent()
        || !view.keyring().title().isEmpty();
  }
}

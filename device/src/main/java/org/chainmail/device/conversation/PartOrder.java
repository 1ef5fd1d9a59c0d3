package org.chainmail.device.conversation;

import java.util.List;
import java.util.stream.Stream;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;

/**
 * Keeps a successor's news behind that of the ward's earlier parts. It waits for as long as the
 * relay may yet supply those, as for any earlier entry of one chain.
 */
record PartOrder(ConversationState state, ActiveConversations all) {
  /**
   * If not, listeners have been told of whatever the relay lacks of the part before.
   *
   * @param begun whether they have heard of this part already, and so of any such gap
   */
  boolean mustWait(boolean begun) {
    if (awaitsPartBefore(state.view(), begun)) {
      return true;
    }
    state.view().access().charter().restored().filter(_ -> !begun).ifPresent(this::tellOfGap);
    return false;
  }

  private boolean awaitsPartBefore(View part, boolean begun) {
    Charter.Restored cited = part.access().charter().restored().orElse(null);
    if (cited == null) {
      return false;
    }
    ConversationId id = cited.predecessor();
    View old = all.view(id);
    boolean isKnown =
        old != null && old.head().index() >= cited.lastAgreed() && old.roster().isVerified();
    return (!isKnown && !begun && isOnItsWay(id))
        || (old != null && (isUntold(old) || awaitsPartBefore(old, begun)));
  }

  private boolean isUntold(View old) {
    boolean lags = state.listeners().toldThrough(old.id(), old.shown()) < old.head().index();
    if (!all.isActive(old.id())) {
      if (lags) {
        all.review(old.id());
      }
      return lags;
    }
    return lags || all.get(old.id()).owesListeners();
  }

  /** Whoever was seated in a later part is refused this one until they have shown that. */
  private boolean isOnItsWay(ConversationId old) {
    return all.get(old).isFetching()
        || after(old).anyMatch(it -> all.isActive(it) && all.get(it).isOpeningEarlierParts());
  }

  private void tellOfGap(Charter.Restored cited) {
    long from = all.headIndex(cited.predecessor()) + 1;
    if (from <= cited.lastAgreed()) {
      state.listeners().tell(it -> it.onGap(cited.predecessor(), from, cited.lastAgreed()));
    }
  }

  /** This part has told all that it has. */
  void passOn() {
    List<ConversationId> held = after(state.id()).filter(state.listeners().held::covers).toList();
    held.forEach(all::review);
  }

  /** With those whose claims have yet to be checked. */
  private Stream<ConversationId> after(ConversationId old) {
    KnownSuccessor known = KnownSuccessor.of(old, state.store());
    return Stream.concat(
            known.sound().stream(), known.claims().stream().map(KnownSuccessor.Claim::id))
        .flatMap(next -> Stream.concat(Stream.of(next), after(next)));
  }
}

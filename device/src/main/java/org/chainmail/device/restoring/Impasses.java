package org.chainmail.device.restoring;

import java.util.HashMap;
import java.util.Map;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.device.chain.SuccessorSeats;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.Readiness;
import org.chainmail.device.heads.Kept;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.step.Patience;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;

/**
 * Notices when a restored conversation has a successor that this user cannot go on in: one that
 * leaves them out, or whose members are not the old chain's.
 */
final class Impasses {
  /** A founding that seats the user may be on its way, or an admin may be about to add them. */
  private static final long PATIENCE_MILLIS = 45_000;

  private final ActiveConversations conversations;
  private final Readiness readiness;
  private final Map<ConversationId, Patience> waits = new HashMap<>(0);

  Impasses(ActiveConversations conversations, Readiness readiness) {
    this.conversations = conversations;
    this.readiness = readiness;
  }

  /** For one in which sends wait, and for which no sound successor is known. */
  boolean hasLasted(ActiveConversation old, KnownSuccessor known) {
    boolean isFounding =
        known
            .founding()
            .map(conversations::get)
            .filter(
                own -> own.state.exists() && own.outboxInUse().filter(Outbox::isFrozen).isEmpty())
            .isPresent();
    if (!readiness.isCaughtUp()) {
      return false;
    }
    if (isFounding || old.mayALaterPartLackASeat() || (known.isOpen() && !isShutOut(old))) {
      end(old.state.id());
      return false;
    }
    long now = old.state.steps().nowMillis();
    Patience patience = waits.get(old.state.id());
    if (patience == null) {
      patience = new Patience(now);
      waits.put(old.state.id(), patience);
      // The relay may have turned it away long ago.
      known
          .founding()
          .flatMap(own -> conversations.get(own).outboxInUse())
          .ifPresent(Outbox::repeat);
    }
    return patience.spend(now) >= PATIENCE_MILLIS;
  }

  /**
   * Whether the successor leaves the user out, or neither the relay nor the witnesses have shown
   * them any of the ward. For a part that has been examined.
   */
  static boolean isShutOut(ActiveConversation old) {
    View view = old.state.view();
    return old.isTurnedAway()
        || (view.chain().isEmpty()
            && view.standing().owed() == null
            && !old.state.readsAll()
            && !old.mayBeSeatedLater());
  }

  void end(ConversationId old) {
    waits.remove(old);
  }

  /**
   * Whether the user is an admin who can tell that no successor is sound. A sound one takes no
   * message before the witness has it, and entries that are missing might bear one out.
   */
  static boolean mayReplace(ConversationState old, Kept kept) {
    return SuccessorSeats.of(old).contains(new Control.Seat(old.user(), true))
        && old.view().standing().owed() == null
        && kept.of(Kind.FOUND).stream().noneMatch(founding -> isSound(founding, old));
  }

  private static boolean isSound(Ruling founding, ConversationState old) {
    Control.Found found = (Control.Found) Control.of(founding.entry());
    Head cited = found.predecessor().orElseThrow().lastAgreed();
    KnownSuccessor.Claim claim =
        new KnownSuccessor.Claim(founding.receipt().conversation(), cited, found.members());
    return cited.index() <= old.view().head().index()
        && SuccessorSeats.bearOut(claim, found.predecessor().orElseThrow(), old);
  }
}

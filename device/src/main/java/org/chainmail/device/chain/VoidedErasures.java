package org.chainmail.device.chain;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.client.Notice;
import org.chainmail.client.text.Legible;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Delivery;

/**
 * An order that a closed shard obeyed, and that entries which came back later have made void. The
 * bodies are gone and no relay need have lied, so the user is told who signed it. It erases nothing
 * on the device.
 */
public final class VoidedErasures {
  private static final String NOTE = "voided-erasure/";

  private record Voided(long before, UserId author) {}

  private VoidedErasures() {}

  /** {@code old} is the chain at the relay's head, which may be ahead of the stored roster. */
  public static void learn(
      Delivery reply,
      ChainState old,
      Set<UserId> adminsAhead,
      Verifier verifier,
      ConversationState state) {
    LateErasure proof = LateErasures.proofIn(reply).orElse(null);
    if (proof == null || proof.before() <= Math.max(state.erasedBefore(), before(state))) {
      return;
    }
    Set<UserId> everAdmins = new HashSet<>(adminsAhead);
    state.roster().steps().forEach(step -> adminsMadeBy(step.control()).forEach(everAdmins::add));
    if (proof.mayHaveBeenSound(old, everAdmins, verifier.trust())) {
      UserId author = proof.order().entry().sender().subject();
      Encoder out = new Encoder().u64(proof.before());
      author.write(out);
      state.store().putNote(NOTE + state.id(), out.toBytes());
    }
  }

  public static Stream<UserId> adminsMadeBy(Control control) {
    return Seats.addedBy(control).stream().filter(Control.Seat::admin).map(Control.Seat::user);
  }

  public static long before(ConversationState state) {
    return kept(state).map(Voided::before).orElse(0L);
  }

  /**
   * For a body that is missing with no sound order. If such an order covers it, the user is told.
   */
  public static boolean explains(long index, ConversationState state) {
    Voided order = kept(state).filter(it -> index < it.before).orElse(null);
    if (order != null) {
      String title = state.view().title();
      String where = title.isEmpty() ? state.id().toString().substring(0, 12) : title;
      state
          .listeners()
          .notice(
              new Notice(
                  NOTE + state.id(),
                  Notice.Kind.ERASURE,
                  Legible.line(
                      ("After a restore, %s had earlier messages erased in “%s”. A legal hold or a loss of rights"
                              + " makes that order void, but the relay no longer has them. Colleagues' devices may.")
                          .formatted(order.author, where)),
                  state.steps().wallMillis()));
    }
    return order != null;
  }

  private static Optional<Voided> kept(ConversationState state) {
    return state.store().note(NOTE + state.id(), in -> new Voided(in.u64(), UserId.read(in)));
  }
}

package org.chainmail.device.chain;

import java.util.Optional;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.ShowReceipt;

/** How far successors' orders have erased restored conversations, as far as the device has seen. */
public final class LateErasures {
  private static final String NOTE = "late-erasure/";

  @SuppressWarnings("ArrayRecordComponent")
  private record Kept(long before, byte[] proof) {}

  private LateErasures() {}

  public static long before(ConversationId old, DeviceStore store) {
    return kept(old, store).map(Kept::before).orElse(0L);
  }

  public static Optional<LateErasure> furthest(ConversationId old, DeviceStore store) {
    return kept(old, store).map(kept -> LateErasure.decode(kept.proof));
  }

  public static DeviceFrame.Builder showing(LateErasure proof) {
    return DeviceFrame.newBuilder()
        .setShowReceipt(ShowReceipt.newBuilder().setLateErasure(Protos.bytes(proof.encode())));
  }

  private static Optional<Kept> kept(ConversationId old, DeviceStore store) {
    return store.note(NOTE + old, in -> new Kept(in.u64(), in.blob()));
  }

  /** An order that goes further than the last. {@code old} is the chain at the relay's head. */
  public static Optional<LateErasure> provedBy(
      Delivery reply, ChainState old, Verifier verifier, DeviceStore store) {
    return proofIn(reply)
        .filter(proof -> proof.before() > before(old.conversation(), store))
        .filter(proof -> proof.flaw(old, verifier.trust()).isEmpty());
  }

  /** How far the order in a reply reaches, whether or not it is sound. */
  public static long claimedBefore(Delivery reply) {
    return proofIn(reply).map(LateErasure::before).orElse(0L);
  }

  private static Optional<LateErasure> proofIn(Delivery reply) {
    return reply.getLateErasure().isEmpty()
        ? Optional.empty()
        : MalformedException.orEmpty(
            () -> Optional.of(LateErasure.decode(reply.getLateErasure().toByteArray())));
  }

  public static void note(LateErasure obeyed, DeviceStore store) {
    if (obeyed.before() > before(obeyed.part(), store)) {
      store.putNote(
          NOTE + obeyed.part(), new Encoder().u64(obeyed.before()).blob(obeyed.encode()).toBytes());
    }
  }
}

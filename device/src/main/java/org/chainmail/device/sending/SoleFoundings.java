package org.chainmail.device.sending;

import java.util.Optional;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Append;

/** The foundings that are to land only if no other has, for the same two parties. */
public final class SoleFoundings {
  private static final String CLAIM = "sole/";
  private static final String RIVAL = "sole-rival/";

  /**
   * What a founding is to be the only one of.
   *
   * @param other a colleague or a role
   * @param replaces the one that the two had, which can no longer serve
   * @param shards how many there were when none listed a rival, or 0 if it is to land regardless
   */
  public record Claim(UserId other, Optional<ConversationId> replaces, int shards) {}

  private SoleFoundings() {}

  public static void put(ConversationId founded, Claim claim, DeviceStore store) {
    store.putNote(
        CLAIM + founded,
        new Encoder()
            .name(claim.other.name())
            .optional(claim.replaces, ConversationId::write)
            .u32(claim.shards)
            .toBytes());
  }

  static Optional<Append.Sole> onTheWire(ConversationId founded, DeviceStore store) {
    return store.note(
        CLAIM + founded,
        in -> {
          Append.Sole.Builder sole = Append.Sole.newBuilder().setOther(UserId.read(in).name());
          in.optional(ConversationId::read).map(Protos::bytes).ifPresent(sole::setReplaces);
          return sole.setShards(in.hasMore() ? in.u32() : 0).build();
        });
  }

  static void putRival(ConversationId founded, ConversationId first, DeviceStore store) {
    store.putNote(RIVAL + founded, first.encode());
  }

  /** The conversation that came first, by the relay's word alone. */
  public static Optional<ConversationId> rivalOf(ConversationId founded, DeviceStore store) {
    return store.note(RIVAL + founded, ConversationId::read);
  }
}

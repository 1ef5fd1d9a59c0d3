package org.chainmail.device.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Warrant;

/**
 * What a device knows of how a restored conversation goes on. It is kept as a note, under the old
 * conversation's id.
 *
 * @param claims the foundings that say that they continue it, and have yet to be checked
 * @param refuted whether one has been checked, and had other members than it should
 * @param founding this device's own founding of a successor, if that is on its way
 * @param removals those that the successor's founder may not have seen
 * @param seats the same for additions and changes of rights, as they last stood
 * @param held whether its legal hold has yet to be placed on the successor
 */
public record Sequel(
    Optional<ConversationId> successor,
    List<Claim> claims,
    boolean refuted,
    Optional<ConversationId> founding,
    List<Warrant.LostRemoval> removals,
    List<Control.Seat> seats,
    boolean held) {
  private static final Sequel UNKNOWN =
      new Sequel(Optional.empty(), List.of(), false, Optional.empty(), List.of(), List.of(), false);
  private static final String NOTE = "sequel/";

  /** An honest relay lets one be founded. */
  private static final int MOST_CLAIMS = 4;

  public record Claim(ConversationId id, Head lastAgreed, List<Control.Seat> seats) {}

  public static Sequel of(ConversationId old, DeviceStore store) {
    return store.note(NOTE + old, Sequel::read).orElse(UNKNOWN);
  }

  /** For every founding that the device verifies. */
  public static void onFounded(ConversationId id, Control.Found found, DeviceStore store) {
    found
        .predecessor()
        .filter(cited -> cited.notice().isPresent())
        .ifPresent(
            cited -> {
              Sequel known = of(cited.conversation(), store);
              if (known.claims.size() < MOST_CLAIMS) {
                List<Claim> claims = new ArrayList<>(known.claims);
                claims.add(new Claim(id, cited.lastAgreed(), found.members()));
                known
                    .judged(known.successor, claims, known.refuted)
                    .save(cited.conversation(), store);
              }
            });
  }

  public Sequel judged(Optional<ConversationId> found, List<Claim> unchecked, boolean anyRefuted) {
    return new Sequel(found, unchecked, anyRefuted, founding, removals, seats, held);
  }

  public Sequel withFounding(Optional<ConversationId> own) {
    return new Sequel(successor, claims, refuted, own, removals, seats, held);
  }

  public Sequel withLost(List<Warrant.LostRemoval> lostRemovals, List<Control.Seat> lostSeats) {
    return new Sequel(successor, claims, refuted, founding, lostRemovals, lostSeats, held);
  }

  public Sequel withHeld(boolean nowHeld) {
    return new Sequel(successor, claims, refuted, founding, removals, seats, nowHeld);
  }

  public void save(ConversationId old, DeviceStore store) {
    Encoder out = new Encoder().optional(successor, ConversationId::write);
    out.list(
        claims,
        (claim, o) ->
            claim.lastAgreed.write(claim.id.write(o)).list(claim.seats, Control.Seat::write));
    out.bool(refuted).optional(founding, ConversationId::write).list(removals, Warrant::write);
    store.putNote(NOTE + old, out.list(seats, Control.Seat::write).bool(held).toBytes());
  }

  private static Sequel read(Decoder in) {
    return new Sequel(
        in.optional(ConversationId::read),
        in.list(d -> new Claim(ConversationId.read(d), Head.read(d), d.list(Control.Seat::read))),
        in.bool(),
        in.optional(ConversationId::read),
        in.list(d -> (Warrant.LostRemoval) Warrant.read(d)),
        in.list(Control.Seat::read),
        in.bool());
  }
}

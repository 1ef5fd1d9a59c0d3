package org.chainmail.device.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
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
 * @param displaced sound successors that were founded in ignorance of an earlier one, which a
 *     second restore had lost
 */
public record KnownSuccessor(
    Optional<ConversationId> successor,
    List<Claim> claims,
    boolean refuted,
    Optional<ConversationId> founding,
    List<ConversationId> displaced) {
  private static final KnownSuccessor UNKNOWN =
      new KnownSuccessor(Optional.empty(), List.of(), false, Optional.empty(), List.of());
  private static final String NOTE = "successor/";
  private static final String NOTE_OF_0_2_0 = "sequel/";

  /** An honest relay lets one be founded for each restore. */
  private static final int MOST_CLAIMS = 4;

  public record Claim(ConversationId id, Head lastAgreed, List<Control.Seat> seats) {}

  public static KnownSuccessor of(ConversationId old, DeviceStore store) {
    return store
        .note(NOTE + old, in -> read(in, d -> d.list(ConversationId::read)))
        .or(() -> store.note(NOTE_OF_0_2_0 + old, in -> read(in, KnownSuccessor::skipLosses)))
        .orElse(UNKNOWN);
  }

  /** Anyone can claim to continue a conversation. */
  public static boolean isChosen(View successor, View old, DeviceStore store) {
    return of(old.id(), store).successor().equals(Optional.of(successor.id()));
  }

  /** For every founding that the device verifies. */
  public static void onFounded(ConversationId id, Control.Found found, DeviceStore store) {
    found
        .predecessor()
        .filter(cited -> cited.notice().isEmpty())
        .ifPresent(cited -> Continuations.onFounded(id, cited, store));
    found
        .predecessor()
        .filter(cited -> cited.notice().isPresent())
        .ifPresent(
            cited -> {
              KnownSuccessor known = of(cited.conversation(), store);
              if (known.claims.size() < MOST_CLAIMS) {
                List<Claim> claims = new ArrayList<>(known.claims);
                claims.add(new Claim(id, cited.lastAgreed(), found.members()));
                new KnownSuccessor(
                        known.successor, claims, known.refuted, known.founding, known.displaced)
                    .save(cited.conversation(), store);
              }
            });
  }

  /** Whether the device has met no founding that continues it, sound or not. */
  public boolean isOpen() {
    return successor.isEmpty() && claims.isEmpty() && !refuted;
  }

  /** The successor first, and then those that it has displaced. */
  public List<ConversationId> sound() {
    return Stream.concat(successor.stream(), displaced.stream()).toList();
  }

  /** Takes all that are {@link #sound}, in that order. */
  public KnownSuccessor judged(List<ConversationId> sound, List<Claim> unchecked) {
    return new KnownSuccessor(
        sound.stream().findFirst(),
        unchecked,
        sound.isEmpty(),
        founding,
        sound.stream().skip(1).toList());
  }

  public KnownSuccessor withFounding(ConversationId own) {
    return new KnownSuccessor(successor, claims, false, Optional.of(own), displaced);
  }

  public void save(ConversationId old, DeviceStore store) {
    Encoder out = new Encoder().optional(successor, ConversationId::write);
    out.list(
        claims,
        (claim, o) ->
            claim.lastAgreed.write(claim.id.write(o)).list(claim.seats, Control.Seat::write));
    out.bool(refuted).optional(founding, ConversationId::write);
    store.putNote(NOTE + old, out.list(displaced, ConversationId::write).toBytes());
  }

  private static KnownSuccessor read(
      Decoder in, Function<Decoder, List<ConversationId>> displaced) {
    return new KnownSuccessor(
        in.optional(ConversationId::read),
        in.list(d -> new Claim(ConversationId.read(d), Head.read(d), d.list(Control.Seat::read))),
        in.bool(),
        in.optional(ConversationId::read),
        displaced.apply(in));
  }

  /** They are found again, on the old chain and at the witness. */
  private static List<ConversationId> skipLosses(Decoder in) {
    var _ = in.list(Warrant::read);
    var _ = in.list(Control.Seat::read);
    var _ = in.bool();
    return List.of();
  }
}

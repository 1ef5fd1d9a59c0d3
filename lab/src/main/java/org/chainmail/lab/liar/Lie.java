package org.chainmail.lab.liar;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.SigningKey;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;

/** The kinds of lie that need no plan, and so can be drawn by chance for any frame. */
public enum Lie {
  ALTER_ENTRY,
  DROP_ENTRY,
  SWAP_ENTRIES,
  SPOIL_RECEIPT,
  SPOIL_PROOFS,
  /** Any frame may be kept back. */
  WITHHOLD,
  /** Any earlier frame may come again. */
  REPLAY,
  /** A run is said to be rejected, or a request to have failed. */
  DENY,
  /** Any bit of any frame may be flipped. */
  GARBLE;

  private static final List<Failure.Reason> DENIALS =
      List.of(
          Failure.Reason.BREAKS_RULES,
          Failure.Reason.LOST_RACE,
          Failure.Reason.NOT_FOUND,
          Failure.Reason.FORBIDDEN,
          Failure.Reason.MALFORMED,
          Failure.Reason.OVER_BUDGET,
          Failure.Reason.DISK_FULL,
          Failure.Reason.BUSY);

  private static final Revocation FORGED_LEVEL =
      new Level(Integer.MAX_VALUE).signedBy(new SigningKey(Ed25519.portable(), new byte[32]));

  public boolean suitsAWitness() {
    return this == WITHHOLD || this == REPLAY || this == GARBLE;
  }

  /** The frames to send in place of one. {@code sent} are those so far, this one included. */
  public List<byte[]> inPlaceOf(byte[] frame, List<byte[]> sent, RandomGenerator random) {
    return switch (this) {
      case ALTER_ENTRY ->
          beginsWithAMessage(parse(frame)) ? edited(frame, alteration(frame)) : List.of(frame);
      case DROP_ENTRY ->
          edited(frame, Lies.inEntries(all -> all.remove(random.nextInt(all.size()))));
      case SWAP_ENTRIES -> edited(frame, Lies.inEntries(all -> Collections.shuffle(all, random)));
      case SPOIL_RECEIPT ->
          edited(frame, random.nextBoolean() ? Lies.noReceipts() : Lies.invalidReceipts());
      case SPOIL_PROOFS ->
          edited(frame, random.nextBoolean() ? Lies.noProofs() : Lies.invalidProofs());
      case WITHHOLD -> List.of();
      case REPLAY -> List.of(sent.get(random.nextInt(sent.size())), frame);
      case DENY -> edited(frame, Lies.denial(DENIALS.get(random.nextInt(DENIALS.size()))));
      case GARBLE -> List.of(garbled(frame, random));
    };
  }

  /** Of the first entry's body, or of its form. */
  private static UnaryOperator<RelayFrame> alteration(byte[] frame) {
    return parse(frame).getDelivery().getIndex() % 4 == 3
        ? it -> LaterForm.ENTRY.in(it, FORGED_LEVEL)
        : Lies.inEntries(all -> all.set(0, Lies.altered(all.getFirst())));
  }

  public static boolean beginsWithAMessage(RelayFrame frame) {
    return frame.getDelivery().getEntriesCount() > 0
        && Lies.entriesOf(frame.getDelivery()).getFirst().header().kind() == Kind.MESSAGE;
  }

  public static RelayFrame parse(byte[] frame) {
    try {
      return RelayFrame.parseFrom(frame);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<byte[]> edited(byte[] frame, UnaryOperator<RelayFrame> edit) {
    return List.of(edit.apply(parse(frame)).toByteArray());
  }

  private static byte[] garbled(byte[] bytes, RandomGenerator random) {
    byte[] changed = bytes.clone();
    if (changed.length > 0) {
      int at =
          random.nextInt(random.nextBoolean() ? changed.length : Math.min(changed.length, 100));
      changed[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
    return changed;
  }
}

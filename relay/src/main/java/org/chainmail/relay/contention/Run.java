package org.chainmail.relay.contention;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.Failures;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Offer;
import org.chainmail.wire.relay.RelayFrame;

/**
 * One device's entries for consecutive positions, with their signatures already checked.
 *
 * @param previous the head that they are signed to extend
 * @param frame the same run as it arrived
 * @param answer takes the frames that its sender is owed
 */
public record Run(Head previous, List<Entry> entries, Append frame, Consumer<RelayFrame> answer) {
  private static final long NANOS_PER_BYTE = 800; // 10 Mbit/s

  public static Run of(Append frame, Consumer<RelayFrame> answer) {
    ConversationId conversation = Protos.conversation(frame.getConversation());
    return new Run(
        Protos.headBefore(frame.getIndex(), frame.getPrevious()),
        Protos.entries(conversation, frame.getEntriesList()),
        frame,
        answer);
  }

  public Header firstHeader() {
    return entries.getFirst().header();
  }

  public Hash device() {
    return firstHeader().device();
  }

  /**
   * Whether this produces the same heads as a run that fits the rules, and so fits them too. A
   * header stays the same when its body is left out, but the rules would refuse that.
   */
  boolean isRelinkOf(Run fitting) {
    return headerDigests().equals(fitting.headerDigests())
        && entries.stream().noneMatch(Entry::isErased);
  }

  /** Whether it would void the messages that are sealed under the present keys. */
  boolean closesEpochs() {
    return entries.stream()
        .anyMatch(entry -> entry.header().kind() == Kind.REVOKE || removesAnybody(entry));
  }

  private static boolean removesAnybody(Entry entry) {
    try {
      return entry.header().kind() == Kind.MEMBERS
          && Control.of(entry) instanceof Control.Members change
          && !change.removed().isEmpty();
    } catch (MalformedException e) {
      return false; // The chain's rules turn it away.
    }
  }

  List<Hash> headerDigests() {
    return entries.stream().map(Entry::headerDigest).toList();
  }

  long claimedRoundTripNanos() {
    return TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(frame.getRoundTripMs()));
  }

  /** How long sending it again takes on a slow link. */
  long transferNanos() {
    return Math.min(frame.getSerializedSize() * NANOS_PER_BYTE, Racer.LONGEST_ANSWER_NANOS);
  }

  /** Asks the sender to sign again, for the position after a head. */
  void offer(Head head) {
    Offer.Builder offer =
        Offer.newBuilder()
            .setConversation(frame.getConversation())
            .setSeq(firstHeader().seq())
            .setIndex(head.index() + 1)
            .setPrevious(Protos.bytes(head.hash()));
    answer.accept(RelayFrame.newBuilder().setOffer(offer).build());
  }

  public void reject(Failure failure) {
    answer.accept(Failures.answer(DeviceFrame.newBuilder().setAppend(frame).build(), failure));
  }
}

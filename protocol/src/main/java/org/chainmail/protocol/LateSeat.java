package org.chainmail.protocol;

import java.util.List;
import java.util.Optional;

/**
 * Shows a restored conversation's shard that someone was seated in a later part, and so may read
 * this one.
 *
 * @param foundings of each successor in turn, through the one that holds the seating
 * @param receipt for the seating itself
 */
public record LateSeat(List<Entry> foundings, Head previous, Entry seating, Receipt receipt) {
  public LateSeat {
    if (foundings.isEmpty() || foundings.stream().anyMatch(it -> continuedBy(it).isEmpty())) {
      throw new MalformedException("it is no seat in the successor of a restored part");
    }
  }

  /** The restored conversation whose successor an entry founds. */
  public static Optional<ConversationId> continuedBy(Entry entry) {
    return entry.isFounding() && Control.of(entry) instanceof Control.Found found
        ? found.notice().flatMap(_ -> found.predecessor()).map(Control.Predecessor::conversation)
        : Optional.empty();
  }

  public ConversationId part() {
    return continuedBy(foundings.getFirst()).orElseThrow();
  }

  /** Anyone can found a successor, so it gives no more than one of these may read of the part. */
  public List<UserId> sponsors() {
    return List.of(foundings.getFirst().sender().subject(), seating.sender().subject());
  }

  public boolean admits(UserId user, Trust trust) {
    Head head = seating.headAfter(previous);
    return leadFrom(part(), foundings, trust).equals(Optional.of(receipt.conversation()))
        && receipt.head().equals(head)
        && receipt.isAuthentic(trust)
        && seating.header().kind() == Kind.MEMBERS
        && seating.isAuthentic(head, trust)
        && ((Control.Members) Control.of(seating))
            .added().stream().anyMatch(seat -> seat.user().equals(user));
  }

  /** The part that authentic foundings lead to, if each continues the one before it. */
  static Optional<ConversationId> leadFrom(
      ConversationId part, List<Entry> foundings, Trust trust) {
    ConversationId reached = part;
    for (Entry founding : foundings) {
      if (!founding.isAuthentic(founding.headAfter(Head.NONE), trust)
          || !continuedBy(founding).equals(Optional.of(reached))) {
        return Optional.empty();
      }
      reached = founding.header().conversation();
    }
    return Optional.of(reached);
  }

  public byte[] encode() {
    Encoder out = new Encoder().list(foundings, LateSeat::write);
    return receipt.write(write(seating, previous.write(out))).toBytes();
  }

  public static LateSeat decode(byte[] bytes) {
    return Decoder.whole(
        bytes,
        "late seat",
        in -> new LateSeat(in.list(LateSeat::read), Head.read(in), read(in), Receipt.read(in)));
  }

  static Encoder write(Entry entry, Encoder out) {
    return entry.header().conversation().write(out).blob(entry.encode());
  }

  static Entry read(Decoder in) {
    return Entry.decode(ConversationId.read(in), in.blob());
  }
}

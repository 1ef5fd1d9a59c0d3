package org.chainmail.protocol;

import java.util.List;
import java.util.Optional;

/** The body of any entry but a message. The relay can read it, and it is never erased. */
public sealed interface Control {
  Kind kind();

  byte[] encode();

  /** A user, and whether they may change the membership. */
  record Seat(UserId user, boolean admin) {
    private static Seat read(Decoder in) {
      return new Seat(UserId.read(in), in.bool());
    }

    private void write(Encoder out) {
      out.name(user.name()).bool(admin);
    }
  }

  /** A body that seats users. */
  sealed interface Seating extends Control {
    List<Seat> seats();

    /**
     * Newcomers' devices that were revoked before they came. Were these recorded by a later entry,
     * a branch could hold an admin's seat without them.
     */
    List<Revocation> revoked();
  }

  /**
   * The conversation that a successor continues.
   *
   * @param evidence the SHA-256 of the evidence of the fork, or zero if there was none
   */
  record Predecessor(ConversationId conversation, Head lastAgreed, Hash evidence) {}

  /**
   * The founding record, which also opens the first epoch.
   *
   * @param commitment see {@link Epoch}. Its key is random, which makes the record unique.
   */
  record Found(
      List<Seat> members,
      Hash commitment,
      byte[] sealed,
      Optional<Predecessor> predecessor,
      List<Revocation> revoked)
      implements Seating {
    public Found(
        List<Seat> members, Hash commitment, byte[] sealed, Optional<Predecessor> predecessor) {
      this(members, commitment, sealed, predecessor, List.of());
    }

    public Found with(List<Revocation> revocations) {
      return new Found(members, commitment, sealed, predecessor, revocations);
    }

    @Override
    public List<Seat> seats() {
      return members;
    }

    @Override
    public Kind kind() {
      return Kind.FOUND;
    }

    @Override
    public byte[] encode() {
      Encoder out = new Encoder().list(members, Seat::write).hash(commitment).blob(sealed);
      out.bool(predecessor.isPresent());
      predecessor.ifPresent(p -> p.lastAgreed.write(p.conversation.write(out)).hash(p.evidence));
      return writeRevoked(out, revoked).toBytes();
    }
  }

  /**
   * Removes users, then seats users. Seating a member sets their admin flag. Removing a non-member
   * is valid, so that two admins can race to remove one person.
   *
   * @param present users who must still be members, so that a change of someone's rights cannot
   *     undo a removal that overtook it. Only a linked entry may name any.
   */
  record Members(
      List<UserId> removed, List<Seat> added, List<UserId> present, List<Revocation> revoked)
      implements Seating {
    public Members(List<UserId> removed, List<Seat> added) {
      this(removed, added, List.of());
    }

    public Members(List<UserId> removed, List<Seat> added, List<UserId> present) {
      this(removed, added, present, List.of());
    }

    public Members with(List<Revocation> revocations) {
      return new Members(removed, added, present, revocations);
    }

    @Override
    public List<Seat> seats() {
      return added;
    }

    boolean needsLink() {
      return !present.isEmpty() || !revoked.isEmpty();
    }

    @Override
    public Kind kind() {
      return Kind.MEMBERS;
    }

    /** The one change that needs no admin. */
    public boolean isLeavingOf(UserId sender) {
      return added.isEmpty() && removed.equals(List.of(sender));
    }

    @Override
    public byte[] encode() {
      Encoder out = new Encoder().list(removed, UserId::write).list(added, Seat::write);
      return (needsLink() ? writeRevoked(out.list(present, UserId::write), revoked) : out)
          .toBytes();
    }

    private static Members read(Decoder in) {
      Members plain = new Members(in.list(UserId::read), in.list(Seat::read));
      if (!in.hasMore()) {
        return plain;
      }
      Members change =
          new Members(plain.removed, plain.added, in.list(UserId::read), readRevoked(in));
      if (!change.needsLink()) {
        throw in.malformed("ends in an empty list");
      }
      return change;
    }
  }

  /**
   * Opens an epoch.
   *
   * @param commitment {@code Purpose.EPOCH_KEY.hash(key)}
   * @param closings how many closings the key was wrapped after
   * @param sealed the title and earlier keys, encrypted under the key
   */
  record Epoch(Hash commitment, long closings, byte[] sealed) implements Control {
    @Override
    public Kind kind() {
      return Kind.EPOCH;
    }

    @Override
    public byte[] encode() {
      return new Encoder().hash(commitment).u64(closings).blob(sealed).toBytes();
    }
  }

  /**
   * A member's word on how many of a revoked device's entries came before its revocation.
   *
   * @param stands the last seq that the member has no reason to doubt
   * @param seen the last seq that the member's device held before it knew of the revocation
   * @param doubtedFrom no entry that the member doubts lies before this index
   */
  record Cutoff(long stands, long seen, long doubtedFrom) {}

  /**
   * Records on this chain that the authority revoked a device.
   *
   * @param cutoff present exactly in a linked entry
   */
  record Revoke(Revocation revocation, Optional<Cutoff> cutoff) implements Control {
    @Override
    public Kind kind() {
      return Kind.REVOKE;
    }

    @Override
    public byte[] encode() {
      Encoder out = new Encoder().raw(revocation.encode());
      cutoff.ifPresent(claim -> out.u64(claim.stands).u64(claim.seen).u64(claim.doubtedFrom));
      return out.toBytes();
    }
  }

  /** Uses up a seq, so that the send which held it can never land. */
  record Voided() implements Control {
    @Override
    public Kind kind() {
      return Kind.VOID;
    }

    @Override
    public byte[] encode() {
      return new byte[0];
    }
  }

  /** An admin's order that the bodies of the messages before an index may be erased. */
  record Erase(long before) implements Control {
    @Override
    public Kind kind() {
      return Kind.ERASE;
    }

    @Override
    public byte[] encode() {
      return new Encoder(8).u64(before).toBytes();
    }
  }

  /** Throws {@link MalformedException} for a message, or a body that does not parse. */
  static Control of(Entry entry) {
    return decode(entry.header().kind(), entry.body());
  }

  static Control decode(Kind kind, byte[] body) {
    return Decoder.whole(body, "control body", in -> read(kind, in));
  }

  private static Encoder writeRevoked(Encoder out, List<Revocation> revoked) {
    return revoked.isEmpty() ? out : out.list(revoked, (each, o) -> o.raw(each.encode()));
  }

  private static List<Revocation> readRevoked(Decoder in) {
    if (!in.hasMore()) {
      return List.of();
    }
    List<Revocation> revoked = in.list(Revocation::read);
    if (revoked.isEmpty()) {
      throw in.malformed("ends in an empty list");
    }
    MalformedException.requireAtMost(
        revoked.size(),
        Limits.CARRIED_REVOCATIONS,
        "the number of the new admins' revoked devices");
    return revoked;
  }

  private static Control read(Kind kind, Decoder in) {
    return switch (kind) {
      case FOUND ->
          new Found(
              in.list(Seat::read),
              in.hash(),
              in.blob(),
              in.bool()
                  ? Optional.of(new Predecessor(ConversationId.read(in), Head.read(in), in.hash()))
                  : Optional.empty(),
              readRevoked(in));
      case MEMBERS -> Members.read(in);
      case EPOCH -> new Epoch(in.hash(), in.u64(), in.blob());
      case REVOKE ->
          new Revoke(
              Revocation.read(in),
              in.hasMore()
                  ? Optional.of(new Cutoff(in.u64(), in.u64(), in.u64()))
                  : Optional.empty());
      case VOID -> new Voided();
      case ERASE -> new Erase(in.u64());
      case MESSAGE -> throw in.malformed("belongs to a message");
    };
  }
}

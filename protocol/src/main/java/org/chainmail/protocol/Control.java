package org.chainmail.protocol;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** The body of any entry but a message. The relay can read it, and it is never erased. */
public sealed interface Control {
  Kind kind();

  byte[] encode();

  /** A user, and whether they may change the membership. */
  record Seat(UserId user, boolean admin) {
    public static Seat read(Decoder in) {
      return new Seat(UserId.read(in), in.bool());
    }

    public void write(Encoder out) {
      out.name(user.name()).bool(admin);
    }
  }

  /**
   * Marks a change as no new decision. It only brings a successor into line with a part of its
   * ward, as that stood at an index.
   */
  record CatchUp(ConversationId part, long index) {
    /** In a change of members it takes the place of a warrant, none of which has this code. */
    private static final int CODE = 7;

    public static CatchUp read(Decoder in) {
      return new CatchUp(ConversationId.read(in), in.u64());
    }

    public Encoder write(Encoder out) {
      return part.write(out).u64(index);
    }
  }

  default Optional<CatchUp> catchUp() {
    return Optional.empty();
  }

  /** The lowest at which it may be written. */
  default Level level() {
    if (this instanceof Members change && change.warrant.orElse(null) instanceof Split) {
      return Level.THREE;
    }
    return catchUp().isPresent()
            || (this instanceof Members change
                && change.warrant.orElse(null) instanceof Confirmation)
            || (this instanceof Revoke revoke && revoke.earlier.isPresent())
            || (this instanceof Found found && !found.seniority().isEmpty())
        ? Level.TWO
        : Level.ONE;
  }

  /** A body that seats users. */
  sealed interface Seating extends Control {
    List<Seat> seats();

    /**
     * Newcomers' devices that were revoked before they came. Were these recorded by a later entry,
     * a branch could hold an admin's seat without them.
     */
    List<Revocation> revoked();

    /** Whether the authority, or whoever else it quotes, signed all that it carries. */
    default boolean isAuthentic(Trust trust) {
      return revoked().stream().allMatch(each -> each.isAuthentic(trust))
          && switch (this) {
            case Found found -> found.notice().map(it -> it.isAuthentic(trust)).orElse(true);
            case Members change -> change.warrant().map(it -> it.isAuthentic(trust)).orElse(true);
          };
    }
  }

  /**
   * The conversation that a successor continues.
   *
   * @param evidence the SHA-256 of the evidence of the fork, or zero if there was none
   * @param notice after a restore, what lets any member found the one successor
   * @param bySeniority whether the founding lists its members by their length of service
   */
  record Predecessor(
      ConversationId conversation,
      Head lastAgreed,
      Hash evidence,
      Optional<RestoreNotice> notice,
      Terms terms,
      boolean bySeniority) {
    /** What a founding binds the successor to. */
    public enum Terms {
      NONE,
      /**
       * For an admin's. Its shard then takes none from its members that makes its founder an admin.
       */
      SOLE,
      /** It also starts under a legal hold. */
      SOLE_AND_HELD,
      /** For a restore's. The first seat is the records keeper's, as a guest. */
      KEEPER_FIRST,
      /**
       * For a restore's, by an admin, where the first was false. Its shard takes it as it would a
       * sole one.
       */
      REPLACING;

      public boolean isSole() {
        return this == SOLE || this == SOLE_AND_HELD;
      }
    }

    public Predecessor {
      if (notice.isPresent()
          ? terms.isSole()
          : terms == Terms.KEEPER_FIRST || terms == Terms.REPLACING || bySeniority) {
        throw new MalformedException("those terms are for another kind of successor");
      }
    }

    public Predecessor(
        ConversationId conversation,
        Head lastAgreed,
        Hash evidence,
        Optional<RestoreNotice> notice,
        Terms terms) {
      this(conversation, lastAgreed, evidence, notice, terms, false);
    }

    public Predecessor(
        ConversationId conversation,
        Head lastAgreed,
        Hash evidence,
        Optional<RestoreNotice> notice) {
      this(conversation, lastAgreed, evidence, notice, Terms.NONE);
    }

    public Predecessor(ConversationId conversation, Head lastAgreed, Hash evidence) {
      this(conversation, lastAgreed, evidence, Optional.empty());
    }

    public static Encoder write(Optional<Predecessor> cited, Encoder out) {
      out.u8(cited.map(Predecessor::form).orElse(0));
      cited.ifPresent(it -> it.lastAgreed.write(it.conversation.write(out)).hash(it.evidence));
      cited.flatMap(Predecessor::notice).ifPresent(notice -> out.raw(notice.encode()));
      return out;
    }

    private int form() {
      return switch (terms) {
        case NONE -> bySeniority ? 7 : notice.isPresent() ? 2 : 1;
        case SOLE -> 3;
        case SOLE_AND_HELD -> 4;
        case KEEPER_FIRST -> bySeniority ? 8 : 5;
        case REPLACING -> bySeniority ? 9 : 6;
      };
    }

    public static Optional<Predecessor> read(Decoder in) {
      int form = in.choice(List.of(0, 1, 2, 3, 4, 5, 6, 7, 8, 9));
      return form == 0
          ? Optional.empty()
          : Optional.of(
              new Predecessor(
                  ConversationId.read(in),
                  Head.read(in),
                  in.hash(),
                  form == 2 || form >= 5 ? Optional.of(RestoreNotice.read(in)) : Optional.empty(),
                  switch (form) {
                    case 3 -> Terms.SOLE;
                    case 4 -> Terms.SOLE_AND_HELD;
                    case 5, 8 -> Terms.KEEPER_FIRST;
                    case 6, 9 -> Terms.REPLACING;
                    default -> Terms.NONE;
                  },
                  form >= 7));
    }
  }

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

    public Optional<RestoreNotice> notice() {
      return predecessor.flatMap(Predecessor::notice);
    }

    public Predecessor.Terms terms() {
      return predecessor.map(Predecessor::terms).orElse(Predecessor.Terms.NONE);
    }

    /** Whether it is the one successor that any member may found after a restore. */
    public boolean isOpenToAnyMember() {
      return notice().isPresent() && terms() != Predecessor.Terms.REPLACING;
    }

    /** Its members, the longest-serving first. Empty if it does not say. */
    public List<UserId> seniority() {
      return predecessor.filter(Predecessor::bySeniority).isPresent()
          ? members.stream().map(Seat::user).toList()
          : List.of();
    }

    /** From level 3 no shard takes such a one, whose heir would be chosen by login. */
    public boolean omitsSeniority() {
      return notice().isPresent() && seniority().isEmpty();
    }

    /** The records keeper, if seated from the start. */
    public Optional<UserId> guest() {
      return members.stream()
          .findFirst()
          .filter(_ -> terms() == Predecessor.Terms.KEEPER_FIRST)
          .map(Seat::user);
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
      return writeRevoked(Predecessor.write(predecessor, out), revoked).toBytes();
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
      List<UserId> removed,
      List<Seat> added,
      List<UserId> present,
      List<Revocation> revoked,
      Optional<Warrant> warrant,
      Optional<CatchUp> catchUp)
      implements Seating {
    public Members {
      if (warrant.isPresent() && catchUp.isPresent()) {
        throw new MalformedException("a change with a warrant is no catch-up");
      }
    }

    public Members(
        List<UserId> removed,
        List<Seat> added,
        List<UserId> present,
        List<Revocation> revoked,
        Optional<Warrant> warrant) {
      this(removed, added, present, revoked, warrant, Optional.empty());
    }

    public Members(List<UserId> removed, List<Seat> added) {
      this(removed, added, List.of());
    }

    public Members(List<UserId> removed, List<Seat> added, List<UserId> present) {
      this(removed, added, present, List.of(), Optional.empty());
    }

    public Members with(List<Revocation> revocations) {
      return new Members(removed, added, present, revocations, warrant, catchUp);
    }

    public Members marked(Optional<CatchUp> mark) {
      return new Members(removed, added, present, revoked, warrant, mark);
    }

    /** Whether it only keeps members who left the hospital and are back in their seats. */
    public boolean settlesAReturn() {
      List<UserId> back = revoked.stream().map(Revocation::subject).distinct().toList();
      return !revoked.isEmpty()
          && revoked.stream().allMatch(Revocation::isDeparture)
          && warrant.isEmpty()
          && removed.isEmpty()
          && present.equals(back)
          && added.stream().map(Seat::user).toList().equals(back);
    }

    Members under(Warrant reason) {
      return new Members(removed, added, present, revoked, Optional.of(reason));
    }

    boolean isLike(Members other) {
      return removed.equals(other.removed) && added.equals(other.added);
    }

    /** Whether the rules allow it only from an admin. */
    public boolean needsAdmin(UserId sender) {
      return warrant.isEmpty() && !isLeavingOf(sender);
    }

    @Override
    public List<Seat> seats() {
      return added;
    }

    boolean needsLink() {
      return !present.isEmpty() || !revoked.isEmpty() || warrant.isPresent() || catchUp.isPresent();
    }

    @Override
    public Kind kind() {
      return Kind.MEMBERS;
    }

    public boolean isLeavingOf(UserId sender) {
      return added.isEmpty() && removed.equals(List.of(sender));
    }

    @Override
    public byte[] encode() {
      Encoder out = new Encoder().list(removed, UserId::write).list(added, Seat::write);
      if (warrant.isPresent()) {
        warrant.get().write(Revocation.writeAll(revoked, out.list(present, UserId::write)));
      } else if (catchUp.isPresent()) {
        catchUp
            .get()
            .write(Revocation.writeAll(revoked, out.list(present, UserId::write)).u8(CatchUp.CODE));
      } else if (needsLink()) {
        writeRevoked(out.list(present, UserId::write), revoked);
      }
      return out.toBytes();
    }

    /** Parses no warrant, so that one cannot hold another without end. */
    static Members decodePlain(byte[] body) {
      return Decoder.whole(
          body,
          "repeated removal",
          in ->
              read(
                  in,
                  (_, _) -> {
                    throw in.malformed("has a warrant");
                  }));
    }

    private static Members read(Decoder in, BiFunction<Integer, Decoder, Warrant> readWarrant) {
      Members plain = new Members(in.list(UserId::read), in.list(Seat::read));
      if (!in.hasMore()) {
        return plain;
      }
      List<UserId> present = in.list(UserId::read);
      boolean listsRevoked = in.hasMore();
      List<Revocation> revoked = listsRevoked ? Revocation.readAll(in) : List.of();
      Members change = new Members(plain.removed, plain.added, present).with(revoked);
      if (in.hasMore()) {
        int code = in.u8();
        return code == CatchUp.CODE
            ? change.marked(Optional.of(CatchUp.read(in)))
            : change.under(readWarrant.apply(code, in));
      }
      if (listsRevoked ? revoked.isEmpty() : present.isEmpty()) {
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
  record Cutoff(long stands, long seen, long doubtedFrom) {
    public static Cutoff read(Decoder in) {
      return new Cutoff(in.u64(), in.u64(), in.u64());
    }

    public Encoder write(Encoder out) {
      return out.u64(stands).u64(seen).u64(doubtedFrom);
    }
  }

  /** The same for a part from before a restore, whose own chain takes no more entries. */
  record EarlierCutoff(ConversationId part, Cutoff cutoff) {}

  /**
   * Records on this chain that the authority revoked a device.
   *
   * @param cutoff present exactly in a linked entry
   */
  record Revoke(Revocation revocation, Optional<Cutoff> cutoff, Optional<EarlierCutoff> earlier)
      implements Control {
    public Revoke {
      if (earlier.isPresent() && cutoff.isEmpty()) {
        throw new MalformedException("an earlier part's cut-off must follow this part's");
      }
    }

    public Revoke(Revocation revocation, Optional<Cutoff> cutoff) {
      this(revocation, cutoff, Optional.empty());
    }

    @Override
    public Kind kind() {
      return Kind.REVOKE;
    }

    @Override
    public byte[] encode() {
      Encoder out = new Encoder().raw(revocation.encode());
      cutoff.ifPresent(claim -> claim.write(out));
      earlier.ifPresent(claim -> claim.cutoff.write(claim.part.write(out)));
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

  /**
   * The same for an earlier part of a restored conversation, whose own chain takes no more entries.
   * It changes nothing here, and is carried there as a {@link LateErasure}.
   */
  record EraseEarlier(ConversationId part, long before) implements Control {
    @Override
    public Kind kind() {
      return Kind.ERASE;
    }

    @Override
    public byte[] encode() {
      return part.write(new Encoder().u64(before)).toBytes();
    }
  }

  /**
   * An admin's new title, in a box under an epoch's key.
   *
   * @param closings how many there had been, so that nobody who has since been removed can read it
   */
  record Rename(Hash epoch, long closings, byte[] sealed, Optional<CatchUp> catchUp)
      implements Control {
    public Rename(Hash epoch, long closings, byte[] sealed) {
      this(epoch, closings, sealed, Optional.empty());
    }

    public Rename marked(Optional<CatchUp> mark) {
      return new Rename(epoch, closings, sealed, mark);
    }

    @Override
    public Kind kind() {
      return Kind.RENAME;
    }

    @Override
    public byte[] encode() {
      Encoder out = new Encoder().hash(epoch).u64(closings).blob(sealed);
      catchUp.ifPresent(mark -> mark.write(out));
      return out.toBytes();
    }
  }

  /** The records keeper places or lifts a legal hold, under which nothing can be erased. */
  record Hold(boolean held) implements Control {
    @Override
    public Kind kind() {
      return Kind.HOLD;
    }

    @Override
    public byte[] encode() {
      return new Encoder(1).bool(held).toBytes();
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
    return revoked.isEmpty() ? out : Revocation.writeAll(revoked, out);
  }

  private static Control read(Kind kind, Decoder in) {
    return switch (kind) {
      case FOUND ->
          new Found(
              in.list(Seat::read),
              in.hash(),
              in.blob(),
              Predecessor.read(in),
              in.hasMore() ? Revocation.readSome(in) : List.of());
      case MEMBERS -> Members.read(in, Warrant::read);
      case EPOCH -> new Epoch(in.hash(), in.u64(), in.blob());
      case REVOKE ->
          new Revoke(
              Revocation.read(in),
              in.hasMore() ? Optional.of(Cutoff.read(in)) : Optional.empty(),
              in.hasMore()
                  ? Optional.of(new EarlierCutoff(ConversationId.read(in), Cutoff.read(in)))
                  : Optional.empty());
      case VOID -> new Voided();
      case ERASE -> {
        long before = in.u64();
        yield in.hasMore() ? new EraseEarlier(ConversationId.read(in), before) : new Erase(before);
      }
      case RENAME ->
          new Rename(
              in.hash(),
              in.u64(),
              in.blob(),
              in.hasMore() ? Optional.of(CatchUp.read(in)) : Optional.empty());
      case HOLD -> new Hold(in.bool());
      case MESSAGE -> throw in.malformed("belongs to a message");
    };
  }
}

package org.chainmail.protocol;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The part of a chain's state that only control entries change: who belongs, and under which keys.
 * The members, the closings and the revoked devices are its <em>roster</em>.
 *
 * @param closings how many times all open epochs have been closed
 * @param openEpochs each usable commitment, with the index of the entry that opened it
 * @param revoked devices recorded as revoked on this chain
 * @param erasedBefore messages before this index may lack their bodies
 * @param rosterHashes those that a base can still cite, by the index from which each held. Empty
 *     until the first {@linkplain Header#isLinked linked} entry.
 */
public record Access(
    TreePMap<UserId, Member> members,
    long closings,
    TreePMap<Hash, Long> openEpochs,
    TreePSet<Hash> revoked,
    long erasedBefore,
    TreePMap<Long, Hash> rosterHashes) {

  public static final Access NONE =
      new Access(TreePMap.empty(), 0, TreePMap.empty(), TreePSet.empty(), 0, TreePMap.empty());

  /** A member since the entry at {@code admittedAt}, without a break. */
  public record Member(boolean admin, long admittedAt) {}

  public boolean isMember(UserId user) {
    return members.containsKey(user);
  }

  public boolean isAdmin(UserId user) {
    Member member = members.get(user);
    return member != null && member.admin;
  }

  public boolean isLinked() {
    return !rosterHashes.isEmpty();
  }

  /** Commits to the roster as the first linked entry found it, and to every linked entry since. */
  public Hash rosterHash() {
    return isLinked() ? rosterHashes.lastEntry().getValue() : Purpose.ROSTER.hash(encodeRoster());
  }

  /** What an entry with its base at an index must cite. Null if that is beyond a base's reach. */
  @Nullable Hash rosterHashAt(long index) {
    Map.Entry<Long, Hash> held = rosterHashes.floorEntry(index);
    return isLinked() ? (held == null ? null : held.getValue()) : rosterHash();
  }

  public boolean hasRosterOf(Access other) {
    return members.equals(other.members)
        && closings == other.closings
        && revoked.equals(other.revoked)
        && rosterHashes.equals(other.rosterHashes);
  }

  /** The effect of an entry that gives a head. {@link ChainRules} says whether it is allowed. */
  public Access after(Header header, Control control, Head head) {
    Access next = after(control, head.index());
    return header.isLinked() ? next.withRosterHashes(rosterHashesAfter(head)) : next;
  }

  /** The effect of a control body alone. */
  public Access after(Control control, long index) {
    return switch (control) {
      case Control.Found found -> seat(found, index).open(found.commitment(), index);
      case Control.Members change -> remove(change.removed()).seat(change, index);
      case Control.Epoch epoch -> open(epoch.commitment(), index);
      case Control.Revoke revoke -> revoke(revoke.revocation());
      case Control.Voided _ -> this;
      case Control.Erase(long before) ->
          new Access(
              members, closings, openEpochs, revoked, Math.max(erasedBefore, before), rosterHashes);
    };
  }

  private TreePMap<Long, Hash> rosterHashesAfter(Head head) {
    Hash previous = rosterHash();
    TreePMap<Long, Hash> held = isLinked() ? rosterHashes : TreePMap.singleton(0L, previous);
    Long oldestCitable = held.floorKey(head.index() - Limits.BASE_REACH);
    Hash next = rosterHashAfter(previous, head);
    return (oldestCitable == null ? held : held.tailMap(oldestCitable, true))
        .plus(head.index(), next);
  }

  /** The roster's hash once a linked entry has given a head. */
  public static Hash rosterHashAfter(Hash previous, Head head) {
    return Purpose.ROSTER_LINK.hash(new Encoder().hash(previous).hash(head.hash()).toBytes());
  }

  private Access withRosterHashes(TreePMap<Long, Hash> hashes) {
    return new Access(members, closings, openEpochs, revoked, erasedBefore, hashes);
  }

  private Access seat(Control.Seating seating, long index) {
    TreePMap<UserId, Member> next = members;
    for (Control.Seat seat : seating.seats()) {
      Member present = next.get(seat.user());
      long admittedAt = present == null ? index : present.admittedAt;
      next = next.plus(seat.user(), new Member(seat.admin(), admittedAt));
    }
    // A newcomer's old devices were given no key here, so nothing closes.
    List<Hash> old = seating.revoked().stream().map(Revocation::certificate).toList();
    return new Access(next, closings, openEpochs, revoked.plusAll(old), erasedBefore, rosterHashes);
  }

  // Closes even if nobody was there to remove, so that a remover knows the count in advance.
  private Access remove(List<UserId> users) {
    return users.isEmpty() ? this : closed(members.minusAll(users), revoked);
  }

  private Access revoke(Revocation revocation) {
    // Any member may post these, so a repeated one must not close anything.
    return revoked.contains(revocation.certificate())
        ? this
        : closed(members, revoked.plus(revocation.certificate()));
  }

  private Access closed(TreePMap<UserId, Member> remaining, TreePSet<Hash> nowRevoked) {
    return new Access(
        remaining, closings + 1, TreePMap.empty(), nowRevoked, erasedBefore, rosterHashes);
  }

  private Access open(Hash commitment, long index) {
    TreePMap<Hash, Long> open = openEpochs.plus(commitment, index);
    if (open.size() > Limits.OPEN_EPOCHS) {
      open = open.minus(Collections.min(open.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    return new Access(members, closings, open, revoked, erasedBefore, rosterHashes);
  }

  /** The roster alone, as the first linked entry finds it. */
  public byte[] encodeRoster() {
    return writeMembers(new Encoder()).hashes(revoked).toBytes();
  }

  /** Gives a roster with no epochs, from which {@link ChainRules#extendRoster} can start. */
  public static Access decodeRoster(byte[] bytes) {
    return Decoder.whole(
        bytes,
        "roster",
        in ->
            new Access(
                readMembers(in),
                in.u64(),
                TreePMap.empty(),
                TreePSet.from(in.hashes()),
                0,
                TreePMap.empty()));
  }

  private Encoder writeMembers(Encoder out) {
    return out.list(
            members.entrySet(),
            (e, o) ->
                o.name(e.getKey().name()).bool(e.getValue().admin).u64(e.getValue().admittedAt))
        .u64(closings);
  }

  private static TreePMap<UserId, Member> readMembers(Decoder in) {
    return in.map(UserId::read, d -> new Member(d.bool(), d.u64()));
  }

  void write(Encoder out) {
    writeMembers(out).counts(openEpochs).hashes(revoked).u64(erasedBefore);
    if (isLinked()) {
      out.list(rosterHashes.entrySet(), (held, o) -> o.u64(held.getKey()).hash(held.getValue()));
    }
  }

  static Access read(Decoder in, boolean linked) {
    return new Access(
        readMembers(in),
        in.u64(),
        in.map(Decoder::hash, Decoder::u64),
        TreePSet.from(in.hashes()),
        in.u64(),
        linked ? in.map(Decoder::u64, Decoder::hash) : TreePMap.empty());
  }
}

package org.chainmail.protocol;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
    TreePMap<Long, Hash> rosterHashes,
    Charter charter) {

  public static final Access NONE =
      new Access(
          TreePMap.empty(),
          0,
          TreePMap.empty(),
          TreePSet.empty(),
          0,
          TreePMap.empty(),
          Charter.NONE);

  /** So that one who has no device does not leave a ward stuck. */
  private static final int HEIRS = 3;

  private static final UserId FIRST_ROLE = new UserId("@");

  /** A member since the entry at {@code admittedAt}, without a break. */
  public record Member(boolean admin, long admittedAt) {}

  public boolean isMember(UserId user) {
    return members.containsKey(user);
  }

  public boolean isAdmin(UserId user) {
    Member member = members.get(user);
    return member != null && member.admin;
  }

  /** The on-call role that the conversation is with, if any. */
  public Optional<UserId> role() {
    return Optional.ofNullable(members.ceilingKey(FIRST_ROLE)).filter(UserId::isRole);
  }

  public boolean isFoundingMember(UserId user) {
    Member member = members.get(user);
    return member != null && member.admittedAt == 0;
  }

  /** Whether it is the departure of a member, and came after they were last admitted. */
  public boolean awaitsDeparture(Revocation revocation) {
    return isMember(revocation.subject())
        && !revoked.contains(revocation.certificate())
        && revocation.isDeparture();
  }

  /**
   * Nobody while there is an admin. Otherwise the longest-serving members, counting service before
   * a restore. Ties go by login.
   */
  public List<UserId> heirs(Set<UserId> passedOver) {
    if (members.values().stream().anyMatch(Member::admin)) {
      return List.of();
    }
    List<UserId> seniority = charter.restored().map(Charter.Restored::seniority).orElse(List.of());
    return members.entrySet().stream()
        .filter(
            each -> !each.getKey().isRole() && !charter.guest().equals(Optional.of(each.getKey())))
        .filter(each -> !passedOver.contains(each.getKey()))
        .sorted(
            Comparator.<Map.Entry<UserId, Member>>comparingLong(each -> each.getValue().admittedAt)
                .thenComparingInt(
                    each -> each.getValue().admittedAt == 0 ? seniority.indexOf(each.getKey()) : 0))
        .limit(HEIRS)
        .map(Map.Entry::getKey)
        .toList();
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
        && rosterHashes.equals(other.rosterHashes)
        && charter.ofRoster().equals(other.charter.ofRoster());
  }

  /** The effect of an entry that gives a head. {@link ChainRules} says whether it is allowed. */
  public Access after(Header header, Control control, Head head) {
    Access next = after(control, head.index());
    return header.isLinked() ? next.withRosterHashes(rosterHashesAfter(head)) : next;
  }

  /** The effect of a control body alone. */
  public Access after(Control control, long index) {
    return switch (control) {
      case Control.Found found ->
          seat(found, index).open(found.commitment(), index).with(charter.after(found));
      case Control.Members change -> remove(change).seat(change, index).with(charter.after(change));
      case Control.Epoch epoch -> open(epoch.commitment(), index);
      case Control.Revoke revoke -> revoke(revoke.revocation());
      case Control.Voided _, Control.Rename _, Control.EraseEarlier _ -> this;
      case Control.Hold(boolean held) -> with(charter.withHeld(held));
      case Control.Erase(long before) ->
          new Access(
              members,
              closings,
              openEpochs,
              revoked,
              Math.max(erasedBefore, before),
              rosterHashes,
              charter);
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

  private Access with(Charter next) {
    return new Access(members, closings, openEpochs, revoked, erasedBefore, rosterHashes, next);
  }

  private Access withRosterHashes(TreePMap<Long, Hash> hashes) {
    return new Access(members, closings, openEpochs, revoked, erasedBefore, hashes, charter);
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
    return new Access(
        next, closings, openEpochs, revoked.plusAll(old), erasedBefore, rosterHashes, charter);
  }

  // Closes even if nobody was there to remove, so that a remover knows the count in advance.
  private Access remove(Control.Members change) {
    List<Hash> spent =
        change.warrant().orElse(null) instanceof Warrant.Departures(List<Revocation> departures)
            ? departures.stream().map(Revocation::certificate).toList()
            : List.of();
    return change.removed().isEmpty()
        ? this
        : closed(members.minusAll(change.removed()), revoked.plusAll(spent));
  }

  private Access revoke(Revocation revocation) {
    // Any member may post these, so a repeated one must not close anything.
    return revoked.contains(revocation.certificate())
        ? this
        : closed(members, revoked.plus(revocation.certificate()));
  }

  private Access closed(TreePMap<UserId, Member> remaining, TreePSet<Hash> nowRevoked) {
    return new Access(
        remaining, closings + 1, TreePMap.empty(), nowRevoked, erasedBefore, rosterHashes, charter);
  }

  private Access open(Hash commitment, long index) {
    TreePMap<Hash, Long> open = openEpochs.plus(commitment, index);
    if (open.size() > Limits.OPEN_EPOCHS) {
      open = open.minus(Collections.min(open.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    return new Access(members, closings, open, revoked, erasedBefore, rosterHashes, charter);
  }

  /** The roster alone, as the first linked entry finds it. */
  public byte[] encodeRoster() {
    Encoder out = writeMembers(new Encoder()).hashes(revoked);
    return (charter.isEmpty() ? out : charter.ofRoster().write(out)).toBytes();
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
                TreePMap.empty(),
                in.hasMore() ? Charter.read(in) : Charter.NONE));
  }

  private Encoder writeMembers(Encoder out) {
    return out.list(
            members.entrySet(),
            (e, o) ->
                o.name(e.getKey().name()).bool(e.getValue().admin).u64(e.getValue().admittedAt))
        .u64(closings);
  }

  /** The members of an access as {@link #write} left it, without the cost of decoding the rest. */
  public static List<UserId> membersOf(ByteBuffer written) {
    return Decoder.whole(
        written,
        "access",
        in -> {
          List<UserId> members = in.list(Access::readMemberName);
          in.skipRest();
          return members;
        });
  }

  private static UserId readMemberName(Decoder in) {
    UserId user = UserId.read(in);
    Member _ = readMember(in);
    return user;
  }

  private static Member readMember(Decoder in) {
    return new Member(in.bool(), in.u64());
  }

  private static TreePMap<UserId, Member> readMembers(Decoder in) {
    return in.map(UserId::read, Access::readMember);
  }

  /** The oldest layout of a state that can hold it. */
  int version() {
    return !charter.isEmpty() ? 3 : isLinked() ? 2 : 1;
  }

  void write(Encoder out) {
    writeMembers(out).counts(openEpochs).hashes(revoked).u64(erasedBefore);
    if (version() >= 2) {
      out.list(rosterHashes.entrySet(), (held, o) -> o.u64(held.getKey()).hash(held.getValue()));
    }
    if (version() >= 3) {
      charter.write(out);
    }
  }

  static Access read(Decoder in, int version) {
    return new Access(
        readMembers(in),
        in.u64(),
        in.map(Decoder::hash, Decoder::u64),
        TreePSet.from(in.hashes()),
        in.u64(),
        version >= 2 ? in.map(Decoder::u64, Decoder::hash) : TreePMap.empty(),
        version >= 3 ? Charter.read(in) : Charter.NONE);
  }

  /** Whether a new message should call for a member's attention. The duty is that of any role. */
  public boolean calls(UserId user, Optional<Duty> duty) {
    return charter().calls(user, isAdmin(user), duty);
  }
}

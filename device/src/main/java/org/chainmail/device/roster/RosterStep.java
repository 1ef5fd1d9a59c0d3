package org.chainmail.device.roster;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/**
 * What a device keeps of one verified entry that changed the roster.
 *
 * @param rosterHash the roster's hash after it
 * @param admitted those of its seats whose users were not members just before
 * @param promoted those of its seats that made an admin of a member who was none
 * @param deposed the admins whom it removed or demoted
 */
public record RosterStep(
    long index,
    Hash rosterHash,
    UserId sender,
    Hash device,
    long seq,
    Control control,
    List<UserId> admitted,
    List<UserId> promoted,
    List<UserId> deposed) {

  private static final List<Kind> KINDS = List.of(Kind.MEMBERS, Kind.REVOKE, Kind.RENAME);

  /**
   * Added to the code of its kind if a list of the deposed follows. Releases to 0.3.0 kept none.
   */
  private static final int DEPOSES = 8;

  public static RosterStep of(Entry entry, long index, Access before, Access after) {
    Control control = Control.of(entry);
    List<Control.Seat> seats =
        control instanceof Control.Members change ? change.added() : List.of();
    List<UserId> seated = seats.stream().map(Control.Seat::user).distinct().toList();
    List<UserId> admitted =
        seated.stream().filter(user -> admittedAt(after, user) == index).toList();
    List<UserId> promoted =
        seated.stream()
            .filter(user -> admittedAt(after, user) < index)
            .filter(user -> after.isAdmin(user) && !before.isAdmin(user))
            .toList();
    List<UserId> deposed =
        Stream.concat(removedBy(control).stream(), seated.stream())
            .distinct()
            .filter(user -> before.isAdmin(user) && !after.isAdmin(user))
            .toList();
    return new RosterStep(
        index,
        after.rosterHash(),
        entry.sender().subject(),
        entry.header().device(),
        entry.header().seq(),
        control,
        admitted,
        promoted,
        deposed);
  }

  private static List<UserId> removedBy(Control control) {
    return control instanceof Control.Members change ? change.removed() : List.of();
  }

  private static long admittedAt(Access access, UserId user) {
    Access.Member member = access.members().get(user);
    return member == null ? Long.MAX_VALUE : member.admittedAt();
  }

  /** Whether the rules allow it only from an admin. */
  public boolean needsAdmin() {
    return control instanceof Control.Members change && change.needsAdmin(sender);
  }

  public Optional<Warrant> warrant() {
    return control instanceof Control.Members change ? change.warrant() : Optional.empty();
  }

  /** The entry that it catches up with. Empty if it is a new decision. */
  public Optional<Control.CatchUp> follows() {
    return warrant().orElse(null) instanceof Warrant.LostRemoval lost
        ? Optional.of(lost.follows())
        : control.catchUp();
  }

  /** False for one that the user's device repeated by itself after a restore. */
  public boolean isDecisionOf(UserId user) {
    return sender.equals(user) && follows().isEmpty();
  }

  /** Whether it seats or removes the user. */
  public boolean names(UserId user) {
    return control instanceof Control.Members change
        && (change.removed().contains(user)
            || change.added().stream().anyMatch(seat -> seat.user().equals(user)));
  }

  void write(Encoder out) {
    out.u64(index).hash(rosterHash).name(sender.name()).hash(device).u64(seq);
    out.u8(KINDS.indexOf(control.kind()) + (deposed.isEmpty() ? 0 : DEPOSES))
        .blob(control.encode());
    out.list(admitted, UserId::write).list(promoted, UserId::write);
    if (!deposed.isEmpty()) {
      out.list(deposed, UserId::write);
    }
  }

  public static RosterStep read(Decoder in) {
    long index = in.u64();
    Hash rosterHash = in.hash();
    UserId sender = UserId.read(in);
    Hash device = in.hash();
    long seq = in.u64();
    int code = in.u8();
    if (code % DEPOSES >= KINDS.size()) {
      throw in.malformed("has a step of an unknown kind");
    }
    return new RosterStep(
        index,
        rosterHash,
        sender,
        device,
        seq,
        Control.decode(KINDS.get(code % DEPOSES), in.blob()),
        in.list(UserId::read),
        in.list(UserId::read),
        code < DEPOSES ? List.of() : in.list(UserId::read));
  }
}

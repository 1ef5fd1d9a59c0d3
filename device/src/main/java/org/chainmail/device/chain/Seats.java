package org.chainmail.device.chain;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.chainmail.client.store.Outgoing;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/** Whom a control entry admits. */
public final class Seats {
  private Seats() {}

  /** Entries from before a checkpoint never met the rules here, so one may not parse. */
  public static Control controlOf(Entry entry) {
    try {
      return Control.of(entry);
    } catch (MalformedException e) {
      return new Control.Voided();
    }
  }

  /** Throws on the caller's thread, for what no chain would take. */
  public static void requireValid(Control control) {
    byte[] body = control.encode();
    MalformedException.requireAtMost(body.length, Limits.BODY_BYTES, "the change's size in bytes");
    Control.decode(control.kind(), body);
  }

  /** Marks the seats that are meant for present members, given the changes queued before it. */
  public static Control.Members asMeant(
      Control.Members change, Access access, List<Outgoing> queued) {
    return asMeant(change, access, queued, List.of());
  }

  /** {@code departed} are the leavers whom the chain has yet to drop. */
  public static Control.Members asMeant(
      Control.Members change, Access access, List<Outgoing> queued, List<UserId> departed) {
    Set<UserId> present = usersAddedBy(change);
    present.retainAll(access.members().keySet());
    change.removed().forEach(present::remove);
    if (!change.removed().isEmpty()) {
      // A plain addition must not cost the removal beside it, if a rival removes the same user.
      change.added().stream()
          .filter(seat -> !seat.admin() && !access.isAdmin(seat.user()))
          .forEach(seat -> present.remove(seat.user()));
    }
    // A ward first drops whoever has departed, so a seat for them is meant for their return.
    departed.forEach(present::remove);
    for (Outgoing send : queued) {
      if (send.intent() instanceof Outgoing.Change(Control.Members earlier)) {
        earlier.removed().forEach(present::remove);
      }
    }
    return new Control.Members(
        change.removed(), change.added(), present.stream().sorted().toList());
  }

  public static List<Control.Seat> addedBy(Control control) {
    return control instanceof Control.Seating seating ? seating.seats() : List.of();
  }

  public static Set<UserId> usersAddedBy(Control control) {
    Set<UserId> users = new HashSet<>();
    addedBy(control).forEach(seat -> users.add(seat.user()));
    return users;
  }
}

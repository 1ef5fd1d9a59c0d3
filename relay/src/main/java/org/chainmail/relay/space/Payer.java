package org.chainmail.relay.space;

import java.util.List;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/**
 * What a write is charged to.
 *
 * @param essential whether it is among those that must work when nothing else does: cancelling,
 *     removing, revoking, rekeying and erasing. They have a budget of their own.
 */
public record Payer(UserId user, boolean essential) {
  public static Payer ordinary(UserId user) {
    return new Payer(user, false);
  }

  /** A run is essential if it holds no message and seats nobody. */
  public static Payer ofRun(List<Entry> entries) {
    boolean essential = entries.stream().allMatch(Payer::isEssential);
    return new Payer(entries.getFirst().sender().subject(), essential);
  }

  /** A member who waits for keys can read nothing until it has them. */
  public static Payer ofGrant(UserId granter) {
    return new Payer(granter, true);
  }

  private static boolean isEssential(Entry entry) {
    Kind kind = entry.header().kind();
    return kind == Kind.MEMBERS ? seatsNobody(entry) : kind != Kind.MESSAGE && kind != Kind.FOUND;
  }

  private static boolean seatsNobody(Entry entry) {
    try {
      return Control.of(entry) instanceof Control.Members change && change.added().isEmpty();
    } catch (MalformedException e) {
      return false; // The chain's rules turn it away.
    }
  }
}

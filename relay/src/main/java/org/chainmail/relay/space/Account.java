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
public record Account(UserId user, boolean essential) {
  public static Account ordinary(UserId user) {
    return new Account(user, false);
  }

  /** A run is essential if it holds no message and seats nobody. */
  public static Account ofRun(List<Entry> entries) {
    boolean essential = entries.stream().allMatch(Account::isEssential);
    return new Account(entries.getFirst().sender().subject(), essential);
  }

  /** A member who waits for keys can read nothing until it has them. */
  public static Account ofGrant(UserId granter) {
    return new Account(granter, true);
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

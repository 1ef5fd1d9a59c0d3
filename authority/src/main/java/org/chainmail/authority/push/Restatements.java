package org.chainmail.authority.push;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Summons;

/**
 * What a device's statement makes of a summons that is open. Statements can come in any order, so
 * each says how far its device had read. Nobody but the caller can spare another person.
 */
final class Restatements {
  private Restatements() {}

  static Summons merge(Summons held, UserId asker, Summons stated) {
    if (stated.getAsOf() < held.getAsOf()) {
      return held;
    }
    if (stated.getWithdrawn()) {
      return releasing(held, asker.name(), stated.getAsOf());
    }
    Summons.Builder next = held.toBuilder();
    Set<String> named = new HashSet<>(stated.getUsersList());
    boolean isCaller = asker.name().equals(held.getCaller());
    held.getReleasedMap().entrySet().stream()
        .filter(it -> it.getValue() < stated.getAsOf() && (isCaller || named.contains(it.getKey())))
        .map(Map.Entry::getKey)
        .forEach(next::removeReleased);
    if (isCaller) {
      held.getAddedMap().entrySet().stream()
          .filter(it -> it.getValue() <= stated.getAsOf())
          .map(Map.Entry::getKey)
          .forEach(next::removeAdded);
      return next.setAsOf(stated.getAsOf())
          .setRole(stated.getRole())
          .clearUsers()
          .addAllUsers(stated.getUsersList())
          .clearBound()
          .addAllBound(stated.getBoundList())
          .build();
    }
    // Even those who are named already, since the caller may have yet to state that they had left.
    for (String user : stated.getUsersList()) {
      if (next.containsAdded(user) || next.getAddedCount() < Limits.MEMBERS) {
        next.putAdded(user, Math.max(stated.getAsOf(), next.getAddedOrDefault(user, 0)));
      }
    }
    return next.build();
  }

  private static Summons releasing(Summons held, String user, long asOf) {
    return asOf < Math.max(held.getAddedOrDefault(user, 0), held.getReleasedOrDefault(user, 0))
        ? held
        : held.toBuilder().putReleased(user, asOf).build();
  }
}

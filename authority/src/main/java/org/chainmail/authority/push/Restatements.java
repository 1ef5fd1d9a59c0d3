package org.chainmail.authority.push;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Summons;
import org.chainmail.wire.authority.Wake;

/**
 * What a device's statement makes of a summons that is open. Statements can come in any order, so
 * each says how far its device had read. Nobody but the caller can spare another person.
 */
final class Restatements {
  private Restatements() {}

  /** Only what a device may state, within its bounds. */
  static Summons checked(UserId asker, Summons stated) {
    MalformedException.requireAtMost(
        Math.max(stated.getUsersCount(), stated.getBoundCount()),
        Limits.MEMBERS,
        "the number of people to call");
    UserId caller = stated.getCaller().isEmpty() ? asker : new UserId(stated.getCaller());
    long shift = Summoner.SHIFT.toMillis();
    Summons.Builder checked = Summons.newBuilder();
    if (stated.hasAlert() && stated.getRole().isEmpty()) {
      checked.setAlert(AlertSummonses.checked(stated.getAlert()));
    }
    return checked
        .setMessage(Protos.bytes(Protos.hash(stated.getMessage())))
        .setConversation(Protos.bytes(Protos.conversation(stated.getConversation())))
        .setIndex(Protos.index(stated.getIndex()))
        .addAllUsers(logins(stated.getUsersList()))
        .addAllBound(logins(stated.getBoundList()))
        .setRole(stated.getRole().isEmpty() ? "" : new UserId(stated.getRole()).name())
        .setCaller(caller.name())
        .setReporter(stated.getReporter().isEmpty() || caller.equals(asker) ? "" : asker.name())
        .setAsOf(Math.max(0, stated.getAsOf()))
        .setAgeMs(Math.clamp(stated.getAgeMs(), 0, shift))
        .setEarlierMs(Math.clamp(stated.getEarlierMs(), 0, shift))
        .setOverdue(stated.getOverdue())
        .setWithdrawn(stated.getWithdrawn())
        .setSend(
            stated.getSend().isEmpty()
                ? stated.getSend()
                : Protos.bytes(Protos.hash(stated.getSend())))
        .build();
  }

  static List<String> logins(List<String> given) {
    return given.stream().map(user -> new UserId(user).name()).toList();
  }

  static Summons merge(Summons held, UserId asker, Summons stated) {
    if (!stated.getWithdrawn() && held.hasAlert() && stated.hasAlert()) {
      return AlertSummonses.merge(held, asker, stated);
    }
    if (!stated.getWithdrawn()
        && held.hasAlert() != stated.hasAlert()
        && asker.name().equals(held.getCaller())) {
      return stated; // A reader had called it what it is not.
    }
    return stated.getWithdrawn() && stated.getAsOf() >= held.getAsOf()
        ? releasing(held, asker.name(), stated.getAsOf())
        : merge(held, stated, asker.name().equals(held.getCaller()));
  }

  private static Summons merge(Summons held, Summons stated, boolean isCaller) {
    if (stated.getAsOf() < held.getAsOf()) {
      return held;
    }
    Summons.Builder next = held.toBuilder();
    Set<String> named = new HashSet<>(stated.getUsersList());
    held.getReleasedMap().entrySet().stream()
        .filter(it -> it.getValue() < stated.getAsOf() && (isCaller || named.contains(it.getKey())))
        .map(Map.Entry::getKey)
        .forEach(next::removeReleased);
    return isCaller ? replacing(next, stated) : adding(next, stated);
  }

  static Summons joined(Summons held, Wake.Joined joined) {
    MalformedException.requireAtMost(
        joined.getUsersCount(), Limits.MEMBERS, "the number of people to call");
    Summons.Builder stated =
        Summons.newBuilder().setAsOf(joined.getAsOf()).addAllUsers(logins(joined.getUsersList()));
    return merge(held, stated.build(), /* isCaller= */ false);
  }

  private static Summons replacing(Summons.Builder next, Summons stated) {
    Map<String, Long> since =
        Map.copyOf(Maps.filterValues(next.getAddedMap(), asOf -> asOf > stated.getAsOf()));
    Set<String> bound = new LinkedHashSet<>(stated.getBoundList());
    next.getBoundList().stream().filter(since::containsKey).forEach(bound::add);
    if (!next.getReporter().isEmpty()) {
      next.clearReporter()
          .setConversation(stated.getConversation())
          .setIndex(stated.getIndex())
          .setSend(stated.getSend())
          .setOpenedMs(stated.getOpenedMs());
    }
    return next.setAsOf(stated.getAsOf())
        .setRole(stated.getRole())
        .clearAdded()
        .putAllAdded(new TreeMap<>(since))
        .clearUsers()
        .addAllUsers(stated.getUsersList())
        .clearBound()
        .addAllBound(bound)
        .build();
  }

  private static Summons adding(Summons.Builder next, Summons stated) {
    // Even those who are named already, since the caller may have yet to state that they had left.
    for (String user : stated.getUsersList()) {
      if (next.containsAdded(user) || next.getAddedCount() < Limits.MEMBERS) {
        next.putAdded(user, Math.max(stated.getAsOf(), next.getAddedOrDefault(user, 0)));
      }
    }
    Set<String> bound = new LinkedHashSet<>(next.getBoundList());
    (stated.getRole().isEmpty() ? stated.getUsersList() : stated.getBoundList())
        .stream()
            .filter(user -> !next.getRole().isEmpty() && next.containsAdded(user))
            .forEach(bound::add);
    return next.clearBound().addAllBound(bound).build();
  }

  /**
   * A reader's statement of an unknown call. Only an alert takes its position, since otherwise the
   * caller's must stand.
   */
  static Summons reported(Summons stated) {
    return stated.hasAlert()
        ? stated
        : adding(stated.toBuilder().clearAsOf().clearUsers().clearBound(), stated);
  }

  /** Most restatements change nothing but positions, which are not worth a write. */
  static boolean callAlike(Summons one, Summons other) {
    return gistOf(one).equals(gistOf(other));
  }

  private static List<Object> gistOf(Summons summons) {
    Set<String> named = new HashSet<>(summons.getUsersList());
    named.addAll(summons.getAddedMap().keySet());
    return List.of(
        named,
        Set.copyOf(summons.getBoundList()),
        summons.toBuilder().clearAsOf().clearUsers().clearAdded().clearBound().build());
  }

  private static Summons releasing(Summons held, String user, long asOf) {
    return asOf < Math.max(held.getAddedOrDefault(user, 0), held.getReleasedOrDefault(user, 0))
        ? held
        : held.toBuilder().putReleased(user, asOf).build();
  }
}

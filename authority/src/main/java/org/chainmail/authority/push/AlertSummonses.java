package org.chainmail.authority.push;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Summons;
import org.chainmail.wire.directory.Decrees;

/** The rules in which the summons of an alert, which one person takes for all, differs. */
final class AlertSummonses {
  /** Time for the caller's own devices to pass it on, with its words. */
  private static final long GRACE_MILLIS = 30_000;

  private AlertSummonses() {}

  static Summons.Alert checked(Summons.Alert stated) {
    MalformedException.requireAtMost(
        stated.getSparedCount(), Limits.MEMBERS, "the number of an alert's readers");
    MalformedException.requireAtMost(stated.getRole().length(), 255, "a role's name");
    long shift = Summoner.SHIFT.toMillis();
    return Summons.Alert.newBuilder()
        .addAllSpared(Restatements.logins(stated.getSparedList()))
        .setRound(stated.getRound())
        .setPhoneAfterMs(Math.clamp(stated.getPhoneAfterMs(), 0, shift))
        .setRole(stated.getRole())
        .setRoleAfterMs(Math.clamp(stated.getRoleAfterMs(), 0, shift))
        .build();
  }

  /**
   * The latest statement of any reader stands, since the caller may be offline when it is taken.
   */
  static Summons merge(Summons held, UserId asker, Summons stated) {
    boolean isCaller = asker.name().equals(held.getCaller());
    boolean isStrangers =
        !held.getReporter().isEmpty()
            && stated.getAsOf() > 0
            && !isReader(stated, held.getReporter());
    if (isCaller && isStrangers) {
      return stated;
    }
    if (stated.getAsOf() < held.getAsOf() || !(isCaller || isReader(held, asker.name()))) {
      return held;
    }
    Summons.Builder next = stated.toBuilder().setReporter(isCaller ? "" : held.getReporter());
    if (held.getAsOf() > 0 && held.getAlert().getRound() == stated.getAlert().getRound()) {
      next.setOpenedMs(held.getOpenedMs())
          .setAgeMs(held.getAgeMs())
          .setEarlierMs(held.getEarlierMs());
    }
    if (stated.getAlert().getPhoneAfterMs() > 0) {
      next.putAllAdded(Maps.filterValues(held.getAddedMap(), it -> it > stated.getAsOf()));
      next.putAllReleased(Maps.filterValues(held.getReleasedMap(), it -> it >= stated.getAsOf()));
    }
    return next.build();
  }

  private static boolean isReader(Summons alert, String user) {
    return alert.getUsersList().contains(user)
        || alert.containsAdded(user)
        || alert.getAlert().getSparedList().contains(user);
  }

  /** Those on call who are woken without its words, since its caller has not passed it on. */
  static List<UserId> standIns(Summons summons, long nowMillis, Decrees decrees) {
    Summons.Alert alert = summons.getAlert();
    long lateMillis = nowMillis - summons.getOpenedMs() - alert.getRoleAfterMs() - GRACE_MILLIS;
    List<UserId> called = new ArrayList<>();
    for (Duty duty :
        alert.getRole().isEmpty() || lateMillis < 0 ? List.<Duty>of() : decrees.duties()) {
      if (Names.sameRole(duty.name(), alert.getRole())) {
        called.addAll(duty.firstCalled());
        called.addAll(
            lateMillis < 1000L * duty.rota().patienceSeconds() ? List.of() : duty.nextCalled());
      }
    }
    called.removeIf(user -> user.name().equals(summons.getCaller()));
    return called;
  }

  static boolean mustPhone(Summons summons, long nowMillis) {
    long after = summons.getAlert().getPhoneAfterMs();
    return after > 0 && nowMillis - summons.getOpenedMs() >= after;
  }
}

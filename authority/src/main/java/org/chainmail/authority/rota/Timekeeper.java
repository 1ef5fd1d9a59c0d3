package org.chainmail.authority.rota;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.RotaShift;
import org.chainmail.wire.authority.Timetable;
import org.chainmail.wire.authority.Timetables;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.StandIns;

/**
 * Works out the handovers that roles' timetables call for. It keeps no record of what it has done:
 * a shift is due if the role's newest handover by hand is older. So one by hand stands until the
 * next shift, and a restart misses nothing. As thread-safe as its map.
 */
public final class Timekeeper {
  private static final int MOST_SHIFTS = 2000;

  /** A handover that is dated further ahead was made by a wrong clock, and holds no shift back. */
  private static final Duration MOST_AHEAD = Duration.ofMinutes(1);

  /** A shift, or with no holder the time after it. Either dates from when that shift began. */
  private record Spell(long fromMillis, String holder, String backup) {}

  private final DirectoryState directory;
  private final SigningKey authority;
  private final SigningKey own;
  private final Map<UserId, Timetable> byRole;

  /** {@code own} signs the requests that someone on the rota otherwise would. */
  public Timekeeper(
      Map<UserId, Timetable> byRole,
      DirectoryState directory,
      SigningKey authority,
      SigningKey own) {
    this.byRole = byRole;
    this.directory = directory;
    this.authority = authority;
    this.own = own;
  }

  /** Before any of the order is carried out. */
  public void check(ListRole order) throws AuthorityRefusal {
    if (order.getShiftsCount() > MOST_SHIFTS) {
      throw new AuthorityRefusal(
          "\"%s\" has over %d shifts".formatted(order.getName(), MOST_SHIFTS));
    }
    long free = 0;
    for (RotaShift shift : order.getShiftsList()) {
      if (shift.getFromMs() < free
          || shift.getToMs() <= shift.getFromMs()
          || shift.getHolder().equals(shift.getBackup())
          || !order.getPeopleList().contains(shift.getHolder())
          || !(shift.getBackup().isEmpty() || order.getPeopleList().contains(shift.getBackup()))) {
        throw new AuthorityRefusal(
            "the shifts of \"%s\" must follow one another, each with a holder and any other backup from its rota"
                .formatted(order.getName()));
      }
      free = shift.getToMs();
    }
  }

  /**
   * An order with shifts keeps on the rota whoever is on before those begin, by a shift or by hand.
   */
  public ListRole withThoseStillOn(UserId role, ListRole order, long nowMillis) {
    Timetable old = byRole.getOrDefault(role, Timetable.getDefaultInstance());
    Duty duty = directory.decrees().duty(role).orElse(null);
    if (duty == null || order.getShiftsCount() == 0) {
      return order;
    }
    Stream<String> byShifts =
        until(order.getShifts(0).getFromMs(), old, nowMillis).stream()
            .flatMap(it -> Stream.of(it.getHolder(), it.getBackup()));
    boolean isSameNow =
        keepsSwap(role, nowMillis, old, changedBy(role, order, nowMillis).orElse(old));
    Stream<String> present =
        Stream.concat(
                Stream.of(duty.holder(), duty.backup()).flatMap(Optional::stream),
                standIns(role, old, nowMillis).stream().flatMap(it -> it.people().stream()))
            .filter(_ -> isSameNow)
            .map(UserId::name);
    return order.toBuilder()
        .addAllPeople(
            Stream.concat(byShifts, present)
                .filter(it -> !it.isEmpty() && duty.lists(new UserId(it)))
                .toList())
        .build();
  }

  /** For a checked order, once the role is listed. The caller stores it, and has it kept. */
  public Optional<Timetable> changedBy(UserId role, ListRole order, long nowMillis) {
    Timetable old = byRole.get(role);
    Timetable.Builder next = Timetable.newBuilder().setRole(role.name());
    if (order.getByHand() || order.getPeopleCount() == 0) {
      return Optional.ofNullable(old).map(_ -> next.build());
    }
    if (order.getShiftsCount() == 0) {
      return Optional.empty();
    }
    if (old != null) {
      next.addAllShifts(until(order.getShifts(0).getFromMs(), old, nowMillis));
    }
    next.addAllShifts(order.getShiftsList());
    // Loading a file again must not undo a swap within a shift that it leaves as it was.
    boolean isSameNow = old != null && keepsSwap(role, nowMillis, old, next.build());
    next.setSinceMs(old != null && isSameNow ? old.getSinceMs() : nowMillis);
    // Nor may one that lacks the shifts since a swap bring that back.
    if (old != null
        && spellAt(old, nowMillis).isPresent()
        && standIns(role, old, nowMillis).isEmpty()
        && standIns(role, next.build(), nowMillis).isPresent()) {
      next.setSinceMs(nowMillis);
    }
    return Optional.of(next.build()).filter(it -> old == null || !it.equals(old));
  }

  public static void keep(Timetable table, Map<UserId, Timetable> byRole) {
    byRole.compute(
        new UserId(table.getRole()), (_, _) -> table.getShiftsCount() > 0 ? table : null);
  }

  /** Next month's file leaves the rest of this month as it is. */
  private static List<RotaShift> until(long endMillis, Timetable old, long nowMillis) {
    long present = spellAt(old, nowMillis).map(Spell::fromMillis).orElse(0L);
    return old.getShiftsList().stream()
        .filter(it -> it.getToMs() >= present && it.getFromMs() < endMillis)
        .map(it -> it.toBuilder().setToMs(Math.min(it.getToMs(), endMillis)).build())
        .toList();
  }

  /**
   * With shifts that follow each other joined, and no names. Stand-ins take the present shift's
   * place, and last until the next.
   */
  public Timetables cover(long nowMillis) {
    Timetables.Builder all = Timetables.newBuilder();
    for (Timetable table : byRole.values()) {
      Timetable.Builder joined = all.addRolesBuilder().setRole(table.getRole());
      Duty duty = directory.decrees().duty(new UserId(table.getRole())).orElse(null);
      Map<String, Boolean> able = new HashMap<>();
      RotaShift.Builder last = null;
      for (int i = 0; i < table.getShiftsCount(); i++) {
        RotaShift shift = table.getShifts(i);
        boolean isLast = i + 1 == table.getShiftsCount();
        long nextMillis = isLast ? Long.MAX_VALUE : table.getShifts(i + 1).getFromMs();
        Optional<StandIns> standIns =
            shift.getFromMs() <= nowMillis && nowMillis < nextMillis
                ? standIns(new UserId(table.getRole()), table, nowMillis)
                : Optional.empty();
        if (duty != null
            && inLine(standIns, shift.getHolder(), shift.getBackup())
                .anyMatch(user -> able.computeIfAbsent(user, _ -> canHold(user, duty)))) {
          if (last == null || last.getToMs() < shift.getFromMs()) {
            last = joined.addShiftsBuilder().setFromMs(shift.getFromMs());
          }
          last.setToMs(standIns.isPresent() && !isLast ? nextMillis : shift.getToMs());
        }
      }
      joined.setSinceMs(table.getShifts(0).getFromMs());
    }
    return all.build();
  }

  public List<Handover.Request> due(long nowMillis) {
    List<Handover.Request> due = new ArrayList<>();
    byRole.forEach(
        (role, table) ->
            directory
                .decrees()
                .duty(role)
                .filter(duty -> !duty.hasEnded())
                .flatMap(duty -> dueFor(duty, table, nowMillis))
                .ifPresent(due::add));
    directory.decrees().duties().forEach(duty -> toBackup(duty, nowMillis).ifPresent(due::add));
    return due;
  }

  /** Where no times apply, a holder who is suspended gives way to the backup. */
  private Optional<Handover.Request> toBackup(Duty duty, long nowMillis) {
    Timetable table = byRole.getOrDefault(duty.role(), Timetable.getDefaultInstance());
    return duty.holder()
        .filter(it -> directory.isSuspended(it) && spellAt(table, nowMillis).isEmpty())
        .flatMap(_ -> duty.backup())
        .filter(backup -> canHold(backup.name(), duty))
        .map(
            backup ->
                Handover.Request.sign(
                    duty.role(), duty.head(), backup, Optional.empty(), signerFor(duty.role())));
  }

  /** By role. Where no times apply, a holder or backup who has no device loses that place. */
  public Map<UserId, Rota.Lapse> lapsesDue(long nowMillis) {
    Map<UserId, Rota.Lapse> due = new TreeMap<>();
    for (Duty duty : directory.decrees().duties()) {
      Timetable table = byRole.getOrDefault(duty.role(), Timetable.getDefaultInstance());
      Predicate<UserId> cannotHold = user -> !canHold(user.name(), duty);
      if (Stream.concat(duty.holder().stream(), duty.backup().stream()).anyMatch(cannotHold)
          && spellAt(table, nowMillis).isEmpty()
          && toBackup(duty, nowMillis).isEmpty()
          && directory.stands(duty.rota())) {
        duty.lapseOf(user -> duty.lists(user) && (!duty.stillCounts(user) || cannotHold.test(user)))
            .ifPresent(lapse -> due.put(duty.role(), lapse));
      }
    }
    return due;
  }

  private Optional<Handover.Request> dueFor(Duty duty, Timetable table, long nowMillis) {
    Spell spell = spellAt(table, nowMillis).orElse(null);
    if (spell == null) {
      return Optional.empty();
    }
    List<UserId> able =
        inLine(standIns(duty.role(), table, nowMillis), spell.holder, spell.backup)
            .filter(it -> canHold(it, duty))
            .map(UserId::new)
            .toList();
    Optional<UserId> holder = able.stream().findFirst();
    Optional<UserId> backup = able.stream().skip(1).findFirst();
    if (holder.equals(duty.holder()) && backup.equals(duty.backup())) {
      return Optional.empty();
    }
    return Optional.of(
        Handover.Request.sign(
            duty.role(), duty.head(), holder.orElse(duty.role()), backup, signerFor(duty.role())));
  }

  private static Stream<String> inLine(Optional<StandIns> standIns, String holder, String backup) {
    return standIns
        .map(it -> it.people().stream().map(UserId::name))
        .orElseGet(() -> Stream.of(holder, backup));
  }

  /** Those who take the place of a table's present shift, or gap. */
  private Optional<StandIns> standIns(UserId role, Timetable table, long nowMillis) {
    return spellAt(table, nowMillis)
        .flatMap(
            spell ->
                directory
                    .decrees()
                    .standIns(role)
                    .filter(it -> overrules(it, spell, table, nowMillis)));
  }

  private static boolean overrules(StandIns last, Spell spell, Timetable table, long nowMillis) {
    long latest = nowMillis + MOST_AHEAD.toMillis();
    return last.atMillis() <= latest
        && last.atMillis() >= spell.fromMillis
        && (last.atMillis() >= table.getSinceMs() || table.getSinceMs() > latest);
  }

  private boolean canHold(String login, Duty duty) {
    return directory
        .staff()
        .find(login)
        .filter(it -> !it.devices().isEmpty() && duty.lists(it.user()))
        .filter(it -> !directory.isSuspended(it.user()))
        .isPresent();
  }

  /**
   * Whether both have the same shift then, or neither has one. Its backup does not count while
   * someone stands in, or the role would go back to a holder who may have gone home.
   */
  private boolean keepsSwap(UserId role, long millis, Timetable old, Timetable next) {
    Predicate<Spell> isShift = it -> !it.holder.isEmpty();
    Spell was = spellAt(old, millis).filter(isShift).orElse(null);
    Spell now = spellAt(next, millis).filter(isShift).orElse(null);
    if (was == null || now == null) {
      return was == null && now == null;
    }
    boolean hasStandIn =
        standIns(role, old, millis)
            .flatMap(it -> it.people().stream().findFirst())
            .filter(it -> !it.name().equals(was.holder))
            .isPresent();
    return was.equals(hasStandIn ? new Spell(now.fromMillis, now.holder, was.backup) : now);
  }

  /** Empty before the first shift. */
  private static Optional<Spell> spellAt(Timetable table, long millis) {
    return table.getShiftsList().stream()
        .takeWhile(it -> it.getFromMs() <= millis)
        .reduce((_, later) -> later)
        .map(
            it ->
                millis < it.getToMs()
                    ? new Spell(it.getFromMs(), it.getHolder(), it.getBackup())
                    : new Spell(it.getFromMs(), "", ""));
  }

  /** In the role's own name. The directory never lists it, so no server would let it in. */
  private Signer signerFor(UserId role) {
    Certificate.Claims claims =
        new Certificate.Claims(Role.DEVICE, role, "the timetable", own.publicKey(), new byte[32]);
    return new Signer(Certificate.issue(claims, authority), own);
  }
}

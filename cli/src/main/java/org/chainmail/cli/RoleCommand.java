package org.chainmail.cli;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.chainmail.authority.lists.RotaList;
import org.chainmail.authority.rota.RotaTimes;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.TextTable;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.RotaShift;
import org.chainmail.wire.authority.Timetable;
import org.chainmail.wire.directory.AuthorityClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(name = "role", description = "List the on-call roles, or say who may hold one.")
final class RoleCommand extends AuthorityAction {
  static final class Zone implements ITypeConverter<ZoneId> {
    @Override
    public ZoneId convert(String name) {
      try {
        return ZoneId.of(name);
      } catch (DateTimeException e) {
        throw new TypeConversionException(
            "there is no zone '%s'. Give one such as Europe/London".formatted(name));
      }
    }
  }

  @Parameters(arity = "0..1", paramLabel = "NAME", description = "Such as \"Cardiology on call\".")
  @Nullable String name;

  @Option(
      names = "--people",
      paramLabel = "USER",
      split = ",",
      description = "All who may hold it from now on.")
  List<UserId> people = new ArrayList<>();

  @Option(names = "--end", description = "End the role. Its record stays.")
  boolean end;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description =
          "In place of NAME: a row for each role and person, or with From and To for each shift. Other roles stay.")
  @Nullable Path csv;

  @Mixin SheetOptions sheet = new SheetOptions();

  @Option(
      names = "--zone",
      converter = Zone.class,
      paramLabel = "ZONE",
      description = "Of the file's times, such as Europe/London. A file with times needs it.")
  @Nullable ZoneId zone;

  @Option(
      names = "--time-format",
      paramLabel = "PATTERN",
      description = "Of times that are not like 2027-03-01 08:00, such as 'dd/MM/yyyy HH:mm'.")
  String timeFormat = RotaTimes.USUAL_PATTERN;

  @Option(
      names = "--by-hand",
      description = "Drop the role's shifts, so that only people hand it over.")
  boolean byHand;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description =
          "How long an urgent message waits before it goes on to the backup. Default: as it was, or 300.")
  @Nullable Duration patience;

  @Override
  int run(AuthorityClient authority) throws IOException {
    if (csv == null && name == null && people.isEmpty() && !end && patience == null && !byHand) {
      showAll(authority.decrees());
      tellOfGaps(authority, _ -> true);
      return Exit.DONE;
    }
    if (patience != null && patience.toSeconds() < 1) {
      throw misuse("--patience is at least 1 second");
    }
    int seconds = patience == null ? 0 : (int) patience.toSeconds();
    List<ListRole> orders = orders();
    boolean hasShifts = orders.stream().anyMatch(it -> it.getShiftsCount() > 0);
    if (hasShifts && (zone == null || byHand)) {
      throw misuse(
          "A file with times needs --zone, such as Europe/London, and does not go with --by-hand.");
    }
    List<Duty> before = hasShifts ? dutiesIn(authority.decrees()) : List.of();
    List<Rota> changed =
        authority.listRoles(
            orders.stream()
                .map(
                    order ->
                        order.toBuilder().setPatienceSeconds(seconds).setByHand(byHand).build())
                .toList());
    changed.forEach(
        rota ->
            print(
                rota.name() + ": " + (rota.people().isEmpty() ? "ended" : logins(rota)),
                fields(rota)));
    if (hasShifts) {
      orders.forEach(
          it ->
              tell(
                  "%s: %d shifts from %s."
                      .formatted(
                          it.getName(), it.getShiftsCount(), time(it.getShifts(0).getFromMs()))));
      for (Duty duty : before) {
        orders.stream()
            .filter(it -> Names.sameRole(it.getName(), duty.rota().name()))
            .forEach(it -> tellOfStandIn(duty, it, changed));
      }
    } else if (changed.isEmpty() && !byHand) {
      tell("Nothing has changed.");
    }
    tellOfGaps(
        authority,
        rota -> orders.stream().anyMatch(it -> Names.sameRole(it.getName(), rota.name())));
    return Exit.DONE;
  }

  /** Only the authority has the shifts that the file replaced, so the rule is given. */
  private void tellOfStandIn(Duty before, ListRole order, List<Rota> changed) {
    UserId holder = before.holder().orElse(null);
    if (holder == null || before.handover().filter(it -> !it.request().isByTimetable()).isEmpty()) {
      return;
    }
    long now = System.currentTimeMillis();
    String held =
        "%s held %s by a handover, with %s as backup."
            .formatted(
                holder, before.rota().name(), before.backup().map(UserId::name).orElse("nobody"));
    if (changed.stream()
        .anyMatch(it -> it.role().equals(before.role()) && !it.people().contains(holder))) {
      tell("%s This file takes %s off its rota.".formatted(held, holder));
    } else if (order.getShiftsList().stream()
        .filter(it -> it.getFromMs() <= now && now < it.getToMs())
        .anyMatch(it -> !it.getHolder().equals(holder.name()))) {
      tell(
          held
              + " That stands, in place of the file's holder and backup, unless the file gives the present shift a new holder or start. 'authority role' shows who has it.");
    }
  }

  /** By what the authority will do, so a shift of someone who has no device is a gap too. */
  private void tellOfGaps(AuthorityClient authority, Predicate<Rota> wanted) throws IOException {
    Map<String, Timetable> byRole = Maps.uniqueIndex(authority.timetables(), Timetable::getRole);
    if (byRole.isEmpty()) {
      return;
    }
    for (Duty duty : dutiesIn(authority.decrees())) {
      Rota rota = duty.rota();
      Timetable cover = byRole.get(rota.role().name());
      if (cover != null && wanted.test(rota)) {
        long covered =
            Math.max(
                duty.holder().isPresent() ? cover.getSinceMs() : 0, System.currentTimeMillis());
        for (RotaShift next : cover.getShiftsList()) {
          if (next.getFromMs() > covered) {
            tell(
                "GAP: nobody holds %s from %s to %s."
                    .formatted(rota.name(), time(covered), time(next.getFromMs())));
          }
          covered = Math.max(covered, next.getToMs());
        }
        tell("The shifts of %s run out at %s.".formatted(rota.name(), time(covered)));
      }
    }
  }

  private String time(long millis) {
    return DateTimeFormatter.ofPattern("EEE yyyy-MM-dd HH:mm zzz", Locale.ENGLISH)
        .format(Instant.ofEpochMilli(millis).atZone(zone == null ? ZoneId.systemDefault() : zone));
  }

  private List<ListRole> orders() throws IOException {
    if (csv != null && name == null && people.isEmpty() && !end) {
      return RotaList.read(
          csv, sheet.format(), new RotaTimes(zone == null ? ZoneOffset.UTC : zone, timeFormat));
    }
    if (csv != null || name == null || end != people.isEmpty()) {
      throw misuse("Give a NAME with either --people or --end, or give --csv.");
    }
    return List.of(
        ListRole.newBuilder()
            .setName(name.strip())
            .addAllPeople(Lists.transform(people, UserId::name))
            .build());
  }

  static List<Duty> dutiesIn(Decreed decreed) {
    Map<UserId, Handover> newest = new HashMap<>();
    for (ByteString encoded : decreed.getHandoversList()) {
      Handover handover = Handover.decode(encoded.toByteArray());
      newest.put(handover.request().role(), handover);
    }
    return decreed.getRotasList().stream()
        .map(encoded -> Rota.decode(encoded.toByteArray()))
        .map(rota -> new Duty(rota, Optional.ofNullable(newest.get(rota.role()))))
        .toList();
  }

  private void showAll(Decreed decreed) {
    TextTable table = new TextTable("ROLE", "HOLDER", "BACKUP", "PATIENCE", "LISTED");
    for (Duty duty : dutiesIn(decreed)) {
      Rota rota = duty.rota();
      if (json && !duty.hasEnded()) {
        out()
            .println(
                fields(rota)
                    .put("holder", duty.holder().orElse(null))
                    .put("backup", duty.backup().orElse(null)));
      } else if (!duty.hasEnded()) {
        table.add(
            rota.name(),
            duty.holder().map(UserId::name).orElse("NOBODY"),
            duty.backup().map(UserId::name).orElse("-"),
            rota.patienceSeconds() + " s",
            logins(rota));
      }
    }
    if (!json) {
      out().println(table);
    }
  }

  private static String logins(Rota rota) {
    return String.join(", ", Lists.transform(rota.people(), UserId::name));
  }

  static JsonObject fields(Rota rota) {
    return new JsonObject()
        .put("role", rota.role())
        .put("name", rota.name())
        .put("people", rota.people())
        .put("patience", rota.patienceSeconds());
  }
}

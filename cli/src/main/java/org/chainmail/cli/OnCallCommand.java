package org.chainmail.cli;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.chainmail.client.Device;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.TextTable;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "oncall",
    description = "Show who is on call, take a role, or show who held it when.")
final class OnCallCommand extends DeviceAction {
  private static final int MOST_ROLES = 200;
  private static final String SEEN = "cli.handover.";

  @Parameters(
      arity = "0..1",
      paramLabel = "ROLE",
      description = "Words of its name. Default: every role.")
  String name = "";

  @ArgGroup What what = new What();

  static final class What {
    @Option(names = "--take", description = "Hold it from now on.")
    boolean take;

    @Option(
        names = "--give",
        paramLabel = "USER",
        description = "Hand it to someone else on its rota.")
    @Nullable UserId holder;

    @Option(names = "--record", description = "Every handover, newest first.")
    boolean record;
  }

  @Option(
      names = "--backup",
      paramLabel = "USER",
      description =
          "With --take or --give: who gets an urgent message that the holder does not acknowledge. Default: as before.")
  @Nullable UserId backup;

  @Option(
      names = "--no-backup",
      description = "In place of --backup: everyone on the rota gets it.")
  boolean noBackup;

  @Override
  int run(Device device) throws Exception {
    UserId holder = what.take ? device.user() : what.holder;
    if ((backup != null || noBackup) && (holder == null || (backup != null && noBackup))) {
      throw misuse("Either --backup or --no-backup goes with --take or --give");
    }
    List<Duty> found = await(device.onCall().search(name, MOST_ROLES));
    if (holder != null) {
      show(device, List.of(handOver(device, only(found), holder)));
    } else if (what.record) {
      showRecord(device, only(found));
    } else if (found.isEmpty() && !name.isEmpty()) {
      throw noSuchRole();
    } else {
      show(device, found);
      for (Duty own : found) {
        if (own.lists(device.user())) {
          noteSeen(device, own).get();
        }
      }
      if (found.size() == MOST_ROLES) {
        tell("These are the first " + MOST_ROLES + ". Give words of a name to see others.");
      }
    }
    return Exit.DONE;
  }

  /** A refusal says who holds the role, so that the same command then overrules them. */
  private Duty handOver(Device device, Duty duty, UserId holder) throws Exception {
    Optional<UserId> next =
        Optional.ofNullable(backup)
            .or(() -> duty.backup().filter(it -> !noBackup && !it.equals(holder)));
    boolean seen =
        device
            .note(SEEN + duty.role())
            .get()
            .filter(it -> Arrays.equals(it, markOf(duty)))
            .isPresent();
    try {
      return await(
          seen
              ? device.onCall().handOver(duty, holder, next)
              : device.onCall().handOver(duty.role(), holder, next));
    } catch (ExecutionException e) {
      Duty last = only(await(device.onCall().search(name, MOST_ROLES)));
      tell("Last known: " + Wording.of(last) + ".");
      noteSeen(device, last).get();
      throw e;
    }
  }

  private static CompletableFuture<?> noteSeen(Device device, Duty duty) {
    return device.putNote(SEEN + duty.role(), markOf(duty));
  }

  private static byte[] markOf(Duty duty) {
    return Longs.toByteArray(duty.handoverSerial());
  }

  private Duty only(List<Duty> found) {
    List<Duty> exact =
        found.stream()
            .filter(duty -> org.chainmail.frames.directory.Names.sameRole(duty.name(), name))
            .toList();
    if (found.isEmpty()) {
      throw noSuchRole();
    }
    if (exact.isEmpty() && (found.size() > 1 || name.isEmpty())) {
      throw new CommandFailure("Name one role, such as '%s'.".formatted(found.getFirst().name()));
    }
    return (exact.isEmpty() ? found : exact).getFirst();
  }

  private CommandFailure noSuchRole() {
    return new CommandFailure(
        "There is no on-call role '%s'. 'chainmail oncall' lists them.".formatted(name));
  }

  private void show(Device device, List<Duty> duties) throws Exception {
    var _ =
        await(
            device
                .colleagues()
                .lookUp(
                    duties.stream()
                        .flatMap(
                            duty -> Stream.concat(duty.holder().stream(), duty.backup().stream()))
                        .distinct()
                        .toList()));
    TextTable table = new TextTable("ROLE", "HOLDER", "BACKUP", "SINCE");
    for (Duty duty : duties) {
      long since = duty.holder().flatMap(_ -> duty.handover()).map(Handover::atMillis).orElse(0L);
      table.add(
          duty.name(),
          duty.holder().map(user -> device.colleagues().of(user).label()).orElse("NOBODY"),
          duty.backup().map(user -> device.colleagues().of(user).label()).orElse("-"),
          since == 0 ? "" : Wording.time(since));
      if (json) {
        out()
            .println(
                RoleCommand.fields(duty.rota())
                    .put("holder", duty.holder().orElse(null))
                    .put("backup", duty.backup().orElse(null))
                    .put("since", Wording.instant(since)));
      }
    }
    if (!json) {
      out().println(duties.isEmpty() ? "The hospital has no on-call roles." : table);
    }
  }

  private void showRecord(Device device, Duty duty) throws Exception {
    long expected = -1;
    for (long before = Long.MAX_VALUE; before > 1; ) {
      List<Handover> page = await(device.onCall().record(duty.role(), before));
      for (Handover handover : page) {
        Handover.Request request = handover.request();
        tellOfGap(handover.head().index() + 1, expected);
        expected = request.previous().index();
        print(
            "%d  %s  %s, backup %s, signed by %s"
                .formatted(
                    handover.head().index(),
                    Wording.time(handover.atMillis()),
                    request.holder().isRole() ? "NOBODY" : request.holder(),
                    request.backup().map(UserId::name).orElse("none"),
                    request.isByTimetable() ? "the timetable" : request.signer().subject()),
            new JsonObject()
                .put("number", handover.head().index())
                .put("time", Wording.instant(handover.atMillis()))
                .put("holder", request.holder().isRole() ? null : request.holder())
                .put("backup", request.backup().orElse(null))
                .put("signed_by", request.signer().subject())
                .put("entry", HexFormat.of().formatHex(handover.encode())));
      }
      before = page.isEmpty() ? 0 : page.getLast().head().index();
    }
    tellOfGap(1, expected);
  }

  private void tellOfGap(long from, long through) {
    if (from <= through) {
      tell(
          "MISSING: the authority lacks handovers %d to %d, as after a restore."
              .formatted(from, through));
    }
  }
}

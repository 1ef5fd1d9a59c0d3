package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.authority.lists.SeatList;
import org.chainmail.client.Device;
import org.chainmail.client.Trouble;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.seating.GroupSource;
import org.chainmail.connectors.seating.ListSource;
import org.chainmail.connectors.seating.Seating;
import org.chainmail.connectors.seating.Source;
import org.chainmail.connectors.seating.WantedWard;
import org.chainmail.connectors.seating.WardFile;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.directory.AuthorityClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "seat",
    description = "Keep wards in step with the identity system's groups, or with a list.")
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class SeatCommand extends DeviceAction {
  private static final Duration PAUSE = Duration.ofSeconds(2);

  @Option(
      names = "--groups",
      paramLabel = "PATTERN",
      description = "The groups that are wards, such as 'Ward *'. May be repeated.")
  List<String> patterns = new ArrayList<>();

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "In place of groups: a list with columns headed login, ward and perhaps admin.")
  @Nullable Path list;

  @Option(
      names = "--state",
      required = true,
      paramLabel = "FILE",
      description = "Where it records its wards. Without that file they are founded again.")
  Path state;

  @Option(
      names = "--empty-ward",
      paramLabel = "above|none",
      description = "What a row of the list with no ward means.")
  SeatList.@Nullable EmptyWard emptyWard;

  @Option(names = "--once", description = "Then exit, with 1 if anything is left undone.")
  boolean once;

  @Mixin SheetOptions sheet = new SheetOptions();
  @Mixin AuthorityOptions target;

  /** For each ward, and under "" for the source, so that a lasting trouble is told once. */
  private final Map<String, List<String>> told = new HashMap<>();

  @Override
  boolean runsForLong() {
    return !once;
  }

  @Override
  void checkUsage() {
    if (patterns.isEmpty() == (list == null)) {
      throw misuse("Give either --groups or --csv.");
    }
    if (shared != null) {
      throw misuse("The service needs a device of its own.");
    }
  }

  @Override
  int run(Device device) throws Exception {
    try (AuthorityClient authority = target.connect(this)) {
      if (authority.person(device.user()).filter(PersonRecord::getService).isEmpty()) {
        throw new CommandFailure(
            "Nothing was changed. Members must be able to tell that this is a program, so run 'chainmail authority service %s'."
                .formatted(device.user()));
      }
      Source source =
          list == null
              ? new GroupSource(authority, patterns)
              : new ListSource(
                  authority, list, sheet.format(), Optional.ofNullable(emptyWard), this::tell);
      Seating seating = new Seating(device, new WardFile(state), patience);
      List<WantedWard> wanted = source.read();
      if (wanted.isEmpty()) {
        tell("There is no ward to seat yet.");
      }
      boolean isWhole = show(seating.bringIntoStep(wanted));
      if (once) {
        // Newcomers may have nobody else to get their keys from.
        return finishes(device.handOutKeys(), patience) && isWhole ? Exit.DONE : Exit.ERROR;
      }
      return follow(device, source, seating);
    }
  }

  private int follow(Device device, Source source, Seating seating) throws InterruptedException {
    while (device
        .trouble()
        .filter(it -> it != Trouble.NO_CONNECTION && it != Trouble.SUSPENDED)
        .isEmpty()) {
      Thread.sleep(PAUSE);
      try {
        var _ = show(seating.bringIntoStep(source.read()));
        tellOnce("", List.of());
      } catch (IOException e) {
        tellOnce("", List.of("The wards stay as they are for now: " + explain(e)));
      }
    }
    throw new CommandFailure(noAnswer());
  }

  /** Gives whether nothing is left undone. */
  private boolean show(List<Seating.Report> reports) {
    for (Seating.Report report : reports) {
      String title = report.ward().title();
      for (String deed : report.deeds()) {
        print(title + ": " + deed, new JsonObject().put("ward", title).put("text", deed));
      }
      tellOnce(title, report.troubles().stream().map(it -> title + ": " + it).toList());
    }
    return reports.stream().allMatch(it -> it.troubles().isEmpty());
  }

  private void tellOnce(String about, List<String> troubles) {
    if (!troubles.equals(told.put(about, troubles))) {
      troubles.forEach(this::tell);
    }
  }
}

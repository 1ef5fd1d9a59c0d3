package org.chainmail.cli;

import com.google.common.base.Joiner;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Extracted;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.connectors.operations.WholeFiles;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.TextTable;
import org.chainmail.connectors.text.Wording;
import org.chainmail.device.wards.RecordSearch;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "records",
    description = "For the records keeper: find conversations, hold them, and extract dates.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      RecordsCommands.Find.class,
      RecordsCommands.Hold.class,
      RecordsCommands.Release.class,
      RecordsCommands.Extract.class
    })
final class RecordsCommands {
  private RecordsCommands() {}

  @Command(
      name = "find",
      description = "List conversations by any title or member that they have had.")
  static final class Find extends DeviceAction {
    @Parameters(arity = "0..1", paramLabel = "WORDS", description = "Of the title, in any order.")
    String words = "";

    @Option(names = "--person", paramLabel = "USER", description = "A member, now or earlier.")
    @Nullable UserId person;

    @Override
    int run(Device device) throws Exception {
      boolean caughtUp = finishes(device.catchUp(), patience);
      RecordSearch.Findings findings =
          device.searchRecords(words, Optional.ofNullable(person)).get();
      boolean isSure = caughtUp && findings.undecided().isEmpty();
      List<Summary> found =
          findings.matches().stream().sorted(Comparator.comparing(Summary::title)).toList();
      TextTable table = new TextTable("ID", "HEAD", "MEMBERS", "HOLD", "TITLE");
      for (Summary each : found) {
        table.add(
            Wording.shortId(each.id()),
            each.head().index(),
            each.members().size(),
            each.charter().held() ? "held" : "",
            each.title().isEmpty()
                ? "(" + Joiner.on(", ").join(each.members().keySet()) + ")"
                : each.title());
        if (json) {
          out().println(Wording.json(each));
        }
      }
      if (!json && (isSure || !found.isEmpty())) {
        out().println(found.isEmpty() ? "No conversation on this device matches." : table);
      }
      if (!findings.undecided().isEmpty()) {
        tell(
            "These may match too, but this device lacks the key to a title of theirs, or their earlier members: "
                + Joiner.on(", ")
                    .join(
                        findings.undecided().stream()
                            .map(it -> Wording.shortId(it.id()))
                            .iterator()));
      }
      if (!caughtUp) {
        tell(noAnswer() + " There may be more than this device has yet fetched.");
      }
      tell(
          "A conversation is missing here until one of its members has been online since the keeper was named.");
      return isSure ? Exit.DONE : Exit.PENDING;
    }
  }

  /** Anyone can put the keeper into a conversation, but holding the wrong one does no harm. */
  @Command(name = "hold", description = "Place a legal hold, under which nothing can be erased.")
  static class Hold extends DeviceAction {
    @Parameters(arity = "1..*", paramLabel = "CONV", description = CONVERSATION)
    List<String> names = List.of();

    boolean held() {
      return true;
    }

    @Override
    final int run(Device device) throws Exception {
      int worst = Exit.DONE;
      for (String name : names) {
        worst = Math.max(worst, settle(find(device, name).hold(held())));
      }
      return worst;
    }
  }

  @Command(name = "release", description = "Lift a legal hold.")
  static final class Release extends Hold {
    @Override
    boolean held() {
      return false;
    }
  }

  @Command(
      name = "extract",
      description = "Write some dates' messages, members and files, for 'audit'.")
  static final class Extract extends DeviceAction {
    @Parameters(index = "0", paramLabel = "CONV", description = CONVERSATION)
    String name;

    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "A new file, which only you can read.")
    Path file;

    @Option(
        names = "--from",
        paramLabel = "DATE",
        description = "The first day, as 2027-01-31, in this computer's time zone.",
        converter = Day.class)
    LocalDate from = LocalDate.EPOCH;

    @Option(
        names = "--to",
        paramLabel = "DATE",
        description = "The last day. Default: today.",
        converter = Day.class)
    LocalDate to = LocalDate.now(ZoneId.systemDefault());

    @Override
    int run(Device device) throws Exception {
      if (to.isBefore(from)) {
        throw misuse("--to is before --from");
      }
      Conversation conversation = find(device, name);
      if (!device.heads().checkWard(conversation.id(), patience).get()) {
        throw new CommandFailure(noAnswer() + " An extract needs the relay, for proofs and files.");
      }
      List<Conversation> onward = Successors.onFrom(device, conversation);
      // What comes while the file is written may not be in it.
      boolean wasBehind =
          onward.stream()
              .flatMap(part -> stored(part).stream())
              .anyMatch(part -> part.status().missing().isPresent());
      Extracted got =
          WholeFiles.write(
              file, out -> conversation.extract(startOf(from), startOf(to.plusDays(1)), out));
      print(
          "Wrote %s: entries %d to %d, with %,d messages and %,d files."
              .formatted(file, got.first(), got.last(), got.messages(), got.files()),
          new JsonObject()
              .put("conversation", conversation.id())
              .put("file", file)
              .put("first", got.first())
              .put("last", got.last())
              .put("messages", got.messages())
              .put("unreadable", got.unreadable())
              .put("files", got.files())
              .put("missing_files", got.missingFiles()));
      if (got.unreadable() + got.missingFiles() > 0) {
        tell(
            "%,d messages are erased or unreadable, and the relay did not supply %,d files."
                .formatted(got.unreadable(), got.missingFiles()));
      }
      Summary summary = conversation.summary().get();
      Stream.concat(
              summary.predecessor().map(Control.Predecessor::conversation).stream(),
              summary.successor().stream())
          .forEach(
              other -> tell("Part of this conversation lies in " + other + ". Extract that too."));
      boolean mayOpen =
          got.unreadable() > 0 && summary.status().waitingFor().contains(Status.Wait.KEY);
      if (mayOpen) {
        tell(
            "This device lacks a key. If a member's device has it and comes online, a new extract may hold more.");
      }
      boolean isWhole = !mayOpen && !wasBehind && got.missingFiles() == 0;
      return concludeShowing(onward, isWhole ? Exit.DONE : Exit.PENDING);
    }

    private static Instant startOf(LocalDate day) {
      return day.atStartOfDay(ZoneId.systemDefault()).toInstant();
    }
  }

  /** 01/02/2027 is another day in each half of the world, so only one form is taken. */
  static final class Day implements ITypeConverter<LocalDate> {
    @Override
    public LocalDate convert(String text) {
      try {
        return LocalDate.parse(text.strip());
      } catch (DateTimeParseException e) {
        throw new TypeConversionException(
            "'" + text + "' is not a day as year-month-day, such as 2027-01-31");
      }
    }
  }
}

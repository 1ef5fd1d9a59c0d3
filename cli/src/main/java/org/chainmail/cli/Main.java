package org.chainmail.cli;

import com.google.common.base.Utf8;
import com.google.common.net.HostAndPort;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.ServiceLoader;
import org.chainmail.bucket.BucketAddress;
import org.chainmail.cluster.Toolbox;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.NativeFolder;
import org.chainmail.wire.Release;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code chainmail} command. */
@Command(
    name = "chainmail",
    description = "End-to-end encrypted chat whose relay cannot tamper with a history unnoticed.",
    synopsisSubcommandLabel = "COMMAND",
    versionProvider = Main.Version.class,
    footer = {
      "",
      "In a checkout, 'test' runs all checks and tests, and 'build' only builds.",
      "On a server, run 'tune' once after installing, and it will start and warm up sooner.",
      "Start with 'chainmail up'. Every command takes --help.",
      "Exit status: 0 done, 1 error, 2 usage, 3 refused, 4 still pending, 5 tamper alarm."
    })
public final class Main {
  private static final int REPLACEMENT = 0xfffd;
  private static final List<Class<?>> COMMANDS =
      List.of(
          UpCommand.class,
          DownCommand.class,
          EnrollCommand.class,
          NewCommand.class,
          SendCommand.class,
          ReadCommand.class,
          MessageCommands.Acknowledge.class,
          MessageCommands.Save.class,
          MessageCommands.Withdraw.class,
          MessageCommands.ShowReached.class,
          TeamCallCommand.class,
          AlertCommand.class,
          TakerCommands.Take.class,
          TakerCommands.GiveBack.class,
          TakerCommands.CallOff.class,
          TestPhoneCommand.class,
          NoticeCommands.class,
          AttentionCommands.MuteCommand.class,
          AttentionCommands.DutyCommand.class,
          PipeCommand.class,
          ServeCommand.class,
          Hl7Command.class,
          SeatCommand.class,
          ChangeCommands.Add.class,
          ChangeCommands.Remove.class,
          ChangeCommands.Leave.class,
          ChangeCommands.Rename.class,
          ChangeCommands.Tag.class,
          OnCallCommand.class,
          EraseCommand.class,
          OutboxCommand.class,
          StatusCommand.class,
          CompareCommand.class,
          ExportCommand.class,
          AuditCommand.class,
          RecordsCommands.class,
          ContinueCommand.class,
          ChangeCommands.Retire.class,
          AppCommand.class,
          DevicesCommand.class,
          SpareKeyCommands.Add.class,
          SpareKeyCommands.Recover.class,
          PassphraseCommand.class,
          ClusterCommands.class,
          JoinCommand.class,
          AuthorityCommands.class,
          ScimCommand.class,
          PageCommands.class,
          ServeCommands.Node.class,
          ServeCommands.RunWitness.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Main() {}

  public static void main(String[] args) {
    PrintWriter err = new Terminal(FileDescriptor.err);
    if (wereMangled(args)) {
      err.println("chainmail: an argument is not UTF-8. Set your terminal to UTF-8 and try again.");
      err.flush();
      System.exit(Exit.USAGE);
    }
    try {
      NativeFolder.prepare();
    } catch (IOException e) {
      err.println("chainmail: " + e.getMessage()); // Some commands need no such library.
      err.flush();
    }
    System.exit(run(new Terminal(FileDescriptor.out), err, args));
  }

  static int run(PrintWriter out, PrintWriter err, String... args) {
    List<Class<?>> commands = commandsFor(args);
    if (DeviceAction.class.isAssignableFrom(commands.getFirst())) {
      Preload.start();
    }
    CommandLine line =
        parser(commands)
            .setOut(out)
            .setErr(err)
            .setParameterExceptionHandler((mistake, _) -> FailureReporter.usage(mistake, err))
            .setExecutionExceptionHandler((failure, _, _) -> FailureReporter.report(failure, err));
    try {
      int status = line.execute(args);
      if (!out.checkError()) {
        return status;
      }
      err.println(
          "chainmail: the output was closed or is full, so some of it is lost. What the command did stands.");
      return status == Exit.DONE ? Exit.ERROR : status;
    } finally {
      out.flush();
      err.flush();
    }
  }

  static CommandLine parser(List<Class<?>> commands) {
    boolean takesFreeText = commands.equals(List.of(SendCommand.class));
    CommandLine line = new CommandLine(new Main());
    commands.forEach(line::addSubcommand);
    return line.registerConverter(UserId.class, Converters::user)
        .registerConverter(Instant.class, Converters::moment)
        .registerConverter(Path.class, Converters::path)
        .registerConverter(BucketAddress.class, Converters::bucket)
        .registerConverter(Duration.class, Converters::seconds)
        .registerConverter(HostAndPort.class, Converters::address)
        .setExpandAtFiles(false) // "@bob" is a message, and not a file of arguments.
        .setPosixClusteredShortOptionsAllowed(false) // Nor is "-hold the dose" a call for help.
        .setUnmatchedOptionsArePositionalParams(takesFreeText)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setColorScheme(CommandLine.Help.defaultColorScheme(Ansi.OFF))
        .setUsageHelpWidth(100);
  }

  /** Picocli inspects every command that it is given, which would slow the one that was typed. */
  static List<Class<?>> commandsFor(String... args) {
    List<Class<?>> all = new ArrayList<>(COMMANDS);
    ServiceLoader.load(Toolbox.class).forEach(tools -> all.addAll(tools.commands()));
    for (Class<?> command : all) {
      if (args.length > 0 && command.getAnnotation(Command.class).name().equals(args[0])) {
        return List.of(command);
      }
    }
    return all;
  }

  /** Java silently replaces bytes that do not decode, which would turn "5 µg" into "5 ?g". */
  private static boolean wereMangled(String... args) {
    try {
      return Arrays.stream(args).anyMatch(arg -> arg.indexOf(REPLACEMENT) >= 0)
          && !Utf8.isWellFormed(Files.readAllBytes(Path.of("/proc/self/cmdline")));
    } catch (IOException e) {
      return false; // Only Linux shows the original bytes.
    }
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"chainmail " + Release.NAME};
    }
  }
}

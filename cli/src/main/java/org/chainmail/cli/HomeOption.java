package org.chainmail.cli;

import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.DeviceFolder;
import org.chainmail.connectors.operations.CommandFailure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The folder of a device. */
final class HomeOption {
  @Option(
      names = "--home",
      paramLabel = "H",
      description = "The device's folder. Default: $CHAINMAIL_HOME, or ~/.chainmail/device.")
  Path path = Folders.defaultHome();

  Device open() {
    return open(false);
  }

  Device open(boolean offline) {
    return (offline ? builder(path).suspended() : builder(path)).open();
  }

  static DeviceBuilder builder(Path home) {
    if (!DeviceFolder.isEnrolled(home)) {
      throw new CommandFailure(
          "There is no device in %s. Give its folder with --home, or make one with 'chainmail enroll'."
              .formatted(home));
    }
    String passphrase = passphrase(home);
    DeviceBuilder builder = Device.at(home);
    maxRevocationAge().ifPresent(builder::maxRevocationAge);
    return passphrase == null ? builder : builder.passphrase(passphrase);
  }

  private static Optional<Duration> maxRevocationAge() {
    String given = System.getenv("CHAINMAIL_MAX_REVOCATION_HOURS");
    if (given == null) {
      return Optional.empty();
    }
    Integer hours = Ints.tryParse(given.strip());
    if (hours == null || hours < 1) {
      throw new CommandFailure("CHAINMAIL_MAX_REVOCATION_HOURS must be a whole number, 1 or more.");
    }
    return Optional.of(Duration.ofHours(hours));
  }

  /** Null unless the folder is locked. */
  static @Nullable String passphrase(Path home) {
    return DeviceFolder.isLocked(home)
        ? secret("CHAINMAIL_PASSPHRASE", "Passphrase for " + home)
        : null;
  }

  /** From a variable or the terminal, and never from an argument, which other users can list. */
  @SuppressWarnings("SystemConsoleNull") // Since Java 25 it is null again without a terminal.
  static String secret(String variable, String prompt) {
    String given = System.getenv(variable);
    if (given != null) {
      return given;
    }
    var console = System.console();
    char[] typed = console == null ? null : console.readPassword("%s: ", prompt);
    if (typed == null) {
      throw new CommandFailure(
          "This needs a %s. Run it in a terminal, or set %s."
              .formatted(
                  variable.endsWith("PASSPHRASE") ? "passphrase" : "recovery phrase", variable));
    }
    return new String(typed);
  }
}

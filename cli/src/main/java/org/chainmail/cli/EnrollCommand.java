package org.chainmail.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "enroll", description = "Make a new device for a user.")
final class EnrollCommand extends Action {
  private static final Duration FIRST_FETCH = Duration.ofSeconds(3);

  @Parameters(arity = "0..1", paramLabel = "USER", description = "Optional with an invitation.")
  @Nullable UserId user;

  @Mixin DirOption dir;
  @Mixin HomeOption home;

  @Option(
      names = "--invitation",
      paramLabel = "TEXT",
      description = "On a real cluster, in place of --dir. '-' reads it from standard input.")
  @Nullable String invitation;

  @Option(
      names = "--sign-in",
      paramLabel = "PAGE",
      description =
          "In place of an invitation: sign in with the provider of the hospital whose page this is.")
  @Nullable URI page;

  @Option(
      names = "--label",
      paramLabel = "TEXT",
      description = "What to call it in the list of your devices. Default: this machine's name.")
  @Nullable String label;

  @Option(
      names = "--again",
      description = "For the device in --home, if a restore has lost it. It keeps all it holds.")
  boolean again;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (!again && DeviceFolder.isEnrolled(home.path)) {
      throw new CommandFailure(
          "%s already holds a device. Give the new one a folder of its own with --home."
              .formatted(home.path));
    }
    Invitation granted = Invitation.parse(invitationText());
    if (user != null && !user.equals(granted.user())) {
      throw new CommandFailure(
          "That invitation is for %s, not %s.".formatted(granted.user(), user));
    }
    String name = label == null ? machineName() : label;
    Certificate device =
        again
            ? DeviceFolder.enrolAgain(
                home.path, HomeOption.passphrase(home.path), granted.toText(), name)
            : DeviceFolder.enrol(home.path, granted.toText(), name);
    askForKeys();
    print(
        "Enrolled a device for %s in %s.".formatted(device.subject(), home.path),
        new JsonObject()
            .put("user", device.subject())
            .put("device", device.id())
            .put("home", home.path.toAbsolutePath()));
    return Exit.DONE;
  }

  /** The relay keeps its wishes, so any colleague's next command grants them. */
  private void askForKeys() throws InterruptedException, ExecutionException {
    try (Device device = home.open()) {
      var _ = DeviceAction.finishes(device.catchUp(), FIRST_FETCH);
    }
  }

  private static String machineName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      return "";
    }
  }

  private String invitationText() throws IOException, InterruptedException {
    if (page != null) {
      return HospitalPage.at(page).signIn(this::tell);
    }
    if (invitation != null) {
      return Lines.argumentOrInput(invitation);
    }
    if (user == null) {
      throw misuse("give a USER, an --invitation or --sign-in");
    }
    return dir.open().invite(user.name());
  }
}

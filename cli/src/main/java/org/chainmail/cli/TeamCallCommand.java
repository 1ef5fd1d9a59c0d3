package org.chainmail.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.client.people.TeamCall;
import org.chainmail.client.text.Legible;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.TeamCalling;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "teamcall",
    description = "Send one urgent message to several on-call roles, and show who is coming.")
final class TeamCallCommand extends DeviceAction {
  @Parameters(index = "0", paramLabel = "TEXT", description = "Such as \"Cardiac arrest, Ward 7\".")
  String text;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "ROLE",
      description = "The roles' names.")
  List<String> roles = new ArrayList<>();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "32 hex digits. Calling again under the same id calls nobody twice.")
  @Nullable String id;

  @Option(
      names = "--watch",
      paramLabel = "SECONDS",
      description = "How long to wait for every role's answer. Default: 300.")
  Duration watch = Duration.ofMinutes(5);

  @Override
  int run(Device device) throws Exception {
    SendId call =
        TeamCalling.start(
            this, device, id, roles, Content.of(text), TeamCalling.keepPlaces(device, roles));
    TeamCall last =
        TeamCalling.watch(
            device,
            call,
            watch,
            leg ->
                print(
                    Legible.line(leg.name()) + ": " + TeamCalling.describe(leg),
                    TeamCalling.json(leg)));
    if (last.legs().stream().anyMatch(leg -> leg.failure().isPresent())) {
      return Exit.REFUSED;
    }
    if (!last.isSettled() && shared != null) {
      tell(
          "Some have yet to answer. A shared PC keeps nothing, so a call that is not sent yet never will be.");
    } else if (!last.isSettled()) {
      tell(
          "Some have yet to answer. To watch on without calling twice, repeat this with --id "
              + call
              + ".");
    }
    return last.isSettled() ? Exit.DONE : Exit.PENDING;
  }
}

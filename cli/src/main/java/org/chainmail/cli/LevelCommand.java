package org.chainmail.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.TextTable;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.protocol.Level;
import org.chainmail.wire.authority.Levels;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.LevelSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "level",
    description = {
      "Show the feature level and who lacks the newest, or raise it.",
      "It never goes down, and no server can then go back to a release that lacks it."
    })
final class LevelCommand extends AuthorityAction {
  @Parameters(arity = "0..1", paramLabel = "LEVEL", description = "The level to raise it to.")
  @Nullable Integer number;

  @Option(
      names = "--shut-out",
      paramLabel = "N",
      description = "Go on if up to this many devices must then update. Default: 0.")
  int mostShutOut;

  @Override
  int run(AuthorityClient authority) throws IOException {
    if (number != null && (number < 1 || number > Level.NEWEST.number())) {
      throw misuse("LEVEL is from 1 to " + Level.NEWEST.number() + " in this release");
    }
    if (mostShutOut < 0 || (mostShutOut > 0 && number == null)) {
      throw misuse("--shut-out takes a number from 0 up, and goes with a LEVEL");
    }
    LevelSupport support = authority.levels(true);
    if (number != null) {
      Level wanted = new Level(number);
      if (support.active().isBelow(wanted)) {
        requireReady(support, wanted);
      }
      authority.raiseLevel(wanted, mostShutOut);
      support = authority.levels(false);
    }
    show(support);
    return Exit.DONE;
  }

  private void requireReady(LevelSupport support, Level wanted) {
    List<String> obstacles = support.obstaclesTo(wanted);
    if (!obstacles.isEmpty()) {
      throw new CommandFailure(
          "Nothing was changed, because %s. Run this release on every server. If one is gone for good, revoke its certificate: 'chainmail authority list NAME' shows it."
              .formatted(String.join(", and ", obstacles)));
    }
    tell(LevelReport.devicesBelow(support, wanted));
    if (support.devicesBelow(wanted) > mostShutOut) {
      throw new CommandFailure(
          "Nothing was changed, because those would neither send nor receive until they update. 'chainmail cluster level' says whose they are. To go on all the same, add --shut-out %d."
              .formatted(support.devicesBelow(wanted)));
    }
  }

  private void show(LevelSupport support) {
    LevelReport report = new LevelReport(ClusterStatus.getDefaultInstance(), Optional.of(support));
    TextTable table = new TextTable("SERVER", "RELEASE", "SUPPORTS");
    List<JsonObject> servers = new ArrayList<>();
    for (Levels.Server server : support.levels().getServersList()) {
      boolean heard = server.getSupported() > 0;
      table.add(
          server.getName(),
          heard ? server.getRelease() : "NOT FOLLOWING",
          heard ? new Level(server.getSupported()) : "");
      servers.add(
          new JsonObject()
              .put("id", server.getName())
              .put("release", heard ? server.getRelease() : null)
              .put("supports", heard ? server.getSupported() : null));
    }
    List<String> users = support.usersBelow(Level.NEWEST);
    String whose = users.isEmpty() ? "" : "\nTheir users: " + LevelSupport.some(users);
    print(
        report.sentence().orElseThrow() + whose + "\n\n" + table,
        report.json().put("servers", servers).put("users_below_newest", users));
  }
}

package org.chainmail.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "vouch",
    description = {
      "Go on without the servers that stay down after a power cut.",
      "By itself, it only says what you would be vouching for."
    })
final class VouchCommand extends ClusterCommands.Change {
  @Option(names = "--nothing-went-back", description = "Give your word, and go on.")
  boolean given;

  @Override
  int run(Session session) throws InterruptedException {
    ClusterStatus status = session.status();
    boolean hostsWait = session.authority(status).size() > 1 && session.levels(status).isEmpty();
    List<String> missing = new ArrayList<>();
    status.getNodesList().stream()
        .filter(it -> !it.getUp())
        .forEach(it -> missing.add(it.getSpec().getName()));
    missing.addAll(new ClusterHealth(status).unreachedWitnesses().keySet());
    if (hostsWait) {
      missing.add("one of the authority's hosts");
    }
    if (missing.isEmpty()) {
      throw new CommandFailure("Every server answers, so there is nothing to vouch for.");
    }
    String word =
        """
        To go on without %s, you vouch that no running server has been put back from a \
        copy or a snapshot of its disk or memory. If one has, saved messages can be lost and their \
        places given to others, which members see as a fork.%s\
        """
            .formatted(
                String.join(" and ", missing),
                hostsWait ? " The authority can lose its last revocations." : "");
    if (!given) {
      throw new CommandFailure(
          word
              + "\nNothing was changed. If you are sure:\n  chainmail cluster vouch --nothing-went-back");
    }
    tell(word);
    if (!hostsWait || !status.getReady() || status.getAwaitedCount() > 0) {
      session.send(ClusterCommand.newBuilder().setVouch(true));
    }
    try {
      if (hostsWait) {
        session.admin().vouchForHosts(session.authority(status));
      }
    } catch (IOException e) {
      tell("The authority is still down: " + e.getMessage());
      showWhen(session, limit, ClusterStatus::getReady);
      return Exit.PENDING;
    }
    return showWhen(session, limit, ClusterStatus::getReady);
  }
}

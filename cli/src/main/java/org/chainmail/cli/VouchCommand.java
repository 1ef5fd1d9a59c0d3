package org.chainmail.cli;

import java.util.List;
import java.util.stream.Stream;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "vouch",
    description = {
      "Go on without the nodes and witnesses that stay down after a power cut.",
      "By itself, it only says what you would be vouching for."
    })
final class VouchCommand extends ClusterCommands.Change {
  @Option(names = "--nothing-went-back", description = "Give your word, and go on.")
  boolean given;

  @Override
  int run(Session session) throws InterruptedException {
    ClusterStatus status = session.status();
    List<String> missing =
        Stream.concat(
                status.getNodesList().stream()
                    .filter(it -> !it.getUp())
                    .map(it -> it.getSpec().getName()),
                new ClusterHealth(status).unreachedWitnesses().keySet().stream())
            .toList();
    if (missing.isEmpty()) {
      throw new CommandFailure("Every node and witness answers, so there is nothing to vouch for.");
    }
    String word =
        """
        To go on without %s, you vouch that no running node or witness has been put back from a \
        copy or a snapshot of its disk or memory. If one has, saved messages can be lost and their \
        places given to others, which members see as a fork.\
        """
            .formatted(String.join(" and ", missing));
    if (!given) {
      throw new CommandFailure(
          word
              + "\nNothing was changed. If you are sure:\n  chainmail cluster vouch --nothing-went-back");
    }
    tell(word);
    session.send(ClusterCommand.newBuilder().setVouch(true));
    return showWhen(session, limit, ClusterStatus::getReady);
  }
}

package org.chainmail.cli;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.Summary;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "continue",
    description = "As an admin, go on with a frozen conversation in a successor. Prints its id.")
final class ContinueCommand extends DeviceAction {
  @Parameters(arity = "0..1", paramLabel = "CONV", description = CONVERSATION)
  @Nullable String name;

  @Option(names = "--all", description = "Every frozen one of yours that has no successor yet.")
  boolean all;

  @Override
  int run(Device device) throws Exception {
    if (all == (name != null)) {
      throw misuse("give either CONV or --all");
    }
    awaitConnection(device);
    if (name != null) {
      return goOn(findToWrite(device, name));
    }
    await(device.catchUp());
    List<Summary> known = device.conversations().join();
    Successors successors = new Successors(device, known);
    int worst = Exit.DONE;
    for (Summary summary : known) {
      if (Successors.isStopped(summary)
          && summary.isAdmin(device.user())
          && successors.of(summary).isEmpty()) {
        worst = Math.max(worst, goOn(device.conversation(summary.id())));
      }
    }
    return worst;
  }

  private int goOn(Conversation frozen) throws Exception {
    Send founding = await(frozen.continueInSuccessor());
    Outcome outcome = founding.await(patience);
    if (outcome instanceof Outcome.Saved) {
      for (UserId user : Sets.difference(members(frozen), members(founding.conversation()))) {
        tell(
            user
                + " is left out: removed by an entry that this device lacks, or added only by a revoked device.");
      }
    }
    return reportFounding(founding, outcome);
  }

  private static Set<UserId> members(Conversation conversation) {
    Summary summary = conversation.summary().join();
    // The records keeper is seated anew by the policy.
    return Sets.filter(
        summary.members().keySet(), user -> !summary.charter().guest().equals(Optional.of(user)));
  }
}

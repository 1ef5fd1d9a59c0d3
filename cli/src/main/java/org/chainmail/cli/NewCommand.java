package org.chainmail.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.Summary;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.UserId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "new", description = "Start a conversation, and print its id.")
final class NewCommand extends DeviceAction {
  /** A device that is far behind need not finish catching up to learn the titles in use. */
  private static final Duration GLANCE = Duration.ofSeconds(2);

  @Parameters(paramLabel = "TITLE", description = "Only members can read it.")
  String title;

  @Option(names = "--with", paramLabel = "USER", split = ",", description = "The other members.")
  List<UserId> members = new ArrayList<>();

  @Option(names = "--all-admins", description = "Let every member add and remove, not only you.")
  boolean allAdmins;

  @Override
  int run(Device device) throws Exception {
    NewConversation wanted =
        allAdmins ? NewConversation.ofAdmins(title, members) : NewConversation.of(title, members);
    awaitConnection(device);
    boolean _ = finishes(device.catchUp(), GLANCE);
    device.conversationsTitledLike(title).get().forEach(same -> tell(titleInUse(same)));
    Send founding = await(device.found(wanted));
    Outcome outcome = founding.await(patience);
    tellWhoIsNotOnStaff(members, outcome);
    return reportFounding(founding, outcome);
  }

  static String titleInUse(Summary same) {
    return "You are already in a conversation with that title, %s. Name either by its id from now on."
        .formatted(Wording.shortId(same.id()));
  }
}

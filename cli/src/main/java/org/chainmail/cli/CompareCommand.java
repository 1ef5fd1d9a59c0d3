package org.chainmail.cli;

import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.heads.Compared;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.HeadCode;
import org.chainmail.protocol.evidence.Obstacle;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "compare",
    description = {
      "Check directly with a colleague that you both have one history.",
      "One of you prints a code, and each then passes the other's latest code back in, until both"
          + " have a verdict. It needs neither the relay nor the witness."
    })
final class CompareCommand extends DeviceAction {
  @Parameters(index = "0", paramLabel = "CONV", description = CONVERSATION)
  String name;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "CODE",
      description = "Your colleague's code. '-' reads it from standard input.")
  @Nullable String code;

  @Override
  int run(Device device) throws Exception {
    Conversation conversation = find(device, name);
    if (code == null) {
      String own = device.heads().code(conversation.id()).get();
      print(own, new JsonObject().put("code", own));
      tell(
          "Have a colleague run 'chainmail compare CONV CODE' with this, then run it with theirs.");
      return conclude(conversation, Exit.DONE);
    }
    HeadCode theirs = HeadCode.parse(Lines.argumentOrInput(code));
    if (!theirs.conversation().equals(conversation.id())) {
      throw new CommandFailure("That code is for another conversation: " + theirs.conversation());
    }
    Compared compared = device.heads().paste(theirs.text()).get();
    String with = compared.with().subject().name();
    tell(compared.headline(with) + " " + compared.advice(with));
    String reply = compared.reply().text();
    JsonObject line =
        new JsonObject()
            .put("with", with)
            .put("relation", Wording.name(compared.relation()))
            .put("finished", compared.finished())
            .put("own_index", compared.ownIndex())
            .put("their_index", compared.theirIndex())
            .put("code", reply)
            .put("verdict", compared.verdictName());
    int status =
        switch (compared.verdict()) {
          case Comparison.Agreed(Head through) -> {
            line.put("index", through.index());
            yield Exit.DONE;
          }
          case Comparison.Forked(Evidence evidence) -> {
            line.put("index", evidence.index());
            yield Exit.ALARM;
          }
          case Comparison.Unresolved _ -> Exit.PENDING;
          case Comparison.Incomparable(Obstacle obstacle) -> {
            line.put("reason", Wording.name(obstacle));
            yield Exit.PENDING;
          }
        };
    print(reply, line);
    return conclude(conversation, status);
  }
}

package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Alarm;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Exports;
import org.chainmail.client.content.Transcript;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.connectors.operations.WholeFiles;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.SignedHead;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write a conversation to a file that 'audit' can check.")
final class ExportCommand extends DeviceAction {
  @Parameters(index = "0", paramLabel = "CONV", description = CONVERSATION)
  String name;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "A new file, which only you can read.")
  Path file;

  @ArgGroup Form form = new Form();

  static final class Form {
    @Option(names = "--keys", description = "Include what opens these messages, and no later ones.")
    boolean keys;

    @Option(names = "--evidence", description = "Only the proof of a fork. It holds no messages.")
    boolean evidence;

    @Option(names = "--transcript", description = "Plain text for people, which proves nothing.")
    boolean transcript;
  }

  @Override
  int run(Device device) throws Exception {

    Conversation conversation = find(device, name);
    boolean current = form.evidence || device.heads().checkWard(conversation.id(), patience).get();
    Summary summary = conversation.summary().get();
    if (!current && summary.oldest() > 0) {
      throw new CommandFailure(noAnswer() + " The older history is not on this device.");
    }
    List<Conversation> ward = Successors.partsOf(device, conversation);
    // What comes while the file is written is not in it.
    List<Summary> before = ward.stream().flatMap(part -> stored(part).stream()).toList();
    boolean wantsAll = form.transcript || !ConversationFinder.isIdOf(name, conversation);
    ConversationId first =
        WholeFiles.write(file, out -> write(device, summary, wantsAll, out))
            .orElse(ward.getFirst().id());
    print(
        "Wrote " + file + ".",
        new JsonObject().put("conversation", summary.id()).put("file", file));
    if (!current) {
      tell(noAnswer() + " The file holds what this device has, and there may be newer messages.");
    }
    if (form.evidence) {
      return Exit.DONE;
    }
    List<Summary> written = before.stream().dropWhile(part -> !part.id().equals(first)).toList();
    Optional<Charter.Restored> leftOut =
        conversation.part(first).summary().get().charter().restored();
    leftOut.ifPresent(
        old -> tell("It leaves out the part from before a restore, " + old.predecessor() + "."));
    boolean isWhole =
        current && written.stream().allMatch(this::isWhole) && (leftOut.isEmpty() || !wantsAll);
    return concludeShowing(
        Successors.onFrom(device, conversation.part(first)), isWhole ? Exit.DONE : Exit.PENDING);
  }

  private boolean isWhole(Summary part) {
    boolean lacksKey =
        part.status().waitingFor().contains(Status.Wait.KEY) || part.shown() < part.head().index();
    return part.status().missing().isEmpty() && !(lacksKey && (form.transcript || form.keys));
  }

  /** Gives the first part of an export. */
  private Optional<ConversationId> write(
      Device device, Summary summary, boolean wantsAll, OutputStream out) throws IOException {
    if (form.evidence) {
      out.write(evidenceIn(summary.status()).encode());
    } else if (form.transcript) {
      Writer text = new OutputStreamWriter(out, UTF_8);
      Transcript.write(device, summary.id(), ZoneId.systemDefault(), text);
      text.flush();
    } else {
      SignedHead head =
          wantsAll
              ? Exports.writeWard(device, summary.id(), form.keys, out)
              : Exports.write(device, summary.id(), form.keys, out);
      return Optional.of(head.receipt().conversation());
    }
    return Optional.empty();
  }

  private static Evidence evidenceIn(Status status) {
    for (Alarm alarm : status.alarms()) {
      if (alarm instanceof Alarm.Fork fork) {
        return fork.evidence();
      }
    }
    throw new CommandFailure("This device holds no evidence of a fork in that conversation.");
  }
}

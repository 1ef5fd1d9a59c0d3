package org.chainmail.cli;

import com.google.common.primitives.Booleans;
import java.util.Optional;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Summary;
import org.chainmail.client.people.Absence;
import org.chainmail.client.text.Legible;
import org.chainmail.connectors.operations.Attention;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that say what may disturb the user. */
final class AttentionCommands {
  private AttentionCommands() {}

  @Command(
      name = "mute",
      description =
          "Silence a conversation on all your devices, but for mentions and urgent messages.")
  static final class MuteCommand extends DeviceAction {
    @Parameters(
        arity = "0..1",
        paramLabel = "CONV",
        description = CONVERSATION + " With none, lists those that are muted.")
    @Nullable String name;

    @Option(names = "--off", description = "Unmute it.")
    boolean off;

    @Override
    int run(Device device) throws Exception {
      if (name != null) {
        Conversation conversation = find(device, name);
        await(conversation.catchUp());
        await(conversation.setMuted(!off));
        print(off ? "Unmuted." : "Muted.", Attention.json(conversation.id(), !off));
        return Exit.DONE;
      }
      if (off) {
        throw misuse("--off needs a conversation");
      }
      await(device.catchUp());
      for (Summary each : device.conversations().get()) {
        if (each.successor().isEmpty() && device.conversation(each.id()).isMuted().get()) {
          print(each.id() + "  " + Legible.line(each.title()), Attention.json(each.id(), true));
        }
      }
      return Exit.DONE;
    }
  }

  @Command(
      name = "duty",
      description = "Go off duty or come back, or see who covers for a colleague.")
  static final class DutyCommand extends DeviceAction {
    @Parameters(arity = "0..1", paramLabel = "USER", description = "Whom to show. Default: you.")
    @Nullable UserId colleague;

    @Option(
        names = "--off-until",
        paramLabel = "TIME",
        description = "Such as 08:00 or '2027-03-01 08:00'. Only urgent messages will disturb you.")
    @Nullable String until;

    @Option(
        names = "--cover",
        paramLabel = "USER",
        description = "With --off-until: whom senders should turn to.")
    @Nullable UserId cover;

    @Option(names = "--on", description = "Come back on duty now.")
    boolean on;

    @Override
    void checkUsage() {
      if (Booleans.countTrue(colleague != null, until != null, on) > 1
          || (cover != null && until == null)) {
        throw misuse("Give a USER, or --on, or --off-until and perhaps --cover.");
      }
    }

    @Override
    int run(Device device) throws Exception {
      UserId user = colleague == null ? device.user() : colleague;
      Optional<Absence> absence;
      if (until != null || on) {
        await(
            until == null
                ? device.comeOnDuty()
                : device.goOffDuty(Attention.timeIn(until), Optional.ofNullable(cover)));
        absence = device.absence().get();
      } else {
        absence = Attention.absenceOf(this, device, user);
      }
      print(
          absence.map(it -> it.describe(Wording::time)).orElse(user + " is not off duty."),
          Attention.json(user, absence));
      return Exit.DONE;
    }
  }
}

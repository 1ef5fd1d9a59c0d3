package org.chainmail.cli;

import java.util.List;
import java.util.Objects;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that put one change on a conversation's chain. */
final class ChangeCommands {
  private ChangeCommands() {}

  abstract static class Change extends DeviceAction {
    @Parameters(index = "0", paramLabel = "CONV", description = CONVERSATION)
    String name;

    abstract Send change(Conversation conversation) throws Exception;

    @Override
    final int run(Device device) throws Exception {
      return settle(change(findToWrite(device, name)));
    }
  }

  @Command(name = "add", description = "Add a member, who can then read the history too.")
  static final class Add extends Change {
    @Parameters(index = "1", paramLabel = "USER", description = "An enrolled user.")
    UserId user;

    @Option(
        names = "--admin",
        negatable = true,
        description = "Whether they may add and remove. By default a member stays as they are.")
    @Nullable Boolean admin;

    @Override
    Send change(Conversation conversation) throws Exception {
      boolean _ = catchesUp(conversation);
      // Confirming someone does not confirm the rights that a revoked device gave them.
      boolean isAdmin =
          stored(conversation)
              .filter(known -> known.isAdmin(user) && !known.unconfirmed().contains(user))
              .isPresent();
      Control.Seat seat = new Control.Seat(user, Objects.requireNonNullElse(admin, isAdmin));
      return conversation.changeMembers(List.of(), List.of(seat));
    }
  }

  @Command(name = "remove", description = "Remove a member, who can read nothing that follows.")
  static final class Remove extends Change {
    @Parameters(index = "1", paramLabel = "USER", description = "A member.")
    UserId user;

    /** The chain allows removing a stranger, and a mistyped name must not pass for a removal. */
    @Override
    Send change(Conversation conversation) throws Exception {
      if (!isMember(conversation) && (!catchesUp(conversation) || !isMember(conversation))) {
        throw new CommandFailure(
            Exit.REFUSED,
            "This device knows of no member '%s' there. 'chainmail status CONV' lists the members."
                .formatted(user));
      }
      return conversation.remove(user);
    }

    private boolean isMember(Conversation conversation) {
      return stored(conversation).filter(known -> known.members().containsKey(user)).isPresent();
    }
  }

  @Command(name = "rename", description = "Change a conversation's title, as its admin.")
  static final class Rename extends Change {
    @Parameters(index = "1", paramLabel = "TITLE", description = "Only members can read it.")
    String title;

    @Override
    Send change(Conversation conversation) {
      return conversation.rename(title);
    }
  }

  @Command(name = "leave", description = "Leave a conversation.")
  static final class Leave extends Change {
    @Override
    Send change(Conversation conversation) {
      return conversation.leave();
    }
  }
}

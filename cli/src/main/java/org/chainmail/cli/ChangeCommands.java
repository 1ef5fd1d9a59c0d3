package org.chainmail.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that put one change on a conversation's chain. */
final class ChangeCommands {
  private ChangeCommands() {}

  abstract static class Change extends DeviceAction {
    @Parameters(index = "0", paramLabel = "CONV", description = CONVERSATION)
    String name;

    abstract Send change(Device device, Conversation conversation) throws Exception;

    List<UserId> newcomers() {
      return List.of();
    }

    @Override
    final int run(Device device) throws Exception {
      Send change = change(device, findToWrite(device, name));
      int status = settle(change);
      MemberChange.tellWhoIsNotOnStaff(this, device, newcomers(), change.await(Duration.ZERO));
      return status;
    }
  }

  @Command(name = "add", description = "Add members, who can then read the history too.")
  static final class Add extends Change {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        split = ",",
        paramLabel = "USER",
        description = "People on the staff.")
    List<UserId> users = new ArrayList<>();

    @Option(
        names = "--admin",
        negatable = true,
        description = "Whether they may add and remove. By default a member stays as they are.")
    @Nullable Boolean admin;

    @Override
    List<UserId> newcomers() {
      return users;
    }

    @Override
    Send change(Device device, Conversation conversation) throws Exception {
      return new MemberChange(List.of(), users, admin).send(this, device, conversation);
    }
  }

  @Command(name = "remove", description = "Remove members, who can read nothing that follows.")
  static final class Remove extends Change {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        split = ",",
        paramLabel = "USER",
        description = "Members.")
    List<UserId> users = new ArrayList<>();

    @Override
    Send change(Device device, Conversation conversation) throws Exception {
      return new MemberChange(users, List.of(), null).send(this, device, conversation);
    }
  }

  @Command(name = "rename", description = "Change a conversation's title, as its admin.")
  static final class Rename extends Change {
    @Parameters(index = "1", paramLabel = "TITLE", description = "Only members can read it.")
    String title;

    @Override
    Send change(Device device, Conversation conversation) throws Exception {
      device.conversationsTitledLike(title).get().stream()
          .filter(same -> !same.id().equals(conversation.id()))
          .forEach(same -> tell(NewCommand.titleInUse(same)));
      return conversation.rename(title);
    }
  }

  @Command(name = "retire", description = "End one of a ward's two successors, as its admin.")
  static final class Retire extends Change {
    @Override
    Send change(Device device, Conversation conversation) throws Exception {
      await(device.catchUp());
      return conversation.retire();
    }
  }

  @Command(name = "leave", description = "Leave a conversation.")
  static final class Leave extends Change {
    @Override
    Send change(Device device, Conversation conversation) {
      return conversation.leave();
    }
  }

  @Command(name = "tag", description = "Say which patient a conversation is about, as its admin.")
  static final class Tag extends Change {
    @Mixin PatientOptions about = new PatientOptions();

    @Option(names = "--none", description = "In place of --patient: it is about no one patient.")
    boolean none;

    @Override
    void checkUsage() {
      if (none == about.patient().isPresent()) {
        throw misuse("Give either --patient and --patient-number, or --none.");
      }
    }

    @Override
    Send change(Device device, Conversation conversation) throws Exception {
      await(conversation.catchUp());
      Conversation newest = Successors.onFrom(device, conversation).getLast();
      return newest.tag(about.patient());
    }
  }
}

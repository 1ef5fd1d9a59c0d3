package org.chainmail.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.connectors.operations.Messages;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.FileSource;
import org.chainmail.device.queue.Request;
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

    @Override
    final int run(Device device) throws Exception {
      return settle(change(device, findToWrite(device, name)));
    }
  }

  /** One that must not undo what is asked for while it waits. */
  abstract static class Queued extends DeviceAction {
    @Parameters(index = "0", paramLabel = "CONV", description = CONVERSATION)
    String name;

    abstract Deed deed();

    @Override
    final int run(Device device) throws Exception {
      Deed deed = deed();
      SendId place = device.requests().keepPlaceForChange(name);
      Conversation named = findToWrite(device, name);
      Request request = Messages.request(named.id(), deed, SendOptions.DEFAULT, named);
      Send change = device.requests().submit(request, place, FileSource.NONE);
      int status = settle(change);
      if (deed instanceof Deed.Members members) {
        tellWhoIsNotOnStaff(members.added(), change.await(Duration.ZERO));
      }
      return status;
    }
  }

  @Command(name = "add", description = "Add members, who can then read the history too.")
  static final class Add extends Queued {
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
    Deed deed() {
      return new Deed.Members(List.of(), users, Optional.ofNullable(admin));
    }
  }

  @Command(name = "remove", description = "Remove members, who can read nothing that follows.")
  static final class Remove extends Queued {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        split = ",",
        paramLabel = "USER",
        description = "Members.")
    List<UserId> users = new ArrayList<>();

    @Override
    Deed deed() {
      return new Deed.Members(users, List.of(), Optional.empty());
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
  static final class Tag extends Queued {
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
    Deed deed() {
      return new Deed.Tag(about.patient());
    }
  }
}

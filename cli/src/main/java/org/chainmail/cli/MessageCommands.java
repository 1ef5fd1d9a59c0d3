package org.chainmail.cli;

import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Content;
import org.chainmail.connectors.operations.BoardNotices;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.Messages;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.FileSource;
import org.chainmail.device.queue.Request;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that act on one message. */
final class MessageCommands {
  private MessageCommands() {}

  abstract static class OnMessage extends DeviceAction {
    @Parameters(index = "0", paramLabel = "CONV", description = CONVERSATION)
    String name;

    @Parameters(index = "1", paramLabel = "INDEX", description = "The message's number.")
    long index;

    @Option(names = "--this-part", description = LaterNumbers.THIS_PART)
    boolean thisPart;

    final Message messageIn(Device device, Conversation found, Predicate<Message> fits)
        throws InterruptedException, ExecutionException {
      if (!thisPart) {
        new LaterNumbers(this, device, name, found).refuseIfEither(index, fits);
      }
      return Messages.at(this, ConversationFinder.partsNamed(device, name, found), index);
    }
  }

  @Command(name = "acknowledge", description = "Say that you have read an urgent message.")
  static final class Acknowledge extends OnMessage {
    @Override
    int run(Device device) throws Exception {
      Conversation conversation = findToWrite(device, name);
      Message urgent =
          messageIn(
              device,
              conversation,
              it -> Messages.asksForAnswer(device, it) || BoardNotices.isNotice(it));
      if (BoardNotices.isNotice(urgent)) {
        await(device.boards().acknowledge(urgent));
        print("Acknowledged.", new JsonObject().put("acknowledged", urgent.index()));
        return conclude(conversation, Exit.DONE);
      }
      Send send = Messages.acknowledge(device, conversation, urgent);
      int status = report(send, send.await(patience));
      Messages.cautionsAbout(this, device, urgent).forEach(this::tell);
      if (device.alerts().stateOf(urgent).get().filter(AlertState::isOpen).isPresent()) {
        tell("You have NOT taken this alert, and it still calls the others. See 'chainmail take'.");
      }
      return conclude(conversation, status);
    }
  }

  @Command(name = "save", description = "Save a message's file.")
  static final class Save extends OnMessage {
    @Parameters(index = "2", paramLabel = "FILE", description = "Where to. It must not exist.")
    Path file;

    @Override
    int run(Device device) throws Exception {
      Conversation conversation = find(device, name);
      Message message =
          messageIn(device, conversation, it -> it.content().flatMap(Content::file).isPresent());
      Messages.saveFile(this, device, message, file);
      Messages.cautionsAbout(this, device, message).forEach(this::tell);
      print("Wrote " + file + ".", new JsonObject().put("file", file));
      Conversation holder = device.conversation(message.conversation());
      return concludeShowing(Successors.onFrom(device, holder), Exit.DONE);
    }
  }

  @Command(
      name = "withdraw",
      description = "Have members' devices stop showing a message of yours.")
  static final class Withdraw extends OnMessage {
    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "32 hex digits. Repeating it under the same id withdraws nothing more.")
    @Nullable String id;

    @Override
    int run(Device device) throws Exception {
      SendId place = device.requests().keepPlace(name);
      Conversation conversation = findToWrite(device, name);
      Message own = messageIn(device, conversation, it -> it.author().equals(device.user()));
      Conversation newest = Successors.onFrom(device, conversation).getLast();
      SendOptions options =
          new Printed(device, newest)
              .sight()
              .declareIn(SendOptions.DEFAULT.withId(Messages.idOf(id)));
      Request withdrawal =
          Messages.request(own.conversation(), new Deed.Withdraw(index), options, newest);
      Send send = device.requests().submit(withdrawal, place, FileSource.NONE);
      int status = report(send, send.await(patience));
      if (status == Exit.PENDING) {
        tellPending();
      }
      return conclude(conversation, status);
    }
  }

  @Command(
      name = "reached",
      description = "Show how far an urgent message has got with each person.")
  static final class ShowReached extends OnMessage {
    @Override
    int run(Device device) throws Exception {
      Conversation conversation = find(device, name);
      Message urgent =
          messageIn(device, conversation, it -> it.content().filter(Content::urgent).isPresent());
      Messages.reached(this, device, urgent)
          .forEach(it -> print(it.user() + "  " + it.describe(), Messages.json(it)));
      Messages.cautionsAbout(this, device, urgent).forEach(this::tell);
      return conclude(conversation, Exit.DONE);
    }
  }
}

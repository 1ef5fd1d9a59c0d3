package org.chainmail.cli;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Send;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;

/** What commands and programs do with a message that they name by its index. */
final class Messages {
  private Messages() {}

  static Message at(DeviceAction action, Conversation conversation, long index)
      throws InterruptedException, ExecutionException {
    if (DeviceAction.stored(conversation).filter(known -> index <= known.shown()).isEmpty()) {
      action.await(conversation.catchUp());
    }
    return action.await(conversation.from(index, 1)).stream()
        .filter(item -> item.index() == index && item instanceof Message)
        .map(Message.class::cast)
        .findAny()
        .orElseThrow(() -> new CommandFailure("There is no message #" + index + " there."));
  }

  static Send acknowledge(Device device, Message message) {
    if (message.content().filter(Content::urgent).isEmpty()
        || message.author().equals(device.user())) {
      throw new CommandFailure("#" + message.index() + " is not someone else's urgent message.");
    }
    return device.acknowledge(message);
  }

  /** The path is the caller's: a sender's name for a file is never used as one. */
  static void saveFile(Conversation conversation, Message message, Path path)
      throws IOException, InterruptedException {
    Attachment file =
        message
            .content()
            .flatMap(Content::file)
            .orElseThrow(() -> new CommandFailure("#" + message.index() + " has no file."));
    try {
      Files.write(path, file.download(conversation).get(), StandardOpenOption.CREATE_NEW);
    } catch (ExecutionException e) {
      throw new CommandFailure("The file was not fetched: " + whyNotMoved(e) + ".");
    }
  }

  static String whyNotMoved(ExecutionException failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return cause instanceof TimeoutException
        ? "the relay did not answer"
        : String.valueOf(cause.getMessage());
  }
}

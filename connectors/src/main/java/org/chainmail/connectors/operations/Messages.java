package org.chainmail.connectors.operations;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Caution;
import org.chainmail.client.content.Caveats;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Reading;
import org.chainmail.client.people.Reached;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.Request;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/** What commands and programs do with a message that they name by its index. */
public final class Messages {
  private Messages() {}

  /** Indexes start again after a restore, so one that several parts have is refused. */
  public static Message at(Caller action, List<Conversation> parts, long index)
      throws InterruptedException, ExecutionException {
    List<Message> found = new ArrayList<>();
    for (Conversation part : parts) {
      in(action, part, index).ifPresent(found::add);
    }
    if (found.isEmpty()) {
      throw new CommandFailure("There is no message #" + index + " there.");
    }
    if (found.size() > 1) {
      throw new CommandFailure(
          "Numbers start again after a restore, so #%d could be any of these, the oldest first. Nothing was done. Give the id in place of the title.\n%s"
              .formatted(
                  index, found.stream().map(Messages::origin).collect(Collectors.joining("\n"))));
    }
    return found.getFirst();
  }

  public static String origin(Message message) {
    return message.conversation()
        + "  "
        + message.letter().map(_ -> Wording.time(message.atMillis()) + "  ").orElse("")
        + message.author();
  }

  public static Optional<Message> in(Caller action, Conversation conversation, long index)
      throws InterruptedException, ExecutionException {
    if (Successors.stored(conversation).filter(known -> index <= known.shown()).isEmpty()) {
      action.await(conversation.catchUp());
    }
    return action.await(conversation.from(index, 1)).stream()
        .filter(item -> item.index() == index && item instanceof Message)
        .map(Message.class::cast)
        .findAny();
  }

  /** As readers are shown it. */
  public static Message completed(Device device, Message message) {
    Conversation part = device.conversation(message.conversation());
    return new Reading(device, part)
        .annotationsSince(message.index(), part.summary().join())
        .completed(message);
  }

  /** The one that the caller gave, or else a new one. */
  public static SendId idOf(@Nullable String given) {
    return given == null ? SendId.random() : SendId.parse(given);
  }

  public static boolean asksForAnswer(Device device, Message message) {
    return message.content().filter(Content::urgent).isPresent()
        && !message.author().equals(device.user());
  }

  public static Send acknowledge(Device device, Conversation named, Message message) {
    if (!asksForAnswer(device, completed(device, message))) {
      throw new CommandFailure("#" + message.index() + " is not someone else's urgent message.");
    }
    return named.acknowledge(message);
  }

  public static Deed.Say say(
      Content text,
      Optional<Patient> patient,
      boolean urgent,
      @Nullable Long reply,
      @Nullable Long correct,
      Optional<String> fileName) {
    Content words = patient.map(text::about).orElse(text);
    return new Deed.Say(
        urgent ? words.asUrgent() : words,
        Optional.ofNullable(reply),
        Optional.ofNullable(correct),
        fileName);
  }

  public static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }

  /** For a handle in whose part the options say what was read, and whose conditions must hold. */
  public static Request request(
      ConversationId to, Deed deed, SendOptions options, Conversation handle) {
    return new Request(
        new Address.Part(to),
        deed,
        options.withId(options.id().orElseGet(SendId::random)),
        Optional.of(handle.id()),
        handle.conditions());
  }

  public static List<Reached> reached(Caller action, Device device, Message message)
      throws InterruptedException, ExecutionException {
    if (completed(device, message).content().filter(Content::urgent).isEmpty()) {
      throw new CommandFailure("#" + message.index() + " is not an urgent message.");
    }
    action.await(device.conversation(message.conversation()).catchUp());
    return action.await(device.reached(message));
  }

  public static JsonObject json(Reached reached) {
    return new JsonObject()
        .put("user", reached.user())
        .put("stage", Wording.name(reached.stage()))
        .put("paged", reached.paged());
  }

  /** What {@code read} would say of a message that does not stand, and nothing of one that does. */
  public static List<String> cautionsAbout(Caller action, Device device, Message message)
      throws InterruptedException, ExecutionException {
    Conversation part = device.conversation(message.conversation());
    boolean _ = !device.isOnline() || action.catchesUp(part);
    Annotations annotations =
        new Reading(device, part).annotationsSince(message.index(), part.summary().get());
    boolean stands = Caution.doubtsAbout(message, annotations).isEmpty();
    return Caveats.of(message, annotations, Wording::time).stream()
        .filter(_ -> !stands)
        .map(caveat -> "#%d: %s.".formatted(message.index(), caveat))
        .toList();
  }

  /** The path is the caller's: a sender's name for a file is never used as one. */
  public static void saveFile(Caller action, Device device, Message message, Path path)
      throws IOException, InterruptedException, ExecutionException {
    byte[] bytes = download(device, message, standingFile(action, device, message));
    var _ =
        WholeFiles.<Path, IOException>write(
            path,
            out -> {
              out.write(bytes);
              return path;
            });
  }

  /** Fails unless the device can tell that it has not been withdrawn. */
  public static Attachment standingFile(Caller action, Device device, Message message)
      throws InterruptedException, ExecutionException {
    Conversation conversation = device.conversation(message.conversation());
    // A withdrawal may lie anywhere after it, and the file needs the relay in any case.
    if (!device.heads().checkWard(conversation.id(), action.patience()).get()) {
      throw CommandFailure.noAnswer(action.noAnswer() + " Nothing was written.");
    }
    Optional<Content> shown = completed(device, message).content();
    if (shown.filter(Content::isWithdrawn).isPresent()) {
      throw new CommandFailure("#" + message.index() + " was withdrawn, so nothing was written.");
    }
    Summary newest = Successors.onFrom(device, conversation).getLast().summary().get();
    if (newest.status().missing().isPresent() || newest.shown() < newest.head().index()) {
      throw new CommandFailure(
          Math.max(Exit.PENDING, Exit.of(newest.status())),
          "#%d may have been withdrawn, since later messages have not reached this device. Nothing was written."
              .formatted(message.index()));
    }
    return shown
        .flatMap(Content::file)
        .orElseThrow(() -> new CommandFailure("#" + message.index() + " has no file."));
  }

  public static byte[] download(Device device, Message message, Attachment file)
      throws InterruptedException {
    try {
      return file.download(device.conversation(message.conversation())).get();
    } catch (ExecutionException e) {
      throw new CommandFailure("The file was not fetched: " + whyNotMoved(e) + ".", e);
    }
  }

  public static String whyNotMoved(ExecutionException failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return cause instanceof TimeoutException
        ? "the relay did not answer"
        : String.valueOf(cause.getMessage());
  }

  public static Optional<Patient> patient(@Nullable String name, @Nullable String number) {
    if (name != null && number != null) {
      return Optional.of(new Patient(name, number));
    }
    if (name != null || number != null) {
      throw new CommandFailure("A patient needs both a name and a number.");
    }
    return Optional.empty();
  }
}

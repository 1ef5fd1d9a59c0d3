package org.chainmail.cli;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Latest;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Reading;
import org.chainmail.client.content.Version;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** A message as a command or a program asks for it, with what it cites given by index. */
record Composition(
    String text,
    boolean urgent,
    @Nullable Long reply,
    @Nullable Long correct,
    @Nullable Path file,
    List<UserId> mentions,
    Optional<Patient> patient) {
  private static final Duration BRIEF_CATCH_UP = Duration.ofSeconds(3);

  Composition {
    if (reply != null && correct != null) {
      throw new CommandFailure("A message is a reply or a correction, not both.");
    }
  }

  Composition(
      String text,
      boolean urgent,
      @Nullable Long reply,
      @Nullable Long correct,
      @Nullable Path file) {
    this(text, urgent, reply, correct, file, List.of(), Optional.empty());
  }

  /**
   * It may cite any of the parts. A repeat under the same id uploads nothing, and gives the first
   * send.
   *
   * @param conversation the part in which the options' "seen" counts, even if a newer is known by
   *     now
   * @param laterWords null for a message that has no file or turn to wait for
   */
  Send send(
      DeviceAction action,
      Device device,
      List<Conversation> parts,
      Conversation conversation,
      SendOptions options,
      RequestTime came,
      @Nullable LaterWords laterWords)
      throws IOException, InterruptedException, ExecutionException {
    Optional<Outcome> known =
        options.id().isPresent() ? device.outcome(options.id().get()).get() : Optional.empty();
    if (known.isPresent()) {
      // Before anything that can fail, since the first may land whatever is said of this one.
      if (known.get() instanceof Outcome.Saved saved) {
        fetchIfLacking(action, device.conversation(saved.receipt().conversation()), saved.index());
      }
      Optional<Payload> earlier = device.sentUnder(options.id().get()).get();
      Optional<Content> said = earlier.flatMap(Content::in);
      if (earlier.isPresent() && (said.isEmpty() || !isSame(said.get(), device))) {
        throw new CommandFailure("That id belongs to another message, so this one was not sent.");
      }
      // One that has been cleared or erased keeps its outcome.
      return conversation.send(earlier.orElseGet(() -> Payload.ofText(text)), options);
    }
    requireMentionedAreMembers(action, conversation);
    Content words = Content.of(text).mentioning(mentions);
    Content tagged = patient.map(words::about).orElse(words);
    Content content = urgent ? tagged.asUrgent() : tagged;
    Message original = null;
    if (reply != null) {
      content = content.citing(Citation.of(Citation.Kind.REPLY, Messages.at(action, parts, reply)));
    } else if (correct != null) {
      original = own(device, Messages.at(action, parts, correct));
      content = content.correcting(original);
    }
    Optional<OutgoingFile> attached = file == null ? Optional.empty() : Optional.of(read(file));
    if (original != null) {
      Conversation part = device.conversation(original.conversation());
      // Readers make up for what is missed here, so an outage holds a correction up only briefly.
      DeviceAction.finishes(part.catchUp(), Comparators.min(action.patience, BRIEF_CATCH_UP));
      if (attached.isEmpty()
          && standsAlready(device, original)
          && action.catchesUp(part)
          && standsAlready(device, original)) {
        throw new CommandFailure("That changes nothing, so no correction was sent.");
      }
    }
    if (attached.isPresent()) {
      content = content.with(upload(conversation, attached.get().withUrgency(urgent)));
    }
    return laterWords == null
        ? content.sendTo(conversation, options.withAge(came.age()))
        : laterWords.send(content, conversation, options, came);
  }

  /** A rebuilt store knows where its sends are, but not what they said. */
  private static void fetchIfLacking(DeviceAction action, Conversation part, long index)
      throws InterruptedException, ExecutionException {
    if (DeviceAction.stored(part)
        .filter(it -> it.oldest() <= index && index <= it.shown())
        .isEmpty()) {
      boolean _ =
          DeviceAction.finishes(
              part.catchUp().thenCompose(_ -> part.from(index, 1)).exceptionally(_ -> List.of()),
              action.patience);
    }
  }

  private void requireMentionedAreMembers(DeviceAction action, Conversation conversation)
      throws InterruptedException, ExecutionException {
    for (UserId user : mentions) {
      if (DeviceAction.stored(conversation).filter(it -> it.members().containsKey(user)).isEmpty()
          && !action.await(conversation.catchUp()).members().containsKey(user)) {
        throw new CommandFailure(
            user + " is not a member and cannot be mentioned, so nothing was sent.");
      }
    }
  }

  /** A correction keeps the mentions that it is not given, and any message may get a patient. */
  private boolean hasSameTags(Content other) {
    return (Set.copyOf(mentions).equals(Set.copyOf(other.mentioned()))
            || (correct != null && mentions.isEmpty()))
        && (patient.equals(other.patient()) || patient.isEmpty());
  }

  private static Message own(Device device, Message original) {
    if (!original.author().equals(device.user())) {
      throw new CommandFailure(
          "Only %s can correct #%d, so nothing was sent. Reply to it instead."
              .formatted(original.author(), original.index()));
    }
    return original;
  }

  /**
   * Going back to an earlier version's words is a change. So is anything while another version may
   * yet land, or may have done so unseen.
   */
  private boolean standsAlready(Device device, Message original) {
    Conversation conversation = device.conversation(original.conversation());
    // The outbox first, because a send may leave it at any moment by being saved.
    List<Content> unsent =
        conversation.unsent().join().stream()
            .filter(send -> !(send.outcome() instanceof Outcome.Refused))
            .flatMap(send -> Content.in(send.payload()).stream())
            .toList();
    Latest latest = new Reading(device, conversation).latest(original, unsent);
    return latest.isSettled()
        && latest
            .standing()
            .content()
            .filter(it -> it.text().equals(text) && (it.urgent() || !urgent) && hasSameTags(it))
            .isPresent();
  }

  private static OutgoingFile read(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      throw new CommandFailure(path + " is a folder, so nothing was sent.");
    }
    String name = String.valueOf(path.getFileName());
    String type =
        Objects.requireNonNullElse(
            URLConnection.guessContentTypeFromName(name), "application/octet-stream");
    try (InputStream in = Files.newInputStream(path)) {
      return new OutgoingFile(name, type, in.readNBytes(Attachment.MAX_BYTES + 1));
    }
  }

  private static Attachment upload(Conversation conversation, OutgoingFile file)
      throws InterruptedException {
    try {
      return Attachment.upload(conversation, file).get();
    } catch (ExecutionException e) {
      throw new CommandFailure(
          "Nothing was sent, because the file was not saved: " + Messages.whyNotMoved(e) + ".");
    }
  }

  /** What a correction only kept was not asked for, and may have changed since. */
  private boolean isSame(Content earlier, Device device) throws IOException {
    boolean mayHaveKeptUrgency =
        correct != null && earlier.version().filter(Version::choosesUrgency).isEmpty();
    boolean mayHaveKeptFile =
        correct != null && earlier.version().filter(Version::choosesFile).isEmpty();
    return earlier.text().equals(text)
        && hasSameTags(earlier)
        && Objects.equals(cited(earlier, Citation.Kind.REPLY), reply)
        && Objects.equals(cited(earlier, Citation.Kind.CORRECTION), correct)
        && (earlier.urgent() == urgent || (mayHaveKeptUrgency && !urgent))
        && (file == null
            ? mayHaveKeptFile || earlier.file().isEmpty()
            : earlier.file().isPresent() && isSame(earlier.file().get(), file, device));
  }

  private static @Nullable Long cited(Content content, Citation.Kind kind) {
    return content.cites().filter(it -> it.kind() == kind).map(Citation::index).orElse(null);
  }

  /** A program may have deleted a file that it has handed over. */
  private static boolean isSame(Attachment sent, Path path, Device device) throws IOException {
    if (!Files.isRegularFile(path)) {
      return sent.name().equals(String.valueOf(path.getFileName()));
    }
    OutgoingFile now = read(path);
    return sent.name().equals(now.name())
        && sent.size() == now.size()
        && device.digestOf(sent).join().map(now.digest()::equals).orElse(true);
  }
}

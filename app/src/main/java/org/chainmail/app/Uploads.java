package org.chainmail.app;

import com.google.common.base.Throwables;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.chainmail.app.http.Problem;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Legible;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.content.Sight;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/**
 * Messages that wait for their file to be saved. They are kept here and not in the page, so that a
 * failure shows in every tab and conversation until the user deals with it.
 */
final class Uploads {
  private static final long MOST_BYTES = 20L * Attachment.MAX_BYTES;

  /** One try at a message. A later try, or a cancel, replaces it. */
  private record Attempt(
      Conversation conversation,
      OutgoingFile file,
      Content content,
      SendOptions options,
      @Nullable String failure) {
    Attempt failed(String why) {
      return new Attempt(conversation, file, content, options, why);
    }
  }

  private final Device device;
  private final Consumer<ConversationId> onChanged;
  private final Map<String, OutgoingFile> staged = new HashMap<>();
  private final Map<SendId, Attempt> attempts = new LinkedHashMap<>();
  private final Map<SendId, CompletableFuture<Attachment>> running = new HashMap<>();

  Uploads(Device device, Consumer<ConversationId> onChanged) {
    this.device = device;
    this.onChanged = onChanged;
  }

  /** Takes over from before the device stopped. The user decides whether each still applies. */
  void inherit(Uploads earlier) {
    Map<SendId, Attempt> left = earlier.unfinished();
    synchronized (this) {
      left.forEach(
          (id, attempt) -> {
            Conversation reopened = device.conversation(attempt.conversation.id());
            String why = "The device stopped before the file was saved.";
            put(id, new Attempt(reopened, attempt.file, attempt.content, attempt.options, why));
          });
    }
  }

  private synchronized Map<SendId, Attempt> unfinished() {
    return new LinkedHashMap<>(attempts);
  }

  /** Holds a file for the message that follows, and gives its ticket. */
  synchronized String stage(ConversationId conversation, OutgoingFile file) {
    long held = attempts.values().stream().mapToLong(attempt -> attempt.file.size()).sum();
    if (held + file.size() > MOST_BYTES) {
      throw Problem.unavailable("Too many files are waiting. Send or discard those first.");
    }
    if (staged.values().stream().mapToLong(OutgoingFile::size).sum() > MOST_BYTES) {
      staged.clear(); // Their messages never came.
    }
    String ticket = UUID.randomUUID().toString();
    staged.put(conversation + ticket, file);
    return ticket;
  }

  /** The options must hold an id. A repeat under that id does nothing. */
  synchronized void send(
      Conversation conversation, String ticket, Content content, SendOptions options) {
    OutgoingFile file = staged.remove(conversation.id() + ticket);
    if (attempts.containsKey(options.id().orElseThrow())) {
      return;
    }
    if (file == null) {
      throw Problem.notFound("The file must be attached again.");
    }
    start(conversation, file, content, options);
  }

  /** False if the message is not here. */
  synchronized boolean resend(SendId id, Sight sight) {
    Attempt last = attempts.get(id);
    if (last != null && last.failure != null) {
      start(last.conversation, last.file, last.content, sight.declareIn(last.options));
    }
    return last != null;
  }

  /** False if the message is not here. */
  synchronized boolean cancel(SendId id) {
    Attempt attempt = attempts.get(id);
    if (attempt != null) {
      put(id, attempt.failed(Outboxes.inPlainWords(Refusal.CANCELLED)));
      Optional.ofNullable(running.get(id)).ifPresent(upload -> upload.cancel(false));
    }
    return attempt != null;
  }

  synchronized void discard(SendId id) {
    Attempt attempt = attempts.get(id);
    if (attempt != null && attempt.failure != null) {
      attempts.remove(id);
      onChanged.accept(attempt.conversation.id());
    }
  }

  synchronized List<View.Outgoing> in(ConversationId conversation) {
    return attempts.entrySet().stream()
        .filter(entry -> entry.getValue().conversation.id().equals(conversation))
        .map(entry -> shown(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static View.Outgoing shown(SendId id, Attempt attempt) {
    OutgoingFile file = attempt.file;
    return new View.Outgoing(
        id.toString(),
        attempt.failure == null ? "uploading" : "refused",
        attempt.failure,
        Legible.text(attempt.content.text()),
        attempt.content.urgent(),
        null,
        new View.FileLabel(Legible.line(file.name()), file.size(), file.type()),
        null);
  }

  private void start(
      Conversation conversation, OutgoingFile file, Content content, SendOptions options) {
    SendId id = options.id().orElseThrow();
    put(id, new Attempt(conversation, file, content, options, null));
    uploadNext(conversation.id());
  }

  /** One at a time in a conversation, so that its files land in the order of sending. */
  private void uploadNext(ConversationId conversation) {
    List<SendId> waiting =
        attempts.entrySet().stream()
            .filter(entry -> entry.getValue().conversation.id().equals(conversation))
            .filter(entry -> entry.getValue().failure == null)
            .map(Map.Entry::getKey)
            .toList();
    if (waiting.isEmpty() || waiting.stream().anyMatch(running::containsKey)) {
      return;
    }
    SendId id = waiting.getFirst();
    Attempt attempt = Objects.requireNonNull(attempts.get(id));
    CompletableFuture<Attachment> upload =
        device.isOnline()
            ? Attachment.upload(attempt.conversation, attempt.file)
            : CompletableFuture.failedFuture(new TimeoutException());
    running.put(id, upload);
    var _ = upload.whenComplete((saved, failure) -> finish(id, attempt, saved, failure));
  }

  private synchronized void finish(
      SendId id, Attempt attempt, @Nullable Attachment saved, @Nullable Throwable failure) {
    running.remove(id);
    if (attempt.equals(attempts.get(id))) {
      conclude(id, attempt, saved, failure);
    }
    uploadNext(attempt.conversation.id());
  }

  private void conclude(
      SendId id, Attempt attempt, @Nullable Attachment saved, @Nullable Throwable failure) {
    try {
      if (saved != null) {
        attempt.content.with(saved).sendTo(attempt.conversation, attempt.options);
        attempts.remove(id);
      } else if (failure != null) {
        put(id, attempt.failed(why(failure)));
      }
    } catch (RuntimeException e) {
      put(id, attempt.failed(why(e)));
    }
  }

  private static String why(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return cause instanceof TimeoutException
        ? "A file needs a connection, and there was none."
        : "The file could not be saved: " + Legible.line(String.valueOf(cause.getMessage())) + ".";
  }

  private void put(SendId id, Attempt attempt) {
    attempts.put(id, attempt);
    onChanged.accept(attempt.conversation.id());
  }
}

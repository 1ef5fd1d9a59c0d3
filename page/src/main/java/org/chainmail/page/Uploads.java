package org.chainmail.page;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Legible;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.content.Sight;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Messages that wait for their file to be saved. They are on the device's disk, so that a failure
 * shows in every tab, and after a restart, until the user deals with it.
 */
final class Uploads {
  private static final long MOST_BYTES = 20L * Attachment.MAX_BYTES;
  private static final String NO_CONNECTION = "A file needs a connection, and there was none.";

  private static final String NOTE = "app/uploads";

  /** A file as the page gave it, and as it will be shown. */
  private record Staged(Shown.FileLabel label, byte[] bytes) {}

  /** One try at a message. A later try, or a cancel, replaces it. */
  private record Attempt(
      ConversationId conversation,
      Shown.FileLabel file,
      Content content,
      SendOptions options,
      @Nullable String failure) {
    Attempt failed(String why) {
      return new Attempt(conversation, file, content, options, why);
    }
  }

  private final Session session;
  private final Consumer<ConversationId> onChanged;
  private final Map<String, Staged> staged = new HashMap<>();
  private final Map<SendId, Attempt> attempts = new LinkedHashMap<>();
  private final Set<SendId> running = new HashSet<>();

  Uploads(Session session, Consumer<ConversationId> onChanged) {
    this.session = session;
    this.onChanged = onChanged;
  }

  /**
   * Those that waited when the device last stopped. The user decides whether each still applies.
   */
  void restore() {
    session
        .device()
        .note(NOTE)
        .map(note -> Decoder.whole(note, "list of uploads", in -> in.list(Uploads::readStopped)))
        .orElse(List.of())
        .forEach(attempt -> put(attempt.options.id().orElseThrow(), attempt));
  }

  /** Holds a file for the message that follows, and gives its ticket. */
  String stage(ConversationId conversation, String name, String type, byte[] bytes) {
    OutgoingFile file = new OutgoingFile(name, type, bytes);
    long held = attempts.values().stream().mapToLong(attempt -> attempt.file.size()).sum();
    if (held + file.size() > MOST_BYTES) {
      throw Problem.unavailable("Too many files are waiting. Send or discard those first.");
    }
    if (staged.values().stream().mapToLong(it -> it.bytes.length).sum() > MOST_BYTES) {
      staged.clear(); // Their messages never came.
    }
    String ticket = session.device().newSendId().toString();
    staged.put(
        conversation + ticket, new Staged(new Shown.FileLabel(name, file.size(), type), bytes));
    return ticket;
  }

  /** The options must hold an id. A repeat under that id does nothing. */
  void send(ConversationId conversation, String ticket, Content content, SendOptions options) {
    Staged file = staged.remove(conversation + ticket);
    if (attempts.containsKey(options.id().orElseThrow())) {
      return;
    }
    if (file == null) {
      throw Problem.notFound("The file must be attached again.");
    }
    session.device().putNote(fileNote(options.id().orElseThrow()), file.bytes);
    start(conversation, file.label, content, options);
  }

  /** False if the message is not here. */
  boolean resend(SendId id, Sight sight) {
    Attempt last = attempts.get(id);
    if (last != null && last.failure != null) {
      start(last.conversation, last.file, last.content, sight.declareIn(last.options));
    }
    return last != null;
  }

  /** False if the message is not here. */
  boolean cancel(SendId id) {
    Attempt attempt = attempts.get(id);
    if (attempt != null) {
      put(id, attempt.failed(Outboxes.inPlainWords(Refusal.CANCELLED)));
    }
    return attempt != null;
  }

  void discard(SendId id) {
    Attempt attempt = attempts.get(id);
    if (attempt != null && attempt.failure != null) {
      remove(id);
      onChanged.accept(attempt.conversation);
    }
  }

  List<Shown.Outgoing> in(ConversationId conversation) {
    return attempts.entrySet().stream()
        .filter(entry -> entry.getValue().conversation.equals(conversation))
        .map(entry -> shown(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static Shown.Outgoing shown(SendId id, Attempt attempt) {
    Shown.FileLabel file = attempt.file;
    return new Shown.Outgoing(
        id.toString(),
        attempt.failure == null ? "uploading" : "refused",
        attempt.failure,
        Legible.text(attempt.content.text()),
        attempt.content.urgent(),
        null,
        new Shown.FileLabel(Legible.line(file.name()), file.size(), file.type()),
        null);
  }

  private void start(
      ConversationId conversation, Shown.FileLabel file, Content content, SendOptions options) {
    SendId id = options.id().orElseThrow();
    put(id, new Attempt(conversation, file, content, options, null));
    keep();
    uploadNext(conversation);
  }

  /** One at a time in a conversation, so that its files land in the order of sending. */
  private void uploadNext(ConversationId conversation) {
    List<SendId> waiting =
        attempts.entrySet().stream()
            .filter(entry -> entry.getValue().conversation.equals(conversation))
            .filter(entry -> entry.getValue().failure == null)
            .map(Map.Entry::getKey)
            .toList();
    if (waiting.isEmpty() || waiting.stream().anyMatch(running::contains)) {
      return;
    }
    SendId id = waiting.getFirst();
    Attempt attempt = Objects.requireNonNull(attempts.get(id));
    if (session.isOnline()) {
      running.add(id);
      byte[] bytes = session.device().note(fileNote(id)).orElseThrow();
      OutgoingFile file = new OutgoingFile(attempt.file.name(), attempt.file.type(), bytes);
      session.device().conversation(conversation).chunks().upload(file, outcomeOf(id, attempt));
    } else {
      finish(id, attempt, () -> put(id, attempt.failed(NO_CONNECTION)));
    }
  }

  private Callback<Attachment> outcomeOf(SendId id, Attempt attempt) {
    Callback<Attachment> inStep =
        session.resuming(
            saved -> finish(id, attempt, () -> post(id, attempt, saved)),
            failure -> finish(id, attempt, () -> put(id, attempt.failed(why(failure)))));
    return new Callback<>() {
      @Override
      public void accept(Attachment saved) {
        inStep.accept(saved);
      }

      @Override
      public void fail(ChainmailException why) {
        inStep.fail(why);
      }

      @Override
      public boolean isCancelled() {
        return !attempt.equals(attempts.get(id));
      }
    };
  }

  private void finish(SendId id, Attempt attempt, Runnable conclude) {
    running.remove(id);
    if (attempt.equals(attempts.get(id))) {
      Session.attempt(conclude, e -> put(id, attempt.failed(why(e))));
    }
    uploadNext(attempt.conversation);
  }

  private void post(SendId id, Attempt attempt, Attachment saved) {
    session
        .device()
        .conversation(attempt.conversation)
        .send(attempt.content.with(saved).toPayload(), attempt.options, SendWatcher.NONE);
    remove(id);
  }

  private String why(RuntimeException failure) {
    return session.isOnline()
        ? "The file could not be saved: " + Legible.line(String.valueOf(failure.getMessage())) + "."
        : NO_CONNECTION;
  }

  private void remove(SendId id) {
    attempts.remove(id);
    session.device().putNote(fileNote(id), new byte[0]);
    keep();
  }

  private void keep() {
    session.device().putNote(NOTE, new Encoder().list(attempts.values(), Uploads::write).toBytes());
  }

  private static String fileNote(SendId id) {
    return NOTE + "/" + id;
  }

  /** What its author had seen is left out, since sending it again declares that anew. */
  private static void write(Attempt attempt, Encoder out) {
    attempt.conversation.write(out);
    out.name(attempt.file.name()).u32((int) attempt.file.size()).name(attempt.file.type());
    attempt.content.toPayload().write(out);
    out.blob(attempt.options.id().orElseThrow().bytes()).bool(attempt.options.strict());
  }

  private static Attempt readStopped(Decoder in) {
    return new Attempt(
        ConversationId.read(in),
        new Shown.FileLabel(in.name(), in.u32(), in.name()),
        Content.in(Payload.read(in)).orElseThrow(),
        SendOptions.DEFAULT.withId(SendId.startOf(in.blob())).withStrict(in.bool()),
        "The device stopped before the file was saved.");
  }

  private void put(SendId id, Attempt attempt) {
    attempts.put(id, attempt);
    onChanged.accept(attempt.conversation);
  }
}

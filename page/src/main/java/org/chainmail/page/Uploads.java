package org.chainmail.page;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Item;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.store.Recent;
import org.chainmail.client.text.Legible;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.host.Callback;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/**
 * Takes waiting messages to the outbox as their files are saved: one at a time in a conversation,
 * so that its files land in the order of sending. Urgent ones wait only for each other.
 */
final class Uploads implements DeviceListener {
  private static final String NO_CONNECTION = "A file needs a connection, and there was none.";
  private static final String CUT_SHORT = "The page closed before the file was stored.";

  private static final String OVERTAKEN_ACROSS_RESTORE =
      "You wrote more while its file was being saved. Check that it still applies.";

  /** Dates of one moment differ as a device corrects its clock. */
  private static final long CLOCK_SLACK_MILLIS = 500;

  /** With no piece of any file for so long, the tab that had the rest has gone. */
  private static final Duration PIECE_PATIENCE = Duration.ofSeconds(15);

  private static final int CORRECTIONS_KEPT = 256;

  private final Session session;
  private final Unfinished unfinished;
  private final Consumer<ConversationId> onProgress;
  private final Map<Lane, Upload> running = new HashMap<>();

  /** Of each message that is moving. Nothing moves after a restart, so this need not be stored. */
  private final Map<SendId, Wait> waits = new HashMap<>();

  /** Of each further file of a Send: the message with its words, until that is saved. */
  private final Map<SendId, SendId> awaitedWords = new HashMap<>();

  /** Of each correction. Without it, as after a restart, one may be refused and must be edited. */
  private final Map<SendId, List<SendId>> versionsSeen = new Recent<>(CORRECTIONS_KEPT);

  private long piecesHeard;

  /**
   * @param laterWords what the user has sent since, which does not wait for it
   */
  private record Wait(long sinceMillis, Set<SendId> laterWords) {}

  private record Lane(ConversationId conversation, boolean urgent) {
    static Lane of(WaitingMessage message) {
      return new Lane(message.conversation(), message.content().urgent());
    }
  }

  Uploads(Session session, Unfinished unfinished, Consumer<ConversationId> onProgress) {
    this.onProgress = onProgress;
    this.session = session;
    this.unfinished = unfinished;
  }

  /** For the messages of one Send, each of which has a file. */
  void start(List<WaitingMessage> messages, List<SendId> seenVersions) {
    long nowMillis = session.device().time().hospitalMillis();
    WaitingMessage first = messages.getFirst();
    if (first.content().urgent()) {
      onOvertakenBy(first.id(), session.device().conversation(first.conversation()));
    }
    for (WaitingMessage message : messages) {
      if (!message.equals(first) && !first.content().text().isEmpty()) {
        awaitedWords.put(message.id(), first.id());
      }
      Wait wait = new Wait(nowMillis, new HashSet<>());
      waits.put(message.id(), wait);
      if (message.content().corrects().isPresent()) {
        session.after(message.options().expiry(), () -> expireInLine(message.id(), wait));
      }
      versionsSeen.put(message.id(), seenVersions);
      unfinished.put(message.in(new WaitingMessage.Moving()));
    }
    messages.forEach(message -> startNext(Lane.of(message)));
  }

  /** What it corrects stands meanwhile, so its author is told without waiting for others' files. */
  private void expireInLine(SendId correction, Wait wait) {
    moving(correction)
        .filter(_ -> wait.equals(waits.get(correction)))
        .filter(it -> running.values().stream().noneMatch(upload -> upload.message.equals(it)))
        .ifPresent(it -> giveUp(it, Outboxes.inPlainWords(Refusal.EXPIRED)));
  }

  /** Those on their way when it was written, each of which may also have been sent again. */
  List<SendId> versionsSeenBy(SendId correction) {
    return versionsSeen.getOrDefault(correction, List.of()).stream()
        .flatMap(id -> Stream.of(id, id.next()))
        .distinct()
        .toList();
  }

  /** For files whose words have gone ahead, in a message of their own. */
  void startBehind(SendId words, List<WaitingMessage> files) {
    files.forEach(file -> awaitedWords.put(file.id(), words));
    start(files, List.of());
  }

  /** The user has sent a message that goes ahead of all that are moving. */
  void onOvertakenBy(SendId words, ConversationCore conversation) {
    unfinished.messagesOf(conversation).stream()
        .flatMap(message -> Optional.ofNullable(waits.get(message.id())).stream())
        .forEach(wait -> wait.laterWords.add(words));
  }

  /** Whether the message is still here or has gone on to the outbox. */
  void cancel(SendId id) {
    moving(id).ifPresent(message -> giveUp(message, Outboxes.inPlainWords(Refusal.CANCELLED)));
    stopFilesBehind(id, Refusal.EARLIER_SEND_VOIDED);
  }

  int percentSaved(WaitingMessage message) {
    Upload upload = running.get(Lane.of(message));
    return upload == null || !upload.message.equals(message)
        ? 0
        : (int) Math.min(99, 100 * upload.savedBytes / Math.max(1, upload.file.size()));
  }

  private Optional<WaitingMessage> moving(SendId id) {
    return unfinished.message(id).filter(it -> it.state() instanceof WaitingMessage.Moving);
  }

  private void giveUp(WaitingMessage message, String reason) {
    waits.remove(message.id());
    awaitedWords.remove(message.id());
    unfinished.put(message.in(new WaitingMessage.Stopped(reason)));
    stopFilesBehind(message.id(), Refusal.EARLIER_SEND_VOIDED);
    startNext(Lane.of(message));
  }

  /** Files do not go without the words that were written for them. */
  private void stopFilesBehind(SendId words, Refusal why) {
    filesBehind(words).forEach(file -> giveUp(file, Outboxes.inPlainWords(why)));
  }

  private List<WaitingMessage> filesBehind(SendId words) {
    return unfinished.messages().stream()
        .filter(message -> words.equals(awaitedWords.get(message.id())))
        .toList();
  }

  void onPieceOf(PickedFile file) {
    piecesHeard++;
    List.copyOf(running.values()).stream()
        .filter(upload -> upload.file.equals(file))
        .forEach(Upload::advance);
  }

  @Override
  public void onSettled(ConversationId conversation, SendId send, Outcome outcome) {
    if (awaitedWords.containsValue(send)) {
      session.after(Duration.ZERO, () -> onWordsSettled(send, outcome));
    }
    running.values().forEach(upload -> session.after(Duration.ZERO, upload::advance));
  }

  private void onWordsSettled(SendId words, Outcome outcome) {
    switch (outcome) {
      case Outcome.Saved _ -> filesBehind(words).forEach(file -> awaitedWords.remove(file.id()));
      case Outcome.Refused(Refusal why) -> stopFilesBehind(words, why);
      case Outcome.Pending _ -> stopFilesBehind(words, Refusal.EARLIER_SEND_VOIDED);
    }
  }

  private void startNext(Lane lane) {
    Upload current = running.get(lane);
    if (current != null && current.isWanted()) {
      return;
    }
    running.remove(lane);
    movingIn(lane)
        .findFirst()
        .ifPresent(
            message -> {
              Upload next = new Upload(message);
              running.put(lane, next);
              next.watchPieces();
              next.later(next::advance);
            });
  }

  private Stream<WaitingMessage> movingIn(Lane lane) {
    return unfinished.messages().stream()
        .filter(message -> Lane.of(message).equals(lane))
        .filter(message -> message.state() instanceof WaitingMessage.Moving);
  }

  /** One try at a message. A later try, or a cancel, replaces it. */
  private final class Upload implements Callback<Attachment> {
    final WaitingMessage message;
    final PickedFile file;
    final ConversationCore conversation;
    boolean begun;
    long savedBytes;
    @Nullable Attachment saved;

    Upload(WaitingMessage message) {
      this.message = message;
      file = message.file().orElseThrow();
      conversation = session.device().conversation(message.conversation());
    }

    boolean isWanted() {
      return equals(running.get(Lane.of(message)))
          && unfinished.message(message.id()).filter(message::equals).isPresent();
    }

    void watchPieces() {
      long heard = piecesHeard;
      session.after(
          PIECE_PATIENCE,
          () -> {
            if (begun || !isWanted()) {
              return;
            }
            if (heard == piecesHeard) {
              giveUp(message, CUT_SHORT);
            } else {
              watchPieces();
            }
          });
    }

    void advance() {
      if (saved != null) {
        later(this::post);
      } else if (!begun && unfinished.files().isWhole(file)) {
        begun = true;
        later(() -> read(0, new byte[file.size()], 0));
      }
    }

    /** A piece to a step, so that messages get through. */
    private void read(int number, byte[] bytes, int filled) {
      if (!session.isOnline()) {
        giveUp(message, NO_CONNECTION);
      } else if (filled < bytes.length) {
        byte[] piece = unfinished.files().piece(file, number);
        System.arraycopy(piece, 0, bytes, filled, piece.length);
        later(() -> read(number + 1, bytes, filled + piece.length));
      } else {
        conversation
            .chunks()
            .upload(
                new OutgoingFile(file.name(), file.type(), bytes)
                    .withUrgency(message.content().urgent()),
                this::onChunkSaved,
                this);
      }
    }

    private void onChunkSaved(int bytes) {
      savedBytes += bytes;
      onProgress.accept(message.conversation());
    }

    @Override
    public void accept(Attachment attachment) {
      later(
          () -> {
            saved = attachment;
            post();
          });
    }

    @Override
    public void fail(ChainmailException why) {
      later(() -> giveUp(message, explain(why)));
    }

    @Override
    public boolean isCancelled() {
      return !isWanted();
    }

    /** It waits for the user's other messages, so that it can say where they landed. */
    private void post() {
      Wait wait = Objects.requireNonNull(waits.get(message.id()));
      SendOptions options = message.options();
      if (awaitedWords.containsKey(message.id())
          || conversation.unsent().stream()
              .filter(send -> send.outcome().equals(Outcome.PENDING))
              .anyMatch(
                  send -> message.options().strict() || wait.laterWords.contains(send.id()))) {
        return;
      }
      Summary summary = Routes.summaryOf(conversation);
      if (summary.restore().isPresent() && !wait.laterWords.isEmpty()) {
        giveUp(message, OVERTAKEN_ACROSS_RESTORE);
        return;
      }
      long seen = options.seen().orElseThrow();
      List<Item> since = conversation.history().tryBetween(seen + 1, summary.shown()).orElse(null);
      long overtaken = since == null ? summary.shown() : lastOvertaking(since, wait);
      if (overtaken > seen) {
        options =
            options
                .withSeen(overtaken)
                .withSkipped(options.skipped().plus(Spans.of(seen + 1, overtaken)));
      }
      if (options.strict() && since != null && since.stream().allMatch(this::isOwn)) {
        options = options.withSeen(summary.shown()); // They are no news to their author.
      }
      Content content = message.content().with(Objects.requireNonNull(saved));
      // A later version was refused unless it was written from this one.
      List<SendId> alsoSeen =
          Stream.concat(versionsSeenBy(message.id()).stream(), wait.laterWords.stream()).toList();
      long ageMillis = session.device().time().hospitalMillis() - wait.sinceMillis;
      options = options.withAge(Duration.ofMillis(Math.max(0, ageMillis)));
      AsWritten.send(session, conversation, content, options, alsoSeen);
      waits.remove(message.id());
      unfinished.remove(message);
      movingIn(Lane.of(message))
          .filter(it -> it.file().equals(message.file()))
          .findFirst()
          .ifPresentOrElse(this::handFileTo, () -> startNext(Lane.of(message)));
    }

    /** A correction of this one must follow it at once, whatever other files wait. */
    private void handFileTo(WaitingMessage correction) {
      Upload next = new Upload(correction);
      next.saved = saved;
      next.begun = true;
      running.put(Lane.of(correction), next);
      next.later(next::advance);
    }

    /** The index of the last message that the user wrote after this one, on any device, or -1. */
    private long lastOvertaking(List<Item> since, Wait wait) {
      return Item.messagesIn(since).stream()
          .filter(it -> isOwn(it) && it.payload().filter(Content::isRemark).isEmpty())
          .filter(
              it ->
                  it.letter().map(Letter::id).filter(wait.laterWords::contains).isPresent()
                      || it.atMillis() > wait.sinceMillis + CLOCK_SLACK_MILLIS)
          .mapToLong(Message::index)
          .max()
          .orElse(-1);
    }

    private boolean isOwn(Item item) {
      return item.sender().subject().equals(session.user());
    }

    void later(Runnable work) {
      session.after(
          Duration.ZERO,
          () -> {
            if (isWanted()) {
              Session.attempt(work, why -> giveUp(message, explain(why)));
            }
          });
    }

    private String explain(RuntimeException failure) {
      return session.isOnline()
          ? "The file could not be saved. "
              + Legible.line("" + Problem.of(failure, session.host()::report).getMessage())
          : NO_CONNECTION;
    }
  }
}

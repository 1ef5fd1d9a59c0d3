package org.chainmail.page;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
import org.chainmail.client.text.Legible;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/**
 * Takes waiting messages to the outbox as their files are saved: one at a time in a conversation,
 * so that its files land in the order of sending.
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

  private final Session session;
  private final Unfinished unfinished;
  private final Map<ConversationId, Upload> running = new HashMap<>();

  /** Of each message that is moving. Nothing moves after a restart, so this need not be stored. */
  private final Map<SendId, Wait> waits = new HashMap<>();

  private long piecesHeard;

  /**
   * @param followers the further files that were sent with it
   * @param laterWords what the user has sent since, which does not wait for it
   */
  private record Wait(long sinceMillis, List<SendId> followers, Set<SendId> laterWords) {}

  Uploads(Session session, Unfinished unfinished) {
    this.session = session;
    this.unfinished = unfinished;
  }

  /** For the messages of one Send, each of which has a file. */
  void start(List<WaitingMessage> messages) {
    long nowMillis = session.device().time().hospitalMillis();
    for (WaitingMessage message : messages) {
      List<SendId> followers =
          message.equals(messages.getFirst()) && !message.content().text().isEmpty()
              ? messages.stream().skip(1).map(WaitingMessage::id).toList()
              : List.of();
      waits.put(message.id(), new Wait(nowMillis, followers, new HashSet<>()));
      unfinished.put(message.in(new WaitingMessage.Moving()));
    }
    startNext(messages.getFirst().conversation());
  }

  /** The user has sent a message that goes ahead of all that are moving. */
  void onOvertakenBy(SendId words, ConversationCore conversation) {
    unfinished.messagesOf(conversation).stream()
        .flatMap(message -> Optional.ofNullable(waits.get(message.id())).stream())
        .forEach(wait -> wait.laterWords.add(words));
  }

  void stop(WaitingMessage message, String reason) {
    halt(message, reason);
    startNext(message.conversation());
  }

  private void halt(WaitingMessage message, String reason) {
    waits.remove(message.id());
    unfinished.put(message.in(new WaitingMessage.Stopped(reason)));
  }

  /** Files do not go without the words that were written for them. */
  private void giveUp(WaitingMessage message, String reason) {
    Optional.ofNullable(waits.get(message.id())).stream()
        .flatMap(wait -> wait.followers.stream())
        .flatMap(id -> unfinished.message(id).stream())
        .filter(follower -> follower.state() instanceof WaitingMessage.Moving)
        .toList()
        .forEach(follower -> halt(follower, Outboxes.inPlainWords(Refusal.EARLIER_SEND_VOIDED)));
    stop(message, reason);
  }

  void onPieceOf(PickedFile file) {
    piecesHeard++;
    List.copyOf(running.values()).stream()
        .filter(upload -> upload.file.equals(file))
        .forEach(Upload::advance);
  }

  @Override
  public void onSettled(ConversationId conversation, SendId send, Outcome outcome) {
    running.values().forEach(upload -> session.after(Duration.ZERO, upload::advance));
  }

  private void startNext(ConversationId conversation) {
    Upload current = running.get(conversation);
    if (current != null && current.isWanted()) {
      return;
    }
    running.remove(conversation);
    unfinished.messages().stream()
        .filter(message -> message.conversation().equals(conversation))
        .filter(message -> message.state() instanceof WaitingMessage.Moving)
        .findFirst()
        .ifPresent(
            message -> {
              Upload next = new Upload(message);
              running.put(conversation, next);
              next.watchPieces();
              next.later(next::advance);
            });
  }

  /** One try at a message. A later try, or a cancel, replaces it. */
  private final class Upload implements Callback<Attachment> {
    final WaitingMessage message;
    final PickedFile file;
    final ConversationCore conversation;
    boolean begun;
    @Nullable Attachment saved;

    Upload(WaitingMessage message) {
      this.message = message;
      file = message.file().orElseThrow();
      conversation = session.device().conversation(message.conversation());
    }

    boolean isWanted() {
      return equals(running.get(message.conversation()))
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
        conversation.chunks().upload(new OutgoingFile(file.name(), file.type(), bytes), this);
      }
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
      if (conversation.unsent().stream()
          .filter(send -> send.outcome().equals(Outcome.PENDING))
          .anyMatch(send -> message.options().strict() || wait.laterWords.contains(send.id()))) {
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
      conversation.send(content.toPayload(), options, SendWatcher.NONE);
      long ageMillis = session.device().time().hospitalMillis() - wait.sinceMillis;
      conversation.backdate(message.id(), Duration.ofMillis(Math.max(0, ageMillis)));
      waits.remove(message.id());
      unfinished.remove(message);
      startNext(message.conversation());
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

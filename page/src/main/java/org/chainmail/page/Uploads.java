package org.chainmail.page;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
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

  /** With no piece of any file for so long, the tab that had the rest has gone. */
  private static final Duration PIECE_PATIENCE = Duration.ofSeconds(15);

  private final Session session;
  private final Unfinished unfinished;
  private final Map<ConversationId, Upload> running = new HashMap<>();
  private long piecesHeard;

  Uploads(Session session, Unfinished unfinished) {
    this.session = session;
    this.unfinished = unfinished;
  }

  /** For a message that has a file. */
  void start(WaitingMessage message) {
    unfinished.put(message.in(new WaitingMessage.Moving()));
    startNext(message.conversation());
  }

  void stop(WaitingMessage message, String reason) {
    unfinished.put(message.in(new WaitingMessage.Stopped(reason)));
    startNext(message.conversation());
  }

  void onPieceOf(PickedFile file) {
    piecesHeard++;
    List.copyOf(running.values()).stream()
        .filter(upload -> upload.file.equals(file))
        .forEach(Upload::advance);
  }

  @Override
  public void onSettled(ConversationId conversation, SendId send, Outcome outcome) {
    Upload upload = running.get(conversation);
    if (upload != null) {
      session.after(Duration.ZERO, upload::advance);
    }
  }

  private void startNext(ConversationId conversation) {
    Upload current = running.get(conversation);
    if (current != null && current.isWanted()) {
      return;
    }
    running.remove(conversation);
    unfinished.messagesIn(conversation).stream()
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
              stop(message, CUT_SHORT);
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
        stop(message, NO_CONNECTION);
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
      later(() -> stop(message, explain(why)));
    }

    @Override
    public boolean isCancelled() {
      return !isWanted();
    }

    /** A strict one waits for the user's earlier messages, which are no news to their author. */
    private void post() {
      SendOptions options = message.options();
      if (options.strict()) {
        if (conversation.unsent().stream().anyMatch(it -> it.outcome().equals(Outcome.PENDING))) {
          return;
        }
        options = options.withSeen(pastOwnEntries(options.seen().orElseThrow()));
      }
      Content content = message.content().with(Objects.requireNonNull(saved));
      conversation.send(content.toPayload(), options, SendWatcher.NONE);
      unfinished.remove(message);
      startNext(message.conversation());
    }

    private long pastOwnEntries(long seen) {
      long shown = Routes.summaryOf(conversation).shown();
      return conversation
          .history()
          .tryBetween(seen + 1, shown)
          .filter(
              items -> items.stream().allMatch(it -> it.sender().subject().equals(session.user())))
          .map(_ -> shown)
          .orElse(seen);
    }

    void later(Runnable work) {
      session.after(
          Duration.ZERO,
          () -> {
            if (isWanted()) {
              Session.attempt(work, why -> stop(message, explain(why)));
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

package org.chainmail.page;

import java.time.Duration;
import java.util.function.Consumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/** One request on its way through the device's steps. It is answered once, after a commit. */
public final class Call {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final Session session;
  private final Request request;
  private final Reply reply;
  private final Consumer<Call> onOver;
  private boolean begun;
  private boolean over;
  private @Nullable Object awaited;

  Call(Session session, Request request, Reply reply, Consumer<Call> onOver) {
    this.session = session;
    this.request = request;
    this.reply = reply;
    this.onOver = onOver;
    reply.onGone(() -> session.host().step(this::end));
  }

  public Request request() {
    return request;
  }

  public void answer(Object value) {
    finish(Reply.JSON, Json.write(value));
  }

  public void done() {
    answer(true);
  }

  /** The whole of a file, or its end. */
  void answerFile(byte[] bytes) {
    finish(Reply.BYTES, bytes);
  }

  /** Goes on in a later step, once the page has taken these bytes. */
  void part(byte[] bytes, Runnable next) {
    if (bytes.length == 0) {
      later(next); // Until an answer has begun, a failure can still say why.
      return;
    }
    session.afterCommit(
        () -> {
          begun = true;
          reply.part(bytes, () -> later(next));
        });
  }

  /** Goes on in a later step, so that a long job lets messages through. */
  void later(Runnable next) {
    session.host().step(() -> run(next));
  }

  void after(Duration delay, Runnable next) {
    session.host().after(delay, () -> run(next));
  }

  /** Goes on with a command's result, for as long as that takes. */
  <T> Callback<T> patiently(Consumer<T> next) {
    return Callback.of(value -> later(() -> next.accept(value)), why -> later(() -> fail(why)));
  }

  /** The device would itself wait for as long as it is offline. */
  public <T> Callback<T> then(Consumer<T> next) {
    return within("The hospital's servers did not answer. Try again shortly.", next);
  }

  /** For a change to a conversation, which has no place in the page's outbox. */
  <T> Callback<T> whenSaved(Consumer<T> next) {
    return within(
        "That is not confirmed yet, and may still go through. Check before you try again.", next);
  }

  SendWatcher untilSaved(Consumer<ConversationId> next) {
    return SendWatcher.untilSaved("that was not done", whenSaved(next));
  }

  /** Goes on once the send is on the device's disk. */
  SendWatcher untilQueued(Runnable next) {
    return new SendWatcher() {
      @Override
      public void onQueued(ConversationId conversation) {
        later(next);
      }

      @Override
      public void onFailed(ChainmailException why) {
        later(() -> fail(why));
      }
    };
  }

  private <T> Callback<T> within(String otherwise, Consumer<T> next) {
    Object wait = new Object();
    awaited = wait;
    after(
        PATIENCE,
        () -> {
          if (wait.equals(awaited)) {
            fail(Problem.unavailable(otherwise));
          }
        });
    return patiently(
        value -> {
          awaited = null;
          next.accept(value);
        });
  }

  boolean isOver() {
    return over;
  }

  void run(Runnable work) {
    if (!over) {
      Session.attempt(work, this::fail);
    }
  }

  void fail(RuntimeException failure) {
    Problem problem = Problem.of(failure, session.host()::report);
    settle(
        () -> {
          if (begun) {
            reply.abort();
          } else {
            reply.refuse(problem);
          }
        });
  }

  private void finish(String type, byte[] bytes) {
    settle(() -> reply.last(200, type, bytes));
  }

  /** If this step never commits, the call stays open, and hears why the device stopped. */
  private void settle(Runnable last) {
    session.afterCommit(
        () -> {
          if (!over) {
            end();
            last.run();
          }
        });
  }

  private void end() {
    over = true;
    onOver.accept(this);
  }
}

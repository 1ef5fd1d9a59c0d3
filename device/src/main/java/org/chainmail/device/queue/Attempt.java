package org.chainmail.device.queue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Outcome;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/**
 * One process's work on a request. That is run again from its start until it has every answer that
 * it {@linkplain #await awaits}, so it must change nothing before then.
 */
public final class Attempt implements SendWatcher {
  /** Ends a run of the work, which is taken up again later. */
  public static final class NotYet extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final long BRIEFLY_MILLIS = 3000;
  private static final String FILE = "file";

  private static final class Answer {
    final long askedAtMillis;
    @Nullable Object value;
    @Nullable ChainmailException failure;

    Answer(long askedAtMillis) {
      this.askedAtMillis = askedAtMillis;
    }

    boolean hasCome() {
      return value != null || failure != null;
    }
  }

  private final Steps steps;
  private final Task onAnswer;
  private final long metAtMillis;
  private final List<SendWatcher> watchers = new ArrayList<>(1);
  private final Map<String, Answer> answers = new HashMap<>(0);
  private Waiting waiting;
  private FileSource file = FileSource.NONE;
  private boolean isOver;

  public Attempt(Waiting waiting, Steps steps, Task onAnswer) {
    this.waiting = waiting;
    this.steps = steps;
    this.onAnswer = onAnswer;
    metAtMillis = steps.nowMillis();
  }

  public Waiting waiting() {
    return waiting;
  }

  public Request request() {
    return waiting.request();
  }

  public Attempt of(Waiting now) {
    waiting = now;
    return this;
  }

  public Attempt watchedBy(SendWatcher watcher, FileSource source) {
    if (!watcher.equals(SendWatcher.NONE)) {
      watchers.add(watcher);
    }
    file = source;
    return this;
  }

  public boolean isWatched() {
    return !watchers.isEmpty();
  }

  public Duration waited() {
    return Duration.ofMillis(waiting.waitedMillis(metAtMillis, steps));
  }

  public boolean hasExpired() {
    return waited().plus(request().options().age()).compareTo(request().options().expiry()) >= 0;
  }

  /** An upload stops at this. */
  public void end() {
    isOver = true;
  }

  /** Asks once under each name, and throws if the answer is a failure or has yet to come. */
  @SuppressWarnings("unchecked") // A name is always used with the same type.
  public <T> T await(String name, Consumer<Callback<T>> ask) {
    Answer answer = answers.computeIfAbsent(name, _ -> asked(ask));
    if (answer.failure != null) {
      throw answer.failure;
    }
    if (answer.value == null) {
      throw new NotYet();
    }
    return (T) answer.value;
  }

  /** For what a request can do without. Empty if it fails, or the request has waited for long. */
  public <T> Optional<T> awaitBriefly(String name, Consumer<Callback<T>> ask) {
    Answer answer = answers.computeIfAbsent(name, _ -> asked(ask));
    boolean isLate = !answer.hasCome() && waited().toMillis() > BRIEFLY_MILLIS;
    return isLate || answer.failure != null ? Optional.empty() : Optional.of(await(name, ask));
  }

  public Optional<OutgoingFile> awaitFile(boolean isRepeat) {
    return await(FILE, result -> file.read(isRepeat, result));
  }

  /** For how long its caller has been reading its file. */
  public long readingMillis() {
    Answer read = answers.get(FILE);
    return read == null || read.hasCome() ? 0 : steps.nowMillis() - read.askedAtMillis;
  }

  private <T> Answer asked(Consumer<Callback<T>> ask) {
    Answer answer = new Answer(steps.nowMillis());
    ask.accept(
        new Callback<>() {
          @Override
          public void accept(T value) {
            answer.value = value;
            wake();
          }

          @Override
          public void fail(ChainmailException why) {
            answer.failure = why;
            wake();
          }

          @Override
          public boolean isCancelled() {
            return isOver;
          }
        });
    return answer;
  }

  /** Some answers come between steps. */
  private void wake() {
    steps.run(steps.nowMillis(), steps.wallMillis(), onAnswer::inNextStep);
  }

  @Override
  public void onQueued(ConversationId conversation) {
    watchers.forEach(it -> it.onQueued(conversation));
  }

  @Override
  public void onSigned() {
    watchers.forEach(SendWatcher::onSigned);
  }

  @Override
  public void onSettled(Outcome outcome) {
    watchers.forEach(it -> it.onSettled(outcome));
  }

  @Override
  public void onFailed(ChainmailException why) {
    watchers.forEach(it -> it.onFailed(why));
  }
}

package org.chainmail.app;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.app.http.Call;
import org.chainmail.client.Alarm;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.DeviceTime;
import org.chainmail.client.Message;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.Trouble;
import org.chainmail.client.content.Legible;
import org.chainmail.protocol.ConversationId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells each open page which conversations have changed, as lines of JSON. The device's thread only
 * notes an id, so a burst or a stalled page costs it nothing, and changes that pile up merge.
 */
final class Updates implements DeviceListener {
  private static final Logger log = LoggerFactory.getLogger(Updates.class);

  /** A write is the only way to learn that a page has gone. */
  private static final Duration HEARTBEAT = Duration.ofSeconds(10);

  /** Few, so that a change to hundreds does not hold up the conversation on screen. */
  private static final int SUMMARIES_PER_LINE = 8;

  private static final int LISTED_PER_LINE = 100;

  private final Device device;
  private final People people;
  private final OnScreen onScreen;
  private final Set<Backlog<ConversationId>> pages = ConcurrentHashMap.newKeySet();
  private final Set<ConversationId> listed = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  Updates(Device device, People people, OnScreen onScreen) {
    this.people = people;
    this.onScreen = onScreen;
    this.device = device;
  }

  /**
   * Lists the conversations, the most recent first, and sends changes from the start until the page
   * goes away. So a user with thousands can work before all are listed.
   */
  void stream(Call call, Presenter presenter) throws IOException, InterruptedException {
    Backlog<ConversationId> changed = new Backlog<>();
    pages.add(changed);
    try {
      List<ConversationId> unlisted = unlessStopped(device.conversationIds(), List.of());
      changed.wake();
      OutputStream out = call.stream();
      while (!closed) {
        List<ConversationId> news =
            changed.takeUpTo(SUMMARIES_PER_LINE, unlisted.isEmpty() ? HEARTBEAT : Duration.ZERO);
        List<ConversationId> next = unlisted.subList(0, Math.min(LISTED_PER_LINE, unlisted.size()));
        unlisted = unlisted.subList(next.size(), unlisted.size());
        out.write(
            Call.toJson(
                update(summarize(presenter, news), summarize(presenter, next), unlisted.size())));
        out.write('\n');
        out.flush();
      }
    } finally {
      pages.remove(changed);
    }
  }

  private List<View.Summary> summarize(Presenter presenter, List<ConversationId> ids) {
    listed.addAll(ids);
    return ids.stream().flatMap(id -> summarize(presenter, id).stream()).toList();
  }

  private View.Update update(List<View.Summary> news, List<View.Summary> next, int unlisted) {
    Optional<Trouble> trouble = device.trouble();
    return new View.Update(
        people.of(device.certificate()),
        trouble.isEmpty(),
        trouble.map(View::word).orElse(null),
        trouble
            .map(
                it ->
                    it == Trouble.NO_CONNECTION
                        ? device.connectionProblem().orElse("")
                        : it.describe(device.connectionProblem()))
            .map(Legible::line)
            .orElse(null),
        unlessStopped(device.notices(), List.of()).stream()
            .map(it -> new View.Notice(it.id(), View.word(it.kind()), it.text(), it.atMillis()))
            .toList(),
        unlessStopped(device.time().thenApply(DeviceTime::errorMillis), 0L),
        news,
        next,
        unlisted);
  }

  /** A device that has stopped answers nothing, and the page must still be told why. */
  private static <T> T unlessStopped(CompletableFuture<T> answer, T otherwise) {
    return Await.result(answer.exceptionally(_ -> otherwise));
  }

  /** One conversation that cannot be read must not cut the page off from all the others. */
  private static Optional<View.Summary> summarize(Presenter presenter, ConversationId id) {
    try {
      return Optional.of(presenter.summary(id));
    } catch (RuntimeException e) {
      log.warn("Conversation {} cannot be listed", id, e);
      return Optional.empty();
    }
  }

  /** Ends every page's stream. */
  void close() {
    closed = true;
    wake();
  }

  /** Something has changed that is no one conversation's. */
  void wake() {
    pages.forEach(Backlog::wake);
  }

  @Override
  public void onPeopleChanged() {
    listed.forEach(this::onChanged);
    wake();
  }

  @Override
  public void onNotice(Notice notice) {
    wake();
  }

  @Override
  public void onStopped() {
    wake();
  }

  @Override
  public void onChanged(ConversationId conversation) {
    if (onScreen.has(conversation)) {
      pages.forEach(page -> page.addFirst(conversation));
    } else {
      pages.forEach(page -> page.add(conversation));
    }
  }

  @Override
  public void onMessage(Message message) {
    onChanged(message.conversation());
  }

  @Override
  public void onSettled(ConversationId conversation, SendId send, Outcome outcome) {
    onChanged(conversation);
  }

  @Override
  public void onAlarm(ConversationId conversation, Alarm alarm) {
    onChanged(conversation);
  }

  @Override
  public void onConnection(boolean online) {
    wake();
    if (online) {
      // A node's greeting says which conversations take no more messages.
      listed.forEach(this::onChanged);
    }
  }
}

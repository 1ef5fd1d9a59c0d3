package org.chainmail.device;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.content.Place;
import org.chainmail.client.events.Event;
import org.chainmail.client.events.Position;
import org.chainmail.device.events.EventLog;
import org.chainmail.device.host.Callback;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;

/**
 * The events of all conversations from one position, under the rules of {@link DeviceCore}. The log
 * grows only while a reader waits at its end, by a little of each conversation in turn. So one long
 * history holds up no other conversation's news.
 */
public final class EventFeed {
  private static final int CONVERSATIONS_A_STEP = 256;
  private static final int ENTRIES_A_STEP = 1024;
  private static final long LATER_MILLIS = 5000;

  private final DeviceParts parts;
  private final Steps steps;
  private final EventLog log;
  private final EventFinder finder;
  private final Task round;
  private final Task flush;
  private final Task retry;
  private final List<EventLog.Row> found = new ArrayList<>();
  private final Set<EventReader> waiting = new LinkedHashSet<>();
  private final SequencedSet<ConversationId> changed = new LinkedHashSet<>();
  private final SequencedSet<ConversationId> changedBeforeStart = new LinkedHashSet<>();
  private final Set<ConversationId> later = new LinkedHashSet<>();
  private boolean hasStarted;
  private long revision;
  private long lastRoundMillis = -1;
  private long noteRevisionAtMillis;

  EventFeed(DeviceParts parts) {
    this.parts = parts;
    steps = parts.steps;
    log = new EventLog(parts.store);
    round = steps.task(this::lookAround);
    flush = steps.task(this::flush);
    retry = steps.task(this::retry);
    finder = new EventFinder(parts, new Findings());
  }

  /**
   * Gives up to {@code most} events as soon as there are any, or none once {@code patience} is up
   * and the device has no more. Fails with {@link Position.Unknown}.
   */
  public void after(Position position, int most, Duration patience, Callback<Event.Batch> result) {
    start();
    new EventReader(parts, this, position, most, result).start(patience);
  }

  public boolean knows(Position position) {
    return log.pageAt(position).isPresent();
  }

  /** In the step that finds the change, so that no crash comes between. */
  void onOwnAlert(Place alert) {
    add(new EventLog.Row(Event.Kind.ALERT, alert.part(), alert.index(), alert.index()));
  }

  void awaitMore(EventReader reader) {
    waiting.add(reader);
    round.inNextStep();
  }

  void forget(EventReader reader) {
    waiting.remove(reader);
  }

  /** Whether the device may hold events that the log lacks. */
  boolean isLooking() {
    return hasUnlooked() || lastRoundMillis == steps.nowMillis();
  }

  private boolean hasUnlooked() {
    return !changed.isEmpty() || !changedBeforeStart.isEmpty();
  }

  /** From then on the log has the changes to own alerts, whether or not anyone reads it. */
  public void start() {
    if (hasStarted) {
      return;
    }
    hasStarted = true;
    log.keep();
    revision = parts.store.revision();
    changedBeforeStart.addAll(parts.store.changedSince(log.lookedThrough()));
    var _ =
        parts.listeners.add(
            new DeviceListener() {
              @Override
              public void onChanged(ConversationId id) {
                changed.add(id);
                if (!waiting.isEmpty() && !round.isTimed()) {
                  steps.run(steps.nowMillis(), steps.wallMillis(), round::inNextStep);
                }
              }
            });
  }

  private void lookAround() {
    if (waiting.isEmpty()) {
      return;
    }
    lastRoundMillis = steps.nowMillis();
    long latest = parts.store.revision();
    if (latest != revision) {
      changed.addAll(parts.store.changedSince(revision)); // With other processes' changes.
      revision = latest;
    }
    long entries = 0;
    for (int i = 0; i < CONVERSATIONS_A_STEP && entries < ENTRIES_A_STEP && hasUnlooked(); i++) {
      boolean takesOld = changed.isEmpty() || (i % 4 == 3 && !changedBeforeStart.isEmpty());
      entries += finder.look((takesOld ? changedBeforeStart : changed).removeFirst());
    }
    if (hasUnlooked()) {
      round.inNextStep();
    } else if (later.isEmpty() && !finder.isReading()) {
      noteRevision();
    }
    flush.soon();
  }

  /** It only shortens the next start, and so is not worth a sync for each message. */
  private void noteRevision() {
    if (steps.nowMillis() >= noteRevisionAtMillis && log.lookedThrough() != revision) {
      log.setLookedThrough(revision);
      noteRevisionAtMillis = steps.nowMillis() + LATER_MILLIS;
    }
  }

  private void add(EventLog.Row row) {
    found.add(row);
    flush.soon();
  }

  private void flush() {
    if (!found.isEmpty()) {
      long check = steps.secrets().nextLong() >>> 2;
      log.append(new EventLog.Page(check, Math.max(0, steps.wallMillis()), List.copyOf(found)));
      found.clear();
    }
    long last = log.lastPage();
    waiting.removeIf(reader -> reader.resumesAt(last));
  }

  private void retry() {
    changed.addAll(later);
    later.clear();
    round.inNextStep();
  }

  private final class Findings implements EventFinder.Findings {
    @Override
    public void add(EventLog.Row row) {
      EventFeed.this.add(row);
    }

    @Override
    public void lookAgain(ConversationId id) {
      changed.add(id);
      round.inNextStep();
    }

    @Override
    public void lookLater(ConversationId id) {
      later.add(id);
      retry.in(LATER_MILLIS);
    }
  }
}

package org.chainmail.device;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.events.Event;
import org.chainmail.client.events.Position;
import org.chainmail.device.events.EventLog;
import org.chainmail.device.events.EventLog.Row;
import org.chainmail.device.host.Callback;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;

/** Reads one batch of events from the log. */
final class EventReader {
  private static final int BATCH_BYTES = 4 << 20;

  /** Then it lets the device do other work. */
  private static final int ROWS_A_STEP = 512;

  private final DeviceParts parts;
  private final EventFeed feed;
  private final EventLog log;
  private final int most;
  private final Callback<Event.Batch> result;
  private final Task advance;
  private final Task deadline;
  private final List<Event> events = new ArrayList<>();
  private final Map<ConversationId, Spans> passed = new LinkedHashMap<>();
  private Position at;
  private EventLog.Page page = new EventLog.Page(0, 0, List.of());
  private long bytes;
  private int rows;
  private boolean isAtTheEnd;

  EventReader(
      DeviceParts parts, EventFeed feed, Position from, int most, Callback<Event.Batch> result) {
    this.parts = parts;
    this.feed = feed;
    this.most = most;
    this.result = result;
    at = from;
    log = new EventLog(parts.store);
    advance = parts.steps.task(this::advance);
    deadline = parts.steps.task(this::onDeadline);
  }

  void start(Duration patience) {
    Optional<EventLog.Page> named = log.pageAt(at);
    if (named.isEmpty()) {
      result.fail(new Position.Unknown());
      return;
    }
    page = named.get();
    deadline.in(Math.max(1, patience.toMillis()));
    advance();
  }

  /** False if it has read that page already. */
  boolean resumesAt(long lastPage) {
    if (lastPage > at.page()) {
      isAtTheEnd = false;
      advance.soon();
    }
    return !isAtTheEnd;
  }

  private void advance() {
    if (events.size() >= most || bytes >= BATCH_BYTES) {
      finish();
      return;
    }
    int before = 0;
    for (Row row : page.rows()) {
      if (at.offset() < before + row.length()) {
        read(row, at.offset() - before);
        return;
      }
      before += row.length();
    }
    Optional<EventLog.Page> next = log.page(at.page() + 1);
    if (next.isPresent()) {
      page = next.get();
      at = new Position(at.page() + 1, 0, page.check());
      advance();
    } else if (events.isEmpty()) {
      isAtTheEnd = true;
      feed.awaitMore(this);
    } else {
      finish();
    }
  }

  private void read(Row row, int skipped) {
    if (row.isOfMessages()) {
      long from = row.from() + skipped;
      new ConversationHistory(row.conversation(), parts)
          .page(from, row.through(), Callback.of(items -> take(row, from, items), this::fail));
      return;
    }
    at = ahead(1);
    Spans about =
        row.kind() == Event.Kind.DISOWNED ? Spans.of(row.from(), row.through()) : Spans.NONE;
    add(at, row, Optional.empty(), about);
    goOn();
  }

  private void take(Row row, long from, List<Item> items) {
    List<Message> all = Item.messagesIn(items);
    List<Message> taken = all.subList(0, Math.min(all.size(), most - events.size()));
    List<? extends Item> reached = taken.size() < all.size() ? taken : items;
    long through = reached.isEmpty() ? row.through() : reached.getLast().index();
    for (Message message : taken) {
      add(ahead(message.index() - from + 1), row, Optional.of(message), Spans.NONE);
      bytes += message.payload().map(it -> it.bytes().length).orElse(0);
    }
    if (row.kind() != Event.Kind.ALERT) {
      Spans read = Spans.of(from, through).minus(EventFinder.lockedIn(taken));
      passed.merge(row.conversation(), read, Spans::plus);
    }
    at = ahead(through - from + 1);
    goOn();
  }

  private Position ahead(long places) {
    return new Position(at.page(), Math.toIntExact(at.offset() + places), at.check());
  }

  private void add(Position after, Row row, Optional<Message> message, Spans about) {
    events.add(
        new Event(
            after,
            page.atMillis(),
            row.conversation(),
            row.kind(),
            message,
            row.successor(),
            about));
  }

  private void goOn() {
    if (++rows % ROWS_A_STEP == 0) {
      advance.inNextStep();
    } else {
      advance.soon();
    }
  }

  private void onDeadline() {
    if (isAtTheEnd && !feed.isLooking()) {
      finish();
    } else {
      deadline.in(5);
    }
  }

  private void finish() {
    end();
    result.accept(new Event.Batch(List.copyOf(events), at, ImmutableMap.copyOf(passed)));
  }

  private void fail(ChainmailException why) {
    end();
    result.fail(why);
  }

  private void end() {
    deadline.retire();
    feed.forget(this);
  }
}

package org.chainmail.device;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.events.Event.Kind;
import org.chainmail.device.events.EventLog.Row;
import org.chainmail.device.events.Logged;
import org.chainmail.device.host.Callback;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;

/**
 * Finds what the log of events lacks of a conversation. It goes by what is stored, and not by what
 * listeners were told, so no crash loses an event.
 */
final class EventFinder {
  /** Then the other conversations have their turns. */
  private static final int ENTRIES_A_TURN = 256;

  private static final long QUIET_WAIT_MILLIS = 15_000;

  interface Findings {
    /** It must be in the log before this step ends. */
    void add(Row row);

    void lookAgain(ConversationId id);

    /** For a wait whose end may change no view. */
    void lookLater(ConversationId id);
  }

  private final DeviceParts parts;
  private final Findings findings;
  private final Set<ConversationId> beingRead = new HashSet<>();
  private final Set<ConversationId> dueAfterReading = new HashSet<>();
  private final Map<ConversationId, Long> waitingSinceMillis = new HashMap<>();

  EventFinder(DeviceParts parts, Findings findings) {
    this.parts = parts;
    this.findings = findings;
  }

  boolean isReading() {
    return !beingRead.isEmpty();
  }

  /** Gives the number of entries that it has begun to read. */
  long look(ConversationId id) {
    Summary summary = summaryOf(id).filter(it -> it.head().index() >= 0).orElse(null);
    if (summary == null) {
      return 0;
    }
    Logged logged = new Logged(parts.store, id);
    long entries = 0;
    warn(logged, summary);
    if (summary.status().state() != Status.State.FORKED) {
      if (beingRead.contains(id)) {
        dueAfterReading.add(id);
        onWaiting(logged);
      } else if (logged.hasBegun || begin(logged, summary)) {
        entries = goOn(logged, summary);
      }
    }
    logged.save();
    return entries;
  }

  private void warn(Logged logged, Summary summary) {
    Status status = summary.status();
    if (status.alarms().size() > logged.alarms && status.state() == Status.State.BROKEN_LINK) {
      findings.add(new Row(Kind.TAMPER_ALARM, logged.id));
    }
    logged.alarms = status.alarms().size();
    giveOnce(logged, Kind.FORKED, status.state() == Status.State.FORKED);
    boolean isOverdue = status.missing().filter(Status.Missing::overdue).isPresent();
    giveOnce(logged, Kind.MESSAGES_MISSING, isOverdue);
    if (status.missing().isPresent() && !isOverdue) {
      findings.lookLater(logged.id);
    }
    long disowning = Integer.toUnsignedLong(summary.disowning());
    if (disowning != logged.disowning) {
      logged.disowning = disowning;
      warnOfDisowned(logged, summary);
    }
  }

  /** Word of a revocation can come after the messages that it disowns. */
  private void warnOfDisowned(Logged logged, Summary summary) {
    long from = Math.max(summary.oldest(), logged.next - Limits.BASE_REACH);
    Spans found = Spans.NONE;
    while (from < logged.next) {
      List<Item> page = history(logged.id).page(from, logged.next - 1);
      found = found.plus(disownedIn(page));
      from = page.isEmpty() ? logged.next : page.getLast().index() + 1;
    }
    addEach(Kind.DISOWNED, logged.id, found.minus(logged.disowned));
    logged.disowned = found;
  }

  private boolean begin(Logged logged, Summary summary) {
    Optional<ConversationId> before =
        summary.charter().restored().map(Charter.Restored::predecessor);
    if (!history(logged.id).isFirstPart()) {
      before.ifPresent(findings::lookAgain);
      onWaiting(logged);
      findings.lookLater(logged.id);
      return false;
    }
    logged.hasBegun = true;
    if (before.isPresent()
        && !summaryOf(before.get()).flatMap(Summary::successor).equals(Optional.of(logged.id))) {
      findings.add(new Row(Kind.EARLIER_PART_MISSING, logged.id));
      Logged earlier = new Logged(parts.store, before.get());
      earlier.isOvertaken = true;
      earlier.save();
    }
    return true;
  }

  private long goOn(Logged logged, Summary summary) {
    if (!logged.locked.isEmpty() && history(logged.id).keys().size() != logged.keys) {
      logged.keys = history(logged.id).keys().size();
      logged.untried = 0;
    }
    Spans untried = logged.locked.minus(Spans.of(0, logged.untried - 1));
    if (!untried.isEmpty()) {
      dueAfterReading.add(logged.id);
      return read(logged, untried.list().getFirst().from(), untried.last(), this::takeUnlocked);
    }
    // Where it has gone on, the successor's members count.
    boolean isOut = !summary.members().containsKey(parts.user()) && summary.successor().isEmpty();
    boolean awaitsKey = summary.shown() < summary.head().index() && !isOut;
    if (logged.next <= summary.shown()) {
      if (isOut || awaitsKey || summary.successor().isPresent()) {
        dueAfterReading.add(logged.id);
      }
      if (logged.next < summary.oldest()) {
        onWaiting(logged);
      }
      return read(logged, logged.next, summary.shown(), this::takeNew);
    }
    if (awaitsKey) {
      onWaiting(logged);
    } else {
      waitingSinceMillis.remove(logged.id);
    }
    giveOnce(logged, Kind.NOT_A_MEMBER, isOut);
    history(logged.id).partAfter(logged.next - 1).ifPresent(next -> leadOn(logged, next));
    return 0;
  }

  private void leadOn(Logged logged, ConversationId successor) {
    if (logged.set(Kind.RESTORED, true)) {
      findings.add(new Row(Kind.RESTORED, logged.id, 0, 0, Optional.of(successor)));
    }
    Logged next = new Logged(parts.store, successor);
    if (!next.hasBegun) {
      next.hasBegun = true;
      next.save();
      findings.lookAgain(successor);
    }
  }

  /** The items of a range, which the device now holds. */
  private record Read(long from, long through, List<Item> items) {}

  /** What the device lacks is fetched first, so that no reader of the log waits for the relay. */
  private long read(Logged asking, long from, long last, BiConsumer<Logged, Read> taker) {
    ConversationId id = asking.id;
    long through = Math.min(last, from + ENTRIES_A_TURN - 1);
    beingRead.add(id);
    Callback<List<Item>> result =
        Callback.of(
            items -> {
              long end = items.isEmpty() ? through : items.getLast().index();
              Logged logged = new Logged(parts.store, id);
              taker.accept(logged, new Read(from, end, items));
              logged.save();
              beingRead.remove(id);
              if (dueAfterReading.remove(id) || logged.next <= last) {
                findings.lookAgain(id);
              }
            },
            _ -> {
              beingRead.remove(id);
              findings.lookLater(id);
            });
    history(id).page(from, through, result);
    return through - from + 1;
  }

  private void takeNew(Logged logged, Read read) {
    waitingSinceMillis.remove(logged.id);
    if (logged.next != read.from) {
      return; // Another process has logged them meanwhile.
    }
    if (logged.isOvertaken && !Item.messagesIn(read.items).isEmpty()) {
      logged.isOvertaken = false;
      findings.add(new Row(Kind.OUT_OF_ORDER, logged.id));
    }
    findings.add(new Row(Kind.MESSAGE, logged.id, read.from, read.through));
    logged.next = read.through + 1;
    logged.locked = logged.locked.plus(lockedIn(read.items));
    logged.disowned = logged.disowned.plus(disownedIn(read.items));
    logged.set(Kind.DELAYED, false);
    logged.set(Kind.NOT_A_MEMBER, false);
  }

  private void takeUnlocked(Logged logged, Read read) {
    Spans stillLocked =
        logged.locked.minus(Spans.of(read.from, read.through).minus(lockedIn(read.items)));
    addEach(Kind.UNLOCKED, logged.id, logged.locked.minus(stillLocked));
    logged.locked = stillLocked;
    logged.untried = read.through + 1;
  }

  private void onWaiting(Logged logged) {
    long now = parts.steps.nowMillis();
    if (now - waitingSinceMillis.computeIfAbsent(logged.id, _ -> now) < QUIET_WAIT_MILLIS) {
      findings.lookLater(logged.id);
    } else {
      giveOnce(logged, Kind.DELAYED, true);
    }
  }

  private void giveOnce(Logged logged, Kind kind, boolean holds) {
    if (logged.set(kind, holds)) {
      findings.add(new Row(kind, logged.id));
    }
  }

  private void addEach(Kind kind, ConversationId id, Spans spans) {
    spans.list().forEach(it -> findings.add(new Row(kind, id, it.from(), it.through())));
  }

  static Spans lockedIn(List<? extends Item> items) {
    return Spans.ofEach(
        items.stream()
            .filter(
                it -> it instanceof Message m && m.legibility() == Message.Legibility.AWAITING_KEY)
            .toList());
  }

  private static Spans disownedIn(List<Item> items) {
    return Spans.ofEach(Item.messagesIn(items).stream().filter(Message::disowned).toList());
  }

  private Optional<Summary> summaryOf(ConversationId id) {
    return new ConversationCore(id, parts).summary();
  }

  private ConversationHistory history(ConversationId id) {
    return new ConversationHistory(id, parts);
  }
}

package org.chainmail.lab.bench.worker;

import com.google.common.base.Verify;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.ReadMark;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.bench.control.Latencies;
import org.chainmail.lab.bench.preload.Stamp;
import org.chainmail.protocol.ConversationId;

/**
 * Someone with the chat page open, who keeps moving on to an unread conversation. It asks of the
 * relay and the witness what the app then does, at the app's pace. It lives on its device's loop.
 */
final class Reader {
  /** The app stores one mark, and fetches one conversation's marks, this often at most. */
  private static final long TICK_MICROS = 5_000_000;

  private static final int TICKS_PER_CONVERSATION = 2;

  /** The app asks whether one unread conversation has been read on another device. */
  private static final int TICKS_PER_POLL = 6;

  /** The app watches a conversation for 20 s after it was last on screen. */
  private static final int WATCHED = 3;

  /** At the hospital's peak, that is an urgent message for each person every four minutes. */
  private static final int SENDS_PER_URGENT = 1000;

  private final WorkerContext stage;
  private final Actor actor;
  private final Device device;
  private final Figures figures;
  private final long firstTickMicros;
  private final int openingTick;
  private final int pollingTick;
  private final SequencedMap<ConversationId, Long> unread = new LinkedHashMap<>();
  private final SequencedMap<Stamp, Message> urgent = new LinkedHashMap<>();
  private final Deque<ConversationId> opened = new ArrayDeque<>();
  private int ticks;

  /** {@code figures} belongs to the actor's loop. */
  Reader(WorkerContext stage, Actor actor, Figures figures, RandomGenerator random) {
    this.stage = stage;
    this.actor = actor;
    this.figures = figures;
    device = actor.device.join();
    firstTickMicros = random.nextLong(TICK_MICROS);
    pollingTick = random.nextInt(TICKS_PER_POLL);
    openingTick = random.nextInt(TICKS_PER_CONVERSATION);
  }

  void start() {
    planTick();
  }

  void onMessage(Message message, Stamp stamp) {
    if (!message.author().equals(device.user())) {
      unread.putLast(message.conversation(), message.index());
      if (stamp.serial() % SENDS_PER_URGENT == 0) {
        urgent.put(stamp, message);
      }
    }
  }

  private void planTick() {
    long at = firstTickMicros + ticks * TICK_MICROS;
    if (at < stage.run.workload().endMicros()) {
      var _ =
          actor.loop.schedule(() -> tick(at), at - stage.clock.nowMicros(), TimeUnit.MICROSECONDS);
    }
  }

  private void tick(long atMicros) {
    if (!actor.isAway()) {
      if (ticks % TICKS_PER_CONVERSATION == openingTick || opened.isEmpty()) {
        openNext();
      }
      if (ticks % TICKS_PER_POLL == pollingTick && !unread.isEmpty()) {
        time(
            Figures.MARKS_FETCHED,
            atMicros,
            device.conversation(unread.firstEntry().getKey()).ownMark());
      }
      if (!opened.isEmpty()) {
        read(device.conversation(opened.getLast()), atMicros);
      }
    }
    ticks++;
    planTick();
  }

  private void openNext() {
    if (!urgent.isEmpty()) {
      opened.add(urgent.firstEntry().getValue().conversation());
    } else if (!unread.isEmpty()) {
      opened.add(unread.lastEntry().getKey());
    } else {
      return;
    }
    device.heads().watch(opened.getLast());
    if (opened.size() > WATCHED) {
      device.heads().unwatch(opened.removeFirst());
    }
  }

  private void read(Conversation conversation, long atMicros) {
    Long index = unread.remove(conversation.id());
    if (index != null) {
      // It first takes in what the user's other devices have stored.
      byte[] mark = new ReadMark(Spans.of(0, index), 0).encode();
      time(
          Figures.MARK_STORED,
          atMicros,
          conversation.ownMark().thenCompose(_ -> conversation.putMark(mark)));
    }
    time(Figures.MARKS_FETCHED, atMicros, conversation.marks());
    for (Map.Entry<Stamp, Message> asked : List.copyOf(urgent.entrySet())) {
      if (asked.getValue().conversation().equals(conversation.id())) {
        time(Figures.ACKNOWLEDGED, atMicros, acknowledge(asked.getKey(), asked.getValue()));
        urgent.remove(asked.getKey());
      }
    }
  }

  private CompletableFuture<?> acknowledge(Stamp stamp, Message message) {
    SendId id = new Stamp(Stamp.Source.READER, 0, stamp.serial()).id();
    return Content.acknowledging(message)
        .sendTo(device.conversation(message.conversation()), SendOptions.DEFAULT.withId(id))
        .settled()
        .thenAccept(outcome -> Verify.verify(outcome instanceof Outcome.Saved));
  }

  /** Requests fail in earnest, as when the reader has been removed, so that is no violation. */
  private void time(String figure, long atMicros, CompletableFuture<?> request) {
    var _ =
        request.whenCompleteAsync(
            (_, failure) -> {
              long now = stage.clock.nowMicros();
              if (stage.isOver(now) || !stage.run.workload().isMeasured(atMicros)) {
                return;
              }
              if (failure != null) {
                stage.readingFailures.increment();
              } else if (stage.script.attendance().onlineUntil(actor.number, atMicros) > now) {
                figures.get(figure).record(Latencies.between(atMicros, now));
              }
            },
            actor.loop);
  }
}

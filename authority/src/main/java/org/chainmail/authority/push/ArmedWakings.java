package org.chainmail.authority.push;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.chainmail.authority.notes.Notes;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Wake;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wakes the readers of an urgent message whose sender said that it was leaving, and then nothing
 * more. Each waking is a note, and outlasts a restart. Thread-safe.
 */
final class ArmedWakings {
  private static final Logger LOG = LoggerFactory.getLogger(ArmedWakings.class);
  private static final Duration DELAY = Duration.ofSeconds(15);

  interface Firing {
    void fire(Armed armed) throws IOException;
  }

  record Send(UserId sender, Hash name) {
    Encoder encode() {
      return new Encoder().name(sender.name()).hash(name);
    }
  }

  /** {@code roles} has one at most. */
  record Armed(Send send, List<UserId> users, List<UserId> roles, boolean isAlert) {
    static Armed read(Decoder in) {
      return new Armed(
          new Send(UserId.read(in), in.hash()),
          in.list(UserId::read),
          in.list(UserId::read),
          in.hasMore() && in.bool());
    }

    byte[] encode() {
      Encoder out = send.encode().list(users, UserId::write).list(roles, UserId::write);
      // Until the level rises, release 0.6.0 may be put back.
      return (isAlert ? out.bool(true) : out).toBytes();
    }
  }

  private final Notes notes;
  private final ScheduledExecutorService timer;
  private final Firing firing;
  private final Map<Send, Future<?>> waiting = new HashMap<>();

  /** A send's end can overtake its arming. */
  private final Cache<Send, Boolean> settled =
      Caffeine.newBuilder().maximumSize(100_000).expireAfterWrite(Duration.ofMinutes(5)).build();

  ArmedWakings(Notes notes, ScheduledExecutorService timer, Firing firing) {
    this.notes = notes;
    this.timer = timer;
    this.firing = firing;
  }

  synchronized void resume() throws IOException {
    SoundNotes.Reader<Armed> reader =
        note -> Decoder.whole(note.toByteArray(), "armed waking", Armed::read);
    new SoundNotes<>("armed", notes, reader).all().forEach(this::schedule);
  }

  /** The delay starts again if it is armed already, since the sender is still trying. */
  synchronized void arm(UserId sender, Wake.Armed told) throws IOException {
    MalformedException.requireAtMost(
        told.getUsersCount(), Limits.MEMBERS, "the number of people to wake");
    Send send = new Send(sender, Protos.hash(told.getSend()));
    Armed armed =
        new Armed(
            send,
            told.getUsersList().stream().distinct().map(UserId::new).toList(),
            Stream.of(told.getRole()).filter(it -> !it.isEmpty()).map(UserId::new).toList(),
            told.getAlert());
    long others =
        waiting.keySet().stream()
            .filter(it -> it.sender.equals(sender) && !it.equals(send))
            .count();
    if (settled.getIfPresent(send) == null && others < Summoner.OPEN_PER_CALLER) {
      notes.put(keyOf(send), Protos.bytes(armed.encode()));
      schedule(armed);
    }
  }

  synchronized void disarm(Send send) throws IOException {
    settled.put(send, true);
    forget(send);
  }

  private void schedule(Armed armed) {
    cancelTimer(armed.send);
    waiting.put(
        armed.send, timer.schedule(() -> onDue(armed), DELAY.toMillis(), TimeUnit.MILLISECONDS));
  }

  private synchronized void onDue(Armed armed) {
    try {
      if (waiting.containsKey(armed.send)) {
        firing.fire(armed);
        forget(armed.send);
      }
    } catch (IOException e) {
      LOG.warn("Those whom {} called will be woken again after a restart", armed.send.sender, e);
    }
  }

  private void forget(Send send) throws IOException {
    cancelTimer(send);
    notes.remove(keyOf(send));
  }

  private void cancelTimer(Send send) {
    Future<?> due = waiting.remove(send);
    if (due != null) {
      due.cancel(false);
    }
  }

  private static Hash keyOf(Send send) {
    return Hash.digest(send.encode().toBytes());
  }
}

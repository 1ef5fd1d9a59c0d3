package org.chainmail.relay.gateway;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.chainmail.relay.peer.Resume;
import org.chainmail.relay.peer.Resumed;

/**
 * The syncs that wait to go to one shard together. One request is under way at a time, and the next
 * takes all who came meanwhile. So a crowd of any size costs the leader a few requests, and never a
 * queue. Not thread-safe.
 *
 * @param <S> a sync
 */
final class Resumptions<S> {
  private static final int MOST_A_REQUEST = 2048;

  /** A crowd's syncs come over some tens of milliseconds. */
  static final long GAP_NANOS = 10_000_000;

  private static final long AFTER_REFUSAL_NANOS = 100_000_000;

  private record Waiting<S>(Resume.Device device, S sync) {}

  /** Those who lack nothing once they have the answer's pushes, and those who must ask in full. */
  record Answered<S>(List<S> resumed, List<S> unknown) {}

  /** By session. */
  private final SequencedMap<Long, Waiting<S>> waiting = new LinkedHashMap<>();

  private final List<Waiting<S>> asked = new ArrayList<>();
  private long ticket;
  private long notBeforeNanos;

  /** The first ticket is random, so that an answer from before a restart fits no request. */
  Resumptions(long firstTicket, long nowNanos) {
    ticket = firstTicket;
    notBeforeNanos = nowNanos;
  }

  /** It takes the place of an earlier one of that session that still waits. */
  void add(Resume.Device device, S sync) {
    waiting.put(device.getSession(), new Waiting<>(device, sync));
  }

  void remove(long session) {
    waiting.remove(session);
  }

  /** How long until {@link #next} gives a request, unless an answer or a sync must come first. */
  OptionalLong waitNanos(long nowNanos) {
    return asked.isEmpty() && !waiting.isEmpty()
        ? OptionalLong.of(Math.max(0, notBeforeNanos - nowNanos))
        : OptionalLong.empty();
  }

  Resume next(long nowNanos) {
    Resume.Builder request = Resume.newBuilder().setTicket(++ticket);
    while (!waiting.isEmpty() && asked.size() < MOST_A_REQUEST) {
      asked.add(waiting.pollFirstEntry().getValue());
      request.addDevices(asked.getLast().device);
    }
    notBeforeNanos = nowNanos + GAP_NANOS;
    return request.build();
  }

  /** Empty for the answer to a request that has been given up. */
  Optional<Answered<S>> onAnswer(Resumed answer, long nowNanos) {
    if (answer.getTicket() != ticket || asked.isEmpty()) {
      return Optional.empty();
    }
    Answered<S> answered = new Answered<>(new ArrayList<>(), new ArrayList<>());
    int unknown = 0;
    for (int place = 0; place < answer.getAnswered(); place++) {
      boolean isUnknown = unknown < answer.getUnknownCount() && answer.getUnknown(unknown) == place;
      unknown += isUnknown ? 1 : 0;
      (isUnknown ? answered.unknown : answered.resumed).add(asked.get(place).sync);
    }
    asked.subList(0, answer.getAnswered()).clear();
    askAgain();
    if (answer.getAnswered() == 0) {
      notBeforeNanos = nowNanos + AFTER_REFUSAL_NANOS;
    }
    return Optional.of(answered);
  }

  /** What is under way will not be answered, and goes first next time. */
  void askAgain() {
    for (Waiting<S> each : asked.reversed()) {
      long session = each.device.getSession();
      waiting.putFirst(session, waiting.getOrDefault(session, each));
    }
    asked.clear();
  }
}

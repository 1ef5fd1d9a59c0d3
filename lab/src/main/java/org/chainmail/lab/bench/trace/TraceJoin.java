package org.chainmail.lab.bench.trace;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.cluster.trace.Journey;
import org.chainmail.cluster.trace.NodeStamps;
import org.chainmail.cluster.trace.NodeStamps.Stamp;
import org.chainmail.cluster.trace.Passage;
import org.chainmail.lab.bench.control.DeviceTraces;
import org.chainmail.lab.bench.control.TracedAttempt;
import org.chainmail.lab.bench.control.TracedDelivery;
import org.chainmail.lab.bench.control.TracedSend;
import org.chainmail.relay.trace.Step;
import org.jspecify.annotations.Nullable;

/** Joins what senders, nodes and recipients noted of the same entries. */
public final class TraceJoin {
  private record Attempt(String worker, TracedAttempt times) {}

  private final Map<String, DeviceTraces> byWorker;
  private final Map<Long, Journey> journeys;
  private final long zeroMicros;
  private final Map<Long, Attempt> attempts = new HashMap<>();
  private final Map<Integer, TracedSend> sends = new HashMap<>();
  private final long usualLastHopMicros;

  /** {@code zeroMicros} is the run's time 0 on the clock of the stamps. */
  public TraceJoin(Map<String, DeviceTraces> byWorker, List<NodeStamps> nodes, long zeroMicros) {
    this.byWorker = byWorker;
    SetMultimap<Long, Integer> recipients = HashMultimap.create();
    for (DeviceTraces traces : byWorker.values()) {
      traces.getDeliveriesList().forEach(it -> recipients.put(it.getKey(), it.getRecipient()));
    }
    journeys =
        Journey.join(
            nodes,
            stamp ->
                stamp.step() == Step.WRITTEN
                    ? recipients.containsEntry(stamp.key(), stamp.recipient())
                    : recipients.containsKey(stamp.key()));
    this.zeroMicros = zeroMicros;
    List<Long> lastHops = new ArrayList<>();
    byWorker.forEach(
        (worker, traces) -> {
          traces.getSendsList().forEach(send -> sends.put(send.getNumber(), send));
          for (TracedAttempt attempt : traces.getAttemptsList()) {
            attempts.putIfAbsent(attempt.getKey(), new Attempt(worker, attempt));
          }
          for (TracedDelivery delivery : traces.getDeliveriesList()) {
            Stamp write = writeOf(delivery);
            if (write != null) {
              lastHops.add(zeroMicros + delivery.getRead() - write.micros());
            }
          }
        });
    lastHops.sort(null);
    usualLastHopMicros = lastHops.isEmpty() ? 0 : lastHops.get(lastHops.size() / 2);
  }

  /** The quickest first. Each adds up to just what the headline counts for that delivery. */
  public List<Sampled> deliveries() {
    List<Sampled> all = new ArrayList<>();
    byWorker.forEach(
        (worker, traces) -> {
          for (TracedDelivery delivery : traces.getDeliveriesList()) {
            Attempt attempt = attempts.get(delivery.getKey());
            TracedSend send = sends.get(delivery.getSend());
            if (attempt != null && send != null) {
              Passage passage = follow(send, attempt, delivery, worker);
              int lostRaces = Math.max(0, send.getSignatures() - 1);
              all.add(new Sampled(delivery.getScheduled(), passage, lostRaces));
            }
          }
        });
    all.sort(Comparator.comparingLong(Sampled::micros));
    return all;
  }

  private Passage follow(TracedSend send, Attempt attempt, TracedDelivery delivery, String to) {
    long shown = zeroMicros + Math.max(delivery.getScheduled(), delivery.getShown());
    long read = before(shown, delivery.getRead());
    TracedAttempt left = attempt.times;
    String from = attempt.worker;
    Passage passage =
        new Passage(from, zeroMicros + delivery.getScheduled())
            .then(
                Stages.LATE_START,
                from,
                before(read, Math.min(send.getBegun(), left.getFirstLeft())))
            .then(Stages.SEALING, from, before(read, left.getFirstLeft()))
            .then(Stages.RACES, from, before(read, left.getLeft() - left.getHeldUp()))
            .then(Stages.LATE_RACE, from, before(read, left.getLeft()))
            .then(Stages.UPLINK, from, before(read, Math.min(left.getDue(), left.getSent())))
            .then(Stages.LATE_WRITE, from, before(read, left.getSent()));
    Stamp write = writeOf(delivery);
    Journey journey = journeys.get(delivery.getKey());
    if (journey != null) {
      journey.extend(passage, write, read);
    }
    // Bytes that came while the generator's thread was away had still crossed the network.
    long came =
        Math.max(zeroMicros + delivery.getBusySince(), passage.endMicros() + usualLastHopMicros);
    return passage
        .then(write == null ? Journey.RECOVERY : Stages.TO_RECIPIENT, to, Math.min(read, came))
        .then(Stages.LATE_READ, to, read)
        .then(Stages.DOWNLINK, to, before(shown, Math.min(delivery.getDue(), delivery.getHanded())))
        .then(Stages.LATE_TURN, to, before(shown, delivery.getHanded()))
        .then(Stages.SHOWING, to, shown);
  }

  /** A time of the run, on the stamps' clock and no later than an end. */
  private long before(long endMicros, long runMicros) {
    return Math.min(endMicros, zeroMicros + runMicros);
  }

  private @Nullable Stamp writeOf(TracedDelivery delivery) {
    Journey journey = journeys.get(delivery.getKey());
    return journey == null ? null : journey.writeTo(delivery.getRecipient());
  }
}

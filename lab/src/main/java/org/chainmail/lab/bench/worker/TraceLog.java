package org.chainmail.lab.bench.worker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.chainmail.frames.push.ShortForms;
import org.chainmail.lab.bench.control.DeviceTraces;
import org.chainmail.lab.bench.control.TracedAttempt;
import org.chainmail.lab.bench.control.TracedDelivery;
import org.chainmail.lab.bench.control.TracedSend;
import org.chainmail.lab.bench.preload.Cast;

/** What this worker's devices have noted of the sampled messages. Thread-safe. */
final class TraceLog {
  private record Copy(int send, int device) {}

  private final DeviceTraces.Builder traces = DeviceTraces.newBuilder();
  private final Map<Copy, TracedDelivery> shown = new HashMap<>();

  synchronized void add(TracedSend send) {
    traces.addSends(send);
  }

  synchronized void add(TracedAttempt attempt) {
    traces.addAttempts(attempt);
  }

  synchronized void add(int device, TracedDelivery delivery) {
    shown.put(new Copy(delivery.getSend(), device), delivery);
  }

  /** Keeps the deliveries that the judge counts, with the times that it counts. */
  synchronized DeviceTraces finish(Judge judge, Cast cast) {
    Set<Integer> sends = new HashSet<>();
    shown.keySet().forEach(copy -> sends.add(copy.send));
    judge.forEachHeadlineDelivery(
        sends::contains,
        (send, device, atMicros, tookMicros) -> {
          TracedDelivery delivery = shown.get(new Copy(send, device));
          if (delivery != null) {
            traces.addDeliveries(
                delivery.toBuilder()
                    .setRecipient((int) ShortForms.printOf(cast.certificate(device).encode()))
                    .setScheduled(atMicros)
                    .setShown(atMicros + tookMicros));
          }
        });
    return traces.build();
  }
}

package org.chainmail.device.receiving;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Arrival;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * When a conversation's messages reached this device, for those whose time of writing says
 * otherwise. A message that arrives on time needs no record, so the usual delivery writes nothing.
 * Good for one step.
 */
public final class ArrivalTimes {
  private static final String NOTE = "arrivals/";
  private static final int MOST_STRETCHES = 256;
  private static final long SAME_MOMENT_MILLIS = 30_000;

  private record Stretch(long from, long through, Arrival arrival) {
    void write(Encoder out) {
      out.u64(from).u64(through).u64(arrival.atMillis()).bool(arrival.awaited());
    }

    static Stretch read(Decoder in) {
      return new Stretch(in.u64(), in.u64(), new Arrival(in.u64(), in.bool()));
    }
  }

  private final ConversationState state;

  private @Nullable List<Stretch> stretches;
  private boolean changed;

  public ArrivalTimes(ConversationState state) {
    this.state = state;
  }

  public Optional<Arrival> of(long index) {
    return stretches().reversed().stream()
        .filter(stretch -> stretch.from <= index && index <= stretch.through)
        .findFirst()
        .map(Stretch::arrival);
  }

  /** False also if its record may have been dropped, to make room. */
  boolean neededNoRecord(long index) {
    List<Stretch> all = stretches();
    return of(index).isEmpty() && (all.size() < MOST_STRETCHES || index > all.getFirst().through);
  }

  /** In the order of the chain. */
  public void add(long from, long through, Arrival arrival) {
    List<Stretch> all = stretches();
    Stretch last = all.isEmpty() ? null : all.getLast();
    if (last != null
        && last.arrival.awaited() == arrival.awaited()
        && Math.abs(arrival.atMillis() - last.arrival.atMillis()) < SAME_MOMENT_MILLIS) {
      all.set(all.size() - 1, new Stretch(last.from, through, last.arrival));
    } else {
      all.add(new Stretch(from, through, arrival));
    }
    if (all.size() > MOST_STRETCHES) {
      all.removeFirst();
    }
    changed = true;
  }

  public void save() {
    if (changed) {
      state
          .store()
          .putNote(NOTE + state.id(), new Encoder().list(stretches(), Stretch::write).toBytes());
    }
  }

  private List<Stretch> stretches() {
    if (stretches == null) {
      stretches =
          new ArrayList<>(
              state
                  .store()
                  .note(NOTE + state.id(), in -> in.list(Stretch::read))
                  .orElse(List.of()));
    }
    return stretches;
  }
}

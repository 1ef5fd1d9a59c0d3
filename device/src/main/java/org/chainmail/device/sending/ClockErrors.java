package org.chainmail.device.sending;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.client.SendId;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * How wrong the device's clock was when each pending send was written, for a later process, whose
 * clock may have been set since. The error seldom changes, so the usual send writes nothing here.
 *
 * @param latest that of every send which is not listed. Empty if the device could not tell
 */
record ClockErrors(Optional<Long> latest, List<Earlier> earlier) {
  private static final String NOTE = "clock-errors";

  private static final long NEGLIGIBLE_MILLIS = 1000;

  /** The sends that were still pending when the error changed. */
  record Earlier(Optional<Long> error, List<SendId> sends) {
    static Earlier read(Decoder in) {
      return new Earlier(readError(in), in.list(id -> SendId.startOf(id.raw(SendId.BYTES))));
    }

    void write(Encoder out) {
      writeError(error, out).list(sends, SendId::write);
    }
  }

  /** Before a new send is stored. */
  static void onWriting(Optional<Long> error, DeviceStore store) {
    ClockErrors known = in(store);
    if (error.isPresent() == known.latest.isPresent()
        && Math.abs(error.orElse(0L) - known.latest.orElse(0L)) <= NEGLIGIBLE_MILLIS) {
      return;
    }
    Set<SendId> unlisted =
        store.withPendingSends().stream()
            .flatMap(id -> store.pending(id, Integer.MAX_VALUE).stream())
            .map(Outgoing::id)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    List<Earlier> kept = new ArrayList<>();
    for (Earlier each : known.earlier) {
      kept.add(new Earlier(each.error, each.sends.stream().filter(unlisted::contains).toList()));
      each.sends.forEach(unlisted::remove);
    }
    kept.add(new Earlier(known.latest, List.copyOf(unlisted)));
    kept.removeIf(each -> each.sends.isEmpty());
    store.putNote(NOTE, writeError(error, new Encoder()).list(kept, Earlier::write).toBytes());
  }

  static Optional<Long> at(SendId send, DeviceStore store) {
    return in(store).of(send);
  }

  private Optional<Long> of(SendId send) {
    return earlier.stream()
        .filter(each -> each.sends.contains(send))
        .map(Earlier::error)
        .findAny()
        .orElse(latest);
  }

  private static ClockErrors in(DeviceStore store) {
    return store
        .note(NOTE, in -> new ClockErrors(readError(in), in.list(Earlier::read)))
        .orElse(new ClockErrors(Optional.empty(), List.of()));
  }

  private static Optional<Long> readError(Decoder in) {
    return in.optional(signed -> signed.bool() ? -signed.u64() : signed.u64());
  }

  private static Encoder writeError(Optional<Long> error, Encoder out) {
    return out.optional(error, (millis, to) -> to.bool(millis < 0).u64(Math.abs(millis)));
  }
}

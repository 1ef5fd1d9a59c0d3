package org.chainmail.device.queue;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Encoder;

/** Which of a device's processes still look after the requests that they gave. */
public final class Givers {
  private static final String NOTE = "request-givers";
  private static final long BEAT_MILLIS = 1000;
  private static final long FORGOTTEN_MILLIS = 60_000;

  private record Beat(long giver, long wallMillis) {}

  private final Steps steps;
  private final DeviceStore store;
  private long self;

  public Givers(Steps steps, DeviceStore store) {
    this.steps = steps;
    this.store = store;
  }

  public long self() {
    self = self == 0 ? steps.secrets().nextLong() | 1 : self;
    return self;
  }

  /** For as long as this process has a request in the queue. */
  public void beat() {
    if (store.isShared() && isSilent(self(), BEAT_MILLIS)) {
      List<Beat> beats = others();
      beats.add(new Beat(self, steps.wallMillis()));
      save(beats);
    }
  }

  /** So that nobody waits for this process once it has ended. */
  public void leave() {
    if (self != 0 && !isSilent(self, FORGOTTEN_MILLIS)) {
      save(others());
    }
  }

  public boolean isSilent(long giver, long millis) {
    return stored().stream().noneMatch(it -> it.giver == giver && isWithin(it, millis));
  }

  private boolean isWithin(Beat beat, long millis) {
    return Math.abs(steps.wallMillis() - beat.wallMillis) < millis;
  }

  private List<Beat> others() {
    List<Beat> beats = new ArrayList<>(stored());
    beats.removeIf(it -> it.giver == self || !isWithin(it, FORGOTTEN_MILLIS));
    return beats;
  }

  private List<Beat> stored() {
    return store.note(NOTE, in -> in.list(it -> new Beat(it.i64(), it.i64()))).orElse(List.of());
  }

  private void save(List<Beat> beats) {
    store.putNote(
        NOTE,
        new Encoder().list(beats, (it, out) -> out.u64(it.giver).u64(it.wallMillis)).toBytes());
  }
}

package org.chainmail.cli;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.chainmail.client.Arrival;
import org.chainmail.client.Device;
import org.chainmail.device.Attention;

/** Keeps a pipe's request that waited from undoing a later change of its user's duty, or mutes. */
final class LaterAttention {
  private final Device device;
  private final ToLongFunction<Attention> serial;
  private final String what;

  /** The newest record that this pipe made. */
  private long own;

  /** The newest that it did not, which one of its own may have replaced. */
  private long others;

  /** A change of its own that had no answer may yet land, and look like another's. */
  private boolean isUnsure;

  private LaterAttention(Device device, ToLongFunction<Attention> serial, String what) {
    this.device = device;
    this.serial = serial;
    this.what = what;
  }

  static LaterAttention ofDuty(Device device) {
    return new LaterAttention(device, Attention::dutySerial, "time off duty");
  }

  static LaterAttention ofMutes(Device device) {
    return new LaterAttention(device, Attention::mutesSerial, "list of mutes");
  }

  /** For any thread. */
  long held() {
    return device.thread().call(core -> serial.applyAsLong(core.attention())).join();
  }

  /**
   * At the request's turn.
   *
   * @param isSoAlready whether the change would leave things as they are
   */
  void change(
      DeviceAction action,
      PipeInput.Line line,
      boolean silences,
      boolean isSoAlready,
      Supplier<CompletableFuture<Void>> change)
      throws InterruptedException, ExecutionException {
    long now = held();
    if (now != own) {
      others = now;
    }
    if (!isSoAlready && (silences || !isUnsure) && isOvertaken(line)) {
      throw new CommandFailure(
          "This user's %s was changed while this request waited. Nothing was done."
              .formatted(what));
    }
    isUnsure = true;
    action.await(change.get());
    isUnsure = false;
    own = held();
  }

  /** A device that was behind learns of old records too, which their dates tell apart. */
  private boolean isOvertaken(PipeInput.Line line) {
    if (!line.came().hasWaited() || others <= line.then().attention()) {
      return false;
    }
    long nowMillis = device.thread().call(core -> core.time().hospitalMillis()).join();
    return others > nowMillis - line.came().age().toMillis() - Arrival.TOLERANCE_MILLIS;
  }
}

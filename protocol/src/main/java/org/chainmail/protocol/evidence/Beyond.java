package org.chainmail.protocol.evidence;

import java.util.List;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * What entries outside an extract's range do to the messages in it, on its exporter's word.
 *
 * @param lacksEntries whether the exporter knew of later entries that it could not read
 */
public record Beyond(
    boolean lacksEntries, List<Withdrawal> withdrawals, List<Completion> completions) {
  public static final Beyond NOTHING = new Beyond(false, List.of(), List.of());

  /** The message at {@code index} was withdrawn by the one at {@code by}, in some part. */
  public record Withdrawal(long index, long by, long atMillis) {}

  /** A payload with all that members read in a message except its words. */
  public record Completion(long index, String type, byte[] bytes) {}

  Encoder write(Encoder out) {
    return out.bool(lacksEntries)
        .list(withdrawals, (it, o) -> o.u64(it.index).u64(it.by).u64(it.atMillis))
        .list(completions, (it, o) -> o.u64(it.index).name(it.type).blob(it.bytes));
  }

  static Beyond read(Decoder in) {
    return new Beyond(
        in.bool(),
        in.list(it -> new Withdrawal(it.u64(), it.u64(), it.u64())),
        in.list(it -> new Completion(it.u64(), it.name(), it.blob())));
  }
}

package org.chainmail.connectors.hl7;

import java.util.Comparator;
import java.util.List;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/**
 * What the device keeps of one order's report. It has no word of it, since no erasure would reach
 * that.
 *
 * @param message the HL7 message that it came in
 * @param arrival counts an order's reports from 1, as they first came. 0 if release 0.5.0 posted it
 */
record Report(Hash id, Hash message, int arrival, Facts facts) {
  /** As far as the laboratory says. */
  static final Comparator<Report> BY_TIME =
      Comparator.<Report>comparingLong(it -> it.facts.reportedMillis)
          .thenComparingLong(it -> it.isImported() ? 0 : it.facts.sentMillis);

  static final Comparator<Report> OLDEST_FIRST =
      BY_TIME.thenComparingInt(Report::arrival).thenComparing(Report::id);

  /**
   * A report without results has one that stands for its heading.
   *
   * @param sentMillis if release 0.5.0 posted it, when it did
   */
  record Facts(
      Order order,
      long reportedMillis,
      long sentMillis,
      boolean corrected,
      boolean preliminary,
      List<Result> results) {
    /** Whether it says that there is an earlier report, which no longer holds. */
    boolean revises() {
      return corrected || cancels();
    }

    boolean cancels() {
      return results.stream().anyMatch(it -> it.effect() == Result.Effect.CANCELS_THE_ORDER);
    }
  }

  boolean isImported() {
    return arrival == 0;
  }

  static Report read(Decoder in) {
    return new Report(
        in.hash(),
        in.hash(),
        in.u32(),
        new Facts(Order.read(in), in.u64(), in.u64(), in.bool(), in.bool(), in.list(Result::read)));
  }

  void write(Encoder out) {
    facts.order.write(out.hash(id).hash(message).u32(arrival));
    out.u64(facts.reportedMillis)
        .u64(facts.sentMillis)
        .bool(facts.corrected)
        .bool(facts.preliminary)
        .list(facts.results, Result::write);
  }
}

package org.chainmail.connectors.hl7;

import java.util.Optional;
import org.chainmail.client.content.ReportLabel;
import org.chainmail.client.content.ReportLabel.Status;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/**
 * What the device keeps of one order's report. It has no word of it, since no erasure would reach
 * that.
 *
 * @param message the HL7 message that it came in
 * @param label empty if release 0.6.0 noted it
 */
record Report(Hash id, Hash message, Order order, Optional<ReportLabel> label) {
  /** Where release 0.6.0 counted an order's reports. */
  private static final int HAS_A_LABEL = Integer.MAX_VALUE;

  static Hash idOf(Hash message, int number) {
    return Names.hashOf(message, number);
  }

  /** One number often covers several tests, whose final reports say nothing of each other. */
  boolean bearsOn(Report other) {
    return order.followsUp(other.order)
        || other.order.followsUp(order)
        || (order.isNumberedAs(other.order)
            && !(isFinal() && other.isFinal() && order.isAnotherPartThan(other.order)));
  }

  private boolean isFinal() {
    return label
        .filter(it -> it.status() == Status.FINAL || it.status() == Status.UNSTATED)
        .isPresent();
  }

  static Report read(Decoder in) {
    Hash id = in.hash();
    Hash message = in.hash();
    boolean hasLabel = in.u32() == HAS_A_LABEL;
    Order order = Order.read(in);
    Optional<ReportLabel> label = hasLabel ? Optional.of(ReportLabel.read(in)) : Optional.empty();
    in.skipRest();
    return new Report(id, message, order, label);
  }

  void write(Encoder out) {
    order.write(out.hash(id).hash(message).u32(HAS_A_LABEL));
    label.orElseThrow().write(out);
  }
}

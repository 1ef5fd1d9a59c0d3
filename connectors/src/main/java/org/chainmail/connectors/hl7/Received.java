package org.chainmail.connectors.hl7;

import java.util.List;
import org.chainmail.client.content.ReportLabel;

/**
 * One order's report, as it was read from a message.
 *
 * @param fingerprint the same whenever it is sent again, as its text is not. Control ids are stored
 *     with a digest of it, so it must not change with the release either
 * @param oldValues how release 0.5.0 would have put the values
 */
record Received(
    String ward,
    Order order,
    String text,
    boolean critical,
    String fingerprint,
    List<String> oldValues) {
  ReportLabel label() {
    return Heading.of(text).label();
  }
}

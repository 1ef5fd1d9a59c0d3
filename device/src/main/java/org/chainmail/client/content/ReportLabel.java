package org.chainmail.client.content;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;

/**
 * A laboratory's own status and time for one report.
 *
 * @param time such as "2027-01-08 10:40", perhaps with an offset. Empty if it gave none
 */
public record ReportLabel(Status status, String time) {
  private static final Pattern TIME =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d( \\d\\d:\\d\\d)?( [+-]\\d{4})?)?");

  /** The order gives the codes of the encoding. */
  public enum Status {
    PRELIMINARY,
    UNSTATED,
    FINAL,
    CORRECTED,
    WITHDRAWN,
    CANCELLED;

    /** Whether it says that something which was reported no longer holds. */
    public boolean revises() {
      return compareTo(CORRECTED) >= 0;
    }
  }

  public ReportLabel {
    if (!isATime(time)) {
      throw new MalformedException("a report's time is written as 2027-01-08 10:40");
    }
  }

  public static boolean isATime(String text) {
    return TIME.matcher(text).matches();
  }

  /** False unless both times have the same precision and offset. */
  boolean isDatedBefore(ReportLabel other) {
    return shape().equals(other.shape()) && surely().compareTo(other.surely()) < 0;
  }

  /**
   * With no offset, the zone is unknown. Wherever clocks go back, the times that come twice lie all
   * before 04:00 or all in one hour from 21:00, so those within such a span count as one.
   */
  private String surely() {
    return time.replaceFirst(" 0[0-3]:\\d\\d$", " 00:00")
        .replaceFirst(" (2[1-3]):\\d\\d$", " $1:00");
  }

  private String shape() {
    return time.replaceFirst("^[\\d-]+", "date").replaceFirst("\\d\\d:\\d\\d", "minute");
  }

  public static ReportLabel read(Decoder in) {
    return new ReportLabel(
        in.choice(List.of(Status.values())), in.optional(Decoder::name).orElse(""));
  }

  public void write(Encoder out) {
    out.u8(List.of(Status.values()).indexOf(status));
    out.optional(Optional.of(time).filter(it -> !it.isEmpty()), (it, _) -> out.name(it));
  }
}

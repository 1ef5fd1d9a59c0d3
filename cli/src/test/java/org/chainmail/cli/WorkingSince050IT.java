package org.chainmail.cli;

import java.time.Instant;
import org.junit.jupiter.api.Tag;

@Tag("release")
class WorkingSince050IT extends WorkingHospital {
  WorkingSince050IT() {
    super("0.5.0", 17_240, Instant.parse("2027-01-10T08:21:00Z"));
  }

  /** That release wrote it under no patient, so it is refused once the tag has landed. */
  @Override
  boolean sendBehindTheTagLands() {
    return false;
  }
}

package org.chainmail.cli;

import java.time.Instant;
import org.junit.jupiter.api.Tag;

@Tag("release")
class WorkingSince060IT extends WorkingHospital {
  WorkingSince060IT() {
    super("0.6.0", 17_200, Instant.parse("2027-01-10T08:19:00Z"));
  }
}

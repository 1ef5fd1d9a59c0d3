package org.chainmail.cli;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** It was recorded on ports of its own, so that it can run beside {@link UpgradeIT}. */
@Tag("release")
class UpgradeFrom060IT extends RecordedHospital {
  private static final int RECORDED_FIRST_PORT = 17_100;

  @Test
  void aRestoredHospitalOpensWhole() throws IOException {
    everythingIsShownAsBeforeAndCarriesOn("0.6.0", RECORDED_FIRST_PORT);
  }
}

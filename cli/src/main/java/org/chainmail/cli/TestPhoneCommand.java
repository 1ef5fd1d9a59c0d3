package org.chainmail.cli;

import java.time.Duration;
import org.chainmail.client.Device;
import org.chainmail.client.people.PhoneTest;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import picocli.CommandLine.Command;

@Command(name = "test-phone", description = "Ring your own phones, as an urgent message would.")
final class TestPhoneCommand extends DeviceAction {
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(2);
  private static final int LOOKS = 30;

  @Override
  int run(Device device) throws Exception {
    awaitConnection(device);
    PhoneTest test = await(device.testPhone());
    if (!test.isOver()) {
      tell(test.describe());
    }
    for (int i = 0; i < LOOKS && !test.isOver(); i++) {
      Thread.sleep(LOOK_AGAIN);
      test = await(device.phoneTest());
    }
    print(
        test.isOver() ? test.describe() : "The push service has not answered for a minute.",
        new JsonObject()
            .put("phones", test.phones())
            .put("taken", test.taken())
            .put("failed", test.failed()));
    return test.hasPassed() ? Exit.DONE : Exit.PENDING;
  }
}

package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class FastClockTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void aClockThatWasAMonthFastDoesNotMakeAnIdPostAgain(@TempDir Path home) throws IOException {
    DeviceFolder.create(home, hospital.enrol("ann"));
    SendOptions once = SendOptions.DEFAULT.withId(SendId.random());
    ConversationId ward;
    try (Device ann = Device.open(home)) {
      ward = found(ann).id();
      saved(ann.conversation(ward).send("give dose", once));
    }
    try (Device ann = Device.at(home).clock(() -> Instant.now().plus(Duration.ofDays(31))).open()) {
      saved(ann.conversation(ward).send("obs"));
    }

    Device ann = hospital.open(Device.at(home));
    saved(ann.conversation(ward).send("give dose", once));

    assertThat(texts(ann, ann.conversation(ward)))
        .as("what one id has posted")
        .containsOnlyOnce("give dose");
  }
}

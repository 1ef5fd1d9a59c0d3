package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Extension;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.Level;
import org.junit.jupiter.api.Test;

class ExtensionsByLevelTest extends SimulatedWard {
  private static final Extension TAG = Extension.of("org.example.tag", new byte[] {4});

  ExtensionsByLevelTest() {
    super(1, Level.ONE);
  }

  @Test
  void noneLeavesAtLevelOneEvenBehindAPlainMessage() {
    SendId tagged =
        ask(
            doctor,
            it -> {
              send(it, Content.of("before"));
              return send(it, Content.of("tagged").with(TAG));
            });
    send(doctor, "after");

    assertThat(ask(doctor, it -> it.outcome(tagged)).orElseThrow())
        .isEqualTo(new Outcome.Refused(Refusal.LEVEL_TOO_LOW));
    assertThat(messagesOn(nurse))
        .map(it -> it.text().orElseThrow())
        .containsExactly("before", "after");
  }

  @Test
  void oneGoesFromADeviceThatHadYetToHearOfLevelTwo() {
    doctor.run(DeviceCore::suspend);
    settle();
    site.authority().raiseLevel(Level.TWO);
    Content tagged = Content.of("tagged").with(TAG);
    ask(doctor, it -> send(it, tagged));

    doctor.run(DeviceCore::resume);
    settle();

    assertThat(messagesOn(nurse)).map(it -> it.content().orElseThrow()).containsExactly(tagged);
  }

  private SendId send(DeviceCore device, Content content) {
    return device
        .conversation(ward)
        .send(content.toPayload(), SendOptions.DEFAULT, SendWatcher.NONE);
  }
}

package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Trouble;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Extension;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.junit.jupiter.api.Test;

/** Nothing of level 2 lands while release 0.4.0 may have to read it. */
class FormsByLevelTest extends RestorableWard {
  private static final Extension TAG = Extension.of("org.example.tag", new byte[] {4});

  FormsByLevelTest() {
    super(1, Level.ONE);
  }

  @Test
  void noExtensionLeavesAtLevelOneEvenBehindAPlainMessage() {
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
  void anExtensionGoesFromADeviceThatHadYetToHearOfLevelTwo() {
    doctor.run(DeviceCore::suspend);
    settle();
    site.authority().raiseLevel(Level.TWO);
    Content tagged = Content.of("tagged").with(TAG);
    ask(doctor, it -> send(it, tagged));

    doctor.run(DeviceCore::resume);
    settle();

    assertThat(messagesOn(nurse)).map(it -> it.content().orElseThrow()).containsExactly(tagged);
  }

  @Test
  void aModifiedMemberLandsNoEntryOfLevelTwoUntilThen() {
    restoreAndGoOn();
    ConversationId part = partsOn(nurse).getLast();
    ModifiedDevice modified =
        new ModifiedDevice(site, doctor.signer(), site.relay().addresses().getFirst());
    settle();
    ChainState before = nurse.view(part).orElseThrow().chain();
    Control marked =
        new Control.Rename(Hash.ZERO, 0, new byte[0])
            .marked(Optional.of(new Control.CatchUp(ward, 0)));

    ChainState after = modified.post(before, List.of(new Control.Voided(), marked));
    settle();
    assertThat(after.head().index()).isEqualTo(before.head().index() + 2);
    assertThat(nurse.view(part).orElseThrow().head()).isEqualTo(before.head());

    site.authority().raiseLevel(Level.TWO);
    settle();
    ModifiedDevice again =
        new ModifiedDevice(site, doctor.signer(), site.relay().addresses().getFirst());
    settle();
    again.post(before, List.of(new Control.Voided(), marked));
    settle();
    assertThat(nurse.view(part).orElseThrow().head()).isEqualTo(after.head());
  }

  @Test
  void aDeviceThatWasAwayLearnsFromTheGatewayAloneThatItIsTooOld() {
    switchOff(nurse);
    nurse.install(Level.ONE);
    site.authority().raiseLevel(Level.TWO);
    settle();
    site.witnesses().forEach(witness -> witness.machine().kill());

    nurse.start();
    settle();

    assertThat(ask(nurse, DeviceCore::trouble).orElseThrow()).isEqualTo(Trouble.OUTDATED);
  }

  private SendId send(DeviceCore device, Content content) {
    return device
        .conversation(ward)
        .send(content.toPayload(), SendOptions.DEFAULT, SendWatcher.NONE);
  }
}

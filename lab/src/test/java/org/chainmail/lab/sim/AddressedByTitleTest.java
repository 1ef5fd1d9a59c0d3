package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** A send goes only into a conversation that still has the title that it was addressed to. */
class AddressedByTitleTest extends RestorableWard {
  AddressedByTitleTest() {
    super(1);
  }

  @Test
  void itIsRefusedThoughTheDeviceFetchedTheNewTitleBeforeItWasQueued() {
    rename();
    sendByTitle();

    assertThat(outcomes).containsExactly(new Outcome.Refused(Refusal.RENAMED));
    assertThat(texts()).isEmpty();
  }

  @Test
  void itIsRefusedInASuccessor() {
    nurse.run(DeviceCore::suspend);
    rename();
    sendByTitle();
    restoreAndResume();

    assertThat(outcomes).contains(new Outcome.Refused(Refusal.RENAMED));
    assertThat(texts()).containsExactly("we go on");
  }

  @Test
  void itGoesOnInASuccessorThatKeepsTheTitle() {
    nurse.run(DeviceCore::suspend);
    sendByTitle();
    restoreAndResume();

    assertThat(texts()).containsExactly("we go on", "insulin");
  }

  @Test
  void aSendByIdThatWaitsBesideItIsSaved() {
    nurse.run(DeviceCore::suspend);
    rename();
    sendByTitle();
    post(nurse, Content.of("stop the infusion"));
    nurse.run(DeviceCore::resume);
    settle();

    assertThat(texts()).containsExactly("stop the infusion");
  }

  @Test
  void aDeviceThatLacksTheKeyToANewTitleDoesNotGoByTheOldOne() {
    nurse.run(DeviceCore::suspend);
    change(doctor, new Control.Members(List.of(sister.user()), List.of()));
    rename();
    List<String> titles = new ArrayList<>();
    nurse.run(
        it -> {
          it.resume();
          it.conversation(ward).catchUp(Callback.of(now -> titles.add(now.title()), _ -> {}));
        });
    settle();

    assertThat(titles).singleElement().isIn("", "Gone");
  }

  private void restoreAndResume() {
    restoreAndGoOn();
    nurse.run(DeviceCore::resume);
    settle();
    settle();
  }

  private void rename() {
    doctor.run(it -> it.conversation(ward).rename("Gone", it.newSendId(), SendWatcher.NONE));
    settle();
  }

  private void sendByTitle() {
    SendWatcher watcher =
        new SendWatcher() {
          @Override
          public void onSettled(Outcome outcome) {
            outcomes.add(outcome);
          }
        };
    nurse.run(
        it ->
            it.conversation(ward)
                .requiring(new Condition.Titled("Ward 7"))
                .send(Payload.ofText("insulin"), PATIENT, watcher));
    settle();
  }

  private List<String> texts() {
    return held(doctor).stream().map(it -> words(it)).toList();
  }
}

package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.content.Content;
import org.chainmail.client.events.Event;
import org.chainmail.client.events.Position;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** A fork shuts nobody out of what came before the entry that it disputes. */
class BeforeAForkTest extends DisasterWard {
  @Test
  void aMemberWhoHearsOfItFirstStillReadsThatButNoProgramTakesItAsNews() {
    switchOff(nurse);
    post(sister, Content.of("give 10 mg"));
    fork(() -> beginSending(sister, "stop dose"));
    List<Message> news = new ArrayList<>();
    nurse.setLie(ServerRole.RELAY, _ -> List.of());
    nurse.start();
    nurse.run(
        core -> {
          core.conversation(ward).history().follow(0, news::add, news::add, () -> true);
          var _ =
              core.listen(
                  new DeviceListener() {
                    @Override
                    public void onMessage(Message message) {
                      news.add(message);
                    }
                  });
        });
    settle();
    assertThat(nurse.view(ward).orElseThrow().standing().isForked()).isTrue();

    nurse.setLie(ServerRole.RELAY, List::of);
    world.runFor(Duration.ofMinutes(1));

    assertThat(wordsOn(nurse)).containsExactly("give 10 mg");
    assertThat(news).isEmpty();
    Event.Batch events =
        await(nurse, (core, it) -> core.events().after(Position.START, 9, Duration.ZERO, it));
    assertThat(events.events()).map(Event::kind).containsExactly(Event.Kind.FORKED);
  }

  @Test
  void aNewDeviceGetsTheKeyFromItsUsersOwn() {
    post(sister, Content.of("give 10 mg"));
    fork(() -> beginSending(sister, "stop dose"));

    SimulatedDevice phone = enrol("nurse");
    settle();

    assertThat(wordsOn(phone)).contains("give 10 mg");
  }

  @Test
  void colleaguesGiveItOnlyToThoseWhoAreInTheSuccessor() {
    post(sister, Content.of("give 10 mg"));
    switchOff(nurse);
    fork(() -> beginSending(sister, "stop dose"));
    SimulatedDevice phone = enrol("nurse");
    settle();
    assertThat(wordsOn(phone)).isEmpty();

    sister.run(it -> it.conversation(ward).continueInSuccessor(it.newSendId(), noted()));
    world.runFor(Duration.ofMinutes(2));

    assertThat(wordsOn(phone)).contains("give 10 mg");
  }

  @Test
  void whoeverWasRemovedOnTheOtherBranchGetsNone() {
    post(sister, Content.of("give 10 mg"));
    switchOff(nurse);
    Control removal = new Control.Members(List.of(nurse.user()), List.of());
    fork(() -> sister.run(it -> it.conversation(ward).change(removal, it.newSendId(), noted())));
    doctor.run(it -> it.conversation(ward).continueInSuccessor(it.newSendId(), noted()));
    settle();

    SimulatedDevice phone = enrol("nurse");
    phone.reroute(_ -> Network.addressOf("twin"));
    world.runFor(Duration.ofMinutes(2));

    assertThat(phone.view(ward).orElseThrow().access().isMember(nurse.user())).isTrue();
    assertThat(phone.view(ward).orElseThrow().keyring().keys()).isEmpty();
  }

  private void fork(Runnable onSistersBranch) {
    relay.twin("twin").nodes().forEach(SimulatedNode::start);
    doctor.reroute(_ -> Network.addressOf("twin"));
    settle();
    onSistersBranch.run();
    beginSending(doctor, "give dose");
    world.runFor(Duration.ofSeconds(15));
  }
}

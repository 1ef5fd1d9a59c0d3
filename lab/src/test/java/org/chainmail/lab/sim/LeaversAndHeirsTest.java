package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

class LeaversAndHeirsTest extends DisasterWard {
  @Test
  void anUntitledGroupThatHasShrunkToTwoGetsAnHeir() {
    NewConversation plan = NewConversation.of("", List.of(doctor.user(), nurse.user()));
    sister.run(it -> it.found(plan, it.newSendId(), SendWatcher.NONE));
    settle();
    ConversationId group =
        sister.recorder().heardOf().stream().filter(it -> !it.equals(ward)).findAny().orElseThrow();
    Control removal = new Control.Members(List.of(nurse.user()), List.of());
    sister.run(it -> it.conversation(group).change(removal, it.newSendId(), SendWatcher.NONE));
    settle();

    switchOff(sister);
    sister.revoke();
    site.authority().recordDeparture(sister.user());
    settle();
    post(doctor, group, Content.of("anyone there?"), PATIENT);

    Summary after = summaryOn(doctor, group);
    assertThat(after.members()).containsOnlyKeys(doctor.user());
    assertThat(after.isAdmin(doctor.user())).isTrue();
  }

  @Test
  void aReturnerIsAddedThoughTheWardHadYetToDropThem() {
    assertAReturnerIsAdded(false);
  }

  @Test
  @KnownIssue(failsAt = "the addition")
  void soAreTheyAsAnAdmin() {
    assertAReturnerIsAdded(true);
  }

  private void assertAReturnerIsAdded(boolean admin) {
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false))));
    switchOff(doctor, nurse);
    nurse.revoke();
    site.authority().recordDeparture(nurse.user());
    enrol("nurse");
    // She hears of the departure, and the entry that would record it cannot land yet.
    relay.nodes().forEach(node -> node.machine().kill());
    settle();
    assertThat(sister.view(ward).orElseThrow().access().isMember(nurse.user())).isTrue();
    List<Control.Seat> seat = List.of(new Control.Seat(nurse.user(), admin));

    sister.run(it -> it.conversation(ward).changeMembers(List.of(), seat, it.newSendId(), noted()));
    relay.nodes().forEach(SimulatedNode::start);
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes.getFirst()).as("the addition").isInstanceOf(Outcome.Saved.class);
    assertThat(summaryOn(sister, ward).members()).containsKey(nurse.user());
  }
}

package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest(name = "was an admin: {0}, is to be one: {1}, by a copy of that: {2}")
  @CsvSource({"false, false, false", "false, true, false", "true, true, false", "true, true, true"})
  void aReturnerIsAddedThoughTheWardHadYetToDropThem(boolean was, boolean admin, boolean copied) {
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), was))));
    switchOff(doctor, nurse);
    nurse.revoke();
    site.authority().recordDeparture(nurse.user());
    enrol("nurse");
    // She hears of the departure, and the entry that would record it cannot land yet.
    relay.nodes().forEach(node -> node.machine().kill());
    settle();
    assertThat(sister.view(ward).orElseThrow().access().isMember(nurse.user())).isTrue();
    List<Control.Seat> seat = List.of(new Control.Seat(nurse.user(), admin));
    List<Control.Seat> meant =
        copied ? now(sister, it -> it.conversation(ward).withoutLapsedRights(seat)) : seat;

    sister.run(
        it -> it.conversation(ward).changeMembers(List.of(), meant, it.newSendId(), noted()));
    relay.nodes().forEach(SimulatedNode::start);
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes.getFirst()).as("the addition").isInstanceOf(Outcome.Saved.class);
    assertThat(summaryOn(sister, ward).members()).containsKey(nurse.user());
    assertThat(summaryOn(sister, ward).isAdmin(nurse.user())).isEqualTo(admin && !copied);
  }
}

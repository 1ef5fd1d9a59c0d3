package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.content.Content;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A newcomer's device queues sends under the ids of parts that it has yet to connect. */
class OrderAcrossIdsTest extends DisasterWard {
  @ParameterizedTest(name = "under the ids of parts {0}")
  @ValueSource(strings = {"01", "10", "0101", "012", "210", "021102"})
  void theyLandInTheOrderInWhichTheyWereQueued(String parts) {
    restoreAndGoOn();
    if (parts.contains("2")) {
      restoreAndGoOn();
    }
    SimulatedDevice agency = enrol("agency");
    switchOff(agency);
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), false))));
    List<ConversationId> ids = partsOn(sister);
    agency.setLie(ServerRole.RELAY, _ -> List.of());
    agency.start();
    List<String> queued = new ArrayList<>();
    for (int i = 0; i < parts.length(); i++) {
      queued.add("order " + i);
      post(agency, ids.get(parts.charAt(i) - '0'), Content.of(queued.getLast()), PATIENT);
    }

    agency.setLie(ServerRole.RELAY, List::of);
    agency.cutFrom(ServerRole.RELAY);
    world.runFor(Duration.ofMinutes(1));

    assertThat(wordsOn(doctor)).filteredOn(it -> it.startsWith("order")).isEqualTo(queued);
  }
}

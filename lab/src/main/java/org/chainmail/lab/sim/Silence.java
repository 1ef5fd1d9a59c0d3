package org.chainmail.lab.sim;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.client.store.View;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.devices.Question;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.protocol.ConversationId;

/** With nothing to do, devices fall silent. One that does not is polling, or going in circles. */
final class Silence {
  private static final Duration LISTENING = Duration.ofSeconds(40);
  private static final int MOST_TRIES = 8;

  private final SimulatedServers site;
  private final SimulatedStaff staff;

  Silence(SimulatedServers site, SimulatedStaff staff) {
    this.site = site;
    this.staff = staff;
  }

  void require() {
    Optional<Observation.Trouble> noise = listen();
    for (int i = 1; i < MOST_TRIES && noise.isPresent(); i++) {
      noise = listen();
    }
    noise.ifPresent(site.world()::record);
  }

  private Optional<Observation.Trouble> listen() {
    Map<SimulatedDevice, Integer> before = Maps.toMap(staff.unrevoked(), SimulatedDevice::requests);
    site.world().runFor(LISTENING);
    for (Map.Entry<SimulatedDevice, Integer> each : before.entrySet()) {
      SimulatedDevice device = each.getKey();
      Set<ConversationId> lacked = lostKeysOf(device);
      Set<String> wishers = wishersKnownTo(device);
      for (Question question : device.questionsSince(each.getValue())) {
        if (!question.renewsAWatch() && !seeksALostKey(question, lacked, wishers)) {
          return Optional.of(
              new Observation.Trouble(
                  site.world().millis(), device.name(), "it never falls idle: " + question));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * A device goes on asking for a key that a restore took, and its colleagues look up its user or
   * the revocations, since a holder of the key may yet return.
   *
   * @param lacked the conversations in which the asker lacks such a key
   * @param wishers the users whose devices lack one in a conversation of the asker's, and its role
   */
  static boolean seeksALostKey(Question question, Set<ConversationId> lacked, Set<String> wishers) {
    return switch (question.kind()) {
      case FETCH_KEYS, WANT_KEYS -> question.conversation().filter(lacked::contains).isPresent();
      case LOOKUP -> !wishers.isEmpty() && wishers.containsAll(question.users());
      default -> false;
    };
  }

  private Set<String> wishersKnownTo(SimulatedDevice asker) {
    Set<String> wishers = new HashSet<>();
    for (SimulatedDevice device : staff.unrevoked()) {
      for (ConversationId id : lostKeysOf(device)) {
        asker
            .view(id)
            .ifPresent(
                view -> {
                  wishers.add(device.user().name());
                  view.access().role().ifPresent(role -> wishers.add(role.name()));
                });
      }
    }
    return wishers;
  }

  private Set<ConversationId> lostKeysOf(SimulatedDevice device) {
    List<Integer> closed = site.relay().shards(true);
    return device.views().stream()
        .filter(view -> !view.keyring().unopened().isEmpty() && closed.contains(view.id().shard()))
        .map(View::id)
        .collect(Collectors.toSet());
  }
}

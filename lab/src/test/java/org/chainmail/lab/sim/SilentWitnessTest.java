package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.frames.Addresses;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.protocol.Encoder;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dating;
import org.chainmail.wire.witness.Notice;
import org.chainmail.witness.WitnessConfig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sister's witness, one of three, loses its power and so closes no connection. */
class SilentWitnessTest extends DisasterWard {
  private final List<Bulletin> bulletins = new ArrayList<>();
  private SimulatedDevice phone;
  private SimulatedWitness own;

  @BeforeEach
  void addAThirdWitness() {
    site.openDesk();
    site.addWitness().start();
    site.listWitnesses(site.witnesses());
    settle();
    phone = enrol("sister");
    world.runFor(Duration.ofMinutes(1));
    List<HostAndPort> all = Lists.transform(site.witnesses(), it -> Network.addressOf(it.name()));
    own = site.witnesses().get(all.indexOf(Addresses.rankedFor(phone.user(), all).getFirst()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000, WitnessConfig.DEFAULT_MAX_DEVICES})
  void anotherTellsItOfANewHeadWithinFifteenSeconds(int crowd) {
    cutPowerAfterABulletin(crowd);
    beginSending(doctor, "stop the heparin");
    world.runFor(Duration.ofSeconds(15));

    assertThat(bulletins)
        .flatMap(Bulletin::getNoticesList)
        .map(Notice::getIndex)
        .as("the heads that it was told of")
        .contains(doctor.view(ward).orElseThrow().head().index());
  }

  @Test
  void soAreAllTheDevicesOfAFullOne() {
    Set<SimulatedDevice> moved = new HashSet<>();
    List<SimulatedDevice> crowd = Stream.generate(() -> enrol("sister")).limit(12).toList();
    for (SimulatedDevice device : crowd) {
      putInACrowd(device, WitnessConfig.DEFAULT_MAX_DEVICES, _ -> moved.add(device));
    }
    settle();
    own.machine().cutPower();
    world.runFor(Duration.ofSeconds(1));
    moved.clear();
    world.runFor(Duration.ofSeconds(14));

    assertThat(moved).as("those that reached another in time").hasSameSizeAs(crowd);
  }

  @Test
  void whatItPledgedIntoTheSilenceItPledgesAgain() {
    switchOff(sister, doctor, nurse);
    cutPowerAfterABulletin(0);
    beginSending(phone, "stop the heparin");
    world.runFor(Duration.ofMinutes(1));
    switchOff(phone);
    phone.revoke();
    settle();
    doctor.start();
    settle();

    List<Dating> datings =
        await(
            doctor,
            (it, result) ->
                it.heads().datings(ward, Set.of(phone.certificate().id()), result::accept));
    assertThat(datings)
        .flatMap(Dating::getPledgedList)
        .contains(
            Protos.bytes(phone.view(ward).orElseThrow().head().write(new Encoder()).toBytes()));
  }

  private void cutPowerAfterABulletin(int crowd) {
    putInACrowd(phone, crowd, bulletins::add);
    world.runUntil(() -> !bulletins.isEmpty(), Duration.ofSeconds(6));
    own.machine().cutPower();
  }

  private static void putInACrowd(SimulatedDevice device, int size, Consumer<Bulletin> reader) {
    device.setLie(
        ServerRole.WITNESS,
        frame -> {
          Bulletin bulletin = assertDoesNotThrow(() -> Bulletin.parseFrom(frame));
          reader.accept(bulletin);
          return List.of(
              bulletin.toBuilder().setCrowded(size > 0).setDevices(size).build().toByteArray());
        });
  }
}

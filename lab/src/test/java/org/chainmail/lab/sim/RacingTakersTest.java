package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.chainmail.client.Message;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.device.host.Callback;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Several people, one of them on two devices, press at once while things fail. */
class RacingTakersTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("chainmail.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyoneIsToldTheFirstTakerInTheWardsOrderAndOnlySheIsToldThatItIsHers(int seed) {
    Random random = new Random(seed);
    AlertedWard ward = new AlertedWard(seed);
    SimulatedDevice locum = ward.enrol("locum");
    ward.add(locum);
    List<SimulatedDevice> phones =
        List.of(ward.sister, ward.doctor, ward.nurse, ward.enrol("nurse"), locum);
    Message alert = ward.alert("K 6.4", Alert.USUAL);
    if (random.nextBoolean()) {
      AlertedWard.suspend(ward.lab);
    }
    int answered = 0;
    for (int round = 0; round < 5; round++) {
      long before = ward.held(ward.sister).getLast().index();
      List<AlertState> answers = race(ward, phones, alert, random);
      Optional<UserId> first =
          ward.held(ward.sister).stream()
              .filter(it -> it.index() > before)
              .filter(
                  it ->
                      it.content().flatMap(Content::cites).orElseThrow().kind()
                          == Citation.Kind.TAKEN)
              .map(Message::author)
              .findFirst();

      assertThat(first).as("a taker in round %d", round).isPresent();
      assertThat(answers).allMatch(it -> it.taker().equals(first));
      assertThat(phones).allMatch(it -> ward.stateOn(it, alert).taker().equals(first));
      assertThat(ward.calledFor(alert)).as("called once it is taken").isEmpty();
      answered += answers.size();

      SimulatedDevice taker =
          phones.stream().filter(it -> first.orElseThrow().equals(it.user())).toList().getLast();
      ward.giveBack(taker, alert);
      assertThat(ward.calledFor(alert))
          .containsExactlyInAnyOrderElementsOf(
              phones.stream()
                  .map(it -> it.user().name())
                  .distinct()
                  .filter(it -> !it.equals(taker.user().name()))
                  .toList());
    }
    assertThat(answered).isGreaterThan(10);
  }

  private static List<AlertState> race(
      AlertedWard ward, List<SimulatedDevice> phones, Message alert, Random random) {
    List<AlertState> answers = new ArrayList<>();
    for (SimulatedDevice phone : phones) {
      Callback<AlertState> told = Callback.of(state -> answers.add(state), _ -> {});
      ward.world.after(
          Duration.ofMillis(random.nextInt(4)),
          () -> phone.run(it -> it.alerts().take(alert, told)));
    }
    ward.world.runFor(Duration.ofMillis(random.nextInt(30)));
    SimulatedDevice victim = phones.get(random.nextInt(phones.size()));
    SimulatedNode node = ward.relay.nodes().get(random.nextInt(ward.relay.nodes().size()));
    Runnable mend =
        switch (random.nextInt(6)) {
          case 0 -> {
            victim.machine().kill();
            yield victim::start;
          }
          case 1, 2 -> {
            node.machine().kill();
            yield node::start;
          }
          case 3 -> {
            ward.paging.loseOpenCalls();
            yield ward.paging::restart;
          }
          case 4 -> victim.machine().cutWayTo(ward.site.authority().machine());
          default -> () -> {};
        };
    ward.world.runFor(Duration.ofSeconds(20));
    mend.run();
    ward.world.runFor(Duration.ofSeconds(90));
    return answers;
  }
}

package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.content.Content;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;
import org.chainmail.wire.relay.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Listeners and follows give a ward in one order, however restores have divided it. */
class OneReaderTest {
  private final List<String> heard = new ArrayList<>();
  private final List<String> followed = new ArrayList<>();
  private final Set<ConversationId> begunAt = new HashSet<>();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("readers", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whoeverWasAwayIsGivenWhatWasSaidInOrder(long seed) {
    RestorableWard it = new RestorableWard(seed);
    Random dice = new Random(it.world.dice().nextLong());
    boolean isNew = seed % 2 == 0;
    SimulatedDevice reader = isNew ? it.enrol(seed % 4 == 0 ? "nurse" : "locum") : it.nurse;
    SimulatedWard.switchOff(reader);
    List<String> said = new ArrayList<>();
    for (int restores = 1 + dice.nextInt(3); restores >= 0; restores--) {
      if (dice.nextBoolean()) {
        it.change(it.sister, new Control.Members(List.of(it.doctor.user()), List.of()));
        it.change(it.sister, seating(it.doctor));
      }
      for (int left = dice.nextInt(3); left >= 0; left--) {
        said.add("order " + said.size());
        it.post(it.sister, Content.of(said.getLast()));
      }
      if (restores > 0) {
        it.restoreNewestPart();
      }
    }
    if (!reader.user().equals(it.nurse.user())) {
      it.change(it.sister, seating(reader));
    }

    startReading(reader, it.ward);
    it.world.runFor(Duration.ofMinutes(1));

    assertThat(heard).isEqualTo(said);
    assertThat(followed).isEqualTo(said);
    assertThat(begunAt).containsExactly(it.ward);
  }

  @Test
  void aNewDeviceThatJoinsBothPartsAtCheckpointsKeepsTheOrder() {
    RestorableWard it = new RestorableWard(1);
    SimulatedWard.switchOff(it.doctor, it.nurse);
    int half = 2 * Limits.CHECKPOINT_INTERVAL + 100;
    List<String> said = IntStream.range(0, 2 * half).mapToObj(n -> "order " + n).toList();
    sayAll(it, said.subList(0, half));
    it.restoreNewestPart();
    sayAll(it, said.subList(half, 2 * half));
    SimulatedDevice tablet = it.enrol("nurse");
    SimulatedWard.switchOff(tablet);

    startReading(tablet, it.ward);
    it.world.runFor(Duration.ofMinutes(1));

    assertThat(heard).isEqualTo(said);
    assertThat(followed).isEqualTo(said);
    assertThat(begunAt).containsExactly(it.ward);
  }

  @Test
  void checkpointsThatCannotBeHadMakeNoGapOfAPartThatCanBeRead() {
    RestorableWard it = new RestorableWard(1);
    SimulatedWard.switchOff(it.doctor, it.nurse);
    int old = 2 * Limits.CHECKPOINT_INTERVAL + 100;
    List<String> said = IntStream.rangeClosed(0, old).mapToObj(n -> "order " + n).toList();
    sayAll(it, said.subList(0, old));
    it.restoreNewestPart();
    sayAll(it, said.subList(old, old + 1));
    SimulatedDevice tablet = it.enrol("nurse");
    SimulatedWard.switchOff(tablet);
    Failure denial = Failure.newBuilder().setReason(Failure.Reason.NOT_FOUND).build();
    tablet.setLie(
        ServerRole.RELAY,
        frame ->
            List.of(
                Lie.parse(frame).hasCheckpoint()
                    ? Lie.parse(frame).toBuilder().setFailure(denial).build().toByteArray()
                    : frame));
    tablet.lieOnSparesToo();

    startReading(tablet, it.ward);
    it.world.runFor(Duration.ofMinutes(1));

    assertThat(heard).filteredOn(each -> each.startsWith("gap")).isEmpty();
    assertThat(heard).isEqualTo(said);
  }

  private static void sayAll(RestorableWard it, List<String> words) {
    words.forEach(each -> it.beginSending(it.sister, each));
    it.world.runFor(Duration.ofMinutes(1));
  }

  @Test
  void whatWasHeldBackIsStillToldAfterARestart() {
    RestorableWard it = new RestorableWard(1);
    SimulatedWard.switchOff(it.nurse);
    it.post(it.sister, Content.of("give dose"));
    it.restoreNewestPart();
    it.post(it.sister, Content.of("stop dose"));
    it.nurse.setLie(
        ServerRole.RELAY,
        frame ->
            Lie.parse(frame).getDelivery().getConversation().equals(Protos.bytes(it.ward))
                ? List.of()
                : List.of(frame));
    startReading(it.nurse, it.ward);
    it.settle();
    assertThat(heard).isEmpty();

    SimulatedWard.switchOff(it.nurse);
    it.nurse.setLie(ServerRole.RELAY, List::of);
    startReading(it.nurse, it.ward);
    it.settle();

    assertThat(heard).containsExactly("give dose", "stop dose");
  }

  @Test
  void whatTheRelayHasLostIsNamedBeforeTheWardGoesOn() {
    DisasterWard it = new DisasterWard();
    SimulatedWard.switchOff(it.nurse);
    List<Long> backup = it.relay.backUp();
    it.post(it.sister, Content.of("give dose"));
    it.restoreNewestPart();
    it.post(it.sister, Content.of("stop dose"));
    SimulatedWard.switchOff(it.sister, it.doctor);
    it.relay.nodes().forEach(node -> node.machine().kill());
    it.relay.restore(it.ward.shard(), backup.get(it.ward.shard()));
    it.relay.nodes().forEach(node -> node.start());
    it.settle();

    startReading(it.nurse, it.ward);
    it.settle();

    assertThat(heard).containsExactly("gap 1 to 1", "stop dose");
  }

  private static Control seating(SimulatedDevice device) {
    return new Control.Members(List.of(), List.of(new Control.Seat(device.user(), false)));
  }

  private void startReading(SimulatedDevice reader, ConversationId ward) {
    DeviceListener listener =
        new DeviceListener() {
          @Override
          public void onMessage(Message message) {
            heard.add(RestorableWard.words(message));
          }

          @Override
          public void onChanged(ConversationId part) {
            reader.run(
                core -> {
                  if (core.conversation(part).history().isFirstPart()) {
                    begunAt.add(part);
                  }
                });
          }

          @Override
          public void onGap(ConversationId part, long from, long through) {
            heard.add("gap " + from + " to " + through);
          }
        };
    reader.start();
    reader.run(
        core -> {
          var _ = core.listen(listener);
          core.conversation(ward)
              .history()
              .follow(0, it -> followed.add(RestorableWard.words(it)), _ -> {}, () -> true);
        });
  }
}

package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.Content;
import org.chainmail.client.events.Event;
import org.chainmail.client.events.Position;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A program that keeps one position is given every message, in each conversation's order. */
class EventsTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("events.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void throughPowerCutsOutagesAndARestore(long seed) {
    Followed site = new Followed(seed);
    SplittableRandom random = new SplittableRandom(seed);
    ConversationId other = site.another();
    for (int i = 0; i < 60; i++) {
      Content words = Content.of("line " + i);
      ConversationId to = random.nextBoolean() ? site.ward : other;
      site.sister.run(
          it -> it.conversation(to).send(words.toPayload(), Followed.PATIENT, SendWatcher.NONE));
      site.world.runFor(Duration.ofMillis(random.nextInt(300)));
      site.readBriefly(1 + random.nextInt(3), random.nextInt(12));
      switch (i == 30 ? -1 : random.nextInt(8)) {
        case -1 -> {
          site.settle();
          site.restoreAndGoOn();
        }
        case 0 -> site.restart();
        case 1 -> {
          Runnable plugIn = site.nurse.machine().unplug();
          site.readBriefly(5, 2000);
          plugIn.run();
        }
        default -> {}
      }
    }
    site.settle();
    site.settle();
    site.drain(site.nurse);

    List<String> ids = site.given.stream().map(Event::id).toList();
    assertThat(ids).doesNotHaveDuplicates();
    assertThat(site.words()).filteredOn(it -> it.startsWith("line")).hasSize(60);
    List<ConversationId> parts = site.partsOn(site.nurse);
    assertThat(site.messages().stream().filter(it -> parts.contains(it.conversation())))
        .map(Message::hash)
        .containsExactlyElementsOf(site.held(site.nurse).stream().map(Message::hash).toList());
    assertThat(site.kinds()).contains(Event.Kind.RESTORED);
    site.rewind();
    site.drain(site.nurse);
    assertThat(site.given).map(Event::id).as("a second reader").containsExactlyElementsOf(ids);
  }

  @Test
  void aLongHistoryIsFetchedAndHoldsUpNoOtherConversation() {
    Followed site = new Followed(1);
    site.fill();
    site.post(site.sister, site.another(), Content.of("urgent elsewhere"), Followed.PATIENT);
    SimulatedDevice tablet = site.enrol("nurse");
    site.settle();

    site.drain(tablet);

    assertThat(site.words().indexOf("urgent elsewhere")).isBetween(0, 600);
    assertThat(site.messages().stream().filter(it -> it.conversation().equals(site.ward)))
        .map(Message::index)
        .hasSizeGreaterThan(10_000)
        .isSorted()
        .doesNotHaveDuplicates()
        .startsWith(1L);
  }

  @Test
  void aStoreThatWasPutBackRefusesAPositionThoughItHasAsManyPages() {
    Followed site = new Followed(1);
    site.drain(site.nurse);
    site.nurse.backUp();
    site.send(site.sister, "first");
    site.drain(site.nurse);
    Position lost = site.position;
    site.nurse.restoreAtNextStart();
    site.restart();
    site.rewind();
    for (String words : List.of("second", "third", "fourth")) {
      site.send(site.sister, words);
      site.drain(site.nurse);
    }
    List<ChainmailException> failures = new ArrayList<>();

    site.nurse.run(
        it -> it.events().after(lost, 9, Duration.ZERO, Callback.of(_ -> {}, failures::add)));
    site.settle();

    assertThat(site.position.page()).isGreaterThan(lost.page());
    assertThat(failures).singleElement().isInstanceOf(Position.Unknown.class);
    assertThat(site.words()).containsExactly("first", "second", "third", "fourth");
  }

  @Test
  void aMessageWhoseKeyComesWhileNobodyReadsIsGivenAgain() {
    Followed site = new Followed(1);
    List<Long> backup = site.relay.backUp();
    Followed.switchOff(site.sister, site.nurse);
    site.change(site.doctor, new Control.Members(List.of(site.sister.user()), List.of()));
    site.send(site.doctor, "stop dose");
    site.change(site.doctor, new Control.Members(List.of(site.doctor.user()), List.of()));
    Followed.switchOff(site.doctor);
    site.enrol("nurse"); // It hands the entries back, but never had their key.
    site.settle();
    site.restore(backup);
    site.nurse.start();
    site.world.runFor(Duration.ofMinutes(1));
    site.drain(site.nurse);
    assertThat(site.messages())
        .map(Message::legibility)
        .containsExactly(Message.Legibility.AWAITING_KEY);
    site.given.clear();
    site.restart();
    site.doctor.start();
    site.world.runFor(Duration.ofMinutes(1));
    site.restart();

    site.drain(site.nurse);

    assertThat(site.kinds()).containsOnlyOnce(Event.Kind.UNLOCKED);
    assertThat(site.words()).containsExactly("stop dose");
  }

  @Test
  void aDeviceWithNoKeySaysThatMessagesWait() {
    Followed site = new Followed(1);
    site.send(site.sister, "before");
    Followed.switchOff(site.sister, site.doctor, site.nurse);
    SimulatedDevice tablet = site.enrol("nurse");
    site.settle();
    IntStream.range(0, 5).forEach(_ -> site.drain(tablet));
    site.sister.start();
    site.settle();

    site.drain(tablet);

    assertThat(site.kinds()).containsExactly(Event.Kind.DELAYED, Event.Kind.MESSAGE);
    assertThat(site.words()).containsExactly("before");
  }

  @Test
  void aMessageThatTurnsOutToBeFromARevokedDeviceIsWarnedOfOnce() {
    Followed site = new Followed(1);
    SimulatedDevice newcomer = site.enrol("agency");
    site.settle();
    Followed.switchOff(site.doctor, site.nurse);
    site.site.witnesses().forEach(witness -> witness.machine().kill());
    List<Runnable> undoings = site.cutTheRelayFromTheAuthority();
    site.sister.revoke();
    Control.Seat seat = new Control.Seat(newcomer.user(), false);
    site.change(site.sister, new Control.Members(List.of(), List.of(seat)));
    site.send(site.sister, "give 50 mg");
    Followed.switchOff(site.sister);
    site.drain(newcomer);
    Message order = site.messages().getFirst();
    assertThat(order.disowned()).isFalse();
    site.site.witnesses().forEach(SimulatedWitness::start);
    site.settle();
    undoings.forEach(Runnable::run);
    site.settle();
    site.doctor.start();
    site.world.runFor(Duration.ofMinutes(1));

    site.drain(newcomer);
    Followed.switchOff(newcomer);
    newcomer.start();
    site.drain(newcomer);

    assertThat(site.given)
        .filteredOn(it -> it.kind() == Event.Kind.DISOWNED)
        .map(it -> it.warning().orElseThrow())
        .containsExactly("#" + order.index() + ": " + Message.DISOWNED + ".");
  }

  @Test
  void aRemovalIsToldOnceAfterTheLastMessage() {
    Followed site = new Followed(1);
    site.send(site.sister, "goodbye");
    site.change(site.sister, new Control.Members(List.of(site.nurse.user()), List.of()));
    site.drain(site.nurse);
    site.restart();
    site.drain(site.nurse);

    assertThat(site.kinds()).containsExactly(Event.Kind.MESSAGE, Event.Kind.NOT_A_MEMBER);
  }

  @Test
  void anOwnAlertThatIsTakenWhileNobodyReadsIsToldAfterARestart() {
    Followed site = new Followed(1);
    site.post(site.nurse, Content.of("bed 4").asAlert(Alert.USUAL));
    site.drain(site.nurse);
    site.given.clear();
    Message alert = site.held(site.doctor, "bed 4");
    site.doctor.run(it -> it.alerts().offerToTake(alert, SendWatcher.NONE));
    site.settle();
    site.restart();

    site.drain(site.nurse);

    assertThat(site.kinds()).containsExactlyInAnyOrder(Event.Kind.ALERT, Event.Kind.MESSAGE);
  }

  private static final class Followed extends DisasterWard {
    final List<Event> given = new ArrayList<>();
    Position position = Position.START;
    private int reads;

    Followed(long seed) {
      super(seed);
    }

    ConversationId another() {
      NewConversation both = NewConversation.of("Beds", List.of(nurse.user()));
      sister.run(core -> core.found(both, core.newSendId(), SendWatcher.NONE));
      settle();
      return sister.recorder().heardOf().stream().filter(it -> !it.equals(ward)).findAny().get();
    }

    void restart() {
      nurse.machine().cutPower();
      nurse.start();
    }

    void rewind() {
      given.clear();
      position = Position.START;
    }

    /** An answer that comes later is dropped, as by a program that has given up on it. */
    void readBriefly(int most, int millis) {
      int read = ++reads;
      Position from = Position.parse(position.toString());
      Callback<Event.Batch> taker =
          Callback.of(
              batch ->
                  nurse.onceDurable(
                      () -> {
                        if (read == reads) {
                          assertThat(batch.events()).hasSizeLessThanOrEqualTo(most);
                          take(batch);
                        }
                      }),
              why -> {
                throw why;
              });
      nurse.run(it -> it.events().after(from, most, Duration.ofSeconds(1), taker));
      world.runFor(Duration.ofMillis(millis));
      reads++;
      assertThat(world.events()).filteredOn(Observation.Trouble.class::isInstance).isEmpty();
    }

    void drain(SimulatedDevice device) {
      Event.Batch batch;
      do {
        batch =
            await(
                device,
                (it, result) -> it.events().after(position, 500, Duration.ofSeconds(6), result));
        take(batch);
      } while (!batch.events().isEmpty());
    }

    private void take(Event.Batch batch) {
      given.addAll(batch.events());
      position = batch.next();
    }

    List<Event.Kind> kinds() {
      return given.stream().map(Event::kind).toList();
    }

    List<Message> messages() {
      return given.stream().flatMap(it -> it.message().stream()).toList();
    }

    List<String> words() {
      return messages().stream().map(RestorableWard::words).toList();
    }
  }
}

package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.chainmail.client.Summary;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What must hold of every restore, on histories that a seed draws. Set {@code -Drestore.seeds} for
 * more of them.
 */
class RestorePropertiesTest extends DisasterWard {
  private static final List<String> TITLES = List.of("Ward 7", "Ward 8", "Ward 9");

  private final SimulatedDevice agency = enrol("agency");
  private final SimulatedDevice locum = enrol("locum");
  private final List<String> story = new ArrayList<>();

  private record Roster(Map<UserId, Boolean> admins, String title) {}

  private record Visible(Roster roster, List<UserId> heirs, List<String> words) {}

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("restore.seeds", 24));
  }

  static LongStream fewerSeeds() {
    return seeds().filter(seed -> seed % 3 == 0);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("fewerSeeds")
  void aRestoreThatLosesNothingChangesNothing(long seed) {
    Dice dice = new World(seed, null).dice();
    for (int restores = dice.between(1, 2); restores > 0; restores--) {
      for (int left = dice.between(3, 7); left > 0; left--) {
        changeSomething(doctor, dice.pick(subjects()), dice);
      }
      send(doctor, "give dose");
      Visible before = visible();

      restore(relay.backUp());
      outcomeOf(sister, new Control.Voided());

      assertThat(newestOn(sister)).isNotEqualTo(ward);
      assertThat(visible()).as("after %s", story).isEqualTo(before);
    }
  }

  /** Each change is made on a device that then goes off, so each holds one more than the last. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void whatIsHandedBackInAnyOrderGivesTheRosterThatWasLost(long seed) {
    loseAndHandBack(seed, this::comeBack);
  }

  /** Admins who hold different amounts then catch up at the same time. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void soItDoesIfTheDevicesReturnMomentsApart(long seed) {
    Dice dice = new World(-seed, null).dice();
    loseAndHandBack(
        seed,
        device -> {
          switchOff(device);
          device.start();
          beginSending(device, "I am back");
          world.runFor(dice.millis(1, 400));
        });
  }

  private void loseAndHandBack(long seed, Consumer<SimulatedDevice> bringBack) {
    Dice dice = new World(seed, null).dice();
    UserId busiest = dice.pick(subjects());
    List<SimulatedDevice> authors =
        Stream.generate(() -> enrol(dice.pick(List.of("sister", "doctor", "doctor", "nurse"))))
            .limit(dice.between(3, 5))
            .toList();
    settle();
    changeSomething(doctor, busiest, dice);
    List<Long> backup = relay.backUp();
    story.add("backup");
    switchOff(doctor, nurse, agency, locum);
    for (SimulatedDevice author : authors) {
      changeSomething(author, dice.oneIn(3) ? dice.pick(subjects()) : busiest, dice);
      switchOff(author);
    }
    Roster lost = rosterOn(sister);
    switchOff(sister);
    if (dice.nextBoolean()) {
      story.add("the witness loses its disk");
      wipeWitnesses();
    }
    restore(backup);

    List<SimulatedDevice> away = new ArrayList<>(authors);
    List<Long> second = relay.backUp();
    comeBack(doctor);
    while (!away.isEmpty()) {
      // Only one that holds more than all before it brings anything new.
      SimulatedDevice next = away.remove(dice.oneIn(4) ? dice.nextInt(away.size()) : 0);
      story.add("device %d is back".formatted(authors.indexOf(next) + 1));
      bringBack.accept(next);
      if (dice.oneIn(8)) {
        story.add("another restore");
        switchOff(next);
        restore(dice.nextBoolean() ? second : relay.backUp());
        second = relay.backUp();
        bringBack.accept(next);
      }
    }
    comeBack(sister);
    world.runFor(Duration.ofSeconds(30));

    assertThat(rosterOn(sister)).as("after %s", story).isEqualTo(lost);
    Head settled = summaryOn(sister, newestOn(sister)).head();
    settle();
    assertThat(summaryOn(sister, newestOn(sister)).head())
        .as("the head, once all is done")
        .isEqualTo(settled);
  }

  private List<UserId> subjects() {
    return List.of(nurse.user(), agency.user(), locum.user());
  }

  /** Nobody changes their own seat, since no admin would then vouch for what they had done. */
  private void changeSomething(SimulatedDevice author, UserId user, Dice dice) {
    Access now = author.view(newestOn(author)).orElseThrow().access();
    if (!now.isAdmin(author.user())) {
      story.add(author.user() + " can do nothing");
    } else if (dice.oneIn(4) || user.equals(author.user())) {
      String title = dice.pick(TITLES);
      story.add("%s calls it %s".formatted(author.user(), title));
      author.run(it -> it.conversation(ward).rename(title, it.newSendId(), SendWatcher.NONE));
    } else {
      boolean removes = now.isMember(user) && dice.nextBoolean();
      boolean admin = now.isMember(user) ? !now.isAdmin(user) : dice.oneIn(3);
      List<UserId> removed = removes ? List.of(user) : List.of();
      List<Control.Seat> seats = removes ? List.of() : List.of(new Control.Seat(user, admin));
      story.add(
          "%s makes %s %s"
              .formatted(author.user(), user, removes ? "leave" : admin ? "an admin" : "a member"));
      author.run(
          it ->
              it.conversation(ward)
                  .changeMembers(removed, seats, it.newSendId(), SendWatcher.NONE));
    }
    settle();
  }

  private void comeBack(SimulatedDevice device) {
    device.start();
    send(device, "I am back");
    world.runFor(Duration.ofSeconds(30));
  }

  private Roster rosterOn(SimulatedDevice device) {
    Summary now = summaryOn(device, newestOn(device));
    return new Roster(
        new TreeMap<>(Maps.transformValues(now.members(), Access.Member::admin)), now.title());
  }

  private Visible visible() {
    Access now = sister.view(newestOn(sister)).orElseThrow().access();
    List<Control.Seat> plain =
        now.members().keySet().stream().map(user -> new Control.Seat(user, false)).toList();
    Access leaderless = now.after(new Control.Members(List.of(), plain), Long.MAX_VALUE);
    return new Visible(rosterOn(sister), leaderless.heirs(Set.of()), wordsOn(sister));
  }
}

package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever two branches hold, and whoever they remove, the witness alone exposes them to all. */
class AnyForkTest {
  /** The seeds below this draw only messages and changes of members, which hide forks best. */
  private static final int PLAIN_SEEDS = 40;

  private static final int USUAL_SEEDS = 80;
  private static final String KEEPER = "records";
  private static final Set<Kind> kindsInBranches = ConcurrentHashMap.newKeySet();
  private static final AtomicInteger textsRead = new AtomicInteger();
  private static final AtomicInteger runs = new AtomicInteger();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("forks", USUAL_SEEDS));
  }

  @AfterAll
  static void theBranchesHeldEveryKindAndTheirTextsWereRead() {
    if (runs.get() >= USUAL_SEEDS) {
      assertThat(textsRead).hasValueGreaterThan(USUAL_SEEDS);
      assertThat(kindsInBranches)
          .containsAll(EnumSet.complementOf(EnumSet.of(Kind.FOUND, Kind.VOID)));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyDeviceFlagsItWithinFifteenSecondsAndNobodyRemovedLearnsText(long seed) {
    RandomWard it = new RandomWard(seed);
    it.write(it.staff, it.dice.nextInt(3), false);
    it.site.witnesses().forEach(witness -> witness.machine().kill());
    List<SimulatedNode> twins = it.site.relay().twin("twin").nodes();
    twins.forEach(SimulatedNode::start);
    int split = 1 + it.dice.nextInt(it.staff.size() - 1);
    List<SimulatedDevice> apart = it.staff.subList(split, it.staff.size());
    apart.forEach(device -> device.reroute(_ -> Network.addressOf("twin")));
    it.settle();
    it.write(it.staff.subList(0, split), 1 + it.dice.nextInt(5), true);
    it.write(apart, 1 + it.dice.nextInt(5), true);
    List<SimulatedDevice> withTheTwin = List.copyOf(apart);

    it.staff.forEach(device -> device.run(DeviceCore::suspend));
    twins.forEach(node -> node.machine().kill());
    it.site.relay().nodes().forEach(node -> node.machine().kill());
    it.site.witnesses().forEach(SimulatedWitness::start);
    it.settle();
    Collections.shuffle(it.staff, it.dice);
    for (SimulatedDevice device : it.staff) {
      it.world.runFor(Duration.ofMillis(it.dice.nextInt(8000)));
      device.run(DeviceCore::resume);
    }
    it.world.runFor(Duration.ofSeconds(15));

    assertThat(it.staff)
        .filteredOn(device -> !it.viewOn(device).standing().isForked())
        .extracting(SimulatedDevice::user)
        .as("after %s", it.story)
        .isEmpty();
    it.checkSecrets();

    // Each now meets the relay that holds the other branch.
    for (SimulatedDevice device : it.staff) {
      device.reroute(withTheTwin.contains(device) ? same -> same : _ -> Network.addressOf("twin"));
    }
    twins.forEach(SimulatedNode::start);
    it.site.relay().nodes().forEach(SimulatedNode::start);
    it.settle();
    it.checkSecrets();
    runs.incrementAndGet();
  }

  /**
   * A message or a title.
   *
   * @param readers whoever was a member on its branch, then or later
   */
  private record Secret(String text, Hash epoch, Set<UserId> readers) {}

  private static final class RandomWard extends SimulatedWard {
    final Random dice;
    final List<String> story = new ArrayList<>();
    final List<SimulatedDevice> staff = new ArrayList<>(List.of(sister, doctor, nurse));
    private final boolean isPlain;
    private final List<SimulatedDevice> lostPhones = new ArrayList<>();
    private final List<Secret> beforeTheFork = new ArrayList<>();
    private final List<Secret> secrets = new ArrayList<>();
    private final Set<UserId> addedInABranch = new HashSet<>();

    RandomWard(long seed) {
      super(seed);
      dice = new Random(world.dice().nextLong());
      isPlain = seed < PLAIN_SEEDS;
      Collections.shuffle(staff, dice);
      if (!isPlain) {
        staff.forEach(device -> lostPhones.add(enrol(device.user().name())));
        staff.add(1 + dice.nextInt(2), enrol(KEEPER));
        site.authority().nameKeeper(Optional.of(new UserId(KEEPER)));
        settle();
        send(sister, "good morning");
        lostPhones.forEach(SimulatedWard::switchOff);
      }
    }

    View viewOn(SimulatedDevice device) {
      return device.view(ward).orElseThrow();
    }

    void checkSecrets() {
      for (SimulatedDevice device : staff) {
        List<String> shown = new ArrayList<>(List.of(viewOn(device).title()));
        messagesOn(device).forEach(message -> message.text().ifPresent(shown::add));
        secrets.stream()
            .filter(it -> shown.contains(it.text))
            .forEach(_ -> textsRead.incrementAndGet());
        // Whoever is added on one branch is rightly given keys from before the fork.
        Predicate<Hash> hasKey =
            epoch -> !addedInABranch.contains(device.user()) && viewOn(device).keyring().has(epoch);
        assertThat(secrets)
            .filteredOn(it -> shown.contains(it.text) || hasKey.test(it.epoch))
            .as("what %s can read after %s", device.user(), story)
            .allMatch(it -> it.readers.contains(device.user()));
      }
    }

    private String describe(SimulatedDevice device) {
      View view = viewOn(device);
      return device.user() + " at " + view.head().index() + " " + view.access().members().keySet();
    }

    /** Before the fork the first and the last of the staff stay, so that each side can write. */
    void write(List<SimulatedDevice> side, int times, boolean forked) {
      List<Secret> branch = forked ? new ArrayList<>(beforeTheFork) : beforeTheFork;
      for (int i = 0; i < times; i++) {
        List<SimulatedDevice> members =
            side.stream().filter(it -> viewOn(it).access().isMember(it.user())).toList();
        if (members.isEmpty()) {
          return;
        }
        SimulatedDevice author = members.get(dice.nextInt(members.size()));
        SimulatedDevice subject = staff.get(forked ? dice.nextInt(staff.size()) : 1);
        long before = viewOn(author).head().index();
        String text = "dose " + story.size();
        if (!isPlain && dice.nextBoolean()) {
          writeAnotherKind(author, subject, text);
        } else if (dice.nextInt(3) == 0 || viewOn(author).access().members().size() == 1) {
          send(author, text);
        } else if (viewOn(author).access().isMember(subject.user())) {
          change(author, new Control.Members(List.of(subject.user()), List.of()));
        } else {
          Control.Seat seat = new Control.Seat(subject.user(), true);
          change(author, new Control.Members(List.of(), List.of(seat)));
          if (forked && viewOn(author).access().isMember(subject.user())) {
            addedInABranch.add(subject.user());
          }
        }
        if (viewOn(author).head().index() == before) {
          send(author, text); // The rules refused it, and a branch must hold something.
        }
        for (StoredEntry stored : entriesAfter(author, before)) {
          note(stored.entry(), text, branch, forked);
        }
        branch.forEach(it -> it.readers.addAll(viewOn(author).access().members().keySet()));
        story.add(side.stream().map(this::describe).toList().toString());
      }
    }

    private void writeAnotherKind(SimulatedDevice author, SimulatedDevice subject, String text) {
      Access access = viewOn(author).access();
      if (author.user().name().equals(KEEPER)) {
        change(author, new Control.Hold(!access.charter().held()));
        return;
      }
      switch (dice.nextInt(4)) {
        case 0 -> change(author, new Control.Erase(viewOn(author).head().index() + 1));
        case 1 -> {
          author.run(it -> it.conversation(ward).rename(text, it.newSendId(), SendWatcher.NONE));
          settle();
        }
        case 2 -> {
          Control.Seat seat = new Control.Seat(subject.user(), !access.isAdmin(subject.user()));
          change(author, new Control.Members(List.of(), List.of(seat), List.of(subject.user())));
        }
        default -> {
          if (!lostPhones.isEmpty()) {
            lostPhones.removeLast().revoke();
            settle();
          }
          send(author, text);
        }
      }
    }

    private List<StoredEntry> entriesAfter(SimulatedDevice device, long index) {
      List<StoredEntry> all = new ArrayList<>();
      Callback<List<StoredEntry>> result = Callback.of(all::addAll, why -> fail("%s", why));
      device.run(it -> it.conversation(ward).history().entries(index + 1, 100, result));
      world.runFor(Duration.ofMillis(1));
      return all;
    }

    private void note(Entry entry, String text, List<Secret> branch, boolean forked) {
      Kind kind = entry.header().kind();
      if (forked) {
        kindsInBranches.add(kind);
      }
      if (kind == Kind.MESSAGE || kind == Kind.RENAME) {
        Hash epoch =
            kind == Kind.MESSAGE
                ? entry.header().epoch()
                : ((Control.Rename) Control.of(entry)).epoch();
        branch.add(new Secret(text, epoch, new HashSet<>()));
        secrets.add(branch.getLast());
      }
    }
  }
}

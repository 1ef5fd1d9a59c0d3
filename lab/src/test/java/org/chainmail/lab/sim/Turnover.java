package org.chainmail.lab.sim;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Message;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.device.host.Callback;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.NodeKeys;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * One seed's worth of lost phones, new phrases, new keepers and revoked nodes, in any order and
 * with nobody stealing. Half of the deeds meet the simulation's faults. Unlike in a shift, no
 * device is sure to be there with every key.
 */
final class Turnover extends SimulatedWard {
  private static final int DEEDS = 24;
  private static final Duration FAULTS_LAST = Duration.ofSeconds(20);

  /** Nodes that lose their disks call for a restore, which has tests of its own. */
  private static final Set<Mishap> FAULTS = EnumSet.complementOf(EnumSet.of(Mishap.WIPE));

  private enum Deed {
    WRITE,
    WRITE_AGAIN,
    BE_LEFT_ALONE,
    LOSE_THE_PHONE,
    WRITE_AND_LOSE_THE_PHONE,
    RECOVER,
    NEW_PHRASE,
    NEW_KEEPER,
    KEEPER_WITHOUT_A_DEVICE,
    REVOKE_THE_NODES,
    WIPE_THE_WITNESSES
  }

  private static final class Person {
    SimulatedDevice phone;
    boolean online = true;
    final List<SpareKey> phrases = new ArrayList<>();

    /** What she has read while she had a phrase that was not retired. */
    final Set<String> safe = new LinkedHashSet<>();

    Person(SimulatedDevice phone) {
      this.phone = phone;
    }
  }

  private final Dice dice = world.dice().split();
  private final List<Person> staff =
      List.of(new Person(sister), new Person(doctor), new Person(nurse));
  private final List<String> story = new ArrayList<>();
  private final List<String> breaches = new ArrayList<>();
  private final Set<String> kept = new LinkedHashSet<>();
  private @Nullable SimulatedDevice keeper;
  private int keepers;

  Turnover(long seed) {
    super(seed);
    site.openDesk();
  }

  /** Gives each broken rule, and after them what was done. */
  List<String> run() {
    staff.forEach(each -> act(each, Deed.NEW_PHRASE, ""));
    settle();
    Person person = dice.pick(staff);
    for (int i = 0; i < DEEDS; i++) {
      person = dice.oneIn(3) ? dice.pick(staff) : person;
      perform(person, dice.pick(List.of(Deed.values())));
    }
    if (dice.nextBoolean()) {
      startAgainAlone(person);
    }
    staff.forEach(each -> switchOff(each.phone));
    staff.forEach(this::checkPhrase); // Before any colleague's phone can make good what it lacks.
    if (keeper != null) {
      staff.forEach(each -> each.phone.start());
      settle();
      staff.forEach(each -> kept.addAll(textsOn(each.phone)));
      nameKeeper();
      staff.forEach(each -> switchOff(each.phone));
      staff.forEach(this::dismiss);
      if (dice.nextBoolean()) {
        Objects.requireNonNull(keeper).start();
        nameKeeperWithoutADevice();
        switchOff(keeper);
      }
      nameKeeper();
    }
    return breaches.isEmpty() ? breaches : List.of(breaches + " after " + story);
  }

  private void perform(Person person, Deed deed) {
    String text = "order " + story.size();
    story.add(person.phone.user() + " " + deed);
    wake(person);
    if (deed == Deed.NEW_KEEPER) {
      // Before the faults, since it rightly doubts what it missed until it reaches a witness.
      readLastKeeper();
    }
    if (dice.nextBoolean()) {
      actAmidFaults(person, deed, text);
    } else {
      act(person, deed, text);
    }
    settle();
    staff.stream().filter(each -> each.online).forEach(this::read);
  }

  /**
   * Her phrases then hold the only keys within reach. Single draws seldom get here, and a colleague
   * who comes back later mends what was lost, so it ends the story.
   */
  private void startAgainAlone(Person person) {
    List.of(Deed.NEW_PHRASE, Deed.WRITE, Deed.BE_LEFT_ALONE, Deed.LOSE_THE_PHONE)
        .forEach(deed -> perform(person, deed));
    List<Deed> rest = new ArrayList<>(List.of(Deed.WRITE, Deed.NEW_PHRASE));
    if (dice.nextBoolean()) {
      rest.add(Deed.RECOVER);
    }
    while (!rest.isEmpty()) {
      Deed deed = dice.pick(rest);
      rest.remove(deed);
      perform(person, deed);
    }
  }

  private void wake(Person person) {
    if (!person.online) {
      person.phone.start();
      person.online = true;
      settle();
    }
  }

  private void actAmidFaults(Person person, Deed deed, String text) {
    if (deed == Deed.REVOKE_THE_NODES || deed == Deed.WIPE_THE_WITNESSES) {
      act(person, deed, text); // These stop and start servers themselves.
      return;
    }
    Mishaps faults =
        new Mishaps(site, deed == Deed.WRITE ? List.of(person.phone) : List.of(), FAULTS);
    story.add("amid " + faults);
    faults.begin();
    world.after(FAULTS_LAST, faults::heal);
    world.runFor(dice.millis(1, FAULTS_LAST.toMillis() / 2));
    act(person, deed, text);
    world.runFor(FAULTS_LAST.plusMinutes(1));
  }

  private void act(Person person, Deed deed, String text) {
    switch (deed) {
      case WRITE, WRITE_AGAIN -> beginSending(person.phone, text);
      case BE_LEFT_ALONE -> {
        for (Person other : staff) {
          if (!other.equals(person)) {
            switchOff(other.phone);
            other.online = false;
          }
        }
      }
      case LOSE_THE_PHONE -> replacePhone(person);
      case WRITE_AND_LOSE_THE_PHONE -> {
        beginSending(person.phone, text);
        world.runFor(dice.millis(1, 2000));
        replacePhone(person);
      }
      case RECOVER -> person.phrases.forEach(phrase -> recover(person.phone, phrase));
      case NEW_PHRASE -> {
        SpareKey phrase = new SpareKey(dice.bytes(Hash.BYTES));
        person.phrases.add(phrase);
        person.phone.run(it -> it.spareKeys().add(phrase, "", "", Callback.of(_ -> {}, _ -> {})));
      }
      case NEW_KEEPER -> replaceKeeper();
      case KEEPER_WITHOUT_A_DEVICE -> nameKeeperWithoutADevice();
      case REVOKE_THE_NODES -> {
        site.relay().nodes().forEach(node -> node.machine().kill());
        NodeKeys.replace(site.relay()).forEach(site.authority()::revoke);
        site.relay().nodes().forEach(SimulatedNode::start);
        settle();
      }
      case WIPE_THE_WITNESSES -> wipeWitnesses();
    }
  }

  private void replacePhone(Person person) {
    switchOff(person.phone);
    person.phone.revoke();
    person.phone = enrol(person.phone.user().name());
  }

  private void nameKeeperWithoutADevice() {
    site.authority().nameKeeper(Optional.of(new UserId("absent" + ++keepers)));
    world.runFor(Duration.ofMinutes(2));
  }

  private void read(Person person) {
    Set<String> texts = textsOn(person.phone);
    if (site.authority().directory().devices(person.phone.user()).stream()
        .anyMatch(Certificate::isSpareKey)) {
      person.safe.addAll(texts);
    }
  }

  private void nameKeeper() {
    readLastKeeper();
    replaceKeeper();
  }

  private void readLastKeeper() {
    SimulatedDevice last = keeper;
    if (last != null) {
      last.start();
      settle();
      kept.addAll(textsOn(last));
    }
  }

  /** Each keeper must read all that the last did. */
  private void replaceKeeper() {
    SimulatedDevice last = keeper;
    SimulatedDevice next = enrol("keeper" + ++keepers);
    keeper = next;
    site.authority().nameKeeper(Optional.of(next.user()));
    world.runFor(Duration.ofMinutes(4));
    require(kept, textsOn(next), "the keeper");
    Optional.ofNullable(last).ifPresent(SimulatedWard::switchOff);
    switchOff(next);
  }

  /** An earlier phrase counts only while the product has not said that it is replaced. */
  private void checkPhrase(Person person) {
    SimulatedDevice fresh = enrol(person.phone.user().name());
    boolean isReplaced = site.authority().directory().retiredSpareKeys(fresh.user()).isEmpty();
    (isReplaced ? List.of(person.phrases.getLast()) : person.phrases)
        .forEach(phrase -> recover(fresh, phrase));
    require(person.safe, textsOn(fresh), person.phone.user() + "'s phrase");
    switchOff(fresh);
  }

  private void dismiss(Person person) {
    site.authority().directory().devices(person.phone.user()).forEach(site.authority()::revoke);
    site.authority().recordDeparture(person.phone.user());
    world.runFor(Duration.ofMinutes(1));
  }

  private void recover(SimulatedDevice device, SpareKey phrase) {
    device.run(it -> it.spareKeys().recover(phrase, Callback.of(_ -> {}, _ -> {})));
    settle();
  }

  private void require(Set<String> expected, Set<String> read, String reader) {
    if (!read.containsAll(expected)) {
      breaches.add(reader + " does not open " + Sets.difference(expected, read));
    }
  }

  private Set<String> textsOn(SimulatedDevice device) {
    Set<String> texts = new LinkedHashSet<>();
    for (Message message : messagesOn(device)) {
      message.text().ifPresent(texts::add);
      if (message.disowned()) {
        breaches.add("message " + message.index() + " is disowned on " + device.name());
      }
    }
    return texts;
  }
}

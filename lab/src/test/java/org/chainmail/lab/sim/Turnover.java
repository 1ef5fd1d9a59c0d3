package org.chainmail.lab.sim;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Message;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.device.host.Callback;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.jspecify.annotations.Nullable;

/**
 * One seed's worth of lost phones, new phrases and new keepers, in any order and with nobody
 * stealing. Unlike in a shift, no device is sure to be there with every key.
 */
final class Turnover extends SimulatedWard {
  private static final int DEEDS = 24;

  private enum Deed {
    WRITE,
    WRITE_AGAIN,
    BE_LEFT_ALONE,
    LOSE_THE_PHONE,
    RECOVER,
    NEW_PHRASE,
    NEW_KEEPER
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
      Deed deed = dice.pick(List.of(Deed.values()));
      story.add(person.phone.user() + " " + deed);
      act(person, deed, "order " + i);
      settle();
      staff.stream().filter(each -> each.online).forEach(this::read);
    }
    staff.forEach(each -> switchOff(each.phone));
    staff.forEach(this::checkPhrase);
    if (keeper != null) {
      staff.forEach(this::dismiss);
      nameKeeper();
    }
    return breaches.isEmpty() ? breaches : List.of(breaches + " after " + story);
  }

  private void act(Person person, Deed deed, String text) {
    if (!person.online) {
      person.phone.start();
      person.online = true;
      settle();
    }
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
      case LOSE_THE_PHONE -> {
        switchOff(person.phone);
        person.phone.revoke();
        person.phone = enrol(person.phone.user().name());
      }
      case RECOVER -> person.phrases.forEach(phrase -> recover(person.phone, phrase));
      case NEW_PHRASE -> {
        SpareKey phrase = new SpareKey(dice.bytes(Hash.BYTES));
        person.phrases.add(phrase);
        person.phone.run(it -> it.spareKeys().add(phrase, "", "", Callback.of(_ -> {}, _ -> {})));
      }
      case NEW_KEEPER -> nameKeeper();
    }
  }

  private void read(Person person) {
    Set<String> texts = textsOn(person.phone);
    if (site.authority().directory().devices(person.phone.user()).stream()
        .anyMatch(Certificate::isSpareKey)) {
      person.safe.addAll(texts);
    }
  }

  /** Each keeper must read all that the last did. */
  private void nameKeeper() {
    SimulatedDevice last = keeper;
    if (last != null) {
      last.start();
      settle();
      kept.addAll(textsOn(last));
    }
    SimulatedDevice next = enrol("keeper" + ++keepers);
    keeper = next;
    site.authority().nameKeeper(Optional.of(next.user()));
    world.runFor(Duration.ofMinutes(2));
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

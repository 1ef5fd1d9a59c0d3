package org.chainmail.device.directory;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.client.people.Person;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.UserId;

/** The colleagues whom this device has looked up, and when each is due again. Thread-safe. */
public final class AddressBook {
  private static final long FRESH_MILLIS = 10 * 60_000;

  /** Nothing announces that someone has enrolled. */
  private static final long FRESH_WITHOUT_DEVICE_MILLIS = 10_000;

  /** The serial is that of the listing behind it, or 0. */
  record Known(Person person, long serial) {}

  private final Map<UserId, Known> known = new HashMap<>();
  private final Multiset<String> nameKeys = HashMultiset.create();

  /** Until the book next changes. A page names every member of a ward with each message. */
  private final Map<UserId, Person> distinct = new HashMap<>();

  private final Map<UserId, Long> dueAtMillis = new HashMap<>();

  private long revision;

  /** Grows whenever someone may be named differently. */
  public synchronized long revision() {
    return revision;
  }

  /** The fallback serves until the directory has named them. */
  public synchronized Person of(UserId user, String fallbackName) {
    Known entry = known.get(user);
    if (entry != null && !entry.person.name().equals(user.name())) {
      return distinct.computeIfAbsent(user, _ -> distinguished(entry.person));
    }
    Person person =
        entry == null ? new Person(user, "", "", "", false, Person.Reach.DEVICE) : entry.person;
    return distinguished(named(person, fallbackName, person.hasNamesake()));
  }

  /** The relay could deny that there is a namesake, but not one whom this device knows of. */
  synchronized Person distinguished(Person person) {
    String key = Names.key(person.name());
    Known own = known.get(person.user());
    int self = own != null && Names.key(own.person.name()).equals(key) ? 1 : 0;
    return named(person, person.name(), person.hasNamesake() || nameKeys.count(key) > self);
  }

  private static Person named(Person person, String name, boolean hasNamesake) {
    return new Person(
        person.user(), name, person.title(), person.department(), hasNamesake, person.reach());
  }

  public synchronized boolean isAnyDue(Collection<UserId> users, long nowMillis) {
    return users.stream().anyMatch(user -> isDue(user, nowMillis));
  }

  private boolean isDue(UserId user, long nowMillis) {
    return dueAtMillis.getOrDefault(user, nowMillis) <= nowMillis;
  }

  /** Those of the users who should be looked up. They are not given again until that is due. */
  synchronized List<UserId> takeDue(Collection<UserId> users, long nowMillis) {
    List<UserId> due = users.stream().filter(user -> isDue(user, nowMillis)).toList();
    due.forEach(user -> dueAtMillis.put(user, nowMillis + FRESH_MILLIS));
    return due;
  }

  synchronized void doubtAll() {
    dueAtMillis.clear();
    List.copyOf(known.values()).forEach(it -> put(new Known(it.person, 0)));
  }

  /** Whether the user was in the book. */
  synchronized boolean expire(UserId user) {
    return dueAtMillis.remove(user) != null;
  }

  /** Whether that changed anything. An older listing than one already seen changes no name. */
  public synchronized boolean learn(Known news, long nowMillis) {
    Person person = news.person;
    if (person.reach() == Person.Reach.NO_DEVICE || person.reach() == Person.Reach.SUSPENDED) {
      dueAtMillis.put(person.user(), nowMillis + FRESH_WITHOUT_DEVICE_MILLIS);
    }
    Known before = known.get(person.user());
    if (before != null
        && (news.serial < before.serial || person.name().equals(person.user().name()))) {
      return putReach(before, person.reach());
    }
    return put(news);
  }

  /** Whether that changed anything. */
  synchronized boolean learnHasDevice(UserId user) {
    Known before = known.get(user);
    return before != null
        && before.person.reach() != Person.Reach.DEVICE
        && putReach(before, Person.Reach.DEVICE);
  }

  private boolean putReach(Known before, Person.Reach reach) {
    Person old = before.person;
    return put(
        new Known(
            new Person(
                old.user(), old.name(), old.title(), old.department(), old.hasNamesake(), reach),
            before.serial));
  }

  private boolean put(Known entry) {
    Known before = known.put(entry.person.user(), entry);
    distinct.clear();
    nameKeys.add(Names.key(entry.person.name()));
    if (before != null) {
      nameKeys.remove(Names.key(before.person.name()));
    }
    boolean changed = !entry.equals(before);
    revision += changed ? 1 : 0;
    return changed;
  }

  public synchronized byte[] encode() {
    return new Encoder()
        .list(
            known.values(),
            (entry, out) -> {
              Person person = entry.person;
              out.name(person.user().name()).name(person.name()).name(person.department());
              out.bool(person.hasNamesake()).name(person.reach().name()).u64(entry.serial);
            })
        .toBytes();
  }

  synchronized void load(List<Known> stored) {
    stored.forEach(this::put);
  }

  static Known read(Decoder in) {
    return new Known(
        new Person(
            UserId.read(in), in.name(), "", in.name(), in.bool(), Person.Reach.valueOf(in.name())),
        in.u64());
  }
}

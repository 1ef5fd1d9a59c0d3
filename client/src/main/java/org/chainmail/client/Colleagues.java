package org.chainmail.client;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.host.CoreThread;
import org.chainmail.client.host.NettyHost;
import org.chainmail.client.people.Absence;
import org.chainmail.client.people.Audience;
import org.chainmail.client.people.Person;
import org.chainmail.device.directory.AddressBook;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.UserId;

/** Who is who, by what the authority signed. Thread-safe, and no call blocks. */
public final class Colleagues {
  private final CoreThread thread;

  Colleagues(CoreThread thread) {
    this.thread = thread;
  }

  /**
   * As this device knows them, offline too. Those whom it does not know, or has not checked lately,
   * are looked up, and {@link DeviceListener#onPeopleChanged} says if that changes anything.
   */
  public List<Person> of(Collection<UserId> users) {
    AddressBook book = refreshed(List.copyOf(users));
    return users.stream().map(user -> book.of(user, "")).toList();
  }

  public Person of(UserId user) {
    return of(List.of(user)).getFirst();
  }

  /** The user of a device that signed something. */
  public Person of(Certificate device) {
    return refreshed(List.of(device.subject())).of(device.subject(), device.claims().displayName());
  }

  /** Asks the relay first. */
  public CompletableFuture<List<Person>> lookUp(Collection<UserId> users) {
    List<UserId> asked = List.copyOf(users);
    return thread.ask((core, result) -> core.colleagues().lookUp(asked, result));
  }

  /**
   * The best matches for words of a login, name, job title or department, in any order. Leavers and
   * this device's own user are never found.
   */
  public CompletableFuture<List<Person>> search(String text, int limit, Collection<UserId> except) {
    List<UserId> others = List.copyOf(except);
    return thread.ask((core, result) -> core.colleagues().search(text, limit, others, result));
  }

  /** Asks the relay who in a conversation would not get a message. */
  public CompletableFuture<Audience> audience(Summary conversation) {
    return thread.ask((core, result) -> core.colleagues().audience(conversation, result));
  }

  /** Asks the relay which of the users are off duty. */
  public CompletableFuture<List<Absence>> offDuty(Collection<UserId> users) {
    Set<UserId> asked = new LinkedHashSet<>(users);
    return thread.ask((core, result) -> core.attention().absences(asked, result));
  }

  /** Those of the users who can be given no seat, since they have left or were never listed. */
  public CompletableFuture<List<UserId>> notOnStaff(Collection<UserId> users) {
    List<UserId> asked = List.copyOf(users);
    return thread.ask((core, result) -> core.colleagues().notOnStaff(asked, result));
  }

  private AddressBook refreshed(List<UserId> users) {
    AddressBook book = thread.core().addressBook();
    if (book.isAnyDue(users, NettyHost.nowMillis())) {
      thread.tell(core -> core.colleagues().refresh(users));
    }
    return book;
  }
}

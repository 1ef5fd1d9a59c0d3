package org.chainmail.client.people;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Summary;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.UserId;

/** Who is who, by what the authority signed. Thread-safe, and no call blocks. */
public interface Colleagues {
  /**
   * As this device knows them, offline too. Those whom it does not know, or has not checked lately,
   * are looked up, and {@link DeviceListener#onPeopleChanged} says if that changes anything.
   */
  List<Person> of(Collection<UserId> users);

  default Person of(UserId user) {
    return of(List.of(user)).getFirst();
  }

  /** The user of a device that signed something. */
  Person of(Certificate device);

  /** Asks the relay first. */
  CompletableFuture<List<Person>> lookUp(Collection<UserId> users);

  /**
   * The best matches for words of a login, name or department, in any order. Leavers and this
   * device's own user are never found.
   */
  CompletableFuture<List<Person>> search(String text, int limit, Collection<UserId> except);

  /** Asks the relay who in a conversation would not get a message. */
  CompletableFuture<Audience> audience(Summary conversation);
}

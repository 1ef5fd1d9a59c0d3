package org.chainmail.client.host;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.Summary;
import org.chainmail.client.people.Audience;
import org.chainmail.client.people.Colleagues;
import org.chainmail.client.people.Person;
import org.chainmail.device.directory.AddressBook;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.UserId;

/** Answers at once from the core's address book, and has the core look up whoever is due. */
record LocalColleagues(CoreThread thread) implements Colleagues {
  @Override
  public List<Person> of(Collection<UserId> users) {
    AddressBook book = refreshed(List.copyOf(users));
    return users.stream().map(user -> book.of(user, "")).toList();
  }

  @Override
  public Person of(Certificate device) {
    return refreshed(List.of(device.subject())).of(device.subject(), device.claims().displayName());
  }

  private AddressBook refreshed(List<UserId> users) {
    AddressBook book = thread.core().addressBook();
    if (book.isAnyDue(users, NettyHost.nowMillis())) {
      thread.tell(core -> core.colleagues().refresh(users));
    }
    return book;
  }

  @Override
  public CompletableFuture<List<Person>> lookUp(Collection<UserId> users) {
    List<UserId> asked = List.copyOf(users);
    return thread.ask((core, result) -> core.colleagues().lookUp(asked, result));
  }

  @Override
  public CompletableFuture<List<Person>> search(String text, int limit, Collection<UserId> except) {
    List<UserId> others = List.copyOf(except);
    return thread.ask((core, result) -> core.colleagues().search(text, limit, others, result));
  }

  @Override
  public CompletableFuture<Audience> audience(Summary conversation) {
    return thread.ask((core, result) -> core.colleagues().audience(conversation, result));
  }
}

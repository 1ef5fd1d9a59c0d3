package org.chainmail.client.engine;

import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.chainmail.client.Summary;
import org.chainmail.client.people.Audience;
import org.chainmail.client.people.Colleagues;
import org.chainmail.client.people.Person;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.relay.Search;

/** Answers from the address book, and keeps that up to date and on disk. */
final class LocalColleagues implements Colleagues {
  /** Sends a request from any thread, and gives what a step makes of the reply. */
  interface Asker {
    <T> CompletableFuture<T> ask(DeviceFrame.Builder request, Function<Directory, T> read);
  }

  private static final String NOTE = "address-book";

  /** Each costs a signature check or two, on the thread that delivers messages. */
  private static final int USERS_PER_LOOKUP = 50;

  private final UserId self;
  private final People people;
  private final DeviceStore store;
  private final Asker asker;
  private final LongSupplier nowMillis;
  private final Runnable onChanged;
  private final AddressBook book = new AddressBook();

  LocalColleagues(
      UserId self,
      People people,
      DeviceStore store,
      Asker asker,
      LongSupplier nowMillis,
      Runnable onChanged) {
    this.self = self;
    this.people = people;
    this.store = store;
    this.asker = asker;
    this.nowMillis = nowMillis;
    this.onChanged = onChanged;
  }

  /** In a step. */
  void load() {
    Optional.ofNullable(store.note(NOTE)).ifPresent(book::load);
    people.onRevoked(
        user -> {
          if (book.expire(user)) {
            refresh(List.of(user));
          }
        });
  }

  @Override
  public List<Person> of(Collection<UserId> users) {
    refresh(users);
    return users.stream().map(user -> book.of(user, "")).toList();
  }

  @Override
  public Person of(Certificate device) {
    refresh(List.of(device.subject()));
    return book.of(device.subject(), device.claims().displayName());
  }

  private void refresh(Collection<UserId> users) {
    for (List<UserId> part :
        Lists.partition(book.takeDue(users, nowMillis.getAsLong()), USERS_PER_LOOKUP)) {
      var _ =
          lookUp(part)
              .exceptionally(
                  _ -> {
                    part.forEach(book::expire);
                    return List.of();
                  });
    }
  }

  @Override
  public CompletableFuture<List<Person>> lookUp(Collection<UserId> users) {
    List<UserId> asked = List.copyOf(users);
    return asker.ask(
        People.lookup(asked, Lookup.Detail.CARDS), reply -> learn(people.described(reply), asked));
  }

  @Override
  public CompletableFuture<Audience> audience(Summary conversation) {
    List<UserId> members = List.copyOf(conversation.members().keySet());
    return asker.ask(
        People.lookup(members, Lookup.Detail.ABSENT),
        reply -> {
          Set<Person> concerned = new LinkedHashSet<>(learn(people.described(reply), members));
          conversation.unconfirmed().forEach(user -> concerned.add(book.of(user, "")));
          return Audience.of(self, conversation, List.copyOf(concerned));
        });
  }

  /** Gives those who were asked about and are in the answer, in the order asked. */
  private List<Person> learn(List<AddressBook.Known> answer, List<UserId> asked) {
    Set<UserId> unanswered = new HashSet<>(asked);
    boolean changed = false;
    for (AddressBook.Known known : answer) {
      if (unanswered.remove(known.person().user())) {
        changed |= book.learn(known, nowMillis.getAsLong());
      }
    }
    if (changed) {
      store.putNote(NOTE, book.encode());
      onChanged.run();
    }
    return asked.stream()
        .filter(it -> !unanswered.contains(it))
        .map(it -> book.of(it, ""))
        .toList();
  }

  @Override
  public CompletableFuture<List<Person>> search(String text, int limit, Collection<UserId> except) {
    Search.Builder search =
        Search.newBuilder().setText(text).setLimit(limit).addExcept(self.name());
    except.forEach(user -> search.addExcept(user.name()));
    return asker.ask(
        DeviceFrame.newBuilder().setSearch(search),
        reply ->
            people.described(reply).stream().map(it -> book.distinguished(it.person())).toList());
  }
}

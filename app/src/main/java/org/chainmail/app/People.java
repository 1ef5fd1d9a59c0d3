package org.chainmail.app;

import java.util.Collection;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.Summary;
import org.chainmail.client.people.Audience;
import org.chainmail.client.people.Colleagues;
import org.chainmail.client.people.Person;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.UserId;

/** Colleagues as the page is told of them. */
final class People {
  private final Colleagues colleagues;

  People(Device device) {
    this.colleagues = device.colleagues();
  }

  View.Person of(Certificate device) {
    return view(colleagues.of(device));
  }

  View.Person of(UserId user) {
    return view(colleagues.of(user));
  }

  List<View.Person> of(Collection<UserId> users) {
    return colleagues.of(users).stream().map(People::view).toList();
  }

  List<String> cautions(UserId self, Summary summary) {
    return Audience.of(self, summary, colleagues.of(summary.members().keySet())).cautions();
  }

  static View.Person view(Person person) {
    return new View.Person(
        person.user().name(), person.label(), person.department(), View.word(person.reach()));
  }
}

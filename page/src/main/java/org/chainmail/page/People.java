package org.chainmail.page;

import java.util.Collection;
import java.util.List;
import org.chainmail.client.Summary;
import org.chainmail.client.people.Audience;
import org.chainmail.client.people.Person;
import org.chainmail.device.DeviceCore;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.UserId;

/** Colleagues as the page is told of them. */
record People(DeviceCore device) {
  /** Also once the device has ended. */
  View.Person self() {
    Certificate own = device.signer().certificate();
    return device.ending().isEmpty()
        ? of(own)
        : view(device.addressBook().of(own.subject(), own.claims().displayName()));
  }

  View.Person of(Certificate signer) {
    return view(device.colleagues().of(signer));
  }

  View.Person of(UserId user) {
    return of(List.of(user)).getFirst();
  }

  List<View.Person> of(Collection<UserId> users) {
    return device.colleagues().of(users).stream().map(People::view).toList();
  }

  List<String> cautions(UserId self, Summary summary) {
    return Audience.of(self, summary, device.colleagues().of(summary.members().keySet()))
        .cautions();
  }

  static View.Person view(Person person) {
    return new View.Person(
        person.user().name(), person.label(), person.department(), View.word(person.reach()));
  }
}

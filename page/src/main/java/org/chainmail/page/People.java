package org.chainmail.page;

import java.util.Collection;
import java.util.List;
import org.chainmail.client.people.Absence;
import org.chainmail.client.people.Person;
import org.chainmail.client.text.Legible;
import org.chainmail.device.DeviceCore;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.UserId;

/** Colleagues as the page is told of them. */
record People(DeviceCore device) {
  /** Also once the device has ended. */
  Shown.Person self() {
    Certificate own = device.signer().certificate();
    return device.ending().isEmpty()
        ? of(own)
        : view(device.addressBook().of(own.subject(), own.claims().displayName()));
  }

  Shown.Person of(Certificate signer) {
    return view(device.colleagues().of(signer));
  }

  Shown.Person of(UserId user) {
    return of(List.of(user)).getFirst();
  }

  List<Shown.Person> of(Collection<UserId> users) {
    return device.colleagues().of(users).stream().map(People::view).toList();
  }

  Shown.Role of(Duty duty) {
    return new Shown.Role(
        duty.role().name(),
        Legible.line(duty.name()),
        duty.holder().map(this::of).orElse(null),
        duty.backup().map(this::of).orElse(null),
        duty.hasEnded(),
        duty.handoverSerial(),
        duty.handover().map(Handover::atMillis).orElse(0L),
        duty.rota().patienceSeconds(),
        List.of());
  }

  /** With all who are on its rota. */
  Shown.Role inFull(Duty duty) {
    Shown.Role role = of(duty);
    return new Shown.Role(
        role.id(),
        role.name(),
        role.holder(),
        role.backup(),
        role.ended(),
        role.handover(),
        role.since(),
        role.patience(),
        of(duty.rota().people()));
  }

  static Shown.Person view(Person person) {
    return new Shown.Person(
        person.user().name(),
        person.label(),
        person.title(),
        person.department(),
        Shown.word(person.reach()));
  }

  static Shown.Absence view(Absence absence) {
    return new Shown.Absence(
        view(absence.person()),
        absence.untilMillis(),
        absence.cover().map(People::view).orElse(null));
  }
}

package org.chainmail.authority.staff;

import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.wire.authority.PersonRecord;

/** The directory as an operator's command has fetched it. */
public final class KnownPeople implements Recognition.Known {
  private final Map<String, PersonRecord> byLogin = new HashMap<>();
  private final Multimap<String, PersonRecord> byNumber;

  public KnownPeople(List<PersonRecord> people) {
    for (PersonRecord person : people) {
      byLogin.put(person.getUser(), person);
      byLogin.put(Logins.of(person), person);
    }
    byNumber = Multimaps.index(people, it -> StaffNumbers.key(it.getStaffNumber()));
  }

  @Override
  public Optional<PersonRecord> called(String login) {
    return Optional.ofNullable(byLogin.get(login));
  }

  @Override
  public List<PersonRecord> numbered(String number) {
    return List.copyOf(byNumber.get(StaffNumbers.key(number)));
  }
}

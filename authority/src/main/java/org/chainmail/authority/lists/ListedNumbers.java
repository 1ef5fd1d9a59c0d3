package org.chainmail.authority.lists;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.authority.lists.StaffList.Person;
import org.chainmail.authority.staff.StaffNumbers;
import org.chainmail.frames.directory.Names;

/** The staff numbers in one list, and whether each picks out one person. */
final class ListedNumbers {
  private final Map<String, Person> firstHolders = new HashMap<>();

  ListedNumbers(List<Person> people) {
    people.forEach(it -> firstHolders.putIfAbsent(StaffNumbers.key(it.number().orElse("")), it));
  }

  /** Empty for a placeholder. A row of nines is one, unless the numbers have come that far. */
  Optional<Person> holderOf(String number) {
    return Optional.ofNullable(firstHolders.get(StaffNumbers.key(number)))
        .filter(_ -> StaffNumbers.isReal(number, firstHolders::containsKey));
  }

  /** Why nothing would tell this person from a namesake, if that is so. */
  Optional<String> flawOf(Person person) {
    String number = person.number().orElse("");
    Optional<Person> holder = holderOf(number);
    if (holder.isEmpty()) {
      return Optional.of(
          "has no staff number" + (number.isEmpty() ? "" : ", only \"" + number + '"'));
    }
    return holder
        .filter(it -> !Names.samePerson(it.displayName(), person.displayName()))
        .map(it -> "has the same staff number as %s has".formatted(it.user()));
  }
}

package org.chainmail.client.people;

import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Someone who is off duty, and who covers for them.
 *
 * @param absentCover who was named to, but is off duty too, has left or has no device
 */
public record Absence(
    Person person, long untilMillis, Optional<Person> cover, Optional<Person> absentCover) {
  /** Whole sentences. {@code time} writes out a moment. */
  public String describe(LongFunction<String> time) {
    return "%s is off duty until %s. %s"
        .formatted(
            person.distinctName(),
            time.apply(untilMillis),
            cover
                .map(it -> it.label() + " covers.")
                .or(() -> absentCover.map(Absence::whyNot))
                .orElse("Nobody is named to cover."));
  }

  private static String whyNot(Person named) {
    return "Nobody covers, since %s %s."
        .formatted(
            named.distinctName(),
            switch (named.reach()) {
              case DEVICE -> "is off duty too";
              case NO_DEVICE -> "has no device";
              case SUSPENDED -> "is suspended";
              case LEFT -> "has left";
            });
  }
}

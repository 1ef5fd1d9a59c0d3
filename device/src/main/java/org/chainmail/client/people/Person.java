package org.chainmail.client.people;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.text.Legible;
import org.chainmail.protocol.UserId;

/**
 * A user as colleagues know them. Show {@link #label}, since two people may have one name.
 *
 * @param name the login, until the name is known
 * @param title of their job. It is not stored, so it is empty until they are next looked up
 */
public record Person(
    UserId user, String name, String title, String department, boolean hasNamesake, Reach reach) {

  public enum Reach {
    DEVICE,
    /** They can read what was sent to them once they enrol one, if they ever do. */
    NO_DEVICE,
    /** They get nothing for now, and all that they missed if that is undone. */
    SUSPENDED,
    LEFT
  }

  public Person {
    name = Legible.line(name).isEmpty() ? user.name() : Legible.line(name);
    title = Legible.line(title);
    department = Legible.line(department);
  }

  /** The name, and in brackets whatever tells them from a namesake, or that they get nothing. */
  public String label() {
    return named(
        switch (reach) {
          case DEVICE -> "";
          case NO_DEVICE -> "no device";
          case SUSPENDED -> "suspended";
          case LEFT -> "has left";
        });
  }

  /** For a sentence that itself says what they can receive. */
  public String distinctName() {
    return named("");
  }

  private String named(String remark) {
    String brackets =
        (hasNamesake ? Stream.of(department, user.name(), remark) : Stream.of(remark))
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining(", "));
    return brackets.isEmpty() ? name : name + " (" + brackets + ")";
  }
}

package org.chainmail.cli;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.Hash;

/** Finds a certificate by the start of its id. */
final class Ids {
  private static final int SHORTEST = 8;

  private Ids() {}

  /** {@code listing} is the command that shows the ids. */
  static <T> T only(List<T> held, Function<T, Hash> idOf, String start, String listing) {
    if (start.length() < SHORTEST) {
      throw new CommandFailure(Exit.USAGE, "Give " + SHORTEST + " or more digits of the id.");
    }
    List<T> matches =
        held.stream()
            .filter(it -> idOf.apply(it).toString().startsWith(start.toLowerCase(Locale.ROOT)))
            .toList();
    if (matches.size() != 1) {
      throw new CommandFailure(
          "%d unrevoked certificates start with %s. See '%s'."
              .formatted(matches.size(), start, listing));
    }
    return matches.getFirst();
  }
}

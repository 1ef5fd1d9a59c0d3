package org.chainmail.cli;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.authority.lists.StaffList;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Ruling;
import org.chainmail.wire.directory.JudgedOrders;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code invite} and {@code sync} share: reading a staff list, and writing invitations. */
final class InvitationOptions {
  @Option(
      names = "--days",
      paramLabel = "N",
      description = "How long invitations last. Default: 7.")
  int days = 7;

  @Option(names = "--returning", description = "A leaver's login is for that leaver, who is back.")
  boolean returning;

  @Option(names = "--renamed", description = "A login with a new name is still the same person's.")
  boolean renamed;

  @Option(
      names = "--renumbered",
      description = "A login with another staff number is still the same person's.")
  boolean renumbered;

  @Option(
      names = "--same-person",
      description = "A known login is for its owner, although no staff number shows that.")
  boolean samePerson;

  @Mixin SheetOptions sheet = new SheetOptions();

  @Option(
      names = "--name-column",
      paramLabel = "HEADING",
      description = "Default: the one headed name, or first and last names.")
  @Nullable String nameColumn;

  @Option(
      names = "--number-column",
      paramLabel = "HEADING",
      description = "Default: the one headed staff number or employee id.")
  @Nullable String numberColumn;

  @Option(
      names = "--without-numbers",
      description = "Take rows that have no staff number, although a namesake then goes unnoticed.")
  boolean withoutNumbers;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Write the invitations to a new CSV file that only you can read.")
  @Nullable Path file;

  Duration lifetime() {
    return Duration.ofDays(days);
  }

  /** With {@code setsAside}, a row that is wrong does not stop the others. */
  StaffList read(Path list, boolean setsAside, Consumer<String> operator) throws IOException {
    StaffList read = StaffList.read(list, sheet.format(), nameColumn, numberColumn, setsAside);
    if (!withoutNumbers) {
      read.requireNumberColumn();
    }
    if (!withoutNumbers && !setsAside) {
      read.requireNumbers();
    }
    read.requireKnownColumns();
    read.remarks().forEach(operator);

    List<StaffList.Person> unnumbered = read.unnumbered();
    if (withoutNumbers && !unnumbered.isEmpty()) {
      operator.accept(
          "People with no staff number of their own: %d, such as %s. Namesakes cannot be told apart: a newcomer who is given the login and name of one of them reads that person's conversations."
              .formatted(unnumbered.size(), unnumbered.getFirst().user()));
    }
    return read;
  }

  Set<UserId> possibleNamesakes(StaffList list, List<PersonRecord> directory) {
    return samePerson ? Set.of() : list.possibleNamesakes(directory);
  }

  static void tellOfUninvited(Collection<UserId> possibleNamesakes, Consumer<String> operator) {
    if (!possibleNamesakes.isEmpty()) {
      operator.accept(
          "Not invited, since their logins are known, and no staff number shows that they are the same people: %s. Make sure of each, and then run 'authority invite USER --same-person'."
              .formatted(Joiner.on(", ").join(possibleNamesakes)));
    }
  }

  Order confirmed(Order.Builder order) {
    return order.setReturning(returning).setRenamed(renamed).setRenumbered(renumbered).build();
  }

  /** The file comes first, so that nothing is changed unless its invitations can be handed out. */
  List<Invitation> apply(JudgedOrders draft, String page) throws IOException {
    List<Invitation> invitations =
        draft.rulings().stream()
            .map(Ruling::getInvitation)
            .filter(text -> !text.isEmpty())
            .map(Invitation::parse)
            .toList();
    if (file == null) {
      draft.apply();
      return invitations;
    }
    return new InvitationFile(file, page).apply(draft, invitations);
  }
}

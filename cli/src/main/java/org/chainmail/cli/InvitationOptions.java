package org.chainmail.cli;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.chainmail.authority.StaffList;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Ruling;
import org.chainmail.wire.directory.JudgedOrders;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;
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
      names = "--user-column",
      paramLabel = "HEADING",
      description = "Default: the one headed user, login or email.")
  @Nullable String userColumn;

  @Option(
      names = "--name-column",
      paramLabel = "HEADING",
      description = "Default: the one headed name, or first and last names.")
  @Nullable String nameColumn;

  @Option(
      names = "--number-column",
      paramLabel = "HEADING",
      description = "Default: the one headed staff number or employee id, if any.")
  @Nullable String numberColumn;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Write the invitations to a new CSV file that only you can read.")
  @Nullable Path file;

  Duration lifetime() {
    return Duration.ofDays(days);
  }

  StaffList read(Path list) throws IOException {
    return StaffList.read(list, userColumn, nameColumn, numberColumn);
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
    if (Files.exists(file)) {
      throw new CommandFailure(file + " already exists. Choose another name.");
    }
    // Without the byte-order mark, a spreadsheet would garble accented names.
    String text = table(invitations, page).collect(Collectors.joining("\r\n", "\uFEFF", "\r\n"));
    PrivateFiles.write(file, text.getBytes(StandardCharsets.UTF_8));
    try {
      draft.apply();
    } catch (IOException e) {
      Files.delete(file);
      throw e;
    }
    return invitations;
  }

  /** With a column of links, unless the page's address is empty. */
  static Stream<String> table(List<Invitation> invitations, String page) {
    return Stream.concat(
        Stream.of("user,name,expires,invitation" + (page.isEmpty() ? "" : ",link")),
        invitations.stream()
            .map(
                it ->
                    row(it)
                        + (page.isEmpty() ? "" : "," + CSVFormat.DEFAULT.format(it.linkAt(page)))));
  }

  private static String row(Invitation invitation) {
    Invitation.Terms terms = invitation.terms();
    return CSVFormat.DEFAULT.format(
        asText(terms.user().name()),
        asText(terms.displayName()),
        terms.expiry(),
        invitation.toText());
  }

  /** A spreadsheet would run a cell that starts like a formula. */
  private static String asText(String cell) {
    return CharMatcher.anyOf("=+-@").indexIn(cell) == 0 ? "'" + cell : cell;
  }
}

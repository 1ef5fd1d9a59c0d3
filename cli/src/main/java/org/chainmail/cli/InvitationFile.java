package org.chainmail.cli;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.JudgedOrders;
import org.chainmail.wire.identity.PrivateFiles;

/**
 * The file that invitations are handed out from. It is written before they are made, and has a mark
 * beside it until the authority has confirmed them, so that a command that lost its answer can be
 * run again.
 */
record InvitationFile(Path path, String page) {
  /** Gives all the invitations that the file then holds. */
  List<Invitation> apply(JudgedOrders draft, List<Invitation> fresh) throws IOException {
    boolean resumed = Files.exists(path);
    if (resumed && !isUnconfirmed(path)) {
      throw new CommandFailure(path + " already exists. Choose another name.");
    }
    List<Invitation> earlier = resumed ? read() : List.of();
    Map<UserId, Invitation> all = new LinkedHashMap<>();
    Stream.concat(earlier.stream(), fresh.stream()).forEach(it -> all.put(it.user(), it));
    PrivateFiles.write(markOf(path), new byte[0]);
    write(List.copyOf(all.values()));
    try {
      draft.apply();
    } catch (IOException e) {
      if (!(e instanceof AuthorityRefusal refusal) || refusal.isStored()) {
        throw new CommandFailure(
            Exit.PENDING,
            "Not confirmed: %s. Keep %s, and run this command again before you hand it out."
                .formatted(e.getMessage(), path));
      } else if (resumed) {
        write(earlier);
      } else {
        Files.delete(path);
        Files.delete(markOf(path));
      }
      throw e;
    }
    Files.delete(markOf(path));
    return List.copyOf(all.values());
  }

  static boolean isUnconfirmed(Path file) {
    return Files.exists(markOf(file));
  }

  private static Path markOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".unconfirmed");
  }

  private List<Invitation> read() throws IOException {
    CSVFormat format = CSVFormat.DEFAULT.builder().setHeader().get();
    try (CSVParser rows = format.parse(new StringReader(Files.readString(path)))) {
      return rows.stream().map(row -> Invitation.parse(row.get("invitation"))).toList();
    }
  }

  private void write(List<Invitation> invitations) throws IOException {
    // Without the byte-order mark, a spreadsheet would garble accented names.
    String text = table(invitations, page).collect(Collectors.joining("\r\n", "\uFEFF", "\r\n"));
    PrivateFiles.write(path, text.getBytes(StandardCharsets.UTF_8));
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

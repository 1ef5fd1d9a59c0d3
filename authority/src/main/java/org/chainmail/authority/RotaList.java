package org.chainmail.authority;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.directory.AuthorityRefusal;
import org.chainmail.wire.directory.Names;
import org.jspecify.annotations.Nullable;

/** The on-call roles in a {@link Sheet} that has a row for each role and person. */
public final class RotaList {
  private static final List<String> ROLE =
      List.of("role", "oncallrole", "rota", "oncall", "dienst", "rolle", "garde");

  private RotaList() {}

  /** A row with no role continues the one above, as merged cells are saved. */
  public static List<ListRole> read(Path file, @Nullable String userHeading) throws IOException {
    Sheet sheet =
        Sheet.read(
            file,
            row ->
                StaffColumns.hasUser(row, userHeading) && StaffColumns.find(row, null, ROLE) >= 0,
            "needs a column headed role, and one headed user, login or email. Name another with --user-column.");
    int roleColumn = StaffColumns.find(sheet.headings(), null, ROLE);
    int userColumn = StaffColumns.user(sheet.headings(), userHeading);
    Map<String, ListRole.Builder> roles = new LinkedHashMap<>();
    List<String> names = new ArrayList<>();
    sheet.forEach(
        row -> {
          String written = StaffColumns.cell(row.cells(), roleColumn);
          if (!written.isEmpty()) {
            names.add(written);
            Vetting.checkDisplayName("the role", written);
          } else if (names.isEmpty()) {
            throw new AuthorityRefusal("it names no role");
          }
          roles
              .computeIfAbsent(
                  Names.key(names.getLast()), _ -> ListRole.newBuilder().setName(names.getLast()))
              .addPeople(Sheet.login(StaffColumns.cell(row.cells(), userColumn)).name());
        });
    return roles.values().stream().map(ListRole.Builder::build).toList();
  }
}

package org.chainmail.authority.lists;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the operator says of a staff list or a rota, where the file alone leaves doubt.
 *
 * @param userHeading the column of logins, if it has none of the usual headings
 * @param ignoredHeadings the columns that are to decide nothing
 */
public record SheetFormat(
    Charset encoding, @Nullable String userHeading, List<String> ignoredHeadings) {
  public static final SheetFormat USUAL = new SheetFormat(StandardCharsets.UTF_8, null, List.of());

  boolean ignores(String heading) {
    return ignoredHeadings.stream()
        .anyMatch(it -> StaffColumns.key(it).equals(StaffColumns.key(heading)));
  }

  /** An ignored column keeps its place, under an empty heading. */
  List<String> heeded(List<String> headings) {
    return headings.stream().map(it -> ignores(it) ? "" : it).toList();
  }
}

package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Phrases.after;
import static org.chainmail.connectors.hl7.Phrases.bracketed;
import static org.chainmail.connectors.hl7.Phrases.firstOf;
import static org.chainmail.connectors.hl7.Phrases.joined;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.connectors.hl7.Fields.Value;

/** Reads one OBX and its notes. */
final class ResultReader {
  static final Set<String> PRELIMINARY = Set.of("P", "R", "S", "I");

  /** HL7's panic and off-scale flags, and the usual local ones. */
  private static final Pattern CRITICAL =
      Pattern.compile("(?i)HH|LL|AA|<|>|C|C[HL]|P[HL]|CRIT.*|PANIC.*");

  private static final Pattern BETWEEN_FLAGS = Pattern.compile("[,;&]\\s*|(?<=^\\w{1,2}) ");
  static final String WITHDRAWN = "WITHDRAWN,";

  private static final Set<String> CORRECTED = Set.of("C", "W", "D", "A");
  private static final Set<String> PLAIN = Set.of("", "F", "U", "V", "B", "A");
  private static final Set<String> PROSE = Set.of("TX", "FT");
  private static final Map<String, String> VOID =
      Map.of("W", WITHDRAWN, "D", WITHDRAWN, "X", "NOT OBTAINED,", "N", "NOT ASKED FOR,");
  private static final String CONFIRMED = "now final, with the value sent before";
  private static final Set<String> NATURES = Set.of("", "A", "N", "R", "S", "SP", "B", "ST");
  private static final String SHIFTED = "  Note: its fields may be out of place. It came as ";
  private static final String NO_VALUE = "no value";

  private final OrderSegments.Noted noted;
  private final Fields result;
  private final String status;

  ResultReader(OrderSegments.Noted noted) {
    this.noted = noted;
    result = noted.fields();
    status = result.get(11);
  }

  boolean isFinal() {
    return status.equals("F") || status.equals("U");
  }

  boolean corrects() {
    return CORRECTED.contains(status);
  }

  boolean isPreliminary() {
    return PRELIMINARY.contains(status);
  }

  boolean is(Names code, String group) {
    return Coded.of(result.first(3)).names().with(code) == Names.Agreement.SAME
        && group().equals(group);
  }

  /** Groups tie sensitivities to organisms. In prose under one code they only number the lines. */
  static boolean haveGroups(List<ResultReader> results) {
    Map<String, List<ResultReader>> groups =
        results.stream()
            .filter(it -> !it.group().isEmpty())
            .collect(Collectors.groupingBy(ResultReader::group));
    return groups.size() > 1
        && (groups.values().stream()
                    .filter(it -> !it.stream().allMatch(ResultReader::isProse))
                    .count()
                > 1
            || groups.values().stream()
                .anyMatch(
                    group -> group.stream().map(it -> it.result.get(3)).distinct().count() > 1));
  }

  private boolean isProse() {
    return PROSE.contains(result.get(2));
  }

  Optional<Fields> specimen() {
    return noted.specimen();
  }

  String words(String ordersTime, boolean withGroup, String specimen) {
    String line =
        joined(
            " ",
            VOID.getOrDefault(status, ""),
            firstOf(Coded.of(result.first(3)).withOtherWords(), "Unnamed result") + ":",
            onlyConfirms() ? CONFIRMED : laidOut(),
            Coded.of(result.first(6)).asUnit(),
            bracketed(after("range ", String.join(", ", result.whole(7)))),
            joined(
                " ",
                flags().map(it -> firstOf(it.code().matches("\\d*") ? it.label() : "", it.code()))),
            isCritical() ? "CRITICAL" : "",
            bracketed(
                joined(
                    ", ",
                    taken().equals(ordersTime) ? "" : after(ReportReader.TAKEN, taken()),
                    site(),
                    after("specimen ", specimen),
                    withGroup ? after("group ", group()) : "")),
            statusInWords());
    boolean isShown = isShifted() && !isADocument();
    return joined("\n", line, isShown ? SHIFTED + result.asItCame() : "", noted.notesAsShown());
  }

  /** A table begins on a line of its own, or the result's name would shift its first row. */
  private String laidOut() {
    String text = String.join("\n", result.indented(5));
    if (!isProse() || text.isBlank()) {
      return value();
    }
    return text.contains("\n") && text.contains("  ") ? "\n" + text : text;
  }

  /** As by a bar in its value that was not escaped. */
  private boolean isShifted() {
    return result.get(9).chars().anyMatch(Character::isLetter)
        || !NATURES.contains(result.get(10))
        || (!isAStatus(status) && shiftedStatus().isPresent());
  }

  private OptionalInt shiftedStatus() {
    return IntStream.iterate(12, result::reaches, it -> it + 1)
        .filter(it -> isAStatus(result.get(it)))
        .findFirst();
  }

  private static boolean isAStatus(String field) {
    return field.matches("[A-Z]");
  }

  private boolean isADocument() {
    return List.of("ED", "RP").contains(result.get(2));
  }

  String value() {
    return value(Coded::inFull);
  }

  /** As release 0.5.0 put it. */
  String oldValue() {
    return onlyConfirms() ? CONFIRMED : value(Coded::label);
  }

  private String value(Function<Coded, String> words) {
    String value =
        switch (result.get(2)) {
          case "ED", "RP" -> "[a document, which is not shown here]";
          case "CE", "CWE", "CNE", "CF" -> joined(", ", coded(5).map(words));
          case "SN" ->
              joined(
                  ", ",
                  result.repeats(5).stream()
                      .map(it -> joined(" ", it.components().stream().map(Value::text))));
          default -> String.join(isProse() ? "\n" : " ~ ", result.whole(5));
        };
    return value.isBlank() ? NO_VALUE : value;
  }

  private String statusInWords() {
    if (PLAIN.contains(status) || VOID.containsKey(status)) {
      return "";
    }
    return status.equals("C")
        ? "corrected"
        : isPreliminary() ? "preliminary" : "(status " + status + ")";
  }

  private boolean onlyConfirms() {
    return List.of("U", "V").contains(status) && value().equals(NO_VALUE);
  }

  boolean isCritical() {
    return !VOID.containsKey(status)
        && IntStream.range(8, isShifted() ? shiftedStatus().orElse(12) : 9)
            .boxed()
            .flatMap(this::coded)
            .flatMap(Coded::codesAndWords)
            .flatMap(BETWEEN_FLAGS::splitAsStream)
            .anyMatch(CRITICAL.asMatchPredicate());
  }

  private Stream<Coded> flags() {
    return coded(8);
  }

  private Stream<Coded> coded(int field) {
    return result.repeats(field).stream().map(Coded::of);
  }

  private String site() {
    return joined(", ", coded(20).map(Coded::label));
  }

  private String group() {
    return result.first(4).text();
  }

  private String taken() {
    return Times.shown(result.get(14));
  }
}

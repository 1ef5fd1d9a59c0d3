package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Phrases.after;
import static org.chainmail.connectors.hl7.Phrases.bracketed;
import static org.chainmail.connectors.hl7.Phrases.firstOf;
import static org.chainmail.connectors.hl7.Phrases.joined;

import com.google.common.base.Strings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.connectors.hl7.Fields.Value;
import org.chainmail.connectors.hl7.Result.Effect;
import org.chainmail.connectors.hl7.Result.Stage;

/** Reads one OBX and its notes. */
final class ResultReader {
  static final Set<String> PRELIMINARY = Set.of("P", "R", "S", "I");

  /** HL7's panic and off-scale flags, and the usual local ones. */
  private static final Pattern CRITICAL =
      Pattern.compile("(?i)HH|LL|AA|<|>|C|C[HL]|P[HL]|CRIT.*|PANIC.*");

  private static final Pattern BETWEEN_FLAGS = Pattern.compile("[,;&]\\s*|(?<=^\\w{1,2}) ");
  private static final Pattern AFTER_THE_READING =
      Pattern.compile("(?s)( \\(taken [^()]*\\))?( corrected| preliminary)?(\n  Note: .*)?$");
  private static final Pattern WHERE_FROM =
      Pattern.compile(" \\(([^()]*?)(?:(?:, )?specimen ([^()]*?))?(?:(?:, )?group ([^()]*))?\\)$");
  static final String NOTE = "\n  Note: ";
  private static final Pattern ANY_NUMBER = Pattern.compile(": [<>=+\\-. ]*\\d");
  private static final Pattern A_NUMBER =
      Pattern.compile("(?>.*?: )([<>]?)=? ?([+-]?) ?(\\d*[.,]\\d+|\\d+)(.*)");

  private static final Pattern AFTER_A_NAME = Pattern.compile(": | \\(");
  private static final Pattern LONE_SPACE = Pattern.compile("(?<=: ) (?=\\S)");
  private static final Pattern PENDING =
      Pattern.compile(
          "(?i)(?>.*?: )\\W*+(results? )?(pend(ing)?|to follow|await(ed|ing)|in pro(gr|c)ess)\\b\\W*+");

  /** The rest of a ratio, and the range, time and flags that follow a unit. */
  private static final Pattern NOT_THE_UNIT =
      Pattern.compile(
          "\\d| \\((range|taken) .*| ([A-Z]{1,2}|[<>]|(?i:high|low|(ab)?normal|(crit|panic)\\w*))(?= |$)");

  private static final Set<String> CORRECTED = Set.of("C", "W", "D", "A");
  private static final Set<String> PLAIN = Set.of("", "F", "U", "V", "B", "A");
  private static final Set<String> PROSE = Set.of("TX", "FT");
  private static final Map<String, String> VOID =
      Map.of("W", "WITHDRAWN,", "D", "WITHDRAWN,", "X", "NOT OBTAINED,", "N", "NOT ASKED FOR,");
  private static final String CONFIRMED = "now final, with the value sent before";
  private static final Set<String> NATURES = Set.of("", "A", "N", "R", "S", "SP", "B", "ST");
  private static final String SHIFTED = "its fields may be out of place. It came as ";
  private static final String APPENDED = "B";
  private static final String NO_VALUE = "no value";

  private final OrderSegments.Noted noted;
  private final Fields result;
  private final String status;

  ResultReader(OrderSegments.Noted noted) {
    this.noted = noted;
    result = noted.fields();
    status = result.get(11);
  }

  /** A result's words without its time, status and notes. */
  static String readingIn(String words) {
    return AFTER_THE_READING.matcher(unpadded(words)).replaceFirst("");
  }

  /** One space before a value or a note is only padding. More may put it in another column. */
  static String unpadded(String words) {
    return LONE_SPACE.matcher(words).replaceAll("");
  }

  /** So that a colon in the name is not taken for its end. */
  static String withoutName(String reading, Result.Subject subject) {
    Names names = subject.name().isEmpty() ? subject.code() : subject.name();
    return AFTER_A_NAME
        .matcher(reading)
        .results()
        .limit(Names.MOST)
        .filter(it -> names.has(reading.substring(0, it.start())))
        .findFirst()
        .map(it -> reading.substring(it.start()))
        .orElse(reading);
  }

  /** Prose can begin with such a word and go on to a finding. */
  static boolean saysPending(String reading, Result.Subject subject) {
    Matcher pending = PENDING.matcher(reading);
    return subject.isProse() ? pending.matches() : pending.lookingAt();
  }

  static boolean isEmpty(String reading) {
    return reading.contains(": " + NO_VALUE);
  }

  /** Whether that is its value, with nothing after it but flags. */
  static boolean gives(String reading, String value) {
    return reading.matches(".*?: (?i:" + Pattern.quote(value) + ")( A| AA CRITICAL| N)?");
  }

  /** Also without its site, specimen and group, which a value's own brackets may look like. */
  static String readingIn(String words, Result.Subject subject) {
    String reading = readingIn(words);
    Matcher from = WHERE_FROM.matcher(reading);
    boolean isOwn =
        from.find()
            && Stream.of(from.group(1), from.group(2))
                .allMatch(it -> Strings.isNullOrEmpty(it) || subject.taken().has(it))
            && (from.group(3) == null || subject.group().has(from.group(3)));
    return isOwn ? reading.substring(0, from.start()) : reading;
  }

  static boolean saysCorrected(String words) {
    Matcher end = AFTER_THE_READING.matcher(words);
    return end.find() && " corrected".equals(end.group(2));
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

  /** Anywhere in its words. */
  static boolean mayHoldANumber(String reading) {
    return ANY_NUMBER.matcher(reading).find();
  }

  static boolean isANumber(String reading) {
    return A_NUMBER.matcher(reading).matches();
  }

  /** Whatever their flags and ranges. False unless both are numbers of one unit. */
  static boolean numbersDiffer(String reading, String other) {
    Matcher first = A_NUMBER.matcher(reading);
    Matcher second = A_NUMBER.matcher(other);
    return first.matches()
        && second.matches()
        && unitIn(first).equals(unitIn(second))
        && (numberIn(first) != numberIn(second) || !first.group(1).equals(second.group(1)));
  }

  private static double numberIn(Matcher reading) {
    return Double.parseDouble(reading.group(2) + reading.group(3).replace(',', '.'));
  }

  private static String unitIn(Matcher reading) {
    return NOT_THE_UNIT.matcher(reading.group(4)).replaceAll("");
  }

  /** Its notes, if its value is no number, and so may only point to them. */
  static String notesInPlaceOfANumber(String words, Result.Subject subject) {
    int notes = words.indexOf(NOTE);
    return notes < 0 || isANumber(withoutName(words.substring(0, notes), subject))
        ? ""
        : unpadded(words.substring(notes));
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

  /** A result that has no stage of its own has its report's. */
  Result facts(Stage reports, String ordersStamp, String specimen) {
    Stage stage =
        status.equals("I") ? Stage.AWAITED : isPreliminary() ? Stage.PRELIMINARY : reports;
    // The rest of a partial report may be other samples of a series.
    String stamp = firstOf(result.get(14), stage == Stage.PARTIAL ? ordersStamp : "");
    Names code = Coded.of(result.first(3)).names();
    List<Value> oldCode =
        result.first(3).component(result.get(3).isEmpty() ? 2 : 1).subcomponents();
    return new Result(
        new Result.Subject(
            code.isEmpty() ? Names.of("unnamed") : code,
            Names.of(result.first(3).get(2)),
            Names.of(group()),
            Times.names(stamp)
                .and(Names.of(specimen, Result.Subject.SPECIMEN))
                .and(Names.of(site(), Result.Subject.SITE)),
            OldPostings.codeOf(oldCode.getFirst().text(), result.get(4)),
            oldCode.size() > 1,
            isProse()),
        stage,
        effect(),
        isCritical());
  }

  private Effect effect() {
    if (onlyConfirms()) {
      return Effect.LEAVES_ALL;
    }
    if (status.equals(APPENDED)) {
      return Effect.APPENDS;
    }
    if (VOID.containsKey(status)) {
      return Effect.VOIDS;
    }
    return value().equals(NO_VALUE) && !result.first(5).raw().equals("\"\"") && !status.equals("I")
        ? Effect.GIVES_NO_VALUE
        : Effect.GIVES_A_VALUE;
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
    return joined(
        "\n",
        line,
        isShown ? NOTE.substring(1) + SHIFTED + result.asItCame() : "",
        noted.notesAsShown());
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

  private boolean isCritical() {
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

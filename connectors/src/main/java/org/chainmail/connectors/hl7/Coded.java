package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Phrases.after;
import static org.chainmail.connectors.hl7.Phrases.bracketed;
import static org.chainmail.connectors.hl7.Phrases.firstOf;
import static org.chainmail.connectors.hl7.Phrases.joined;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A coded field: a code, its words and its system, the same three again, and ninth the original
 * text.
 */
record Coded(String whole, List<Fields.Value> parts) {
  /** A caret that was not escaped, as in "10^5", so that the parts cannot be trusted. */
  private static final Pattern POWER = Pattern.compile("(?<![\\w.-])x?10\\^-?\\d");

  private static final Pattern POWER_OF_A_UNIT = Pattern.compile("\\p{L}\\^-?[1-4](?![^/^ ])");

  /** Their codes are the symbols that people write. */
  private static final Pattern SYSTEM_OF_SYMBOLS = Pattern.compile("(?i)UCUM|ISO\\+?|ANSI?\\+?");

  static Coded of(Fields.Value field) {
    return new Coded(field.text(), field.components());
  }

  /** One that is itself a component. */
  static Coded within(Fields.Value component) {
    return new Coded(component.text(), component.subcomponents());
  }

  /** Its words, or else its code. */
  String label() {
    return hasStray(POWER) ? whole : firstOf(part(2), part(9), part(5), code(), whole);
  }

  /** For a place that may also hold free text, such as "skin & nail". */
  String labelOrWhole() {
    return code().contains(" ") || whole.contains(" & ") ? whole : label();
  }

  String withOtherWords() {
    String label = Ascii.toLowerCase(label());
    Stream<String> others =
        Stream.of(part(9), part(5)).filter(it -> !label.contains(Ascii.toLowerCase(it)));
    return joined(" ", label(), bracketed(joined("; ", others.distinct())));
  }

  /** Also with a code that may be part of the value, as in "3+" or "A^POS". */
  String inFull() {
    boolean codeSaysMore =
        (part(part(1).isEmpty() ? 6 : 3).isEmpty() || code().matches(".*[<>=+:%/].*"))
            && !Ascii.toLowerCase(label()).startsWith(Ascii.toLowerCase(code()));
    return joined(" ", codeSaysMore ? code() : "", withOtherWords());
  }

  String code() {
    return firstOf(part(1), part(4));
  }

  Stream<String> codesAndWords() {
    return Stream.of(1, 2, 4, 5, 9).map(this::part);
  }

  Names names() {
    return code().isEmpty()
        ? Names.of(label())
        : Names.of(part(1), part(3)).and(Names.of(part(4), part(6)));
  }

  /** It follows a number, and so must not begin with one that is only a code. */
  String asUnit() {
    if (hasStray(POWER) || hasStray(POWER_OF_A_UNIT)) {
      return whole
          .replaceFirst("(?<=/.{1,9})\\^+L$|\\^+(" + SYSTEM_OF_SYMBOLS + ")$", "")
          .replaceFirst("^(.{1,40})\\^\\1$", "$1");
    }
    int first = part(1).isEmpty() && part(2).isEmpty() ? 4 : 1;
    String code = part(first);
    String words = firstOf(part(first + 1), part(9), part(5));
    String system = part(first + 2);
    if (code.matches("[\\d.-]*")) {
      return firstOf(words, bracketed(after("unit ", whole)));
    }
    if (words.isEmpty() || words.equals(code) || SYSTEM_OF_SYMBOLS.matcher(system).matches()) {
      return code;
    }
    return system.isEmpty() ? code + " " + bracketed(words) : words + " " + bracketed(code);
  }

  private boolean hasStray(Pattern power) {
    return power.matcher(whole).results().count()
        > parts.stream().flatMap(part -> power.matcher(part.text()).results()).count();
  }

  private String part(int number) {
    return number > parts.size() ? "" : parts.get(number - 1).text();
  }
}

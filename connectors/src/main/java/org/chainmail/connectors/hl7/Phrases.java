package org.chainmail.connectors.hl7;

import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts together words of which any may be empty. */
final class Phrases {
  private Phrases() {}

  static String joined(String separator, String... parts) {
    return joined(separator, Stream.of(parts));
  }

  static String joined(String separator, Stream<String> parts) {
    return parts.filter(part -> !part.isEmpty()).collect(Collectors.joining(separator));
  }

  static String firstOf(String... choices) {
    return Stream.of(choices).filter(it -> !it.isEmpty()).findFirst().orElse("");
  }

  static String after(String label, String words) {
    return words.isEmpty() ? "" : label + words;
  }

  static String bracketed(String words) {
    return words.isEmpty() ? "" : "(" + words + ")";
  }
}

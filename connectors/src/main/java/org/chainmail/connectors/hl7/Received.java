package org.chainmail.connectors.hl7;

import java.util.List;

/**
 * One order's report, as it was read from a message.
 *
 * @param oldKeys what release 0.5.0 may have filed the order under
 * @param oldValues how it would have put the values
 * @param words of each {@link Piece}, by its number
 */
record Received(
    String ward,
    Report.Facts facts,
    List<String> oldKeys,
    List<String> oldValues,
    List<String> words) {
  boolean critical() {
    return facts.results().stream().anyMatch(Result::critical);
  }

  List<String> results() {
    return words.subList(Piece.FIRST_RESULT, words.size());
  }

  String text() {
    return Phrases.joined("\n", words.stream());
  }
}

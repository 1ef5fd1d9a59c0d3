package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.protocol.Limits;

/**
 * The text of a chat message, and where each piece lies in it, so that its words can be read back.
 */
final class Draft {
  static final String IN_DOUBT =
      "  This may have been replaced. ASK THE LABORATORY which result stands.";
  static final String TOO_LATE =
      "OUT OF DATE. A FINAL REPORT OF THIS ORDER CAME EARLIER, or a newer one did. This one does not replace it.";
  private static final String KEPT = "From the earlier report, and not sent again:";
  static final String EMPTIED = "A newer report of this order has replaced these results.";

  record Span(int start, int end) {}

  private final StringBuilder text = new StringBuilder();
  private final Map<Piece, Span> layout = new HashMap<>();
  private final Map<Piece, String> words;

  private Draft(Map<Piece, String> words) {
    this.words = words;
  }

  /** Each result goes under its own report's heading and notes, the newest report first. */
  static Draft showing(Set<Piece> results, Standing standing, Map<Piece, String> words) {
    Draft draft = new Draft(words);
    for (Report report : standing.reports().reversed()) {
      List<Piece> own = Standing.resultsOf(report).stream().filter(results::contains).toList();
      if (!own.isEmpty()) {
        draft.addHeadingOf(own.getFirst());
      }
      for (Piece result : own) {
        draft.add(result);
        if (draft.wordsOf(result).isEmpty()
            ? standing.hasNotesInDoubt(result)
            : standing.isInDoubt(result)) {
          var _ = draft.addLine(IN_DOUBT);
        }
      }
    }
    return draft;
  }

  /** For results of one report that were replaced before they came. */
  static Draft tooLate(List<Piece> results, Map<Piece, String> words) {
    Draft draft = new Draft(words);
    draft.addHeadingOf(results.getFirst());
    var _ = draft.addLine(TOO_LATE);
    results.forEach(draft::add);
    return draft;
  }

  /** For a message whose results have given way to those in another. */
  static Draft emptied(Piece former, Map<Piece, String> words) {
    Draft draft = new Draft(words);
    draft.add(former.beside(Piece.PATIENT));
    draft.add(former.beside(Piece.TITLE));
    var _ = draft.addLine(EMPTIED);
    return draft;
  }

  String text() {
    return text.toString();
  }

  Map<Piece, Span> layout() {
    return layout;
  }

  static boolean fits(String text) {
    return text.getBytes(UTF_8).length <= Limits.TEXT_BYTES;
  }

  private void addHeadingOf(Piece result) {
    Piece patient = result.beside(Piece.PATIENT);
    if (!text.isEmpty()) {
      var _ = addLine(KEPT);
    }
    if (text.indexOf(wordsOf(patient) + "\n") == 0) {
      layout.put(patient, new Span(0, wordsOf(patient).length()));
    } else {
      add(patient);
    }
    add(result.beside(Piece.TITLE));
    add(result.beside(Piece.NOTES));
  }

  private void add(Piece piece) {
    layout.put(piece, addLine(wordsOf(piece)));
  }

  private String wordsOf(Piece piece) {
    return words.getOrDefault(piece, "");
  }

  private Span addLine(String line) {
    text.append(text.isEmpty() || line.isEmpty() ? "" : "\n").append(line);
    return new Span(text.length() - line.length(), text.length());
  }
}

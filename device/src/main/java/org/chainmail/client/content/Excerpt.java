package org.chainmail.client.content;

import com.google.common.base.Strings;
import java.text.BreakIterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.text.Legible;
import org.chainmail.protocol.Hash;

/** Short forms of messages. Every cut shows, since half an order must not look like the whole. */
public final class Excerpt {
  private static final int CHARS = 280;

  /** Few, since a narrow screen shows only the start of an excerpt. */
  private static final int CONTEXT_CHARS = 24;

  private static final int DIFFERENCE_IN_SIGHT_CHARS = 60;

  private Excerpt() {}

  /** All that can be quoted or searched of a message: its text, and its file's name. */
  public static String wordsOf(Content content) {
    String file = content.file().map(it -> "\n" + Legible.line(it.name())).orElse("");
    String lead =
        content.isWithdrawn() ? "(withdrawn)" : content.patient().map(Patient::label).orElse("");
    return (lead + " " + Legible.text(content.text()) + file).strip();
  }

  public static String of(Message message) {
    return around(words(message), 0);
  }

  /** All its words but a file that both versions have, since that has not been withdrawn. */
  public static String wordsBeside(Message message, Message other) {
    boolean sameFile = chunksOf(message).isPresent() && chunksOf(message).equals(chunksOf(other));
    return sameFile ? caption(message) : words(message);
  }

  /**
   * From just before where two versions first differ. It can miss later changes, so it is for a
   * version that is quoted alone, and not as what the other was corrected to.
   */
  public static String contrasting(Message version, Message otherVersion) {
    String words = wordsBeside(version, otherVersion);
    String other = wordsBeside(otherVersion, version);
    int shared = Strings.commonPrefix(words, other).length();
    return withPatient(
        version,
        around(words, shared < DIFFERENCE_IN_SIGHT_CHARS || words.equals(other) ? 0 : shared));
  }

  /** With a position in its {@linkplain #wordsOf words} in sight. */
  public static String around(Message message, int position) {
    return withPatient(message, around(words(message), position));
  }

  /** Puts back what a cut took of the patient, without whom the words could be anyone's. */
  public static String withPatient(Message message, String excerpt) {
    String label = labelOf(message);
    if (label.isEmpty() || excerpt.startsWith(label)) {
      return excerpt;
    }
    for (int cut = 1; cut < label.length(); cut++) {
      if (excerpt.startsWith("…" + label.substring(cut))) {
        return label.substring(0, cut) + excerpt.substring(1);
      }
    }
    return label + " " + excerpt;
  }

  private static String labelOf(Message message) {
    return message
        .content()
        .filter(it -> !it.isWithdrawn())
        .flatMap(Content::patient)
        .map(Patient::label)
        .orElse("");
  }

  /** From the start of a word shortly before a position. */
  public static String around(String text, int position) {
    int start = position <= CONTEXT_CHARS ? 0 : cutBefore(text, position - CONTEXT_CHARS);
    int end = text.length() - start <= CHARS ? text.length() : cutBefore(text, start + CHARS);
    return (start > 0 ? "…" : "") + text.substring(start, end) + (end < text.length() ? "…" : "");
  }

  /** Between words if any end nearby, so that "250" is not cut to "25". */
  public static int cutBefore(String text, int position) {
    BreakIterator breaks = BreakIterator.getLineInstance(Locale.ROOT);
    breaks.setText(text);
    int boundary = breaks.preceding(position + 1);
    if (position - boundary <= CONTEXT_CHARS) {
      return boundary;
    }
    return Character.isLowSurrogate(text.charAt(position)) ? position - 1 : position;
  }

  private static Optional<List<Hash>> chunksOf(Message message) {
    return message.content().flatMap(Content::file).map(Attachment::chunks);
  }

  private static String caption(Message message) {
    String caption = Legible.text(message.content().orElseThrow().text()).strip();
    return withPatient(message, caption.isEmpty() ? "(no caption)" : caption);
  }

  private static String words(Message message) {
    return message.content().map(Excerpt::wordsOf).orElse("A message that cannot be shown");
  }
}

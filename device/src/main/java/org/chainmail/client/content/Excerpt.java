package org.chainmail.client.content;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.text.Legible;
import org.chainmail.protocol.Hash;

/**
 * Short forms of messages. Any earlier word can change what a dose means, so an excerpt starts
 * where its message does. It ends with a sentence, and shows the cut.
 */
public final class Excerpt {
  /** In place of a text of which nothing can safely be quoted. */
  public static final String POINTER = "(too long to quote: read it in full)";

  public static final int CHARS = 280;

  /** Where the words themselves are wanted, as in a search hit or beside a correction. */
  public static final int MOST_CHARS = 600;

  private static final CharMatcher STOP_OR_SPACE = CharMatcher.anyOf(".\n ");
  private static final int LONGEST_TITLE = "Prof".length();

  private Excerpt() {}

  /** All that can be quoted or searched of a message: its patient, text and file's name. */
  public static String wordsOf(Content content) {
    String file = content.file().map(it -> "\n" + Legible.line(it.name())).orElse("");
    return (leadOf(content) + Legible.text(content.text()) + file).strip();
  }

  public static String of(Message message) {
    return of(message, CHARS);
  }

  /** The patient is always named, and takes none of the characters. */
  public static String of(Message message, int chars) {
    return leadOf(message) + of(words(message), chars);
  }

  public static String of(String text, int chars) {
    int kept = keptOf(text, chars);
    if (kept == text.length()) {
      return text;
    }
    return kept == 0 ? POINTER : text.substring(0, kept).stripTrailing() + " …";
  }

  /** The length of the whole sentences that fit. */
  public static int keptOf(String text, int chars) {
    if (text.length() <= chars) {
      return text.length();
    }
    int kept = chars;
    while (kept > 0 && !startsSentence(text, kept)) {
      kept--;
    }
    return kept;
  }

  /** What goes before any quotation of it: its patient, without whom it could be anyone's. */
  public static String leadOf(Message message) {
    return message.content().map(Excerpt::leadOf).orElse("");
  }

  private static String leadOf(Content content) {
    return content.isWithdrawn()
        ? "(withdrawn)"
        : content.patient().map(it -> it.label() + " ").orElse("");
  }

  /** What follows its lead, but for a file that both versions have, since that still stands. */
  public static String wordsBeside(Message message, Message other) {
    if (chunksOf(message).isEmpty() || !chunksOf(message).equals(chunksOf(other))) {
      return words(message);
    }
    String caption = Legible.text(message.content().orElseThrow().text()).strip();
    return caption.isEmpty() ? "(no caption)" : caption;
  }

  /** In doubt it does not: a pasted line can break anywhere, and "i.v." or "Dr." ends nothing. */
  private static boolean startsSentence(String text, int at) {
    char first = text.charAt(at);
    char before = text.charAt(at - 1);
    if ("。！？".indexOf(before) >= 0) {
      return !Character.isDigit(first);
    }
    if (at < 2 || (before != ' ' && before != '\n') || Character.isWhitespace(first)) {
      return false;
    }
    boolean opens = Character.isLetter(first) && !Character.isLowerCase(first);
    return switch (text.charAt(at - 2)) {
      case '\n', '!', '?', '؟', '।' -> true;
      case '.' -> endsSentence(text, at - 2, opens);
      case ',', ':', ';' -> false;
      default -> before == '\n' && (opens || "-*•".indexOf(first) >= 0);
    };
  }

  private static boolean endsSentence(String text, int stop, boolean nextOpens) {
    int start = stop;
    while (start > 0 && !STOP_OR_SPACE.matches(text.charAt(start - 1))) {
      start--;
    }
    boolean isShort = stop - start <= LONGEST_TITLE;
    boolean isDotted =
        start > 1 && text.charAt(start - 1) == '.' && Character.isLetter(text.charAt(start - 2));
    return !isDotted && (!isShort || (nextOpens && !Character.isUpperCase(text.charAt(start))));
  }

  private static Optional<List<Hash>> chunksOf(Message message) {
    return message.content().flatMap(Content::file).map(Attachment::chunks);
  }

  private static String words(Message message) {
    return message
        .content()
        .map(it -> wordsOf(it).substring(leadOf(it).strip().length()).strip())
        .orElse("A message that cannot be shown");
  }
}

package org.chainmail.client.content;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.text.Legible;
import org.chainmail.protocol.Hash;

/**
 * Messages as they are shown away from their place. Any other word, before or after it, can change
 * what a dose means, so a text is quoted whole or not at all.
 */
public final class Excerpt {
  /** In place of a text that is too long. */
  public static final String POINTER = "(too long to quote: read it in full)";

  private static final int MOST_CHARS = 600;

  private Excerpt() {}

  /** All that can be quoted or searched of a message: its patient, text and file's name. */
  public static String wordsOf(Content content) {
    String file = content.file().map(it -> "\n" + Legible.line(it.name())).orElse("");
    return (leadOf(content) + Legible.text(content.text()) + file).strip();
  }

  /** The patient is always named, and takes none of the characters. */
  public static String of(Message message) {
    return leadOf(message) + of(words(message));
  }

  public static String of(String text) {
    return text.length() <= MOST_CHARS ? text : POINTER;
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

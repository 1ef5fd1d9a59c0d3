package org.chainmail.app;

import org.chainmail.client.Message;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Legible;
import org.jspecify.annotations.Nullable;

/** Short forms of messages, for quotations, the list and search. */
final class Excerpts {
  private static final int CODE_POINTS = 280;

  private Excerpts() {}

  static View.Excerpt of(Message message) {
    return of(message, textOf(message));
  }

  /** Cuts the text short visibly, since half an order must not look like the whole. */
  static View.Excerpt of(Message message, String text) {
    String shortened =
        text.codePointCount(0, text.length()) <= CODE_POINTS
            ? text
            : text.substring(0, text.offsetByCodePoints(0, CODE_POINTS)) + "…";
    return new View.Excerpt(
        message.index(), People.asCertified(message.sender()), shortened, writtenAt(message));
  }

  static String textOf(Message message) {
    return Content.in(message).map(Excerpts::textOf).orElse("A message that cannot be shown");
  }

  private static String textOf(Content content) {
    return Legible.line(content.text() + " " + content.file().map(Attachment::name).orElse(""));
  }

  /** Zero if unknown. A time in the future would hold a conversation at the top of the list. */
  static long writtenAt(Message message) {
    long claimed = message.letter().map(letter -> letter.writtenAtMillis()).orElse(0L);
    return Math.clamp(claimed, 0, System.currentTimeMillis());
  }

  static View.@Nullable FileLabel fileOf(Content content) {
    return content
        .file()
        .map(file -> new View.FileLabel(Legible.line(file.name()), file.size(), file.type()))
        .orElse(null);
  }
}

package org.chainmail.page;

import org.chainmail.client.Message;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Caution;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Excerpt;
import org.chainmail.client.text.Legible;
import org.jspecify.annotations.Nullable;

/**
 * Quotes messages for the page. Every quotation is made here, so none shows a withdrawn text
 * without the one that stands.
 *
 * @param annotations complete for every message that is quoted
 */
record Excerpts(Annotations annotations, People people) {
  Shown.Excerpt of(Message written) {
    Message message = annotations.completed(written);
    return of(
        message,
        annotations
            .successorOf(message)
            .or(() -> annotations.predecessorOf(message))
            .map(other -> Excerpt.contrasting(message, other))
            .orElseGet(() -> Excerpt.of(message)));
  }

  Shown.Excerpt of(Message message, String text) {
    return new Shown.Excerpt(
        message.conversation().toString(),
        message.index(),
        people.of(message.sender()),
        text,
        message.atMillis(),
        message.disowned(),
        Caution.doubtsAbout(message, annotations).stream()
            .flatMap(doubt -> doubt.brief().stream())
            .toList(),
        current(message));
  }

  /** What stands in a message's place, if it has been corrected. */
  Shown.@Nullable Excerpt current(Message message) {
    return annotations
        .successorOf(message)
        .map(successor -> of(successor, Excerpt.contrasting(successor, message)))
        .orElse(null);
  }

  static Shown.@Nullable FileLabel fileOf(Content content) {
    return content
        .file()
        .map(file -> new Shown.FileLabel(Legible.line(file.name()), file.size(), file.type()))
        .orElse(null);
  }
}

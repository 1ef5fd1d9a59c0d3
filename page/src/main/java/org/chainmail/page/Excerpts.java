package org.chainmail.page;

import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Caution;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Excerpt;
import org.chainmail.client.content.Patient;
import org.chainmail.client.text.Legible;
import org.jspecify.annotations.Nullable;

/**
 * Quotes messages for the page. Every quotation is made here, so none shows a withdrawn text
 * without the one that stands.
 *
 * @param annotations complete for every message that is quoted
 */
record Excerpts(Annotations annotations, People people) {
  private static final String UNDRAWABLE = "(this message cannot be shown here)";

  /** One message that cannot be quoted must not take the list, or a banner, with it. */
  Shown.Excerpt of(Message written) {
    try {
      Message message = annotations.completed(written);
      Message successor = annotations.successorOf(message).orElse(null);
      if (successor == null || successor.content().filter(Content::isWithdrawn).isPresent()) {
        return shown(message, Excerpt.of(message), null);
      }
      return shown(
          message, beside(message, successor), shown(successor, beside(successor, message), null));
    } catch (RuntimeException e) {
      return shown(written, UNDRAWABLE, null);
    }
  }

  /** What a correction withdrew, for the box above its own words. */
  Shown.Excerpt replaced(Message written, Message correction) {
    Message earlier = annotations.completed(written);
    return shown(earlier, beside(earlier, correction), null);
  }

  /** What stands in a message's place, if it has been corrected. */
  Shown.@Nullable Excerpt current(Message message) {
    return annotations
        .successorOf(message)
        .map(it -> Optional.ofNullable(of(message).current()).orElseGet(() -> of(it)))
        .orElse(null);
  }

  private static String beside(Message version, Message other) {
    return Excerpt.leadOf(version) + Excerpt.of(Excerpt.wordsBeside(version, other));
  }

  private Shown.Excerpt shown(Message message, String text, Shown.@Nullable Excerpt current) {
    return new Shown.Excerpt(
        message.conversation().toString(),
        message.index(),
        people.of(message.sender()),
        text,
        message.atMillis(),
        message.disowned(),
        message.content().filter(Content::isWithdrawn).isPresent(),
        message.content().map(Excerpts::patientOf).orElse(null),
        Caution.doubtsAbout(message, annotations).stream()
            .flatMap(doubt -> doubt.brief().stream())
            .toList(),
        current);
  }

  static Shown.@Nullable FileLabel fileOf(Content content) {
    return content
        .file()
        .map(file -> new Shown.FileLabel(Legible.line(file.name()), file.size(), file.type()))
        .orElse(null);
  }

  static Shown.@Nullable Patient patientOf(Content content) {
    return content.patient().map(Excerpts::view).orElse(null);
  }

  static Shown.Patient view(Patient patient) {
    return new Shown.Patient(patient.name(), patient.number());
  }
}

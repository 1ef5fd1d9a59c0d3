package org.chainmail.page;

import java.util.Optional;
import java.util.OptionalInt;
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
  private static final String TOO_MANY_CHANGES = "(too many changes to quote: read it in full)";

  Shown.Excerpt of(Message written) {
    Message message = annotations.completed(written);
    String alone =
        annotations
            .predecessorOf(message)
            .map(other -> Excerpt.contrasting(message, other))
            .orElseGet(() -> Excerpt.of(message));
    return of(message, alone, OptionalInt.empty());
  }

  /** With a position in its {@linkplain Excerpt#wordsOf words} in sight. */
  Shown.Excerpt around(Message written, int position) {
    Message message = annotations.completed(written);
    return of(message, Excerpt.around(message, position), OptionalInt.of(position));
  }

  /** What a correction withdrew, for the box above its own words. */
  Shown.Excerpt replaced(Message written, Message correction) {
    Message earlier = annotations.completed(written);
    Optional<Contrast> both = contrast(earlier, correction, OptionalInt.empty());
    return shown(earlier, both.map(Contrast::withdrawn).orElse(TOO_MANY_CHANGES), null);
  }

  /** What stands in a message's place, if it has been corrected. */
  Shown.@Nullable Excerpt current(Message message) {
    return annotations
        .successorOf(message)
        .map(it -> Optional.ofNullable(of(message).current()).orElseGet(() -> of(it)))
        .orElse(null);
  }

  private Shown.Excerpt of(Message message, String alone, OptionalInt wanted) {
    Message successor = annotations.successorOf(message).orElse(null);
    if (successor == null || successor.content().filter(Content::isWithdrawn).isPresent()) {
      return shown(message, alone, null);
    }
    String whole = Excerpt.wordsBeside(successor, message);
    Contrast both =
        contrast(message, successor, wanted)
            .orElse(
                new Contrast(
                    alone, whole.length() <= Contrast.MOST_CHARS ? whole : TOO_MANY_CHANGES));
    return shown(message, both.withdrawn(), shown(successor, both.standing(), null));
  }

  private static Optional<Contrast> contrast(Message earlier, Message later, OptionalInt wanted) {
    return Contrast.of(
            Excerpt.wordsBeside(earlier, later), Excerpt.wordsBeside(later, earlier), wanted)
        .map(
            it ->
                new Contrast(
                    Excerpt.withPatient(earlier, it.withdrawn()),
                    Excerpt.withPatient(later, it.standing())));
  }

  private Shown.Excerpt shown(Message message, String text, Shown.@Nullable Excerpt current) {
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

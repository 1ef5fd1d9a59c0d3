package org.chainmail.client.content;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.util.Optional;
import org.chainmail.client.Payload;
import org.chainmail.client.text.Legible;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;

/**
 * Whom a message or a conversation is about. A conversation's is the end of its title, so it is
 * encrypted, carried over a restore and searched as that is.
 */
public record Patient(String name, String number) {
  static final String EXTENSION = "patient";
  private static final int NAME_CHARS = 60;
  private static final int NUMBER_CHARS = 30;
  private static final String OPENING = "[Patient: ";

  public Patient {
    name = Legible.line(name).strip();
    number = Legible.line(number).strip();
    if (name.isEmpty()
        || name.length() > NAME_CHARS
        || CharMatcher.anyOf("[]").matchesAnyOf(name)) {
      throw new MalformedException(
          "a patient's name is 1 to " + NAME_CHARS + " characters, with no square bracket");
    }
    if (number.isEmpty()
        || number.length() > NUMBER_CHARS
        || CharMatcher.anyOf("[],").matchesAnyOf(number)) {
      throw new MalformedException(
          "a patient's number is 1 to "
              + NUMBER_CHARS
              + " characters, with no comma or square bracket");
    }
  }

  public static Optional<Patient> inTitle(String title) {
    int start = title.lastIndexOf(OPENING);
    int comma = title.lastIndexOf(',');
    return start < 0 || comma < start || !title.endsWith("]")
        ? Optional.empty()
        : MalformedException.orEmpty(
            () ->
                Optional.of(
                    new Patient(
                        title.substring(start + OPENING.length(), comma),
                        title.substring(comma + 1, title.length() - 1))));
  }

  /** What is left of a title without its patient. */
  public static String titleWithout(String title) {
    return inTitle(title).isEmpty()
        ? title
        : title.substring(0, title.lastIndexOf(OPENING)).strip();
  }

  /** The title with this patient, or with none, in place of any that it has. */
  public static String retitled(String title, Optional<Patient> patient) {
    String bare = titleWithout(title);
    if (bare.isEmpty()) {
      throw new MalformedException("only a conversation that has a name can be about one patient");
    }
    return patient.map(it -> bare + " " + it.label()).orElse(bare);
  }

  /** Such as "[Patient: Jane Doe, 4711]". */
  public String label() {
    return OPENING + name + ", " + number + "]";
  }

  Extension toExtension() {
    return Extension.of(EXTENSION, write(new Encoder()).toBytes()).asLasting().asCritical();
  }

  static Optional<Patient> in(Extension extension) {
    return MalformedException.orEmpty(
        () -> Optional.of(Decoder.whole(extension.data().toByteArray(), EXTENSION, Patient::read)));
  }

  Encoder write(Encoder out) {
    return out.blob(Payload.utf8(name)).blob(Payload.utf8(number));
  }

  static Patient read(Decoder in) {
    return new Patient(new String(in.blob(), UTF_8), new String(in.blob(), UTF_8));
  }

  /** Leaves both out, so that logs cannot leak them. */
  @Override
  public String toString() {
    return "a patient";
  }
}

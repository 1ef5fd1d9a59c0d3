package org.chainmail.client.content;

import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * A correction's place among the versions of its message. It lets a reader put them in their
 * author's order, however they landed and whichever the reader lacks.
 *
 * @param first the message's first version, unless the author's device could not find that
 * @param order when it was written, in Unix ms, but above that of every version which its device
 *     knew of
 * @param fileOrder that of the version which chose its file, or chose to have none
 * @param urgencyOrder that of the version which chose whether it is urgent
 * @param known its device had taken in every version through this entry
 * @param answers what the first version replied to
 */
public record Version(
    Optional<Citation> first,
    long order,
    long fileOrder,
    long urgencyOrder,
    Place known,
    Optional<Citation> answers) {
  /** The order of a correction that has yet to be sent: the highest that the encoding has. */
  private static final long DRAFT = (1L << 62) - 1;

  /** No order can be put out of reach: among equals, the later on the chain stands. */
  static final long LAST_ORDER = DRAFT - 1;

  /** A draft that keeps all that a version has. */
  static Version after(Message earlier) {
    Optional<Content> content = earlier.content();
    Optional<Citation> cites = content.flatMap(Content::cites);
    boolean isFirst =
        content.isPresent() && cites.filter(it -> it.kind() == Citation.Kind.CORRECTION).isEmpty();
    Version own =
        content
            .flatMap(Content::version)
            .orElseGet(
                () ->
                    new Version(
                        Optional.of(Citation.of(Citation.Kind.CORRECTION, earlier))
                            .filter(_ -> isFirst),
                        0,
                        0,
                        0,
                        Place.of(earlier),
                        cites.filter(it -> it.kind() == Citation.Kind.REPLY)));
    return new Version(
        own.first,
        DRAFT,
        Math.min(own.fileOrder, LAST_ORDER),
        Math.min(own.urgencyOrder, LAST_ORDER),
        own.known,
        own.answers);
  }

  public boolean isDraft() {
    return order == DRAFT;
  }

  /** Whether its author chose its file, or to have none, and did not just keep the one before. */
  public boolean choosesFile() {
    return fileOrder >= order;
  }

  public boolean choosesUrgency() {
    return urgencyOrder >= order;
  }

  Version choosingFile() {
    return new Version(first, order, order, urgencyOrder, known, answers);
  }

  Version choosingNoFileYet() {
    return new Version(first, order, order - 1, urgencyOrder, known, answers);
  }

  Version choosingUrgency() {
    return new Version(first, order, fileOrder, order, known, answers);
  }

  /** With the same choices, to be written again now. */
  Version asDraft() {
    return new Version(
        first,
        DRAFT,
        choosesFile() ? DRAFT : fileOrder,
        choosesUrgency() ? DRAFT : urgencyOrder,
        known,
        answers);
  }

  static Version read(Decoder in) {
    return new Version(
        in.optional(from -> new Citation(Citation.Kind.CORRECTION, from.u64(), from.hash())),
        in.u64(),
        in.u64(),
        in.u64(),
        Place.read(in),
        in.optional(from -> new Citation(Citation.Kind.REPLY, from.u64(), from.hash())));
  }

  void write(Encoder out) {
    known.write(out.optional(first, Version::name).u64(order).u64(fileOrder).u64(urgencyOrder));
    out.optional(answers, Version::name);
  }

  private static void name(Citation cited, Encoder out) {
    out.u64(cited.index()).hash(cited.hash());
  }
}

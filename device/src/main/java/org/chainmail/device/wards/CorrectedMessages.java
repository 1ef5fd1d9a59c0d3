package org.chainmail.device.wards;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Corrections;
import org.chainmail.protocol.evidence.Extent;

/** Finds what a reader who has only a range of messages could not know of them. */
final class CorrectedMessages {
  private record Replaced(Message message, Message standing) {}

  private final Corrections withinRange = new Corrections(List.of(), _ -> Optional.empty());
  private final List<Replaced> replaced = new ArrayList<>();
  private final List<Extent.Mark> marks = new ArrayList<>();

  private boolean lacksLaterEntries;

  /** Any of them may be a correction. */
  void setLacksLaterEntries(boolean lacks) {
    lacksLaterEntries = lacks;
  }

  /** For each message of the range. The annotations must be complete for it. */
  void add(Message message, Annotations annotations) {
    withinRange.add(message);
    annotations.successorOf(message).ifPresent(by -> replaced.add(new Replaced(message, by)));
    if (lacksLaterEntries || annotations.mayBeCorrected(message)) {
      marks.add(new Extent.Mark(message.index(), Extent.Mark.Kind.MAY_BE_CORRECTED));
    }
    annotations
        .stopOf(message)
        .map(
            stop ->
                stop == Citation.Kind.CANCELLED
                    ? Extent.Mark.Kind.CANCELLED
                    : Extent.Mark.Kind.EXPIRED)
        .ifPresent(kind -> marks.add(new Extent.Mark(message.index(), kind)));
  }

  List<Extent.Correction> corrections() {
    return replaced.stream()
        .filter(
            it ->
                withinRange
                    .successorOf(it.message)
                    .filter(shown -> shown.hash().equals(it.standing.hash()))
                    .isEmpty())
        .map(
            it ->
                new Extent.Correction(
                    it.message.index(),
                    it.standing.index(),
                    Optional.of(it.standing.conversation())
                        .filter(part -> !part.equals(it.message.conversation()))))
        .toList();
  }

  List<Extent.Mark> marks() {
    return marks;
  }
}

package org.chainmail.device.wards;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongFunction;
import org.chainmail.client.Message;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Corrections;
import org.chainmail.protocol.evidence.Extent;

/** Finds the messages of a range that would seem to stand, to a reader who has only that range. */
final class CorrectedMessages {
  private final LongFunction<Optional<Message>> messageAt;
  private final Corrections corrections;

  /** The indexes of all corrections, and of what they cite. */
  private final SortedSet<Long> versions = new TreeSet<>();

  CorrectedMessages(LongFunction<Optional<Message>> messageAt) {
    this.messageAt = messageAt;
    corrections = new Corrections(messageAt);
  }

  void add(Message message) {
    corrections.add(message);
    message
        .content()
        .flatMap(Content::cites)
        .filter(cited -> cited.kind() == Citation.Kind.CORRECTION)
        .ifPresent(cited -> versions.addAll(List.of(cited.index(), message.index())));
  }

  List<Extent.Correction> after(long first, long last) {
    List<Extent.Correction> found = new ArrayList<>();
    for (long index : versions) {
      if (index >= first && index <= last) {
        messageAt
            .apply(index)
            .flatMap(corrections::successorOf)
            .filter(standing -> standing.index() > last)
            .ifPresent(standing -> found.add(new Extent.Correction(index, standing.index())));
      }
    }
    return found;
  }
}

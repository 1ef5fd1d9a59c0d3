package org.chainmail.cli;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.client.Message;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Corrections;
import org.chainmail.client.content.Patient;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;

/**
 * Where an order to erase may end. A correction from a device that had missed another version takes
 * its file, patient or standing from that one, which must then stay too.
 */
final class ErasureCut {
  private record Meaning(
      Optional<List<Hash>> file,
      Optional<Patient> patient,
      boolean urgent,
      boolean stands,
      boolean withdrawn) {}

  private ErasureCut() {}

  static boolean isCorrection(Message message) {
    return message.content().flatMap(Content::corrects).isPresent();
  }

  /** The highest index, up to the wanted one, that leaves every kept message as it reads now. */
  static long atMost(long wanted, List<ConversationId> parts, List<Message> corrections) {
    Corrections all = from(0, parts, corrections);
    long cut = wanted;
    while (true) {
      long tried = cut;
      Corrections kept = from(tried, parts, corrections);
      Set<Hash> spoiled =
          corrections.stream()
              .filter(it -> it.index() >= tried && !meaningOf(it, kept).equals(meaningOf(it, all)))
              .map(it -> lineOf(it, all))
              .collect(Collectors.toSet());
      OptionalLong needed =
          corrections.stream()
              .filter(it -> it.index() < tried && spoiled.contains(lineOf(it, all)))
              .mapToLong(Message::index)
              .max();
      if (needed.isEmpty()) {
        return cut;
      }
      cut = needed.getAsLong();
    }
  }

  private static Corrections from(
      long index, List<ConversationId> parts, List<Message> corrections) {
    Corrections known = new Corrections(parts, _ -> Optional.empty());
    corrections.stream().filter(it -> it.index() >= index).forEach(known::add);
    return known;
  }

  private static Hash lineOf(Message version, Corrections all) {
    return all.successorOf(version).orElse(version).hash();
  }

  private static Meaning meaningOf(Message version, Corrections known) {
    Content content = known.asRecorded(version).content().orElseThrow();
    return new Meaning(
        content.file().map(Attachment::chunks),
        content.patient(),
        content.urgent(),
        known.successorOf(version).isEmpty(),
        known.withdrawalOf(version).isPresent());
  }
}

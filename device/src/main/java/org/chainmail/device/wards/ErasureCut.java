package org.chainmail.device.wards;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Corrections;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Version;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;

/**
 * Where an order to erase may end. A correction from a device that had missed another version takes
 * its file, patient or standing from that one, which must then stay too. So must a correction of a
 * message that is kept in an earlier part.
 */
public final class ErasureCut {
  private record Meaning(
      Optional<List<Hash>> file,
      Optional<Patient> patient,
      boolean urgent,
      boolean stands,
      boolean withdrawn) {}

  private ErasureCut() {}

  public static boolean isCorrection(Message message) {
    return message.content().flatMap(Content::corrects).isPresent();
  }

  /**
   * For each part that is to be erased, the highest index, up to the wanted one, that leaves every
   * kept message as it reads now.
   *
   * @param versions part by part, in order: every correction, and the first versions that they cite
   */
  public static Map<ConversationId, Long> atMost(
      Map<ConversationId, Long> wanted, List<ConversationId> parts, List<Message> versions) {
    Corrections all = of(parts, versions);
    Map<ConversationId, Long> cuts = new LinkedHashMap<>(wanted);
    while (true) {
      Predicate<Message> isKept = it -> it.index() >= cuts.getOrDefault(it.conversation(), 0L);
      Corrections kept = of(parts, versions.stream().filter(isKept).toList());
      Set<Hash> spoiled =
          versions.stream()
              .filter(it -> isKept.test(it) && !meaningOf(it, kept).equals(meaningOf(it, all)))
              .map(it -> lineOf(it, all))
              .collect(Collectors.toSet());
      Set<Hash> staying =
          versions.stream().filter(isKept).map(Message::hash).collect(Collectors.toSet());
      Optional<Message> needed =
          versions.reversed().stream()
              .filter(isKept.negate())
              .filter(
                  it ->
                      spoiled.contains(lineOf(it, all)) || citedBy(it).anyMatch(staying::contains))
              .findFirst();
      if (needed.isEmpty()) {
        return cuts;
      }
      cuts.put(needed.get().conversation(), needed.get().index());
    }
  }

  /** The hashes of the versions that a correction names. */
  public static Stream<Hash> citedBy(Message correction) {
    return correction.content().stream()
        .flatMap(
            it ->
                Stream.concat(
                    it.corrects().stream(), it.version().flatMap(Version::first).stream()))
        .map(Citation::hash);
  }

  /** A first version is taken in only after a correction of it. */
  private static Corrections of(List<ConversationId> parts, List<Message> versions) {
    Corrections known = new Corrections(parts, _ -> Optional.empty());
    versions.reversed().forEach(known::add);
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

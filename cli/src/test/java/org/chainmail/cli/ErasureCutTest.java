package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.client.Message;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Corrections;
import org.chainmail.device.wards.ErasureCut;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;

class ErasureCutTest {
  @Test
  void noErasureChangesTheFilePatientOrStandingOfAMessageThatItKeeps() {
    int lowered = 0;
    int whole = 0;
    for (int seed = 0; seed < 6; seed++) {
      EditedWard ward = new EditedWard(seed);
      List<Message> all = ward.read().stream().map(EditedWard.Read::message).toList();
      List<ConversationId> parts = all.stream().map(Message::conversation).distinct().toList();
      Set<Hash> cited = all.stream().flatMap(ErasureCut::citedBy).collect(Collectors.toSet());
      List<Message> versions =
          all.stream()
              .filter(it -> ErasureCut.isCorrection(it) || cited.contains(it.hash()))
              .toList();
      for (Message first : all) {
        Map<ConversationId, Long> onePart = Map.of(first.conversation(), first.index());
        Map<ConversationId, Long> allBefore = new HashMap<>(onePart);
        allBefore.putIfAbsent(parts.getFirst(), Long.MAX_VALUE);
        for (Map<ConversationId, Long> wanted : List.of(onePart, allBefore)) {
          Map<ConversationId, Long> cuts = ErasureCut.atMost(wanted, parts, versions);
          List<Message> kept =
              all.stream()
                  .filter(it -> it.index() >= cuts.getOrDefault(it.conversation(), 0L))
                  .toList();

          assertThat(reading(kept, kept, parts))
              .as("seed %d, before %s", seed, wanted)
              .isEqualTo(reading(kept, all, parts));
          assertThat(all)
              .as("corrections whose erasure a device would refuse")
              .filteredOn(it -> !kept.contains(it))
              .flatMap(it -> ErasureCut.citedBy(it).toList())
              .noneMatch(hash -> kept.stream().anyMatch(it -> it.hash().equals(hash)));
          lowered += cuts.equals(wanted) ? 0 : 1;
          whole += cuts.equals(wanted) ? 1 : 0;
        }
      }
    }
    assertThat(lowered).isPositive().isLessThan(whole);
  }

  private static List<List<Object>> reading(
      List<Message> shown, List<Message> known, List<ConversationId> parts) {
    Corrections corrections = new Corrections(parts, _ -> Optional.empty());
    known.forEach(corrections::add);
    return shown.stream()
        .map(
            it -> {
              Content content = corrections.completed(it).content().orElseThrow();
              return List.<Object>of(
                  content.text(),
                  content.file().map(Attachment::chunks),
                  content.patient(),
                  corrections.successorOf(it).isEmpty());
            })
        .toList();
  }
}

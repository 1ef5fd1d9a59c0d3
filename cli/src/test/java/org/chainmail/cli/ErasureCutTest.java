package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Corrections;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

class ErasureCutTest {
  @Test
  void noErasureChangesTheFilePatientOrStandingOfAMessageThatItKeeps() {
    int lowered = 0;
    int whole = 0;
    for (int seed = 0; seed < 6; seed++) {
      EditedWard ward = new EditedWard(seed);
      List<Message> all =
          ward.read().stream()
              .map(EditedWard.Read::message)
              .filter(it -> it.conversation().equals(ward.id))
              .toList();
      List<Message> corrections = all.stream().filter(ErasureCut::isCorrection).toList();
      for (Message first : all) {
        long cut = ErasureCut.atMost(first.index(), List.of(ward.id), corrections);
        List<Message> kept = all.stream().filter(it -> it.index() >= cut).toList();

        assertThat(reading(kept, kept, ward.id))
            .as("seed %d, before %d", seed, first.index())
            .isEqualTo(reading(kept, all, ward.id));
        lowered += cut < first.index() ? 1 : 0;
        whole += cut == first.index() ? 1 : 0;
      }
    }
    assertThat(lowered).isPositive().isLessThan(whole);
  }

  private static List<List<Object>> reading(
      List<Message> shown, List<Message> known, ConversationId ward) {
    Corrections corrections = new Corrections(List.of(ward), _ -> Optional.empty());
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

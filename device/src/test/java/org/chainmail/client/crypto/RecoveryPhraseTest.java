package org.chainmail.client.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecoveryPhraseTest {
  /** BIP 39's own vector for sixteen bytes of 0x7f. */
  private static final String KNOWN =
      "legal winner thank year wave sausage worth useful legal winner thank yellow";

  @Test
  void aPhraseGivesTheKeyThatTheSpecificationSays() {
    assertThat(HexFormat.of().formatHex(RecoveryPhrase.parse(KNOWN).key().publicKey()))
        .isEqualTo("2310d91be7233f0fed4147a4708a7605e58a7d86c4da44c9d5e96b7389e5352a");
  }

  @Test
  void itSurvivesBeingWrittenDown() {
    RecoveryPhrase phrase = RecoveryPhrase.generate(new Random(1));
    StringBuilder written = new StringBuilder();
    for (int i = 0; i < 12; i++) {
      written
          .append(i + 1)
          .append(". ")
          .append(phrase.words().get(i).toUpperCase(Locale.ROOT))
          .append(",\n");
    }

    assertThat(RecoveryPhrase.parse(written.toString()).key().publicKey())
        .isEqualTo(phrase.key().publicKey());
  }

  @Test
  void aMistakeIsNamedWithoutItsWords() {
    assertThatThrownBy(() -> RecoveryPhrase.parse(KNOWN.replace("year", "yeer")))
        .hasMessage("word 4 of the phrase is misspelt");
    assertThatThrownBy(() -> RecoveryPhrase.parse(KNOWN.replace("year wave", "wave year")))
        .hasMessageContaining("out of order");
    assertThatThrownBy(() -> RecoveryPhrase.parse(KNOWN.replace("year", "")))
        .hasMessageContaining("that has 11");
  }
}

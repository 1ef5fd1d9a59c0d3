package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ContrastTest {
  private static final String CHAT = "He slept well and has eaten all his lunch. ".repeat(9);

  @Test
  void everyChangedDoseIsQuotedWithItsDrugOnBothSides() {
    Random chance = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<String> before = new ArrayList<>();
      for (int drug = 0; drug < 30; drug++) {
        before.add("Drug%d as a slow infusion in saline, %d mg".formatted(drug, chance.nextInt(9)));
      }
      List<String> after = new ArrayList<>(before);
      int[] changed = chance.ints(1 + round % 3, 0, before.size()).toArray();
      for (int drug : changed) {
        after.set(drug, before.get(drug).replace(" mg", "0 mg"));
      }
      String stop = List.of(". ", "\n", "。").get(chance.nextInt(3));

      Contrast both = contrast(String.join(stop, before), String.join(stop, after));

      for (int drug : changed) {
        assertThat(both.withdrawn()).contains(before.get(drug));
        assertThat(both.standing()).contains(after.get(drug));
      }
      assertThat(both.withdrawn().replaceAll("\\d+ mg", ""))
          .isEqualTo(both.standing().replaceAll("\\d+ mg", ""));
    }
  }

  @Test
  void aDoseThatWasSearchedForAndHasNotChangedShowsOnBothSides() {
    String note = "Gabapentin %d mg. " + CHAT + "Morphine 5 mg. " + CHAT;
    String first = note.formatted(30);

    Contrast both =
        Contrast.of(first, note.formatted(100), OptionalInt.of(first.indexOf("Morphine")))
            .orElseThrow();

    assertThat(both.withdrawn()).containsSubsequence("Gabapentin 30 mg", "…", "Morphine 5 mg", "…");
    assertThat(both.standing()).isEqualTo(both.withdrawn().replace("30", "100"));
  }

  @Test
  void changesThatDoNotAllFitAreNotQuotedAtAll() {
    String note = ("Heparin 500 units. " + CHAT).repeat(7);
    for (String first : List.of(note.repeat(2), note.repeat(40))) {
      assertThat(Contrast.of(first, first.replace("500", "50"), OptionalInt.empty())).isEmpty();
    }
  }

  @Test
  void versionsWithTheSameWordsAreQuotedFromTheirStart() {
    assertThat(contrast("Bed 4. " + CHAT, "Bed 4. " + CHAT).standing()).isEqualTo("Bed 4. …");
  }

  private static Contrast contrast(String withdrawn, String standing) {
    return Contrast.of(withdrawn, standing, OptionalInt.empty()).orElseThrow();
  }
}

package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import org.chainmail.client.content.Excerpt;
import org.junit.jupiter.api.Test;

class ContrastTest {
  private static final String CHAT = "He slept well and has eaten all his lunch. ".repeat(20);

  @Test
  void eachSideIsQuotedFromItsStartWithEveryChangeOrNotAtAll() {
    Random chance = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<String> before = new ArrayList<>();
      for (int drug = 0; drug <= round % 31; drug++) {
        before.add("Drug%d as a slow infusion in saline, %d mg".formatted(drug, chance.nextInt(9)));
      }
      List<String> after = new ArrayList<>(before);
      int[] changed = chance.ints(1 + round % 3, 0, before.size()).sorted().toArray();
      for (int drug : changed) {
        after.set(drug, before.get(drug).replace(" mg", "0 mg"));
      }
      String stop = List.of(". ", "\n", "。").get(chance.nextInt(3));
      int needed = changed[changed.length - 1] + 1;

      Contrast both = Contrast.of(String.join(stop, before), String.join(stop, after));

      BiConsumer<String, List<String>> check =
          (quoted, all) -> {
            String throughChanges = String.join(stop, all.subList(0, needed));
            if (throughChanges.length() < 550 || !quoted.equals(Excerpt.POINTER)) {
              assertThat(quoted).startsWith(throughChanges);
            }
          };
      check.accept(both.withdrawn(), before);
      check.accept(both.standing(), after);
      if (!List.of(both.withdrawn(), both.standing()).contains(Excerpt.POINTER)) {
        assertThat(both.withdrawn().replaceAll("\\d+ mg", ""))
            .isEqualTo(both.standing().replaceAll("\\d+ mg", ""));
      }
    }
  }

  @Test
  void bothSidesEndAtTheSameSentence() {
    Contrast both = Contrast.of("Gabapentin 30 mg. " + CHAT, "Gabapentin 100 mg. " + CHAT);

    assertThat(both.withdrawn()).startsWith("Gabapentin 30 mg").endsWith("lunch. …");
    assertThat(both.standing()).isEqualTo(both.withdrawn().replace("30", "100"));
  }

  @Test
  void changesThatDoNotAllFitAreNotQuotedAtAll() {
    String note = ("Heparin 500 units. " + CHAT).repeat(2);

    assertThat(Contrast.of(note, note.replace("500", "50")))
        .isEqualTo(new Contrast(Excerpt.POINTER, Excerpt.POINTER));
  }
}

package org.chainmail.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExcerptTest {
  private static final List<String> SENTENCES =
      List.of(
          "Do NOT give the evening dose until the surgeon has reviewed the drain: enoxaparin 20 mg. ",
          "Give 0.25 mg i.v. ONLY if Dr. Weiss agrees. ",
          "Give 12 500 units\nunless she bleeds.\n",
          "Stop these:\nHeparin 2500 units\n",
          "本日よりブロチゾラム0.25mgを就寝前に一回内服とします。",
          "Sliding scale " + "2500 mg, ".repeat(40) + "but not tonight. ");

  @Test
  void anExcerptIsTheWholeTextOrItsFirstSentencesOrNothing() {
    Random chance = new Random(1);
    for (int round = 0; round < 2000; round++) {
      List<String> safe = new ArrayList<>(List.of(Excerpt.POINTER));
      StringBuilder written = new StringBuilder();
      for (int count = 1 + chance.nextInt(9); count > 0; count--) {
        written.append(SENTENCES.get(chance.nextInt(SENTENCES.size())));
        safe.add(written.toString().strip() + " …");
      }
      String text = written.toString().strip();
      int chars = chance.nextInt(Excerpt.MOST_CHARS);

      assertThat(Excerpt.of(text, chars)).isIn(text.length() <= chars ? List.of(text) : safe);
    }
  }

  @Test
  void asManySentencesAsFitAreQuoted() {
    assertThat(Excerpt.of("Bed 4 is well. Give 5 mg. Then 10 mg at noon.", 35))
        .isEqualTo("Bed 4 is well. Give 5 mg. …");
  }
}

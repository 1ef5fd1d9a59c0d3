package org.chainmail.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExcerptTest {
  private static final List<String> ORDERS =
      List.of(
          "Do NOT give the evening dose until the surgeon has reviewed the drain: enoxaparin 20 mg. ",
          "Give 0.25 mg i.v. ONLY if Dr. Weiss agrees. ",
          "Give 12 500 units\nunless she bleeds.\n",
          "Give 10 mg approx. every six hours, but only if she wakes. ",
          "Give 10 mg.\n\nONLY IF she wakes.\n",
          "Stop these:\nHeparin 2500 units\n",
          "本日よりブロチゾラム0.25mgを就寝前に一回内服とします。",
          "Sliding scale " + "2500 mg, ".repeat(40) + "but not tonight. ");

  @Test
  void anExcerptIsTheWholeTextOrNoneOfIt() {
    Random chance = new Random(1);
    for (int round = 0; round < 2000; round++) {
      StringBuilder written = new StringBuilder();
      for (int count = 1 + chance.nextInt(20); count > 0; count--) {
        written.append(ORDERS.get(chance.nextInt(ORDERS.size())));
      }
      String text = written.toString().strip();

      assertThat(Excerpt.of(text)).isEqualTo(text.length() <= 600 ? text : Excerpt.POINTER);
    }
  }
}

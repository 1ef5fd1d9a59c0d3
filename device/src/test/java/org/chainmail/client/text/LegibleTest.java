package org.chainmail.client.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LegibleTest {
  private static final String OVERRIDE = Character.toString(0x202e);

  @Test
  void aDirectionOverrideBecomesVisible() {
    assertThat(Legible.text("give " + OVERRIDE + "01 mg")).isEqualTo("give �01 mg");
    assertThat(Legible.line("scan" + OVERRIDE + "fdp.exe")).isEqualTo("scan�fdp.exe");
  }

  @Test
  void ordinaryTextOfAnyScriptIsLeftAlone() {
    String text = "أوقف الجرعة\n\tעצור 👩‍⚕️ B12 5 µg";
    assertThat(Legible.text(text)).isEqualTo(text);
  }

  /** Here {@code >} and {@code <} stand for the direction marks, and brackets for an embedding. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          >05>/>01>/>2027      | >05>/>01>/>2027
          ٥</١</٢٠٢٧           | ٥</١</٢٠٢٧
          התקשר >+972 3 555    | התקשר >+972 3 555
          call [+44 20 7946]   | call +44 20 7946
          <5 mg morphine       | 5 mg morphine
          give <10 20          | give 10 20
          >עצור 5              | עצור 5
          עצור 1<0 and 2.>5    | עצור 10 and 2.5
          """)
  void formattingSurvivesUnlessItCouldReorderADose(String written, String shown) {
    assertThat(Legible.text(marked(written))).isEqualTo(marked(shown));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          سرير 12 Paracetamol 500 mg | سرير 12 Paracetamol 500 mg
          מיטה 7 Gentamicin          | מיטה 7 Gentamicin
          أعط 7 mg morphine          | أعط >7 mg morphine
          أعط >7 mg morphine         | أعط >7 mg morphine
          سرير 12 0.5mL ثم 2-4 Units | سرير 12 >0.5mL ثم >2-4 Units
          محلول:0.9% NaCl            | محلول:>0.9% NaCl
          أعط 0٫5 mg ثم 0·5 mg       | أعط >0٫5 mg ثم >0·5 mg
          תן 25 000 units            | תן >25 000 units
          غرفة 2J صدمة 200 J         | غرفة 2J صدمة >200 J
          تشبع 95% الآن              | تشبع 95% الآن
          """)
  void aNumberLeavesTheWordBeforeItOnlyForItsUnit(String written, String shown) {
    assertThat(Legible.text(marked(written))).isEqualTo(marked(shown));
  }

  @Test
  void eachLineIsJudgedByItself() {
    assertThat(Legible.text(marked("مريض<\n<5 mg"))).isEqualTo(marked("مريض<\n5 mg"));
  }

  private static String marked(String text) {
    return text.replace('>', (char) 0x200e)
        .replace('<', (char) 0x200f)
        .replace('[', (char) 0x202a)
        .replace(']', (char) 0x202c);
  }

  @Test
  void aNameIsOneLine() {
    assertThat(Legible.line(" Mallory\r\n\nDr Chen: ")).isEqualTo("Mallory Dr Chen:");
  }
}

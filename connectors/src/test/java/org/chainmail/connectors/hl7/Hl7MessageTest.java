package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class Hl7MessageTest {
  private static final String MSH =
      "MSH|^~\\&|LIS|LARK|CHAT|LARK|202701080915||ORU^R01|77|P|2.5.1\r";
  private static final String PID = "PID|1||H123^^^LARK^MR||Okafor^Ada||19610402\r";
  private static final String OBR = "OBR|1||A1002|UE^Electrolytes|||202701080830\r";

  @Test
  void aNoteIsShownWhereverItStands() throws Rejection {
    String message =
        MSH
            + "NTE|1||First\r"
            + PID
            + OBR
            + "ORC|RE\rNTE|1||Second\rOBX|1|NM|K||4\rORC|RE\rNTE|1||Third";

    assertThat(read(message).getFirst().text()).containsSubsequence("First", "Second", "Third");
  }

  @Test
  void aResultSaysWhichOfSeveralOrganismsOrSpecimensItIsOf() throws Rejection {
    String culture = "OBX|1|TX|ORG|1|E. coli\rOBX|2|TX|ORG|2|Klebsiella\rOBX|3|TX|MER|2|R\r";
    String biopsies = "SPM|1|S1||TISS||||^Left\rOBX|1|ST|DX||Carcinoma\rSPM|2|S2||TISS||||^Right\r";

    List<Received> reports = read(MSH + PID + OBR + culture + OBR + biopsies);

    assertThat(reports.getFirst().text()).contains("Klebsiella (group 2)", "MER: R (group 2)");
    assertThat(reports.getLast().text()).contains("Carcinoma (specimen S1, TISS, Left)");
  }

  @Test
  void eachOrderOfEachPatientIsAReportOfItsOwn() throws Rejection {
    List<Received> reports =
        read(
            MSH
                + PID
                + "PV1|1|I|7N^12^B\r"
                + OBR
                + "OBX|1|NM|K^Potassium||6.40|mmol/L|3.5-5.1|HH|||F\rNTE|1||Not haemolysed\r"
                + "ZXX|local\rOBX|2|NM|NA^Sodium||131|mmol/L|135-145|L|||F\r"
                + "PID|2||H124||Lind^Bo\rOBR|1|P9||CRP\rOBX|1|NM|CRP||4|mg/L|||||P\r");

    assertThat(reports)
        .map(Received::text)
        .containsExactly(
            """
            Okafor, Ada · H123 · born 1961-04-02 · 7N 12 B
            FINAL · Electrolytes · taken 2027-01-08 08:30 · order A1002 · sent 2027-01-08 09:15
            Potassium: 6.40 mmol/L (range 3.5-5.1) HH CRITICAL
              Note: Not haemolysed
            Sodium: 131 mmol/L (range 135-145) L\
            """,
            "Lind, Bo · H124\nPRELIMINARY · CRP · order P9 · sent 2027-01-08 09:15\nCRP: 4 mg/L preliminary");
    assertThat(reports).map(Received::ward).containsExactly("7N", "");
    assertThat(reports).map(Received::critical).containsExactly(true, false);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          NM|X||11.2|10^9/L => X: 11.2 10^9/L
          CE|X||A^POS => X: A POS
          CE|X||POS^Positive => X: Positive
          NM|2345-7^X^LN^G0^X fasting^L||7.5 => X (X fasting): 7.5
          NM|X||11.2|10\\S\\9/L => X: 11.2 10^9/L
          NM|X||5|µg/L^micrograms a litre^UCUM => X: 5 µg/L
          SN|X||<^0.01 => X: < 0.01
          SN|X||^1^:^128 => X: 1 : 128
          ST|X||120\\80 and 110\\70 => X: 120\\80 and 110\\70
          ST|X||seen in A&E, 2\\F\\3 => X: seen in A&E, 2|3
          CWE|X||260373001^Detected^SCT~MRSA => X: Detected, MRSA
          FT|X||\\H\\no\\N\\ fracture\\.br\\repeat => X: no fracture / repeat
          ED|X||^application^pdf^Base64^JVBERi0= => X: [a document, which is not shown here]
          NM|X||""||||||X => NOT OBTAINED, X: no value
          NM|X||6.4|||HH|||X => NOT OBTAINED, X: 6.4 HH
          NM|X||2.1|||L~LL^Critical low^HL70078 => X: 2.1 L LL CRITICAL
          NM|X||6.4|||HH|||W => WITHDRAWN, X: 6.4 HH
          CWE|X||^^^NMEN^Neisseria meningitidis^L => X: Neisseria meningitidis
          CWE|X||^^^^^^^^Candida auris => X: Candida auris
          CWE|X||1^Detected^L^^^^^^Detected, weakly => X: Detected (Detected, weakly)
          CE|X||>^100000~3+^Large^L => X: > 100000, 3+ Large
          CE|X||^cocci & rods => X: cocci & rods
          CE|X||ECO^E. coli >10^5 CFU/mL => X: ECO^E. coli >10^5 CFU/mL
          NM|^^^LI^Lithium^L||4.1|^^^mmol/L||^^^HH => Lithium: 4.1 mmol/L HH CRITICAL
          NM|X||4.1|||7^Critical high^L => X: 4.1 Critical high CRITICAL
          NM|X||4.1|||H,HH => X: 4.1 H,HH CRITICAL
          NM|X||3|130^mmol/L^L||L => X: 3 mmol/L L
          NM|X||3|130 => X: 3 (unit 130)
          NM|X||3|U7^mmol/L^L => X: 3 mmol/L (U7)
          NM|X||3|10^3/uL^L => X: 3 10^3/uL
          NM|X||3|10^9/L^10^9/L^UCUM => X: 3 10^9/L
          NM|X||3|10*9/L^10\\S\\9/L^UCUM => X: 3 10*9/L
          NM|X||58|mL/min/1.73m^2 => X: 58 mL/min/1.73m^2
          NM|X||5|\\XC2B5\\g => X: 5 µg
          NM|X||5|\\XB5\\g => X: 5 \\XB5\\g
          FT|X||\\.in+4\\\\.ti-4\\1.\\.sk1\\No mass => X: 1. No mass
          ST|X||C:\\E\\N\\E\\x => X: C:\\N\\x
          NM|X||5||||||Q => X: 5 (status Q)
          NM|X||2.1|||LL|||F|||202701081200 => X: 2.1 LL CRITICAL (taken 2027-01-08 12:00)
          """)
  void noValueChangesItsMeaning(String fields, String words) throws Rejection {
    String results = resultsOf(read(MSH + PID + OBR + "OBX|1|" + fields).getFirst());

    assertThat(results.replace("\n", " / ")).isEqualTo(words);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DNA:\nPOS|||AA|||F",
        "DNA:\rADD|\\.br\\POS|||AA|||F",
        "DNA:\\.b\rADD|r\\POS|\rADD|||AA|||F"
      })
  void aValueThatGoesOnInAnotherLineKeepsItsEndAndItsFlag(String rest) throws Rejection {
    Received report = read(MSH + PID + OBR + "OBX|1|FT|X||" + rest).getFirst();

    assertThat(resultsOf(report)).isEqualTo("X: DNA:\nPOS AA CRITICAL");
    assertThat(report.critical()).isTrue();
  }

  @Test
  void theSpecimenTheOrganismAndWhatIsSaidOfThePatientAreShown() throws Rejection {
    List<Received> reports =
        read(
            "\ufeff"
                + MSH
                + PID
                + "OBX|1|NM|^Weight||71|kg\rPV1|1|I|A&E\rORC|RE||B7\rNTE|1||Phoned\r"
                + "OBR|1|||BC^Culture\rOBX|1|CE|ORG|1|^Klebsiella\rOBX|2|CE|ORG|2|^E. coli\rSPM|1|||^CSF\r"
                + "OBR|2||B7|^Sensitivities"
                + "|".repeat(22)
                + "ORG^2\rOBX|1|ST|^Meropenem||S\r");

    assertThat(reports.getFirst().text())
        .containsSubsequence(
            "order B7", "Specimen: CSF", "Phoned", "Weight: 71 kg", "E. coli (group 2)");
    assertThat(reports.getLast().text()).contains("Sensitivities of E. coli").doesNotContain("CSF");
    assertThat(reports).map(Received::ward).containsOnly("A&E");
  }

  @ParameterizedTest
  @CsvSource({
    "~ISO IR87, ISO-2022-JP, 万",
    "BIG-5, Big5, 四",
    "GB 18030-2000, GB18030, 万",
    "KS X 1001, EUC-KR, 만",
    "ISO IR6, US-ASCII, k"
  })
  void theStandardsOwnNamesOfEncodingsAreKnown(String named, Charset charset, String unit)
      throws Rejection {
    String message =
        MSH.strip() + "||||||" + named + "\r" + PID + OBR + "OBX|1|NM|X||0.9|" + unit + "/uL||LL";
    String fromAJapaneseName = named.contains("IR87") ? message.replace("LARK", "万田") : message;

    assertThat(
            resultsOf(
                new Hl7Message(fromAJapaneseName.getBytes(charset)).reports(UTF_8).getFirst()))
        .isEqualTo("X: 0.9 " + unit + "/uL LL CRITICAL");
  }

  @Test
  void anAnswerEscapesWhatItRepeats() {
    String controlId = "a\\F\\b\\S\\c\\T\\d\\R\\e\\E\\f";

    assertThat(answerTo((MSH.replace("77", controlId) + PID + OBR).getBytes(UTF_8)))
        .endsWith("MSA|AA|" + controlId + "\r");
  }

  @Test
  void theEncodingIsTheNamedOneAndIsNeverGuessed() throws Rejection {
    String rest = PID + OBR + "OBX|1|NM|X||5|µg";
    byte[] named = (MSH.strip() + "||||||8859/1\r" + rest).getBytes(ISO_8859_1);

    assertThat(new Hl7Message(named).reports(UTF_8).getFirst().text()).endsWith("5 µg");
    assertThat(answerTo((MSH + rest).getBytes(ISO_8859_1))).contains("MSA|AE|77|it is not UTF-8");
  }

  @Test
  void otherSeparatorsAndLineEndsAreReadAndATestMessageSaysSo() throws Rejection {
    String message = (MSH + PID + OBR + "OBX|1|NM|X^K||5").replace("|P|", "|T|");

    assertThat(read(message.replace('|', '!').replace('^', '@').replace("\r", "\r\n")))
        .map(Received::text)
        .singleElement()
        .asString()
        .startsWith("TEST MESSAGE · Okafor, Ada")
        .endsWith("K: 5");
  }

  @Test
  void aBatchIsNotAskedForAgain() {
    for (String start : List.of("FHS|^~\\&\rBHS|^~\\&\r", "BHS|^~\\&\r")) {
      Hl7Message batch = new Hl7Message((start + MSH + PID + OBR).getBytes(UTF_8));

      assertThatThrownBy(() -> batch.reports(UTF_8))
          .isInstanceOfSatisfying(Rejection.class, it -> assertThat(it.code()).isEqualTo("AE"))
          .hasMessageContaining("batch");
    }
  }

  @Test
  void whatCannotBeReadIsAnsweredWithTheCause() {
    Map.of(
            "hello",
            "MSA|AR||it does not begin with an MSH",
            MSH.replace("ORU^R01", "ADT^A01") + PID,
            "MSA|AR|77|only results are taken",
            MSH.replace("|77|", "||") + PID + OBR,
            "MSA|AE||it has no control id",
            MSH + PID,
            "MSA|AE|77|it has no OBR",
            MSH + OBR,
            "MSA|AE|77|it names no patient",
            MSH + PID + OBR + PID + "OBX|1|NM|K||6.4",
            "MSA|AE|77|an OBX segment comes before its OBR",
            MSH + PID + OBR + "OBX|1|NM|K||\u001b$BK|\u001b(B",
            "MSA|AE|77|it switches to an encoding",
            MSH + PID + OBR + "OBX|1|TX|K||No blasts\rADD\rDSC|7",
            "MSA|AE|77|it is only a part",
            MSH + PID + OBR + "OBX|1|TX|K||DNA:\rPOS|||AA",
            "MSA|AE|77|line 5 is not one of its segments",
            (MSH + PID + OBR).replace('\r', '\n') + "OBX|1|TX|K||see below\nINR: 8.1",
            "MSA|AE|77|line 5 is not one of its segments")
        .forEach(
            (message, answer) -> assertThat(answerTo(message.getBytes(UTF_8))).contains(answer));
  }

  @Test
  void aMangledMessageIsReadOrRejectedAndNeverThrows() {
    Random random = new Random(1);
    byte[] marks = "|^~\\&\r\nMSH.#".getBytes(UTF_8);
    for (int round = 0; round < 5000; round++) {
      byte[] bytes = (MSH + PID + OBR + "OBX|1|SN|K^K||<^6.4|u|1-2|HH|||F").getBytes(UTF_8);
      for (int left = random.nextInt(1, 6); left > 0; left--) {
        bytes[random.nextInt(random.nextBoolean() ? 12 : bytes.length)] =
            random.nextInt(8) == 0 ? (byte) random.nextInt() : marks[random.nextInt(marks.length)];
      }
      assertThat(answerTo(bytes)).contains("\rMSA|A");
    }
  }

  private static List<Received> read(String message) throws Rejection {
    return new Hl7Message(message.getBytes(UTF_8)).reports(UTF_8);
  }

  private static String resultsOf(Received report) {
    return report.text().split("\n", 3)[2];
  }

  private static String answerTo(byte[] bytes) {
    Hl7Message message = new Hl7Message(bytes);
    try {
      var _ = message.reports(UTF_8);
      return new String(message.accepted(), UTF_8);
    } catch (Rejection e) {
      return new String(message.rejected(e), UTF_8);
    }
  }
}

package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.chainmail.client.content.Patient;
import org.junit.jupiter.api.Test;

/** The listener's notes are put back from a copy, or lost, and the wards keep what it posted. */
class ForgottenPostsTest extends Laboratory {
  private static final List<String> WARDS = List.of("7N", "ICU");
  private static final Pattern VALUE =
      Pattern.compile("(\\w+): (\\d+)(.*\n" + Draft.IN_DOUBT + ")?");

  @Test
  void noWrongValueStandsWithoutSayingThatItMayHaveBeenReplaced() throws Exception {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      chat = new PaperChat();
      Map<String, String> right = new HashMap<>();
      List<String> finals = new ArrayList<>();
      List<Map<String, byte[]>> copies = new ArrayList<>();
      for (int minute = 0; minute < 7; minute++) {
        copies.add(Map.copyOf(chat.notes));
        if (random.nextInt(3) == 0) {
          putBack(copies.get(random.nextInt(copies.size())));
        }
        List<String> results = new ArrayList<>();
        for (String analyte : List.of("Potassium", "Sodium", "Urea")) {
          if (random.nextBoolean()) {
            String status = finals.contains(analyte) ? "C" : random.nextBoolean() ? "P" : "F";
            finals.add(status.equals("P") ? "" : analyte);
            right.put(analyte, "10" + minute);
            results.add("%s||10%d||||||%s".formatted(analyte, minute, status));
          }
        }
        if (!results.isEmpty()) {
          String ward = WARDS.get(random.nextInt(4) / 3);
          post(report(minute, "", results.toArray(String[]::new)).replace("7N", ward));
        }
        assertThat(valuesWithoutDoubt()).as("seed %d", seed).isSubsetOf(right.entrySet());
        assertThat(
                String.join("\n", WARDS.stream().flatMap(it -> standingIn(it).stream()).toList()))
            .as("seed %d", seed)
            .satisfies(all -> right.forEach((k, v) -> assertThat(all).contains(k + ": " + v)));
      }
    }
  }

  @Test
  void aCorrectionOfOneValueDoesNotUndoAForgottenOneOfAnother() throws Exception {
    post(report(1, "F", "K||69||||||F", "Na||139||||||F"));
    Map<String, byte[]> copy = Map.copyOf(chat.notes);
    post(report(2, "C", "K||41||||||C"));
    putBack(copy);

    post(report(3, "C", "Na||131||||||C"));

    assertThat(standing()).contains("K: 41", "Na: 131").doesNotContain("K: 69");
  }

  @Test
  void reportsThatAreSentAgainChangeNothingAndCanThenBeStruckOut() throws Exception {
    String[] both = {report(1, "F", "K||69||||||F"), report(2, "C", "K||41||||||C")};
    post(both);
    putBack(Map.of());

    post(both);
    assertThat(chat.saved).hasSize(2);

    post(report(3, "C", "K||42||||||C"));
    assertThat(valuesWithoutDoubt()).containsExactly(Map.entry("K", "42"));
    assertThat(standingIn("7N")).hasSize(1);
  }

  @Test
  void otherOrdersAndOtherResultsOfTheOrderAreLeftAlone() throws Exception {
    post(report(1, "F", "K||69||||||F"));
    putBack(Map.of());

    post(
        report(2, "F", "Na||139||||||F"),
        report(3, "C", "K||41||||||C").replace("A1", "A2"),
        report(4, "C", "K||42||||||C").replace("H123||Okafor", "H9||Doe"),
        report(5, "C", "K||43||||||C").replace("|P|2.5.1", "|T|2.5.1"));

    assertThat(valuesWithoutDoubt()).hasSize(5);
  }

  @Test
  void aCorrectionIsPostedButNotAcceptedWhileSomeWardIsUnsearched() {
    var poster =
        new ResultPoster(
            chat,
            new ForgottenPosts(chat, Duration.ZERO),
            ward -> chat.ward(PaperChat.idOf(ward)),
            UTF_8);
    var correction = new Hl7Message(report(1, "C", "K||41||||||C").getBytes(UTF_8));

    assertThatThrownBy(() -> poster.post(correction)).hasMessageContaining("could be searched");
    assertThat(standing()).contains("K: 41");
  }

  @Test
  void aValueThatAnotherLineOfAForgottenPostHadStillContradictsIt() throws Exception {
    post(report(1, "F", "T||benign", "T||malignant").replace("|NM|", "|TX|"));
    putBack(Map.of());

    post(report(2, "F", "T||malignant", "T||benign").replace("|NM|", "|TX|"));

    assertThat(standingIn("7N")).hasSize(2).allMatch(it -> it.contains("may have been replaced"));
  }

  @Test
  void aBedIsNeverReadBackAsAPatientsNumber() throws Exception {
    post(report(1, "F", "K||41||||||F"), report(2, "F", "Na||142||||||F").replace("H123", ""));

    assertThat(chat.tags).map(Patient::number).containsExactly("H123", "see the result");
  }

  private void putBack(Map<String, byte[]> copy) {
    chat.mayRepeat = true;
    chat.notes.clear();
    chat.notes.putAll(copy);
  }

  private List<Map.Entry<String, String>> valuesWithoutDoubt() {
    List<Map.Entry<String, String>> values = new ArrayList<>();
    for (String text : WARDS.stream().flatMap(it -> standingIn(it).stream()).toList()) {
      Matcher value = VALUE.matcher(text);
      while (value.find() && !text.contains(ForgottenPosts.IN_DOUBT)) {
        if (value.group(3) == null) {
          values.add(Map.entry(value.group(1), value.group(2)));
        }
      }
    }
    return values;
  }
}

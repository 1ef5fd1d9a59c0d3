package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.chainmail.device.PageWard.User;
import org.chainmail.protocol.Limits;
import org.junit.jupiter.api.Test;

class DraftRoutesTest extends WritingTest {
  @Test
  void aDraftGoesOnceFromAnyTabAndTakesNoOtherWithIt() {
    keepDraft("first", 1, "stop dose", List.of());
    keepDraft("second", 2, "bed 4 needs a", List.of());

    send(1, "stop dose", Map.of("draft", "first"));
    assertThat(keepDraft("first", 1, "stop dose", List.of())).contains("\"kept\":false");
    send(1, "stop dose", Map.of("draft", "first"));
    nurse.restart();

    assertThat(doctor.texts()).containsExactly("stop dose");
    assertThat(drafts()).containsExactly("bed 4 needs a");
  }

  @Test
  void aReplyThatThePageIsToldIsStillADraftDoesNotGoAfterwards() {
    send(1, "which dose?", Map.of());
    Map<String, ?> cites = Map.of("kind", "reply", "index", page().getLong("through"));
    nurse.begin(at + "send", Map.of("id", id(2), "text", "give 5 mg", "seen", 0, "cites", cites));

    assertThat(keepDraft("reply", 2, "give 5 mg", List.of())).contains("\"kept\":true");
    hospital.pass(Duration.ofSeconds(20));
    assertThat(doctor.texts()).containsExactly("which dose?");

    send(2, "give 5 mg", Map.of("draft", "reply", "cites", cites));
    assertThat(doctor.texts()).hasSize(2);
  }

  @Test
  void aSecondAppOnTheSameFolderErasesNoneOfTheFirstsDrafts() {
    User second = nurse.secondApp();
    keepDraft("first", 1, "bed 4 needs", List.of());

    second.post(
        at + "draft",
        Map.of("draft", "second", "id", id(2), "contents", "bed 5", "files", List.of()));

    nurse.restart();
    assertThat(drafts()).containsExactly("bed 4 needs", "bed 5");
  }

  @Test
  void aDraftStaysIfItsMessageIsRefused() {
    keepDraft("long", 1, "too long", List.of());

    assertThat(send(1, "x".repeat(Limits.TEXT_BYTES + 1), Map.of("draft", "long")))
        .startsWith("400");

    assertThat(drafts()).containsExactly("too long");
  }

  @Test
  void aFileIsKeptOnlyWhileSomethingNamesIt() {
    Map<String, Object> scan = file("scan", 10);
    assertThat(givePiece(scan, 0, 4)).startsWith("404");
    keepDraft("draft", 1, "with a scan", List.of(scan));
    assertThat(givePiece(scan, 0, 4)).isEqualTo("4");
    assertThat(givePiece(scan, 0, 4)).isEqualTo("4");
    assertThat(givePiece(scan, 4, 7)).startsWith("400");

    keepDraft("draft", 2, "without", List.of());
    keepDraft("draft", 3, "with it again", List.of(scan));

    assertThat(givePiece(scan, 4, 6)).isEqualTo("0");
  }
}

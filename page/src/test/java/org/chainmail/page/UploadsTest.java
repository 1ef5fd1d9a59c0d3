package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.grack.nanojson.JsonObject;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UploadsTest extends WritingTest {
  private static final String TOO_LATE = "It could not go in time. Check that it still applies.";

  private final Map<String, Object> scan = file("scan", 10);
  private final Map<String, Object> chart = file("chart", 3);

  @Test
  void aTextPassesAFileAndFilesKeepTheirOrder() {
    send(1, "for bed 4", Map.of("files", List.of(scan, chart)));
    givePiece(scan, 0, 4);
    givePiece(chart, 0, 3);
    send(2, "come now", Map.of());
    assertThat(outbox()).containsExactly("uploading: for bed 4.", "uploading: .");

    givePiece(scan, 4, 6);

    assertThat(doctor.texts())
        .containsExactly("come now", "[file scan, 10 bytes] for bed 4", "[file chart, 3 bytes]");
    assertThat(outbox()).isEmpty();
  }

  @Test
  void aMessageWhoseFileNeverComesIsKeptUntilItIsGivenAnother() {
    send(1, "for bed 4", Map.of("files", List.of(scan), "urgent", true));
    givePiece(scan, 0, 4);
    hospital.pass(Duration.ofSeconds(31));
    nurse.restart();
    assertThat(outbox())
        .containsExactly("refused: for bed 4. The page closed before the file was stored.");
    assertThat(outgoing()).allMatch(send -> send.getBoolean("lacksFile"));

    sendAgain(id(1), Map.of("file", chart));
    givePiece(chart, 0, 3);
    hospital.pass(WITHOUT_AUTHORITY);

    assertThat(doctor.texts()).containsExactly("[urgent] [file chart, 3 bytes] for bed 4");
  }

  @Test
  void strictFilesAreNotRefusedForTheirAuthorsOwnMessages() {
    send(1, "for bed 4", Map.of("files", List.of(scan, chart), "strict", true));
    send(2, "two files follow", Map.of());
    givePiece(chart, 0, 3);
    givePiece(scan, 0, 10);

    assertThat(doctor.texts()).hasSize(3);
  }

  @Test
  void strictFilesAreAllRefusedForAColleaguesMessage() {
    send(1, "for bed 4", Map.of("files", List.of(scan, chart), "strict", true));
    doctor.post(at + "send", Map.of("text", "bed 4 has moved", "seen", 0));
    givePiece(scan, 0, 10);
    givePiece(chart, 0, 3);

    assertThat(outbox()).hasSize(2).allMatch(send -> send.contains("Something new arrived"));
  }

  @Test
  void theLastCorrectionWrittenStandsWithTheFileOfOneThatWasUploading() {
    send(1, "10 mg", Map.of("files", List.of(chart)));
    givePiece(chart, 0, 3);
    Map<String, ?> first = Map.of("kind", "correction", "index", 1);
    send(2, "5 mg", Map.of("cites", first, "files", List.of(scan)));
    assertThat(nurse.get(at + "latest?index=1").getObject("file").get("name")).isEqualTo("scan");
    send(
        3,
        "2 mg",
        Map.of("cites", Map.of("kind", "correction", "index", 1, "after", List.of(id(2)))));
    assertThat(outbox()).containsExactly("uploading: 5 mg.", "uploading: 2 mg.");

    givePiece(scan, 0, 10);
    assertThat(doctor.texts()).hasSize(3);
    assertThat(standing()).containsExactly("2 mg scan");
  }

  @Test
  void aCorrectionFollowsTheOneThatItCorrectsAheadOfOtherFiles() {
    correctWithFile(scan);
    send(3, "unrelated", Map.of("files", List.of(chart)));
    correctAgain(4);

    givePiece(scan, 0, 10);
    assertThat(standing()).containsExactly("2 mg scan");

    givePiece(chart, 0, 3);
    assertThat(standing()).containsExactly("2 mg scan", "unrelated chart");
  }

  @Test
  void correctionsBehindAnUploadThatHangsAreRefused() {
    correctWithFile(scan);
    correctAgain(3);
    nurse.hearNothing();
    givePiece(scan, 0, 10);

    hospital.pass(Duration.ofMinutes(2));

    assertThat(outbox()).hasSize(2).allMatch(send -> send.startsWith("refused"));
  }

  @Test
  void aCorrectionBehindASlowFileExpiresAndCanGoWithoutIt() {
    Map<String, Object> film = file("film", 20);
    correctWithFile(film);
    correctAgain(3);

    trickle(film, 13);
    assertThat(outbox()).containsExactly("uploading: 5 mg.", "refused: 2 mg. " + TOO_LATE);

    sendAgain(id(3), Map.of("dropsFile", true));
    assertThat(standing()).containsExactly("2 mg");
  }

  @Test
  void aMessageExpiresWhileItsFileIsSavedAndThenGoesAgainAtOnce() {
    Map<String, Object> film = file("film", 14);
    send(1, "give X", Map.of("files", List.of(film)));

    trickle(film, 14);
    assertThat(outbox()).containsExactly("refused: give X. " + TOO_LATE);
    assertThat(doctor.texts()).isEmpty();

    sendAgain(id(1), Map.of());
    assertThat(doctor.texts()).containsExactly("[file film, 14 bytes] give X");
  }

  private void correctWithFile(Map<String, Object> file) {
    send(1, "10 mg", Map.of());
    send(
        2,
        "5 mg",
        Map.of("cites", Map.of("kind", "correction", "index", 1), "files", List.of(file)));
  }

  private void correctAgain(int number) {
    send(
        number,
        "2 mg",
        Map.of("cites", Map.of("kind", "correction", "index", 1, "after", List.of(id(2)))));
  }

  /** A byte every ten seconds. */
  private void trickle(Map<String, Object> file, int bytes) {
    for (int offset = 0; offset < bytes; offset++) {
      givePiece(file, offset, 1);
      hospital.pass(Duration.ofSeconds(10));
    }
  }

  @Test
  void aReplacedFileDoesNotComeBackIfTheCorrectionThatReplacedItIsCancelled() {
    send(1, "10 mg", Map.of("files", List.of(chart)));
    givePiece(chart, 0, 3);
    Map<String, ?> first = Map.of("kind", "correction", "index", 1);
    send(2, "5 mg", Map.of("cites", first, "files", List.of(scan)));
    send(
        3,
        "2 mg",
        Map.of("cites", Map.of("kind", "correction", "index", 1, "after", List.of(id(2)))));

    nurse.post(at + "cancel", Map.of("send", id(2)));
    givePiece(scan, 0, 10);

    assertThat(outbox()).singleElement().asString().startsWith("refused: 5 mg");
    assertThat(standing()).containsExactly("2 mg scan");
  }

  @Test
  void aCorrectionThatDropsTheFileDoesNotWaitForIt() {
    send(1, "10 mg", Map.of());
    send(
        2,
        "5 mg",
        Map.of("cites", Map.of("kind", "correction", "index", 1), "files", List.of(scan)));
    Map<String, ?> second =
        Map.of("kind", "correction", "index", 1, "after", List.of(id(2)), "dropsFile", true);

    send(3, "2 mg", Map.of("cites", second));
    assertThat(standing()).containsExactly("2 mg");

    givePiece(scan, 0, 10);
    assertThat(doctor.texts()).hasSize(3);
    assertThat(standing()).containsExactly("2 mg");
  }

  @Test
  void aCorrectionIsRefusedIfTheOneThatItWasWrittenFromIsBeingStopped() {
    send(1, "10 mg", Map.of("files", List.of(chart)));
    givePiece(chart, 0, 3);
    nurse.hearNothing();
    send(2, "5 mg", Map.of("cites", Map.of("kind", "correction", "index", 1, "dropsFile", true)));
    nurse.post(at + "cancel", Map.of("send", id(2)));
    Map<String, ?> second = Map.of("kind", "correction", "index", 1, "after", List.of(id(2)));

    assertThat(send(3, "2 mg", Map.of("cites", second))).startsWith("409");
  }

  @Test
  void aCorrectionCanBeSentAgainAfterTheOneThatItWasWrittenFrom() {
    send(1, "10 mg", Map.of());
    send(2, "5 mg", Map.of("cites", Map.of("kind", "correction", "index", 1)));
    Map<String, ?> second = Map.of("kind", "correction", "index", 1, "after", List.of(id(2)));
    send(3, "2 mg", Map.of("cites", second, "files", List.of(scan)));
    nurse.post(at + "cancel", Map.of("send", id(3)));

    sendAgain(id(3), Map.of("dropsFile", true));

    assertThat(standing()).containsExactly("2 mg");
  }

  @Test
  void urgentWordsDoNotWaitForALargeFile() {
    Map<String, Object> film = file("film", SendRoutes.QUICK_FILE_BYTES + 1);
    send(1, "come now", Map.of("urgent", true, "files", List.of(film)));
    hospital.pass(WITHOUT_AUTHORITY);
    assertThat(doctor.texts()).containsExactly("[urgent] come now");

    givePiece(film, 0, SendRoutes.QUICK_FILE_BYTES);
    givePiece(film, SendRoutes.QUICK_FILE_BYTES, 1);

    assertThat(doctor.texts()).last().asString().startsWith("[file film");
  }

  @Test
  void anUrgentFileDoesNotWaitForAnOrdinaryOneWhichIsThenMarked() {
    send(1, "no hurry", Map.of("files", List.of(scan)));
    givePiece(scan, 0, 4);
    send(2, "come now", Map.of("urgent", true, "files", List.of(chart)));
    givePiece(chart, 0, 3);
    hospital.pass(WITHOUT_AUTHORITY);
    assertThat(doctor.texts()).containsExactly("[urgent] [file chart, 3 bytes] come now");

    givePiece(scan, 4, 6);

    List<JsonObject> rows = objects(doctor.get(at + "page?from=1&through=2"), "rows").toList();
    assertThat(rows).hasSize(2);
    assertThat(rows.getFirst().getObject("crossed")).isNull();
    assertThat(objects(rows.getLast().getObject("crossed"), "latest")).hasSize(1);
  }

  @Test
  void wordsThatLandAfterTheirAuthorsLaterOnesAreMarkedAndKeepTheirTime() {
    send(1, "give X", Map.of("files", List.of(scan)));
    hospital.pass(Duration.ofSeconds(1));
    send(2, "ignore that", Map.of());
    hospital.pass(Duration.ofSeconds(5));
    givePiece(scan, 0, 10);

    List<JsonObject> rows = objects(doctor.get(at + "page?from=1&through=2"), "rows").toList();
    assertThat(objects(rows.getLast().getObject("crossed"), "latest"))
        .extracting(it -> it.getString("text"))
        .containsExactly("ignore that");
    assertThat(rows.getLast().getLong("at")).isLessThan(rows.getFirst().getLong("at"));
  }

  @Test
  void filesDoNotGoWithoutTheirWordsAndTheWordsCanGoAlone() {
    send(1, "for bed 4", Map.of("files", List.of(scan, chart), "urgent", true));
    givePiece(chart, 0, 3);
    hospital.pass(Duration.ofSeconds(31));
    assertThat(outbox()).hasSize(2).allMatch(send -> send.startsWith("refused"));

    sendAgain(id(1), Map.of("dropsFile", true));
    hospital.pass(WITHOUT_AUTHORITY);
    assertThat(doctor.texts()).containsExactly("[urgent] for bed 4");
  }

  private List<String> standing() {
    return objects(page(), "rows")
        .filter(row -> row.getString("kind").equals("message") && !row.has("current"))
        .map(
            it ->
                it.getString("text")
                    + (it.has("file") ? " " + it.getObject("file").get("name") : ""))
        .toList();
  }

  @Test
  void aLongNameIsShortenedAndKeepsItsEnd() {
    Map<String, Object> greek = file("Α".repeat(150) + "-7.pdf", 0);

    send(1, "", Map.of("files", List.of(greek)));

    assertThat(doctor.texts()).singleElement().asString().contains("ΑΑ…ΑΑ").contains("-7.pdf,");
  }

  @Test
  void aCorrectedCaptionKeepsItsFile() {
    send(1, "bed 4", Map.of("files", List.of(chart)));
    givePiece(chart, 0, 3);

    send(2, "bed 5", Map.of("cites", Map.of("kind", "correction", "index", 1)));

    assertThat(doctor.texts()).last().isEqualTo("[corrects #1] [file chart, 3 bytes] bed 5");
    assertThat(objects(page(), "rows").filter(row -> row.getBoolean("fileStands")))
        .extracting(row -> row.getLong("index"))
        .containsExactly(1L);
  }

  @Test
  void cancellingTheFileThatBearsTheWordsStopsTheOthers() {
    send(1, "old results", Map.of("files", List.of(scan, chart)));
    givePiece(chart, 0, 3);

    nurse.post(at + "cancel", Map.of("send", id(1)));

    assertThat(doctor.texts()).isEmpty();
    assertThat(outbox()).hasSize(2).allMatch(send -> send.startsWith("refused"));
  }

  @Test
  void cancellingTheWordsOnceTheirFileIsSavedStopsTheOthersToo() {
    send(1, "old results", Map.of("files", List.of(scan, chart), "urgent", true));
    givePiece(scan, 0, 10);
    givePiece(chart, 0, 3);
    assertThat(outbox()).first().isEqualTo("pending: old results.");

    nurse.post(at + "cancel", Map.of("send", id(1)));
    hospital.pass(WITHOUT_AUTHORITY);

    assertThat(doctor.texts()).isEmpty();
    assertThat(outbox()).hasSize(2).allMatch(send -> send.startsWith("refused"));
  }
}

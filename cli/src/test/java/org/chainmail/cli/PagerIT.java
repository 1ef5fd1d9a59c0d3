package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.stream.Stream;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What takes a pager's place, on the command line and through a pipe. */
@Tag("release")
class PagerIT {
  private final LocalDateTime started = LocalDateTime.now(ZoneOffset.UTC);

  @TempDir static Path folder;
  private static Ward ward;

  @BeforeAll
  static void start() {
    ward = new Ward(folder);
    ward.up();
    ward.enroll("doctor", "nurse", "locum");
  }

  @AfterAll
  static void stop() throws IOException {
    ward.close();
  }

  @Test
  void aMessageIsTaggedFollowedUpAndWithdrawn() {
    String chat = ward.create("doctor", "Bed 4", "nurse");
    assertThat(
            ward.as("doctor", "send", chat, "hello", "--mention=locum").exitsWith(Exit.ERROR).err())
        .contains("not a member");
    String index =
        ward.as(
                "doctor",
                "send",
                chat,
                "K 6.9",
                "--urgent",
                "--mention=nurse",
                "--patient=Jane Doe",
                "--patient-number=4711",
                "--json")
            .succeeds()
            .line()
            .get("index")
            .asText();
    assertThat(ward.as("nurse", "read", chat).succeeds().out())
        .contains("[for nurse]", "[Patient: Jane Doe, 4711] K 6.9");
    ward.as("nurse", "acknowledge", chat, index).succeeds();
    assertThat(ward.as("doctor", "reached", chat, index).succeeds().out())
        .contains("nurse  acknowledged");

    ward.as("nurse", "withdraw", chat, index).exitsWith(Exit.ERROR);
    ward.as("doctor", "withdraw", chat, index).succeeds();

    assertThat(ward.as("nurse", "read", chat).succeeds().out())
        .contains("WITHDRAWN")
        .doesNotContain("K 6.9", "Jane");
    assertThat(ward.read("nurse", chat).toString())
        .contains("withdrawn_by")
        .doesNotContain("K 6.9", "Jane");
    ward.as("doctor", "export", chat, chat, "--keys").succeeds();
    assertThat(ward.onCluster("audit", chat, "--messages").succeeds().out())
        .contains("WITHDRAWN", "K 6.9");
    ward.as("doctor", "tag", chat, "--patient=Doe, John", "--patient-number=12").succeeds();
    ward.as("nurse", "mute", chat).succeeds();
    assertThat(ward.as("nurse", "mute").succeeds().out())
        .contains("Bed 4 [Patient: Doe, John, 12]");
    String[] order = {"send", chat, "morphine", "--id=" + "c3".repeat(16)};
    ward.as("doctor", order).succeeds();
    ward.as("doctor", "tag", chat, "--patient=Mary Poe", "--patient-number=13").succeeds();
    ward.as("doctor", order).succeeds();
    assertThat(ward.as("nurse", "read", chat).succeeds().out())
        .containsOnlyOnce("morphine")
        .contains("[Patient: Doe, John, 12] morphine");
    ward.as("doctor", "tag", chat, "--patient=Bob New", "--patient-number=14").succeeds();
    ward.as("nurse", "send", chat, "insulin", "--urgent").exitsWith(Exit.REFUSED);
  }

  @Test
  void aWithdrawnFileIsNotSavedEvenByADeviceThatHasYetToHear() throws IOException {
    String chat = ward.create("nurse", "Bed 6", "doctor,locum");
    Files.writeString(folder.resolve("chart.txt"), "another patient's");
    ward.as("nurse", "send", chat, "chart", "--file=chart.txt").succeeds();
    ward.as("locum", "read", chat).succeeds();
    ward.as("doctor", "read", chat).succeeds();

    ward.as("nurse", "withdraw", chat, "1").succeeds();

    assertThat(ward.as("locum", "save", chat, "1", "copy.txt").exitsWith(Exit.ERROR).err())
        .contains("#1 was withdrawn");
    assertThat(
            piped("{'op':'save','conversation':'%s','index':1,'file':'copy.txt'}".formatted(chat)))
        .contains("#1 was withdrawn");
    assertThat(folder.resolve("copy.txt")).doesNotExist();
  }

  @Test
  void aSenderIsToldToPhoneUntilTheAuthorityHasTakenTheCall() {
    String chat = ward.create("doctor", "Bed 14", "nurse");
    String[] call = {"send", chat, "chest pain", "--urgent", "--id=" + "e5".repeat(16)};
    ward.as("doctor", "send", chat, "hello").succeeds();
    ward.onCluster("cluster", "stop", "authority").succeeds();
    try {
      assertThat(ward.as("doctor", call).succeeds().err()).contains("so phone");
    } finally {
      ward.onCluster("cluster", "start", "authority").succeeds();
    }

    await()
        .atMost(Typed.PATIENCE)
        .until(() -> !ward.as("doctor", call).succeeds().err().contains("so phone"));
  }

  @Test
  void aSenderIsToldWhoCovers() {
    String chat = ward.create("doctor", "", "locum");
    assertThat(ward.as("locum", "duty", "--off-until=2001-01-01 08:00").exitsWith(Exit.ERROR).err())
        .contains("coming year");
    ward.as("locum", "duty", "--off-until=" + inHours(2) + "Z", "--cover=nurse").succeeds();

    await()
        .atMost(Typed.PATIENCE)
        .until(() -> ward.as("doctor", "duty", "locum").succeeds().out().contains("nurse covers"));
    assertThat(ward.as("doctor", "send", chat, "hello").succeeds().err())
        .contains("locum is off duty until");
    assertThat(ward.as("locum", "duty", "--on").succeeds().out()).contains("not off duty");
  }

  @Test
  void aFileWithTimesShowsItsGapsAndATeamCallReachesWhoeverIsOn() throws IOException {
    Files.writeString(
        folder.resolve("shifts.csv"),
        "Role,Login,From,To\nAirway,nurse,%s,%s\nAirway,locum,%s,%s\n"
            .formatted(inHours(-1), inHours(5), inHours(6), inHours(9)));
    assertThat(ward.onCluster("authority", "role", "--csv=shifts.csv").exitsWith(Exit.USAGE).err())
        .contains("--zone");
    assertThat(
            ward.onCluster("authority", "role", "--csv=shifts.csv", "--zone=UTC").succeeds().err())
        .containsSubsequence(
            "GAP: nobody holds Airway", inHours(5), inHours(6), "run out at", inHours(9));
    await()
        .atMost(Typed.PATIENCE)
        .until(
            () ->
                ward.as("doctor", "oncall", "Airway", "--record")
                    .succeeds()
                    .out()
                    .contains("nurse, backup none, signed by the timetable"));

    String id = "--id=" + "7".repeat(32);
    Typed call = ward.as("doctor", "teamcall", "Arrest, Ward 7", "Airway", id, "--json");
    await().atMost(Typed.PATIENCE).until(() -> call.out().contains("[\"nurse\"]"));
    JsonNode leg = call.lines().getLast();
    ward.as("nurse", "acknowledge", leg.get("conversation").asText(), leg.get("index").asText())
        .succeeds();

    assertThat(call.succeeds().lines().getLast().get("coming").toString()).contains("nurse");
    assertThat(ward.as("doctor", "teamcall", "Arrest, Ward 7", "Airway", id).succeeds().out())
        .contains("Airway: coming: nurse");
    assertThat(piped("{'op':'team_call','text':'Fire','roles':['Airway']}"))
        .contains("team_called", "\"called\":[\"nurse\"]");
  }

  @Test
  void aFileThatDiffersFromAStandInNamesHim() throws IOException {
    loadRenal("nurse", "", "locum");
    await()
        .atMost(Typed.PATIENCE)
        .until(
            () ->
                ward.as("locum", "oncall", "Renal", "--record")
                    .succeeds()
                    .out()
                    .contains("timetable"));
    // So soon after another handover, the first try is only told of that one.
    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(() -> ward.as("locum", "oncall", "Renal", "--take").succeeds());

    assertThat(loadRenal("nurse", "doctor", "nurse")).contains("locum", "That stands");
    assertThat(loadRenal("doctor", "", "nurse")).contains("locum", "off its rota");
  }

  private String loadRenal(String holder, String backup, String next) throws IOException {
    Files.writeString(
        folder.resolve("renal.csv"),
        "Role,Login,From,To,Backup\nRenal,%s,%s,%s,%s\nRenal,%s,%s,%s,\n"
            .formatted(holder, inHours(-1), inHours(5), backup, next, inHours(5), inHours(9)));
    return ward.onCluster("authority", "role", "--csv=renal.csv", "--zone=UTC").succeeds().err();
  }

  @Test
  void aPipeDoesTheSame() {
    String chat = "'conversation':'" + ward.create("doctor", "Bed 5", "nurse") + "'";
    assertThat(
            piped(
                "{'op':'send',%s,'text':'Na 119','urgent':true,'mention':['nurse'],'patient':'Jo','patient_number':'9'}"
                    .formatted(chat)))
        .contains("\"index\":1");

    // A query does not hold up the withdrawal, so it must have its answer first.
    assertThat(piped("{'op':'reached',%s,'index':1}".formatted(chat)))
        .contains("\"stage\"")
        .doesNotContain("error");
    assertThat(
            piped(
                "{'op':'mute',%s}".formatted(chat),
                "{'op':'off_duty','until':'%sZ','cover':'nurse'}".formatted(inHours(1)),
                "{'op':'on_duty'}",
                "{'op':'duty','user':'nurse'}",
                "{'op':'withdraw',%s,'index':1}".formatted(chat),
                "{'op':'tag',%s,'patient':'Jo','patient_number':'9'}".formatted(chat)))
        .containsSubsequence(
            "\"muted\":true", "\"cover\":\"nurse\"", "\"off_until\":null", "\"off_until\":null")
        .containsSubsequence("\"index\":2", "\"index\":3")
        .doesNotContain("error");
  }

  @Test
  void aNoticeGoesToADepartmentFromThoseWhoAreAllowed() throws IOException {
    Path list =
        Files.writeString(
            folder.resolve("staff.csv"), "login,department\nnurse,ICU\nlocum,Renal\nghost,ICU\n");
    String[] seat = {"notice", "seat", "ICU", "staff.csv", "--department=icu", "--apply", "--json"};
    Typed seating = ward.as("doctor", seat).succeeds();
    assertThat(seating.err()).contains("ghost is not on the staff");
    String channel = seating.line().get("conversation").asText();
    assertThat(ward.as("nurse", "notice", "post", "ICU", "Cake").exitsWith(Exit.ERROR).err())
        .contains("no audience");

    ward.as("doctor", "notice", "post", "ICU", "Fire drill").succeeds();

    String index = ward.read("nurse", channel).getLast().get("index").asText();
    assertThat(ward.as("nurse", "send", channel, "Thanks, all").exitsWith(Exit.ERROR).err())
        .contains("nobody can reply");
    ward.as("nurse", "acknowledge", channel, index).succeeds();
    assertThat(ward.as("doctor", "notice", "count", "ICU").succeeds().out())
        .contains("Acknowledged by 1 of 1");

    Files.writeString(list, "login,department\nnurse,Renal\nlocum,ICU\n");
    ward.as("doctor", seat).succeeds();
    assertThat(
            piped(
                "{'op':'post_notice','audience':'ICU','text':'Over'}",
                "{'op':'count_notice','audience':'ICU'}"))
        .containsSubsequence("\"saved\":1", "\"readers\":1", "\"acknowledged\":0");
    assertThat(Ward.texts(ward.read("locum", channel))).containsExactly("Fire drill", "Over");
  }

  @Test
  void repeatsUnderTheSameIdsUndoNothing() {
    String bed = ward.as("doctor", "new", "Bed 12", "--with=nurse").succeeds().out().strip();
    String[] requests =
        Streams.mapWithIndex(
                Stream.of(
                    "'op':'withdraw','index':1",
                    "'op':'tag','patient':'Alice Old','patient_number':'1'",
                    "'op':'members','add':['locum']"),
                (fields, i) -> "{%s,'conversation':'%s','id':'%032d'}".formatted(fields, bed, i))
            .toArray(String[]::new);
    ward.as("doctor", "send", bed, "50000 units").succeeds();
    piped(requests);
    piped(
        Stream.of(
                "'op':'send','correct':1,'text':'5000 units'",
                "'op':'tag'",
                "'op':'members','remove':['locum']")
            .map(fields -> "{%s,'conversation':'%s'}".formatted(fields, bed))
            .toArray(String[]::new));
    JsonNode before = ward.as("doctor", "status", bed, "--json").succeeds().line().required("hash");

    assertThat(piped(requests).lines()).hasSize(3).allMatch(it -> it.contains("\"saved\""));
    assertThat(ward.as("doctor", "status", bed, "--json").succeeds().line().get("hash"))
        .isEqualTo(before);
  }

  private static String piped(String... requests) {
    Typed pipe = ward.as("doctor", "pipe");
    pipe.input(Stream.of(requests).map(it -> it.replace('\'', '"')).toList());
    return pipe.succeeds().out();
  }

  private String inHours(int hours) {
    return DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm").format(started.plusHours(hours));
  }
}

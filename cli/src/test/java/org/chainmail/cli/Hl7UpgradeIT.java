package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an earlier release's listener posted is not posted again, and gets its marks. */
@Tag("release")
class Hl7UpgradeIT {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"0.5.0", "0.6.0"})
  void aCorrectionMarksEveryMessageOfTheOldListener(String release) throws IOException {
    String potassium =
        result(1, "NTE|1||Haemolysed\rOBX|1|NM|K||6.9|||HH|||F\rOBX|2|NM|UREA||7||||||F");
    String sodium =
        result(
            2,
            "OBX|1|NM|NA||131|mmol/L^millimoles^L|||||F\rOBX|2|NM|G||5||||||F\rOBX|3|NM|G||25||||||F\rOBX|4|NM|CL||99||||||F\rOBX|5|NM|CA||||||||I");
    // The old listener posts by this computer's clock, and the laboratory's may differ.
    String correction =
        result(3, "OBX|1|NM|K||4.1||||||C\rOBX|2|NM|NA||137||||||C\rOBX|3|NM|G||6||||||C")
            .replace("202701080903", "202001080903");
    try (Ward next = new Ward(folder)) {
      Ward old = next.onRelease(release);
      old.up("--nodes=1");
      old.enroll("alice", "lab");
      String chat = old.create("alice", "Ward 7", "lab");
      try (var listener = new Hl7Listener(old, folder, "--to", chat)) {
        assertThat(List.of(potassium, sodium, culture(4, "F", "E. coli") + sensitivities("C1")))
            .map(listener::send)
            .allMatch(it -> it.contains("MSA|AA"));
      }
      old.onCluster("down").succeeds();
      next.onCluster("up", "--detach", "--no-demo").succeeds();
      next.onCluster("cluster", "level", "4", "--shut-out=2").succeeds();

      try (var listener = new Hl7Listener(next, folder, "--to", chat)) {
        assertThat(listener.send(sodium.replace("131", "13"))).contains("MSA|AE");
        assertThat(List.of(sodium, correction, potassium, culture(5, "C", "Klebsiella")))
            .map(listener::send)
            .allMatch(it -> it.contains("MSA|AA"));
      }

      List<JsonNode> read = next.read("alice", chat);
      assertThat(read).noneMatch(it -> it.hasNonNull("corrected_by"));
      assertThat(read.getFirst().get("body").asText()).contains("Haemolysed", "K: 6.9", "UREA: 7");
      assertThat(read.get(3).get("body").asText()).contains("AMX: S");
      assertThat(read)
          .map(Hl7IT::marksOn)
          .satisfiesExactly(
              it -> assertThat(it).isEqualTo("corrected #5"),
              it -> assertThat(it).isEqualTo("corrected #5"),
              it -> assertThat(it).isEqualTo("corrected #6"),
              it -> assertThat(it).isEqualTo("corrected #6"),
              it -> assertThat(it).contains("#1", "#2"),
              it -> assertThat(it).contains("#3", "#4"));

      String icu = next.create("alice", "ICU", "lab");
      try (var listener = new Hl7Listener(next, folder, "--to", icu)) {
        assertThat(listener.send(result(0, "OBX|1|NM|CL||90||||||P"))).contains("MSA|AA");
      }
      assertThat(Hl7IT.marksOn(next.read("alice", icu).getFirst())).startsWith("corrected #null");
      assertThat(Hl7IT.marksOn(next.read("alice", chat).get(1))).contains("preliminary #7");
    }
  }

  @Test
  void whatRelease060StruckOutOrLeftUnlinkedIsMarkedWhereItStands() throws IOException {
    try (Ward next = new Ward(folder)) {
      Ward old = next.onRelease("0.6.0");
      old.up("--nodes=1");
      old.enroll("alice", "lab");
      String chat = old.create("alice", "Ward 7", "lab");
      try (var listener = new Hl7Listener(old, folder, "--to", chat)) {
        assertThat(
                List.of(
                    result(1, "OBX|1|NM|K||6.9||||||F"),
                    result(2, "OBX|1|NM|K||4.1||||||C"),
                    culture(3, "F", "E. coli")
                        + sensitivities("S1").replace("^C1", "")
                        + sensitivities("S2")))
            .map(listener::send)
            .allMatch(it -> it.contains("MSA|AA"));
      }
      old.onCluster("down").succeeds();
      next.onCluster("up", "--detach", "--no-demo").succeeds();
      next.onCluster("cluster", "level", "4", "--shut-out=2").succeeds();

      try (var listener = new Hl7Listener(next, folder, "--to", chat)) {
        assertThat(List.of(result(4, "OBX|1|NM|K||4.1||||||W"), culture(5, "C", "Klebsiella")))
            .map(listener::send)
            .allMatch(it -> it.contains("MSA|AA"));
      }

      assertThat(next.read("alice", chat))
          .map(Hl7IT::marksOn)
          .containsExactly(
              "",
              "withdrawn #6",
              "corrected #7",
              "corrected #7",
              "corrected #7",
              "corrected #2",
              "unstated #5, unstated #4, unstated #3");
    }
  }

  @Test
  void belowLevelFourItDoesNotStartAndTheOldListenerCanGoOn() throws IOException {
    try (Ward next = new Ward(folder)) {
      Ward old = next.onRelease("0.6.0");
      old.up("--nodes=1");
      old.enroll("alice", "lab");
      String chat = old.create("alice", "Ward 7", "lab");
      try (var listener = new Hl7Listener(old, folder, "--to", chat)) {
        assertThat(listener.send(result(1, "OBX|1|NM|K||6.9||||||F"))).contains("MSA|AA");
      }
      old.onCluster("down").succeeds();
      next.onCluster("up", "--detach", "--no-demo").succeeds();

      Typed early = next.as("lab", "hl7", "--port=0", "--to", chat).exitsWith(Exit.ERROR);

      assertThat(early.out()).isEmpty();
      assertThat(early.err()).contains("Keep the listener of 0.6.0", "chainmail cluster level 4");
      try (var listener = new Hl7Listener(old, folder, "--to", chat)) {
        assertThat(listener.send(result(2, "OBX|1|NM|K||4.1||||||C"))).contains("MSA|AA");
      }
      assertThat(old.read("alice", chat).getFirst().get("corrected_by").asInt()).isEqualTo(2);
    }
  }

  private static String culture(int minute, String status, String organism) {
    return result(minute, "OBX|1|ST|ORG|1|%s||||||%s".formatted(organism, status))
        .replace("A1|UE", "C1|Culture");
  }

  private static String sensitivities(String number) {
    return "OBR|2||%s|Sensitivities%sF|ORG^1^E. coli|||^C1\rOBX|1|ST|AMX||S||||||F\r"
        .formatted(number, "|".repeat(21));
  }

  private static String result(int minute, String segments) {
    return "MSH|^~\\&|LIS|LARK|||20270108090%1$d||ORU^R01|%1$d|P|2.5.1\rPID|1||H123||Okafor^Ada\rOBR|1||A1|UE|||202701080830%2$s20270108090%1$d\r%3$s\r"
        .formatted(minute, "|".repeat(15), segments);
  }
}

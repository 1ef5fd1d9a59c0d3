package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What the listener of 0.5.0 posted is neither posted again nor left standing when it is corrected.
 */
@Tag("release")
class Hl7UpgradeIT {
  @TempDir Path folder;

  @Test
  void aCorrectionReachesEveryMessageOfTheOldListener() throws IOException {
    String potassium =
        result(1, "NTE|1||Haemolysed\rOBX|1|NM|K||6.9|||HH|||F\rOBX|2|NM|UREA||7||||||F");
    String sodium =
        result(
            2,
            "OBX|1|NM|NA||131|mmol/L^millimoles^L|||||F\rOBX|2|NM|G||5||||||F\rOBX|3|NM|G||25||||||F\rOBX|4|NM|CL||99||||||F\rOBX|5|NM|CA||||||||I");
    String correction =
        result(3, "OBX|1|NM|K||4.1||||||C\rOBX|2|NM|NA||137||||||C\rOBX|3|NM|G||6||||||C")
            // Only one that is dated after the old listener posted is certainly the newer.
            .replace("202701080903", "299901080903");
    try (Ward next = new Ward(folder)) {
      Ward old = next.onRelease("0.5.0");
      old.up("--nodes=1");
      old.enroll("alice", "lab");
      String chat = old.create("alice", "Ward 7", "lab");
      try (var listener = new Hl7Listener(old, folder, "--to", chat)) {
        assertThat(List.of(potassium, sodium))
            .map(listener::send)
            .allMatch(it -> it.contains("MSA|AA"));
      }

      try (var listener = new Hl7Listener(next, folder, "--to", chat)) {
        assertThat(listener.send(sodium.replace("131", "13"))).contains("MSA|AE");
        assertThat(List.of(sodium, correction, potassium))
            .map(listener::send)
            .allMatch(it -> it.contains("MSA|AA"));
      }

      assertThat(next.read("alice", chat))
          .hasSize(4)
          .filteredOn(it -> !it.hasNonNull("corrected_by"))
          .map(it -> it.get("body").asText())
          .satisfiesExactlyInAnyOrder(
              it ->
                  assertThat(it)
                      .containsSubsequence("K: 4.1", "Haemolysed", "UREA: 7")
                      .doesNotContain("6.9"),
              it ->
                  assertThat(it)
                      .containsSubsequence("NA: 137", "G: 25", "ASK THE LAB")
                      .doesNotContain("131"));

      String icu = next.create("alice", "ICU", "lab");
      try (var listener = new Hl7Listener(next, folder, "--to", icu)) {
        assertThat(listener.send(result(0, "OBX|1|NM|CL||90||||||P"))).contains("MSA|AA");
      }
      assertThat(Ward.texts(next.read("alice", icu))).anyMatch(it -> it.contains("CL: 99"));
    }
  }

  private static String result(int minute, String segments) {
    return "MSH|^~\\&|LIS|LARK|||20270108090%1$d||ORU^R01|%1$d|P|2.5.1\rPID|1||H123||Okafor^Ada\rOBR|1||A1|UE|||202701080830%2$s20270108090%1$d\r%3$s\r"
        .formatted(minute, "|".repeat(15), segments);
  }
}

package org.chainmail.connectors.seating;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WardFileTest {
  @TempDir Path folder;

  private static WantedWard ward(String group, String title) {
    return new WantedWard(group, title, Set.of(new UserId("cleo")), Set.of(), Set.of(), false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Pädiatrie", "PÄDIATRIE", "Pa\u0308diatrie\u200b"})
  void theFileOfRelease060IsTakenOverInAnySpelling(String title) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("wards.json"),
            "{'Pädiatrie':{'founding':'f','conversation':'c','listed':['ben']}}"
                .replace('\'', '"'));

    WardFile.Ward record =
        Iterables.getOnlyElement(new WardFile(file).recordsOf(List.of(ward("g", title))).values());

    assertThat(record.conversation).isEqualTo("c");
    assertThat(record.listed).containsExactlyInAnyOrder("ben", "cleo");
  }

  @Test
  void aRenamedGroupKeepsItsWardAndAnotherWithItsOldNameDoesNotGetIt() throws IOException {
    WardFile first = new WardFile(folder.resolve("wards.json"));
    first.recordsOf(List.of(ward("a", "Ward 7"))).values().forEach(it -> it.conversation = "c");
    first.save();

    Map<WantedWard, WardFile.Ward> later =
        new WardFile(folder.resolve("wards.json"))
            .recordsOf(List.of(ward("b", "Ward 7"), ward("a", "Ward 8")));

    assertThat(later.values()).extracting(it -> it.conversation).containsExactly(null, "c");
  }
}

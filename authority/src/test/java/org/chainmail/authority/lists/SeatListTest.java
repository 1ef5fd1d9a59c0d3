package org.chainmail.authority.lists;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeatListTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ward,login/Ward 7,ada/Ward 7,ben/Ward 8,cleo/,dan | line 5",
        "ward,login/Ward 7,ada/,ben/Ward 8,cleo/Ward 7,dan | line 3",
        "login,ward/ada,Ward 7/ben,/cleo,Ward 8/dan, | line 3",
        "login,ward/ada,Ward 7/ben,ditto | line 3",
        "login,ward/ada,Ward 7/ben,^ | line 3",
        "login,ward,admin/ada,MD,Ward 7, | more cells",
        "login,ward/ben,Ward 7/cleo\u200e,Ward 7 | line 3",
        "login,ward/ada,Ward\0337 | control character",
        "login,ward,Second ward/ada,Ward 7,Ward 8 | Second ward",
        "login,ward,ward/ada,Ward 7,Ward 8 | column 'ward'"
      })
  void aSlipIsRefused(String rows, String named) {
    assertThatThrownBy(() -> read(rows.replace('/', '\n'), null))
        .hasMessageContainingAll("Nothing was changed", named);
  }

  @Test
  void aShortListInWhichSomeoneHasNoWardIsTakenWithARemark() throws IOException {
    SeatList list = read("login,ward,admin\nada\u200b,Ward 7,deputy\nporter,,\n", null);

    assertThat(list.wards()).isEqualTo(Map.of("Ward 7", Map.of("ada", false)));
    assertThat(String.join(" ", list.remarks())).contains("Line 3", "porter", "deputy");
  }

  @Test
  void theOperatorSaysWhatAnEmptyCellMeans() throws IOException {
    String text = "ward,login\nWard 7,ada\n,ben\nN/A,porter\n,cook\n";

    assertThat(read(text, SeatList.EmptyWard.ABOVE).wards())
        .isEqualTo(Map.of("Ward 7", Map.of("ada", false, "ben", false)));
    assertThat(read(text, SeatList.EmptyWard.NONE).wards())
        .isEqualTo(Map.of("Ward 7", Map.of("ada", false)));
  }

  @Test
  void itIsUnicodeOrInTheEncodingThatIsNamed() throws IOException {
    String text = "Staff in January\r\n\r\nlogin;ward\r\nada;Położnictwo\r\n";
    SheetFormat polish = new SheetFormat(Charset.forName("cp1250"), null, List.of());
    Path file = Files.writeString(folder.resolve("seats.csv"), text, polish.encoding());

    assertThatThrownBy(() -> SeatList.read(file, SheetFormat.USUAL, Optional.empty()))
        .hasMessageContainingAll("line 4", "--encoding");
    assertThat(SeatList.read(file, polish, Optional.empty()).wards())
        .containsOnlyKeys("Położnictwo");
    Files.writeString(file, "\uFEFF" + text, StandardCharsets.UTF_16LE);
    assertThat(SeatList.read(file, SheetFormat.USUAL, Optional.empty()).wards())
        .containsOnlyKeys("Położnictwo");
  }

  private SeatList read(String text, SeatList.@Nullable EmptyWard meaning) throws IOException {
    return SeatList.read(
        Files.writeString(folder.resolve("seats.csv"), text),
        SheetFormat.USUAL,
        Optional.ofNullable(meaning));
  }
}

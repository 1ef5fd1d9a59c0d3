package org.chainmail.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsTest {
  @TempDir private Path folder;

  @Test
  void aFileSavedOnWindowsJustWorks() throws IOException {
    Settings settings =
        load("\uFEFFport = 7400\r\ndata = 'data' # here\r\n[peers]\r\n\"n.1\" = \"[::1]:9\"\r\n");
    assertThat(settings.port("port")).isEqualTo(7400);
    assertThat(settings.path("data")).isEqualTo(folder.resolve("data"));
    assertThat(settings.addressTable("peers"))
        .containsExactly(Map.entry("n.1", HostAndPort.fromParts("::1", 9)));
  }

  @Test
  void aMistakeIsNamedWithItsLine() {
    assertThatThrownBy(() -> load("\n\nprot = 1"))
        .hasMessageEndingWith(
            "line 3: 'prot' is not a setting; the settings are port, data, peers");
    assertThatThrownBy(() -> load("\nport = \"80\"").port("port"))
        .hasMessageContaining("line 2: 'port' must be a whole number");
    assertThatThrownBy(() -> load("port = 65536").port("port")).hasMessageContaining("0 to 65535");
    assertThatThrownBy(() -> load("data = 's3://bucket/x'").path("data"))
        .hasMessageContaining("'data' is not a path: it is an address");
    assertThatThrownBy(() -> load("").path("data")).hasMessageContaining("'data' is missing");
    assertThatThrownBy(() -> load("port = 1\ndata = here")).hasMessageContaining("line 2");
    assertThatThrownBy(() -> load("port = 1\nport = 2")).hasMessageContaining("line 2");
    assertThatThrownBy(() -> load("[peers]\nn1 = 'host'").addressTable("peers"))
        .hasMessageContaining("line 2: 'n1' is wrong: \"host\" is not of the form host:port");
  }

  @Test
  void aHugeFileIsRefusedByName() throws IOException {
    Path file = folder.resolve("huge.toml");
    try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
      sparse.setLength(3L << 30);
    }
    assertThatThrownBy(() -> Settings.load(file)).hasMessageContaining("huge.toml is too large");
  }

  @Test
  void deepNestingOfAnyKindIsAMistake() {
    int depth = 50_000;
    for (String text :
        List.of(
            "port = " + "[".repeat(depth) + "]".repeat(depth),
            "port = " + "[".repeat(depth),
            "port = " + "{a=".repeat(depth) + "1" + "}".repeat(depth),
            "port." + "a.".repeat(depth) + "a = 1",
            "[port." + "a.".repeat(depth) + "a]")) {
      assertThatThrownBy(() -> load(text).port("port")).isInstanceOf(Settings.Mistake.class);
    }
  }

  private Settings load(String text) throws IOException {
    return Settings.load(
        Files.writeString(folder.resolve("node.toml"), text), "port", "data", "peers");
  }
}

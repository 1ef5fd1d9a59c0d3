package org.chainmail.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A browser would print any format that {@code StringPatch} does not know as it stands. */
class FormatsTest {
  @ParameterizedTest
  @ValueSource(strings = {"protocol", "frames", "device", "page", "web"})
  void codeThatABrowserRunsUsesOnlyPlainFormats(String module) throws IOException {
    try (Stream<Path> all = Files.walk(Path.of("..", module, "src/main/java"))) {
      for (Path source : all.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(source)).as("%s", source).doesNotContainPattern("%[^sdn\\s=]");
      }
    }
  }
}

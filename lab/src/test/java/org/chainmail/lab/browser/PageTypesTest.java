package org.chainmail.lab.browser;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.microsoft.playwright.impl.driver.Driver;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Type-checks the page in strict mode, on the Node.js that comes inside Playwright. */
class PageTypesTest {
  @TempDir Path dir;

  @Test
  void thePageTypeChecks() throws Exception {
    Path compiler = unpackFolderOf("typescript/5.9.3/lib/tsc.js").resolve("tsc.js");
    Map<String, ?> paths =
        Map.of("/lib/*", List.of(unpackFolderOf("lit-html/3.3.1/lit-html.js") + "/*"));
    String rules = Path.of("../page/tsconfig.json").toAbsolutePath().normalize().toString();
    new ObjectMapper()
        .writeValue(
            dir.resolve("tsconfig.json").toFile(),
            Map.of("extends", rules, "compilerOptions", Map.of("paths", paths)));
    String node =
        Driver.ensureDriverInstalled(Chromium.NO_DOWNLOADS, false)
            .createProcessBuilder()
            .command()
            .getFirst();

    Process check =
        new ProcessBuilder(node, compiler.toString(), "--project", dir.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(check.getInputStream().readAllBytes(), StandardCharsets.UTF_8)).isEmpty();
    assertThat(check.waitFor()).isZero();
  }

  private Path unpackFolderOf(String webJarFile) throws Exception {
    URI uri = getClass().getResource("/META-INF/resources/webjars/" + webJarFile).toURI();
    Path target = dir.resolve(webJarFile).getParent();
    Files.createDirectories(target.getParent());
    try (FileSystem _ = FileSystems.newFileSystem(uri, Map.of());
        Stream<Path> files = Files.walk(Path.of(uri).getParent())) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(Path.of(uri).getParent().relativize(file).toString()));
      }
    }
    return target;
  }
}

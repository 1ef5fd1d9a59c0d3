package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.chainmail.cluster.Processes;
import org.chainmail.connectors.operations.Exit;

/** One command, running as a process of its own. Its output goes to files, so it never blocks. */
final class Typed {
  static final Duration PATIENCE = Duration.ofMinutes(3);

  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<String> words;
  private final Path out;
  private final Path err;
  private final Process process;

  Typed(ProcessBuilder command, Path scratch) {
    this.words = command.command();
    try {
      this.out = Files.createTempFile(scratch, "out", "");
      this.err = Files.createTempFile(scratch, "err", "");
      this.process = command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Typed input(byte[] bytes) {
    try {
      process.getOutputStream().write(bytes);
      process.getOutputStream().flush();
    } catch (IOException e) {
      throw new UncheckedIOException(err(), e);
    }
    return this;
  }

  Typed input(List<String> lines) {
    return input((String.join("\n", lines) + "\n").getBytes(UTF_8));
  }

  /** Ends the input, waits for the command, and checks its exit status. */
  Typed exitsWith(int status) {
    assertThat(exitStatus()).as("%s%n%s%n%.500s", words, err(), out()).isEqualTo(status);
    return this;
  }

  int exitStatus() {
    try {
      process.getOutputStream().close();
      assertThat(process.waitFor(PATIENCE)).as("%s ended: %s", words, err()).isTrue();
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    } finally {
      process.destroyForcibly();
    }
    return process.exitValue();
  }

  Typed succeeds() {
    return exitsWith(Exit.DONE);
  }

  void signal(String name) throws IOException, InterruptedException {
    String command = "kill " + name + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  void kill() {
    Processes.kill(process);
  }

  String out() {
    return read(out);
  }

  String err() {
    return read(err);
  }

  /** The whole lines printed so far. */
  List<JsonNode> lines() {
    String text = out();
    return Splitter.on('\n')
        .omitEmptyStrings()
        .splitToStream(text.substring(0, text.lastIndexOf('\n') + 1))
        .map(Typed::parse)
        .toList();
  }

  JsonNode line() {
    assertThat(lines()).hasSize(1);
    return lines().getFirst();
  }

  @Override
  public String toString() {
    return String.join(" ", words);
  }

  private static JsonNode parse(String line) {
    try {
      return JSON.readTree(line);
    } catch (IOException e) {
      throw new AssertionError("Not JSON: " + line, e);
    }
  }

  private static String read(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

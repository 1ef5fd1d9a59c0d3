package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.stream.Stream;

/** The user "lab" running {@code chainmail hl7}, and python-hl7's client to send to it. */
final class Hl7Listener implements AutoCloseable {
  private static final String CLIENT =
      """
      import hl7, hl7.client, sys
      with hl7.client.MLLPClient("127.0.0.1", int(sys.argv[1])) as client:
          print(hl7.parse(client.send_message(sys.stdin.buffer.read()).strip(b"\\x0b\\x1c\\r")))
      """;

  final Typed command;
  final int port;
  private final Path folder;

  Hl7Listener(Ward ward, Path folder, String... options) {
    this.folder = folder;
    Stream<String> words =
        Stream.concat(Stream.of("hl7", "--port=0", "--json"), Stream.of(options));
    command = ward.as("lab", words.toArray(String[]::new));
    await()
        .atMost(Typed.PATIENCE)
        .untilAsserted(() -> assertThat(command.lines()).as(command.err()).isNotEmpty());
    port = command.lines().getFirst().get("port").asInt();
  }

  String send(String message) {
    return send(message, port, folder);
  }

  static String send(String message, int port, Path folder) {
    return new Typed(new ProcessBuilder("/usr/bin/python3", "-c", CLIENT, "" + port), folder)
        .input(message.getBytes(UTF_8))
        .succeeds()
        .out();
  }

  @Override
  public void close() {
    command.kill();
  }
}

package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.Outcome;
import org.chainmail.client.Summary;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.heads.Exports;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.wire.Ports;
import org.chainmail.wire.transport.Route;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A cluster and devices that each earlier version left on disk still open, and carry on. */
class FormatsTest {
  /** As src/test/fixtures/record has it: the authority, a witness and a node. */
  private static final int RECORDED_FIRST_PORT = 15_400;

  private static final int PORTS = 9;
  private static final Pattern RECORDED_PORT = Pattern.compile("\\b1540\\d\\b");

  @TempDir Path folder;
  private final int shift = Ports.freeBlock(PORTS) - RECORDED_FIRST_PORT;

  static List<Path> fixtures() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/fixtures"))) {
      return files.filter(file -> file.toString().endsWith(".zip")).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  @Timeout(300)
  void whatAnEarlierVersionStoredStillWorks(Path fixture) throws Exception {
    unpack(fixture);
    try (LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"))) {
      cluster.start();
      try (Device alice = at("alice").open();
          Device bob = at("bob").passphrase("fixture").open();
          Device carol = at("carol").open()) {
        Summary stored = bob.conversations().get().getFirst();
        assertThat(stored.title()).isEqualTo("Ward 7");
        assertThat(bob.conversation(stored.id()).send("today").settled().get())
            .isInstanceOf(Outcome.Saved.class);

        assertThat(texts(alice, stored.id())).containsExactly("stop dose", "5 µg given", "today");
        // Carol's device has never connected, so her history and key come from the relay's disk.
        assertThat(texts(carol, stored.id())).containsExactly("stop dose");
        assertExportProvesOldMessagesAndOpensNoLaterOne(alice, stored.id());
        try (InputStream export = Files.newInputStream(folder.resolve("ward.export"))) {
          assertThat(alice.audit().get().check(export)).isInstanceOf(Audit.SoundExport.class);
        }
      }
    }
  }

  private static void assertExportProvesOldMessagesAndOpensNoLaterOne(
      Device device, ConversationId id) throws Exception {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Exports.write(device, id, true, file);
    List<Disclosure> disclosed = new ArrayList<>();
    device
        .audit()
        .get()
        .check(new ByteArrayInputStream(file.toByteArray()), (_, _, each) -> disclosed.add(each));
    disclosed.removeIf(each -> each.kind() == Disclosure.Kind.NOTHING);
    Outcome.Saved later = (Outcome.Saved) device.conversation(id).send("later").settled().get();
    Entry entry = device.conversation(id).entries(later.index(), 1).get().getFirst().entry();

    assertThat(disclosed)
        .extracting(Disclosure::kind)
        .containsExactly(
            Disclosure.Kind.EPOCH_KEY, Disclosure.Kind.EPOCH_KEY, Disclosure.Kind.MESSAGE_KEY);
    assertThat(disclosed).noneMatch(each -> MessageBody.open(each, entry).isPresent());
  }

  private static List<String> texts(Device device, ConversationId id) throws Exception {
    assertThat(device.conversation(id).catchUp().get().status().alarms()).isEmpty();
    return device.conversation(id).last(10).get().stream()
        .map(m -> m.text().orElseThrow())
        .toList();
  }

  private DeviceBuilder at(String user) {
    return Device.at(folder.resolve(user))
        .route(
            new Route() {
              @Override
              public HostAndPort remap(HostAndPort recorded) {
                return HostAndPort.fromParts(recorded.getHost(), recorded.getPort() + shift);
              }
            });
  }

  /** Moves the settings to free ports. Addresses inside stored data stay as they were recorded. */
  private void unpack(Path fixture) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(fixture);
        Stream<Path> entries = Files.walk(zip.getPath("/"))) {
      for (Path entry : entries.skip(1).toList()) {
        Path file = Files.copy(entry, folder.resolve(entry.toString().substring(1)));
        if (file.toString().matches(".*\\.(toml|json)")) {
          Files.writeString(
              file,
              RECORDED_PORT
                  .matcher(Files.readString(file))
                  .replaceAll(port -> String.valueOf(Integer.parseInt(port.group()) + shift)));
        }
      }
    }
  }
}

package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Exports;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A cluster and devices that each earlier version left on disk still open, and carry on. */
class FormatsTest {
  /** The replicas have stored each other's addresses. No other test uses these ports. */
  private static final int RECORDED_FIRST_PORT = 15_400;

  private static final int PORTS = 15;
  private static final String SCAN = "[urgent] [file scan.bin, 270000 bytes] bed 4";

  @TempDir Path folder;

  static List<Path> fixtures() throws IOException {
    return Fixtures.in("src/test/fixtures");
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  @Timeout(300)
  void whatAnEarlierVersionStoredStillWorks(Path fixture) throws Exception {
    Fixtures.unpack(fixture, folder);
    try (LocalCluster cluster = startCluster()) {
      assertTheWardCarriesOn();
      assertTheLongFeedCarriesOn(cluster);
      assertTheScanIsThere(SCAN, "after the backup");
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  @Timeout(300)
  void anEarlierVersionsBackupCanBeRestored(Path fixture) throws Exception {
    Fixtures.unpack(fixture, folder);
    for (String node : List.of("n1", "n2", "n3")) {
      Files.move(folder.resolve("cluster/" + node + "/data"), folder.resolve(node + "-lost"));
    }
    Files.move(folder.resolve("backup"), folder.resolve("cluster/n1/data"));

    try (LocalCluster _ = startCluster()) {
      assertTheScanIsThere(SCAN);
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void anEarlierVersionsEvidenceStillProvesItsFork(Path fixture) throws IOException {
    Fixtures.unpack(fixture, folder);
    PrintWriter ignored = new PrintWriter(Writer.nullWriter());
    String evidence = folder.resolve("fork.evidence").toString();

    assertThat(
            Main.run(
                ignored, ignored, "audit", evidence, "--anchor=" + folder.resolve("fork.anchor")))
        .isEqualTo(Exit.ALARM);
  }

  private LocalCluster startCluster() throws IOException {
    await().atMost(Typed.PATIENCE).until(() -> Ports.areFree(RECORDED_FIRST_PORT, PORTS));
    LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
    cluster.start();
    return cluster;
  }

  /** Hugh's device has never connected, so all of it comes from the relay's disk. */
  private void assertTheScanIsThere(String... texts) throws Exception {
    try (Device hugh = at("hugh").open()) {
      hugh.catchUp().get();
      Conversation scans = hugh.conversation(hugh.conversations().get().getFirst().id());
      List<Message> messages = scans.last(10).get();

      assertThat(messages).map(message -> message.text().orElseThrow()).containsExactly(texts);
      Attachment file = Content.in(messages.getFirst()).orElseThrow().file().orElseThrow();
      assertThat(file.download(scans).get())
          .isEqualTo(Files.readAllBytes(folder.resolve("scan.bin")));
    }
  }

  private void assertTheWardCarriesOn() throws Exception {
    try (Device alice = at("alice").open();
        Device bob = at("bob").passphrase("fixture").open();
        Device carol = at("carol").open()) {
      Summary stored = bob.conversations().get().getFirst();
      assertThat(stored.title()).isEqualTo("Ward 7");
      // A copied folder sends nothing that was waiting, but its author can still see it.
      await()
          .atMost(Typed.PATIENCE)
          .until(
              () -> alice.conversation(stored.id()).unsent().get().getFirst().outcome(),
              outcome -> outcome instanceof Outcome.Refused);
      assertThat(alice.conversation(stored.id()).unsent().get().getFirst().payload().text())
          .contains("written in an outage");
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

  private void assertTheLongFeedCarriesOn(LocalCluster cluster) throws Exception {
    ConversationId feed;
    // She joined at a checkpoint and no admin is about, so she must verify it all before she sends.
    try (Device erin = at("erin").open()) {
      feed = erin.conversations().get().getFirst().id();
      Send first = erin.conversation(feed).send("from a joiner");
      first.queued().get();
      await().atMost(Typed.PATIENCE).until(() -> !waitsFor(erin, feed, Status.Wait.ROSTER));
      try (Device dave = at("dave").open()) {
        assertThat(first.settled().get()).isInstanceOf(Outcome.Saved.class);
        assertThat(texts(dave, feed)).endsWith("2100", "from a joiner");
        assertThat(dave.conversation(feed).send("again").settled().get())
            .isInstanceOf(Outcome.Saved.class);
        assertANewDeviceReadsAndWrites(cluster, feed);
      }
    }
    try (Device frank = at("frank").open();
        InputStream export = Files.newInputStream(folder.resolve("feed.export"))) {
      frank.conversation(feed).catchUp().get();
      assertThat(frank.conversation(feed).last(10).get())
          .extracting(Message::legibility)
          .doesNotContain(Message.Legibility.READABLE);
      assertThat(frank.audit().get().check(export)).isInstanceOf(Audit.SoundExport.class);
    }
  }

  private void assertANewDeviceReadsAndWrites(LocalCluster cluster, ConversationId feed)
      throws Exception {
    cluster.enroll("erin", folder.resolve("tablet"));
    try (Device tablet = at("tablet").open()) {
      Conversation joined = tablet.conversation(feed);
      joined.catchUp().get();
      assertThat(joined.send("from a new device").settled().get())
          .isInstanceOf(Outcome.Saved.class);
      await()
          .atMost(Typed.PATIENCE)
          .until(() -> joined.summary().get().title(), "Lab feed"::equals);
      List<Message> all = joined.last(3000).get();
      assertThat(all.getFirst().legibility()).isEqualTo(Message.Legibility.ERASED);
      assertThat(all.stream().skip(1).map(message -> message.text().orElse(null)))
          .startsWith(
              IntStream.rangeClosed(1, 2100).mapToObj(String::valueOf).toArray(String[]::new))
          .hasSize(2103);
      assertThat(joined.summary().get().status().alarms()).isEmpty();
    }
  }

  private static boolean waitsFor(Device device, ConversationId id, Status.Wait wait)
      throws Exception {
    return device.conversation(id).summary().get().status().waitingFor().contains(wait);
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
    return Device.at(folder.resolve(user));
  }
}

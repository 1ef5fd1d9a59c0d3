package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.chainmail.client.Message;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.receiving.Crossings;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files from senders who have read little, so that much may have overtaken each. */
class ManyFilesTest extends RestorableWard {
  private final Attachment chart;

  ManyFilesTest() {
    super(1);
    OutgoingFile file = new OutgoingFile("chart", "text/plain", new byte[1]);
    chart = await(doctor, (it, result) -> it.conversation(ward).chunks().upload(file, result));
  }

  /** Each answer about an alert reads all that follows it, on the device's one thread. */
  @Test
  void aReaderDoesNotGoThroughTheWardAgainForEachFile() {
    int messages = 600;
    int files = 20;
    for (int i = 0; i < messages; i++) {
      boolean hasFile = i >= messages - 10 * files && i % 10 == 0;
      write(doctor, hasFile ? Content.of("ecg").with(chart) : Content.of("pulse"), 0, 0);
    }
    settle();

    long before = nurse.entriesRead();
    assertThat(held(nurse)).hasSize(messages);

    assertThat(nurse.entriesRead() - before).isLessThan(2L * messages);
  }

  /** Dates need not rise along a device's messages, so an older one hides nothing behind it. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachIsMarkedWithTheLastThatItsDeviceWroteLater(long seed) {
    Random dice = new Random(seed);
    for (int i = 0; i < 200; i++) {
      boolean hasFile = dice.nextInt(4) == 0;
      write(
          dice.nextInt(4) == 0 ? sister : doctor,
          hasFile ? Content.of("ecg").with(chart) : Content.of("pulse"),
          dice.nextBoolean() ? 0 : dice.nextInt(i + 1),
          dice.nextInt(20) == 0 ? 0 : dice.nextInt(60_000, 90_000));
      world.runFor(Duration.ofMillis(200));
    }
    settle();

    List<Message> all = held(nurse);
    List<Message> files = all.stream().filter(it -> words(it).equals("ecg")).toList();
    List<OptionalLong> expected = files.stream().map(it -> lastWrittenLater(it, all)).toList();
    assertThat(all).hasSize(200);
    assertThat(expected).anyMatch(OptionalLong::isPresent).anyMatch(OptionalLong::isEmpty);
    assertThat(files).map(Message::overtakenBy).isEqualTo(expected);
  }

  private static OptionalLong lastWrittenLater(Message file, List<Message> all) {
    return all.stream()
        .filter(it -> it.index() > file.letter().orElseThrow().seen() && it.index() < file.index())
        .filter(it -> it.author().equals(file.author()))
        .filter(it -> it.writtenAtMillis() > file.writtenAtMillis() + Crossings.SLACK_MILLIS)
        .mapToLong(Message::index)
        .max();
  }

  private void write(SimulatedDevice device, Content content, long seen, long ageMillis) {
    SendOptions options = PATIENT.withSeen(seen).withAge(Duration.ofMillis(ageMillis));
    device.run(it -> it.conversation(ward).send(content.toPayload(), options, SendWatcher.NONE));
  }
}

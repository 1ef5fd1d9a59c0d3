package org.chainmail.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Extension;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Extent;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One author corrects her corrections from two devices, through outages, restores and erasures.
 * Every way of reading must agree with a model that knows only what she wrote, and in which order.
 */
class VersionsModelTest {
  private static final int STEPS = 30;
  private static final String TAG = "org.example.tag";
  private static final String MENTION = "org.example.mention";

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("versions.seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadingAgreesWithWhatTheAuthorLastWrote(long seed) throws IOException {
    new Story(seed).run();
  }

  /** What stands of one message. */
  private static final class Line {
    String words;
    Optional<String> file = Optional.empty();
    boolean urgent;
    Optional<String> tag = Optional.empty();
  }

  private static final class Story extends RestorableWard {
    private final Random dice;
    private final boolean isLong;
    private final boolean erases;
    private final List<SimulatedDevice> hers;
    private final List<Attachment> files = new ArrayList<>();
    private final Map<String, Line> lines = new HashMap<>();
    private final Map<ConversationId, ConversationReading> kept = new HashMap<>();

    Story(long seed) {
      super(seed);
      dice = new Random(seed);
      isLong = seed % 8 < 2;
      erases = seed % 3 == 0;
      hers = List.of(doctor, enrol("doctor"));
      settle();
    }

    void run() throws IOException {
      IntStream.range(0, STEPS).forEach(n -> files.add(upload("file" + n)));
      SimulatedPage page = new SimulatedPage(nurse);
      int filledAt = isLong ? dice.nextInt(STEPS) : -1;
      for (int step = 0; step < STEPS; step++) {
        SimulatedDevice device = hers.get(dice.nextInt(2));
        switch (dice.nextInt(14)) {
          case 0, 1 -> device.run(DeviceCore::suspend);
          case 2, 3 -> device.run(DeviceCore::resume);
          case 4 -> restoreAndGoOn();
          default -> write(device, step);
        }
        if (step == filledAt) {
          fill();
        }
        settle();
        partsOn(nurse).forEach(this::keptReading);
        for (ConversationId part : partsOn(nurse)) {
          page.get(rowsOf(part, 0)); // So that it has something to keep.
        }
      }
      hers.forEach(device -> device.run(DeviceCore::resume));
      IntStream.range(0, 6).forEach(_ -> settle());
      assertThat(outcomes).hasOnlyElementsOfType(Outcome.Saved.class);
      List<Message> versions = versionsOn(nurse);
      assertThat(versions).hasSameSizeAs(lines.keySet());

      versions.forEach(it -> check(it, from(it, nurse), false));
      versions.forEach(it -> check(it, keptReading(it.conversation()), false));
      checkTranscriptsAndExtracts(versions);
      checkPage(page, versions, false);
      if (erases) {
        Message cut = versions.get(dice.nextInt(versions.size()));
        eraseBefore(cut);
      }
      SimulatedDevice tablet = enrol("nurse");
      IntStream.range(0, 3).forEach(_ -> settle());
      tablet.run(DeviceCore::suspend);
      versionsOn(tablet).forEach(it -> check(it, from(it, tablet), true));
      tablet.run(DeviceCore::resume);
      settle();
      partsOn(tablet).forEach(part -> messagesOn(tablet, part));
      versionsOn(tablet).forEach(it -> check(it, from(it, tablet), erases));
      checkPage(new SimulatedPage(tablet), versionsOn(tablet), erases);
    }

    private void eraseBefore(Message cut) {
      sister.run(
          it ->
              it.conversation(cut.conversation())
                  .change(new Control.Erase(cut.index()), it.newSendId(), SendWatcher.NONE));
      IntStream.range(0, 6).forEach(_ -> settle());
    }

    private void write(SimulatedDevice device, int step) {
      String words = "dose " + step;
      List<Message> versions = versionsOn(device);
      boolean corrects = !versions.isEmpty() && dice.nextInt(6) > 0;
      Message cited = corrects ? versions.get(dice.nextInt(versions.size())) : null;
      Line line = corrects ? lines.get(words(cited)) : new Line();
      Content content = Content.of(words);
      if (dice.nextInt(3) == 0) {
        content = content.with(files.get(step));
        line.file = Optional.of(files.get(step).name());
      }
      if (dice.nextInt(6) == 0) {
        content = content.asUrgent();
        line.urgent = true;
      }
      if (step % 4 == 1) {
        content = content.with(Extension.of(TAG, words.getBytes(UTF_8)).asLasting().asCritical());
        line.tag = Optional.of(words);
      }
      if (step % 3 == 1) {
        content = content.with(Extension.of(MENTION, words.getBytes(UTF_8)));
      }
      line.words = words;
      lines.put(words, line);
      post(device, corrects ? content.correcting(cited) : content);
    }

    private List<Message> versionsOn(SimulatedDevice device) {
      return held(device).stream().filter(it -> lines.containsKey(words(it))).toList();
    }

    private Annotations keptReading(ConversationId part) {
      return now(
          nurse,
          it ->
              kept.computeIfAbsent(part, _ -> reading(it, part))
                  .annotationsSince(0, it.conversation(part).history().summary()));
    }

    /**
     * A reader that lacks something may say that it cannot tell, but never shows a wrong answer.
     */
    private void check(Message version, Annotations said, boolean mayLack) {
      Line line = lines.get(words(version));
      Message standing = said.successorOf(version).orElse(said.completed(version));
      if (said.mayBeCorrected(standing)) {
        assertThat(mayLack).as("it cannot tell of %s", words(version)).isTrue();
        return;
      }
      Content content = standing.content().orElseThrow();
      assertThat(content.text()).as("stands for %s", words(version)).isEqualTo(line.words);
      assertThat(content.file().map(Attachment::name)).as(line.words).isEqualTo(line.file);
      assertThat(content.urgent()).as(line.words).isEqualTo(line.urgent);
      assertThat(content.extension(TAG).map(it -> it.data().toStringUtf8())).isEqualTo(line.tag);
      content
          .extension(MENTION)
          .ifPresent(it -> assertThat(it.data().toStringUtf8()).isEqualTo(line.words));
    }

    private void checkPage(SimulatedPage page, List<Message> versions, boolean mayLack)
        throws IOException {
      for (Message version : versions) {
        Line line = lines.get(words(version));
        JsonNode row = page.get(rowsOf(version.conversation(), version.index())).get("rows").get(0);
        JsonNode current = row.path("current");
        JsonNode standing = current.isObject() ? current : row;
        assertThat(row.get("text").asText()).isEqualTo(words(version));
        JsonNode doubts = standing.get(current.isObject() ? "doubts" : "cautions");
        if (doubts.toString().contains("May have been corrected")) {
          assertThat(mayLack).as("the page cannot tell of %s", words(version)).isTrue();
          continue;
        }
        // A quotation names the file on a line of its own.
        assertThat(standing.get("text").asText())
            .as("%s", row)
            .isIn(line.words, line.words + "\n" + line.file.orElse(""));
        assertThat(doubts.toString().contains("Update to see all")).isEqualTo(line.tag.isPresent());
        assertThat(current.isObject()).as("%s", row).isNotEqualTo(stands(version));
        if (stands(version)) {
          assertThat(row.path("file").path("name").asText()).isEqualTo(line.file.orElse(""));
          assertThat(row.get("urgent").asBoolean()).as("%s", row).isEqualTo(line.urgent);
        }
      }
    }

    private static String rowsOf(ConversationId part, long index) {
      return "conversations/%s/page?from=%d&through=%d".formatted(part, index, index + 50);
    }

    private void checkTranscriptsAndExtracts(List<Message> versions) throws IOException {
      ConversationId newest = partsOn(nurse).getLast();
      byte[] text = whole(nurse, it -> it.conversation(newest).history().transcript(_ -> "when"));
      List<String> entries = List.of(new String(text, UTF_8).split("\n#"));
      for (Message version : versions) {
        assertThat(entries)
            .filteredOn(entry -> entry.contains(" " + words(version) + "\n"))
            .singleElement()
            .matches(entry -> entry.contains("CORRECTED") != stands(version));
      }
      Message one = versions.get(dice.nextInt(versions.size()));
      byte[] extract =
          whole(
              nurse,
              it ->
                  it.conversation(one.conversation()).extract(one.atMillis(), one.atMillis() + 1));
      Audit.Finding finding =
          new Audit(site.authority().trust(), _ -> false)
              .check(new ByteArrayInputStream(extract), (_, _, _) -> {});
      Extent extent = ((Audit.SoundExtract) finding).extent();
      long standing = held(nurse, lines.get(words(one)).words).index();
      assertThat(extent.correctedLater())
          .filteredOn(it -> it.index() == one.index())
          .map(Extent.Correction::by)
          .isEqualTo(stands(one) ? List.of() : List.of(standing));
    }

    private boolean stands(Message version) {
      return lines.get(words(version)).words.equals(words(version));
    }

    private Attachment upload(String name) {
      OutgoingFile file = new OutgoingFile(name, "text/plain", new byte[1]);
      return await(doctor, (it, result) -> it.conversation(ward).chunks().upload(file, result));
    }
  }
}

package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.chainmail.client.Message;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.MessageLines;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The page, transcripts, and exports and extracts of any dates, through {@code audit} and through
 * the Python verifier, give each message the words, patient, file and standing that {@code read}
 * does.
 */
class RecordsAgreeTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String PYTHON = "/usr/bin/python3";
  private static final Pattern LAST_CORRECTION = Pattern.compile("(?s).*CORRECTED: #(\\d+)");

  private static final Pattern MARK =
      Pattern.compile("(The laboratory .*?)(?:: see #(\\d+)|(\\. It is not in this conversation))");

  private record Said(
      String text, Optional<Long> correctedBy, boolean withdrawn, Set<String> marks) {}

  private final Map<String, Said> read = new LinkedHashMap<>();
  @TempDir Path folder;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("records.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allSayWhatTheWardRead(long seed) throws Exception {
    EditedWard ward = new EditedWard(seed);
    Path anchor = Files.write(folder.resolve("anchor"), ward.anchor());
    List<Message> messages = new ArrayList<>();
    for (EditedWard.Read each : ward.read()) {
      messages.add(each.message());
      read.put(each.message().conversation() + "#" + each.message().index(), asRead(each));
      checkPage(JSON.readTree(ward.pageFrom(each.message())).get("rows").get(0), each);
    }
    assertThat(read.values())
        .filteredOn(it -> it.text.startsWith("report "))
        .hasSize(4)
        .allMatch(it -> it.marks.size() == 4);
    checkTranscript(ward.file(it -> it.conversation(ward.id).history().transcript(_ -> "then")));
    List<Path> files = new ArrayList<>();
    files.add(write("all", ward.file(it -> it.conversation(ward.id).history().exportWard(true))));
    assertThat(audited(files.getFirst(), anchor)).isEqualTo(read);
    StringWriter told = new StringWriter();
    String[] saving = {"audit", files.getFirst().toString(), "--anchor=" + anchor, "--files=none"};
    Main.run(new PrintWriter(new StringWriter()), new PrintWriter(told), saving);
    assertThat(told.toString()).contains("No files were saved");
    for (int i = 0; i < messages.size(); i++) {
      Message first = messages.get(i);
      long until = first.atMillis() + 1 + (i % 3) * 25_000L;
      byte[] extract =
          ward.file(it -> it.conversation(first.conversation()).extract(first.atMillis(), until));
      files.add(write("extract" + i, extract));
      assertThat(read).containsAllEntriesOf(audited(files.getLast(), anchor));
    }

    ConversationId newest = messages.getLast().conversation();
    Path tail = write("tail", ward.file(it -> it.conversation(newest).history().export(false)));
    assertThat(audit(tail, anchor).getLast().get("lacks_earlier_part").asText())
        .isEqualTo(ward.id.toString());

    assumeTrue(
        new File(PYTHON).canExecute() && python("-c", "import nacl, cryptography").waitFor() == 0);
    for (Path file : files) {
      Map<String, Said> verified = verified(file, anchor);
      assertThat(verified).isNotEmpty();
      assertThat(read).containsAllEntriesOf(verified);
    }
  }

  private Path write(String name, byte[] bytes) throws IOException {
    return Files.write(folder.resolve(name), bytes);
  }

  private static void checkPage(JsonNode row, EditedWard.Read each) throws IOException {
    JsonNode line = lineOf(each.message(), each);
    assertThat(row.get("hash")).isEqualTo(line.get("hash"));
    assertThat(row.get("text")).as("%s", row).isEqualTo(line.get("body"));
    assertThat(row.get("urgent")).as("%s", row).isEqualTo(line.get("urgent"));
    checkPatient(row, line);
    assertThat(marksIn(row.get("otherReports"), "words")).isEqualTo(saidIn(line).marks);
    assertThat(marksIn(MessageLines.line(each.message(), each.annotations())))
        .isEqualTo(saidIn(line).marks);
    assertThat(row.at("/file/name")).as("%s", row).isEqualTo(line.at("/file/name"));
    assertThat(row.get("withdrawn").asBoolean()).as("%s", row).isEqualTo(isWithdrawn(line));
    assertThat(row.get("cautions").toString().contains("withdrew this"))
        .as("%s", row)
        .isEqualTo(line.has("withdrawn_by"));

    JsonNode current = row.path("current");
    Optional<Message> successor = each.annotations().successorOf(each.message());
    assertThat(current.isObject()).as("%s", row).isEqualTo(successor.isPresent());
    if (successor.isPresent()) {
      JsonNode standing = lineOf(successor.get(), each);
      assertThat(current.get("index")).isEqualTo(line.get("corrected_by"));
      assertThat(current.get("conversation")).isEqualTo(standing.get("conversation"));
      assertThat(current.get("text").asText()).contains(standing.get("body").asText());
      checkPatient(current, standing);
      assertThat(current.get("withdrawn").asBoolean()).isEqualTo(isWithdrawn(standing));
    }
  }

  private static boolean isWithdrawn(JsonNode line) {
    return line.get("text").asText().contains("[withdrawn]");
  }

  private static void checkPatient(JsonNode shown, JsonNode line) {
    assertThat(shown.at("/patient/name")).as("%s", shown).isEqualTo(line.path("patient"));
    assertThat(shown.at("/patient/number")).as("%s", shown).isEqualTo(line.path("patient_number"));
  }

  private static JsonNode lineOf(Message message, EditedWard.Read source) throws IOException {
    return JSON.readTree(MessageLines.json(message, source.annotations()).toString());
  }

  /** Records keep the words of a withdrawn message, which {@code read} hides. */
  private static Said asRead(EditedWard.Read each) throws IOException {
    Said said = saidIn(lineOf(each.message(), each));
    return said.withdrawn
        ? new Said(
            each.annotations().asRecorded(each.message()).text().orElseThrow(),
            said.correctedBy,
            true,
            said.marks)
        : said;
  }

  private static Said saidIn(JsonNode row) {
    return new Said(
        row.get("text").asText(),
        Optional.of(row.get("corrected_by")).filter(by -> !by.isNull()).map(JsonNode::asLong),
        row.has("withdrawn_by"),
        marksIn(row.path("other_reports"), "text"));
  }

  private static Set<String> marksIn(JsonNode list, String words) {
    return list.valueStream()
        .map(it -> it.get(words).asText() + (it.hasNonNull("index") ? "#" + it.get("index") : ""))
        .collect(Collectors.toSet());
  }

  private static Set<String> marksIn(String notes) {
    return MARK.matcher(notes)
        .results()
        .map(it -> it.group(1) + (it.group(2) == null ? it.group(3) : "#" + it.group(2)))
        .collect(Collectors.toSet());
  }

  private static Said saidIn(String text, String notes) {
    Matcher corrected = LAST_CORRECTION.matcher(notes);
    return new Said(
        text,
        corrected.lookingAt() ? Optional.of(Long.parseLong(corrected.group(1))) : Optional.empty(),
        notes.contains("WITHDRAWN"),
        marksIn(notes));
  }

  private void checkTranscript(byte[] transcript) {
    assertThat(
            Pattern.compile("\n  then((?:\n  \\S.*)*)\n    (.*)")
                .matcher(new String(transcript, UTF_8))
                .results()
                .map(entry -> saidIn(entry.group(2), entry.group(1))))
        .containsExactlyElementsOf(read.values());
  }

  private static List<JsonNode> audit(Path file, Path anchor) throws IOException {
    Path saved = Path.of(file + "-files");
    StringWriter printed = new StringWriter();
    String[] command = {
      "audit", file.toString(), "--anchor=" + anchor, "--files=" + saved, "--messages", "--json"
    };
    assertThat(Main.run(new PrintWriter(printed), new PrintWriter(new StringWriter()), command))
        .isEqualTo(Exit.DONE);
    return JSON.readerFor(JsonNode.class).<JsonNode>readValues(printed.toString()).readAll();
  }

  private static Map<String, Said> audited(Path file, Path anchor) throws IOException {
    Path saved = Path.of(file + "-files");
    Map<String, Said> all = new LinkedHashMap<>();
    for (JsonNode row : audit(file, anchor)) {
      if (row.has("text")) {
        all.put(row.get("conversation").asText() + "#" + row.get("index"), saidIn(row));
      }
      if (row.has("file_sha256") && row.get("text").asText().contains("[file ")) {
        assertThat(row.get("text").asText())
            .contains("[file " + Files.readString(saved.resolve(row.get("index").asText())) + ",");
      }
    }
    assertThat(all).isNotEmpty();
    return all;
  }

  private static Map<String, Said> verified(Path file, Path anchor) throws Exception {
    Process verifier = python("-m", "verifier", file.toString(), anchor.toString());
    String printed = new String(verifier.getInputStream().readAllBytes(), UTF_8);
    assertThat(verifier.waitFor()).as(printed).isZero();
    Map<String, Said> all = new LinkedHashMap<>();
    String part = "";
    for (String line : printed.lines().toList()) {
      int words = line.indexOf('"');
      if (words < 0) {
        part = line.substring("sound: ".length(), line.indexOf(','));
      } else {
        all.put(
            part + "#" + line.substring(0, line.indexOf(' ')),
            saidIn(JSON.readTree(line.substring(words)).asText(), line.substring(0, words)));
      }
    }
    return all;
  }

  private static Process python(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(PYTHON, "-B"));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .directory(new File("../conformance"))
        .redirectErrorStream(true)
        .start();
  }
}

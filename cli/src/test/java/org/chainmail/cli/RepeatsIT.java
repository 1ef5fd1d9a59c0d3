package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a script is told when it asks again, or from elsewhere. */
@Tag("release")
class RepeatsIT extends SharedWard {
  private static final String ID = "ab".repeat(16);

  @Test
  void aRepeatIsToldFromAnotherFileAndIsKnownAfterARebuild() throws IOException {
    ward.enroll("lab", "nurse");
    String chat = ward.create("lab", "Results", "nurse");
    String[] send = {"send", chat, "scan", "--file=scan.jpg", "--id=" + ID};
    writePhoto("41");
    String saved = ward.as("lab", send).succeeds().out();

    assertThat(ward.as("lab", send).succeeds().out()).isEqualTo(saved);
    writePhoto("69");
    assertThat(ward.as("lab", send).exitsWith(Exit.ERROR).err()).contains("another message");

    writePhoto("41");
    Files.write(ward.home("lab").resolve("device.db"), new byte[1], StandardOpenOption.APPEND);
    Typed rebuilt = ward.as("lab", send).succeeds();
    assertThat(rebuilt.err()).contains("was damaged");
    assertThat(rebuilt.out()).isEqualTo(saved);
  }

  @Test
  void aSharedPcKnowsWhatItsUserHasReadAndTakesNoId() throws IOException {
    ward.enroll("ada", "ben");
    String chat = ward.create("ada", "Ward 7", "ben");
    String phrase = ward.as("ada", "spare-key").succeeds().out();
    String shared =
        "--shared=http://localhost:"
            + (LocalCluster.open(ward.dir()).authorityServer().port() + 1)
            + "/";
    ward.as("ben", "send", chat, "stop the heparin").succeeds();

    ward.withPhrase(phrase, "read", chat, shared).succeeds();
    ward.withPhrase(phrase, "send", chat, "stopped", "--strict", shared).succeeds();

    ward.withPhrase(phrase, "teamcall", "Arrest", "Airway", "--id=" + ID, shared)
        .exitsWith(Exit.USAGE);
    Typed pipe = ward.withPhrase(phrase, "pipe", shared);
    pipe.input(
        List.of(
            "{'op':'send','conversation':'%s','text':'again','id':'%s'}"
                .formatted(chat, ID)
                .replace('\'', '"')));
    assertThat(pipe.succeeds().out()).contains("could post twice");
  }

  @Test
  void aMisusedIdFailsItsOwnRequestAndNoOther() {
    ward.enroll("clerk");
    String in =
        "'conversation':'%s'".formatted(ward.as("clerk", "new", "Bed 1").succeeds().out().strip());
    Typed pipe = ward.as("clerk", "pipe");
    pipe.input(
        Stream.of(
                "'ref':'first','op':'found','title':'Bed 4','id':'ID'",
                "'ref':'title','op':'found','title':'Bed 5','id':'ID'",
                "'ref':'people','op':'found','title':'Bed 4','add':['zoe'],'id':'ID'",
                "'ref':'same','op':'found','title':'Bed 4','id':'ID'",
                "'ref':'change','op':'members','add':['zoe'],'id':'ID'," + in,
                "'ref':'next','op':'status'," + in)
            .map(fields -> "{" + fields.replace("ID", ID).replace('\'', '"') + "}")
            .toList());

    assertThat(pipe.succeeds().lines())
        .filteredOn(line -> line.get("event").asText().equals("error"))
        .map(line -> line.get("ref").asText())
        .containsExactlyInAnyOrder("title", "people", "change");
  }

  @Test
  void aRemovalCanFollowAnAdditionThatIsStillPending() {
    ward.enroll("sister", "eve", "porter");
    String chat = ward.create("sister", "Ward 9", "porter");
    ward.kill("n1", "n2", "n3");
    try {
      ward.as("sister", "add", chat, "eve", "--wait=1").exitsWith(Exit.PENDING);
      ward.as("sister", "remove", chat, "eve", "--wait=1").exitsWith(Exit.PENDING);
    } finally {
      ward.up();
    }
  }

  @Test
  void anOrderIsRefusedUntilItsAuthorHasReadWhoTheNewPatientIs() {
    ward.enroll("charge", "locum");
    String bed = ward.create("charge", "Bed 8", "locum");
    ward.as("charge", "tag", bed, "--patient=Jane", "--patient-number=1").succeeds();
    ward.as("charge", "send", bed, "insulin?").succeeds();
    long question = ward.read("locum", bed).getLast().get("index").asLong();
    ward.as("charge", "tag", bed, "--patient=Peter", "--patient-number=2").succeeds();
    ward.as("locum", "status", bed).succeeds();

    ward.as("locum", "send", bed, "10 units").exitsWith(Exit.REFUSED);
    Typed pipe = ward.as("locum", "pipe");
    pipe.input(
        List.of(
            "{'op':'send','conversation':'%s','text':'10 units','seen':%d}"
                .formatted(bed, question)
                .replace('\'', '"')));
    assertThat(pipe.succeeds().out()).contains("patient_changed");

    ward.as("charge", "send", bed, "the lifts are out", "--feed").succeeds();
    ward.as("locum", "read", bed, "--last=1").succeeds();
    ward.as("locum", "send", bed, "10 units").exitsWith(Exit.REFUSED);

    ward.as("locum", "read", bed).succeeds();
    ward.as("locum", "send", bed, "fluids").succeeds();
  }

  /** A JPEG with a comment, which is taken out. */
  private static void writePhoto(String pixels) throws IOException {
    Files.write(
        folder.resolve("scan.jpg"),
        HexFormat.of().parseHex("ffd8fffe00046869ffda0002" + pixels + "ffd9"));
  }
}

package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of a device. */
@Tag("release")
class ChatTourIT {
  @TempDir Path folder;
  private Tour tour;

  @BeforeEach
  void begin() {
    tour = new Tour(Tour.Part.CHAT, folder);
  }

  @AfterEach
  void end() throws IOException {
    tour.close();
  }

  @Test
  void everyOptionAndEveryExampleIsRun() throws IOException {
    tour.ward.up("--nodes=1");
    tour.run("enroll ada --home ada --dir cluster");
    tour.ward.enroll(
        "ben", "cleo", "records", "rob", "rita", "sam", "nina", "dana", "lab", "tom", "una");
    tour.together(
        () -> tour.run("authority keeper records"),
        () -> tour.run("authority role Cardiology --people rob,rita"));
    tour.together(
        this::runAWard,
        this::answerForARole,
        this::takeAnAlert,
        this::postNotices,
        this::lookAfterDevices,
        this::serve);
    tour.leaveTo(ServeIT.class, "serve --port 0 --tokens F --tls-certificate F --tls-key F");
    tour.leaveTo(SignInIT.class, "enroll --sign-in PAGE", "read W --shared PAGE");
    tour.leaveTo(
        Hl7IT.class,
        "hl7 --port 0 --tls-certificate F --tls-key F --tls-senders F",
        "hl7 --port 0 --everyone");

    assertThat(tour.leftOut()).as("run by nothing").isEmpty();
  }

  private void runAWard() throws IOException {
    String id = tour.run("new \"Ward 7\" --with ben,records --all-admins --home ada");
    talk();
    tour.exits(Exit.REFUSED, "send " + id + " unread --strict --home records");
    tour.together(this::extract, this::export, this::lookBack);
    erase();
  }

  private void talk() throws IOException {
    tour.write("scan.txt", "the scan");
    tour.run(
        "send \"Ward 7\" \"5000 units\" --urgent --mention ben --expiry 300 --home ada",
        "saved at");
    long order =
        indexOf(
            "send \"Ward 7\" \"500 units\" --urgent --file scan.txt --patient Okafor --patient-number H1 --id 0123456789abcdef0123456789abcdef");
    tour.run("read \"Ward 7\" --from " + order + " --home ben", "500 units", "Okafor");
    tour.run("acknowledge \"Ward 7\" " + order + " --this-part --home ben");
    tour.run("send \"Ward 7\" given --reply " + order + " --feed --home ben");
    indexOf("send \"Ward 7\" \"50 units\" --this-part --correct " + order);
    tour.run("save \"Ward 7\" " + order + " saved.txt --home ben");
    assertThat(folder.resolve("saved.txt")).hasContent("the scan");
    tour.run(
        "withdraw \"Ward 7\" "
            + indexOf("send \"Ward 7\" mistaken")
            + " --id 1123456789abcdef0123456789abcdef --home ada");
    assertThat(tour.run("read \"Ward 7\" --last 4 --home ben", "50 units"))
        .doesNotContain("mistaken", "5000 units");
  }

  private long indexOf(String send) {
    return tour.start(send + " --json --home ada").succeeds().line().get("index").asLong();
  }

  private void answerForARole() {
    tour.run("oncall Cardiology --take --no-backup --home rob");
    tour.run("oncall Cardiology --give rita --backup rob --home rob");
    tour.run("oncall Cardiology --record --home sam", "rob", "rita");
    tour.exits(
        Exit.PENDING,
        "teamcall \"Arrest in bed 4\" Cardiology --watch 1 --id 2123456789abcdef0123456789abcdef --home sam");
    tour.run("duty --off-until 08:00 --cover rita --home rob", "rita");
    tour.run("duty --on --home rob");
  }

  private void takeAnAlert() {
    String bay = tour.run("new Bay --with una --home tom");
    Typed alert =
        tour.until(
            "NOT TAKEN", "alert Bay help --then Cardiology --after 600 --watch 900 --home tom");
    String it = bay + " " + alert.out().replaceFirst("(?s).*#(\\d+): NOT TAKEN.*", "$1");
    tour.run("take " + it + " --home una", "It is yours");
    tour.check(alert, Exit.DONE, "taken by una");
    tour.run("give-back " + it + " --home una", "given back by una");
    tour.run("call-off " + it + " --home tom", "ended the call");
    tour.exits(Exit.PENDING, "test-phone --home una", "No phone would ring");
  }

  private void postNotices() throws IOException {
    tour.write("staff.csv", "who,department,shoe", "rob,Cardiology,9", "cleo,Surgery,5");
    tour.run(
        "notice seat Hearts staff.csv --department Cardiology --senders sam --user-column who --ignore-column shoe --encoding windows-1252 --apply --home nina");
    tour.run(
        "notice post Hearts \"The lifts are out.\" --id 3123456789abcdef0123456789abcdef --home nina");
    assertThat(
            tour.start("notice count Hearts --json --home nina")
                .succeeds()
                .line()
                .get("readers")
                .asInt())
        .isEqualTo(1);
  }

  private void lookBack() {
    tour.until("50 units", "read \"Ward 7\" --follow --home ben").kill();
    tour.exits(Exit.REFUSED, "outbox \"Ward 7\" --cancel --clear --home records", "unread");
    tour.run("records find --person ben --home records", "Ward 7");
  }

  private void extract() {
    String anchor =
        " --anchor cluster/operator/anchor --directory cluster/authority/data/directory";
    tour.run(
        "records extract \"Ward 7\" ward.record --from 2020-01-01 --to 2099-12-31 --home records");
    tour.run("audit ward.record --messages --files attachments" + anchor, "SOUND", "50 units");
    assertThat(folder.resolve("attachments")).isNotEmptyDirectory();
  }

  private void export() {
    tour.run("export \"Ward 7\" ward.export --keys --home ada");
    tour.run("audit ward.export --messages --home ben", "SOUND", "50 units");
    tour.run("audit ward.export --dir cluster", "SOUND");
    tour.run("export \"Ward 7\" ward.txt --transcript --home ada");
    assertThat(folder.resolve("ward.txt")).content().contains("50 units");
    tour.exits(Exit.ERROR, "export \"Ward 7\" ward.evidence --evidence --home ada", "fork");
  }

  private void erase() {
    tour.run("erase \"Ward 7\" --keep-days 2920 --home ada", "No message is that old");
    tour.run("erase \"Ward 7\" --before 3 --home ada");
    tour.run("read \"Ward 7\" --home ben", "ordered the messages before #3 erased");
  }

  private void lookAfterDevices() throws IOException {
    String phrase = tour.run("spare-key --invitation " + invitation() + " --home dana");
    String phone =
        tour.start("enroll --invitation - --label \"Ward phone\" --home phone --json")
            .input(List.of(invitation()))
            .succeeds()
            .line()
            .get("device")
            .asText();
    tour.start("recover --home phone", Map.of("CHAINMAIL_PHRASE", phrase)).succeeds();
    tour.exits(
        Exit.ERROR,
        "enroll --again --invitation " + invitation() + " --home phone",
        "still enrolled");
    int port = LocalCluster.open(tour.ward.dir()).authorityServer().port() + 1;
    tour.exits(
        Exit.ERROR,
        "devices --revoke " + phone + " --sign-in http://localhost:" + port + "/ --home dana",
        "no sign-in service");
    tour.run("devices --dismiss --home dana", "Dismissed");
    tour.run("devices --revoke " + phone + " --invitation " + invitation() + " --home dana");
    assertThat(tour.run("authority list dana")).doesNotContain("Ward phone");
    tour.run("passphrase --remove --home dana");
  }

  private String invitation() {
    return tour.run("authority invite dana --same-person");
  }

  private void serve() throws IOException {
    tour.run("new Results --home lab");
    tour.run("add Results cleo --admin --home lab");
    tour.run("remove Results cleo --home lab");
    tour.run("tag Results --none --home lab");
    tour.run("mute Results --off --home lab");
    tour.run("status Results --acknowledge --home lab", "Results");
    tour.run("compare Results --home lab", "chainmail:");
    tour.run("continue --all --home lab");
    tour.until("http://", "app --port 0 --home lab").kill();
    tour.write("wards.toml", "[wards]", "7N = \"Results\"");
    tour.until(
            "port",
            "hl7 --port 0 --routes wards.toml --to Cardiology --then Cardiology --after 120 --encoding ISO-8859-1 --json --home lab")
        .kill();
    tour.until(
            "listening",
            "serve --port 0 --tokens tokens --webhook http://127.0.0.1:%d/hook --webhook-secret secret --webhook-after start --json --home lab"
                .formatted(Ports.freeBlock(1)))
        .kill();
    tour.check(
        tour.start("pipe --home lab").input(List.of("{\"op\":\"list\"}")), Exit.DONE, "Results");
  }
}

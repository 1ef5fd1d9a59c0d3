package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that go to the authority. */
@Tag("release")
class StaffTourIT {
  @TempDir Path folder;
  private Tour tour;

  @BeforeEach
  void begin() {
    tour = new Tour(Tour.Part.STAFF, folder);
  }

  @AfterEach
  void end() throws IOException {
    tour.close();
  }

  @Test
  void everyOptionAndEveryExampleIsRun() throws IOException {
    tour.ward.up("--nodes=1");
    tour.together(
        this::lookAfterTheStaff,
        this::answerForOperators,
        this::publishThePage,
        this::createAnotherHospital);
    replaceTheKey();
    tour.exits(Exit.USAGE, "seat --groups P --state F --shared http://localhost/", "of its own");
    tour.leaveTo(
        ScimIT.class,
        "scim --port 0 --tokens F --tls-certificate F --tls-key F --operator F --at H:1",
        "seat --groups P --state F --home F --operator F --at H:1");
    tour.leaveTo(SeatingIT.class, "seat --csv F --state F --once --empty-ward above --home F");
    tour.leaveTo(InstallIT.class, "authority list --servers --config F", "authority run F --check");

    assertThat(tour.leftOut()).as("run by nothing").isEmpty();
  }

  private void lookAfterTheStaff() throws IOException {
    invite();
    keepUpWithTheList();
    tour.together(this::listRoles, this::revoke);
  }

  private void invite() throws IOException {
    tour.write(
        "staff.csv",
        "login,name,staff number",
        "ada,Ada Abel,1",
        "ben,Ben Ray,2",
        "cleo,Cleo Day,3");
    tour.run("authority invite --csv staff.csv --out invitations.csv --days 2");
    assertThat(folder.resolve("invitations.csv")).content().contains("Cleo Day");
    tour.exits(Exit.ERROR, "authority invite ada --service", "--same-person");
    tour.run("enroll --home ada --invitation " + tour.run("authority invite ada --same-person"));
    tour.run(
        "authority invite ben --staff-number 2 --name \"Ben Ray\" --qr --png ben.png", "#join=");
    assertThat(folder.resolve("ben.png")).isNotEmptyFile();
    tour.run("authority invite ada --same-person --qr", "#join=");
    tour.run("authority invite lab --service --link", "#join=");
    tour.run("authority service lab --undo");
    tour.run("authority list --invitations --json", "\"cleo\"");
    assertThat(tour.run("authority list --devices", "ada")).doesNotContain("cleo");
  }

  private void keepUpWithTheList() throws IOException {
    tour.write(
        "later.csv",
        "who,called,badge,shoe",
        "ada,Ada Stone,1,5",
        "ben,Ben Ray,22,9",
        "cday,Cleo Day,3,6",
        "dan,Dan Orr,,8");
    tour.run(
        "authority sync later.csv --user-column who --name-column called --number-column badge --ignore-column shoe --encoding windows-1252 --without-numbers --renamed --renumbered --new-logins --keep lab --leavers 1 --apply --out joiners.csv",
        "leaves: 1");
    tour.run("authority list \"ada stone\"", "ada");
    tour.run("authority invite cleo --returning");
    tour.run("authority suspend ben", "ben is suspended");
    tour.run("authority suspend", "Ben Ray");
    tour.run("authority suspend ben --undo");
    assertThat(tour.run("authority suspend --held")).doesNotContain("ben");
    tour.run("authority suspend --confirm 0", "Shut out: 0");
    tour.run("authority suspend --reject 0", "Left as they are: 0");
  }

  private void listRoles() throws IOException {
    tour.write("rota.csv", "Role,Login,From,To", "Surgery,ben,01/03/2099 08:00,01/03/2099 20:00");
    tour.run(
        "authority role --csv rota.csv --zone Europe/London --time-format \"dd/MM/yyyy HH:mm\"",
        "2099");
    tour.run("authority role Surgery --people ada,ben --patience 60 --by-hand");
    assertThat(tour.run("authority role", "Surgery")).doesNotContain("2099");
    tour.exits(Exit.PENDING, "authority unwakeable --all", "Surgery", "ben");
    tour.run("authority role Surgery --end");
    tour.run("authority keeper ben --chats", "ben");
    tour.run("authority keeper --none");
  }

  private void revoke() {
    String phone =
        tour.start("enroll dan --home dan --json").succeeds().line().get("device").asText();
    tour.run("authority revoke dan --repeated --certificate " + phone.substring(0, 8), phone);
    tour.run("authority revoke cday --invitations");
    tour.run("authority revoke cleo --leaver");
    assertThat(tour.run("authority list --invitations")).doesNotContain("cday", "cleo");
  }

  private void answerForOperators() throws IOException {
    String asDee =
        " --operator dee --at " + LocalCluster.open(tour.ward.dir()).authorityServer().address();
    tour.run("authority certify operator dee --scope help-desk,rotas --out dee --dir cluster");
    tour.run("authority operators" + asDee, "help-desk");
    tour.exits(Exit.ERROR, "authority keeper ada" + asDee, "records");
    tour.write("acts.jsonl", tour.run("authority log --json", "dee"));
    String hash =
        tour.start("authority check-log acts.jsonl --anchor dee/anchor --json")
            .succeeds()
            .line()
            .get("hash")
            .asText();
    tour.run("authority check-log acts.jsonl --anchor dee/anchor --extends " + hash);
  }

  private void publishThePage() throws IOException {
    String digest = tour.start("page write site --json").succeeds().line().get("digest").asText();
    int port = LocalCluster.open(tour.ward.dir()).authorityServer().port() + 1;
    tour.run("page check http://localhost:" + port + "/ " + digest);
  }

  private void replaceTheKey() {
    tour.run("authority root root-key");
    tour.run(
        "authority replace-key --root root-key --not-stolen --new-push-key --apply --out new",
        "new key");
    tour.run("authority keeper ada");
    tour.run("down");
    tour.run(
        "authority replace-key cluster/authority/data --key new/authority-key --root root-key --stolen-since 2020-01-08T14:00Z --keep keeper",
        "revoke",
        "Nothing was changed");
  }

  private void createAnotherHospital() {
    tour.run("authority create other --key other-key --root-out other-root --operator-out first");
    tour.run(
        "authority recover other --key other-key --operator-name second --operator-out second");
    assertThat(folder.resolve("other-root")).isNotEmptyFile();
    assertThat(folder.resolve("second/anchor"))
        .hasSameBinaryContentAs(folder.resolve("first/anchor"));
  }
}

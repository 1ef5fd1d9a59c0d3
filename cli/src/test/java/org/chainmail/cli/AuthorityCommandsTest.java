package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.chainmail.authority.Authority;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Confirmation;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Ports;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.junit.jupiter.api.Test;

class AuthorityCommandsTest extends OperatorTest {
  @Test
  void aNameThatMatchesNobodyIsRefused() throws IOException {
    Certificate phone = enrol(operate(Exit.DONE, "invite", "muller"));
    String list = staffList("user,name,staff no", "ann,Ann,1");

    assertThat(operate(Exit.ERROR, "revoke", "mueller", "--invitations")).contains("mueller");
    assertThat(
            operate(
                Exit.ERROR, "sync", list, "--apply", "--keep=mueller", "--out", path("sent.csv")))
        .contains("mueller");
    assertThat(authority.directory().isRevoked(phone.id())).isFalse();
  }

  @Test
  void aRoleWhoseNameDiffersOnlyInItsAccentsTakesNoOthersPlace() throws IOException {
    List.of("ann", "bob").forEach(user -> operate(Exit.DONE, "invite", user));
    for (List<String> names :
        List.of(
            List.of("Trực Mắt", "Trực Mặt"),
            List.of("Hus A", "Hus Å"),
            List.of("เวรดี", "เวรดู"))) {
      String both = staffList("role,login", names.getFirst() + ",ann", names.getLast() + ",bob");
      assertThat(operate(Exit.ERROR, "role", "--csv", both)).contains(names);
      operate(Exit.DONE, "role", names.getFirst(), "--people=ann");
      assertThat(operate(Exit.ERROR, "role", names.getLast(), "--people=bob")).contains(names);
      assertThat(Names.sameRole(names.getFirst(), names.getLast())).isFalse();
    }
    assertThat(operate(Exit.DONE, "role")).doesNotContain("bob");
    assertThat(List.of("truc mat", "truc măt")).allMatch(it -> Names.sameRole("Trực Mắt", it));
    assertThat(Names.sameRole("İç Hastalıkları", "iç hastalıkları")).isTrue();
    assertThat(Names.sameLetters("Gefäßchirurgie", "GEFÄSSCHIRURGIE")).isTrue();
  }

  @Test
  void certifiesANodeAndRevokesItByTheStartOfItsId() throws IOException {
    operate(Exit.DONE, "certify", "relay", "n1", "--out", path("n1"));
    Hash id = Identity.load(root.resolve("n1")).certificate().id();
    assertThat(operate(Exit.ERROR, "certify", "relay", "n1", "--out", path("n1")))
        .contains("already holds");
    assertThat(operate(Exit.DONE, "list", "n1")).hasLineCount(1).startsWith(id.toString());

    operate(Exit.USAGE, "revoke", "n1");
    operate(Exit.DONE, "revoke", "n1", "--certificate", id.toString().substring(0, 8));
    assertThat(authority.directory().isRevoked(id)).isTrue();
  }

  @Test
  void invitesFromAStaffListAndRevokesALeaver() throws IOException {
    Files.writeString(
        root.resolve("staff.csv"), "Login;Name;Staff no\r\nZoe;Zoë Ray;1\r\nbob;Bob;2\r\n");
    operate(Exit.DONE, "invite", "--csv", path("staff.csv"), "--out", path("sent.csv"));
    String row = Files.readAllLines(root.resolve("sent.csv")).get(1);
    assertThat(row).startsWith("zoe,Zoë Ray,");

    Certificate phone = enrol(row.substring(row.lastIndexOf(',') + 1));
    assertThat(operate(Exit.ERROR, "revoke", "zoey", "--leaver")).contains("Check the name");
    assertThat(operate(Exit.DONE, "revoke", "zoe", "--leaver")).contains("revoked " + phone.id());
    assertThat(operate(Exit.ERROR, "invite", "--csv", path("staff.csv")))
        .contains("zoe was revoked as a leaver");
    assertThat(Invitation.parse(operate(Exit.DONE, "invite", "zoe", "--returning")).user())
        .isEqualTo(phone.subject());
  }

  @Test
  void aListThatReusesLoginsInvitesNobodyAndNamesTheLines() throws IOException {
    enrol(operate(Exit.DONE, "invite", "Bob", "--name", "Bob Ray"));
    enrol(operate(Exit.DONE, "invite", "gone"));
    operate(Exit.DONE, "revoke", "gone", "--leaver");
    String list =
        staffList("user,name,staff no", "ann,Ann,1", "bob,Bob Stone,2", "gone,gone,3", "zoe,Zoë,4");

    assertThat(operate(Exit.ERROR, "invite", "--csv", list, "--out", path("sent.csv")))
        .contains("line 3: bob is the login of \"Bob Ray\"", "line 4: gone was revoked");

    assertThat(root.resolve("sent.csv")).doesNotExist();
    assertThat(operate(Exit.DONE, "list", "--invitations")).isEmpty();
    assertThat(
            Invitation.parse(operate(Exit.DONE, "invite", "bob", "--same-person"))
                .terms()
                .displayName())
        .isEqualTo("Bob Ray");
  }

  @Test
  void syncShowsTheChangesAndAppliesThemOnlyWhenAllAreConfirmed() throws IOException {
    for (String user : List.of("ann", "bob", "cy", "di", "lab-bot")) {
      enrol(operate(Exit.DONE, "invite", user, "--name", "Dr " + user));
    }
    String list =
        staffList("user,name,department", "ann,Dr ann,ICU", "bob,Bob Stone,", "eve,=Eve,");
    List<String> sync =
        new ArrayList<>(List.of("sync", list, "--keep", "lab-bot", "--without-numbers"));
    String before = operate(Exit.DONE, "list");

    assertThat(operate(Exit.ERROR, sync)).contains("line 3: bob", "--renamed");
    sync.add("--renamed");
    assertThat(operate(Exit.DONE, sync).lines())
        .containsExactly(
            "moves    ann  Dr ann -> Dr ann (ICU)",
            "renamed  bob  Dr bob -> Bob Stone",
            "joins    eve  =Eve",
            "leaves   cy  Dr cy",
            "leaves   di  Dr di");
    sync.add("--apply");
    for (String needed : List.of("--leavers 2", "--out")) {
      assertThat(operate(Exit.ERROR, sync)).contains(needed);
      assertThat(operate(Exit.DONE, "list")).isEqualTo(before);
      sync.add(needed.replace(' ', '='));
    }
    sync.add(path("sent.csv"));
    operate(Exit.DONE, sync);

    assertThat(Files.readAllLines(root.resolve("sent.csv")))
        .hasSize(2)
        .last(InstanceOfAssertFactories.STRING)
        .startsWith("eve,'=Eve,");
    assertThat(operate(Exit.DONE, "list").replaceAll(" +", " "))
        .contains("ann enrolled 1 0 ICU Dr ann", "bob enrolled 1 0 Bob Stone")
        .contains("cy left 0 0", "eve invited 0 1", "lab-bot enrolled");
    assertThat(operate(Exit.DONE, "list", "ann")).contains("\"phone\", enrolled 20");
    assertThat(operate(Exit.DONE, "sync", list, "--keep", "lab-bot", "--without-numbers"))
        .isEmpty();
  }

  @Test
  void noSyncTakesAServiceOrTheKeeperForALeaver() throws IOException {
    enrol(operate(Exit.DONE, "invite", "lab-bot", "--service"));
    for (String user : List.of("ann", "old-bot", "records")) {
      enrol(operate(Exit.DONE, "invite", user));
    }
    operate(Exit.DONE, "keeper", "records");
    assertThat(operate(Exit.ERROR, "service", "old-bot", "odl-bot")).contains("odl-bot is not in");
    operate(Exit.DONE, "service", "old-bot");
    operate(Exit.DONE, "invite", "lab-bot", "--name", "Laboratory", "--renamed");
    String list = staffList("user", "ann");

    assertThat(operate(Exit.DONE, "sync", list, "--apply", "--without-numbers")).isEmpty();

    assertThat(operate(Exit.DONE, "list").replaceAll(" +", " "))
        .contains("lab-bot service 1", "old-bot service 1", "records enrolled 1");
    operate(Exit.DONE, "service", "old-bot", "--undo");
    assertThat(operate(Exit.DONE, "sync", list, "--without-numbers"))
        .hasLineCount(1)
        .startsWith("leaves   old-bot");
  }

  @Test
  void aLoginNeverPassesToANamesakeWithAnotherStaffNumber() throws IOException {
    enrol(operate(Exit.DONE, "invite", "jsmith", "--name", "Jo Smith"));
    String headings = "Employee No.,user,name";
    String list = staffList(headings, "00123,jsmith,Jo Smith");
    assertThat(operate(Exit.DONE, "sync", list, "--apply", "--same-person"))
        .startsWith("numbered jsmith");
    assertThat(operate(Exit.DONE, "sync", staffList(headings, "123,jsmith,Jo Smith"))).isEmpty();
    stop();
    start();

    for (String number : List.of("", "456")) {
      list = staffList(headings, number + ",jsmith,Jo Smith");
      assertThat(
              operate(
                  Exit.ERROR,
                  "sync",
                  list,
                  "--apply",
                  "--renamed",
                  "--returning",
                  "--without-numbers"))
          .contains("line 2: jsmith is the login of staff number 00123");
      assertThat(operate(Exit.ERROR, "invite", "--csv", list, "--without-numbers"))
          .contains("staff number 00123");
    }
    operate(Exit.DONE, "revoke", "jsmith", "--leaver");
    assertThat(operate(Exit.ERROR, "invite", "jsmith", "--returning", "--staff-number", "456"))
        .contains("staff number 00123");
    operate(
        Exit.DONE, "sync", list, "--apply", "--returning", "--renumbered", "--out", path("sent"));
    assertThat(operate(Exit.DONE, "sync", list)).isEmpty();
    assertThat(
            operate(
                Exit.ERROR,
                "sync",
                staffList(headings, "456,jsmith,Jo Smith", "7,jsmith,Jo Smith")))
        .contains("line 3: jsmith has another staff number on line 2");
  }

  @Test
  void aListWithoutStaffNumbersIsRefusedUnlessTheRiskIsAccepted() throws IOException {
    String list = staffList("user,name,badge", "jsmith,Jo Smith,7");
    assertThat(operate(Exit.ERROR, "invite", "--csv", list))
        .contains("--number-column", "--without-numbers");
    assertThat(operate(Exit.ERROR, "sync", list, "--apply", "--out", path("sent.csv")))
        .contains("--number-column", "--without-numbers");
    list = staffList("user,name,staff number", "ann,Ann,1", "jsmith,Jo Smith,");
    assertThat(operate(Exit.ERROR, "invite", "--csv", list))
        .contains("line 3: jsmith has no staff number");
    assertThat(operate(Exit.DONE, "list", "--invitations")).isEmpty();

    assertThat(operate(Exit.DONE, "invite", "--csv", list, "--without-numbers")).hasLineCount(3);
  }

  @Test
  void theOperatorHearsOfAFormerKeeperWhoCannotSeatTheNext() {
    Certificate phone = enrol(operate(Exit.DONE, "invite", "records"));
    enrol(operate(Exit.DONE, "invite", "archive"));
    operate(Exit.DONE, "keeper", "archive");
    operate(Exit.DONE, "keeper", "records");
    assertThat(told).isEmpty();
    operate(Exit.DONE, "revoke", "records", "--certificate", phone.id().toString());

    operate(Exit.DONE, "keeper", "archive");

    assertThat(told).contains("records has no device");
  }

  @Test
  void everyKindOfRevocationCanBeMarkedAsRepeated() {
    Hash listed = enrol(operate(Exit.DONE, "invite", "ada")).id();
    Hash leavers = enrol(operate(Exit.DONE, "invite", "ben")).id();
    Hash unlisted = Hash.digest(new byte[1]);

    operate(Exit.DONE, "revoke", "ada", "--repeated", "--certificate", listed.toString());
    operate(Exit.DONE, "revoke", "ada", "--repeated", "--certificate", unlisted.toString());
    operate(Exit.DONE, "revoke", "ben", "--repeated", "--leaver");

    assertThat(List.of(listed, leavers, unlisted)).allMatch(authority.directory()::wasHandedBack);
  }

  @Test
  void aPlainRevocationSoonAfterARestoreTakesEffectAndSaysThatItCountsOnlyFromNow()
      throws IOException {
    Hash before = enrol(operate(Exit.DONE, "invite", "ada")).id();
    Hash plain = enrol(operate(Exit.DONE, "invite", "ben")).id();
    Hash marked = enrol(operate(Exit.DONE, "invite", "cleo")).id();
    operate(Exit.DONE, "revoke", "ada", "--certificate", before.toString());
    assertThat(told).doesNotContain("only from now");
    authority.announceRestore(Map.of(0, 1));

    operate(Exit.DONE, "revoke", "ben", "--certificate", plain.toString());

    assertThat(told).contains("only from now");
    assertThat(authority.directory().isRevoked(plain)).isTrue();
    operate(Exit.DONE, "revoke", "cleo", "--repeated", "--certificate", marked.toString());
    assertThat(told).doesNotContain("only from now");
  }

  @Test
  void confirmsAnAdminWhoIsOnTheStaff() {
    UserId ada = enrol(operate(Exit.DONE, "invite", "ada")).subject();
    ConversationId ward = new ConversationId(1, Hash.ZERO);

    assertThat(operate(Exit.ERROR, "confirm", "adda", ward.toString()))
        .contains("not on the staff");
    assertThat(operate(Exit.ERROR, "confirm", "ada", "Ward 7")).doesNotContain("Exception");
    operate(Exit.DONE, "confirm", "ada", ward.toString());

    assertThat(authority.directory().revocations(0))
        .anyMatch(word -> new Confirmation(ward, ada, word).matches());
  }

  @Test
  void aRetiredSpareKeyIsNoDevice() throws IOException {
    Certificate phone = enrol(operate(Exit.DONE, "invite", "ada", "--staff-number", "1"));
    spareKeyBeside(phone);
    operate(Exit.DONE, "revoke", "ada", "--certificate", phone.id().toString());

    assertThat(operate(Exit.DONE, "list").replaceAll(" +", " ")).contains("ada listed 0 0");
    assertThat(operate(Exit.DONE, "sync", staffList("user,staff number", "ada,1")))
        .startsWith("invited again ada");
  }

  @Test
  void aSpareKeyCanBeRevokedAfterItsPhoneAndAnyRevocationRepeated() throws IOException {
    Certificate phone = enrol(operate(Exit.DONE, "invite", "ada"));
    Certificate spare = spareKeyBeside(phone);

    for (Certificate each : List.of(phone, spare, phone, spare)) {
      operate(Exit.DONE, "revoke", "ada", "--certificate", each.id().toString().substring(0, 8));
    }

    assertThat(authority.directory().spareKeys(phone.subject())).isEmpty();
    operate(Exit.DONE, "revoke", "ada", "--leaver");
    operate(Exit.DONE, "revoke", "ada", "--leaver");
  }

  @Test
  void aCertificateThatTheDirectoryLostIsRevokedByItsWholeId() {
    Certificate phone = enrol(operate(Exit.DONE, "invite", "ada"));
    Hash lost = authority.issuer().newIdentity(Role.RELAY, "n9").certificate().id();

    operate(Exit.ERROR, "revoke", "n9", "--certificate", lost.toString().substring(0, 8));
    operate(Exit.ERROR, "revoke", "n9", "--certificate", phone.id().toString());
    operate(Exit.DONE, "revoke", "n9", "--certificate", lost.toString());

    assertThat(authority.directory().isRevoked(lost)).isTrue();
    assertThat(authority.directory().isRevoked(phone.id())).isFalse();
  }

  private Certificate spareKeyBeside(Certificate phone) throws IOException {
    Certificate.Claims claims =
        new Certificate.Claims(
            Role.DEVICE,
            phone.subject(),
            "",
            Certificate.noSigningKey(),
            phone.claims().encryptionKey());
    return authority.certify(List.of(claims)).getFirst();
  }

  @Test
  void aSyncThatWasNotConfirmedKeepsItsInvitationsAndCanBeRunAgain() throws IOException {
    enrol(operate(Exit.DONE, "invite", "gone"));
    String list = staffList("user,staff number", "ada,1");
    List<String> sync = List.of("sync", list, "--apply", "--out", path("sent.csv"));
    Semaphore stalled = new Semaphore(0);
    Identity node = authority.newIdentity(Role.RELAY, "n1");
    try (DirectoryMirror mirror =
        DirectoryMirror.start(
            node,
            root.resolve("n1"),
            List.of(server.address()),
            _ -> stalled.acquireUninterruptibly())) {
      try {
        await().atMost(Duration.ofMinutes(1)).until(() -> mirror.whyNotReady().isEmpty());
        assertThat(operate(Exit.PENDING, sync)).contains("NOT YET SAFE", "run this command again");
      } finally {
        stalled.release(100);
      }
      operate(Exit.DONE, sync);

      String row = Files.readAllLines(root.resolve("sent.csv")).getLast();
      assertThat(enrol(row.substring(row.lastIndexOf(',') + 1)).subject().name()).isEqualTo("ada");
      assertThat(root.resolve("sent.csv.unconfirmed")).doesNotExist();
    }
  }

  @Test
  void listFindsAPersonByAnyWordsOfTheirName() {
    operate(Exit.DONE, "invite", "u1", "--name", "Zoë Müller");
    operate(Exit.DONE, "invite", "u2", "--name", "Ann Muller");

    assertThat(operate(Exit.DONE, "list", "muller")).contains("u1", "u2");
    assertThat(operate(Exit.DONE, "list", "Müller zoe")).contains("u1").doesNotContain("u2");
    assertThat(operate(Exit.DONE, "list", "Okafor")).isEmpty();
  }

  @Test
  void anotherHostIsFoundWhenTheFirstAddressIsDead() {
    String both = "--at=127.0.0.1:" + Ports.free() + ", " + server.address();

    assertThat(run(Exit.DONE, "authority", "list", "--operator", path("op"), both))
        .contains("USER");
  }

  @Test
  void eachHostOfTheAuthorityStandsBesideANodeOfItsZone() throws IOException {
    run(
        Exit.DONE,
        "cluster",
        "create",
        "--hosts=a,b,c,d",
        "--authorities=3",
        "--dir",
        path("three"));
    LocalCluster cluster = LocalCluster.open(Path.of(path("three")));

    assertThat(cluster.authorities())
        .extracting(it -> it.host() + " " + it.zone())
        .containsExactly("a z1", "b z2", "c z3");
  }

  @Test
  void aClusterOnAnIpv6AddressHasSettingsThatLoad() throws IOException {
    for (String host : List.of("::1", "[::1]")) {
      Path dir = Files.createTempDirectory(root, "v6");
      run(Exit.DONE, "cluster", "create", "--hosts", host, "--dir", dir.toString());

      assertThat(
              AuthorityConfig.of(AuthorityConfig.settings(dir.resolve("authority/authority.toml")))
                  .relays())
          .extracting(HostAndPort::getHost)
          .containsOnly("::1");
    }
    assertThat(run(Exit.ERROR, "cluster", "create", "--hosts", "a:7400", "--dir", path("port")))
        .contains("without a port");
  }

  @Test
  void byDefaultTheKeyIsNotInAPlainFile() throws IOException {
    byte[] stored = Files.readAllBytes(root.resolve("ca").resolve(Authority.KEY_FILE));
    assertThat(Bytes.indexOf(stored, authority.issuer().signingKey().seed())).isNegative();
  }

  @Test
  void aKeyThatIsKeptApartNeverReachesTheFolderAndIsNeverOverwritten() {
    String key = "--key=" + path("key");
    run(Exit.DONE, "authority", "create", path("apart"), key, "--operator-out", path("a"));
    assertThat(root.resolve("apart").resolve(Authority.KEY_FILE)).doesNotExist();
    assertThat(
            run(Exit.ERROR, "authority", "create", path("again"), key, "--operator-out", path("b")))
        .contains("already exists");

    assertThat(run(Exit.ERROR, "authority", "recover", path("apart"), "--operator-out", path("b")))
        .contains("there is no authority key");
    String another = "--key=" + root.resolve("ca").resolve(Authority.KEY_FILE);
    run(Exit.ERROR, "authority", "recover", path("apart"), another, "--operator-out", path("b"));
    run(Exit.DONE, "authority", "recover", path("apart"), key, "--operator-out", path("b"));
  }

  @Test
  void invitesOnePerson() {
    Invitation invitation =
        Invitation.parse(operate(Exit.DONE, "invite", "bob", "--name", "Bob R"));
    assertThat(invitation.terms().displayName()).isEqualTo("Bob R");
    assertThat(operate(Exit.ERROR, "invite", "bob", "--days", "400")).contains("90 days at most");
  }

  @Test
  void recoversAnOperatorFromTheStoppedAuthoritysFolder() throws IOException {
    stop();
    run(Exit.DONE, "authority", "recover", path("ca"), "--operator-out", path("op2"));
    assertThat(Identity.load(root.resolve("op2")).anchor()).isEqualTo(authority.anchor());
  }
}

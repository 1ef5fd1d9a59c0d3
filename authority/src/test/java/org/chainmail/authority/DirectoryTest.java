package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.chainmail.authority.Hospital.Keys;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Ports;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.relay.Search;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryTest {
  private static final UserId ALICE = new UserId("alice");

  private final List<Revocation> heard = new CopyOnWriteArrayList<>();
  private Hospital hospital;
  private Identity node;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    hospital = new Hospital(root);
    // Not listed, so that changes are confirmed before it follows.
    node = hospital.authority.issuer().newIdentity(Role.RELAY, "n1");
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
  }

  @Test
  void aServerSendsDevicesToTheAdvertisedAddressAndNotToItsOwn() throws Exception {
    hospital.advertised = List.of(HostAndPort.fromParts("localhost", hospital.address.getPort()));
    hospital.restart();

    DirectoryMirror mirror =
        hospital.mirror(hospital.operator().newIdentity(Role.RELAY, "gateway"), _ -> {});

    await().atMost(Duration.ofMinutes(1)).until(() -> mirror.directory().head().isPresent());
    assertThat(mirror.authority()).isEqualTo(hospital.advertised).doesNotContain(hospital.address);
  }

  @Test
  void afterATakeoverAMirrorAsksOnlyTheAuthorityThatItFollows() throws Exception {
    ServerSocket old = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    HostAndPort first = HostAndPort.fromParts("127.0.0.1", old.getLocalPort());
    Queue<Long> calls = new ConcurrentLinkedQueue<>();
    Thread.ofVirtual().start(() -> hangUpOnEachCall(old, calls));
    try (old;
        DirectoryMirror mirror =
            DirectoryMirror.start(
                node, hospital.root.resolve("n1"), List.of(first, hospital.address), _ -> {})) {
      until(() -> mirror.whyNotFollowing().isEmpty() && calls.poll() != null);
      // Another host is rightly dialled beside one that has not answered by then.
      long hedgeAtNanos = System.nanoTime() + Duration.ofMillis(500).toNanos();

      mirror.ask(AuthorityRequest.newBuilder().setRecentRevocations(true)).get();

      assertThat(calls).noneMatch(atNanos -> atNanos - hedgeAtNanos < 0);
    }
  }

  @Test
  void aLevelThatWasOnlyOverheardOutlastsARestart(@TempDir Path folder) throws IOException {
    try (Authority away = Authority.create(folder.resolve("authority"), Level.TWO)) {
      Identity cutOff = away.newIdentity(Role.RELAY, "n1");
      List<HostAndPort> nobody = List.of(HostAndPort.fromParts("127.0.0.1", Ports.free()));
      Path copy = folder.resolve("n1");
      try (DirectoryMirror mirror = DirectoryMirror.start(cutOff, copy, nobody, _ -> {})) {
        assertThat(mirror.directory().level()).isEqualTo(Level.ONE);
        mirror.overhearLevel(away.directory().activeLevel().signed().orElseThrow());
      }

      try (DirectoryMirror mirror = DirectoryMirror.start(cutOff, copy, nobody, _ -> {})) {
        assertThat(mirror.directory().level()).isEqualTo(Level.TWO);
      }
    }
  }

  private static void hangUpOnEachCall(ServerSocket listener, Queue<Long> calls) {
    while (!listener.isClosed()) {
      try (var _ = listener.accept()) {
        calls.add(System.nanoTime());
      } catch (IOException _) {
        // The test has ended.
      }
    }
  }

  @Test
  void aMirrorFollowsEnrolmentsAndRevocations() throws Exception {
    DirectoryState directory = followingMirror().directory();
    Certificate phone = hospital.enrol("alice");
    Certificate laptop = hospital.enrol("alice");
    hospital.operator().revoke(ALICE, phone.id());
    until(() -> heard.size() > 1);

    Revocation level = Level.NEWEST.signedBy(hospital.authority.issuer().signingKey());
    assertThat(heard)
        .extracting(Revocation::certificate)
        .containsExactly(level.certificate(), phone.id());
    assertThat(directory.level()).isEqualTo(Level.NEWEST);
    assertThat(directory.isRevoked(phone.id())).isTrue();
    Directory answer =
        directory.lookup(Lookup.newBuilder().addUsers("alice").addUsers("n1").build());
    assertThat(answer.getCertificatesList()).containsExactly(Protos.bytes(laptop.encode()));
    RevocationHead head = RevocationHead.decode(answer.getRevocationHead().toByteArray());
    Revocation listed = Revocation.decode(answer.getRevocations(1).toByteArray());
    assertThat(head.isAuthentic(node.trust())).isTrue();
    assertThat(head.list()).isEqualTo(listed.appendTo(level.appendTo(Hash.ZERO)));
    assertThat(directory.revocations(2)).isEmpty();
  }

  @Test
  void aLateMirrorCatchesUpOverSeveralFramesAndCanBeSearched() throws Exception {
    Keys keys = Keys.fresh();
    List<Certificate.Claims> staff =
        IntStream.range(0, 4100)
            .mapToObj(i -> keys.claims("u" + i, (i == 7 ? "Zoë Ångström" : "N") + " ".repeat(200)))
            .toList();
    List<Certificate> issued = hospital.operator().certify(staff);
    assertThat(hospital.operator().certify(staff.subList(0, 10))).isEqualTo(issued.subList(0, 10));

    DirectoryMirror mirror = followingMirror();
    assertThat(mirror.directory().deviceCount()).isEqualTo(4100);
    Search search = Search.newBuilder().setText("ANGSTROM").setLimit(5).build();
    assertThat(mirror.directory().search(search).getCertificatesList())
        .containsExactly(Protos.bytes(issued.get(7).encode()));
    Search all = Search.newBuilder().setLimit(-1).build();
    assertThat(mirror.directory().search(all).getCertificatesCount())
        .isEqualTo(DirectoryState.SEARCH_RESULTS);
  }

  @Test
  void withTheAuthorityDownANodeRestartsAndKnowsAllThatItKnew() throws Exception {
    Certificate lost = hospital.enrol("alice");
    Certificate kept = hospital.enrol("alice");
    hospital.operator().revoke(ALICE, lost.id());
    Invitation unused = hospital.invite("bob");
    followingMirror().close();
    hospital.stop();

    DirectoryMirror restarted = hospital.mirror(node, heard::add);
    DirectoryState directory = restarted.directory();
    assertThat(restarted.whyNotReady()).isEmpty();
    assertThat(directory.devices(ALICE)).containsExactly(kept);
    assertThat(directory.isRevoked(lost.id())).isTrue();
    assertThatThrownBy(() -> hospital.redeem(unused, Keys.fresh()))
        .hasMessageContaining("cannot reach");

    hospital.clockAhead = Duration.ofHours(2);
    long later = Instant.now().plus(hospital.clockAhead).toEpochMilli();
    assertThat(directory.head().orElseThrow().isExpired(later)).isTrue();
    hospital.start(hospital.folder());
    until(() -> !directory.head().orElseThrow().isExpired(later));
    assertThat(hospital.redeem(unused, Keys.fresh()).certificate().subject().name())
        .isEqualTo("bob");
  }

  @Test
  void aNodeThatHasNeverSeenTheAuthorityIsNotReady() throws Exception {
    hospital.stop();
    DirectoryMirror mirror = hospital.mirror(node, heard::add);
    until(() -> mirror.whyNotReady().orElseThrow().contains("cannot reach"));
  }

  @Test
  void theNextAddressIsTriedWhenOneFails() throws Exception {
    try (Hospital other = new Hospital(hospital.root.resolve("other"))) {
      List<HostAndPort> addresses = List.of(other.address, hospital.address);
      try (AuthorityClient client = AuthorityClient.connect(hospital.operatorIdentity, addresses)) {
        assertThat(client.certificates(new UserId("olga")))
            .containsExactly(hospital.operatorIdentity.certificate());
      }
    }
  }

  @Test
  void aHostMadeFromANodesCopyHasEveryRevocationAndUsedInvitation() throws Exception {
    Path spare = Files.createDirectory(hospital.root.resolve("spare"));
    Files.copy(hospital.folder().resolve(Authority.KEY_FILE), spare.resolve(Authority.KEY_FILE));
    DirectoryState directory = followingMirror().directory();
    Invitation used = hospital.invite("alice");
    Certificate lost = hospital.redeem(used, Keys.fresh()).certificate();
    hospital.operator().revoke(ALICE, lost.id());
    until(() -> directory.isRevoked(lost.id()));
    hospital.stop();
    Files.copy(nodeFile(), spare.resolve(DirectoryLog.FILE_NAME));

    hospital.clockAhead = Duration.ofMinutes(30);
    long takeOver = Instant.now().plus(hospital.clockAhead).toEpochMilli();
    hospital.start(spare);
    until(() -> directory.head().orElseThrow().issuedAtMillis() >= takeOver);
    assertThat(directory.head().orElseThrow().size()).as("the level and a phone").isEqualTo(2);
    assertThatThrownBy(() -> hospital.redeem(used, Keys.fresh()))
        .hasMessageContaining("has been used");
  }

  @Test
  void anAuthorityRestoredFromAnOldBackupUnrevokesNobodyAndAnyNodesCopyRepairsIt()
      throws Exception {
    Certificate lost = hospital.enrol("alice");
    Invitation unused = hospital.invite("dan");
    Path file = hospital.folder().resolve(DirectoryLog.FILE_NAME);
    byte[] backup = Files.readAllBytes(file);
    hospital.operator().revoke(ALICE, lost.id());
    DirectoryMirror mirror = followingMirror();

    hospital.stop();
    Files.write(file, backup);
    hospital.start(hospital.folder());
    until(() -> mirror.whyNotFollowing().orElse("").contains("the authority lacks"));
    assertThat(mirror.directory().isRevoked(lost.id())).isTrue();
    assertThatThrownBy(() -> hospital.invite("bob")).hasMessageContaining("changes that [n1] hold");
    assertThatThrownBy(() -> hospital.redeem(unused, Keys.fresh())).hasMessageContaining("repair");
    assertThatThrownBy(() -> hospital.operator().revokeLeaver(new UserId("carol")))
        .hasMessageContaining("NOT IN FORCE");

    hospital.stop();
    Files.copy(nodeFile(), file, StandardCopyOption.REPLACE_EXISTING);
    hospital.start(hospital.folder());
    until(() -> mirror.whyNotFollowing().isEmpty());
    assertThat(hospital.authority.directory().isRevoked(lost.id())).isTrue();
    assertThat(hospital.redeem(unused, Keys.fresh()).certificate().subject().name())
        .isEqualTo("dan");
  }

  @Test
  void revokingANodeThatClaimsToBeAheadLetsEnrolmentGoOn() throws Exception {
    listNode();
    Path file = hospital.folder().resolve(DirectoryLog.FILE_NAME);
    byte[] backup = Files.readAllBytes(file);
    DirectoryMirror mirror = followingMirror();
    hospital.enrol("alice");
    hospital.stop();
    Files.write(file, backup);
    hospital.start(hospital.folder());
    until(() -> mirror.whyNotFollowing().orElse("").contains("the authority lacks"));

    hospital.operator().revoke(node.certificate().subject(), node.certificate().id());
    assertThat(hospital.enrol("bob").subject().name()).isEqualTo("bob");
  }

  @Test
  void damageIsFetchedAgainByAMirrorAndStopsTheAuthority() throws Exception {
    Certificate phone = hospital.enrol("alice");
    hospital.operator().revoke(ALICE, phone.id());
    followingMirror().close();
    byte[] whole = Files.readAllBytes(nodeFile());
    byte[] damaged = whole.clone();
    damaged[whole.length / 2] ^= 1;
    Files.write(nodeFile(), damaged);
    hospital.stop();

    DirectoryMirror mirror = hospital.mirror(node, heard::add);
    assertThat(mirror.whyNotReady()).as("it has lost a revocation").isPresent();
    hospital.start(hospital.folder());
    until(() -> mirror.whyNotReady().isEmpty());
    assertThat(nodeFile()).hasBinaryContent(whole);

    hospital.stop();
    Files.write(hospital.folder().resolve(DirectoryLog.FILE_NAME), damaged);
    assertThatThrownBy(() -> Authority.open(hospital.folder())).hasMessageContaining("is damaged");
  }

  @Test
  void aCrashInTheMiddleOfAnyWriteLosesOnlyThatWrite() throws Exception {
    Certificate first = hospital.enrol("alice");
    Path file = hospital.folder().resolve(DirectoryLog.FILE_NAME);
    int before = (int) Files.size(file);
    hospital.enrol("alice");
    hospital.stop();
    byte[] whole = Files.readAllBytes(file);
    for (int length = before; length < whole.length; length += 7) {
      Files.write(file, Arrays.copyOf(whole, length));
      try (Authority reopened = Authority.open(hospital.folder())) {
        assertThat(reopened.directory().devices(ALICE)).containsExactly(first);
      }
    }
  }

  @Test
  void aLastWriteThatAPowerCutLeftPartlyZeroLosesOnlyThatWrite() throws Exception {
    Certificate first = hospital.enrol("alice");
    Path file = hospital.folder().resolve(DirectoryLog.FILE_NAME);
    Invitation second = hospital.invite("alice");
    int before = (int) Files.size(file);
    hospital.redeem(second, Keys.fresh());
    hospital.stop();
    byte[] whole = Files.readAllBytes(file);
    int middle = (before + whole.length) / 2;
    for (int[] unwritten :
        new int[][] {{before, whole.length}, {middle, whole.length}, {before, middle}}) {
      byte[] torn = whole.clone();
      Arrays.fill(torn, unwritten[0], unwritten[1], (byte) 0);
      Files.write(file, torn);
      try (Authority reopened = Authority.open(hospital.folder())) {
        assertThat(reopened.directory().devices(ALICE)).containsExactly(first);
      }
    }
  }

  @Test
  void aMirrorPinsTheFirstRootThatItSeesForGood() throws Exception {
    RootKey root = new RootKey(Hash.digest(new byte[] {1}));
    Path pin = nodeFile().resolveSibling("pinned-root");
    hospital.authority.nameRoot(root);
    followingMirror().close();
    assertThat(pin).hasContent(root.toString());

    Files.delete(pin); // As release 0.4.0 leaves its folder.
    followingMirror().close();
    assertThat(pin).hasContent(root.toString());

    Files.writeString(pin, Hash.ZERO.toString());
    Files.delete(nodeFile());
    followingMirror().close();
    assertThat(pin).hasContent(Hash.ZERO.toString());
  }

  @Test
  void aMirrorWhoseFileIsDamagedAtItsStartFetchesItAgain() throws Exception {
    Certificate phone = hospital.enrol("alice");
    followingMirror().close();
    byte[] whole = Files.readAllBytes(nodeFile());
    byte[] flipped = whole.clone();
    flipped[9] ^= 1;
    for (byte[] damaged : List.of(flipped, new byte[0], new byte[whole.length])) {
      Files.write(nodeFile(), damaged);
      try (DirectoryMirror mirror = followingMirror()) {
        assertThat(mirror.directory().devices(ALICE)).containsExactly(phone);
      }
      assertThat(nodeFile()).hasBinaryContent(whole);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, -365})
  void aNodeRenewsItsTlsCertificateByItselfAndKeepsItsSigningKey(int ageInDays) throws Exception {
    listNode();
    Path folder = hospital.root.resolve("n1-identity");
    Instant issued = Instant.now().minus(Duration.ofDays(ageInDays));
    node.renew(hospital.authority.issuer().newTlsCredentials(node.tls().name(), issued));
    node.save(folder);
    hospital.mirror(Identity.load(folder), heard::add);
    until(() -> !Identity.load(folder).tls().isDueForRenewal(Instant.now()));
    assertThat(Identity.load(folder).certificate()).isEqualTo(node.certificate());
  }

  @Test
  void nodesFollowAgainOnceTheAuthoritysClockIsNoLongerAYearAhead() throws IOException {
    DirectoryMirror mirror = followingMirror();
    hospital.stop();
    hospital.clockAhead = Duration.ofDays(365);
    assertThatThrownBy(() -> hospital.start(hospital.folder()))
        .hasMessageContaining("is good from");
    until(() -> mirror.whyNotFollowing().orElse("").contains("is good from"));

    hospital.clockAhead = Duration.ZERO;
    until(() -> mirror.whyNotFollowing().isEmpty());
    until(
        () ->
            mirror.directory().head().orElseThrow().issuedAtMillis() <= System.currentTimeMillis());
  }

  @Test
  void aFolderServesOneAuthorityAtATimeAndIsNeverCreatedTwice() {
    assertThatThrownBy(() -> Authority.open(hospital.folder()))
        .hasMessageContaining("already open");
    assertThatThrownBy(() -> Authority.create(hospital.folder()))
        .hasMessageContaining("already holds");
  }

  @Test
  void aChangeThatNoServerHasCopiedIsNotConfirmed() throws Exception {
    Certificate phone = hospital.enrol("alice");
    Invitation unused = hospital.invite("bob");
    listNode();
    hospital.patience = Duration.ofMillis(200);
    hospital.restart();

    assertThatThrownBy(() -> hospital.redeem(unused, Keys.fresh()))
        .hasMessageContaining("nothing was changed");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> hospital.operator().revokeLeaver(ALICE))
          .hasMessageContaining("NOT YET SAFE");
    }

    DirectoryState copy = followingMirror().directory();
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .until(() -> hospital.operator().revokeLeaver(ALICE).isEmpty());
    assertThat(copy.isRevoked(phone.id())).isTrue();
  }

  @Test
  void aServerThatCopiedARevocationOfARestoredAuthorityHandsItBackAfterTheRepair()
      throws Exception {
    Certificate phone = hospital.enrol("alice");
    Identity witness = hospital.operator().newIdentity(Role.WITNESS, "w1");
    Path file = hospital.folder().resolve(DirectoryLog.FILE_NAME);
    byte[] backup = Files.readAllBytes(file);
    DirectoryMirror ahead = followingMirror();
    Certificate bobs = hospital.enrol("bob");
    hospital.stop();
    Files.write(file, backup);
    hospital.start(hospital.folder());
    DirectoryState emptied = hospital.mirror(witness, _ -> {}).directory();
    until(() -> hospital.whyNotReady().isPresent());
    assertThatThrownBy(() -> hospital.operator().revoke(ALICE, phone.id()))
        .hasMessageContaining("NOT IN FORCE");
    until(() -> emptied.isRevoked(phone.id()));

    hospital.stop();
    Files.copy(nodeFile(), file, StandardCopyOption.REPLACE_EXISTING);
    hospital.patience = Duration.ofMillis(500);
    hospital.start(hospital.folder());

    until(() -> emptied.lists(bobs) && ahead.directory().isRevoked(phone.id()));
    assertThat(emptied.isRevoked(phone.id())).isTrue();
    assertThat(hospital.whyNotReady()).isEmpty();
  }

  @Test
  void aServerThatTheDirectoryLostIsListedAgainWhenItFollows() throws Exception {
    hospital.patience = Duration.ZERO;
    hospital.restart();
    DirectoryState directory = followingMirror().directory();

    until(() -> directory.lists(node.certificate()));
  }

  @Test
  void anOperatorThatTheDirectoryLostMayDoNothing() throws Exception {
    Identity lost = hospital.authority.issuer().newIdentity(Role.OPERATOR, "oscar");
    try (AuthorityClient client = AuthorityClient.connect(lost, List.of(hospital.address))) {
      assertThatThrownBy(() -> client.inviteOwner(ALICE, "", Duration.ofDays(1)))
          .hasMessageContaining("not in the directory");
    }
  }

  @Test
  void aNodeThatCannotStoreARevocationActsOnItAndServesNoMoreDevices() throws Exception {
    Certificate phone = hospital.enrol("alice");
    DirectoryMirror mirror = followingMirror();
    // Closing its file fails every write, as a full disk does.
    Field log = DirectoryMirror.class.getDeclaredField("log");
    log.setAccessible(true);
    ((DirectoryLog) log.get(mirror)).close();

    hospital.operator().revoke(ALICE, phone.id());

    until(() -> !heard.isEmpty());
    assertThat(mirror.directory().isRevoked(phone.id())).isTrue();
    assertThat(mirror.whyNotReady()).get().asString().contains("cannot be stored");
  }

  private void listNode() throws IOException {
    hospital.authority.certify(List.of(node.certificate().claims()));
  }

  private Path nodeFile() {
    return hospital.root.resolve(node.name()).resolve(DirectoryLog.FILE_NAME);
  }

  private DirectoryMirror followingMirror() throws IOException {
    DirectoryMirror mirror = hospital.mirror(node, heard::add);
    until(() -> mirror.whyNotFollowing().isEmpty() && mirror.whyNotReady().isEmpty());
    return mirror;
  }

  private static void until(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(10)).atMost(Duration.ofSeconds(60)).until(condition);
  }
}

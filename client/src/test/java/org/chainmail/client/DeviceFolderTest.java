package org.chainmail.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.sqlite.Rebuild;
import org.chainmail.client.sqlite.SqliteStore;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.directory.RootPin;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What lies on a device's disk, and what a copy of it is worth. */
class DeviceFolderTest {
  private static final String PASSPHRASE = "correct horse";
  private static final byte[] SECRET = "bed 8".getBytes(StandardCharsets.US_ASCII);

  @TempDir Path home;
  private final SigningKey key = SigningKey.generate(Ed25519.portable());

  @BeforeEach
  void enrol() {
    Issuer issuer = Issuer.generate();
    WrappingKey wrapping = new WrappingKey(Entropy.bytes(WrappingKey.BYTES));
    Certificate certificate =
        issuer.certify(
            new Certificate.Claims(
                Role.DEVICE, new UserId("ann"), "Ann", key.publicKey(), wrapping.publicKey()));
    DeviceFolder.create(
        home,
        new Credentials(
            new Signer(certificate, key),
            wrapping,
            issuer.anchor(),
            List.of(HostAndPort.fromParts("127.0.0.1", 1)),
            List.of()));
  }

  @Test
  void aDamagedStoreIsKeptForThirtyOfTheAuthoritysDaysWhateverTheDevicesClock() throws IOException {
    Instant now = Instant.now();
    byte[] dataKey = KeyFile.read(home.resolve("keys"), null).dataKey();
    Rebuild.run(home.resolve("device.db"), dataKey, now.minus(Duration.ofDays(400)));

    DeviceFolder.open(home, null).store().close();
    new SetAsideStores(home).deleteOld(now);
    new SetAsideStores(home).deleteOld(now.plus(Duration.ofDays(29)));
    assertThat(setAside()).hasSize(1);

    new SetAsideStores(home).deleteOld(now.plus(Duration.ofDays(31)));
    assertThat(setAside()).isEmpty();
  }

  private List<String> setAside() {
    return Stream.of(home.toFile().list())
        .filter(it -> it.startsWith("damaged-"))
        .sorted()
        .toList();
  }

  @Test
  void keysAreEncryptedFromTheStartAndOnceAnOlderFolderIsOpened() throws IOException {
    assertThat(holds("keys", key.seed())).isFalse();
    byte[] sealed = Files.readAllBytes(home.resolve("keys"));
    Files.write(home.resolve("keys"), AccountKey.ofThisAccount().unseal(sealed, home));
    assertThat(holds("keys", key.seed())).isTrue();

    DeviceFolder.open(home, null).store().close();

    assertThat(holds("keys", key.seed())).isFalse();
    assertThat(DeviceFolder.isLocked(home)).isFalse();
  }

  @Test
  void aNewPassphraseLeavesNothingThatTheOldKeysOpenAndRunningProcessesGoOn() throws IOException {
    byte[] oldDataKey = KeyFile.read(home.resolve("keys"), null).dataKey();
    try (DeviceStore running = DeviceFolder.open(home, null).store()) {
      put(running, "before");

      DeviceFolder.setPassphrase(home, null, "an earlier choice");
      DeviceFolder.setPassphrase(home, "an earlier choice", PASSPHRASE);

      assertThat(running.note("before")).isEqualTo(SECRET);
      put(running, "after");
    }
    try (DeviceStore thief = new SqliteStore(home.resolve("device.db"), oldDataKey);
        DeviceStore owner = DeviceFolder.open(home, PASSPHRASE).store()) {
      for (String note : List.of("before", "after")) {
        assertThatThrownBy(() -> thief.note(note)).hasMessageContaining("another device");
        assertThat(owner.note(note)).isEqualTo(SECRET);
      }
    }
  }

  @Test
  void aChangeThatFailsAfterTheKeysAreWrittenIsFinishedAtTheNextOpening() throws Exception {
    try (DeviceStore store = DeviceFolder.open(home, null).store()) {
      put(store, "before");
    }
    execute("CREATE TRIGGER stop BEFORE UPDATE ON notes BEGIN SELECT raise(FAIL, 'no'); END");
    assertThatThrownBy(() -> DeviceFolder.setPassphrase(home, null, PASSPHRASE))
        .hasMessageContaining("the passphrase is changed");
    execute("DROP TRIGGER stop");

    try (DeviceStore store = DeviceFolder.open(home, PASSPHRASE).store()) {
      assertThat(store.note("before")).isEqualTo(SECRET);
    }
  }

  @Test
  void aShortPassphraseIsRefused() {
    assertThatThrownBy(() -> DeviceFolder.setPassphrase(home, null, "x       "))
        .hasMessageContaining("8 characters");
    assertThat(DeviceFolder.isLocked(home)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 10, 4096, 20_000, -4096, -1})
  void aStoreThatIsCutShortIsSetAsideWithANotice(long length) throws IOException {
    try (DeviceStore store = DeviceFolder.open(home, null).store()) {
      put(store, "before");
    }
    try (RandomAccessFile file = new RandomAccessFile(home.resolve("device.db").toFile(), "rw")) {
      file.setLength(length < 0 ? file.length() + length : length);
    }

    for (int opening = 0; opening < 2; opening++) {
      try (DeviceStore store = DeviceFolder.open(home, null).store()) {
        assertThat(Notices.in(store)).extracting(Notice::kind).containsExactly(Notice.Kind.REBUILT);
        assertThat(home.resolve(Notices.in(store).getFirst().id()).resolve("device.db")).exists();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 0.999})
  void aLogWithABadBitAfterACrashIsSetAsideWithANotice(double where) throws IOException {
    crashLeaving(
        log -> {
          log[(int) (log.length * where)] ^= 1;
          return log;
        });

    assertThat(noticesAtOpening()).containsExactly(Notice.Kind.REBUILT);
    assertThat(noticesAtOpening()).containsExactly(Notice.Kind.REBUILT);
    assertThat(setAside()).hasSize(1);
  }

  @Test
  void aRebuiltStoreKeepsTheRootThatWasPinned() throws IOException {
    Hash root = Hash.digest(SECRET);
    try (DeviceStore store = DeviceFolder.open(home, null).store()) {
      store.putNote("root-key", root.bytes());
      store.keepApart("root-key");
    }
    Files.write(home.resolve("device.db"), new byte[10]);

    try (DeviceStore store = DeviceFolder.open(home, null).store()) {
      assertThat(Notices.in(store)).extracting(Notice::kind).containsExactly(Notice.Kind.REBUILT);
      assertThat(RootPin.in(store)).contains(new RootKey(root));
    }
  }

  @Test
  void aSendIsQueuedOnlyOnceDamageToItsCommitWouldShow() {
    try (SqliteStore store = (SqliteStore) DeviceFolder.open(home, null).store()) {
      store.begin();
      store.put(pendingSend());
      store.commit();

      assertThat(store.hasCountedAllCommits()).isTrue();
    }
  }

  private static Outgoing pendingSend() {
    Outgoing.Post post = new Outgoing.Post(Payload.ofText("dose"), 0, Spans.NONE, false, List.of());
    return new Outgoing(
        SendId.random(),
        ConversationId.foundedBy(1, SECRET),
        post,
        1,
        2,
        false,
        null,
        Outcome.PENDING);
  }

  @Test
  void aRebuildThatIsCutShortIsFinishedAtTheNextOpening() throws IOException {
    Outgoing send = pendingSend();
    try (DeviceStore store = DeviceFolder.open(home, null).store()) {
      store.put(send);
    }
    // Without a key, it fails once the old store has been moved away.
    assertThatThrownBy(() -> Rebuild.run(home.resolve("device.db"), null, Instant.now()));
    new SqliteStore(home.resolve("device.db"), new byte[32]).close();

    try (DeviceStore store = DeviceFolder.open(home, null).store()) {
      assertThat(store.outgoing(send.id())).isNotNull();
      assertThat(Notices.in(store)).extracting(Notice::kind).containsExactly(Notice.Kind.REBUILT);
    }
  }

  @Test
  void soIsOneThatHasLostItsEnd() throws IOException {
    crashLeaving(log -> Arrays.copyOf(log, log.length / 2));

    assertThat(noticesAtOpening()).containsExactly(Notice.Kind.REBUILT);
  }

  @Test
  void aWriteThatACrashToreIsNoDamage() throws IOException {
    crashLeaving(log -> Bytes.concat(log, Entropy.bytes(5000)));

    try (DeviceStore store = DeviceFolder.open(home, null).store()) {
      assertThat(Notices.in(store)).isEmpty();
      assertThat(store.note("note 9")).isEqualTo(SECRET);
    }
  }

  @Test
  void norIsACopyWhoseFilesWereReadAtDifferentTimes(@TempDir Path copy) throws IOException {
    DeviceFolder.open(home, null).store().close();
    Files.copy(home.resolve("device.db"), copy.resolve("device.db"));
    try (DeviceStore store = DeviceFolder.open(home, null).store()) {
      put(store, "later");
    }
    for (String name : home.toFile().list((_, it) -> !it.equals("device.db"))) {
      Files.copy(home.resolve(name), copy.resolve(name));
    }

    try (DeviceStore store = DeviceFolder.open(copy, null).store()) {
      assertThat(Notices.in(store)).isEmpty();
    }
  }

  /** Closing empties the log, so the files are put back as they were before that. */
  private void crashLeaving(UnaryOperator<byte[]> damage) throws IOException {
    byte[] database;
    byte[] log;
    try (DeviceStore store = DeviceFolder.open(home, null).store()) {
      for (int i = 0; i < 10; i++) {
        put(store, "note " + i);
      }
      database = Files.readAllBytes(home.resolve("device.db"));
      log = Files.readAllBytes(home.resolve("device.db-wal"));
    }
    Files.write(home.resolve("device.db"), database);
    Files.write(home.resolve("device.db-wal"), damage.apply(log));
  }

  private List<Notice.Kind> noticesAtOpening() {
    try (DeviceStore store = DeviceFolder.open(home, null).store()) {
      return Notices.in(store).stream().map(Notice::kind).toList();
    }
  }

  @Test
  void aHugeKeyFileIsRefusedUnread() throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(home.resolve("keys").toFile(), "rw")) {
      file.setLength(3L << 30);
    }
    assertThatThrownBy(() -> Device.open(home).close()).hasMessageContaining("keys is too large");
  }

  private void execute(String sql) throws SQLException {
    try (var db = DriverManager.getConnection("jdbc:sqlite:" + home.resolve("device.db"));
        var statement = db.createStatement()) {
      statement.execute(sql);
    }
  }

  private static void put(DeviceStore store, String note) {
    store.begin();
    store.putNote(note, SECRET);
    store.commit();
  }

  private boolean holds(String file, byte[] secret) throws IOException {
    return Bytes.indexOf(Files.readAllBytes(home.resolve(file)), secret) >= 0;
  }
}

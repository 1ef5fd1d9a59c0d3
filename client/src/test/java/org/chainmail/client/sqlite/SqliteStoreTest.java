package org.chainmail.client.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.chainmail.client.Alarm;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.Labels;
import org.chainmail.client.store.Origin;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.Standing;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqliteStoreTest {
  private static final byte[] KEY = new byte[32];

  @TempDir Path folder;
  private final ConversationId ward = ConversationId.foundedBy(1, new byte[1]);
  private final Signer node = Issuer.generate().newIdentity(Role.RELAY, "n1").signer();

  private SqliteStore open() throws IOException {
    return new SqliteStore(folder.resolve("device.db"), KEY);
  }

  private Receipt receipt(long hash) {
    return Receipt.sign(
        new Statement(ward, new Head(5, new Hash(0, 0, 0, hash)), Hash.ZERO, Hash.ZERO), node);
  }

  private Outgoing send(String text, long writtenAtMillis) {
    return send(ward, text, writtenAtMillis);
  }

  private static Outgoing send(ConversationId to, String text, long writtenAtMillis) {
    Outgoing.Post post =
        new Outgoing.Post(Payload.ofText(text), 3, Spans.of(1, 2), true, List.of(Hash.ZERO));
    return new Outgoing(
        SendId.random(),
        to,
        post,
        writtenAtMillis,
        writtenAtMillis + 1,
        false,
        null,
        Outcome.PENDING);
  }

  @Test
  void aReadOnlyFileIsNamedAndSpreadsToNoOther() throws IOException {
    open().close();
    Path db = folder.resolve("device.db");
    Path shared = folder.resolve("device.db-shm");
    Files.setPosixFilePermissions(db, PosixFilePermissions.fromString("r--------"));
    assumeFalse(Files.isWritable(db), "root may write anything");

    assertThatThrownBy(this::open).hasMessageContaining(db.toString());
    assertThat(shared).doesNotExist();

    Files.setPosixFilePermissions(db, PosixFilePermissions.fromString("rw-------"));
    Files.write(shared, new byte[1]);
    Files.setPosixFilePermissions(shared, PosixFilePermissions.fromString("r--------"));
    assertThatThrownBy(this::open).hasMessageContaining(shared.toString());
  }

  @Test
  void sqliteItselfSaysThatEveryCommitIsSynced(@TempDir Path home) throws IOException {
    try (SqliteConnection db = Schema.open(home.resolve("device.db"))) {
      assertThat(db.first("PRAGMA journal_mode", row -> row.getString(1))).contains("wal");
      assertThat(db.number("PRAGMA synchronous")).as("FULL").isEqualTo(2);
      assertThat(db.number("PRAGMA fullfsync")).isOne();
    }
  }

  @Test
  void aChangeComesAfterAnEarlierRevisionThoughEmptyViewsWereForgottenMeanwhile()
      throws IOException {
    ConversationId givenUp = ConversationId.foundedBy(1, new byte[2]);
    try (SqliteStore store = open()) {
      store.put(View.empty(givenUp));
      long revision = store.revision();
      store.forget(givenUp);
      store.put(View.empty(ward));

      assertThat(store.changedSince(revision)).containsExactly(ward);
      assertThat(store.changedSince(revision + 1)).isEmpty();
    }
  }

  @Test
  void aSendKeepsItsConditions() throws IOException {
    UserId ann = new UserId("ann");
    Outgoing send =
        send("insulin", 1)
            .requiring(
                List.of(
                    new Condition.Titled("Bed 9"),
                    new Condition.About(Optional.of(new Patient("Jane Doe", "4711"))),
                    new Condition.About(Optional.empty()),
                    new Condition.ChatWith(ann),
                    new Condition.OnCall(new UserId("@icu")),
                    new Condition.Stands(new Place(ward, 3), Hash.ZERO, List.of(SendId.random()))));
    try (SqliteStore store = open()) {
      store.put(send);

      assertThat(store.outgoing(send.id())).isEqualTo(send);
    }
  }

  @Test
  void refusedMessagesAreReadOnceAtMostInLookingForOtherSetbacks() throws IOException {
    Outgoing refused = send("old", 1).settled(new Outcome.Refused(Refusal.EXPIRED));
    Outgoing unknown = send("new", 2).settled(Outcome.UNKNOWN);
    try (SqliteStore store = open();
        SqliteConnection db = Schema.open(folder.resolve("device.db"))) {
      store.put(refused);
      store.put(unknown);
      db.run("UPDATE sends SET state = 2"); // As release 0.5.0 left them.
      assertThat(store.unusualSetbacks(ward)).containsExactly(unknown);
      assertThat(store.setbacks(ward)).containsExactly(refused, unknown);

      db.run("UPDATE sends SET value = x'00' WHERE id = ?", refused.id().bytes());

      assertThat(store.unusualSetbacks(ward)).containsExactly(unknown);
    }
  }

  @Test
  void everyPartOfAViewSurvivesReopening() throws IOException {
    Standing standing =
        Standing.CLEAN
            .with(new Alarm.BrokenLink(4, "it was altered", "n1:7400", 10))
            .withAlarmsAcknowledged()
            .with(new Alarm.Fork(4, new Evidence(receipt(1), receipt(2), List.of()), 11))
            .withOwed(new Standing.Owed(receipt(3), 5, 12))
            .withProvisional(true);
    Origin origin =
        new Origin(
            new Frontier(1024, List.of(Hash.ZERO)),
            990,
            Set.of(new UserId("ann")),
            Optional.of(new Control.Predecessor(ward, Head.ZERO, Hash.ZERO)));
    Keyring keyring =
        Keyring.of(
                "Ward 7",
                new EpochKey(KEY),
                new Keyring.Opener(new UserId("ann"), Hash.ZERO, 0),
                13)
            .withNewest(Hash.ZERO, 2, 14);
    View view =
        new View(
            ChainState.empty(ward), receipt(1), -1, keyring, standing, origin, RosterLog.EMPTY);
    try (SqliteStore store = open()) {
      store.put(view);
    }
    try (SqliteStore store = open()) {
      assertThat(store.view(ward))
          .usingRecursiveComparison()
          // A log also holds what it has worked out, and this one is shared with other tests.
          .withEqualsForType(
              (one, other) -> Arrays.equals(one.encode(), other.encode()), RosterLog.class)
          .isEqualTo(view);
    }
  }

  @Test
  void aSearchReadsNoViewUnlessAnEarlierReleaseStoredIt() throws IOException {
    ConversationId team = ConversationId.foundedBy(1, new byte[2]);
    try (SqliteStore store = open()) {
      store.put(titled(ward, "Ward 6"));
      store.put(titled(ward, "Ward 7"));
      store.put(titled(team, "Night team"));
    }
    try (SqliteConnection db = Schema.open(folder.resolve("device.db"))) {
      db.run("UPDATE parts SET value = x'00' WHERE id = ? AND name = 'keyring'", ward.encode());
      db.run("DELETE FROM parts WHERE id = ? AND name = 'label'", team.encode());
    }

    try (SqliteStore store = open()) {
      assertThat(store.labelled(Labels.titled("Ward 7"))).containsExactly(ward);
      assertThat(store.labelled(Labels.titled("Ward 6"))).isEmpty();
      assertThat(store.labelled(Labels.titled("Night team"))).containsExactly(team);
    }
  }

  private static View titled(ConversationId id, String title) {
    Keyring.Opener ann = new Keyring.Opener(new UserId("ann"), Hash.ZERO, 0);
    return View.empty(id).with(Keyring.of(title, new EpochKey(KEY), ann, 0));
  }

  @Test
  void anErasedBodyLeavesNoTraceInTheFile() throws IOException {
    Certificate sender = node.certificate();
    List<StoredEntry> entries = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      byte[] body = "old result ".repeat(index * index).getBytes(StandardCharsets.US_ASCII);
      Entry entry =
          Entry.unsigned(ChainState.empty(ward), sender, 1, Kind.MESSAGE, Hash.ZERO, body);
      entries.add(new StoredEntry(index, Hash.ZERO, new Link(Hash.ZERO, List.of()), entry));
    }
    try (SqliteStore store = open()) {
      store.put(ward, entries);
      for (StoredEntry it : entries) {
        store.replace(
            ward,
            new StoredEntry(it.index(), it.previous(), it.link(), it.entry().withBodyErased()));
      }
      assertThat(store.entries(ward, 0, 39)).hasSize(40).allMatch(it -> it.entry().isErased());
    }
    assertThat(Files.readString(folder.resolve("device.db"), StandardCharsets.ISO_8859_1))
        .doesNotContain("old result");
  }

  @Test
  void entriesThatOutlivedTheirViewBelongToNoLaterOne() throws IOException {
    Entry entry =
        Entry.unsigned(
            ChainState.empty(ward), node.certificate(), 1, Kind.MESSAGE, Hash.ZERO, new byte[1]);
    List<StoredEntry> entries =
        List.of(new StoredEntry(7, Hash.ZERO, new Link(Hash.ZERO, List.of()), entry));
    try (SqliteStore store = open()) {
      store.put(ward, entries);
      store.forget(ward);
      store.put(ward, entries);
    }
    try (SqliteConnection asLeftByAnEarlierRelease =
        new SqliteConnection(folder.resolve("device.db"))) {
      asLeftByAnEarlierRelease.run("DELETE FROM views");
    }

    try (SqliteStore store = open()) {
      store.put(ward, entries);
      assertThat(store.entries(ward, 0, 10)).hasSize(1);
    }
  }

  @Test
  void aWardsStateIsWholeAtEveryIndexThoughItIsNotWrittenEachTime() throws IOException {
    Certificate sender =
        Issuer.generate()
            .certify(
                new Certificate.Claims(
                    Role.DEVICE,
                    new UserId("u0"),
                    "u0",
                    node.certificate().claims().signingKey(),
                    KEY));
    List<Control.Seat> seats =
        IntStream.range(0, 40).mapToObj(i -> new Control.Seat(new UserId("u" + i), true)).toList();
    Hash epoch = new EpochKey(KEY).commitment();
    byte[] founding = new Control.Found(seats, epoch, new byte[0], Optional.empty()).encode();
    ConversationId id = ConversationId.foundedBy(1, founding);
    byte[] erase = new Control.Erase(2).encode();
    View view = View.empty(id);
    try (SqliteStore writer = open();
        SqliteStore reader = open()) {
      for (int index = 0; index < 70; index++) {
        ChainState before = view.chain();
        Entry entry =
            switch (index) {
              case 0 -> Entry.unsigned(before, sender, 1, Kind.FOUND, Hash.ZERO, founding);
              case 40 -> Entry.unsigned(before, sender, 41, Kind.ERASE, Hash.ZERO, erase);
              default -> Entry.unsigned(before, sender, index + 1, Kind.MESSAGE, epoch, KEY);
            };
        Verdict.Extends next =
            (Verdict.Extends) ChainRules.extendUnsigned(before, entry, _ -> Hash.ZERO);
        view = view.withChain(next.state(), receipt(1));
        writer.put(id, List.of(new StoredEntry(index, before.head().hash(), next.link(), entry)));
        writer.put(view);

        assertThat(reader.view(id).chain()).isEqualTo(next.state());
      }
    }
  }

  @Test
  void aTransactionLocksNobodyOutUntilItUsesTheStoreAndThenSeesTheirWrites() throws IOException {
    try (SqliteStore one = open();
        SqliteStore other = open()) {
      assertThat(one.note("mark")).isNull();
      one.begin();
      other.putNote("mark", new byte[] {7});

      assertThat(one.note("mark")).containsExactly(7);
      one.putNote("mark", new byte[] {8});
      assertThat(one.note("mark")).containsExactly(8);
      assertThat(other.note("mark")).containsExactly(7);
      one.commit();
      assertThat(other.note("mark")).containsExactly(8);
    }
  }

  @Test
  void outboxKeepsItsOrderThroughUpdatesAndDropsWhatWasNotCommitted() throws IOException {
    Outgoing give = send("give", 0);
    Outgoing stop = send("stop", 0);
    Outgoing doomed = give.asExposed().stoppedFor(Refusal.CANCELLED);
    try (SqliteStore store = open()) {
      store.begin();
      List.of(give, stop, doomed).forEach(store::put);
      store.commit();
      store.begin();
      store.put(send("lost", 0));
    }
    try (SqliteStore store = open()) {
      assertThat(store.pending(ward, 10)).containsExactly(doomed, stop);
    }
  }

  @Test
  void theSendsOfSeveralConversationsHaveOneOrderWhateverTheirDates() throws IOException {
    ConversationId next = new ConversationId(1, Hash.ZERO);
    List<Outgoing> queued = List.of(send("give", 3), send(next, "stop", 2), send("halve", 1));
    try (SqliteStore store = open()) {
      queued.forEach(store::put);
      store.put(send(new ConversationId(2, Hash.ZERO), "elsewhere", 0));
      store.put(send("refused", 0).settled(new Outcome.Refused(Refusal.EXPIRED)));

      assertThat(store.pendingInAny(Set.of(ward, next))).isEqualTo(queued);
    }
  }

  @Test
  void noSendIsForgottenHoweverLateAnotherIsDated() throws IOException {
    Outcome saved = new Outcome.Saved(5, Hash.ZERO, receipt(1));
    Outgoing refused = send("refused", 0).settled(new Outcome.Refused(Refusal.EXPIRED));
    Outgoing old = send("old", 0).settled(saved);
    Outgoing recent = send("recent", Duration.ofDays(20).toMillis()).settled(saved);
    try (SqliteStore store = open()) {
      store.begin();
      List.of(refused, old, recent, send("new", Duration.ofDays(31).toMillis()).settled(saved))
          .forEach(store::put);

      store.commit();
      assertThat(store.outgoing(old.id()).outcome()).usingRecursiveComparison().isEqualTo(saved);
      assertThat(store.outgoing(recent.id()).outcome()).usingRecursiveComparison().isEqualTo(saved);
      assertThat(store.setbacks(ward)).containsExactly(refused);
    }
  }

  @Test
  void oneConnectionSeesWhatAnotherChanged() throws IOException {
    try (SqliteStore one = open();
        SqliteStore other = open()) {
      one.put(View.empty(ward));
      other.put(View.empty(ward).withShown(7));

      one.begin();
      assertThat(one.view(ward).shown()).isEqualTo(7);
      assertThat(one.changedElsewhere()).containsExactly(ward);
      assertThat(one.changedElsewhere()).isEmpty();
    }
  }

  @Test
  void fileFromAnotherReleaseOrDeviceIsNamedInTheError() throws IOException {
    Path file = folder.resolve("device.db");
    try (SqliteStore store = open()) {
      store.put(View.empty(ward));
    }
    try (SqliteStore store = new SqliteStore(file, Entropy.bytes(32))) {
      assertThatThrownBy(() -> store.view(ward))
          .hasMessageContainingAll("device.db", "another device");
    }
    try (SqliteConnection db = new SqliteConnection(file)) {
      db.run("PRAGMA user_version = 2");
    }
    assertThatThrownBy(this::open).hasMessageContainingAll("device.db", "format version 2");
    Files.writeString(
        file, "not a database, though long enough to hold the header of one".repeat(9));
    assertThatThrownBy(this::open)
        .isInstanceOf(ChainmailException.class)
        .hasMessageContaining("device.db");
  }

  @Test
  void aFullDiskIsToldFromOtherFailures() throws IOException {
    try (SqliteConnection db = Schema.open(folder.resolve("device.db"))) {
      db.number("PRAGMA max_page_count = 1");
      assertThatThrownBy(() -> db.run("INSERT INTO notes VALUES ('big', ?)", new byte[100_000]))
          .isInstanceOfSatisfying(
              StoreFailure.class,
              it -> assertThat(it.kind()).isEqualTo(StoreFailure.Kind.DISK_FULL));
    }
  }
}

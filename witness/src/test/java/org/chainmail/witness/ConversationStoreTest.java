package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Database;
import org.chainmail.storage.DiskFolder;
import org.chainmail.storage.RocksDatabase;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.ListedWitness;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConversationStoreTest {
  private static final UserId ALICE = new UserId("alice");

  private static final int TABLE_BYTES = 64 << 10;

  @TempDir Path folder;

  /** The fixture has one conversation in a table file and one in the log. */
  @Test
  void whatTheFirstReleaseStoredIsStillListed() throws IOException {
    unpackFirstRelease();
    for (int start = 0; start < 2; start++) {
      run(
          store -> {
            assertThat(store.conversationsOf(ALICE, 10, _ -> true))
                .containsExactly(ward(1), ward(2));
            assertThat(store.conversationsOf(new UserId("al"), 10, _ -> true))
                .containsExactly(ward(1));
            assertThat(
                    store.conversationsOf(
                        new UserId("someone.with.a.long.name@larkspur"), 10, _ -> true))
                .containsExactly(ward(2));
            assertThat(store.get(ward(1)).notice().getIndex()).isEqualTo(10);
            assertThat(store.get(ward(2)).notice().getIndex()).isEqualTo(20);
          });
    }
  }

  @Test
  void whatTheFirstReleaseStoredDoesNotReplaceALaterChange() throws IOException {
    unpackFirstRelease();
    run(store -> seat(store, ward(1), new Seating.Seat(15, true)));

    run(store -> assertThat(store.get(ward(1)).seating().isRemoved(ALICE)).isTrue());
  }

  @Test
  void aListingJoinsWhatIsOnDiskAndInMemoryUpToItsLimit() throws IOException {
    List<ConversationId> all =
        IntStream.range(0, 1000).mapToObj(ConversationStoreTest::ward).toList();
    run(
        store -> {
          IntStream.range(0, 500).forEach(i -> store.putFollower(ALICE, ward(2 * i)));
          store.cut().run();
        });
    run(
        store -> {
          IntStream.range(0, 500).forEach(i -> store.putFollower(ALICE, ward(2 * i + 1)));
          store.putFollower(new UserId("bob"), ward(1000));
          store.cut().run();

          assertThat(store.conversationsOf(ALICE, 2000, _ -> true)).isEqualTo(all);
          assertThat(store.conversationsOf(ALICE, 7, _ -> true)).isEqualTo(all.subList(0, 7));
          assertThat(store.conversationsOf(new UserId("carol"), 7, _ -> true)).isEmpty();
        });
  }

  @Test
  void aSeatThatChangesAfterItWasStoredIsStoredAndToldAnew() throws IOException {
    run(
        store -> {
          HeldConversation held = seat(store, ward(1), new Seating.Seat(0, false));
          assertThat(held.seating().audience()).containsExactly(Subscribers.keyOf(ALICE));

          held.seating().seat(ALICE, new Seating.Seat(5, true), _ -> {});
          store.put(held);
          store.cut().run();
          assertThat(held.seating().audience()).isEmpty();
        });
    run(store -> assertThat(store.get(ward(1)).seating().isRemoved(ALICE)).isTrue());
  }

  @Test
  void aRestartKeepsWhatHasChangedSinceABookmark() throws IOException {
    long[] bookmark = {0};
    run(
        store -> {
          seat(store, ward(1), new Seating.Seat(0, false));
          bookmark[0] = store.bookmarks().current();
          seat(store, ward(2), new Seating.Seat(0, false));
        });
    run(
        store -> {
          long time = store.bookmarks().timeOf(bookmark[0]).orElseThrow();
          assertThat(store.hasChangedSince(time, ward(1))).isFalse();
          assertThat(store.hasChangedSince(time, ward(2))).isTrue();
        });
  }

  @Test
  void idleConversationsLeaveTheTableButAreNotForgotten() throws IOException {
    int count = 20_000;
    long[] bookmark = {0};
    run(
        store -> {
          store.useNewForms();
          for (int i = 0; i < count; i++) {
            HeldConversation held = store.get(ward(i));
            held.seating().seat(ALICE, new Seating.Seat(i, false), _ -> {});
            store.put(held);
            if (i % 1000 == 999) {
              store.cut().run();
              bookmark[0] = i < count / 2 ? store.bookmarks().current() : bookmark[0];
            }
          }
          seat(store, ward(count - 1), new Seating.Seat(count - 1, true));
        });
    run(
        store -> {
          assertThat(store.tableBytes()).isLessThanOrEqualTo(TABLE_BYTES);
          long time = store.bookmarks().timeOf(bookmark[0]).orElseThrow();
          for (int i = 0; i < count; i++) {
            assertThat(store.get(ward(i)).seating().seats())
                .containsEntry(ALICE, new Seating.Seat(i, i == count - 1));
            assertThat(store.hasChangedSince(time, ward(i))).isEqualTo(i >= count / 2);
          }
        });
  }

  /** The log is cut short by its copies, and records leave for the shelf and come back. */
  @Test
  void patchesGiveTheSameRecordsAfterEachRestart() throws IOException {
    Random dice = new Random(1);
    Map<ConversationId, Map<UserId, Seating.Seat>> expected = new HashMap<>();
    for (int start = 0; start < 12; start++) {
      boolean patched = start > 0;
      run(
          store -> {
            expected.forEach(
                (id, seats) -> assertThat(store.get(id).seating().seats()).isEqualTo(seats));
            store.useNewForms();
            if (patched) {
              store.allowPatches();
            }
            for (int step = 1; step <= 3000; step++) {
              HeldConversation held = store.get(ward(dice.nextInt(1 + dice.nextInt(200))));
              Seating.Seat seat = new Seating.Seat(dice.nextInt(1000), dice.nextBoolean());
              held.seating().seat(new UserId("user" + dice.nextInt(30)), seat, _ -> {});
              store.put(held);
              expected.put(held.conversation(), Map.copyOf(held.seating().seats()));
              if (step % 300 == 0) {
                store.cut().run();
              }
            }
          });
    }
  }

  @Test
  void aWitnessKnowsWhenAnotherHasFallenSilent() throws IOException {
    List<ListedWitness> both =
        Stream.of("w1", "w2")
            .map(it -> new ListedWitness(it, HostAndPort.fromParts(it, 1), ""))
            .toList();
    long[] nanos = {0};
    run(
        store -> {
          Standing standing = new Standing(store, new DirectoryState(), "w1", () -> nanos[0]);
          standing.follow(new Ownership(both, "w1"));
          standing.onFrame(standing.onOpen("w2", new UserId("w2")));
          standing.review();
          assertThat(standing.isCutOff()).isFalse();
          assertThat(standing.isCatchingUp()).isTrue();

          nanos[0] += Duration.ofSeconds(4).toNanos();
          standing.review();
          assertThat(standing.isCutOff()).isTrue();
          assertThat(standing.isCatchingUp()).isFalse();
        });
  }

  @Test
  void theIndexOfRecentChangesListsWhatTheDiskWould() throws IOException {
    Random dice = new Random(1);
    run(
        store -> {
          int indexed = 0;
          for (int step = 0; step < 3000; step++) {
            UserId user = new UserId("user" + dice.nextInt(20));
            HeldConversation held = store.get(ward(dice.nextInt(200)));
            held.seating()
                .seat(
                    user, Seating.Seat.UNPROVED, it -> store.putFollower(it, held.conversation()));
            store.put(held);
            switch (dice.nextInt(100)) {
              case 0 -> store.recent().dropIndex();
              case 1, 2, 3, 4, 5 -> store.cut().run();
              case 6, 7, 8, 9, 10, 11 -> store.recent().indexSome();
              default -> {}
            }

            UserId asker = new UserId("user" + dice.nextInt(20));
            long since = Math.max(0, store.bookmarks().nextTime() - dice.nextInt(1, 10));
            assertThat(store.changedFor(asker, since, 200, _ -> true))
                .containsExactlyInAnyOrderElementsOf(
                    store.conversationsOf(asker, 200, id -> store.hasChangedSince(since, id)));
            indexed += store.recent().of(asker, since).isPresent() ? 1 : 0;
          }
          assertThat(indexed).isBetween(1000, 2900);
        });
  }

  @Test
  void whatAReturningWitnessMissedIsWhatHadChangedWhenItReturnedOrElseUnknown() throws IOException {
    Random dice = new Random(2);
    run(
        store -> {
          List<ConversationId> wards = IntStream.range(0, 200).mapToObj(it -> ward(it)).toList();
          int known = 0;
          for (int step = 0; step < 2000; step++) {
            switch (dice.nextInt(10)) {
              case 0 -> store.cut().run();
              case 1, 2 -> store.noteNewFact(ward(dice.nextInt(200)));
              default -> store.put(store.get(ward(dice.nextInt(200))));
            }
            long since = Math.max(0, store.bookmarks().nextTime() - dice.nextInt(1, 100));
            List<ConversationId> changed =
                wards.stream()
                    .filter(
                        it ->
                            store.hasChangedSince(since, it)
                                || store.haveFactsChangedSince(since, it))
                    .toList();

            Optional<Iterator<ConversationId>> missed = store.recent().since(since);
            store.put(store.get(ward(dice.nextInt(200))));

            if (missed.isPresent()) {
              known++;
              assertThat(missed.get()).toIterable().containsExactlyInAnyOrderElementsOf(changed);
            }
          }
          assertThat(known).isBetween(50, 1950);
        });
  }

  @Test
  void oneFoundingHashOnTwoShardsMakesTwoConversations() throws IOException {
    run(
        store -> {
          seat(store, ward(1), new Seating.Seat(0, false));
          assertThat(store.get(new ConversationId(1, ward(1).founding())).seating().seats())
              .isEmpty();
        });
  }

  private static HeldConversation seat(
      ConversationStore store, ConversationId conversation, Seating.Seat seat) {
    HeldConversation held = store.get(conversation);
    held.seating().seat(ALICE, seat, _ -> {});
    store.put(held);
    store.cut().run();
    return held;
  }

  /** From one start to the next. */
  private void run(Consumer<ConversationStore> process) throws IOException {
    try (Database database = new RocksDatabase(folder, WitnessTuning.LAYOUT);
        ConversationStore store =
            new ConversationStore(
                database, new DiskFolder(folder), TABLE_BYTES, new SecureRandom())) {
      process.accept(store);
    }
  }

  private void unpackFirstRelease() throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/fixtures/0.1.0.zip"));
        Stream<Path> files = Files.list(zip.getPath("/"))) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve(file.getFileName().toString()));
      }
    }
  }

  private static ConversationId ward(int number) {
    return new ConversationId(0, new Hash(number, 0, 0, 0));
  }
}

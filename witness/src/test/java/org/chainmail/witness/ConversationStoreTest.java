package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.RocksDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConversationStoreTest {
  private static final UserId ALICE = new UserId("alice");

  @TempDir Path folder;

  /** The fixture has one conversation in a table file and one in the log. */
  @Test
  void whatTheFirstReleaseStoredIsStillListed() throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/fixtures/0.1.0.zip"));
        Stream<Path> files = Files.list(zip.getPath("/"))) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve(file.getFileName().toString()));
      }
    }
    for (int start = 0; start < 2; start++) {
      try (ConversationStore store =
          new ConversationStore(
              new RocksDatabase(folder, WitnessTuning.LAYOUT), new SecureRandom())) {
        assertThat(store.conversationsOf(ALICE, 10, _ -> true)).containsExactly(ward(1), ward(2));
        assertThat(store.conversationsOf(new UserId("al"), 10, _ -> true)).containsExactly(ward(1));
        assertThat(
                store.conversationsOf(
                    new UserId("someone.with.a.long.name@larkspur"), 10, _ -> true))
            .containsExactly(ward(2));
        assertThat(store.get(ward(1)).notice().getIndex()).isEqualTo(10);
        assertThat(store.get(ward(2)).notice().getIndex()).isEqualTo(20);
      }
    }
  }

  @Test
  void aListingJoinsWhatIsOnDiskAndInMemoryUpToItsLimit() throws IOException {
    List<ConversationId> all =
        IntStream.range(0, 1000).mapToObj(ConversationStoreTest::ward).toList();
    try (ConversationStore store =
        new ConversationStore(
            new RocksDatabase(folder, WitnessTuning.LAYOUT), new SecureRandom())) {
      IntStream.range(0, 500).forEach(i -> store.putFollower(ALICE, ward(2 * i)));
      store.commit();
    }
    try (ConversationStore store =
        new ConversationStore(
            new RocksDatabase(folder, WitnessTuning.LAYOUT), new SecureRandom())) {
      IntStream.range(0, 500).forEach(i -> store.putFollower(ALICE, ward(2 * i + 1)));
      store.putFollower(new UserId("bob"), ward(1000));
      store.commit();

      assertThat(store.conversationsOf(ALICE, 2000, _ -> true)).isEqualTo(all);
      assertThat(store.conversationsOf(ALICE, 7, _ -> true)).isEqualTo(all.subList(0, 7));
      assertThat(store.conversationsOf(new UserId("carol"), 7, _ -> true)).isEmpty();
    }
  }

  @Test
  void aSeatThatChangesAfterItWasStoredIsStoredAndToldAnew() throws IOException {
    try (ConversationStore store =
        new ConversationStore(
            new RocksDatabase(folder, WitnessTuning.LAYOUT), new SecureRandom())) {
      HeldConversation held = store.get(ward(1));
      held.seating().seat(ALICE, new Seating.Seat(0, false), _ -> {});
      store.put(held);
      store.commit();
      assertThat(held.seating().audience()).containsExactly(Subscribers.keyOf(ALICE));

      held.seating().seat(ALICE, new Seating.Seat(5, true), _ -> {});
      store.put(held);
      store.commit();
      assertThat(held.seating().audience()).isEmpty();
    }
    try (ConversationStore store =
        new ConversationStore(
            new RocksDatabase(folder, WitnessTuning.LAYOUT), new SecureRandom())) {
      assertThat(store.get(ward(1)).seating().isRemoved(ALICE)).isTrue();
    }
  }

  private static ConversationId ward(int number) {
    return new ConversationId(0, new Hash(number, 0, 0, 0));
  }
}

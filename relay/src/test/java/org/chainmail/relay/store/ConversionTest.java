package org.chainmail.relay.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Database;
import org.chainmail.storage.Databases;
import org.chainmail.storage.Folder;
import org.chainmail.storage.StorageException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fixture holds entries of both earlier formats, and what release 0.2.0 served from them. */
class ConversionTest {
  private static final Tuning TUNING = new Tuning(64 << 20);
  private static final Set<String> WRITES =
      Set.of("create", "append", "sync", "syncNames", "write", "deleteAll", "rewriteFamily");

  @TempDir Path fixture;
  @TempDir Path folder;
  private int writesLeft;

  @BeforeEach
  void unzip() throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/fixtures/format-2.zip"));
        Stream<Path> files = Files.walk(zip.getPath("/"))) {
      Files.createDirectory(fixture.resolve("db"));
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, fixture.resolve(file.toString().substring(1)));
      }
    }
    Files.createDirectory(folder.resolve("db"));
    ChainStore.restore(fixture.resolve("db"), folder, TUNING);
  }

  @Test
  void aConvertedStoreServesTheSameAndAppliesTheOldLog() throws IOException {
    try (ChainStore store = new ChainStore(0, folder, TUNING)) {
      assertThat(served(store)).isEqualTo(Files.readAllLines(fixture.resolve("served-1")));
      ByteBuffer command = ByteBuffer.wrap(Files.readAllBytes(fixture.resolve("command")));
      long next = store.appliedPosition() + 1;
      Transaction.apply(store, next, List.of(ParsedCommand.parse(command)), _ -> false);
      Eraser.eraseOrdered(store);
      new Rewriter(0, () -> Long.MAX_VALUE, () -> 0).step(store);
    }
    try (ChainStore store = new ChainStore(0, folder, TUNING)) {
      assertThat(served(store)).isEqualTo(Files.readAllLines(fixture.resolve("served-2")));
    }
    // One conversation of five had ordered it erased, and two held it in format 1 as well.
    assertThat(copiesOnDisk("old result 15")).isEqualTo(4 + 2);
  }

  @Test
  void aFailureAtAnyWriteLosesNothingAndLeavesNoSecondCopy() throws IOException {
    Tuning failing = new Tuning(failing(Databases.class, TUNING.databases));
    int failures = 0;
    for (boolean failed = true; failed; failures++) {
      ChainStore.restore(fixture.resolve("db"), folder, TUNING);
      writesLeft = failures;
      try (ChainStore _ = new ChainStore(0, folder, failing)) {
        failed = false;
      } catch (IOException | IllegalStateException e) {
        assertThat(e).hasMessageContaining("the disk has failed");
      }
      try (ChainStore store = new ChainStore(0, folder, TUNING)) {
        assertThat(served(store)).isEqualTo(Files.readAllLines(fixture.resolve("served-1")));
      }
      assertThat(copiesOnDisk("new result under a new key")).isOne();
    }
    assertThat(failures).isGreaterThan(20);
  }

  /** An IOException would have the replica emptied, and converted again onto the same full disk. */
  @Test
  void aFullDiskIsNotTakenForDamage() {
    writesLeft = 5;
    Tuning failing = new Tuning(failing(Databases.class, TUNING.databases));
    assertThatThrownBy(() -> new ChainStore(0, folder, failing))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("needs as much free space");
  }

  private <T> T failing(Class<T> type, Object real) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (WRITES.contains(method.getName()) && writesLeft-- <= 0) {
                throw new StorageException(StorageException.Cause.DISK, "the disk has failed");
              }
              try {
                Object result = method.invoke(real, arguments);
                Class<?> kind = method.getReturnType();
                return Set.of(Database.class, Folder.class, Folder.File.class).contains(kind)
                    ? failing(kind, result)
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  /** As RecordFormat2 describes a store. */
  private static List<String> served(ChainStore store) {
    List<String> lines = new ArrayList<>();
    for (var membership : store.conversationsOf(new UserId("nurse1"), Hash.ZERO, 9)) {
      ConversationId id = membership.conversation();
      ChainState state = store.chain(id).state();
      Encoder all = new Encoder().raw(state.encode());
      for (long index = 0; index <= state.head().index(); index++) {
        all.raw(store.entries(id).served(state, index).toByteArray()).u64(store.age(id, index));
        Statement statement = store.statement(state, index);
        all.hash(statement.root()).hash(statement.checkpoint());
      }
      lines.add(store.summary(id) + " " + Hash.digest(all.toBytes()));
    }
    return lines;
  }

  private int copiesOnDisk(String text) throws IOException {
    int copies = 0;
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        copies += Files.readString(file, StandardCharsets.ISO_8859_1).split(text, -1).length - 1;
      }
    }
    return copies;
  }
}

package org.chainmail.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.machine.ShardMachine;

/**
 * A machine that remembers each command as text, less any padding. Like the relay's, it is durable
 * only at snapshots.
 */
final class ListMachine implements ShardMachine {
  static final String FILE = "commands";

  private final Path folder;
  private final Replica replica;
  private final NavigableMap<Long, String> commands = new ConcurrentSkipListMap<>();
  private volatile long leaderTerm;
  volatile Runnable beforeApplying = () -> {};
  volatile Runnable beforeLoading = () -> {};

  ListMachine(Path folder, Replica replica) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.replica = replica;
    if (Files.exists(folder.resolve(FILE))) {
      loadSnapshot(folder);
    }
  }

  Replica replica() {
    return replica;
  }

  boolean leads() {
    return leaderTerm != 0;
  }

  CompletableFuture<Void> propose(String command) {
    return replica.propose(leaderTerm, command.getBytes(UTF_8));
  }

  List<String> commands() {
    return List.copyOf(commands.values());
  }

  @Override
  public long appliedPosition() {
    return commands.isEmpty() ? 0 : commands.lastKey();
  }

  @Override
  public void apply(long position, ByteBuffer command) {
    beforeApplying.run();
    if (position <= appliedPosition()) {
      throw new IllegalStateException("position " + position + " was already applied");
    }
    commands.put(position, UTF_8.decode(command).toString().stripTrailing());
  }

  @Override
  public List<ByteString> lastingChangesOf(ByteBuffer command) {
    ByteString bytes = ByteString.copyFrom(command);
    return bytes.startsWith(ByteString.copyFromUtf8("remove ")) ? List.of(bytes) : List.of();
  }

  @Override
  public void saveSnapshot(Path newFolder) throws IOException {
    List<String> lines =
        commands.entrySet().stream().map(entry -> entry.getKey() + " " + entry.getValue()).toList();
    Files.write(Files.createDirectory(newFolder).resolve(FILE), lines);
    Files.write(folder.resolve(FILE), lines);
  }

  @Override
  public void loadSnapshot(Path snapshot) throws IOException {
    beforeLoading.run();
    commands.clear();
    for (String line : Files.readAllLines(snapshot.resolve(FILE))) {
      int space = line.indexOf(' ');
      commands.put(Long.parseLong(line.substring(0, space)), line.substring(space + 1));
    }
  }

  @Override
  public void onLeaderStart(long term) {
    leaderTerm = term;
  }

  @Override
  public void onLeaderStop() {
    leaderTerm = 0;
  }

  @Override
  public void close() {
    leaderTerm = 0;
  }
}

package org.chainmail.consensus.machine;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.chainmail.consensus.storage.DamageException;

/**
 * The deterministic state that a shard replicates. Its methods are called one at a time, but for
 * {@link #saveSnapshot}. Any exception means that the disk or the state cannot be trusted, and the
 * replica stops.
 */
public interface ShardMachine extends AutoCloseable {
  /**
   * The log position of the last command that this state holds, or 0. The state need not be synced
   * between snapshots, so this may fall back after a crash, but never below the last snapshot.
   */
  long appliedPosition();

  /**
   * Applies a committed command. Positions rise past {@link #appliedPosition}, with gaps. Commands
   * that a leader has adopted from the witnesses come as one, joined end to end.
   */
  void apply(long position, ByteBuffer command) throws IOException;

  /**
   * What an applied command did that no restore may undo, for the witnesses to store before anyone
   * is shown it.
   */
  default List<ByteString> lastingChangesOf(ByteBuffer command) throws IOException {
    return List.of();
  }

  /**
   * Makes the state durable, and creates a folder of files that will never change. Runs while
   * commands are being applied, and must capture at least those applied before the call.
   */
  void saveSnapshot(Path newFolder) throws IOException;

  /**
   * Checks that a snapshot holds the commands through a position, and the named files by the
   * checksums that they were written with. Any thread may call it.
   *
   * @throws DamageException if not
   */
  default void checkSnapshot(Path folder, long position, Set<String> files) throws IOException {}

  /** Replaces the state with a snapshot that is ahead of it. Leaves the folder as it is. */
  void loadSnapshot(Path folder) throws IOException;

  /** This replica leads, and has applied every command of earlier terms. */
  void onLeaderStart(long term);

  /** Commands proposed so far may or may not commit. */
  void onLeaderStop();

  @Override
  void close();

  /** Opens the state of each replica that is placed on this node. */
  interface Factory {
    /**
     * Opens or creates a state in a folder of its own.
     *
     * @throws IOException if the folder is damaged, and the replica must start again as empty
     */
    ShardMachine open(int shard, Path folder, Replica replica) throws IOException;
  }
}

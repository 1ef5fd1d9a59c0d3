package org.chainmail.relay.shard;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.relay.store.ParsedCommand;

/**
 * Committed commands that a follower has yet to apply. Nobody reads from a follower, and applying
 * many commands at once costs far less than applying each as it comes. The log holds them, so a
 * crash loses nothing. Thread-safe.
 */
final class UnappliedCommands {
  /** A new leader applies its backlog before it serves, so this adds to a failover. */
  private static final long OLDEST_NANOS = 150_000_000;

  private static final long MOST_BYTES = 1 << 20;

  private final List<ParsedCommand> commands = new ArrayList<>();
  private long bytes;
  private long startedNanos;
  private volatile long position;

  interface Applier {
    void apply(long lastPosition, List<ParsedCommand> commands);
  }

  /** Of the last command, whether it is applied or still here. */
  long position() {
    return position;
  }

  /** Forgets its commands, because the store has been replaced. */
  synchronized void restartAt(long storePosition) {
    commands.clear();
    bytes = 0;
    position = storePosition;
  }

  synchronized void add(
      long commandPosition, ParsedCommand command, int commandBytes, long nowNanos) {
    if (commands.isEmpty()) {
      startedNanos = nowNanos;
    }
    commands.add(command);
    bytes += commandBytes;
    position = commandPosition;
  }

  synchronized boolean isDue(long nowNanos) {
    return bytes >= MOST_BYTES || nowNanos - startedNanos >= OLDEST_NANOS;
  }

  /** Keeps the commands if the applier throws, so that none is ever skipped. */
  synchronized void drain(Applier applier) {
    if (!commands.isEmpty()) {
      applier.apply(position, commands);
      restartAt(position);
    }
  }
}

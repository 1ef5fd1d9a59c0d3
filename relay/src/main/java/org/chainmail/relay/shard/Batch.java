package org.chainmail.relay.shard;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.Replica;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Operation;
import org.chainmail.wire.relay.Append;

/** The operations that will be proposed as one command. */
final class Batch {
  private final Command.Builder command = Command.newBuilder();
  private final CompletableFuture<Void> applied = new CompletableFuture<>();
  private final Map<PendingChain, Long> lastIndexes = new LinkedHashMap<>();
  private long bytes;
  private boolean awaited;
  private boolean hurried;

  void add(Operation operation) {
    command.addOperations(operation);
    bytes += operation.getSerializedSize();
  }

  void add(PendingChain chain, Append run) {
    add(Operation.newBuilder().setAppend(run).build());
    lastIndexes.put(chain, chain.state().head().index());
    hurried |= Sequencer.isWide(chain.state());
  }

  boolean isHurried() {
    return hurried;
  }

  /** Completes once this and every earlier batch is applied, by a leader that a majority backs. */
  CompletableFuture<Void> await() {
    awaited = true;
    return applied;
  }

  boolean isEmpty() {
    return bytes == 0 && !awaited;
  }

  long bytes() {
    return bytes;
  }

  Map<PendingChain, Long> lastIndexes() {
    return lastIndexes;
  }

  /** A command that commits proves leadership too, so reads on a busy shard need no round. */
  CompletableFuture<Void> submit(Replica replica, long term, CompletableFuture<Void> earlier) {
    CompletableFuture<Void> done =
        bytes == 0
            ? CompletableFuture.allOf(earlier, replica.readBarrier())
            : replica.propose(term, command.build().toByteArray());
    return done.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            applied.complete(null);
          } else {
            applied.completeExceptionally(failure);
          }
        });
  }
}

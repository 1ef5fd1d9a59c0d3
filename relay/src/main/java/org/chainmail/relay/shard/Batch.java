package org.chainmail.relay.shard;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Limits;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.CommandWriter;
import org.chainmail.relay.store.JudgedRun;
import org.chainmail.relay.store.ParsedCommand;
import org.chainmail.relay.trace.TraceKeys;

/** The operations that will be proposed as one command. */
final class Batch {
  /** A command as its leader made it, and as the log will give it back. */
  record Proposal(ByteBuffer encoded, ParsedCommand parsed) {}

  private final CommandWriter command = new CommandWriter();
  private final CompletableFuture<Void> applied = new CompletableFuture<>();
  private final Map<PendingChain, Long> lastIndexes = new LinkedHashMap<>();
  private final List<ByteString> entries = new ArrayList<>();
  private boolean awaited;
  private int runs;
  private int members;

  void startAt(Level level) {
    command.startAt(level);
  }

  void add(Operation operation) {
    command.add(operation);
  }

  void add(PendingChain chain, JudgedRun run, ChainStore store) {
    command.add(run, store);
    runs++;
    entries.addAll(run.frame().getEntriesList());
    members += Math.min(chain.state().access().members().size(), Limits.HURRIED_MEMBERS);
    lastIndexes.put(chain, chain.state().head().index());
  }

  /** Completes once this and every earlier batch is applied, by a leader that a majority backs. */
  CompletableFuture<Void> await() {
    awaited = true;
    return applied;
  }

  boolean isEmpty() {
    return bytes() == 0 && !awaited;
  }

  long[] traceKeys() {
    return TraceKeys.of(entries);
  }

  int runs() {
    return runs;
  }

  /** Of each run's conversation, but a large one counts for few, since it does not wait. */
  int members() {
    return members;
  }

  long bytes() {
    return command.bytes();
  }

  Map<PendingChain, Long> lastIndexes() {
    return lastIndexes;
  }

  /** A command that commits proves leadership too, so reads on a busy shard need no round. */
  CompletableFuture<Void> submit(
      Replica replica, long term, CompletableFuture<Void> earlier, Queue<Proposal> underWay) {
    CompletableFuture<Void> done;
    if (bytes() == 0) {
      done = CompletableFuture.allOf(earlier, replica.readBarrier());
    } else {
      ParsedCommand built = command.finish();
      byte[] encoded = built.command().toByteArray();
      Proposal proposal = new Proposal(ByteBuffer.wrap(encoded), built);
      underWay.add(proposal);
      done = replica.propose(term, encoded).whenComplete((_, _) -> underWay.remove(proposal));
    }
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

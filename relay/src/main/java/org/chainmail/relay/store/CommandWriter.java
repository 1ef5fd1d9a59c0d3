package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.chainmail.protocol.Level;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Operation;
import org.jspecify.annotations.Nullable;

/** Puts a leader's operations together as one command. For one thread. */
public final class CommandWriter {
  private final Command.Builder command = Command.newBuilder();
  private final IdentityHashMap<Operation, List<JudgedRun>> judged = new IdentityHashMap<>(4);

  /** The runs since the last operation of another kind. */
  private List<JudgedRun> packedRuns = new ArrayList<>();

  private @Nullable StoredCertificates certificates;
  private long bytes;

  /** The whole command is then applied at this level. */
  public void startAt(Level level) {
    command.addOperations(0, Operation.newBuilder().setLevel(level.number()));
  }

  public void add(Operation operation) {
    endPackedRuns();
    command.addOperations(operation);
    bytes += operation.getSerializedSize();
  }

  public void add(JudgedRun run, ChainStore store) {
    if (run.isPlain() && run.frame().getWrapsCount() + run.frame().getChunksCount() == 0) {
      certificates = store.certificates();
      packedRuns.add(run);
      bytes += PackedRun.mostBytes(run);
    } else {
      Operation operation = Operation.newBuilder().setAppend(run.frame()).build();
      add(operation);
      judged.put(operation, List.of(run));
    }
  }

  /** About the command's size, and 0 only if it is empty. */
  public long bytes() {
    return bytes;
  }

  public ParsedCommand finish() {
    endPackedRuns();
    return new ParsedCommand(command.build(), judged);
  }

  private void endPackedRuns() {
    if (certificates != null && !packedRuns.isEmpty()) {
      ByteString runs = UnsafeByteOperations.unsafeWrap(PackedRun.pack(packedRuns, certificates));
      Operation operation = Operation.newBuilder().setPackedRuns(runs).build();
      command.addOperations(operation);
      judged.put(operation, packedRuns);
      packedRuns = new ArrayList<>();
    }
  }
}

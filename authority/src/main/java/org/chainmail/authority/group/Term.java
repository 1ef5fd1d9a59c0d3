package org.chainmail.authority.group;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.chainmail.authority.hosts.Minute;
import org.chainmail.authority.hosts.NoteEdit;
import org.chainmail.authority.notes.MemoryNotebook;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.notes.Notes;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;

/**
 * One unbroken spell in which this host leads. Whatever is written while one command is being
 * committed goes into the next, so a round trip between sites serves any number of requests.
 */
final class Term implements Scribe {
  static final int COMMAND_BYTES = 1 << 20;

  /** A part of a command, or somebody who waits for all before. */
  private record Item(Minute part, CompletableFuture<Void> safe) {}

  private final Replica replica;
  private final long number;
  private final Queue<Item> queue = new ArrayDeque<>();
  private final Set<Runnable> atTheEnd = ConcurrentHashMap.newKeySet();
  private volatile Notebook notebook = new MemoryNotebook();
  private volatile boolean ended;

  Term(Replica replica, long number) {
    this.replica = replica;
    this.number = number;
  }

  void startFrom(List<NoteEdit> committed) {
    notebook =
        new MemoryNotebook(
            committed, edit -> add(List.of(Minute.newBuilder().addNotes(edit).build())));
  }

  @Override
  public Notes notes(String kind) throws IOException {
    return notebook.notes(kind);
  }

  @Override
  public void write(List<byte[]> records) throws Disconnect {
    add(Lists.transform(records, it -> Minute.newBuilder().addRecords(Protos.bytes(it)).build()));
  }

  @Override
  public void onceSafe(Runnable task) {
    var _ = whenSafe().thenRun(task);
  }

  @Override
  public void awaitSafe() throws Disconnect, InterruptedException {
    await(whenSafe());
  }

  /** Commits what is written, until that fails or the term ends. */
  void run() throws Disconnect, InterruptedException {
    while (true) {
      List<Item> batch = nextBatch();
      Minute.Builder command = Minute.newBuilder();
      batch.forEach(item -> command.mergeFrom(item.part));
      if (command.getRecordsCount() + command.getNotesCount() == 0) {
        await(replica.readBarrier());
      } else {
        commit(command.setAtMs(System.currentTimeMillis()).build());
      }
      batch.forEach(item -> item.safe.complete(null));
    }
  }

  /** Returns once this host has applied it, and so all that any earlier term proposed. */
  void commit(Minute command) throws Disconnect, InterruptedException {
    await(propose(command.toByteArray()));
  }

  /** Gives up as soon as the term ends. */
  <T> T await(CompletableFuture<T> result) throws Disconnect, InterruptedException {
    Runnable giveUp = () -> result.completeExceptionally(deposed());
    atTheEnd.add(giveUp);
    try {
      requireOpen();
      return result.get();
    } catch (ExecutionException e) {
      throw Peers.unavailable(Peers.describe(e));
    } finally {
      atTheEnd.remove(giveUp);
    }
  }

  synchronized void end() {
    ended = true;
    atTheEnd.forEach(Runnable::run);
    notifyAll();
  }

  /** Under the lock, because a handover that fails starts another term with the same number. */
  private synchronized CompletableFuture<Void> propose(byte[] command) throws Disconnect {
    requireOpen();
    return replica.propose(number, command);
  }

  private synchronized void add(List<Minute> parts) throws Disconnect {
    requireOpen();
    parts.forEach(part -> queue.add(new Item(part, new CompletableFuture<>())));
    notifyAll();
  }

  private synchronized CompletableFuture<Void> whenSafe() {
    Item item = new Item(Minute.getDefaultInstance(), new CompletableFuture<>());
    queue.add(item);
    notifyAll();
    return item.safe;
  }

  private synchronized List<Item> nextBatch() throws Disconnect, InterruptedException {
    while (queue.isEmpty() && !ended) {
      wait();
    }
    requireOpen();
    List<Item> batch = new ArrayList<>();
    for (int bytes = 0; bytes < COMMAND_BYTES && !queue.isEmpty(); ) {
      batch.add(queue.remove());
      bytes += batch.getLast().part.getSerializedSize();
    }
    return batch;
  }

  void requireOpen() throws Disconnect {
    if (ended) {
      throw deposed();
    }
  }

  private static Disconnect deposed() {
    return Peers.unavailable("this host no longer leads the authority");
  }
}

package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.chainmail.consensus.link.RefusedException;
import org.chainmail.consensus.peer.FetchChunk;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.PeerReply;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.Snapshot;
import org.chainmail.consensus.storage.SnapshotStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pulls a snapshot from the leader as fast as its {@link FetchWindow} allows. */
final class SnapshotDownload extends SnapshotCopier implements SnapshotStore.Source {
  private static final Duration AWAIT_ROOM = Duration.ofSeconds(2);
  private static final Logger log = LoggerFactory.getLogger(SnapshotDownload.class);

  private final ReplicaContext context;
  private final String leader;
  private final long index;
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile boolean cancelled;
  private final FetchWindow window = new FetchWindow();
  private final Map<Thread, CompletableFuture<PeerReply>> fetching = new ConcurrentHashMap<>();

  SnapshotDownload(ReplicaContext context, String leader, long index) {
    this.context = context;
    this.leader = leader;
    this.index = index;
  }

  @Override
  public void start() {
    context
        .services()
        .workers()
        .execute(
            () -> {
              setError(RaftError.EINTERNAL, "the download did not finish");
              context.attempt(this::download);
              ended.countDown();
            });
  }

  private void download() throws IOException {
    log.info("{} is fetching snapshot {} from {}", context, index, leader);
    try {
      context
          .store()
          .snapshots()
          .download(Manifest.parseFrom(readChunk("", 0)), this, context.snapshotCheck());
      log.info("{} has fetched and checked snapshot {}", context, index);
      context.services().meters().counter("chainmail.snapshots.fetched").increment();
      reset();
    } catch (NoRoomException e) {
      context.store().snapshots().dropDownload();
      if (mayMakeRoom()) {
        throw e;
      }
      log.warn("{} cannot catch up until space is freed: {}", context, e.getMessage());
      Uninterruptibles.sleepUninterruptibly(AWAIT_ROOM);
    } catch (CompletionException | CancellationException | RefusedException e) {
      log.info("{} could not fetch snapshot {}: {}", context, index, RefusedException.reason(e));
    }
  }

  /** Whether it has older files, and a majority without it holds all that they do. */
  private boolean mayMakeRoom() {
    List<String> voters = context.placement().getVotersList();
    long others =
        voters.stream()
            .filter(node -> !node.equals(context.self()))
            .filter(node -> context.services().reports().serves(node, context.group()))
            .count();
    return others >= Groups.majority(voters.size())
        && (context.store().last().getIndex() > 0
            || (context.store().hasQuarantine() && !context.isClosed()));
  }

  /** It may use half of the floor, or a shard that has reached the floor could not be refilled. */
  @Override
  public void requireRoom(long bytes) {
    long free = context.services().freeBytes().getAsLong();
    if (free - bytes < context.services().floorBytes().getAsLong() / 2) {
      throw new NoRoomException(bytes, free);
    }
  }

  @Override
  public ByteString readChunk(String name, long offset) {
    requireRoom(Snapshot.CHUNK_BYTES); // Other replicas may be downloading too.
    FetchChunk.Builder chunk =
        FetchChunk.newBuilder().setSnapshot(index).setFile(name).setOffset(offset);
    window.enter();
    try {
      long startNanos = System.nanoTime();
      ByteString data = fetch(chunk);
      if (data.size() == Snapshot.CHUNK_BYTES) {
        LockSupport.parkNanos(window.onFetched(System.nanoTime() - startNanos));
      }
      return data;
    } finally {
      window.leave();
    }
  }

  private ByteString fetch(FetchChunk.Builder chunk) {
    CompletableFuture<PeerReply> reply =
        context.services().links().call(leader, context.newRequest().setFetch(chunk).build());
    fetching.put(Thread.currentThread(), reply);
    try {
      if (cancelled) {
        throw new CancellationException();
      }
      return reply.join().getData();
    } finally {
      var _ = fetching.remove(Thread.currentThread());
    }
  }

  @Override
  public int filesAtOnce() {
    return FetchWindow.MOST;
  }

  @Override
  public RuntimeException onDamage(String problem) {
    context.services().links().tell(leader, context.newRequest().setVerifySnapshot(index).build());
    return new RefusedException(problem);
  }

  @Override
  public void cancel() {
    cancelled = true;
    fetching.values().forEach(reply -> reply.cancel(false));
  }

  @Override
  public void join() throws InterruptedException {
    ended.await();
  }

  @Override
  public @Nullable SnapshotReader getReader() {
    return isOk() ? new SnapshotAdapter(context).open() : null;
  }

  @Override
  public void close() {
    cancel();
  }
}

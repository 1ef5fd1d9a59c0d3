package org.chainmail.witness;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.chainmail.frames.LastHeadsFrames;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.heads.Throttle;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Errands;
import org.chainmail.wire.witness.LastHeads;

/**
 * Runs the owner on a thread of its own, which reads the other processes' links itself. It goes on
 * with the next batch while another thread commits the last.
 */
final class OwnerThread {
  /** While busy. Each batch costs a sync, and a write to every link. */
  private static final Duration BATCHING = Duration.ofMillis(80);

  private static final Duration WATCHING = Duration.ofMillis(100);

  /** Then a link is not read until the disk has caught up, which in turn slows its devices. */
  private static final int LINK_BYTES_PER_BATCH = 2 << 20;

  private final WitnessConfig config;
  private final PartitionOwner owner;
  private final EventLoop loop;
  private final Executor disk;
  private final CompletableFuture<RuntimeException> failure;
  private final Throttle batches;
  private final Map<Connection, Integer> bytesInBatch = new LinkedHashMap<>();
  private boolean committing;
  private boolean unsaved;
  private int links;

  /** A failure of the store, or a bug, completes {@code failure}, and then nothing more is done. */
  OwnerThread(
      WitnessConfig config,
      PartitionOwner owner,
      EventLoop loop,
      Executor disk,
      CompletableFuture<RuntimeException> failure) {
    this.config = config;
    this.owner = owner;
    this.loop = loop;
    this.disk = disk;
    this.failure = failure;
    this.batches = new Throttle(loop, BATCHING, guarded(this::endBatch));
  }

  /** So that a revocation is dated at once, even if no device is there. */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the loop.
  void watchRevocations() {
    loop.scheduleAtFixedRate(
        guarded(() -> saveIf(owner.datings.review())),
        0,
        WATCHING.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  /** On any thread. Serves a relay node, and passes its other frames on. */
  FrameHandler serveNode(Connection connection, UserId node, FrameHandler others) {
    return new FrameHandler() {
      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        Optional<LastHeads> heads = LastHeadsFrames.decode(ByteBufUtil.getBytes(frame));
        if (heads.isPresent()) {
          guarded(() -> loop.execute(() -> takeHeads(connection, node, heads.get()))).run();
        } else {
          others.onFrame(frame);
        }
      }

      @Override
      public void onClose(Disconnect why) {
        guarded(() -> loop.execute(() -> owner.datings.onClose(connection))).run();
        others.onClose(why);
      }
    };
  }

  /** A node's nonsense costs it the connection, and must not stop the witness. */
  private void takeHeads(Connection connection, UserId node, LastHeads heads) {
    try {
      saveIf(owner.datings.onHeads(connection, node, heads));
    } catch (StorageException e) {
      failure.complete(e);
    } catch (MalformedException | InvalidProtocolBufferException e) {
      connection.close(new Disconnect(Disconnect.Reason.MALFORMED, "its heads are malformed"));
    }
  }

  private void saveIf(boolean written) {
    if (written) {
      unsaved = true;
      batches.request();
    }
  }

  /** On that thread. Serves another witness process, or this one's own devices. */
  FrameHandler serve(Connection connection) {
    SubscriberLink link = new SubscriberLink(++links, connection);
    owner.onOpen(link);
    return new FrameHandler() {
      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        Errands errands = Errands.parseFrom(Protos.inPlace(ByteBufUtil.getBytes(frame)));
        requireOwnPartition(errands);
        if (errands.getErrandsCount() > 0) {
          int bytes = bytesInBatch.merge(connection, frame.readableBytes(), Integer::sum);
          connection.channel().config().setAutoRead(bytes < LINK_BYTES_PER_BATCH);
          guarded(() -> owner.handle(link, errands.getErrandsList())).run();
          batches.request();
        }
      }

      @Override
      public void onClose(Disconnect why) {
        owner.onClose(link);
      }
    };
  }

  private void requireOwnPartition(Errands errands) throws Disconnect {
    if (errands.getPartition() != config.partition()
        || errands.getPartitions() != config.partitions()) {
      throw new Disconnect(
          Disconnect.Reason.MALFORMED,
          "this is partition %d of %d: list the witnesses in the same order everywhere"
              .formatted(config.partition(), config.partitions()));
    }
  }

  private void endBatch() {
    if (committing) {
      return;
    }
    bytesInBatch.keySet().forEach(link -> link.channel().config().setAutoRead(true));
    bytesInBatch.clear();
    unsaved = false;
    PartitionOwner.Batch batch = owner.cut();
    committing = true;
    disk.execute(
        guarded(
            () -> {
              batch.commit().run();
              loop.execute(guarded(() -> announce(batch)));
            }));
  }

  // The links are read during each commit, so the listings of a crowd of devices that connect do
  // not hold up the heads of those who are there.
  private void announce(PartitionOwner.Batch batch) {
    committing = false;
    batch.announcements().forEach(Runnable::run);
    if (owner.owesListing(SubscriberLink::hasRoom)) {
      endBatch();
    } else if (unsaved || !bytesInBatch.isEmpty() || owner.owesListing(_ -> true)) {
      batches.request();
    }
  }

  private Runnable guarded(Runnable task) {
    return () -> {
      try {
        if (!failure.isDone()) {
          task.run();
        }
      } catch (RejectedExecutionException e) {
        // The other thread has stopped, so the witness is already closing.
      } catch (RuntimeException e) {
        failure.complete(e);
      }
    };
  }
}

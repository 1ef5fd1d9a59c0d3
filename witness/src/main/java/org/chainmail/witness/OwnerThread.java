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
import java.util.function.Predicate;
import org.chainmail.frames.LastHeadsFrames;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.heads.Throttle;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Dispatches;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Errands;
import org.chainmail.wire.witness.FeedMark;
import org.chainmail.wire.witness.LastHeads;
import org.chainmail.wire.witness.Want;
import org.jspecify.annotations.Nullable;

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

  /** A feed carries what all of the other owner's links have brought, and cannot slow them. */
  private static final int FEED_BYTES_PER_BATCH = 8 * LINK_BYTES_PER_BATCH;

  private final PartitionOwner owner;
  private final EventLoop loop;
  private final Executor disk;
  private final CompletableFuture<RuntimeException> failure;
  private final Throttle batches;
  private final Map<Connection, Integer> bytesInBatch = new LinkedHashMap<>();
  private boolean committing;
  private boolean unsaved;
  private boolean pressed;
  private int links;

  /** A failure of the store, or a bug, completes {@code failure}, and then nothing more is done. */
  OwnerThread(
      PartitionOwner owner,
      EventLoop loop,
      Executor disk,
      CompletableFuture<RuntimeException> failure) {

    this.owner = owner;
    this.loop = loop;
    this.disk = disk;
    this.failure = failure;
    this.batches = new Throttle(loop, BATCHING, guarded(this::endBatch));
  }

  /** So that revocations are dated and the other witnesses fed, even if no device is there. */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the loop.
  void start() {
    loop.scheduleAtFixedRate(
        guarded(() -> saveIf(owner.review())), 0, WATCHING.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** On any thread. Serves a relay node, and passes its other frames on. */
  FrameHandler serveNode(Connection connection, UserId node, FrameHandler others) {
    return new FrameHandler() {
      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        Optional<LastHeads> heads = LastHeadsFrames.decode(frame.nioBuffer());
        if (heads.isPresent()) {
          guarded(() -> loop.execute(() -> takeHeads(connection, node, heads.get()))).run();
        } else {
          others.onFrame(frame);
        }
      }

      @Override
      public void onPing() {
        others.onPing();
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
  FrameHandler serve(Connection connection, UserId witness) {
    return new Served(connection, witness);
  }

  /** Its first frame says what a link is for. */
  private final class Served implements FrameHandler {
    private final Connection connection;
    private final UserId witness;
    private @Nullable SubscriberLink link;
    private Standing.@Nullable Source source;

    Served(Connection connection, UserId witness) {
      this.connection = connection;
      this.witness = witness;
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      Errands errands = Errands.parseFrom(Protos.inPlace(ByteBufUtil.getBytes(frame)));
      if (link == null && source == null) {
        open(errands);
      } else if (errands.getPartitions() != 0) {
        requireOwnPartition(errands);
      }
      if (link != null && errands.hasShare()) {
        owner.cover(link, Share.decode(errands.getShare()));
      }
      guarded(
              () -> {
                saveIf(owner.datings.review());
                take(errands);
              })
          .run();
      // A mark comes every second, and can wait for a commit that has another cause.
      if (errands.getErrandsList().stream().anyMatch(errand -> !errand.hasMark())) {
        int bytes = bytesInBatch.merge(connection, frame.readableBytes(), Integer::sum);
        int most = source == null ? LINK_BYTES_PER_BATCH : FEED_BYTES_PER_BATCH;
        connection.channel().config().setAutoRead(bytes < most);
        pressed |= errands.getErrandsList().stream().anyMatch(Errand::getPressing);
        requestBatch();
      }
    }

    private void open(Errands first) throws Disconnect {
      if (first.getFeeder().isEmpty()) {
        link =
            new SubscriberLink(
                ++links, connection, first.hasShare() ? _ -> false : solePartitionIn(first));
        owner.onOpen(link);
      } else {
        source = owner.standing.onOpen(first.getFeeder(), witness);
      }
    }

    private void take(Errands errands) {
      boolean isProbe = errands.getErrandsCount() == 0;
      if (source != null) {
        owner.standing.onFrame(source);
        if (isProbe) {
          connection.send(owner.standing.wantFrom(source));
        } else {
          owner.handleFed(source, errands.getErrandsList());
          acknowledge(errands.getErrandsList().getLast().getMark());
        }
      } else if (link != null && !isProbe) {
        owner.handle(link, errands.getErrandsList());
      } else if (errands.hasShare() && errands.getShare().isEmpty()) {
        connection.send(Dispatches.newBuilder().addDispatches(owner.readiness()).build());
      }
    }

    private void acknowledge(FeedMark mark) {
      if (mark.getAwaitsAnswer()) {
        connection.send(
            Want.newBuilder().setAcknowledges(true).setBookmark(mark.getBookmark()).build());
      }
    }

    @Override
    public void onClose(Disconnect why) {
      if (link != null) {
        owner.onClose(link);
      } else if (source != null) {
        owner.standing.onClose(source);
      }
    }
  }

  private Predicate<ConversationId> solePartitionIn(Errands errands) throws Disconnect {
    requireOwnPartition(errands);
    int partition = errands.getPartition();
    int partitions = errands.getPartitions();
    return conversation -> conversation.shard() % partitions == partition;
  }

  private void requireOwnPartition(Errands errands) throws Disconnect {
    Ownership ownership = owner.followOwnership();
    int count = ownership.witnesses().size();
    if (!ownership.isListed()) {
      throw new Disconnect(Disconnect.Reason.UNAVAILABLE, WitnessService.UNLISTED);
    }
    if (errands.getPartition() != ownership.position() || errands.getPartitions() != count) {
      throw new Disconnect(
          Disconnect.Reason.MALFORMED,
          "this is partition %d of %d: list the witnesses in the same order everywhere"
              .formatted(ownership.position(), count));
    }
  }

  private void requestBatch() {
    if (pressed) {
      batches.requestAtOnce();
    } else {
      batches.request();
    }
  }

  private void endBatch() {
    if (committing) {
      return;
    }
    bytesInBatch.keySet().forEach(link -> link.channel().config().setAutoRead(true));
    bytesInBatch.clear();
    unsaved = false;
    pressed = false;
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
    } else if (unsaved
        || !bytesInBatch.isEmpty()
        || owner.owesListing(_ -> true)
        || owner.isCopying()) {
      requestBatch();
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

package org.chainmail.witness;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.wire.heads.Throttle;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Errands;

/**
 * Runs the owner on a thread of its own, so that the disk never holds up a device's socket. That
 * thread reads the other processes' links itself, so an owner that is behind slows them down.
 */
final class OwnerThread {
  /** While busy. Each commit costs a sync, and a write to every link. */
  private static final Duration COMMIT_PERIOD = Duration.ofMillis(80);

  private final WitnessConfig config;
  private final PartitionOwner owner;
  private final EventLoop loop;
  private final CompletableFuture<RuntimeException> failure;
  private final Throttle publisher;
  private final Throttle lister;
  private int links;

  /** A failure of the store, or a bug, completes {@code failure}, and then nothing more is done. */
  OwnerThread(
      WitnessConfig config,
      PartitionOwner owner,
      EventLoop loop,
      CompletableFuture<RuntimeException> failure) {
    this.config = config;
    this.owner = owner;
    this.loop = loop;
    this.failure = failure;
    this.publisher = new Throttle(loop, COMMIT_PERIOD, () -> guarded(this::publish));
    this.lister = new Throttle(loop, COMMIT_PERIOD, () -> guarded(this::publish));
  }

  /** On that thread. Serves another witness process, or this one's own devices. */
  FrameHandler serve(Connection connection) {
    SubscriberLink link = new SubscriberLink(++links, connection);
    owner.onOpen(link);
    return new FrameHandler() {
      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        Errands errands = Errands.parseFrom(Protos.inPlace(ByteBufUtil.getBytes(frame)));
        if (errands.getPartition() != config.partition()
            || errands.getPartitions() != config.partitions()) {
          throw new Disconnect(
              Disconnect.Reason.MALFORMED,
              "this is partition %d of %d: list the witnesses in the same order everywhere"
                  .formatted(config.partition(), config.partitions()));
        }
        guarded(() -> owner.handle(link, errands.getErrandsList()));
        publisher.request();
      }

      @Override
      public void onClose(Disconnect why) {
        owner.onClose(link);
      }
    };
  }

  // A timer lets the links be read between listings, so a crowd of devices that connect does not
  // hold up the heads of those who are there.
  private void publish() {
    owner.publish();
    if (owner.owesListing(SubscriberLink::hasRoom)) {
      var _ = loop.schedule(lister::requestAtOnce, 0, TimeUnit.NANOSECONDS);
    } else if (owner.owesListing(_ -> true)) {
      lister.request();
    }
  }

  private void guarded(Runnable task) {
    try {
      if (!failure.isDone()) {
        task.run();
      }
    } catch (RuntimeException e) {
      failure.complete(e);
    }
  }
}

package org.chainmail.witness;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.wire.heads.Throttle;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Dispatches;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Errands;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This process's link to the owner of one partition, redialled for as long as it runs. */
final class OwnerLink implements FrameHandler {
  /** How long a busy link gathers items before it writes. */
  private static final Duration BATCHING = Duration.ofMillis(40);

  private static final Logger LOG = LoggerFactory.getLogger(OwnerLink.class);
  private static final WriteBufferWaterMark CONGESTION = new WriteBufferWaterMark(1 << 20, 4 << 20);

  private final DeviceRounds rounds;
  private final int partition;
  private final Errands header;
  private final Function<Function<Connection, FrameHandler>, CompletableFuture<Connection>> dialler;
  private final Throttle flusher;
  private @Nullable Connection connection;
  private @Nullable FrameBatch outgoing;
  private volatile boolean connected;
  private boolean dialling;
  private long bookmark;

  OwnerLink(
      DeviceRounds rounds,
      int partition,
      int partitions,
      EventLoop loop,
      Function<Function<Connection, FrameHandler>, CompletableFuture<Connection>> dialler) {
    this.rounds = rounds;
    this.partition = partition;
    this.header = Errands.newBuilder().setPartition(partition).setPartitions(partitions).build();
    this.dialler = dialler;
    this.flusher = new Throttle(loop, BATCHING, this::flush);
  }

  /** Any thread may ask. */
  boolean isConnected() {
    return connected;
  }

  int partition() {
    return partition;
  }

  /** All changes through this one have been handed to the sessions. 0 while there is no link. */
  long bookmark() {
    return bookmark;
  }

  /** Whether the owner is there and keeps up. */
  boolean isUsable() {
    return connection != null && connection.isWritable();
  }

  /** Dropped while there is no link: every session is listed afresh on the next one. */
  void send(Errand errand) {
    if (outgoing != null) {
      outgoing.add(errand);
      flusher.request();
    }
  }

  /** Writing is how a link to a vanished peer is found to be dead. */
  void probe() {
    if (connection != null) {
      connection.send(header);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void dialIfDown() {
    if (connection == null && !dialling) {
      dialling = true;
      dialler.apply(this::open).whenComplete((_, _) -> dialling = false);
    }
  }

  private FrameHandler open(Connection opened) {
    opened.channel().config().setWriteBufferWaterMark(CONGESTION);
    connection = opened;
    outgoing = new FrameBatch(opened, header, Errands.ERRANDS_FIELD_NUMBER);
    connected = true;
    rounds.onLinked(this);
    return this;
  }

  private void flush() {
    if (outgoing != null) {
      outgoing.cut().run();
    }
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    for (Dispatch dispatch :
        Dispatches.parseFrom(ByteBufUtil.getBytes(frame)).getDispatchesList()) {
      if (dispatch.hasBookmark()) {
        bookmark = dispatch.getBookmark();
      } else {
        rounds.deliver(partition, dispatch);
      }
    }
  }

  @Override
  public void onClose(Disconnect why) {
    LOG.info("Lost the link to partition {}: {}", partition, why.detail());
    connection = null;
    outgoing = null;
    connected = false;
    bookmark = 0;
    rounds.onUnlinked(partition);
  }
}

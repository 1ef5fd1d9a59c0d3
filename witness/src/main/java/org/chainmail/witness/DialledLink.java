package org.chainmail.witness;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.time.Duration;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Errands;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link to a witness process, redialled until it is retired. For one event loop. */
abstract class DialledLink implements FrameHandler {
  private static final Logger LOG = LoggerFactory.getLogger(DialledLink.class);
  private static final WriteBufferWaterMark CONGESTION = new WriteBufferWaterMark(1 << 20, 4 << 20);
  private static final Duration PROBING = Duration.ofSeconds(1);

  private static final int QUICK_DIALS = 10;

  private final ListedWitness witness;

  private final WitnessService.Dialler dialler;
  private Errands header;
  private @Nullable Connection connection;
  private @Nullable FrameBatch outgoing;
  private boolean dialling;
  private boolean dialledBefore;
  private boolean retired;
  private long probedAtNanos;
  private int unansweredProbes;
  private long failedDials;

  DialledLink(ListedWitness witness, Errands header, WitnessService.Dialler dialler) {
    this.witness = witness;
    this.header = header;
    this.dialler = dialler;
  }

  abstract void onLinked();

  abstract void take(byte[] frame) throws IOException;

  abstract void onUnlinked();

  /**
   * How many unanswered probes the link outlasts, or 0 if they get no answers. They are counted,
   * and not time, so that a pause of this process accuses nobody.
   */
  abstract int patience();

  final ListedWitness witness() {
    return witness;
  }

  final boolean isConnected() {
    return connection != null;
  }

  /** Whether it is connected, or its first dial has yet to end. */
  final boolean isConnectedOrNew() {
    return connection != null || !dialledBefore;
  }

  final boolean seemsSilent() {
    return unansweredProbes > 1;
  }

  /** Whether the witness is there and keeps up. */
  final boolean isUsable() {
    return connection != null && connection.isWritable();
  }

  /** Dropped while there is no link. It leaves after a {@link #cut}. */
  final void add(Errand errand) {
    if (outgoing != null) {
      outgoing.add(errand);
    }
  }

  /** Gives the sending of the errands so far. */
  final Runnable cut() {
    return outgoing == null ? () -> {} : outgoing.cut();
  }

  final void setHeader(Errands next) {
    cut().run();
    header = next;
    if (connection != null) {
      outgoing = new FrameBatch(connection, header, Errands.ERRANDS_FIELD_NUMBER);
      probe();
    }
  }

  /** Call several times a second. Writing is how a link to a vanished peer is found to be dead. */
  @SuppressWarnings("FutureReturnValueIgnored")
  final void tick(long nowNanos) {
    if (connection == null && !dialling && isDialDue(nowNanos)) {
      probedAtNanos = nowNanos;
      failedDials++;
      dialling = true;
      dialler
          .dial(witness.address(), this::open)
          .whenComplete(
              (_, _) -> {
                dialling = false;
                dialledBefore = true;
              });
    } else if (connection != null && nowNanos - probedAtNanos >= PROBING.toNanos()) {
      probedAtNanos = nowNanos;
      if (patience() > 0 && ++unansweredProbes > patience()) {
        connection.close(new Disconnect(Disconnect.Reason.TIMED_OUT, "it has fallen silent"));
      } else {
        probe();
      }
    }
  }

  private boolean isDialDue(long nowNanos) {
    return failedDials < QUICK_DIALS || nowNanos - probedAtNanos >= PROBING.toNanos() / 2;
  }

  void probe() {
    sendAtOnce(header);
  }

  final void sendAtOnce(Errands frame) {
    if (connection != null) {
      connection.send(frame);
    }
  }

  /** Nothing is heard of it after this call. */
  final void retire() {
    Connection open = connection;
    retired = true;
    if (open != null) {
      open.close();
      unlink();
    }
  }

  private FrameHandler open(Connection opened) {
    if (retired) {
      opened.close();
      return this;
    }
    opened.channel().config().setWriteBufferWaterMark(CONGESTION);
    connection = opened;
    failedDials = 0;
    outgoing = new FrameBatch(opened, header, Errands.ERRANDS_FIELD_NUMBER);
    unansweredProbes = 0;
    probedAtNanos = opened.channel().eventLoop().ticker().nanoTime();
    onLinked();
    return this;
  }

  @Override
  public final void onFrame(ByteBuf frame) throws IOException {
    unansweredProbes = 0;
    if (!retired) {
      take(ByteBufUtil.getBytes(frame));
    }
  }

  @Override
  public final void onClose(Disconnect why) {
    if (!retired) {
      LOG.info("Lost a link to witness {}: {}", witness.name(), why.detail());
      unlink();
    }
  }

  private void unlink() {
    connection = null;
    outgoing = null;
    onUnlinked();
  }
}

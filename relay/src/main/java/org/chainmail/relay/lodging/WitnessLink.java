package org.chainmail.relay.lodging;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Acquaintance;
import org.chainmail.wire.witness.Lodgements;
import org.jspecify.annotations.Nullable;

/** A node's connection to one witness, for lodgements. For one event loop. */
final class WitnessLink implements FrameHandler {
  interface Listener {
    /** Before any later answer counts. */
    void onTold(List<ByteString> lodgements);

    /** The witness has had no word on it for a while, so it may have outlived a rollback. */
    void onInterrupted(WitnessLink link);

    void onKept();

    void onPong(WitnessLink link);

    /** It has been heard for the first time, or has ended. */
    void onChange(WitnessLink link);
  }

  private static final int STUCK_TICKS = 20;

  private static final int MOST_UNANSWERED_TICKS = 100;

  /** Each answer counts for one part in this many of the usual round trip. */
  private static final int SMOOTHING = 8;

  /** The shortest round trip is forgotten over about this many. */
  private static final int FADING = 256;

  private record Sent(long revision, long nanos) {}

  private final String address;
  private final Listener listener;
  private final Queue<Sent> unanswered = new ArrayDeque<>();
  private @Nullable Connection connection;
  private boolean heard;
  private boolean ended;
  private long sent;
  private long kept;
  private int unansweredTicks;
  private int ticksSincePing;
  private long pings;
  private long pongs;
  private long answers;
  private Acquaintance acquaintance = Acquaintance.getDefaultInstance();
  private long usualNanos;
  private long shortestNanos;

  WitnessLink(String address, Listener listener) {
    this.address = address;
    this.listener = listener;
  }

  FrameHandler open(Connection opened) {
    connection = opened;
    return this;
  }

  String address() {
    return address;
  }

  boolean isHeard() {
    return heard;
  }

  boolean hasEnded() {
    return ended;
  }

  boolean isLive() {
    return heard && silentTicks() <= STUCK_TICKS;
  }

  private int silentTicks() {
    return Math.max(unansweredTicks, ticksSincePing);
  }

  boolean wasSent(long revision) {
    return sent >= revision;
  }

  boolean keeps(long revision) {
    return kept >= revision;
  }

  /** How long an answer will probably take. */
  long expectedNanos(long nowNanos) {
    return unanswered.isEmpty()
        ? usualNanos
        : Math.max(usualNanos, nowNanos - unanswered.element().nanos);
  }

  /** Its distance, whatever the load. 0 until it has answered. */
  long shortestNanos() {
    return shortestNanos;
  }

  void send(long revision, List<ByteString> changes, byte[] frame) {
    Connection open = connection;
    if (open != null && open.isWritable()) {
      sent = revision;
      unanswered.add(new Sent(revision, System.nanoTime()));
      changes.forEach(change -> open.write(change.toByteArray()));
      open.send(frame);
    }
  }

  /** A process that was resumed from a snapshot finds out only by writing that its link is gone. */
  void onTick(boolean pings) {
    if (connection == null || !heard) {
      return;
    }
    unansweredTicks += unanswered.isEmpty() ? 0 : 1;
    ticksSincePing += ticksSincePing == 0 ? 0 : 1;
    if (silentTicks() > MOST_UNANSWERED_TICKS) {
      end(new Disconnect(Disconnect.Reason.TIMED_OUT, "it answered nothing"));
    } else if (pings) {
      ping();
    }
  }

  /** One at a time, so that the node knows to within one how many the witness has read. */
  void ping() {
    if (connection != null && connection.isWritable() && pings == pongs) {
      ticksSincePing = Math.max(1, ticksSincePing);
      pings++;
      var _ = connection.channel().writeAndFlush(new PingWebSocketFrame());
    }
  }

  boolean hasAnsweredAPing() {
    return pongs > 0;
  }

  /**
   * Whether the process at the other end has run on since it served a link that has ended. One that
   * has restarted knows nothing of that, and one that was resumed has read too little or too much.
   */
  boolean continues(WitnessLink earlier) {
    long counted = acquaintance.getPingsOrDefault(earlier.acquaintance.getLink(), -1);
    long words = acquaintance.getWordsOrDefault(earlier.acquaintance.getLink(), 0);
    return earlier.pongs <= counted
        && counted <= earlier.pings
        && earlier.answers <= words
        && words <= earlier.answers + earlier.unanswered.size();
  }

  @Override
  public void onPong() {
    pongs++;
    ticksSincePing = 0;
    listener.onPong(this);
  }

  void end(Disconnect why) {
    if (connection != null) {
      connection.close(why);
    }
    onClose(why);
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    if (ended) {
      throw new Disconnect(Disconnect.Reason.CLOSED, "it was given up while it was being dialled");
    }
    Lodgements said = Lodgements.parseFrom(frame.nioBuffer());
    if (said.getLodgementsCount() > 0) {
      listener.onTold(said.getLodgementsList());
    }
    if (!heard) {
      heard = true;
      acquaintance = said.getAcquaintance();
      listener.onChange(this);
    } else if (!said.getAcknowledges() && said.getLodgementsCount() > 0) {
      listener.onInterrupted(this);
    } else if (said.getAcknowledges() && !unanswered.isEmpty()) {
      onAnswer(unanswered.remove());
    }
  }

  private void onAnswer(Sent answered) {
    long tookNanos = System.nanoTime() - answered.nanos;
    usualNanos += (tookNanos - usualNanos) / (kept == 0 ? 1 : SMOOTHING);
    shortestNanos =
        kept == 0 ? tookNanos : Math.min(tookNanos, shortestNanos + shortestNanos / FADING);
    kept = answered.revision;
    answers++;
    unansweredTicks = 0;
    listener.onKept();
  }

  @Override
  public void onClose(Disconnect why) {
    ended = true;
    listener.onChange(this);
  }
}

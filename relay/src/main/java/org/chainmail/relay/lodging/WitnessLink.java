package org.chainmail.relay.lodging;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.keeping.KeeperFrames;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Acquaintance;
import org.chainmail.wire.witness.KeeperAnswer;
import org.chainmail.wire.witness.KeeperRequest;
import org.chainmail.wire.witness.KeptRecord;
import org.chainmail.wire.witness.Lodgements;
import org.chainmail.wire.witness.PingSpan;
import org.jspecify.annotations.Nullable;

/** A node's connection to one witness, for lodgements. For one event loop. */
final class WitnessLink implements FrameHandler {
  interface Listener {
    /** Before any later answer counts. */
    void onTold(List<ByteString> lodgements);

    /** Likewise. */
    void onTold(WitnessLink link, KeptRecord record);

    /** The witness has had no word on it for a while, so it may have outlived a rollback. */
    void onInterrupted(WitnessLink link);

    /** This node ran all through that silence, so it was not put back meanwhile. */
    void onExcused(WitnessLink link);

    void onKept();

    void onPong(WitnessLink link);

    /** It has been heard for the first time, or has ended. */
    void onChange(WitnessLink link);
  }

  private static final int STUCK_TICKS = 20;

  /** As long a silence as a witness lets pass. No snapshot is resumed in less. */
  private static final long MOST_UNEXPLAINED_MILLIS = 2_000;

  private static final int MOST_UNANSWERED_TICKS = 100;

  /** Each answer counts for one part in this many of the usual round trip. */
  private static final int SMOOTHING = 8;

  private static final WriteBufferWaterMark BUFFER = new WriteBufferWaterMark(1 << 20, 4 << 20);

  private record Sent(long revision, long nanos) {}

  private record Asked(Consumer<KeeperAnswer> onAnswer, long nanos) {}

  private final String address;
  private final Listener listener;
  private final Queue<Sent> unanswered = new ArrayDeque<>();
  private final Queue<Asked> asked = new ArrayDeque<>();
  private @Nullable Connection connection;
  private boolean heard;
  private boolean ended;
  private long sent;
  private long kept;
  private int unansweredTicks;
  private int ticksSincePing;
  private long pings;
  private long pongs;
  private long ticks;
  private long tickOfPing;
  private long tickOfPong;
  private long tickOfPongBefore;
  private long answers;
  private Acquaintance acquaintance = Acquaintance.getDefaultInstance();
  private long usualNanos;
  private boolean flushIsDue;

  /** A greeting, or its repeat, counts only once the records that follow it have come. */
  private Lodgements telling = Lodgements.getDefaultInstance();

  private int recordsDue;

  WitnessLink(String address, Listener listener) {
    this.address = address;
    this.listener = listener;
  }

  FrameHandler open(Connection opened) {
    connection = opened;
    opened.channel().config().setWriteBufferWaterMark(BUFFER);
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
    return Longs.max(
        usualNanos,
        unanswered.isEmpty() ? 0 : nowNanos - unanswered.element().nanos,
        asked.isEmpty() ? 0 : nowNanos - asked.element().nanos);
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

  boolean hasRoom() {
    return heard && !ended && connection != null && connection.isWritable();
  }

  /** Requests that are made in one go leave together. */
  void ask(KeeperRequest request, Consumer<KeeperAnswer> onAnswer) {
    Connection open = Objects.requireNonNull(connection);
    asked.add(new Asked(onAnswer, System.nanoTime()));
    open.write(KeeperFrames.encode(request));
    if (!flushIsDue) {
      flushIsDue = true;
      open.channel()
          .eventLoop()
          .execute(
              () -> {
                flushIsDue = false;
                open.flush();
              });
    }
  }

  private int awaitedAnswers() {
    return unanswered.size() + asked.size();
  }

  /** A process that was resumed from a snapshot finds out only by writing that its link is gone. */
  void onTick(boolean pings) {
    if (connection == null || !heard) {
      return;
    }
    ticks++;
    unansweredTicks += awaitedAnswers() == 0 ? 0 : 1;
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
      tickOfPing = ticks;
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
        && words <= earlier.answers + earlier.awaitedAnswers();
  }

  @Override
  public void onPong() {
    pongs++;
    tickOfPongBefore = tickOfPong;
    tickOfPong = ticks;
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
    if (said.hasRecord()) {
      listener.onTold(this, said.getRecord());
      if (--recordsDue == 0) {
        onWhole(telling);
      }
    } else if (recordsDue > 0) {
      throw new Disconnect(Disconnect.Reason.MALFORMED, "it left out records that it announced");
    } else if (said.getRecordsFollow() > 0) {
      telling = said;
      recordsDue = said.getRecordsFollow();
    } else if (said.hasSpan()) {
      onSpan(said.getSpan());
    } else if (said.getAnswersCount() > 0) {
      said.getAnswersList().forEach(this::onAnswer);
    } else {
      onWhole(said);
    }
  }

  /** It counts ticks, since a clock may be put forward when a snapshot is resumed. */
  private void onSpan(PingSpan span) {
    long ranMillis = (tickOfPing - tickOfPongBefore - 1) * WitnessedPositions.TICK_MILLIS;
    if (span.getLastPing() == pings && span.getMillis() - ranMillis <= MOST_UNEXPLAINED_MILLIS) {
      listener.onExcused(this);
    }
  }

  private void onWhole(Lodgements said) {
    if (said.getLodgementsCount() > 0) {
      listener.onTold(said.getLodgementsList());
    }
    if (!heard) {
      heard = true;
      acquaintance = said.getAcquaintance();
      listener.onChange(this);
    } else if (!said.getAcknowledges()
        && (said.getLodgementsCount() > 0 || said.getRecordsFollow() > 0)) {
      listener.onInterrupted(this);
    } else if (said.getAcknowledges() && !unanswered.isEmpty()) {
      onAnswer(unanswered.remove());
    }
  }

  private void onAnswer(Sent answered) {
    noteAnswer(answered.nanos);
    kept = answered.revision;
    listener.onKept();
  }

  private void onAnswer(KeeperAnswer answer) {
    Asked answered = asked.poll();
    if (answered != null) {
      noteAnswer(answered.nanos);
      answered.onAnswer.accept(answer);
    }
  }

  private void noteAnswer(long askedNanos) {
    usualNanos += (System.nanoTime() - askedNanos - usualNanos) / (answers == 0 ? 1 : SMOOTHING);
    answers++;
    unansweredTicks = 0;
  }

  @Override
  public void onClose(Disconnect why) {
    ended = true;
    listener.onChange(this);
  }
}

package org.chainmail.consensus.link;

import com.google.common.primitives.Longs;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.chainmail.consensus.peer.Greeting;
import org.chainmail.consensus.peer.PeerReply;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.wire.transport.SharedWriter;
import org.chainmail.wire.transport.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sending half of one connection to another node. Any thread may send. Frames gather in one
 * buffer until their sender or the network thread writes it, so that a burst costs one write.
 *
 * <pre>frame = length u32, kind u8, call id u64 (requests and replies only), body</pre>
 */
final class NodeLink {
  static final byte HELLO = 0;
  static final byte PING = 1;
  static final byte MESSAGE = 2;
  static final byte REQUEST = 3;
  static final byte REPLY = 4;
  static final byte PROBE = 5;
  static final byte ECHO = 6;

  static final byte VERSION = 3;
  static final long NO_REPLY = 0;
  static final int MAX_FRAME_BYTES = 64 << 20;

  /** A peer that falls this far behind loses its link, so that it cannot exhaust our memory. */
  private static final long MAX_UNSENT_BYTES = 128 << 20;

  /** No election hangs on a link without calls, so it is pinged less often. */
  private static final int QUIET_TICKS = 3;

  /** Above heartbeats alone. A sender of this many calls leads a shard on which people wait. */
  private static final int BRISK_CALLS_A_TICK = 2;

  /** How long a link must be busy to become brisk, and quiet to stop. */
  private static final int BRISK_TICKS = 10;

  private static final int BUFFER_BYTES = 16 << 10;
  private static final Logger log = LoggerFactory.getLogger(NodeLink.class);

  private record Call(CompletableFuture<PeerReply> reply, long deadlineTick) {}

  private final EventLoop loop;
  private final Channel channel;
  private final @Nullable SharedWriter shortcut;
  private final ServerName peer;
  private final boolean dialled;
  private final Suspicion suspicion = new Suspicion();
  private final PacketLoss loss = new PacketLoss();
  private final Distance distance = new Distance();
  private final Runnable flush = this::flushAsPosted;
  private final Map<Long, Call> calls = new HashMap<>();
  private @Nullable ByteBuf gathered;
  private boolean flushPosted;

  private long writes;

  /** Held from taking frames until they have their place in the stream. Before this link's own. */
  private final Object writing = new Object();

  /** How many writes the channel has yet to hand to the kernel. No shortcut may overtake them. */
  private int queuedWrites;

  private long unsentBytes;
  private long ticks;
  private long lastCallId;
  private boolean closed;
  private boolean carriesCalls;
  private int idleTicks;
  private long lastCallIdAtTick;
  private long busyCredit;
  private boolean sentThisBeat;

  /** Whether this end, and the other, has promised to be heard at every other beat. */
  private boolean brisk;

  private boolean peerIsBrisk;
  private Greeting greeting = Greeting.getDefaultInstance();

  NodeLink(Channel channel, ServerName peer, boolean dialled) {
    this.loop = channel.eventLoop();
    this.channel = channel;
    shortcut = SharedWriter.of(channel);
    this.peer = peer;
    this.dialled = dialled;
  }

  String node() {
    return peer.node();
  }

  Hash certificate() {
    return peer.certificate();
  }

  /** The peer's number in {@link Runs}, once it has greeted. Network thread only. */
  long run() {
    return greeting.getRun();
  }

  Level supported() {
    return Level.stated(greeting.getSupportedLevel());
  }

  /** The level that the peer then knew to be active. */
  Level greetedAt() {
    return Level.stated(greeting.getActiveLevel());
  }

  void onGreeted(Greeting greeting) {
    this.greeting = greeting.toBuilder().clearKnown().build();
  }

  /** Whether this end made the connection. */
  boolean dialled() {
    return dialled;
  }

  synchronized void send(byte kind, byte[] body) {
    ByteBuf out = startFrame(kind, body.length);
    if (out != null) {
      out.writeBytes(body);
      flushNext();
    }
  }

  /** Leaves the message for a later write, and gives the task that makes it if none is owed yet. */
  synchronized Optional<Runnable> gather(MessageLite message) {
    boolean first = gathered == null;
    add(message);
    return first ? Optional.of(flush) : Optional.empty();
  }

  synchronized void send(MessageLite message) {
    add(message);
    flushNext();
  }

  private void add(MessageLite message) {
    ByteBuf out = startFrame(MESSAGE, message.getSerializedSize());
    if (out != null) {
      serialize(message, out);
    }
  }

  /** Network thread only. */
  Distance distance() {
    return distance;
  }

  void probe(long nanos) {
    distance.onProbe(nanos, System.nanoTime());
    send(PROBE, Longs.toByteArray(nanos));
  }

  void echo(long nanos) {
    send(ECHO, Longs.toByteArray(nanos));
  }

  /** Network thread only, once a tick. */
  synchronized PacketLoss.Verdict judgeLoss() {
    return loss.onTick(writes, Transport.retransmissions(channel));
  }

  synchronized void send(byte kind, long callId, MessageLite body) {
    ByteBuf out = startFrame(kind, Long.BYTES + body.getSerializedSize());
    if (out == null) {
      return;
    }
    carriesCalls |= callId != NO_REPLY;
    out.writeLong(callId);
    serialize(body, out);
    flushNext();
  }

  private static void serialize(MessageLite body, ByteBuf out) {
    int size = body.getSerializedSize();
    try {
      body.writeTo(CodedOutputStream.newInstance(out.nioBuffer(out.writerIndex(), size)));
    } catch (IOException e) {
      throw new IllegalStateException("a message outgrew its stated size", e);
    }
    out.writerIndex(out.writerIndex() + size);
  }

  synchronized CompletableFuture<PeerReply> call(PeerRequest request) {
    if (closed) {
      return CompletableFuture.failedFuture(RefusedException.noLink(node()));
    }
    CompletableFuture<PeerReply> reply = new CompletableFuture<>();
    calls.put(
        ++lastCallId,
        new Call(reply, ticks + patienceFor(request).toMillis() / SilenceLimit.TICK_MILLIS));
    send(REQUEST, lastCallId, request);
    return reply;
  }

  private static Duration patienceFor(PeerRequest request) {
    return switch (request.getRequestCase()) {
      case PROBE, PLEDGE -> Duration.ofSeconds(10); // A round waits for all, and is repeated.
      case INSTALL -> Duration.ofHours(24); // A whole shard is copied, in calls of their own.
      default -> Duration.ofMinutes(1);
    };
  }

  /**
   * Network thread only, once a tick. A peer may be heard although one of its replicas is stuck.
   */
  void failOverdueCalls() {
    List<Call> overdue;
    synchronized (this) {
      ticks++;
      overdue = calls.values().stream().filter(call -> call.deadlineTick < ticks).toList();
      calls.values().removeIf(call -> call.deadlineTick < ticks);
    }
    overdue.forEach(
        call ->
            call.reply.completeExceptionally(
                new RefusedException("node " + node() + " did not answer in time")));
  }

  void onReply(long callId, PeerReply reply) {
    Call call;
    synchronized (this) {
      call = calls.remove(callId);
    }
    if (call == null) {
      return;
    }
    if (reply.hasRefusal()) {
      call.reply.completeExceptionally(new RefusedException(reply.getRefusal()));
    } else {
      call.reply.complete(reply);
    }
  }

  synchronized long unsentBytes() {
    return unsentBytes;
  }

  Suspicion suspicion() {
    return suspicion;
  }

  /** {@code forwarded} is how much this node's gateway has sent anywhere since the last tick. */
  synchronized void onTick(long forwarded) {
    long surplus = Math.min(1, lastCallId - lastCallIdAtTick + forwarded - BRISK_CALLS_A_TICK);
    lastCallIdAtTick = lastCallId;
    busyCredit = Math.clamp(busyCredit + surplus, 0, BRISK_TICKS);
    if (busyCredit == (brisk ? 0 : BRISK_TICKS)) {
      brisk = !brisk;
      ping();
    } else if (idleTicks >= (carriesCalls ? 1 : QUIET_TICKS)) {
      ping();
    }
    idleTicks++;
  }

  synchronized void onPing(boolean fromBriskPeer) {
    peerIsBrisk = fromBriskPeer;
  }

  synchronized boolean needsBeats() {
    return brisk || peerIsBrisk;
  }

  /** Gives true as the peer comes under suspicion. */
  synchronized boolean onBeat(int missedBeats) {
    if (brisk && !sentThisBeat) {
      ping();
    }
    sentThisBeat = false;
    return peerIsBrisk && suspicion.onBeat(missedBeats);
  }

  private void ping() {
    send(PING, new byte[] {(byte) (brisk ? 1 : 0)});
  }

  /** Network thread only. Fails the calls that await a reply. */
  void close() {
    List<Call> unanswered;
    synchronized (this) {
      closed = true;
      unanswered = List.copyOf(calls.values());
      calls.clear();
    }
    flush();
    hangUp();
    unanswered.forEach(call -> call.reply.completeExceptionally(RefusedException.noLink(node())));
  }

  private @Nullable ByteBuf startFrame(byte kind, int bodyBytes) {
    int frameBytes = Integer.BYTES + 1 + bodyBytes;
    if (closed) {
      return null;
    }
    if (frameBytes > MAX_FRAME_BYTES || unsentBytes + frameBytes > MAX_UNSENT_BYTES) {
      log.warn("Dropping the link to {}: {} bytes are unsent", node(), unsentBytes + frameBytes);
      closed = true;
      post(loop, this::hangUp);
      return null;
    }
    if (gathered == null) {
      gathered = channel.alloc().directBuffer(Math.max(frameBytes, BUFFER_BYTES));
    }
    unsentBytes += frameBytes;
    idleTicks = 0;
    sentThisBeat = true;
    return gathered.ensureWritable(frameBytes).writeInt(1 + bodyBytes).writeByte(kind);
  }

  private void flushNext() {
    if (!OwnWrites.takeOn(this)) {
      postFlush();
    }
  }

  private void flushAsPosted() {
    synchronized (this) {
      flushPosted = false;
    }
    flush();
  }

  private void postFlush() {
    if (!flushPosted) {
      flushPosted = true;
      if (!post(loop, flush)) {
        closed = true;
        ReferenceCountUtil.release(gathered);
        gathered = null;
      }
    }
  }

  /** Gives false if the node is stopping, and the task will not run. */
  static boolean post(EventLoop loop, Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  void flush() {
    synchronized (writing) {
      ByteBuf frames;
      boolean clear;
      SharedWriter direct;
      synchronized (this) {
        frames = gathered;
        if (frames == null) {
          return;
        }
        clear = queuedWrites == 0;
        // The first write must follow the end of the handshake through the channel.
        direct =
            clear && writes > 0 && frames.readableBytes() <= SharedWriter.MOST_BYTES
                ? shortcut
                : null;
        if (direct == null && !loop.inEventLoop()) {
          postFlush();
          return;
        }
        gathered = null;
        writes++;
      }
      int bytes = frames.readableBytes();
      if (direct != null) {
        follow(direct.write(frames), bytes);
      } else {
        follow(clear ? channel.writeAndFlush(frames) : writeInTurn(frames), bytes);
      }
    }
  }

  private void follow(@Nullable ChannelFuture queued, int bytes) {
    if (queued == null) {
      count(0, -bytes);
    } else {
      count(1, 0);
      queued.addListener(_ -> count(-1, -bytes));
    }
  }

  /** As a task, since the end of another thread's write may be waiting among the loop's tasks. */
  private ChannelFuture writeInTurn(ByteBuf frames) {
    ChannelPromise written = channel.newPromise();
    Runnable write =
        () -> {
          var _ = channel.writeAndFlush(frames, written);
        };
    if (!post(loop, write)) {
      frames.release();
    }
    return written;
  }

  private synchronized void count(int moreQueued, int moreUnsent) {
    queuedWrites += moreQueued;
    unsentBytes += moreUnsent;
  }

  /** Closes beneath TLS, whose goodbye would wait for a peer that may be frozen. */
  private void hangUp() {
    var tls = channel.pipeline().firstContext();
    if (tls != null) {
      var _ = tls.close();
    }
  }
}

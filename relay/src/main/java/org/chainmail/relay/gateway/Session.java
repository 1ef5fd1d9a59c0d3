package org.chainmail.relay.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.push.ShortForms;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Role;
import org.chainmail.relay.trace.Trace;
import org.chainmail.wire.directory.ActiveLevel;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Resync;
import org.chainmail.wire.relay.Retry;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.jspecify.annotations.Nullable;

/** One admitted connection, with its bounds. Confined to that connection's event loop. */
final class Session implements FrameHandler {
  /** Past the high mark pushes are skipped, and once below the low one the device syncs. */
  private static final WriteBufferWaterMark BUFFER = new WriteBufferWaterMark(256 << 10, 2 << 20);

  /** What nobody has screened must not reach a log, and may be nested too deeply to pass on. */
  private static final Parser<DeviceFrame> KNOWN_FIELDS =
      DiscardUnknownFieldsParser.wrap(DeviceFrame.parser());

  private static final int MOST_GATHERED_BYTES = 512 << 10;
  private static final long RECEIVING_EVERY_NANOS = 200_000_000;
  private static final RelayFrame RECEIVING = RelayFrame.newBuilder().setReceiving(true).build();
  private static final ByteString BEAT =
      RelayFrame.newBuilder().setBeat(true).build().toByteString();
  private static final long NEVER = Long.MIN_VALUE;
  private static final long JUST_NOW_NANOS = 1_000_000_000;

  /** Each gap between pushes counts for one part in this many of their mean. */
  private static final int SMOOTHING = 8;

  /** The rest of the gateway. */
  interface Events {
    ActiveLevel activeLevel();

    void onIntroduced(Session session, Level supported);

    void onRequest(Session session, DeviceFrame frame);

    void onClose(Session session);
  }

  private final long id;
  private final Connection connection;
  private final Certificate peer;
  private final long peerPrint;
  private final GatewayLoop loop;
  private final Events events;
  private final Allowance allowance;
  private final OpenOffers offers = new OpenOffers();
  private long[] askedAtNanos = {};
  private volatile long watchedAtNanos;
  private CompletableFuture<Void> inOrder = CompletableFuture.completedFuture(null);

  /** What the next flush sends. Nearly always it is one frame, which needs no array. */
  private List<ByteString> gathered = List.of();

  private Trace.@Nullable Unwritten unwritten;

  private long pushedNanos = NEVER;
  private long meanPushGapNanos = JUST_NOW_NANOS;
  private long heldSinceNanos = NEVER;
  private long appendedNanos = NEVER;
  private long saidReceivingNanos = NEVER;

  /** Null until the first frame has come. */
  private @Nullable Level supported;

  private boolean readsShortPushes;

  /** Null until the first of those, which a spare connection may never get. */
  private ShortForms.@Nullable Told told;

  private int gatheredBytes;
  private boolean skipped;
  private boolean throttled;
  private boolean reading;
  private boolean answered;
  private boolean offeredAsSpare;

  Session(
      long id,
      Connection connection,
      Certificate peer,
      GatewayLoop loop,
      Allowance allowance,
      Events events) {
    this.id = id;
    this.connection = connection;
    this.peer = peer;
    peerPrint = ShortForms.printOf(peer.encode());
    this.loop = loop;
    this.allowance = allowance;
    this.events = events;
    connection.channel().config().setWriteBufferWaterMark(BUFFER);

    charge(0, 0); // Connecting again forgives no debt.
  }

  long id() {
    return id;
  }

  Certificate peer() {
    return peer;
  }

  GatewayLoop loop() {
    return loop;
  }

  @Override
  public void onFrame(ByteBuf bytes) throws IOException {
    int size = bytes.readableBytes();
    DeviceFrame frame = KNOWN_FIELDS.parseFrom(bytes.nioBuffer());
    charge(Allowance.tokensFor(frame), size);
    if (frame.getWatching()) {
      watchedAtNanos = loop.nanoTime();
    }
    reading = true;
    if (supported == null) {
      introduce(frame);
    }
    if (frame.hasPing() && !frame.getPing().getBehindRequests()) {
      int gapMillis = frame.getPing().getBeatAfterMs();
      loop.beats().onPing(SessionTable.placeOf(id), gapMillis, loop.nanoTime());
    }
    if (!closeIfBelow(events.activeLevel().get())) {
      events.onRequest(this, frame);
    }
  }

  /** The devices of every release begin with a ping. Anything else is a tool of this one. */
  private void introduce(DeviceFrame first) {
    supported =
        first.hasPing() && peer.role() == Role.DEVICE
            ? Level.stated(first.getPing().getSupportedLevel())
            : Level.NEWEST;
    readsShortPushes = first.getPing().getShortPushes();
    events.onIntroduced(this, supported);
    flush(); // What was held back.
    onWritabilityChanged();
  }

  /** Since it last said that it is watching. */
  long silentMillis() {
    return supported == null ? 0 : (loop.nanoTime() - watchedAtNanos) / 1_000_000;
  }

  /** A browser's frames are sealed. */
  boolean isProgram() {
    return !connection.isSealed();
  }

  /** A device that could misread what is written at a level must be sent none of it. */
  boolean closeIfBelow(Level active) {
    boolean outdated = supported != null && supported.isBelow(active);
    if (outdated && isOpen()) {
      byte[] signed = events.activeLevel().signed().orElseThrow().encode();
      connection.write(
          RelayFrame.newBuilder()
              .setDirectory(Directory.newBuilder().addRevocations(Protos.bytes(signed)))
              .build());
      close(Disconnect.outdated(active));
    }
    return outdated;
  }

  /** The answers to what came in one packet leave in one. */
  @Override
  public void onReadComplete() {
    if (!reading) {
      sayReceiving();
    }
    reading = false;
    if (answered) {
      answered = false;
      flush();
    }
  }

  /** Only part of a frame came. The device's pings wait behind it, and it must not give up. */
  private void sayReceiving() {
    long now = loop.nanoTime();
    if (peer.role() == Role.DEVICE
        && (saidReceivingNanos == NEVER || now - saidReceivingNanos >= RECEIVING_EVERY_NANOS)) {
      saidReceivingNanos = now;
      send(RECEIVING);
    }
  }

  /** A device over its allowance is slowed by not being read, which loses nothing. */
  void charge(long tokens, long bytes) {
    long waitNanos =
        peer.role() == Role.DEVICE ? allowance.spend(tokens, bytes, loop.nanoTime()) : 0;
    if (waitNanos > 0 && !throttled) {
      setThrottled(true);
      loop.after(
          waitNanos,
          () -> {
            setThrottled(false);
            charge(0, 0);
          });
    }
  }

  private void setThrottled(boolean on) {
    throttled = on;
    connection.channel().config().setAutoRead(!throttled && connection.isWritable());
  }

  /** Queues an answer. Gives true for the first frame since the last flush. */
  boolean write(ByteString frame) {
    if (isFull()) {
      return false;
    }
    charge(0, frame.size() / 4); // Serving bytes is cheaper than saving them.
    return gather(frame);
  }

  /** Likewise. Only a push that will be sent may count as told. */
  boolean write(Mail.Pushed push) {
    if (told == null && readsShortPushes) {
      told = new ShortForms.Told();
    }
    ShortForms forms = push.shortForms();
    if (isFull()) {
      return false;
    }
    unwritten = new Trace.Unwritten(push.traceKeys(), unwritten);
    return gather(told == null || forms == null ? push.frame() : forms.frameFor(told));
  }

  /** Gives how far apart its pushes have lately been. */
  long notePush(long nowNanos) {
    if (pushedNanos != NEVER) {
      long gapNanos = Math.min(nowNanos - pushedNanos, JUST_NOW_NANOS);
      meanPushGapNanos += (gapNanos - meanPushGapNanos) / SMOOTHING;
    }
    pushedNanos = nowNanos;
    return meanPushGapNanos;
  }

  boolean mayHaveSent(Mail.Pushed push) {
    ShortForms forms = push.shortForms();
    return forms == null || forms.hasEntryOf(peerPrint);
  }

  void noteHeld(long nowNanos) {
    heldSinceNanos = nowNanos;
  }

  /** Gives whether its frames were being held. */
  boolean endHold() {
    boolean wasHeld = heldSinceNanos != NEVER;
    heldSinceNanos = NEVER;
    return wasHeld;
  }

  /** Unless that hold has ended early. */
  void flushIfHeldSince(long nanos) {
    if (heldSinceNanos == nanos) {
      flush();
    }
  }

  /** Brings what the push will need into the cache. The result means nothing. */
  long touch(Mail.Pushed push) {
    ShortForms forms = push.shortForms();
    return connection.touch() + (told == null || forms == null ? 0 : forms.touch(told));
  }

  private boolean isFull() {
    boolean full = !connection.isWritable() || gatheredBytes > MOST_GATHERED_BYTES;
    skipped |= full;
    return full;
  }

  /** Whatever still waits for the device will tell it as much. */
  void beat() {
    if (gathered.isEmpty() && connection.isWritable()) {
      gather(BEAT);
      flush();
    }
  }

  private boolean gather(ByteString frame) {
    boolean first = gathered.isEmpty();
    if (first) {
      gathered = List.of(frame);
    } else {
      gathered = gathered.size() == 1 ? new ArrayList<>(gathered) : gathered;
      gathered.add(frame);
    }
    gatheredBytes += frame.size();
    if (gatheredBytes > MOST_GATHERED_BYTES) {
      flush();
    }
    return first;
  }

  void flush() {
    endHold();
    if (supported == null || closeIfBelow(events.activeLevel().get())) {
      return;
    }
    List<ByteString> frames = gathered;
    gathered = List.of();
    gatheredBytes = 0;
    if (!frames.isEmpty()) {
      loop.trace().onWritten(unwritten, peerPrint);
      unwritten = null;
      connection.send(frames);
      loop.beats().onWritten(SessionTable.placeOf(id), loop.nanoTime());
      if (!connection.isClear()) {
        loop.onLagging(this);
      }
    }
  }

  void send(RelayFrame frame) {
    write(frame.toByteString());
    if (reading) {
      answered = true;
    } else {
      flush();
    }
  }

  /** What the kernel has had no room for. */
  long unsentBytes() {
    Channel channel = connection.channel();
    return channel.isWritable()
        ? BUFFER.high() + 1 - channel.bytesBeforeUnwritable()
        : BUFFER.low() - 1 + channel.bytesBeforeWritable();
  }

  /** Frames for it may have been dropped before they reached it. */
  void onSkipped() {
    skipped = true;
    onWritabilityChanged();
  }

  @Override
  public void onWritabilityChanged() {
    setThrottled(throttled);
    if (skipped && connection.isWritable()) {
      skipped = false;
      send(RelayFrame.newBuilder().setResync(Resync.getDefaultInstance()).build());
      for (int shard = 0; shard < askedAtNanos.length; shard++) {
        onLeaderBack(shard, NEVER + 1);
      }
    }
  }

  boolean isOpen() {
    return connection.isOpen();
  }

  /** Notes whether the device's latest frame calls this a spare, and gives whether the last did. */
  boolean noteSpare(boolean spare) {
    boolean before = offeredAsSpare;
    offeredAsSpare = spare;
    return before;
  }

  OpenOffers offers() {
    return offers;
  }

  void noteAppend() {
    appendedNanos = loop.nanoTime();
  }

  boolean hasJustAppended(long nowNanos) {
    return appendedNanos != NEVER && nowNanos - appendedNanos < JUST_NOW_NANOS;
  }

  void noteAsked(int shard) {
    if (shard >= askedAtNanos.length) {
      int known = askedAtNanos.length;
      askedAtNanos = Arrays.copyOf(askedAtNanos, shard + 1);
      Arrays.fill(askedAtNanos, known, shard, NEVER);
    }
    askedAtNanos[shard] = loop.nanoTime();
  }

  void onPushesLost(int shard) {
    if (peer.role() == Role.DEVICE) {
      send(RelayFrame.newBuilder().setResync(Resync.newBuilder().addShards(shard)).build());
    }
  }

  /** Has the device repeat what it asked of a shard since a time. */
  void onLeaderBack(int shard, long askedSinceNanos) {
    if (shard < askedAtNanos.length && askedAtNanos[shard] >= askedSinceNanos) {
      askedAtNanos[shard] = NEVER;
      send(RelayFrame.newBuilder().setRetry(Retry.newBuilder().setShard(shard)).build());
    }
  }

  /** Runs on the loop once the work is done, and after all that was passed here before. */
  <T> void afterInOrder(CompletableFuture<T> work, BiConsumer<T, @Nullable Throwable> then) {
    inOrder =
        inOrder.thenCompose(
            _ ->
                work.whenCompleteAsync(then, connection.channel().eventLoop())
                    .handle((_, _) -> null));
  }

  void close(Disconnect why) {
    connection.close(why);
  }

  @Override
  public void onClose(Disconnect why) {
    loop.sessions().remove(id);
    loop.beats().onClosed(SessionTable.placeOf(id));
    events.onClose(this);
  }
}

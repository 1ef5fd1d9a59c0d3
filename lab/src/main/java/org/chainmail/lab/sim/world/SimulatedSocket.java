package org.chainmail.lab.sim.world;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.local.LocalAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One end of a TCP connection, for Netty. A peer that does not read holds up the writer. */
final class SimulatedSocket extends AbstractChannel {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);
  private static final UnpooledByteBufAllocator HEAP = new UnpooledByteBufAllocator(false, true);

  private static final int SEGMENT_BYTES = 16 << 10;
  private static final byte[] END = {};

  private final ChannelConfig config = new DefaultChannelConfig(this).setAllocator(HEAP);
  private final SimulatedThread thread;
  private final Queue<byte[]> inbox = new ArrayDeque<>();
  private final Runnable hangUp = this::sendEnd;
  private final Pipe out;
  private @Nullable SimulatedSocket peer;
  private int unreadByPeer;
  private boolean open = true;
  private boolean wantsToRead;
  private boolean readIsComing;

  /** It takes nothing until it is {@linkplain #join joined} and registered. */
  SimulatedSocket(SimulatedThread thread, Pipe out) {
    super(null);
    this.thread = thread;
    this.out = out;
    thread.process().own(hangUp);
  }

  void join(SimulatedSocket other) {
    peer = other;
    other.peer = this;
  }

  private void sendEnd() {
    transmit(END);
  }

  private void transmit(byte[] segment) {
    unreadByPeer += segment.length;
    out.send(
        segment.length,
        () -> {
          if (peer != null) {
            peer.inbox.add(segment);
            peer.readSoon();
          }
        });
  }

  private void readSoon() {
    if (open && wantsToRead && !readIsComing && !inbox.isEmpty()) {
      readIsComing = true;
      thread.execute(this::readNow);
    }
  }

  private void readNow() {
    readIsComing = false;
    wantsToRead = false;
    while (open && !inbox.isEmpty()) {
      byte[] segment = inbox.remove();
      if (segment.length == 0) {
        unsafe().close(voidPromise());
        return;
      }
      if (peer != null) {
        peer.onReadByPeer(segment.length);
      }
      pipeline().fireChannelRead(Unpooled.wrappedBuffer(segment));
      if (!config.isAutoRead()) {
        break;
      }
    }
    pipeline().fireChannelReadComplete();
  }

  private void onReadByPeer(int bytes) {
    boolean wasFull = unreadByPeer >= out.windowBytes();
    unreadByPeer -= bytes;
    if (wasFull && unreadByPeer < out.windowBytes()) {
      thread.execute(((Plumbing) unsafe())::writeOn);
    }
  }

  @Override
  protected void doBeginRead() {
    wantsToRead = true;
    readSoon();
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer flushed) {
    while (unreadByPeer < out.windowBytes() && flushed.current() instanceof ByteBuf bytes) {
      int length = Math.min(bytes.readableBytes(), SEGMENT_BYTES);
      if (length > 0) {
        transmit(ByteBufUtil.getBytes(bytes, bytes.readerIndex(), length));
      }
      if (!bytes.skipBytes(length).isReadable()) {
        flushed.remove();
      }
    }
  }

  @Override
  protected void doClose() {
    open = false;
    thread.process().disown(hangUp);
    hangUp.run();
  }

  private final class Plumbing extends AbstractUnsafe {
    void writeOn() {
      flush0();
    }

    @Override
    public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
      throw new UnsupportedOperationException("the network makes connections");
    }
  }

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new Plumbing();
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return loop.equals(thread);
  }

  @Override
  protected SocketAddress localAddress0() {
    return new LocalAddress(thread.process().machine().name());
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return peer == null ? LocalAddress.ANY : peer.localAddress0();
  }

  @Override
  protected void doBind(SocketAddress address) {
    throw new UnsupportedOperationException("the network makes connections");
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean isActive() {
    return open;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }
}

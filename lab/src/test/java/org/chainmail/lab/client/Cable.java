package org.chainmail.lab.client;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.transport.Route;

/** A device's way to the relay, on which a test can watch, drop and delay. */
final class Cable implements Route {
  private final Set<Integer> relayPorts;
  private final Queue<DeviceFrame> sent = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> held = new ConcurrentLinkedQueue<>();

  private final Set<Channel> spares = ConcurrentHashMap.newKeySet();
  private volatile Predicate<DeviceFrame> dropped = _ -> false;
  private volatile UnaryOperator<DeviceFrame> rewrite = frame -> frame;
  private volatile boolean deaf;
  private volatile boolean closed;
  private volatile int port;

  Cable(Hospital hospital) {
    this(hospital.cluster());
  }

  Cable(LocalCluster cluster) {
    relayPorts = Set.copyOf(cluster.nodes().stream().map(Server::port).toList());
  }

  /** All that the device has tried to tell the relay, and so all that the relay could store. */
  List<DeviceFrame> sent() {
    return List.copyOf(sent);
  }

  /** Pings for liveness all have the first number. */
  static boolean isSounding(DeviceFrame frame) {
    return frame.hasPing() && frame.getRequest() > 1;
  }

  long appends() {
    return sent.stream().filter(DeviceFrame::hasAppend).count();
  }

  /** The port of the node that the device last spoke to, other than as to a spare. */
  int port() {
    return port;
  }

  void drop(Predicate<DeviceFrame> which) {
    dropped = which;
  }

  /** For playing a hostile member. */
  void rewrite(UnaryOperator<DeviceFrame> how) {
    rewrite = how;
  }

  /** Ends spare connections and turns away new ones, which a device would use after a stall. */
  void keepThisConnection() {
    closed = true;
    for (Channel spare : spares) {
      var _ = spare.close();
    }
  }

  /** Holds back all that arrives. */
  void deafen() {
    deaf = true;
  }

  void mend() {
    dropped = _ -> false;
    hearAgain();
  }

  synchronized void hearAgain() {
    for (Runnable next = held.poll(); next != null; next = held.poll()) {
      next.run();
    }
    deaf = false;
  }

  @Override
  public void prepare(Channel channel) {
    if (closed) {
      var _ = channel.close();
    }
    channel.pipeline().addLast(new Ear());
    channel.eventLoop().execute(() -> channel.pipeline().addLast(new Mouth()));
  }

  private final class Ear extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      // Through the task queue either way, so that nothing overtakes what was held.
      Runnable pass =
          () ->
              context
                  .executor()
                  .execute(() -> context.fireChannelRead(bytes).fireChannelReadComplete());
      synchronized (Cable.this) {
        if (deaf) {
          held.add(pass);
        } else {
          pass.run();
        }
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}
  }

  private final class Mouth extends ChannelOutboundHandlerAdapter {
    private boolean admitted;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
        throws IOException {
      if (message instanceof BinaryWebSocketFrame binary
          && context.channel().remoteAddress() instanceof InetSocketAddress remote
          && relayPorts.contains(remote.getPort())) {
        if (admitted) {
          DeviceFrame frame = DeviceFrame.parseFrom(ByteBufUtil.getBytes(binary.content()));
          boolean spare = !frame.getPing().getSpareFor().isEmpty();
          port = spare ? port : remote.getPort();
          if (spare) {
            spares.add(context.channel());
          } else {
            spares.remove(context.channel());
          }
          boolean drop = spare ? closed : dropped.test(frame);
          sent.add(frame);
          binary.release();
          if (drop) {
            return;
          }
          message =
              new BinaryWebSocketFrame(Unpooled.wrappedBuffer(rewrite.apply(frame).toByteArray()));
        }
        admitted = true; // The first frame is the proof of the device's key.
      }
      var _ = context.write(message, promise);
    }
  }
}

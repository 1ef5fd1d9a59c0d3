package org.chainmail.client.host;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.chainmail.device.host.Socket;
import org.chainmail.device.host.SocketEvents;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of a core's connections. It reports in steps, in order. */
final class NettySocket<F> implements Socket, FrameHandler {
  private static final Logger LOG = LoggerFactory.getLogger(NettySocket.class);

  private final NettyHost host;
  private final HostAndPort address;
  private final SocketEvents<F> events;
  private final @Nullable SharedChecks shared;
  private @Nullable CompletableFuture<Connection> dialling;
  private @Nullable Connection connection;

  /** The frames behind a delivery that another device of this process is verifying just now. */
  private @Nullable Queue<F> held;

  private boolean readWholeFrame;
  private boolean closed;

  NettySocket(
      NettyHost host, HostAndPort address, SocketEvents<F> events, @Nullable SharedChecks shared) {
    this.host = host;
    this.address = address;
    this.events = events;
    this.shared = shared;
  }

  void dial(WebSocketClient client, Signer signer, Route route) {
    dialling = client.connect(address, signer, listening(route), this::open);
    var _ =
        dialling.exceptionally(
            failure -> {
              Throwable cause = Throwables.getRootCause(failure);
              report(String.valueOf(cause.getMessage()), cause);
              return null;
            });
  }

  /** The same route, which also notes when the server's first bytes arrive. */
  private Route listening(Route route) {
    boolean urgent = events.isUrgent();
    return new Route() {
      @Override
      public boolean isUrgent() {
        return urgent;
      }

      @Override
      public HostAndPort remap(HostAndPort server) {
        return route.remap(server);
      }

      @Override
      public void prepare(Channel channel) {
        route.prepare(channel);
        channel.pipeline().addLast(new FirstBytes());
      }

      @Override
      public void onAdmitted(Channel channel, ServerRole server) {
        route.onAdmitted(channel, server);
      }
    };
  }

  private final class FirstBytes extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      host.submit(events::onFirstBytes);
      context.fireChannelRead(bytes).pipeline().remove(this);
    }
  }

  private FrameHandler open(Connection admitted) {
    Hash server = admitted.server().certificate();
    connection = admitted;
    dialling = null;
    if (closed) {
      admitted.close();
    }
    host.submit(() -> events.onOpen(server));
    return this;
  }

  @Override
  public void send(List<byte[]> frames) {
    if (connection != null) {
      frames.forEach(connection::write);
      connection.flush();
    }
  }

  @Override
  public void close() {
    closed = true;
    if (connection != null) {
      connection.close();
    } else if (dialling != null) {
      dialling.cancel(false);
    }
  }

  @Override
  public void onFrame(ByteBuf bytes) throws IOException {
    F parsed = events.parse(ByteBufUtil.getBytes(bytes));
    F frame = shared == null ? parsed : shared.sharingAddresses(parsed);
    readWholeFrame = true;
    host.submit(() -> take(frame));
  }

  private void take(F frame) {
    if (held != null) {
      held.add(frame);
    } else if (shared != null
        && frame instanceof RelayFrame push
        && push.getRequest() == 0
        && push.hasDelivery()) {
      CompletableFuture<Void> begun =
          shared.runUnlessBegun(push.getDelivery(), () -> events.onParsed(frame));
      if (begun != null) {
        Queue<F> later = new ArrayDeque<>(2);
        held = later;
        var _ = begun.thenRun(() -> host.submit(() -> resume(frame, later)));
      }
    } else {
      events.onParsed(frame);
    }
  }

  private void resume(F first, Queue<F> later) {
    held = null;
    events.onParsed(first);
    later.forEach(this::take);
  }

  @Override
  public void onReadComplete() {
    if (!readWholeFrame) {
      host.submit(events::onPartOfFrame);
    }
    readWholeFrame = false;
  }

  @Override
  public void onClose(Disconnect why) {
    report(address + ": " + why.detail(), why);
  }

  private void report(String why, Throwable cause) {
    if (!closed) {
      LOG.debug("Connection ended: {}", why);
      boolean revoked = cause instanceof Disconnect it && it.reason() == Disconnect.Reason.REVOKED;
      host.submit(() -> events.onClosed(why, revoked));
    }
  }
}

package org.chainmail.client.engine;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.Disconnect;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.jspecify.annotations.Nullable;

/** One connection to one node, from dialling to closing. It reports in steps, in order. */
final class Line implements FrameHandler {
  interface Events {
    void onFrame(Line line, RelayFrame frame);

    /** A frame arrived, or part of one. Called outside any step. */
    void onHeard(Line line, boolean isPush);

    void onClosed(Line line, String why);
  }

  final HostAndPort address;
  final long dialledAtMillis = Steps.nowMillis();
  final DialPatience patience = new DialPatience(dialledAtMillis);
  private final Steps steps;
  private final Events events;
  private @Nullable CompletableFuture<Connection> dialling;
  private @Nullable Connection connection;
  private @Nullable SharedChecks shared;

  /** The frames behind a delivery that another device of this process is verifying just now. */
  private @Nullable Queue<RelayFrame> held;

  private boolean readWholeFrame;
  private boolean closed;
  private boolean revoked;

  Line(HostAndPort address, Steps steps, Events events) {
    this.address = address;
    this.steps = steps;
    this.events = events;
  }

  void dial(Setup setup) {
    Signer signer = setup.credentials().signer();
    shared = setup.host().sharedChecks().orElse(null);
    dialling =
        setup
            .host()
            .relays()
            .on(steps.loop())
            .connect(address, signer, listening(setup.route()), this::open);
    var _ =
        dialling.exceptionally(
            failure -> {
              Throwable cause = Throwables.getRootCause(failure);
              noteIfRevoked(cause);
              report(String.valueOf(cause.getMessage()));
              return null;
            });
  }

  /** The same route, which also notes when the node's first bytes arrive. */
  private Route listening(Route route) {
    return new Route() {
      @Override
      public HostAndPort remap(HostAndPort node) {
        return route.remap(node);
      }

      @Override
      public void prepare(Channel channel) {
        route.prepare(channel);
        channel.pipeline().addLast(new FirstBytes());
      }
    };
  }

  private final class FirstBytes extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      patience.onAnswered(Steps.nowMillis());
      context.fireChannelRead(bytes).pipeline().remove(this);
    }
  }

  private FrameHandler open(Connection admitted) {
    connection = admitted;
    if (closed) {
      admitted.close();
    }
    return this;
  }

  void send(List<byte[]> frames) {
    if (connection != null) {
      frames.forEach(connection::write);
      connection.flush();
    }
  }

  /** Nothing is reported after this. */
  void close() {
    closed = true;
    if (connection != null) {
      connection.close();
    } else if (dialling != null) {
      dialling.cancel(false);
    }
  }

  @Override
  public void onFrame(ByteBuf bytes) throws IOException {
    RelayFrame frame = RelayFrame.parseFrom(bytes.nioBuffer());
    readWholeFrame = true;
    events.onHeard(this, isPush(frame));
    steps.submit(() -> take(frame));
  }

  private static boolean isPush(RelayFrame frame) {
    return frame.getRequest() == 0 && frame.hasDelivery();
  }

  private void take(RelayFrame frame) {
    if (held != null) {
      held.add(frame);
    } else if (shared == null || !isPush(frame)) {
      pass(frame);
    } else {
      CompletableFuture<Void> begun = shared.runUnlessBegun(frame.getDelivery(), () -> pass(frame));
      if (begun != null) {
        Queue<RelayFrame> later = new ArrayDeque<>(2);
        held = later;
        var _ = begun.thenRun(() -> steps.submit(() -> resume(frame, later)));
      }
    }
  }

  private void resume(RelayFrame first, Queue<RelayFrame> later) {
    held = null;
    pass(first);
    later.forEach(this::take);
  }

  private void pass(RelayFrame frame) {
    if (!closed) {
      events.onFrame(this, frame);
    }
  }

  @Override
  public void onReadComplete() {
    if (!readWholeFrame) {
      events.onHeard(this, false); // A long frame on a slow link, with any answer behind it.
    }
    readWholeFrame = false;
  }

  @Override
  public void onClose(Disconnect why) {
    noteIfRevoked(why);
    report(address + ": " + why.detail());
  }

  private void noteIfRevoked(Throwable why) {
    revoked = why instanceof Disconnect it && it.reason() == Disconnect.Reason.REVOKED;
  }

  /** Whether the node ended it, saying that this device is revoked. */
  boolean isRevoked() {
    return revoked;
  }

  private void report(String why) {
    steps.submit(
        () -> {
          if (!closed) {
            closed = true;
            events.onClosed(this, why);
          }
        });
  }
}

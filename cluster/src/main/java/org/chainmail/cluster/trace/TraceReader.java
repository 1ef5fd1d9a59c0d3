package org.chainmail.cluster.trace;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Signer;
import org.chainmail.relay.trace.TracePage;
import org.chainmail.relay.trace.TraceQuery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;

/** An operator's connection to one node's trace. For one thread, and no use after a failure. */
public final class TraceReader implements AutoCloseable {
  private static final int REQUEST = 1;
  private static final int CLOCK_TRIPS = 4;

  private record Answer(RelayFrame frame, long cameNanos) {}

  private final Duration limit;
  private final CompletableFuture<Connection> connecting;
  private volatile CompletableFuture<Answer> awaited = new CompletableFuture<>();

  /**
   * @param limit for each answer
   */
  public TraceReader(WebSocketClient client, HostAndPort node, Signer operator, Duration limit) {
    this.limit = limit;
    connecting = client.connect(node, operator, Route.DIRECT, _ -> new Answers());
  }

  /** Adds what the node has stamped since the last reading into those stamps, and gives them. */
  public NodeStamps read(TraceQuery.Of trace, NodeStamps into)
      throws IOException, InterruptedException {
    for (int i = 0; i < CLOCK_TRIPS; i++) {
      ask(TraceQuery.Of.CLOCK_ONLY, into);
    }
    TracePage page = ask(trace, into);
    // A busy node stamps for as long as it is read.
    for (long end = page.getEnd(); page.getNext() < Math.min(end, page.getEnd()); ) {
      page = ask(trace, into);
    }
    return into;
  }

  private TracePage ask(TraceQuery.Of trace, NodeStamps into)
      throws IOException, InterruptedException {
    Connection connection = await(connecting);
    TraceQuery query = TraceQuery.newBuilder().setOf(trace).setFrom(into.next()).build();
    awaited = new CompletableFuture<>();
    if (!connection.isOpen()) {
      throw new IOException("it closed the connection");
    }
    long askedNanos = System.nanoTime();
    connection.send(
        DeviceFrame.newBuilder().setRequest(REQUEST).setTraceQuery(query.toByteString()).build());
    Answer answer = await(awaited);
    if (answer.frame.hasFailure()) {
      throw new IOException(answer.frame.getFailure().getDetail());
    }
    TracePage page = TracePage.parseFrom(answer.frame.getClusterReply());
    into.add(askedNanos, page, answer.cameNanos);
    return page;
  }

  private <T> T await(CompletableFuture<T> result) throws IOException, InterruptedException {
    try {
      return result.get(limit.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw new IOException("no answer in time", e);
    } catch (ExecutionException e) {
      throw new IOException(Throwables.getRootCause(e).getMessage(), e);
    }
  }

  @Override
  public void close() {
    connecting.cancel(false);
    var _ = connecting.thenAccept(Connection::close);
  }

  private final class Answers implements FrameHandler {
    @Override
    public void onFrame(ByteBuf bytes) throws IOException {
      long cameNanos = System.nanoTime();
      RelayFrame frame = RelayFrame.parseFrom(bytes.nioBuffer());
      if (frame.getRequest() == REQUEST) {
        awaited.complete(new Answer(frame, cameNanos));
      }
    }

    @Override
    public void onClose(Disconnect why) {
      awaited.completeExceptionally(why);
    }
  }
}

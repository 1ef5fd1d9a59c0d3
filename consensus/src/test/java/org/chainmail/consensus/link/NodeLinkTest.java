package org.chainmail.consensus.link;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.consensus.peer.Probe;
import org.chainmail.protocol.Role;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.transport.Tls;
import org.chainmail.wire.transport.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The sending half of a link, on real TLS and with none of the timers that would drop it. */
class NodeLinkTest {
  private static final int SENDERS = 4;
  private static final int EACH = 1000;

  private record Numbered(int sender, int number) {}

  private final EventLoopGroup near = Transport.newGroup("near", 1);
  private final EventLoopGroup far = Transport.newGroup("far", 1);
  private final BlockingQueue<Numbered> heard = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> hungUp = new CompletableFuture<>();
  private final CompletableFuture<Void> thaw = new CompletableFuture<>();
  private NodeLink link;

  @BeforeEach
  void connect() throws Exception {
    Issuer issuer = Issuer.generate();
    Channel listener =
        Transport.bind(
            Transport.server(far, 10)
                .childHandler(reader(Tls.linkServer(issuer.newIdentity(Role.RELAY, "n2")))),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    SslHandler tls =
        Tls.linkClient(issuer.newIdentity(Role.RELAY, "n1")).newHandler(listener.alloc());
    tls.setHandshakeTimeoutMillis(0);
    Channel channel =
        Transport.client(near).handler(tls).connect(listener.localAddress()).sync().channel();
    tls.handshakeFuture().sync();
    link = near.submit(() -> new NodeLink(channel, Tls.peer(channel), true)).get();
    send(0, -1, 8);
    assertThat(heard.poll(2, MINUTES)).isEqualTo(new Numbered(0, -1));
  }

  @AfterEach
  void stop() {
    thaw.complete(null);
    Transport.shutDown(near);
    Transport.shutDown(far);
  }

  @Test
  void theAllowanceOfAProcessThatHasJustStartedRunsOutWhileItsLinkIsQuiet() {
    link.suspicion().onFirstMeeting();
    for (int tick = 0; tick < 60_000 / SilenceLimit.TICK_MILLIS; tick++) {
      link.onTick(0);
    }
    link.onPing(/* fromBriskPeer= */ true);
    for (int beat = 0; beat < 2000 / Suspicion.BEAT_MILLIS; beat++) {
      link.onBeat(0);
      link.suspicion().onHeard();
    }

    int silentBeats = 1;
    while (!link.onBeat(0)) {
      silentBeats++;
    }

    assertThat(silentBeats)
        .as("once it is 5, assert that, and take its line out of the README's known issues")
        .isEqualTo(21);
    abort("Known issue: a new leader may be silent for 400 ms");
  }

  @Test
  void aSenderThatWritesItselfDoesNotWaitForTheNetworkThread() throws Exception {
    freeze(near);

    Links.writeAfter(() -> send(0, 0, 50_000));

    assertThat(heard.poll(2, MINUTES)).isEqualTo(new Numbered(0, 0));
  }

  @Test
  void everyWayOfWritingKeepsTheOrderThoughTheKernelRunsOutOfRoom() throws Exception {
    freeze(far);
    sendFromAllThreads(0);
    assertThat(link.unsentBytes()).isPositive();
    thaw.complete(null);
    sendFromAllThreads(EACH);

    int[] next = new int[SENDERS];
    for (int left = 2 * EACH * SENDERS; left > 0; left--) {
      Numbered message = heard.poll(2, MINUTES);
      assertThat(message.number).isEqualTo(next[message.sender]++);
    }
  }

  @Test
  void closingEndsTheConnectionForThePeerToo() throws Exception {
    near.submit(link::close).sync();
    Links.writeAfter(() -> send(0, 0, 8));

    hungUp.get(2, MINUTES);
    assertThat(heard).isEmpty();
  }

  @Test
  void aCallThatIsNeverAnsweredFailsThoughTheLinkStaysUp() {
    var reply = link.call(PeerRequest.newBuilder().setProbe(Probe.getDefaultInstance()).build());
    link.failOverdueCalls();
    assertThat(reply).isNotDone();

    IntStream.range(0, 100).forEach(_ -> link.failOverdueCalls());

    assertThat(reply).isCompletedExceptionally();
  }

  private void freeze(EventLoopGroup loop) {
    CompletableFuture<Void> frozen = new CompletableFuture<>();
    loop.execute(
        () -> {
          frozen.complete(null);
          thaw.join();
        });
    frozen.join();
  }

  private void sendFromAllThreads(int from) {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      IntStream.range(0, SENDERS).forEach(sender -> threads.execute(() -> sendMany(sender, from)));
    }
  }

  private void sendMany(int sender, int from) {
    Random random = new Random(sender + from);
    for (int number : IntStream.range(from, from + EACH).toArray()) {
      int bytes = 8 + random.nextInt(random.nextInt(100) == 0 ? 300_000 : 10_000);
      if (random.nextInt(4) == 0) {
        send(sender, number, bytes);
      } else {
        Links.writeAfter(() -> send(sender, number, bytes));
      }
    }
  }

  private void send(int sender, int number, int bytes) {
    byte[] body = new byte[bytes];
    ByteBuffer.wrap(body).putInt(sender).putInt(number);
    link.send(NodeLink.MESSAGE, body);
  }

  private ChannelInitializer<Channel> reader(Tls server) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        SslHandler tls = server.newHandler(channel.alloc());
        tls.setHandshakeTimeoutMillis(0);
        var frames = new LengthFieldBasedFrameDecoder(NodeLink.MAX_FRAME_BYTES, 0, 4, 0, 5);
        channel.pipeline().addLast(tls, frames, new Hearing());
        channel.closeFuture().addListener(_ -> hungUp.complete(null));
      }
    };
  }

  private final class Hearing extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf body) {
      heard.add(new Numbered(body.readInt(), body.readInt()));
    }
  }
}

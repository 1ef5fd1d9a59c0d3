package org.chainmail.lab.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.transport.WebSocketServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EmulatedLinkTest {
  private final EventLoopGroup group = Transport.newGroup("link-test", 1);
  private final EmulatedLink link =
      new EmulatedLink(
          LinkTimingTest.link(60, 0, 0), new SplittableRandom(1), new Ticker(group.next()));
  private final Peer device = new Peer();
  private final Peer relay = new Peer();
  private final CompletableFuture<Connection> relayEnd = new CompletableFuture<>();
  private Connection deviceEnd;
  private Duration handshake;

  private static final class Peer implements FrameHandler {
    final List<Byte> heard = new CopyOnWriteArrayList<>();
    final CompletableFuture<Disconnect> closed = new CompletableFuture<>();

    @Override
    public void onFrame(ByteBuf frame) {
      heard.add(ByteBufUtil.getBytes(frame)[0]);
    }

    @Override
    public void onClose(Disconnect why) {
      closed.complete(why);
    }
  }

  @BeforeEach
  void connect() throws IOException {
    Issuer issuer = Issuer.generate();
    WebSocketServer server =
        WebSocketServer.start(
            issuer.newIdentity(Role.RELAY, "n1"),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            group,
            (connection, _) -> {
              relayEnd.complete(connection);
              return relay;
            });
    Signer signer = issuer.newIdentity(Role.OPERATOR, "op").signer();
    long start = System.nanoTime();
    deviceEnd =
        new WebSocketClient(group, issuer.anchor(), ServerRole.RELAY)
            .connect(HostAndPort.fromParts("127.0.0.1", server.port()), signer, link, _ -> device)
            .join();
    handshake = Duration.ofNanos(System.nanoTime() - start);
  }

  @AfterEach
  void shutDown() {
    group.submit(link::restore).syncUninterruptibly();
    Transport.shutDown(group);
  }

  @Test
  void handshakesPayTheDelayAndACloseFollowsItsBytes() {
    assertThat(handshake).isGreaterThan(Duration.ofMillis(3 * 60)); // TCP, TLS and the upgrade.
    relayEnd.join().send(new byte[] {1});
    relayEnd.join().send(new byte[] {2});
    relayEnd.join().channel().close().syncUninterruptibly();
    assertThat(device.closed).succeedsWithin(Duration.ofSeconds(30));
    assertThat(device.heard).containsExactly((byte) 1, (byte) 2);
  }

  @Test
  void closeStillHappensAfterItsCallerGaveUpWaiting() {
    Channel channel = deviceEnd.channel();
    group
        .submit(
            () -> {
              ChannelPromise closed = channel.newPromise();
              var _ = channel.pipeline().context(SslHandler.class).close(closed);
              closed.setSuccess();
            })
        .syncUninterruptibly();
    assertThat(relay.closed).succeedsWithin(Duration.ofSeconds(10));
  }

  @Test
  void directReaderGivesFramesOfEverySizeWholeAndThenTheReasonForAClose() {
    List<byte[]> sent = new ArrayList<>();
    Random random = new Random(1);
    for (int size : new int[] {1, 0, 125, 126, 16_380, 3, 65_535, 65_536, Limits.FRAME_BYTES, 7}) {
      sent.add(new byte[size]);
      random.nextBytes(sent.getLast());
    }
    List<byte[]> read = new CopyOnWriteArrayList<>();
    DirectReader.Receiver receiver =
        new DirectReader.Receiver() {
          @Override
          public Runnable arrivalOf(ByteBuffer frame) {
            byte[] bytes = new byte[frame.remaining()];
            frame.get(bytes);
            return () -> read.add(bytes);
          }

          @Override
          public void onReadComplete() {}
        };
    group
        .submit(() -> DirectReader.install(deviceEnd.channel().pipeline(), receiver))
        .syncUninterruptibly();

    sent.forEach(relayEnd.join()::write);
    relayEnd.join().close(new Disconnect(Disconnect.Reason.REVOKED, "as a test"));

    assertThat(device.closed)
        .succeedsWithin(Duration.ofSeconds(30))
        .extracting(Disconnect::reason)
        .isEqualTo(Disconnect.Reason.REVOKED);
    assertThat(read).containsExactlyElementsOf(sent);
  }

  private static DelayLine<String> lineTo(Ticker ticker, Consumer<String> sink) {
    return new DelayLine<>(ticker) {
      @Override
      Turn turnFor(int bytesDue) {
        return Turn.BRIEF;
      }

      @Override
      void release(String item) {
        sink.accept(item);
      }

      @Override
      void afterBatch() {}
    };
  }

  @Test
  void lineThatThrowsStopsNoOtherInItsTick() {
    Ticker ticker = new Ticker(group.next());
    CompletableFuture<String> released = new CompletableFuture<>();
    group.execute(
        () -> {
          long due = System.nanoTime();
          lineTo(ticker, Integer::parseInt).hold(due, "no number");
          lineTo(ticker, released::complete).hold(due, "through");
        });
    assertThat(released).succeedsWithin(Duration.ofSeconds(10));
  }

  @Test
  void briefWorkPassesAQueueOfLongTurns() {
    Ticker ticker = new Ticker(group.next());
    List<Turn> order = new CopyOnWriteArrayList<>();
    group.execute(
        () -> {
          for (Turn turn : List.of(Turn.DIAL, Turn.LONG, Turn.AWAITED, Turn.BRIEF, Turn.LONG)) {
            ticker.inTurn(turn, () -> order.add(turn));
          }
        });

    await().until(() -> order.size() == 5);
    assertThat(order).containsExactly(Turn.BRIEF, Turn.AWAITED, Turn.LONG, Turn.LONG, Turn.DIAL);
  }

  @Test
  void endlessUrgentTurnsDoNotStarveADial() {
    Ticker ticker = new Ticker(group.next());
    CompletableFuture<Long> reported = new CompletableFuture<>();
    CompletableFuture<Boolean> dialled = new CompletableFuture<>();
    Runnable urgent =
        new Runnable() {
          @Override
          public void run() {
            if (!dialled.isDone()) {
              ticker.inTurn(Turn.AWAITED, this);
            }
          }
        };
    ticker
        .loop()
        .execute(
            () -> {
              ticker.onOverdue(reported::complete);
              urgent.run();
              ticker.inTurn(Turn.DIAL, () -> dialled.complete(true));
            });
    await().until(dialled::isDone);
    assertThat(reported.getNow(0L)).isGreaterThan(Ticker.OVERDUE_NANOS);
  }

  @Test
  void timersRunWhileTurnsAreWaiting() {
    Ticker ticker = new Ticker(group.next());
    CompletableFuture<Void> timer = new CompletableFuture<>();
    Runnable endless =
        new Runnable() {
          @Override
          public void run() {
            if (!timer.isDone()) {
              ticker.inTurn(Turn.LONG, this);
            }
          }
        };
    group.execute(
        () -> {
          endless.run();
          ticker.at(System.nanoTime() + 20 * Ticker.TICK_NANOS, () -> timer.complete(null));
        });

    assertThat(timer).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void dropIsSilentUntilTheDeviceReturns() {
    deviceEnd.send(new byte[] {1});
    group.submit(link::cut).syncUninterruptibly();
    deviceEnd.send(new byte[] {2});
    relayEnd.join().send(new byte[] {3});
    deviceEnd.close();
    await().until(() -> relay.heard.size() == 1); // It was already on its way.
    await().during(Duration.ofMillis(300)).until(() -> !relay.closed.isDone());
    group.submit(link::restore).syncUninterruptibly();
    assertThat(relay.closed).succeedsWithin(Duration.ofSeconds(30));
    assertThat(relay.heard).containsExactly((byte) 1);
    assertThat(device.heard).isEmpty();
  }
}

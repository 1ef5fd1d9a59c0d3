package org.chainmail.wire.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterators;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.channel.Disconnect.Reason;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.Ports;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WebSocketTest {
  private final Issuer issuer = Issuer.generate();
  private final Identity relay = issuer.newIdentity(Role.RELAY, "n1");
  private final Signer operator = issuer.newIdentity(Role.OPERATOR, "olga").signer();
  private final EventLoopGroup group = Transport.newGroup("test", 2);
  private final Inbox inbox = new Inbox();
  private final CompletableFuture<Connection> admitted = new CompletableFuture<>();
  private WebSocketServer server;

  private static class Inbox implements FrameHandler {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CompletableFuture<Disconnect> closed = new CompletableFuture<>();

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      frames.add(ByteBufUtil.getBytes(frame));
    }

    @Override
    public void onClose(Disconnect why) {
      closed.complete(why);
    }
  }

  @BeforeEach
  void startEchoServer() throws IOException {
    server =
        WebSocketServer.start(
            relay, Transport.address("127.0.0.1", Ports.free()), group, this::echo);
  }

  private FrameHandler echo(Connection connection, Certificate peer) throws Disconnect {
    if (peer.role() != Role.OPERATOR) {
      throw new Disconnect(Reason.WRONG_ROLE, "operators only");
    }
    connection.write(peer.encode());
    admitted.complete(connection);
    return new Inbox() {
      @Override
      public void onFrame(ByteBuf frame) {
        if (frame.readableBytes() == 1) {
          Certificate.decode(ByteBufUtil.getBytes(frame));
        }
        connection.send(ByteBufUtil.getBytes(frame));
      }
    };
  }

  @AfterEach
  void stop() {
    server.close();
    Transport.shutDown(group);
  }

  @Test
  void theGateLearnsWhoCameAndTheLargestFrameGoesBothWays() throws Exception {
    byte[] largest = new byte[Limits.FRAME_BYTES];
    new Random(1).nextBytes(largest);
    connect(operator).send(largest);
    assertThat(inbox.frames.poll(30, SECONDS)).isEqualTo(operator.certificate().encode());
    assertThat(Arrays.equals(inbox.frames.poll(30, SECONDS), largest)).isTrue();
  }

  @Test
  void aServerIsHeardNoMoreOnceItIsRevoked() throws Exception {
    Set<Hash> revoked = ConcurrentHashMap.newKeySet();
    Connection client =
        new WebSocketClient(group, relay.anchor(), ServerRole.RELAY)
            .connect(
                HostAndPort.fromParts("127.0.0.1", server.port()),
                operator,
                Route.DIRECT,
                UnlessRevoked.opening(revoked::contains, _ -> inbox))
            .get(30, SECONDS);
    assertThat(inbox.frames.poll(30, SECONDS)).isNotNull();

    revoked.add(relay.certificate().id());
    client.send(numbered(1));

    assertThat(inbox.closed.get(30, SECONDS).reason()).isEqualTo(Reason.REVOKED);
    assertThat(inbox.frames).isEmpty();
  }

  @Test
  void serverFramesKeepTheirOrderWhileTheSocketFillsAndDrains() throws Exception {
    Connection client = connect(operator);
    assertThat(inbox.frames.poll(30, SECONDS)).isNotNull();
    Connection served = admitted.join();
    int count = 4000;
    for (int first = 0; first < 2 * count; first += count) {
      int from = first;
      client.channel().config().setAutoRead(false);
      Runnable burst = () -> serve(served, from, from + count);
      served.channel().eventLoop().submit(burst).get();
      client.channel().config().setAutoRead(true);
      for (int i = from; i < from + count; i++) {
        assertThat(inbox.frames.poll(30, SECONDS)).isEqualTo(numbered(i));
      }
    }
  }

  /** Alone, across records, behind an unflushed write, and too many for the shortcut. */
  private static void serve(Connection connection, int from, int to) {
    Iterator<Integer> sizes = Iterators.cycle(1, 7, 150, 0, 1, 300);
    for (int next = from; next < to; ) {
      int end = Math.min(to, next + sizes.next());
      if (end == next) {
        connection.write(numbered(next++));
      } else {
        connection.send(
            IntStream.range(next, end).mapToObj(i -> ByteString.copyFrom(numbered(i))).toList());
        next = end;
      }
    }
  }

  @Test
  void serverFramesOfEveryKindOfLengthArriveWhereverRecordsEnd() throws Exception {
    connect(operator);
    assertThat(inbox.frames.poll(30, SECONDS)).isNotNull();
    Connection served = admitted.join();
    for (int first = (16 << 10) - 20; first <= 16 << 10; first++) {
      List<ByteString> frames =
          IntStream.of(first, 65_536, 0, 125, 126, 65_535)
              .mapToObj(
                  size -> ByteString.copyFromUtf8("chainmail".repeat(size)).substring(0, size))
              .toList();
      served.channel().eventLoop().submit(() -> served.send(frames)).get();
      for (ByteString frame : frames) {
        assertThat(inbox.frames.poll(30, SECONDS)).isEqualTo(frame.toByteArray());
      }
    }
  }

  private static byte[] numbered(int number) {
    return ByteBuffer.allocate(number % 500 == 7 ? 20_000 : 5000).putInt(number).array();
  }

  @Test
  void loneMessagesOfEveryKindOfLengthArrive() throws Exception {
    Connection client = connect(operator);
    assertThat(inbox.frames.poll(30, SECONDS)).isNotNull();
    for (int size : List.of(0, 2, 124, 125, 126, 127, 128, 8150, 8192, 8193, 70_000, 3)) {
      byte[] message = new byte[size];
      new Random(size).nextBytes(message);
      client.send(message);
      assertThat(inbox.frames.poll(30, SECONDS)).isEqualTo(message);
    }
  }

  @Test
  void aPayloadThatComesAloneIsNotTakenForAMessage() throws Exception {
    Connection client = connect(operator);
    assertThat(inbox.frames.poll(30, SECONDS)).isNotNull();
    byte[] likeAMessage = {(byte) 0x82, (byte) 0x82, 0, 0, 0, 0, 7, 7};
    byte[] header = {(byte) 0x82, (byte) 0x88, 0, 0, 0, 0};
    ChannelHandlerContext raw = client.channel().pipeline().context(WebSocketFrameEncoder.class);

    var _ = raw.writeAndFlush(Unpooled.copiedBuffer(likeAMessage, header));
    assertThat(inbox.frames.poll(30, SECONDS)).containsExactly(7, 7);
    var _ = raw.writeAndFlush(Unpooled.copiedBuffer(likeAMessage));

    assertThat(inbox.frames.poll(30, SECONDS)).isEqualTo(likeAMessage);
  }

  @Test
  void anOversizedFrameIsRefusedByName() throws Exception {
    connect(operator).send(new byte[Limits.FRAME_BYTES + 1]);
    Disconnect why = inbox.closed.get(30, SECONDS);
    assertThat(why.reason()).isEqualTo(Reason.TOO_LARGE);
    assertThat(why).hasMessageContaining(String.valueOf(Limits.FRAME_BYTES));
  }

  @Test
  void aCutOffFrameIsRefusedByName() throws Exception {
    connect(operator).send(new byte[] {1});
    Disconnect why = inbox.closed.get(30, SECONDS);
    assertThat(why.reason()).isEqualTo(Reason.MALFORMED);
    assertThat(why).hasMessage("the certificate is cut off");
  }

  @Test
  void theGatesRefusalReachesTheClient() {
    Disconnect why = refusal(() -> connect(relay.signer()));
    assertThat(why.reason()).isEqualTo(Reason.WRONG_ROLE);
    assertThat(why).hasMessageEndingWith("operators only");
  }

  @Test
  void guestsForeignersAndBorrowedCertificatesAreRefused() {
    Signer foreign = Issuer.generate().newIdentity(Role.OPERATOR, "olga").signer();
    Signer borrowed = new Signer(operator.certificate(), foreign.key());
    for (Signer signer : Arrays.asList(null, foreign, borrowed)) {
      assertThat(refusal(() -> connect(signer)).reason()).isEqualTo(Reason.NOT_CERTIFIED);
    }
  }

  @Test
  void aServerOfAnotherRoleOrAuthorityIsNotTrusted() {
    Disconnect role = refusal(() -> connect(issuer.anchor(), ServerRole.WITNESS, operator));
    assertThat(role.reason()).isEqualTo(Reason.UNTRUSTED_SERVER);
    assertThat(role).hasMessageContaining("it is relay n1");
    Disconnect foreign =
        refusal(() -> connect(Issuer.generate().anchor(), ServerRole.RELAY, operator));
    assertThat(foreign.reason()).isEqualTo(Reason.UNTRUSTED_SERVER);
  }

  @Test
  void renewalChangesTheCertificateForNewConnectionsOnly() throws Exception {
    Connection open = connect(operator);
    Instant longAgo = Instant.now().minus(Issuer.TLS_LIFETIME.multipliedBy(2));
    relay.renew(issuer.newTlsCredentials(relay.tls().name(), longAgo));
    assertThat(refusal(() -> connect(operator))).hasMessageContaining("renew it");

    relay.renew(issuer.newTlsCredentials(relay.tls().name(), Instant.now()));
    assertThat(connect(operator).isOpen()).isTrue();
    assertThat(open.isOpen()).isTrue();
  }

  @Test
  void aStoppedServerIsReportedAsLost() throws Exception {
    connect(operator);
    HostAndPort address = HostAndPort.fromParts("127.0.0.1", server.port());
    server.close();
    assertThat(inbox.closed.get(30, SECONDS).reason()).isEqualTo(Reason.LOST);
    WebSocketClient client = new WebSocketClient(group, issuer.anchor(), ServerRole.RELAY);
    assertThat(refusal(() -> client.connect(address, operator, Route.DIRECT, _ -> inbox).get()))
        .hasMessageContaining("cannot reach " + address);
  }

  /** A link that delays what it reads can hand over the server's answer after the close. */
  @Test
  void aClosedConnectionIsNotUpgraded() throws Exception {
    CompletableFuture<Boolean> upgraded = new CompletableFuture<>();
    ChannelHandler closeFirst =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (context.pipeline().get(SslHandler.class).handshakeFuture().isSuccess()) {
              var _ = context.close();
            }
            context.fireChannelRead(bytes);
            if (!context.channel().isOpen()) {
              upgraded.complete(context.pipeline().get(WebSocket13FrameDecoder.class) != null);
            }
          }
        };
    Route route =
        new Route() {
          @Override
          public void prepare(Channel channel) {
            channel.pipeline().addLast(closeFirst);
          }
        };
    CompletableFuture<Connection> attempt =
        new WebSocketClient(group, issuer.anchor(), ServerRole.RELAY)
            .connect(
                HostAndPort.fromParts("127.0.0.1", server.port()), operator, route, _ -> inbox);
    assertThat(refusal(() -> attempt.get(30, SECONDS)).reason()).isEqualTo(Reason.LOST);
    assertThat(upgraded.get(30, SECONDS)).isFalse();
  }

  private Connection connect(Signer signer) throws Exception {
    return connect(issuer.anchor(), ServerRole.RELAY, signer);
  }

  private Connection connect(TrustAnchor anchor, ServerRole role, Signer signer) throws Exception {
    return new WebSocketClient(group, anchor, role)
        .connect(
            HostAndPort.fromParts("127.0.0.1", server.port()), signer, Route.DIRECT, _ -> inbox)
        .get(30, SECONDS);
  }

  private static Disconnect refusal(org.assertj.core.api.ThrowableAssert.ThrowingCallable call) {
    return (Disconnect) catchThrowable(call).getCause();
  }
}

package org.chainmail.wire.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import org.chainmail.frames.channel.Admission;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.channel.Greeting;
import org.chainmail.frames.channel.SealedFrames;
import org.chainmail.frames.channel.SuccessionFetch;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Legacy;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.SignIn;
import org.chainmail.protocol.Trust;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server's side of the upgrade and of {@link Admission}. Nothing of it outlives them. */
@SuppressWarnings("FutureReturnValueIgnored") // The handshake's deadline covers a failed write.
final class ServerHandshake extends SimpleChannelInboundHandler<FullHttpRequest>
    implements FrameHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ServerHandshake.class);
  private static final Duration GUEST_STAY = Duration.ofSeconds(30);

  /** Some identity providers' codes are of several KiB. */
  private static final int GUEST_FRAME_BYTES = 8 << 10;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Connection connection;
  private final Greeting.ServerKey key;
  private final ServerName name;
  private final Trust trust;
  private final Gate gate;
  private final UnfinishedMessages unfinished;

  /** Null until a browser has said hello. */
  private byte @Nullable [] challenge;

  private boolean proved;
  private int partsSent;

  ServerHandshake(
      Connection connection,
      Greeting.ServerKey key,
      Trust trust,
      Gate gate,
      UnfinishedMessages unfinished) {
    this.connection = connection;
    this.key = key;
    this.name = key.name();
    this.trust = trust;
    this.gate = gate;
    this.unfinished = unfinished;
  }

  void install() {
    connection
        .channel()
        .pipeline()
        .addLast(
            Transport.browserCodec(), new HttpObjectAggregator(0), this, connection.open(this));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    boolean pinned = request.uri().equals(Admission.PATH) && TlsChoice.isPinned(context.channel());
    if (!(pinned || request.uri().equals(Greeting.PATH))
        || !request.headers().contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)) {
      context.writeAndFlush(notFound()).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    new WebSocketServerHandshaker13(
            null, null, Connection.decoderConfig(true, Admission.UNADMITTED_FRAME_BYTES))
        .handshake(context.channel(), request)
        .addListener(
            _ -> {
              connection.markUpgraded();
              if (pinned) {
                challenge = Admission.newChallenge(RANDOM);
                connection.send(challenge);
              }
            });
    context
        .pipeline()
        .replace(this, null, new WebSocketFrameAggregator(Admission.UNADMITTED_FRAME_BYTES));
    MeteredDecoder.install(connection, Admission.UNADMITTED_FRAME_BYTES, unfinished);
  }

  @Override
  public void onFrame(ByteBuf frame) throws Disconnect {
    if (proved) {
      throw new Disconnect(Disconnect.Reason.MALFORMED, "the peer spoke before it was admitted");
    }
    if (challenge == null
        && Arrays.equals(ByteBufUtil.getBytes(frame), SuccessionFetch.request())) {
      sendPartOfLegacy();
      return;
    }
    if (challenge == null) {
      Greeting.Answer answer = Greeting.answer(ByteBufUtil.getBytes(frame), key, trust, RANDOM);
      challenge = answer.greeting().challenge();
      connection.send(answer.message());
      connection.sealWith(answer.greeting().frames());
      return;
    }
    Optional<Certificate> peer =
        Admission.check(ByteBufUtil.getBytes(frame), challenge, name, trust);
    Optional<Duration> stay = peer.flatMap(Certificate::signIn).map(ServerHandshake::timeLeft);
    if (stay.isPresent() && !stay.get().isPositive()) {
      throw expired();
    }
    proved = true;
    if (peer.isEmpty()) {
      admit(gate::admitGuest, GUEST_FRAME_BYTES);
      connection.closeAfter(GUEST_STAY, "the guest stayed");
      return;
    }
    if (!UnprovenSockets.admit(connection.channel())) {
      return; // It is being closed.
    }
    Connection.Step admission =
        () -> {
          admit(_ -> gate.admit(connection, peer.get()), Limits.FRAME_BYTES);
          stay.ifPresent(left -> connection.closeAfter(left, expired()));
        };
    Optional<EventLoopGroup> loops = gate.loopsFor(peer.get());
    if (loops.isPresent()) {
      connection.moveTo(loops.get().next(), admission);
    } else {
      admission.run();
    }
  }

  private void sendPartOfLegacy() throws Disconnect {
    Legacy legacy = trust.keys().legacy().orElse(null);
    if (legacy == null
        || !gate.sharesSuccession()
        || partsSent >= legacy.partCount()
        || !connection.isWritable()) {
      throw new Disconnect(Disconnect.Reason.CLOSED, "there is no more of a succession to send");
    }
    connection.startHandshakeStep();
    connection.send(legacy.part(partsSent++));
  }

  private void admit(Connection.Opener open, int frameBytes) throws Disconnect {
    connection.oweAdmission();
    connection.handOver(open.handlerFor(connection));
    allowFrames(frameBytes);
    connection.confirmAdmission();
    connection.flush();
  }

  @Override
  public void onClose(Disconnect why) {
    LOG.debug("Did not admit {}: {}", connection.channel().remoteAddress(), why.detail());
  }

  private static Duration timeLeft(SignIn signIn) {
    return Duration.ofMillis(signIn.expiresAtMillis() - System.currentTimeMillis());
  }

  private static Disconnect expired() {
    return new Disconnect(Disconnect.Reason.EXPIRED, "the sign-in has run out: sign in again");
  }

  private void allowFrames(int frameBytes) {
    ChannelPipeline pipeline = connection.channel().pipeline();
    int most = frameBytes + (connection.isSealed() ? SealedFrames.OVERHEAD_BYTES : 0);
    pipeline.replace(WebSocketFrameAggregator.class, null, new WebSocketFrameAggregator(most));
    MeteredDecoder.install(connection, most, unfinished);
    LoneMessages.install(connection);
  }

  private FullHttpResponse notFound() {
    String text =
        "This is Chainmail's %s. It serves no page, only WebSockets under %s.\n"
            .formatted(name, Admission.PATH);
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.NOT_FOUND,
            Unpooled.copiedBuffer(text, StandardCharsets.UTF_8));
    HttpUtil.setContentLength(response, response.content().readableBytes());
    return response;
  }
}

package org.chainmail.lab.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.transport.DirectTls;
import org.jspecify.annotations.Nullable;

/**
 * Decrypts what enters an emulated link and cuts it into frames, past the pipeline. Nearly every
 * frame comes alone to a connection that has been idle, where each handler on the way costs cache
 * misses. All but whole binary messages still go to Netty's decoder.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A close needs no answer.
public final class DirectReader extends ChannelInboundHandlerAdapter {
  /** Takes what the handlers after the decoder would have been given. */
  public interface Receiver {
    /** The buffer is lent for the call. The result is run once the link lets the frame out. */
    Runnable arrivalOf(ByteBuffer frame);

    void onReadComplete();
  }

  // A frame's header (RFC 6455, section 5.2). A server masks nothing.
  private static final byte WHOLE_BINARY_MESSAGE = (byte) 0x82;
  private static final byte TWO_BYTE_LENGTH = 126;
  private static final byte EIGHT_BYTE_LENGTH = 127;

  private final DirectTls tls;
  private final Receiver receiver;
  private @Nullable ChannelHandlerContext context;

  /** The start of a frame, with room for more. */
  private @Nullable ByteBuffer unfinished;

  private DirectReader(DirectTls tls, Receiver receiver) {
    this.tls = tls;
    this.receiver = receiver;
  }

  /** Call it just as a frame has been handled, when the decoder is between two. */
  public static void install(ChannelPipeline pipeline, Receiver receiver) {
    LinkHandler link = pipeline.get(LinkHandler.class);
    DirectTls tls = DirectTls.of(pipeline);
    if (link != null && tls != null) {
      DirectReader reader = new DirectReader(tls, receiver);
      ChannelHandlerContext old = pipeline.context(WebSocket13FrameDecoder.class);
      WebSocketDecoderConfig config =
          WebSocketDecoderConfig.newBuilder()
              .expectMaskedFrames(false)
              .maxFramePayloadLength(Limits.FRAME_BYTES)
              .build();
      pipeline.addAfter(old.name(), null, new WebSocket13FrameDecoder(config));
      link.readThrough(reader);
      pipeline.replace(old.handler(), null, reader);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  /** What the pipeline had already taken in when this was installed. */
  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) {
    ByteBuf plain = (ByteBuf) message;
    List<Runnable> arrivals = new ArrayList<>();
    take(plain.nioBuffer(), arrivals);
    plain.release();
    arrivals.forEach(Runnable::run);
  }

  /** Nothing is passed on until the result is run. */
  Runnable decrypt(ByteBuffer sealed) {
    List<Runnable> arrivals = new ArrayList<>(1);
    try {
      take(tls.decrypt(sealed), arrivals);
      if (tls.hasEnded()) {
        arrivals.add(() -> context().close());
      }
    } catch (SSLException | MalformedException e) {
      arrivals.add(() -> context().fireExceptionCaught(e));
    }
    return arrivals.size() == 1 ? arrivals.getFirst() : () -> arrivals.forEach(Runnable::run);
  }

  void completeRead() {
    receiver.onReadComplete();
  }

  private void take(ByteBuffer plain, List<Runnable> arrivals) {
    ByteBuffer in = unfinished == null ? plain : append(unfinished, plain).flip();
    while (takeFrame(in, arrivals)) {}
    if (!in.hasRemaining()) {
      unfinished = null;
    } else if (unfinished != null && in.position() == 0) {
      unfinished = in.position(in.limit()).limit(in.capacity());
    } else {
      unfinished = ByteBuffer.allocate(in.remaining()).put(in);
    }
  }

  private static ByteBuffer append(ByteBuffer start, ByteBuffer more) {
    return start.remaining() >= more.remaining()
        ? start.put(more)
        : ByteBuffer.allocate(2 * (start.position() + more.remaining()))
            .put(start.flip())
            .put(more);
  }

  /** False, having taken nothing, if the frame is not all there. */
  private boolean takeFrame(ByteBuffer in, List<Runnable> arrivals) {
    int start = in.position();
    byte code = in.remaining() < 2 ? 0 : in.get(start + 1);
    int header = code == EIGHT_BYTE_LENGTH ? 10 : code == TWO_BYTE_LENGTH ? 4 : 2;
    if (in.remaining() < header) {
      return false;
    }
    long length =
        code == EIGHT_BYTE_LENGTH
            ? in.getLong(start + 2)
            : code == TWO_BYTE_LENGTH ? in.getChar(start + 2) : code;
    if (length < 0 || length > Limits.FRAME_BYTES) {
      throw new MalformedException("the server sent a frame that is masked or too long");
    }
    if (in.remaining() < header + length) {
      return false;
    }
    int size = header + (int) length;
    if (in.get(start) == WHOLE_BINARY_MESSAGE) {
      arrivals.add(receiver.arrivalOf(in.slice(start + header, (int) length)));
    } else {
      ByteBuf other = Unpooled.copiedBuffer(in.slice(start, size));
      arrivals.add(() -> context().fireChannelRead(other));
    }
    in.position(start + size);
    return true;
  }

  private ChannelHandlerContext context() {
    return Objects.requireNonNull(context);
  }
}

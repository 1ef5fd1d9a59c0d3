package org.chainmail.wire.transport;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Hash;

/** Ends a connection between servers at the first frame from a peer whose key is revoked. */
public record UnlessRevoked(Hash peer, Predicate<Hash> isRevoked, FrameHandler handler)
    implements FrameHandler {
  /** For the end that dials. */
  public static Function<Connection, FrameHandler> opening(
      Predicate<Hash> isRevoked, Function<Connection, FrameHandler> open) {
    return connection ->
        new UnlessRevoked(connection.server().certificate(), isRevoked, open.apply(connection));
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    if (isRevoked.test(peer)) {
      throw new Disconnect(Disconnect.Reason.REVOKED, "this certificate is revoked");
    }
    handler.onFrame(frame);
  }

  @Override
  public void onClose(Disconnect why) {
    handler.onClose(why);
  }

  @Override
  public void onPing() {
    if (!isRevoked.test(peer)) {
      handler.onPing();
    }
  }

  @Override
  public void onPong() {
    handler.onPong();
  }

  @Override
  public void onReadComplete() {
    handler.onReadComplete();
  }

  @Override
  public void onWritabilityChanged() {
    handler.onWritabilityChanged();
  }
}

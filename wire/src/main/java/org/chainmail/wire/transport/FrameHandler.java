package org.chainmail.wire.transport;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.chainmail.frames.channel.Disconnect;

/** One end of an admitted connection. Every call comes on that connection's event loop. */
public interface FrameHandler {
  /**
   * One whole message, valid only during the call. Throwing closes the connection, and for a {@link
   * Disconnect}, a {@link MalformedException} or a protobuf error the peer is told why.
   */
  void onFrame(ByteBuf frame) throws IOException;

  /** Called once, last, whichever end closed. */
  void onClose(Disconnect why);

  /** The frames of one socket read have all been handled, so this is the time to flush. */
  default void onReadComplete() {}

  /** The peer has sent a ping, which is answered after this call. */
  default void onPing() {}

  /** The peer has answered a ping. */
  default void onPong() {}

  /** See {@link Connection#isWritable}. */
  default void onWritabilityChanged() {}
}

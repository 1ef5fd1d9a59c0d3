package org.chainmail.wire.transport;

import io.netty.channel.EventLoopGroup;
import java.util.Optional;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Certificate;

/** Decides who may use a server. Called on the connection's event loop. */
public interface Gate {
  /**
   * The authority issued the certificate and the peer holds its key. The gate checks its role and
   * whether it is revoked. It may write to the connection at once; a flush follows the call.
   *
   * @throws Disconnect to refuse
   */
  FrameHandler admit(Connection connection, Certificate peer) throws Disconnect;

  /** Where a certified peer is admitted and served, if not on the loop of its handshake. */
  default Optional<EventLoopGroup> loopsFor(Certificate peer) {
    return Optional.empty();
  }

  /** Whether to tell, just now, of a replacement of the authority's key. */
  default boolean sharesSuccession() {
    return true;
  }

  /** A peer with no certificate yet. Its frames stay small and its time short. */
  default FrameHandler admitGuest(Connection connection) throws Disconnect {
    throw new Disconnect(Disconnect.Reason.NOT_CERTIFIED, "enrol this device first");
  }
}

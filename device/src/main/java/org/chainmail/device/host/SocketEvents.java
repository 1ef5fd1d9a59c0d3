package org.chainmail.device.host;

import java.io.IOException;
import org.chainmail.protocol.Hash;

/** What a host tells the core of a socket, in order and inside a step. */
public interface SocketEvents<F> {
  /**
   * Asked at the dial: whether it should pass a crowd at the server, where the host can ask that.
   */
  default boolean isUrgent() {
    return false;
  }

  /** A hint that the server is alive, though its handshake is not done. */
  void onFirstBytes();

  /** The server, which has proved the certificate with this id, has admitted the device. */
  void onOpen(Hash server);

  void onFrame(byte[] frame);

  /** For a host that looks at frames itself. It may be called on any thread, outside a step. */
  F parse(byte[] frame) throws IOException;

  /** In place of {@link #onFrame}. */
  void onParsed(F frame);

  /** A hint that a long frame is arriving on a slow link. */
  void onPartOfFrame();

  /** {@code revoked} if the server gave as its reason that this device is. */
  void onClosed(String why, boolean revoked);
}
